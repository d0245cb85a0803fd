//! A client's session with one hidden service: keeps its streams attached to working circuits.
//!
//! A stream's far end is an *instance*: one run of the service on one host. Another instance does not
//! know the stream, and could run its request again, so a stream never moves between instances.

mod fetch;
mod instance;
mod join;
mod lane;
mod placement;
mod streams;

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::Duration,
};

use finchway_directory::hidden::ServiceName;
use finchway_protocol::{
    frame::CircuitPurpose,
    handshake::{OnionKey, OnionPublicKey},
    hop::HopRole,
    identity::Identity,
};
use futures_util::future::OptionFuture;
use tokio::{
    sync::mpsc::{self, UnboundedReceiver, UnboundedSender},
    task::yield_now,
    time::{Instant, sleep_until},
};
use tokio_util::task::AbortOnDropHandle;

use self::{
    fetch::{DescriptorVersion, FetchedDescriptor},
    instance::Instance,
    join::{CircuitUpdate, JoinTask},
    lane::{Lane, LaneCircuit},
    streams::SessionStream,
};
use super::{
    HiddenNode, SessionKey,
    builder::HopFailure,
    client_routes::{Avoidance, ClientPath, FailedHop, list_identities},
    compute_retry_delay,
};
use crate::{
    driver::{Message, MessageSender},
    error::StreamError,
    pool::{Event, StreamId},
};

/// How long a session without streams keeps the descriptor.
const IDLE_TIMEOUT: Duration = Duration::from_mins(10);
/// How long new routes avoid a relay at which one of this session's circuits has failed.
const FAILURE_MEMORY: Duration = Duration::from_secs(5);
/// The delays between fetches while no gateway leads to the service.
const MIN_FETCH_DELAY: Duration = Duration::from_millis(250);
const MAX_FETCH_DELAY: Duration = Duration::from_secs(15);
/// While the stores catch up, the service's upload can arrive at any moment of a request's timeout.
const MAX_CATCH_UP_FETCH_DELAY: Duration = Duration::from_secs(4);
/// No event reports that the pool has stopped waiting for newer lists.
const CATCH_UP_CHECK_INTERVAL: Duration = Duration::from_secs(1);

type LaneId = u64;
type CircuitId = u64;
type Task = AbortOnDropHandle<Option<()>>;

enum Update {
    Fetched(Result<FetchedDescriptor, StreamError>),
    Circuit(LaneId, CircuitId, CircuitUpdate),
}

/// The time of one update, and the earliest later one at which a condition changes.
struct Clock {
    now: Instant,
    next_time: Instant,
}

impl Clock {
    /// Schedules another update for `time`, if that is in the future.
    fn has_reached(&mut self, time: Instant) -> bool {
        if time > self.now {
            self.next_time = self.next_time.min(time);
        }
        time <= self.now
    }
}

pub struct Session {
    node: Arc<HiddenNode>,
    path: Arc<ClientPath>,
    name: ServiceName,
    client_key: Option<OnionKey>,
    updates: UnboundedSender<Update>,
    streams: BTreeMap<StreamId, SessionStream>,
    lanes: BTreeMap<LaneId, Lane>,
    instances: HashMap<OnionPublicKey, Instance>,
    /// The instance of the latest descriptor, to which new streams go.
    current_instance: Option<OnionPublicKey>,
    failed_hops: HashMap<FailedHop, Instant>,
    fetch_task: Option<Task>,
    /// Of the latest fetch. Only then can its rejection end streams, since some stores may be outdated.
    asks_every_store: bool,
    /// Of the latest descriptor that this client could open.
    authorized_version: Option<DescriptorVersion>,
    /// The fetches since the service last confirmed a stream.
    fetch_count: u32,
    store_order_seed: u64,
    next_fetch_time: Instant,
    /// Why the latest attempt has failed.
    obstacle: StreamError,
    next_id: u64,
    last_stream_time: Instant,
}

impl Session {
    /// Returns the channel for the session's streams. The session removes it from `node` when it ends.
    pub fn start(
        node: &Arc<HiddenNode>,
        key: SessionKey,
        client_key: Option<OnionKey>,
    ) -> MessageSender {
        let (sender, messages) = mpsc::unbounded_channel();
        let (update_sender, updates) = mpsc::unbounded_channel();
        let session = Self {
            node: node.clone(),
            path: node.obtain_path(key.0.token.clone()),
            name: key.1,
            client_key,
            updates: update_sender,
            streams: BTreeMap::new(),
            lanes: BTreeMap::new(),
            instances: HashMap::new(),
            current_instance: None,
            failed_hops: HashMap::new(),
            fetch_task: None,
            asks_every_store: false,
            authorized_version: None,
            fetch_count: 0,
            store_order_seed: rand::random(),
            next_fetch_time: Instant::now(),
            obstacle: StreamError::Unreachable {
                role: HopRole::GatewayOrStore,
            },
            next_id: 0,
            last_stream_time: Instant::now(),
        };
        node.tasks.spawn_task(session.run(key, messages, updates));
        MessageSender(sender)
    }

