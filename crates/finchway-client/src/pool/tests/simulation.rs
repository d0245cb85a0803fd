//! Executes the pool's effects on a model of the network.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_directory::RelayRecord;
use finchway_protocol::{
    frame::CircuitPurpose,
    handshake::OnionPublicKey,
    hop::HopRole,
    identity::Identity,
    message::HopAddress,
    onion::Report,
    reason::{ExtendFailure, RefusalReason, ResetReason, TeardownReason},
};
use finchway_transport::StreamEvent;

use super::network::{START_TIME, create_records, create_view};
use crate::{
    destination::Destination,
    error::StreamError,
    options::IsolationToken,
    policy::GuardSample,
    pool::{
        engine::Pool,
        event::{
            BuildOrder, CircuitEvent, CircuitId, Effect, Event, GuardEvent, IsolationKey, StreamId,
        },
    },
    route::{DIRECT_ROLES, ExitTarget, Hop, Route},
    settings::PathSettings,
};

/// The duration of each handshake, and of a stream's attachment.
const STEP_DURATION: Duration = Duration::from_millis(50);
pub const ENDPOINT: Identity = Identity([0xee; 32]);

pub const STOPPED: ExtendFailure = ExtendFailure::NotListening;
/// The node never answers.
pub const SILENT: ExtendFailure = ExtendFailure::Unreachable;
pub const FULL: ExtendFailure = ExtendFailure::Refused(RefusalReason::MaxCircuits);

pub struct Simulation {
    pub pool: Pool,
    pub now: Instant,
    pub faults: HashMap<Identity, ExtendFailure>,
    /// Guards whose links stay open, and that answer no circuit request.
    pub paused_guards: HashSet<Identity>,
    /// Links whose first node reports that the second is unreachable.
    pub broken_links: HashSet<(Identity, Identity)>,
    /// Links whose first node has a firewall that answers with a TCP reset.
    pub rejected_links: HashSet<(Identity, Identity)>,
    /// Links over which a handshake takes this long. It fails after 10 s.
    pub link_delays: HashMap<(Identity, Identity), Duration>,
    pub min_handshake_duration: Duration,
    /// Whether a node with the fault [`FULL`] admits resumes.
    pub has_move_reserve: bool,
    /// Whether a draining node admits resumes and standbys, as a far end does.
    pub admits_resumes_while_draining: bool,
    /// Whether far ends answer opens and moves.
    pub answers_opens: bool,
    /// What the previous hop reports when a node fails. With `LinkClosed`, a [`STOPPED`] node also
    /// closes its monitor connections.
    pub teardown_reason: TeardownReason,
    /// The links to far ends, and when their monitor connections were closed.
    pub stop_times: HashMap<(Identity, Identity), Option<Instant>>,
    pub open_failures: HashMap<Identity, ResetReason>,
    pub streams: Vec<ModelStream>,
    pub circuits: BTreeMap<CircuitId, ModelCircuit>,
    /// The route of every build.
    pub routes: Vec<Route>,
    /// The circuits whose probes the test has yet to answer.
    pub probed_ids: Vec<CircuitId>,
    /// The circuits that the pool has closed ahead of their cells.
    pub closed_ids: Vec<CircuitId>,
    pub dialed_guards: HashSet<Identity>,
    pub attached_far_ends: HashSet<Identity>,
    pub saved_sample: GuardSample,
    pub is_dormant: bool,
    is_offline: bool,
    is_batching: bool,
    /// Whether each dialed guard is up, or `None` before the first result.
    pub links: BTreeMap<Identity, Option<bool>>,
    outage_deadline: Option<(Instant, Identity)>,
}

#[derive(Default)]
pub struct ModelStream {
    pub circuit_id: Option<CircuitId>,
    pub is_open: bool,
    pub is_idle: bool,
    pub result: Option<Result<(), StreamError>>,
    /// The stream has its result, and the pool still has to deliver its reset.
    pub is_abandoned: bool,
    /// The far end has received the reset of the abandoned stream.
    pub is_reset_confirmed: bool,
    attach_count: u32,
    /// The stream has opened or sent data.
    pub is_pinned: bool,
    /// The far end that may have the stream.
    pub far_end: Option<Identity>,
}

