//! Turns requests into streams, within the process's descriptor limit.

use std::{io, sync::Arc, time::Duration};

use finchway_transport::{
    connection_slots::{ConnectionSlot, ConnectionSlots},
    socket_pair::create_socket_pair,
};
use futures_util::{
    FutureExt,
    future::{BoxFuture, FusedFuture},
};
use tokio::{
    net::TcpStream,
    sync::{Mutex, oneshot},
    time::timeout,
};

use crate::{
    descriptors::{DescriptorPermit, acquire_descriptor, get_slot_count, revoke_permit},
    outcomes::Outcomes,
    request::Request,
    tasks::TaskGroup,
};

/// A local application sends its request sooner, so at the descriptor limit an older connection goes.
const MIN_EVICTION_AGE: Duration = Duration::from_millis(100);

/// A revoked query frees no slot here if it belongs to another proxy of the process.
const REVOCATION_TIMEOUT: Duration = Duration::from_secs(1);

type StreamHandler = dyn Fn(TcpStream, Request) -> BoxFuture<'static, io::Result<()>> + Send + Sync;

pub struct Router {
    pub tasks: TaskGroup,
    pub outcomes: Outcomes,
    serve_stream: Box<StreamHandler>,
    slots: SharedSlots,
}

/// The slots of all listeners of one proxy.
pub type SharedSlots = Arc<Mutex<ConnectionSlots>>;

pub fn create_slots() -> SharedSlots {
    Arc::new(Mutex::new(ConnectionSlots::new(
        get_slot_count(),
        MIN_EVICTION_AGE,
    )))
}

/// Counts one end of an internal stream against the descriptor limit.
pub struct InternalDescriptor {
    _permit: DescriptorPermit,
    _slot: ConnectionSlot,
}

impl Router {
    pub fn new(tasks: TaskGroup, slots: SharedSlots, serve_stream: Box<StreamHandler>) -> Self {
        Self {
            tasks,
            outcomes: Outcomes::default(),
            serve_stream,
            slots,
        }
    }

    pub async fn reserve_slot(&self) -> ConnectionSlot {
        let mut slots = self.slots.lock().await;
        // An outcome query is repeated, whereas an evicted request fails.
        if slots.is_full() && revoke_permit().is_some() {
            let _ = timeout(REVOCATION_TIMEOUT, slots.wait_for_free_slot()).await;
        }
        slots.reserve_slot().await
    }

    async fn reserve_internal_descriptor(&self) -> io::Result<InternalDescriptor> {
        let permit = acquire_descriptor().map_err(io::Error::other)?;
        let mut slot = self.reserve_slot().await;
        // The slot can then no longer be evicted.
        slot.run_handshake(async {}).await;
        Ok(InternalDescriptor {
            _permit: permit,
            _slot: slot,
        })
    }

    /// Returns the application's end of a stream whose application is the proxy itself.
    pub async fn open_internal_stream(
        self: &Arc<Self>,
        request: Request,
    ) -> io::Result<(TcpStream, InternalDescriptor)> {
        let own_descriptor = self.reserve_internal_descriptor().await?;
        let descriptor = self.reserve_internal_descriptor().await?;
        let ((own_socket, socket), router) = (create_socket_pair().await?, self.clone());
        self.tasks.spawn_task(async move {
            // The other end sees an error as a failure reply or a reset.
            let _ = router.route_stream(socket, request).await;
            drop(descriptor);
        });
        Ok((own_socket, own_descriptor))
    }

    pub async fn route_stream(&self, socket: TcpStream, mut request: Request) -> io::Result<()> {
        let Some(password) = request.credentials.get_connect_password().map(Vec::from) else {
            return (self.serve_stream)(socket, request).await;
        };
        let (completion_sender, completion) = oneshot::channel();
        request.completion_sender = Some(completion_sender);
        let mut stream = (self.serve_stream)(socket, request).fuse();
        // The client may stop before a paused command has read the socket's send buffer.
        let outcome = async {
            tokio::select! {
                Ok(()) = completion => Ok(()),
                result = &mut stream => result,
            }
        };
        Box::pin(self.outcomes.record_outcome(password, outcome)).await?;
        if !stream.is_terminated() {
            stream.await?;
        }
        Ok(())
    }
}