    async fn run(
        mut self,
        key: SessionKey,
        mut messages: UnboundedReceiver<Message>,
        mut updates: UnboundedReceiver<Update>,
    ) {
        let mut next_time = Instant::now();
        let (mut eviction, mut rules) = (None, self.node.watch_rules());
        loop {
            let mut is_evicted = false;
            tokio::select! {
                biased;
                Some(update) = updates.recv() => self.handle_update(update),
                Some(message) = messages.recv() => self.handle_message(message),
                Some(_) = OptionFuture::from(eviction.as_mut()) => (is_evicted, eviction) = (true, None),
                () = rules.wait_for_change() => {}
                () = sleep_until(next_time) => {}
            }
            // An update visits every stream, and Tokio runs a woken task ahead of the others that are
            // ready. Without this, each of their events would cost an update.
            yield_now().await;
            while let Ok(update) = updates.try_recv() {
                self.handle_update(update);
            }
            for _ in 0..messages.len() {
                messages
                    .try_recv()
                    .into_iter()
                    .for_each(|message| self.handle_message(message));
            }
            let now = Instant::now();
            let mut clock = Clock {
                now,
                next_time: now + IDLE_TIMEOUT,
            };
            // This precedes the check of the routes, so that it never permits a route of older lists.
            let awaits_lists = self.node.awaits_lists();
            if awaits_lists && !self.streams.is_empty() {
                clock.has_reached(now + CATCH_UP_CHECK_INTERVAL);
            }
            for lane in self.lanes.values_mut() {
                lane.release_circuits(|route| !self.node.allows_route(route), now);
            }
            self.update_streams(&mut clock);
            self.update_lanes(&mut clock);
            self.attach_streams(awaits_lists, &mut clock);
            self.update_fetch(&mut clock);
            if !self.streams.is_empty() {
                eviction = None;
            } else if !is_evicted && !clock.has_reached(self.last_stream_time + IDLE_TIMEOUT) {
                eviction.get_or_insert_with(|| self.node.idle_sessions.add_session());
            } else {
                // A stream is registered under this lock.
                let mut sessions = self.node.sessions.lock();
                if messages.is_empty() {
                    sessions.remove(&key);
                    return;
                }
            }
            next_time = clock.next_time;
        }
    }

    fn handle_message(&mut self, message: Message) {
        let now = Instant::now();
        self.last_stream_time = now;
        match message {
            Message::StreamHandle(id, commands) => {
                // A new request does not inherit the backoff of the failed ones before it.
                if self.streams.is_empty() {
                    (self.fetch_count, self.next_fetch_time) = (0, now);
                    self.instances
                        .values_mut()
                        .for_each(Instance::forget_failures);
                    self.lanes
                        .values_mut()
                        .for_each(|lane| lane.reset_backoff(now));
                }
                self.streams.insert(id, SessionStream::new(commands, now));
            }
            Message::Event(Event::Stream {
                id,
                attach_count,
                event,
            }) => self.handle_stream_event(id, attach_count, event, now),
            _ => unreachable!("only streams have a session's channel"),
        }
    }

    fn handle_update(&mut self, update: Update) {
        match update {
            Update::Fetched(result) => self.handle_fetch_result(result),
            Update::Circuit(lane_id, id, update) => self.handle_circuit_update(lane_id, id, update),
        }
    }