pub struct ModelCircuit {
    pub order: BuildOrder,
    hop_count: usize,
    hop_start_time: Instant,
    is_overdue: bool,
    is_resume_only: bool,
}

impl Simulation {
    /// Starts a client in a network with `counts` guards, middles and exits.
    pub fn start(counts: [u8; 3]) -> Self {
        Self::start_with(&create_records(counts), PathSettings::default())
    }

    pub fn start_with(records: &[RelayRecord], settings: PathSettings) -> Self {
        let mut simulation = Self::new(settings, GuardSample::default());
        simulation.set_view(records, START_TIME);
        simulation.advance_time(1.0);
        simulation
    }

    pub fn new(settings: PathSettings, sample: GuardSample) -> Self {
        let now = Instant::now();
        Self {
            pool: Pool::new(settings, sample.clone(), now),
            now,
            faults: HashMap::new(),
            paused_guards: HashSet::new(),
            broken_links: HashSet::new(),
            rejected_links: HashSet::new(),
            link_delays: HashMap::new(),
            min_handshake_duration: Duration::ZERO,
            has_move_reserve: false,
            admits_resumes_while_draining: false,
            answers_opens: true,
            teardown_reason: TeardownReason::LinkClosed,
            stop_times: HashMap::new(),
            open_failures: HashMap::new(),
            streams: Vec::new(),
            circuits: BTreeMap::new(),
            routes: Vec::new(),
            probed_ids: Vec::new(),
            closed_ids: Vec::new(),
            dialed_guards: HashSet::new(),
            attached_far_ends: HashSet::new(),
            saved_sample: sample,
            is_dormant: false,
            is_offline: false,
            is_batching: false,
            links: BTreeMap::new(),
            outage_deadline: None,
        }
    }

    pub fn set_view(&mut self, records: &[RelayRecord], time: u64) {
        self.send_event(Event::View {
            view: create_view(records, time),
            is_current: true,
        });
    }

    pub fn request_stream(&mut self, user_index: usize, port: u16) -> usize {
        self.request_destination(user_index, Destination::Server(ExitTarget::new(None, port)))
    }

    pub fn request_endpoint_stream(&mut self) -> usize {
        let address = HopAddress::Name {
            host: "endpoint.test".into(),
            port: 9443,
        };
        let hop = Hop {
            identity: ENDPOINT,
            address,
            onion_key: OnionPublicKey([0; 32]),
            node_id: ENDPOINT,
        };
        self.request_destination(0, Destination::Endpoint(Arc::new(hop)))
    }

    /// Returns a stream that is open and has its standby.
    pub fn open_stream(&mut self, user_index: usize) -> usize {
        let index = self.request_stream(user_index, 443);
        self.advance_time(1.0);
        assert!(
            self.streams[index].is_open,
            "{:?}",
            self.streams[index].result
        );
        index
    }

    pub fn get_relay(&self, stream_index: usize, role: HopRole) -> Identity {
        let circuit = &self.circuits[&self.streams[stream_index].circuit_id.unwrap()];
        circuit.order.route.get_relay(role).identity
    }

    pub fn get_relays(&self, stream_index: usize) -> [Identity; 3] {
        DIRECT_ROLES.map(|role| self.get_relay(stream_index, role))
    }

    pub fn list_builds(&self) -> Vec<CircuitId> {
        let builds = self
            .circuits
            .iter()
            .filter(|(_, circuit)| !circuit.is_built());
        builds.map(|(id, _)| *id).collect()
    }

    pub fn list_circuits_through(&self, node: Identity) -> Vec<CircuitId> {
        let circuits = self
            .circuits
            .iter()
            .filter(|(_, circuit)| circuit.is_built() && circuit.order.route.contains_node(node));
        circuits.map(|(id, _)| *id).collect()
    }

    /// Returns the relays that builds have used at `position`.
    pub fn collect_hops(&self, position: usize) -> HashSet<Identity> {
        self.routes
            .iter()
            .map(|route| route.get_step(position).to)
            .collect()
    }

    /// Sends `event` for the circuit that a stream is attached to.
    pub fn send_circuit_event(&mut self, stream_index: usize, event: CircuitEvent) {
        let id = self.streams[stream_index].circuit_id.unwrap();
        match event {
            CircuitEvent::Closed(report) => self.close_circuit(id, report),
            _ => self.send_event(Event::Circuit(id, event)),
        }
    }

