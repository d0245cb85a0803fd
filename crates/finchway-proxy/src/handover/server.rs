//! The client's end: turns each connection that `finchway run` hands over into a stream.

use std::{error::Error, io, net::IpAddr, os::fd::OwnedFd, sync::Arc, time::Instant};

use finchway_client::{
    ClientCore, DatagramFlow, IsolationToken, SocketHandover, StreamError, StreamFailure,
    StreamOptions,
};
use finchway_transport::listener::{ACCEPT_RETRY_DELAY, BACKLOG, register_descriptor};
use futures_util::future::OptionFuture;
use parking_lot::Mutex;
use rustix::net::sockopt::socket_peercred;
use socket2::{SockRef, Socket};
use tokio::{
    io::{Interest, unix::AsyncFd},
    net::TcpStream,
    sync::mpsc,
    time::sleep,
};
use tokio_util::task::{TaskTracker, task_tracker::TaskTrackerToken};

use super::{
    FlowMessage, FlowSocket, Handover, HandoverAddress, HandoverConnection, HandoverKind,
    create_socket, pinned_addresses::PinnedAddresses, user_runtime::enter_user_runtime,
};
use crate::{descriptors::acquire_descriptor, tasks::TaskGroup};

/// Further failures are not reported while `finchway run` reads none.
const MAX_QUEUED_FAILURES: usize = 64;

/// The kernel omits a message's descriptor if the receiver is at its limit.
const NO_DESCRIPTOR: &str = "the client has no free descriptor";

/// Serves `finchway run`. Dropping it resets its streams.
pub struct HandoverServer(TaskGroup);

/// What the streams of one `finchway run` share.
struct Session {
    client: ClientCore,
    isolation: IsolationToken,
    failures: mpsc::Sender<String>,
    addresses: Mutex<PinnedAddresses>,
}

impl HandoverServer {
    pub fn start(client: ClientCore, address: &HandoverAddress) -> io::Result<Self> {
        let listener = create_socket()?;
        listener.bind(&address.0)?;
        listener.listen(BACKLOG as i32)?;
        let tasks = TaskGroup::default();
        tasks.spawn_task(accept_sessions(
            register_descriptor(listener)?,
            client,
            tasks.clone(),
        ));
        Ok(Self(tasks))
    }
}

impl Drop for HandoverServer {
    fn drop(&mut self) {
        self.0.cancel_tasks();
    }
}

async fn accept_sessions(listener: AsyncFd<OwnedFd>, client: ClientCore, tasks: TaskGroup) {
    // A connection that cannot be served yet. Closing it on this thread could block.
    let mut accepted_socket = None;
    loop {
        let accept = |listener: &OwnedFd| Ok(SockRef::from(listener).accept()?.0);
        let result = async {
            let socket = match accepted_socket.take() {
                Some(socket) => socket,
                None => listener.async_io(Interest::READABLE, accept).await?,
            };
            let credentials = socket_peercred(accepted_socket.insert(socket))?;
            let permit = acquire_descriptor().map_err(io::Error::other)?;
            enter_user_runtime(credentials.uid.as_raw(), || {
                let socket = accepted_socket.take().expect("it has been accepted");
                let session = serve_session(socket, client.clone(), tasks.clone());
                tasks.spawn_task(async move {
                    session.await;
                    drop(permit);
                });
            })
        };
        if let Err(error) = result.await {
            tracing::warn!("cannot accept a connection of `finchway run`: {error}");
            sleep(ACCEPT_RETRY_DELAY).await;
        }
    }
}

/// Returns after the last handover, once each stream has opened or failed. Open streams continue.
async fn serve_session(socket: Socket, client: ClientCore, tasks: TaskGroup) {
    let result = (socket.set_nonblocking(true)).and_then(|()| register_descriptor(socket));
    let Ok(connection) = result.map(HandoverConnection) else {
        return;
    };
    let (failures, mut queued_failures) = mpsc::channel(MAX_QUEUED_FAILURES);
    let session = Arc::new(Session {
        client,
        isolation: IsolationToken::generate(),
        failures,
        addresses: Mutex::default(),
    });
    let receive_handovers = async {
        let pending_opens = TaskTracker::new();
        while let Some((message, descriptor)) = connection.receive_message().await
            && let Some(handover) = Handover::decode(&message)
        {
            let (session, token) = (session.clone(), pending_opens.token());
            match handover.kind {
                HandoverKind::Stream => {
                    tasks.spawn_task(session.serve_stream(handover, descriptor, token))
                }
                HandoverKind::Datagrams => {
                    tasks.spawn_task(session.serve_flow(handover, descriptor, token))
                }
            }
        }
        pending_opens.close();
        pending_opens.wait().await;
    };
    let send_failures = async {
        while let Some(failure) = queued_failures.recv().await {
            let _ = connection.send_message(failure.as_bytes(), &[]).await;
        }
    };
    tokio::select! {
        biased;
        () = send_failures => {}
        () = receive_handovers => {}
    }
}