    fn handle_fetch_result(&mut self, result: Result<FetchedDescriptor, StreamError>) {
        self.fetch_task = None;
        self.fetch_count += 1;
        let max_delay = match result {
            Err(StreamError::StoresCatchingUp) => MAX_CATCH_UP_FETCH_DELAY,
            // Requests wait for a successor only for 30 s.
            Ok(ref fetched) if fetched.contents.entries.is_empty() => MAX_CATCH_UP_FETCH_DELAY,
            _ => MAX_FETCH_DELAY,
        };
        let delay = compute_retry_delay(self.fetch_count, MIN_FETCH_DELAY, max_delay);
        self.next_fetch_time = Instant::now() + delay;
        match result {
            Ok(FetchedDescriptor {
                contents,
                version,
                is_provisional,
            }) => {
                self.authorized_version = self.authorized_version.max(Some(version));
                let key = contents.instance_key;
                // An outdated store must not lead away from a successor that works.
                let is_outdated = (contents.entries.is_empty()
                    || self
                        .instances
                        .get(&key)
                        .is_some_and(|known| known.is_stopping))
                    && self.current_instance.is_some_and(|current| {
                        !self.instances[&current].is_stopping && self.has_circuit_to(&current)
                    });
                if !is_outdated {
                    self.current_instance = Some(key);
                }
                let has_circuit = self.has_circuit_to(&key);
                let instance = self.instances.entry(key).or_default();
                if contents.entries.is_empty() {
                    instance.record_withdrawal();
                }
                // The list that a circuit has brought can be newer than a store's.
                let is_futile = has_circuit || !instance.set_entries(contents.entries);
                for stream in self.streams.values_mut() {
                    stream.futile_fetch_count = u32::from(is_futile)
                        * (stream.futile_fetch_count + u32::from(!is_provisional));
                }
            }
            Err(error @ (StreamError::ServiceNotFound | StreamError::ServiceNotAuthorized)) => {
                // A service resets the streams of a key when it revokes that, and then leaves its gateways.
                let is_revoked = |key: &OnionPublicKey| {
                    error == StreamError::ServiceNotAuthorized
                        && self.asks_every_store
                        && self.has_lost_instance(key)
                };
                let streams = (self.streams.iter())
                    .filter(|(_, stream)| stream.instance.as_ref().is_none_or(is_revoked));
                for id in Vec::from_iter(streams.map(|(id, _)| *id)) {
                    self.finish_stream(id, Err(error));
                }
            }
            Err(error) => self.obstacle = error,
        }
    }

    fn handle_circuit_update(&mut self, lane_id: LaneId, id: CircuitId, update: CircuitUpdate) {
        let now = Instant::now();
        let Some(lane) = self.lanes.get_mut(&lane_id) else {
            return;
        };
        let instance = self.instances.entry(lane.instance).or_default();
        let Some(circuit) = lane.get_circuit_mut(id) else {
            return;
        };
        let (entry, route) = (circuit.entry, circuit.route.clone());
        let failure = match update {
            CircuitUpdate::Joined { circuit, is_busy } => {
                instance.is_busy = is_busy;
                instance.record_join(&entry);
                return lane.record_join(id, circuit, now);
            }
            CircuitUpdate::Health(health) => return circuit.health = health,
            CircuitUpdate::SilentHop(position) => return circuit.silent_position = position,
            CircuitUpdate::Gateways(entries) if entries.is_empty() => {
                return instance.is_stopping = true;
            }
            CircuitUpdate::Gateways(entries) => {
                instance.set_entries(entries);
                return;
            }
            CircuitUpdate::Draining { position } => {
                circuit.is_obsolete = true;
                HopFailure::at(position)
            }
            CircuitUpdate::JoinFailed(failure) => {
                instance.record_failure(&entry, failure);
                self.obstacle = describe_failure(failure);
                lane.remove_circuit(id, now);
                failure
            }
            CircuitUpdate::Closed(report) => {
                lane.remove_circuit(id, now);
                HopFailure::from_report(report)
            }
        };
        self.failed_hops
            .insert(FailedHop::find_or_last(&route, failure), now);
    }

    fn has_circuit_to(&self, instance: &OnionPublicKey) -> bool {
        (self.lanes.values()).any(|lane| lane.instance == *instance && lane.get_primary().is_some())
    }

    fn has_lost_instance(&self, key: &OnionPublicKey) -> bool {
        self.instances[key].have_all_entries_failed() && !self.has_circuit_to(key)
    }

    fn update_lanes(&mut self, clock: &mut Clock) {
        let mut needs_resume = HashMap::<_, bool>::new();
        for stream in self.streams.values() {
            if let Some(lane_id) = stream.lane_id {
                *needs_resume.entry(lane_id).or_default() |= stream.needs_resume();
            }
        }
        // The streams of a lost instance wait for a handshake with its successor.
        let is_lost = |lane_id| self.has_lost_instance(&self.lanes[lane_id].instance);
        if let Some(current) = self
            .current_instance
            .filter(|_| needs_resume.keys().any(is_lost))
            && let Some(lane_id) =
                self.obtain_lane(current, false, false, &HashMap::new(), clock.now)
        {
            needs_resume.entry(lane_id).or_default();
        }
        self.failed_hops
            .retain(|_, time| clock.now - *time < FAILURE_MEMORY);
        for lane_id in Vec::from_iter(self.lanes.keys().copied()) {
            let mut lane = self.lanes.remove(&lane_id).expect("the lane exists");
            if !lane.update_use(needs_resume.contains_key(&lane_id), clock) {
                continue;
            }
            lane.update_circuits(&self.instances[&lane.instance]);
            while lane.needs_build(clock) {
                let purpose = match (lane.get_primary(), needs_resume[&lane_id]) {
                    (Some(_), _) => CircuitPurpose::Standby,
                    (None, true) => CircuitPurpose::Resume,
                    (None, false) => CircuitPurpose::Normal,
                };
                if let Err(error) = self.start_join(lane_id, &mut lane, purpose, clock.now) {
                    self.obstacle = error;
                    lane.record_failure(clock.now);
                }
            }
            self.lanes.insert(lane_id, lane);
        }
        self.instances.retain(|key, _| {
            self.current_instance == Some(*key)
                || self.lanes.values().any(|lane| lane.instance == *key)
        });
    }