    pub fn send_stream_event(&mut self, index: usize, event: StreamEvent) {
        let attach_count = self.streams[index].attach_count;
        self.send_event(Event::Stream {
            id: index as StreamId,
            attach_count,
            event,
        });
    }

    /// Tears down the circuits through `node`, which then fails every handshake with `fault`.
    pub fn fail_node(&mut self, node: Identity, fault: ExtendFailure) {
        self.faults.insert(node, fault);
        self.disconnect_node(node);
    }

    pub fn set_offline(&mut self, is_offline: bool) {
        self.is_offline = is_offline;
        for guard in Vec::from_iter(self.links.keys().copied().filter(|_| is_offline)) {
            self.disconnect_node(guard);
        }
    }

    pub fn advance_time(&mut self, seconds: f64) {
        let end_time = self.now + Duration::from_secs_f64(seconds);
        while self.now < end_time {
            self.now += STEP_DURATION;
            self.pool.handle_timeout(self.now);
            self.execute_effects();
            (0..self.streams.len()).for_each(|index| self.advance_stream(index));
            Vec::from_iter(self.circuits.keys().copied())
                .into_iter()
                .for_each(|id| self.advance_build(id));
            Vec::from_iter(self.links.keys().copied())
                .into_iter()
                .for_each(|guard| self.advance_link(guard));
            let now = self.now;
            if !self.is_offline
                && let Some((_, reserve)) = self
                    .outage_deadline
                    .take_if(|(deadline, _)| *deadline < now)
            {
                self.send_event(Event::NetworkReachable(reserve));
            }
        }
    }

    /// Prevents the dormancy, as a published service does.
    pub fn advance_time_awake(&mut self, seconds: u32) {
        for _ in 0..seconds {
            self.pool.record_use(self.now);
            self.advance_time(1.0);
        }
    }

    pub fn send_event(&mut self, event: Event) {
        self.pool.handle_event(event, self.now);
        if !self.is_batching {
            self.execute_effects();
        }
    }

    /// Executes no effect until `send_events` returns, as the executor does for one batch.
    pub fn send_batch(&mut self, send_events: impl FnOnce(&mut Self)) {
        self.is_batching = true;
        send_events(self);
        self.is_batching = false;
        self.execute_effects();
    }

    pub fn request_destination(&mut self, user_index: usize, destination: Destination) -> usize {
        let token = IsolationToken::default().derive_child(&user_index.to_be_bytes());
        let (index, key) = (
            self.streams.len(),
            IsolationKey {
                token,
                destination: None,
            },
        );
        self.streams.push(ModelStream::default());
        self.send_event(Event::OpenStream(index as StreamId, key, destination));
        index
    }

