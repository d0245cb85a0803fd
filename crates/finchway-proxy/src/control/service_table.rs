//! The services that controllers have added.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
    time::Duration,
};

use finchway_client::{ClientCore, Service, ServiceError, ServiceName, ServiceOptions};
use finchway_protocol::stream::RESUME_WINDOW;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::tasks::TaskGroup;

/// Each keeps several circuits at the guards.
const MAX_SERVICES: usize = 64;
const STREAM_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Owner {
    Connection(u64),
    /// It outlasts its connection, and any other may delete it.
    Detached,
}

/// A deleted service has no owner. It refuses new streams, and stays until its open ones have ended.
/// It then stays for [`RESUME_WINDOW`], because a client that has lost the final acknowledgement resumes.
type OwnedService = (Option<Owner>, Arc<Service>);

pub struct ServiceTable {
    core: ClientCore,
    tasks: TaskGroup,
    services: Arc<Mutex<BTreeMap<ServiceName, OwnedService>>>,
}

impl ServiceTable {
    pub fn new(core: ClientCore, tasks: TaskGroup) -> Self {
        Self {
            core,
            tasks,
            services: Arc::default(),
        }
    }

    pub fn add_service(
        &self,
        options: ServiceOptions,
        owner: Owner,
    ) -> Result<Arc<Service>, String> {
        let mut services = self.services.lock();
        if services.len() >= MAX_SERVICES {
            services.retain(|_, (owner, service)| owner.is_some() || has_streams(service));
        }
        let is_full = services.len() >= MAX_SERVICES;
        let result = match services.entry(options.key.get_name()) {
            Entry::Vacant(_) if is_full => {
                return Err(format!("controllers have {MAX_SERVICES} services already"));
            }
            Entry::Vacant(entry) => (self.core.serve(options))
                .map(|service| entry.insert((Some(owner), Arc::new(service))).1.clone()),
            Entry::Occupied(entry) => match entry.into_mut() {
                (Some(_), _) => Err(ServiceError::AlreadyPublished),
                (previous_owner, service) => {
                    (service.set_authorized_clients(options.authorized_clients)).map(|()| {
                        service.set_ports(options.ports);
                        *previous_owner = Some(owner);
                        service.clone()
                    })
                }
            },
        };
        result.map_err(|error| error.to_string())
    }

    pub fn list_names(&self, owner: Owner) -> Vec<ServiceName> {
        let services = self.services.lock();
        let entries = services.iter().filter(|(_, entry)| entry.0 == Some(owner));
        entries.map(|(name, _)| *name).collect()
    }

    /// Returns false unless `owner` has the service.
    pub fn delete_service(&self, name: ServiceName, owner: Owner) -> bool {
        let mut services = self.services.lock();
        let Some((current_owner, service)) = services.get_mut(&name) else {
            return false;
        };
        if current_owner.take_if(|current| *current == owner).is_none() {
            return false;
        }
        service.set_ports(BTreeMap::new());
        let (services, mut removal_time) = (self.services.clone(), Instant::now());
        let mut remove_if_unused = move || match services.lock().entry(name) {
            Entry::Occupied(entry) if entry.get().0.is_none() => {
                if has_streams(&entry.get().1) {
                    removal_time = Instant::now() + RESUME_WINDOW;
                }
                (Instant::now() >= removal_time)
                    .then(|| entry.remove())
                    .is_some()
            }
            _ => true,
        };
        self.tasks.spawn_task(async move {
            while !remove_if_unused() {
                sleep(STREAM_CHECK_INTERVAL).await;
            }
        });
        true
    }
}

fn has_streams(service: &Service) -> bool {
    service.get_status().stream_count > 0
}
