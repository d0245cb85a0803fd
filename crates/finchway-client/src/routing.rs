//! Maps a request to its path's key and its destination, by the current settings.

use std::{collections::HashMap, sync::Arc};

use finchway_directory::hidden::ServiceName;
use finchway_protocol::message::Target;

use crate::{
    destination::Destination,
    error::StreamError,
    options::{NameAccess, StreamOptions},
    pool::IsolationKey,
    route::Hop,
    settings::{ClientSettings, EndpointError, Isolation, PathSettings, index_endpoints},
};

/// Who finds the circuits for a stream.
pub enum Receiver {
    Pool(Destination),
    Service(ServiceName),
}

/// The settings that decide where circuits go.
#[derive(PartialEq)]
pub struct Routing {
    paths: PathSettings,
    endpoints: HashMap<String, Arc<Hop>>,
    /// The entries with `allow_any_program`. A request with [`NameAccess::Public`] consults only
    /// these, so neither its reply nor its duration can depend on the others.
    public_endpoints: HashMap<String, Arc<Hop>>,
    /// Earlier entries whose identity `endpoints` lacks. They may still have open streams.
    removed_endpoints: Vec<(String, Arc<Hop>)>,
}

impl Routing {
    pub fn new(settings: &ClientSettings) -> Result<Self, EndpointError> {
        let public_entries = (settings.endpoints.iter()).filter(|entry| entry.allow_any_program);
        Ok(Self {
            paths: settings.paths.to_effective(),
            endpoints: index_endpoints(&settings.endpoints)?,
            public_endpoints: index_endpoints(public_entries)?,
            removed_endpoints: Vec::new(),
        })
    }

    pub fn get_paths(&self) -> &PathSettings {
        &self.paths
    }

    /// Remembers the endpoints of `previous` that this no longer lists, since a later reload may.
    pub fn keep_removed_endpoints(&mut self, previous: &Self) {
        self.removed_endpoints = (previous.iter_known_endpoints())
            .filter(|(_, known)| {
                self.endpoints
                    .values()
                    .all(|hop| hop.identity != known.identity)
            })
            .map(|(name, hop)| (name.clone(), hop.clone()))
            .collect();
    }

    fn iter_known_endpoints(&self) -> impl Iterator<Item = (&String, &Arc<Hop>)> {
        let removed = self.removed_endpoints.iter().map(|(name, hop)| (name, hop));
        self.endpoints.iter().chain(removed)
    }

    /// Pairs each endpoint whose address `next` no longer lists with an entry that has its identity,
    /// preferably under the same hostname.
    pub fn list_address_changes(&self, next: &Self) -> Vec<(Arc<Hop>, Arc<Hop>)> {
        let removed = (self.iter_known_endpoints())
            .filter(|(_, previous)| next.endpoints.values().all(|hop| hop != *previous));
        removed
            .filter_map(|(name, previous)| {
                let mut hops =
                    (next.endpoints.get(name).into_iter()).chain(next.endpoints.values());
                let current = hops.find(|hop| hop.identity == previous.identity)?;
                Some((previous.clone(), current.clone()))
            })
            .collect()
    }

    /// Fails if `target` names an endpoint that is not configured, or that `options` hides.
    pub fn route_request(
        &self,
        target: &Target,
        options: &StreamOptions,
    ) -> Result<(IsolationKey, Receiver), StreamError> {
        let key = IsolationKey {
            token: options.isolation.clone(),
            destination: (self.paths.isolation == Isolation::Destination)
                .then(|| (target.host.clone(), target.port)),
        };
        if let Some(name) = ServiceName::parse_host(&target.host) {
            let name = name.map_err(|_| StreamError::InvalidServiceName)?;
            return Ok((key, Receiver::Service(name)));
        }
        let endpoints = match options.name_access {
            NameAccess::Public => &self.public_endpoints,
            NameAccess::Private => &self.endpoints,
        };
        let destination = Destination::from_target(target, endpoints);
        Ok((
            key,
            Receiver::Pool(destination.ok_or(StreamError::UnknownEndpoint)?),
        ))
    }
}
