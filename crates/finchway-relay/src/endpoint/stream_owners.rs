//! The client of each stream. Whoever has a stream's token can resume it, so a stream must end
//! with its client's authorization.

use std::sync::Arc;

use finchway_protocol::{identity::Identity, reason::ResetReason};
use finchway_transport::{Permit, Reservation, StreamAborter};
use parking_lot::Mutex;
use slab::Slab;

use super::AuthorizedClients;

#[derive(Clone, Default)]
pub struct StreamOwners(Arc<Mutex<Slab<OwnedStream>>>);

struct OwnedStream {
    client: Option<Identity>,
    aborter: StreamAborter,
}

struct Registration {
    owners: StreamOwners,
    index: usize,
}

impl StreamOwners {
    /// The entry lasts until the result is dropped.
    pub fn register_stream(&self, aborter: StreamAborter, client: Option<Identity>) -> Permit {
        let index = self.0.lock().insert(OwnedStream { client, aborter });
        Box::new(Registration {
            owners: self.clone(),
            index,
        })
    }

    pub fn abort_unauthorized_streams(&self, authorized_clients: &AuthorizedClients) {
        for (_, stream) in &*self.0.lock() {
            if !authorized_clients.allows_client(stream.client.as_ref()) {
                stream.aborter.abort_stream(ResetReason::NotPermitted);
            }
        }
    }
}

impl Reservation for Registration {
    fn get_client(&self) -> Option<Identity> {
        self.owners.0.lock()[self.index].client
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.owners.0.lock().remove(self.index);
    }
}