    fn execute_effects(&mut self) {
        while let Some(effect) = self.pool.poll_effect() {
            match effect {
                Effect::Connect { guard, .. } => {
                    self.dialed_guards.insert(guard.identity);
                    self.links.insert(guard.identity, None);
                }
                Effect::CancelConnect(guard) => _ = self.links.remove(&guard),
                Effect::SetOutage(outage) => {
                    self.outage_deadline =
                        outage.map(|outage| (self.now + outage.delay, outage.reserves[0].identity))
                }
                Effect::SaveGuards(sample) => self.saved_sample = sample,
                Effect::SetCaches(_) | Effect::RefreshDirectory | Effect::CatchUpDirectory => {}
                Effect::SetDormant(is_dormant) => self.is_dormant = is_dormant,
                Effect::Build(order) => {
                    assert!(
                        self.links
                            .contains_key(&order.route.get_relay(HopRole::Guard).identity)
                    );
                    assert!(
                        order
                            .base
                            .is_none_or(|id| self.circuits.remove(&id).unwrap().is_built())
                    );
                    self.routes.push(order.route.clone());
                    let hop_count = if order.base.is_some() { 3 } else { 0 };
                    let circuit = ModelCircuit {
                        order,
                        hop_count,
                        hop_start_time: self.now,
                        is_overdue: false,
                        is_resume_only: false,
                    };
                    self.circuits.insert(circuit.order.id, circuit);
                }
                Effect::CloseCircuit(id) => {
                    self.closed_ids.push(id);
                    assert!(self.circuits[&id].is_built());
                    assert!(
                        self.streams
                            .iter()
                            .all(|stream| stream.circuit_id != Some(id))
                    );
                }
                Effect::ReleaseCircuit(id) => _ = self.circuits.remove(&id).unwrap(),
                Effect::ProbeCircuit(id) => self.probed_ids.push(id),
                Effect::SetStandby { primary, standby } => {
                    assert_eq!(self.get_far_end(primary), self.get_far_end(standby));
                }
                Effect::Attach(id, circuit_id) => {
                    let far_end = self.get_far_end(circuit_id);
                    self.attached_far_ends.insert(far_end);
                    let stream = &mut self.streams[id as usize];
                    assert!(
                        stream
                            .far_end
                            .replace(far_end)
                            .is_none_or(|previous| previous == far_end)
                    );
                    (stream.circuit_id, stream.is_open) = (Some(circuit_id), false);
                    stream.attach_count += 1;
                }
                Effect::AbandonStream(id, error) => {
                    let stream = &mut self.streams[id as usize];
                    assert_eq!(stream.result.replace(Err(error)), None);
                    (stream.is_abandoned, stream.is_open) = (true, false);
                }
                Effect::FinishStream(id, result) => {
                    let stream = &mut self.streams[id as usize];
                    if !std::mem::take(&mut stream.is_abandoned) {
                        assert_eq!(stream.result.replace(result), None);
                    }
                    (stream.circuit_id, stream.is_open) = (None, false);
                }
            }
        }
    }

    fn get_far_end(&self, id: CircuitId) -> Identity {
        assert!(self.circuits[&id].is_built());
        let route = &self.circuits[&id].order.route;
        route.get_hop(route.get_hop_count() - 1).identity
    }

    fn advance_link(&mut self, guard: Identity) {
        let is_up =
            !self.is_offline && !matches!(self.faults.get(&guard), Some(&STOPPED | &SILENT));
        if let Some(was_up) = self.links.get_mut(&guard)
            && was_up.replace(is_up) != Some(is_up)
        {
            let event = if is_up {
                GuardEvent::Connected
            } else {
                GuardEvent::Down
            };
            self.send_event(Event::Guard(guard, event));
        }
    }

    fn advance_build(&mut self, id: CircuitId) {
        let Some(circuit) = self
            .circuits
            .get_mut(&id)
            .filter(|circuit| !circuit.is_built())
        else {
            return;
        };
        let (position, duration) = (circuit.hop_count, self.now - circuit.hop_start_time);
        let step = circuit.order.route.get_step(position);
        let is_link_broken = step
            .from
            .is_some_and(|from| self.broken_links.contains(&(from, step.to)));
        let link = self
            .links
            .get(&circuit.order.route.get_relay(HopRole::Guard).identity);
        let delay = step
            .from
            .and_then(|from| self.link_delays.get(&(from, step.to)));
        let mut fault = self.faults.get(&step.to);
        if step
            .from
            .is_some_and(|from| self.rejected_links.contains(&(from, step.to)))
        {
            fault = Some(&STOPPED);
        } else if delay > Some(&duration) || self.paused_guards.contains(&step.to) {
            fault = Some(&SILENT);
        } else if (fault == Some(&FULL)
            && self.has_move_reserve
            && circuit.order.purpose == CircuitPurpose::Resume)
            || (matches!(fault, Some(ExtendFailure::Refused(reason)) if reason.is_draining())
                && self.admits_resumes_while_draining
                && circuit.order.purpose != CircuitPurpose::Normal)
        {
            (fault, circuit.is_resume_only) = (None, true);
        }
        let event = match (link, fault) {
            // As in the driver, the guard's handshake is timed only once the link is connected.
            (Some(None), _) => {
                circuit.hop_start_time = self.now;
                return;
            }
            (None | Some(Some(false)), _) => CircuitEvent::Closed(Report {
                position: None,
                reason: TeardownReason::LinkClosed,
            }),
            _ if is_link_broken || duration.as_secs() >= 10 => CircuitEvent::HopFailed {
                position,
                failure: SILENT,
            },
            (_, Some(&SILENT)) if circuit.is_overdue || duration < circuit.order.stall_timeout => {
                return;
            }
            (_, Some(&SILENT)) => {
                circuit.is_overdue = true;
                CircuitEvent::HopOverdue { position }
            }
            (_, Some(&failure)) => {
                let stop_time = step
                    .from
                    .and_then(|from| *self.stop_times.get(&(from, step.to))?);
                let failure = match stop_time {
                    Some(time) if failure == STOPPED => ExtendFailure::Stopped {
                        elapsed_millis: (self.now - time).as_millis() as u32,
                    },
                    _ => failure,
                };
                CircuitEvent::HopFailed { position, failure }
            }
            (_, None) if duration < self.min_handshake_duration => return,
            (_, None) => {
                if let Some(from) = step
                    .from
                    .filter(|_| !circuit.order.route.get_role(position).is_guard_or_middle())
                {
                    self.stop_times.insert((from, step.to), None);
                }
                (circuit.hop_count, circuit.hop_start_time) = (position + 1, self.now);
                circuit.is_overdue = false;
                CircuitEvent::HopAdded { position, duration }
            }
        };
        let (is_built, is_resume_only) = (circuit.is_built(), circuit.is_resume_only);
        self.send_event(Event::Circuit(id, event));
        if is_built {
            self.send_event(Event::Circuit(id, CircuitEvent::Built { is_resume_only }));
        }
    }

