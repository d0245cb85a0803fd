//! A client daemon's hidden services, and its keys for the services of others.

use std::{collections::BTreeMap, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail};
use finchway_client::{ClientCore, Service, ServiceOptions};
use finchway_directory::hidden::{
    KeyAssignment, KeyAssignments, KeyName, ServiceKey, ServiceName, load_client_key,
};
use finchway_storage::DataDirectory;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::UnixStream,
    time::sleep,
};

use super::run_on_thread;
use crate::{config::ServiceEntry, serve::ServeEvent};

/// How often `finchway serve` can learn of a change, once its service has been published.
const STATUS_INTERVAL: Duration = Duration::from_secs(5);

pub const NOT_A_CLIENT: &str = "the daemon is not a client; pass a client's file with --config";

pub struct HiddenServices {
    core: ClientCore,
    data_directory: Arc<DataDirectory>,
    /// Those of the configuration file. The others belong to their `finchway serve` sessions.
    configured: Mutex<BTreeMap<KeyName, Service>>,
    assignments: Mutex<KeyAssignments>,
}

/// Entries of the configuration file, with their keys.
pub struct LoadedEntries(BTreeMap<KeyName, (ServiceEntry, ServiceKey)>);

impl HiddenServices {
    pub fn start(core: ClientCore, data_directory: Arc<DataDirectory>) -> Result<Arc<Self>> {
        let assignments = KeyAssignments::load(data_directory.get_path())?;
        let services = Self {
            core,
            data_directory,
            configured: Mutex::default(),
            assignments: Mutex::new(assignments.clone()),
        };
        for (hostname, assignment) in assignments.0 {
            // One lost key must not stop the proxy.
            if let Err(error) = services.install_key(hostname, &assignment, || Ok(())) {
                tracing::warn!("cannot use a private service: {error:#}");
            }
        }
        Ok(Arc::new(services))
    }

    /// Does all that can fail in a change to `entries` with `keys`, and changes no service.
    pub fn check_entries(
        &self,
        entries: &[ServiceEntry],
        keys: &[ServiceKey],
    ) -> Result<LoadedEntries> {
        let configured = self.configured.lock();
        let mut hostnames =
            Vec::from_iter((self.core.get_service_statuses().iter()).map(|status| status.hostname));
        hostnames.retain(|hostname| {
            let mut services = configured.values();
            services.all(|service| service.get_name() != *hostname)
        });
        let mut loaded = BTreeMap::new();
        for (entry, key) in entries.iter().zip(keys) {
            let name = entry.name.clone().context("a service has no name")?;
            if hostnames.contains(&key.get_name()) {
                bail!(
                    "the key of the service \"{name}\" is in use by another service or by `finchway serve`"
                );
            }
            hostnames.push(key.get_name());
            loaded.insert(name, (entry.clone(), key.clone()));
        }
        Ok(LoadedEntries(loaded))
    }

    /// A service keeps its streams unless its key has changed.
    pub fn apply_entries(&self, LoadedEntries(entries): LoadedEntries) -> Result<()> {
        let mut configured = self.configured.lock();
        configured.retain(|name, service| {
            (entries.get(name)).is_some_and(|(_, key)| key.get_name() == service.get_name())
        });
        for (name, (entry, key)) in entries {
            match configured.get_mut(&name) {
                Some(service) => {
                    service.set_ports(entry.create_port_map());
                    service.set_authorized_clients(entry.list_client_keys())?;
                }
                None => {
                    configured.insert(name, self.start_service(&entry, key)?);
                }
            }
        }
        Ok(())
    }

    fn start_service(&self, entry: &ServiceEntry, key: ServiceKey) -> Result<Service> {
        Ok(self.core.serve(ServiceOptions {
            key,
            name: entry.name.as_ref().map(KeyName::to_string),
            ports: entry.create_port_map(),
            authorized_clients: entry.list_client_keys(),
        })?)
    }

    /// Serves `entry` until `finchway serve` closes `connection`.
    pub async fn run_session(self: Arc<Self>, entry: ServiceEntry, mut connection: UnixStream) {
        let (mut reader, mut writer) = connection.split();
        let report_events = async {
            let service = match self.start_session_service(entry).await {
                Ok(service) => service,
                Err(error) => {
                    let event = ServeEvent::Rejected(format!("{error:#}"));
                    return writer.write_all(encode_event(&event).as_bytes()).await;
                }
            };
            let mut previous_event = None;
            loop {
                let is_published = matches!(previous_event, Some(ServeEvent::Published(_)));
                tokio::select! {
                    _ = service.wait_until_published(), if !is_published => {}
                    () = sleep(STATUS_INTERVAL) => {}
                }
                let event = describe_service(&service);
                if let Some(event) = event.filter(|event| Some(event) != previous_event.as_ref()) {
                    writer.write_all(encode_event(&event).as_bytes()).await?;
                    previous_event = Some(event);
                }
            }
        };
        tokio::select! {
            _ = report_events => {}
            _ = reader.read_u8() => {}
        }
    }

    async fn start_session_service(&self, entry: ServiceEntry) -> Result<Service> {
        entry.validate().map_err(anyhow::Error::msg)?;
        let (directory, name) = (self.data_directory.clone(), entry.name.clone());
        let key = run_on_thread(move || load_key(directory.get_path(), name.as_ref())).await;
        self.start_service(&entry, key.context("cannot start a thread")??)
    }

    /// Returns once `assignment` is on the disk and in effect.
    pub async fn assign_key(
        self: Arc<Self>,
        hostname: ServiceName,
        assignment: KeyAssignment,
    ) -> Result<()> {
        let save_assignment = move || {
            let mut assignments = self.assignments.lock();
            let mut changed = assignments.clone();
            changed.0.insert(hostname, assignment.clone());
            let save = || Ok(changed.save(self.data_directory.get_path())?);
            self.install_key(hostname, &assignment, save)?;
            *assignments = changed;
            Ok(())
        };
        let result = run_on_thread(save_assignment).await;
        result.context("cannot start a thread")?
    }

    /// Calls `save` once the key has proved readable.
    fn install_key(
        &self,
        hostname: ServiceName,
        assignment: &KeyAssignment,
        save: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let (path, name) = (self.data_directory.get_path(), &assignment.key_name);
        let key = load_client_key(path, name)?
            .with_context(|| format!("{path:?} has no client key named \"{name}\""))?;
        save()?;
        (self.core).set_service_key(hostname, key, assignment.allow_any_program);
        Ok(())
    }
}

pub fn load_key(data_directory: &Path, name: Option<&KeyName>) -> Result<ServiceKey> {
    Ok(match name {
        Some(name) => ServiceKey::load_or_create(data_directory, name)?,
        None => ServiceKey::generate(),
    })
}

pub fn encode_event(event: &ServeEvent) -> String {
    serde_json::to_string(event).expect("an event is valid JSON") + "\n"
}

fn describe_service(service: &Service) -> Option<ServeEvent> {
    let status = service.get_status();
    match status.is_published {
        true => Some(ServeEvent::Published(status.hostname)),
        false => status.problem.map(ServeEvent::Problem),
    }
}