impl Session {
    /// `descriptor` has a linger time of zero, so the program sees a reset if it is dropped.
    async fn serve_stream(
        self: Arc<Self>,
        handover: Handover,
        descriptor: Option<OwnedFd>,
        pending_open: TaskTrackerToken,
    ) {
        let prepare_socket = || -> Result<_, Box<dyn Error>> {
            let permit = acquire_descriptor()?;
            let socket = Socket::from(descriptor.ok_or(NO_DESCRIPTOR)?);
            // This also fails for a descriptor that is no TCP socket.
            socket.set_tcp_nodelay(true)?;
            socket.set_nonblocking(true)?;
            Ok((TcpStream::from_std(socket.into())?, permit))
        };
        let (socket, _permit) = match prepare_socket() {
            Ok(socket_and_permit) => socket_and_permit,
            Err(error) => return self.report_failure(&handover, &*error),
        };
        let options = self.create_options(&handover);
        let socket = SocketHandover {
            socket,
            early_data: Vec::new(),
            success_reply: Vec::new(),
        };
        let mut stream =
            (self.client).connect_socket(&handover.host, handover.port, &options, socket);
        // After a failure, the session stays open for the report.
        let _pending_report = stream
            .wait_until_open()
            .await
            .is_err()
            .then_some(pending_open);
        if let Some(address) = stream.get_resolved_address() {
            self.addresses.lock().record_stream(&handover.host, address);
        }
        let Err(failure) = stream.wait_for_result().await else {
            let _ = stream.close().await;
            return;
        };
        // Programs and servers reset connections in normal use.
        if !matches!(
            failure,
            StreamFailure::Stream {
                cause: StreamError::ConnectionReset,
                ..
            }
        ) {
            self.report_failure(&handover, &failure);
        }
        if let Some(socket) = stream.abort().await {
            let _ = socket.set_zero_linger();
        }
    }

    /// A flow that ends is opened again at the next datagram, so that the program's socket keeps its address.
    /// Closes `descriptor` when an open fails.
    async fn serve_flow(
        self: Arc<Self>,
        handover: Handover,
        descriptor: Option<OwnedFd>,
        pending_open: TaskTrackerToken,
    ) {
        let prepare_socket = || -> Result<_, Box<dyn Error>> {
            let permit = acquire_descriptor()?;
            Ok((
                FlowSocket::from_descriptor(descriptor.ok_or(NO_DESCRIPTOR)?)?,
                permit,
            ))
        };
        let (socket, _permit) = match prepare_socket() {
            Ok(socket_and_permit) => socket_and_permit,
            Err(error) => return self.report_failure(&handover, &*error),
        };
        let pin =
            (self.addresses.lock()).select_flow_pin(&handover.host, handover.port, Instant::now());
        let address = pin.as_ref().map(|pin| pin.address);
        let mut flow = match self.open_flow(&handover, address).await {
            Ok(flow) => Some(flow),
            Err(failure) => return self.report_failure(&handover, &failure),
        };
        drop(pending_open);
        socket.report_opened();
        loop {
            let answer = OptionFuture::from(flow.as_mut().map(|flow| flow.receive_datagram()));
            let payload = tokio::select! {
                message = socket.receive_message() => match message {
                    Some(FlowMessage::Datagram(payload)) => payload,
                    _ => break,
                },
                Some(result) = answer => {
                    match result {
                        Ok(payload) => {
                            pin.iter().for_each(|pin| pin.record_answer(Instant::now()));
                            socket.send_datagram(&payload);
                        }
                        Err(_) => flow = None,
                    }
                    continue;
                }
            };
            match &mut flow {
                Some(flow) => flow.send_datagram(&payload),
                None => match self.open_flow(&handover, address).await {
                    Ok(new_flow) => flow.insert(new_flow).send_datagram(&payload),
                    Err(failure) => return self.report_failure(&handover, &failure),
                },
            }
        }
        if let Some(pin) = pin {
            pin.record_close();
        }
        if let Some(flow) = flow {
            flow.close().await;
        }
    }

    async fn open_flow(
        &self,
        handover: &Handover,
        pinned_address: Option<IpAddr>,
    ) -> Result<DatagramFlow, StreamFailure> {
        let (Handover { host, port, .. }, options) = (handover, self.create_options(handover));
        // The exits that allow UDP may reach only another address of the name, such as its IPv4 one.
        if let Some(address) = pinned_address.map(|address| address.to_string())
            && let Ok(flow) = self
                .client
                .connect_datagrams(&address, *port, &options)
                .await
        {
            return Ok(flow);
        }
        self.client.connect_datagrams(host, *port, &options).await
    }

    fn create_options(&self, handover: &Handover) -> StreamOptions {
        StreamOptions {
            isolation: self.isolation.clone(),
            name_access: handover.name_access,
        }
    }

    fn report_failure(&self, handover: &Handover, cause: &dyn Error) {
        let _ = self.failures.try_send(format!("{handover}: {cause}"));
    }
}
