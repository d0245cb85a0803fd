//! The task that feeds events to the pool and executes its effects.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use finchway_directory::Subscriber;
use finchway_protocol::{
    hop::HopRole,
    identity::{Identity, IdentityKey},
    message::Target,
};
use finchway_storage::DataDirectory;
use finchway_transport::{Circuit, Link, Stream, read_suspended_duration};
use parking_lot::Mutex;
use tokio::{
    sync::{broadcast, mpsc, oneshot, watch},
    time::{timeout, timeout_at},
};
use tokio_util::task::AbortOnDropHandle;

use super::{
    circuit::CircuitTask,
    guard_link::{GuardTask, LinkReceiver, LinkStatus},
    hop_shares::HopShares,
    message::{Message, MessageSender, StreamCommand},
    outage::wait_for_network,
    request_window::RequestWindow,
    stream::StreamTask,
    stream_records::{CircuitLabel, StreamRecord, StreamRecords},
};
use crate::{
    destination::Destination,
    event::ClientEvent,
    guard_file::save_guards,
    hidden::RESERVE_GUARD_DELAY,
    policy::Outage,
    pool::{BuildOrder, CircuitId, Effect, Event, IsolationKey, Pool, StreamId},
    route::{Hop, Relay},
    services::ClientServices,
    settings::PathSettings,
    tasks::TaskGroup,
};

const MAX_BATCH_SIZE: usize = 64;
/// How far a subscriber can fall behind. Every client allocates this many slots of about 100 bytes.
const MAX_PENDING_EVENTS: usize = 256;
/// A smaller change of the suspended duration can be the time between the readings of two clocks.
const MIN_SUSPEND_DURATION: Duration = Duration::from_secs(1);

type Task = AbortOnDropHandle<Option<()>>;

/// The handle of a running pool.
pub struct Driver {
    pub hop_shares: Arc<HopShares>,
    pool: Arc<Mutex<Pool>>,
    sender: MessageSender,
    events: broadcast::Sender<ClientEvent>,
    stream_count: AtomicU64,
    stream_records: StreamRecords,
    is_hosting: watch::Sender<bool>,
    active_guards: watch::Sender<Vec<Identity>>,
    /// Each stream holds a weak reference, also one that a hidden session routes.
    stream_references: Arc<()>,
}

struct Executor {
    services: ClientServices,
    identity_key: Arc<IdentityKey>,
    data_directory: Option<Arc<DataDirectory>>,
    tasks: TaskGroup,
    sender: MessageSender,
    events: broadcast::Sender<ClientEvent>,
    is_ready: bool,
    is_urgent: watch::Sender<bool>,
    is_hosting: watch::Receiver<bool>,
    active_guards: watch::Sender<Vec<Identity>>,
    stream_references: Arc<()>,
    links: HashMap<Identity, (LinkReceiver, Task)>,
    /// Answered once the pool's effects have been executed.
    link_requests: Vec<(Identity, oneshot::Sender<LinkReceiver>)>,
    /// The handle is `None` during the build.
    circuits: HashMap<CircuitId, (Option<Arc<Circuit>>, Task)>,
    streams: HashMap<StreamId, mpsc::UnboundedSender<StreamCommand>>,
    outage_task: Option<Task>,
    request_window: Arc<RequestWindow>,
    hop_shares: Arc<HopShares>,
}

impl Driver {
    /// Returns the time on the pool's clock, which runs during a suspend.
    pub fn read_clock() -> Instant {
        Instant::now() + read_suspended_duration()
    }

