//! Publishing hidden services, and the keys with which this client uses private ones.

use finchway_directory::hidden::ServiceName;
use finchway_protocol::{
    handshake::OnionKey,
    message::{Target, TargetKind},
};

use super::ClientCore;
use crate::{
    hidden::{Service, ServiceError, ServiceOptions, ServiceStatus},
    target::{TargetError, canonicalize_host, create_target},
};

impl ClientCore {
    /// Starts to publish a hidden service, and returns at once. The client accepts no connection for
    /// it: the service's streams arrive over circuits that the client builds.
    pub fn serve(&self, options: ServiceOptions) -> Result<Service, ServiceError> {
        let rules = self.0.requests.lock();
        match rules.is_shutting_down {
            true => Err(ServiceError::ShuttingDown),
            false => self.0.hidden.start_service(self.clone(), options),
        }
    }

    /// Makes `LABEL.onion` mean `LABEL.finch`, for programs that append the suffix themselves.
    pub fn set_onion_alias(&self, is_enabled: bool) {
        self.0.requests.lock().has_onion_alias = is_enabled;
    }

    /// Returns the target of a connection. Any other `.onion` name remains an error.
    pub(super) fn create_connect_target(
        &self,
        host: &str,
        port: u16,
    ) -> Result<Target, TargetError> {
        let alias = canonicalize_host(host)
            .and_then(|host| {
                Some(format!(
                    "{}.finch",
                    host.trim_end_matches('.').strip_suffix(".onion")?
                ))
            })
            .filter(|host| ServiceName::parse_host(host).is_some())
            .filter(|_| self.0.requests.lock().has_onion_alias);
        create_target(alias.as_deref().unwrap_or(host), port, TargetKind::Connect)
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