    fn advance_stream(&mut self, index: usize) {
        let stream = &mut self.streams[index];
        if stream.is_open || stream.circuit_id.is_none() || !self.answers_opens {
            return;
        }
        if stream.is_abandoned {
            stream.is_reset_confirmed = true;
            let event = StreamEvent::Closed(Err(ResetReason::ConnectionReset));
            return self.send_stream_event(index, event);
        }
        let event = match self
            .open_failures
            .get(&stream.far_end.unwrap())
            .filter(|_| !stream.is_pinned)
        {
            Some(&reason) => {
                (stream.circuit_id, stream.far_end) = (None, None);
                StreamEvent::OpenFailed(reason)
            }
            None => {
                (stream.is_open, stream.is_pinned) = (true, true);
                StreamEvent::Opened
            }
        };
        self.send_stream_event(index, event);
    }

    fn disconnect_node(&mut self, node: Identity) {
        if self.faults.get(&node) == Some(&STOPPED)
            && self.teardown_reason == TeardownReason::LinkClosed
        {
            for (_, time) in self
                .stop_times
                .iter_mut()
                .filter(|((_, to), _)| *to == node)
            {
                time.get_or_insert(self.now);
            }
        }
        if self.links.get(&node) == Some(&Some(true)) {
            self.links.remove(&node);
            self.send_event(Event::Guard(node, GuardEvent::Closed { is_failure: true }));
        }
        let affected = self.circuits.iter().filter_map(|(id, circuit)| {
            let mut steps = circuit.order.route.iter_steps().take(circuit.hop_count);
            Some((*id, steps.position(|step| step.to == node)? as u8))
        });
        for (id, position) in Vec::from_iter(affected) {
            self.close_circuit(
                id,
                Report {
                    position: position.checked_sub(1),
                    reason: self.teardown_reason,
                },
            );
        }
    }

    pub fn close_circuit(&mut self, id: CircuitId, report: Report) {
        let mut events = vec![Event::Circuit(id, CircuitEvent::Closed(report))];
        for (stream, stream_id) in self.streams.iter_mut().zip(0..) {
            if stream
                .circuit_id
                .take_if(|circuit_id| *circuit_id == id)
                .is_some()
            {
                (stream.is_open, stream.far_end) =
                    (false, stream.far_end.filter(|_| stream.is_pinned));
                let event = StreamEvent::Detached {
                    is_pinned: stream.is_pinned,
                    is_idle: stream.is_idle,
                };
                events.push(Event::Stream {
                    id: stream_id,
                    attach_count: stream.attach_count,
                    event,
                });
            }
        }
        // The tasks of a circuit and of its streams run in either order.
        if id.is_multiple_of(2) {
            events.reverse();
        }
        events.into_iter().for_each(|event| self.send_event(event));
    }
}

impl ModelCircuit {
    fn is_built(&self) -> bool {
        self.hop_count == self.order.route.get_hop_count()
    }
}