    pub fn start(
        pool: Pool,
        services: ClientServices,
        identity_key: IdentityKey,
        data_directory: Option<Arc<DataDirectory>>,
        tasks: &TaskGroup,
    ) -> Self {
        let (sender, messages) = mpsc::unbounded_channel();
        let (sender, pool) = (MessageSender(sender), Arc::new(Mutex::new(pool)));
        tasks.spawn_task(follow_directory(
            services.subscriber.clone(),
            sender.clone(),
        ));
        let events = broadcast::Sender::new(MAX_PENDING_EVENTS);
        let is_hosting = watch::Sender::new(false);
        let active_guards = watch::Sender::default();
        let stream_references = Arc::new(());
        services.record_dormancy(false);
        let hop_shares = Arc::new(HopShares::new(services.subscriber.clone()));
        let executor = Executor {
            hop_shares: hop_shares.clone(),
            is_hosting: is_hosting.subscribe(),
            active_guards: active_guards.clone(),
            stream_references: stream_references.clone(),
            services,
            identity_key: Arc::new(identity_key),
            data_directory,
            tasks: tasks.clone(),
            sender: sender.clone(),
            events: events.clone(),
            is_ready: false,
            is_urgent: watch::Sender::new(false),
            links: HashMap::new(),
            link_requests: Vec::new(),
            circuits: HashMap::new(),
            streams: HashMap::new(),
            outage_task: None,
            request_window: Arc::new(RequestWindow::new()),
        };
        tasks.spawn_task(executor.run_pool(pool.clone(), messages));
        Self {
            hop_shares,
            pool,
            sender,
            events,
            stream_count: AtomicU64::new(0),
            stream_records: StreamRecords::default(),
            is_hosting,
            active_guards,
            stream_references,
        }
    }

    /// Hands `stream` to the pool, which keeps it attached to a working circuit.
    pub fn add_stream(
        &self,
        stream: Stream,
        target: Target,
        key: IsolationKey,
        destination: Destination,
    ) -> StreamTask {
        let (id, task) = self.register_stream(stream, target, &self.sender);
        self.sender
            .send_event(Event::OpenStream(id, key, destination));
        task
    }

    /// Announces `stream` to the subscribers, and to the task behind `sender`, which then gets its events.
    pub fn register_stream(
        &self,
        stream: Stream,
        Target { host, port, .. }: Target,
        sender: &MessageSender,
    ) -> (StreamId, StreamTask) {
        let id = self.stream_count.fetch_add(1, Ordering::Relaxed);
        let (command_sender, commands) = mpsc::unbounded_channel();
        sender.send_message(Message::StreamHandle(id, command_sender));
        let records = self.stream_records.clone();
        records.lock().insert(id, StreamRecord::new(&host, port));
        let _ = self
            .events
            .send(ClientEvent::StreamRequested { id, host, port });
        let (events, reference) = (self.events.clone(), Arc::downgrade(&self.stream_references));
        let task = StreamTask::new(
            id,
            stream,
            commands,
            sender.clone(),
            events,
            reference,
            records,
        );
        (id, task)
    }

    pub fn list_stream_records(&self) -> BTreeMap<StreamId, StreamRecord> {
        self.stream_records.lock().clone()
    }

    /// Returns the pool's link to `guard`, or `None` if the guard is down or full.
    pub async fn get_guard_link(&self, guard: Relay) -> Option<Link> {
        let (reply, receiver) = oneshot::channel();
        self.sender.send_message(Message::RequestLink(guard, reply));
        receiver.await.ok()?.wait_for_link().await
    }

    /// The preferred guards and their substitutes.
    pub fn get_active_guards(&self) -> &watch::Sender<Vec<Identity>> {
        &self.active_guards
    }

    /// While the client publishes a hidden service, an outage of its guards makes it contact nobody
    /// else for an hour. Those contacts would coincide with the service's outage.
    pub fn set_hosting(&self, is_hosting: bool) {
        self.is_hosting.send_replace(is_hosting);
    }

    pub fn subscribe(&self) -> broadcast::Receiver<ClientEvent> {
        self.events.subscribe()
    }

    pub fn reload_paths(&self, settings: PathSettings) {
        self.sender.send_event(Event::Reload(settings));
    }

    pub fn replace_endpoint(&self, previous: Arc<Hop>, current: Arc<Hop>) {
        self.sender
            .send_event(Event::EndpointAddress { previous, current });
    }

    pub fn inspect_pool<T>(&self, inspect: impl FnOnce(&Pool) -> T) -> T {
        inspect(&self.pool.lock())
    }
}

async fn follow_directory(subscriber: Subscriber, sender: MessageSender) {
    let mut views = subscriber.watch_view();
    loop {
        let view = views.borrow_and_update().clone();
        let (is_current, is_outdated) = (subscriber.is_current(), subscriber.is_outdated());
        // Otherwise both may refer to a later view.
        if !views.has_changed().unwrap_or_default() {
            sender.send_event(Event::View { view, is_current });
            sender.send_event(Event::ListsOutdated(is_outdated));
        }
        views
            .changed()
            .await
            .expect("the subscriber owns the sender");
    }
}

