//! Hidden services: publishing one, and reaching one by its name.
//!
//! ```text
//! client - guard - vanguard - third hop - gateway - vanguard - guard - service
//! ```
//!
//! These circuits share only the links to guards with the pool. A service can make any relay near it
//! appear to fail, so their failures must not influence the paths of other streams.

mod builder;
mod choices;
mod client_routes;
mod descriptor_stream;
mod idle_sessions;
mod recent_relays;
mod route_rules;
mod service;
mod session;

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use finchway_directory::{NetworkView, RelayRecord, hidden::ServiceName};
use finchway_protocol::{
    handshake::{OnionKey, OnionPublicKey},
    message::Target,
};
use finchway_storage::{DataDirectory, StorageError};
use finchway_transport::Stream;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

pub use self::service::{
    RESERVE_GUARD_DELAY, Service, ServiceError, ServiceOptions, ServiceStatus,
};
use self::{
    choices::ChoiceStore,
    client_routes::{ClientPath, Spares},
    idle_sessions::IdleSessions,
    recent_relays::RecentRelays,
    service::ServiceState,
    session::Session,
};
use crate::{
    backoff::add_jitter,
    driver::{Driver, MessageSender, StreamTask},
    error::StreamError,
    options::{IsolationToken, NameAccess},
    pool::IsolationKey,
    services::ClientServices,
    settings::PathSettings,
    status::GuardStatus,
    tasks::TaskGroup,
};

/// The guards that the circuits of hidden services use while either works, unless the user has named others.
const GUARD_COUNT: usize = 2;

/// Only streams that agree in all three share a descriptor and circuits.
type SessionKey = (IsolationKey, ServiceName, Option<OnionPublicKey>);

struct ClientKey {
    key: OnionKey,
    allow_any_program: bool,
}

/// What a client's hidden services and its sessions with other services share.
pub struct HiddenNode {
    shared: ClientServices,
    driver: Arc<Driver>,
    tasks: TaskGroup,
    settings: watch::Sender<PathSettings>,
    choices: ChoiceStore,
    spares: Spares,
    paths: Mutex<HashMap<IsolationToken, Weak<ClientPath>>>,
    sessions: Mutex<HashMap<SessionKey, MessageSender>>,
    idle_sessions: IdleSessions,
    /// A program can publish any number of services, which then share their new gateways.
    new_gateways: RecentRelays<24, 60>,
    client_keys: Mutex<HashMap<ServiceName, ClientKey>>,
    services: Mutex<Vec<Arc<ServiceState>>>,
    hosting_timer: Mutex<Option<AbortOnDropHandle<Option<()>>>>,
}

impl HiddenNode {
    pub fn new(
        shared: ClientServices,
        driver: Arc<Driver>,
        tasks: TaskGroup,
        settings: PathSettings,
        data_directory: Option<Arc<DataDirectory>>,
    ) -> Result<Arc<Self>, StorageError> {
        let node = Arc::new(Self {
            shared,
            driver,
            tasks,
            settings: watch::Sender::new(settings),
            choices: ChoiceStore::load(data_directory)?,
            spares: Spares::default(),
            paths: Mutex::default(),
            sessions: Mutex::default(),
            idle_sessions: IdleSessions::default(),
            new_gateways: RecentRelays::default(),
            client_keys: Mutex::default(),
            services: Mutex::default(),
            hosting_timer: Mutex::default(),
        });
        node.restore_hosting();
        Ok(node)
    }

    /// Hands `stream` to the session of `key` with `name`, which keeps it attached to a working circuit.
    pub fn add_stream(
        self: &Arc<Self>,
        stream: Stream,
        target: Target,
        key: IsolationKey,
        name: ServiceName,
        access: NameAccess,
    ) -> StreamTask {
        // Neither the reply to a web page nor its duration may show that the client has a key.
        let client_key = (self.client_keys.lock().get(&name))
            .filter(|entry| entry.allow_any_program || access == NameAccess::Private)
            .map(|entry| entry.key.clone());
        let key = (key, name, client_key.as_ref().map(OnionKey::get_public_key));
        let mut sessions = self.sessions.lock();
        let sender =
            (sessions.entry(key.clone())).or_insert_with(|| Session::start(self, key, client_key));
        self.driver.register_stream(stream, target, sender).1
    }

    pub fn set_client_key(&self, name: ServiceName, key: OnionKey, allow_any_program: bool) {
        self.client_keys.lock().insert(
            name,
            ClientKey {
                key,
                allow_any_program,
            },
        );
    }

    pub fn reload(&self, settings: PathSettings) {
        self.settings.send_replace(settings);
        self.spares.clear();
    }

    /// Returns the current view, if hidden services can work in it.
    fn get_view(&self) -> Result<Arc<NetworkView>, StreamError> {
        let view = self.shared.subscriber.get_view();
        // Their routes need no exit.
        if view.supports_hidden_services() && view.iter_relays().any(|relay| relay.roles.guard) {
            return Ok(view);
        }
        Err(match view.is_usable() {
            true => StreamError::ServicesUnsupported,
            false => StreamError::NoDirectory,
        })
    }

    /// Returns the preferred guards, whether or not they are listed, and the others in their order.
    fn list_guards(&self) -> (Vec<GuardStatus>, Vec<GuardStatus>) {
        let mut guards = self.driver.inspect_pool(|pool| pool.list_guards());
        let count = match &self.settings.borrow().guards[..] {
            [] => GUARD_COUNT,
            configured => guards
                .iter()
                .take_while(|guard| configured.contains(&guard.identity))
                .count(),
        };
        let reserves = guards.split_off(count.min(guards.len()));
        (guards, reserves)
    }
}

/// A build is cheap, so its delay doubles only with every third failure. It then stays near a quarter of
/// the outage so far, which is what it adds to the outage.
fn compute_build_delay(failure_count: u32, initial: Duration, maximum: Duration) -> Duration {
    compute_retry_delay(failure_count.div_ceil(3), initial, maximum)
}

/// Returns a delay that doubles from `initial` with each failure up to `maximum`, with jitter.
fn compute_retry_delay(failure_count: u32, initial: Duration, maximum: Duration) -> Duration {
    let factor = 2u32.saturating_pow(failure_count.saturating_sub(1));
    add_jitter(initial.saturating_mul(factor).min(maximum))
}

/// Returns whether `second` may follow `first`. Rules about families and subnets would let anybody
/// infer a node's guards from the relays that it avoids.
fn can_link(first: &RelayRecord, second: &RelayRecord) -> bool {
    first.identity != second.identity && second.find_address_from(first).is_some()
}
