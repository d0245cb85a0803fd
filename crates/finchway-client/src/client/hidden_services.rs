//! Publishing hidden services, and the keys with which this client uses private ones.

use finchway_directory::hidden::ServiceName;
use finchway_protocol::handshake::OnionKey;

use super::ClientCore;
use crate::hidden::{Service, ServiceError, ServiceOptions, ServiceStatus};

impl ClientCore {
    /// Starts to publish a hidden service, and returns at once. The client accepts no connection for
    /// it: the service's streams arrive over circuits that the client builds.
    pub fn serve(&self, options: ServiceOptions) -> Result<Service, ServiceError> {
        let rules = self.0.requests.lock();
        match rules.is_shutting_down {
            true => Err(ServiceError::ShuttingDown),
            false => self.0.hidden.start_service(options),
        }
    }

    pub fn get_service_statuses(&self) -> Vec<ServiceStatus> {
        self.0.hidden.list_service_statuses()
    }

    /// Uses `key` for the private service `name` from now on. Unless `allow_any_program`, only requests
    /// with [`NameAccess::Private`](crate::NameAccess::Private) do, and all others act as a client without it.
    pub fn set_service_key(&self, name: ServiceName, key: OnionKey, allow_any_program: bool) {
        self.0.hidden.set_client_key(name, key, allow_any_program);
    }
}