impl Executor {
    async fn run_pool(
        mut self,
        pool: Arc<Mutex<Pool>>,
        mut messages: mpsc::UnboundedReceiver<Message>,
    ) {
        let (mut batch, mut suspended_duration) = (Vec::new(), read_suspended_duration());
        loop {
            let deadline = pool.lock().get_timeout() - suspended_duration;
            let _ = timeout_at(
                deadline.into(),
                messages.recv_many(&mut batch, MAX_BATCH_SIZE),
            )
            .await;
            let new_duration = read_suspended_duration();
            if new_duration >= suspended_duration + MIN_SUSPEND_DURATION {
                tracing::info!(
                    "the machine was suspended for {:.0?}",
                    new_duration - suspended_duration
                );
                suspended_duration = new_duration;
                batch.insert(0, Message::Event(Event::Suspend));
            }
            let (pool, now) = (&mut *pool.lock(), Instant::now() + suspended_duration);
            // No view reports that the lists have aged during a suspend, a dormancy or an outage.
            if !batch.is_empty() && self.services.subscriber.is_outdated() {
                pool.handle_event(Event::ListsOutdated(true), now);
            }
            pool.set_hosting(*self.is_hosting.borrow());
            for message in batch.drain(..) {
                self.handle_message(pool, message, now);
            }
            if *self.is_hosting.borrow() || Arc::weak_count(&self.stream_references) > 0 {
                pool.record_use(now);
            }
            pool.handle_timeout(now);
            let uplink = self.services.data_path.get_uplink();
            pool.set_slow_uplink_rate(uplink.get_slow_rate(Instant::now()));
            uplink.set_congestion(pool.is_uplink_congested());
            self.request_window
                .set_build_count(pool.compute_build_count());
            while let Some(effect) = pool.poll_effect() {
                self.execute_effect(effect);
            }
            for (guard, reply) in self.link_requests.drain(..) {
                if let Some((link, _)) = self.links.get(&guard) {
                    let _ = reply.send(link.clone());
                }
            }
            let is_ready = pool.is_ready();
            if std::mem::replace(&mut self.is_ready, is_ready) != is_ready {
                let _ = self.events.send(ClientEvent::ReadinessChanged { is_ready });
            }
            let is_urgent = pool.is_waiting_for_guard();
            self.is_urgent
                .send_if_modified(|value| !std::mem::replace(value, is_urgent) && is_urgent);
        }
    }

    fn handle_message(&mut self, pool: &mut Pool, message: Message, now: Instant) {
        match message {
            Message::Event(event) => {
                if let (Event::Reload(settings), Some(_)) = (&event, &self.data_directory) {
                    self.services
                        .subscriber
                        .exclude_caches(settings.excluded_relays.clone());
                }
                pool.handle_event(event, now);
            }
            Message::CircuitHandle(id, circuit) => {
                if let Some((handle, _)) = self.circuits.get_mut(&id) {
                    *handle = Some(circuit);
                }
            }
            Message::StreamHandle(id, commands) => drop(self.streams.insert(id, commands)),
            Message::RequestLink(guard, reply) => {
                pool.request_link(&guard);
                self.link_requests.push((guard.identity, reply));
            }
        }
    }