    fn start_join(
        &mut self,
        lane_id: LaneId,
        lane: &mut Lane,
        purpose: CircuitPurpose,
        now: Instant,
    ) -> Result<(), StreamError> {
        let (node, view) = (&self.node, self.node.get_view()?);
        let mut avoidance = Avoidance {
            failed_hops: (self.failed_hops.keys().copied())
                .chain(lane.iter_silent_hops())
                .collect(),
            routes: lane
                .iter_avoided_circuits()
                .map(|circuit| circuit.route.clone())
                .collect(),
            permits_reserve: purpose == CircuitPurpose::Resume
                && matches!(
                    self.obstacle,
                    StreamError::Refused {
                        role: HopRole::Guard,
                        ..
                    }
                ),
        };
        let groups = Vec::from_iter(
            lane.iter_avoided_circuits()
                .map(|circuit| circuit.entry.group),
        );
        let get_gateway = |identity: &Identity| {
            let relay = view.get_relay(identity).filter(|relay| relay.is_gateway());
            relay.filter(|_| !node.is_excluded(identity)).cloned()
        };
        let instance = self.instances.entry(lane.instance).or_default();
        let selection = instance.select_entry(get_gateway, &avoidance, &groups, now);
        let (entry, gateway) = selection.ok_or(StreamError::Unreachable {
            role: HopRole::Gateway,
        })?;
        // One relay can be the client's guard on one stalled route, and the service's on the other.
        // Only another pairing of guard and group avoids it, so this group's routes count twice.
        let same_group =
            (lane.iter_avoided_circuits()).filter(|circuit| circuit.entry.group == entry.group);
        (avoidance.routes).extend(same_group.map(|circuit| circuit.route.clone()));
        let route = node.select_client_route(&view, &self.path, &gateway, &avoidance)?;
        let mut identities = list_identities(&route.relays);
        identities.push(entry.gateway);
        lane.is_resume_only |= avoidance.permits_reserve && node.is_resume_reserve(&identities[0]);
        self.next_id += 1;
        let (id, updates) = (self.next_id, self.updates.clone());
        let task = JoinTask {
            node: node.clone(),
            name: self.name,
            client_key: self.client_key.clone(),
            instance: lane.instance,
            entry,
            gateway,
        };
        let report = move |update| drop(updates.send(Update::Circuit(lane_id, id, update)));
        let task = node
            .tasks
            .spawn_task(task.run_circuit(route, purpose, report));
        lane.add_circuit(LaneCircuit::new(
            id,
            entry,
            identities,
            AbortOnDropHandle::new(task),
            now,
        ));
        Ok(())
    }

    fn update_fetch(&mut self, clock: &mut Clock) {
        let needs_descriptor = |stream: &SessionStream| match stream
            .instance
            .or(self.current_instance)
        {
            // The successor of an instance that stops may be published.
            Some(key) if self.instances[&key].is_stopping && !stream.lifecycle.is_pinned() => true,
            Some(key) => self.instances[&key].may_be_outdated() && !self.has_circuit_to(&key),
            None => true,
        };
        if self.fetch_task.is_some()
            || !self.streams.values().any(needs_descriptor)
            || !clock.has_reached(self.next_fetch_time)
        {
            return;
        }
        let (node, path, name) = (self.node.clone(), self.path.clone(), self.name);
        let (updates, client_key) = (self.updates.clone(), self.client_key.clone());
        let (order_seed, attempt_index) = (self.store_order_seed, self.fetch_count as usize);
        self.asks_every_store = (self.streams.values()).any(|stream| stream.instance.is_some());
        let authorized_version = self.authorized_version.filter(|_| self.asks_every_store);
        let task = self.node.tasks.spawn_task(async move {
            let result = node
                .fetch_descriptor(
                    &path,
                    name,
                    client_key.as_ref(),
                    order_seed,
                    attempt_index,
                    authorized_version,
                )
                .await;
            let _ = updates.send(Update::Fetched(result));
        });
        self.fetch_task = Some(AbortOnDropHandle::new(task));
    }
}

fn describe_failure(failure: HopFailure) -> StreamError {
    let role = match failure.position {
        0 => HopRole::Guard,
        1 => HopRole::Middle,
        2 => HopRole::ThirdHop,
        _ => HopRole::Gateway,
    };
    match failure.refusal {
        Some(reason) => StreamError::Refused { role, reason },
        None => StreamError::Unreachable { role },
    }
}