    fn execute_effect(&mut self, effect: Effect) {
        match effect {
            Effect::Connect {
                guard,
                is_reconnect,
                stall_timeout,
            } => {
                self.connect_guard(guard, is_reconnect, stall_timeout);
            }
            Effect::CancelConnect(guard) => drop(self.links.remove(&guard)),
            Effect::SetOutage(outage) => {
                self.outage_task = outage.map(|outage| self.probe_network(outage))
            }
            Effect::SaveGuards(sample) => {
                if let Some(directory) = &self.data_directory {
                    save_guards(directory, &sample);
                    let subscriber = &self.services.subscriber;
                    subscriber.set_reserve_caches(sample.iter_identities().collect());
                }
            }
            Effect::SetCaches(guards) => {
                self.active_guards.send_replace(guards.clone());
                // The clients without a data directory share the subscriber of one that has it.
                if self.data_directory.is_some() {
                    self.services.subscriber.prefer_caches(guards);
                }
            }
            Effect::RefreshDirectory => self.services.subscriber.request_refresh(),
            Effect::CatchUpDirectory => self.services.subscriber.request_catch_up(),
            Effect::SetDormant(is_dormant) => self.services.record_dormancy(is_dormant),
            Effect::Build(order) => self.start_build(order),
            Effect::CloseCircuit(id) => self.get_circuit(id).close(),
            Effect::ReleaseCircuit(id) => drop(self.circuits.remove(&id)),
            Effect::ProbeCircuit(id) => self.get_circuit(id).send_probe(),
            Effect::SetStandby { primary, standby } => {
                tracing::debug!(primary, standby, "circuits paired");
                self.get_circuit(primary)
                    .set_standby(self.get_circuit(standby));
            }
            Effect::Attach(id, circuit_id) => {
                let circuit = self.get_circuit(circuit_id).clone();
                let _ = self.streams[&id].send(StreamCommand::Attach(
                    circuit,
                    CircuitLabel::Pool(circuit_id),
                ));
            }
            Effect::AbandonStream(id, error) => {
                let _ = self.streams[&id].send(StreamCommand::Abandon(error));
            }
            Effect::FinishStream(id, result) => {
                if let Some(commands) = self.streams.remove(&id) {
                    let _ = commands.send(StreamCommand::Finish(result));
                }
            }
        }
    }

    fn connect_guard(&mut self, guard: Relay, is_reconnect: bool, stall_timeout: Duration) {
        let identity = guard.identity;
        let previous_link = self.links.get(&identity).filter(|_| is_reconnect);
        let failed_link = previous_link.map(|(status, _)| status.0.borrow().clone());
        let (status, receiver) = watch::channel(LinkStatus::Connecting);
        let task = GuardTask {
            guard,
            services: self.services.clone(),
            sender: self.sender.clone(),
            status,
            is_urgent: self.is_urgent.subscribe(),
            start_time: tokio::time::Instant::now(),
        };
        let task = self.spawn_task(task.run_link(stall_timeout, failed_link));
        self.links.insert(identity, (LinkReceiver(receiver), task));
    }

    fn probe_network(&self, outage: Outage) -> Task {
        let (services, is_urgent, sender) = (
            self.services.clone(),
            self.is_urgent.clone(),
            self.sender.clone(),
        );
        let mut is_hosting = self.is_hosting.clone();
        self.spawn_task(async move {
            // Otherwise every node with a service would contact the authorities after the same time.
            let delay = RESERVE_GUARD_DELAY.mul_f64(1.0 + rand::random::<f64>());
            let _ = timeout(delay, is_hosting.wait_for(|is_hosting| !is_hosting)).await;
            let reserve = wait_for_network(outage, &services, &is_urgent).await;
            tracing::info!("the network is up and no guard in use works; adding a substitute");
            sender.send_event(Event::NetworkReachable(reserve));
        })
    }

    fn start_build(&mut self, order: BuildOrder) {
        let (id, guard) = (order.id, order.route.get_relay(HopRole::Guard).identity);
        let link = self.links.get(&guard).map(|(link, _)| link.clone());
        let base = order
            .base
            .and_then(|base_id| self.circuits.remove(&base_id));
        let task = CircuitTask {
            order,
            identity_key: self.identity_key.clone(),
            data_path: self.services.data_path.clone(),
            request_window: self.request_window.clone(),
            hop_shares: self.hop_shares.clone(),
            sender: self.sender.clone(),
        };
        let task = self.spawn_task(async move {
            let mut base_circuit = None;
            if let Some((handle, base_task)) = base {
                base_task.abort();
                let _ = base_task.await;
                base_circuit = handle.and_then(Arc::into_inner);
            }
            task.run_circuit(link, base_circuit).await;
        });
        self.circuits.insert(id, (None, task));
    }

    fn get_circuit(&self, id: CircuitId) -> &Arc<Circuit> {
        self.circuits[&id]
            .0
            .as_ref()
            .expect("the pool uses only circuits that are built")
    }

    fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) -> Task {
        AbortOnDropHandle::new(self.tasks.spawn_task(task))
    }
}
