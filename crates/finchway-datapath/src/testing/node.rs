//! The driver of one simulated node's engines.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use finchway_protocol::message::StreamToken;

use super::memory_socket::Wire;
use crate::{
    Address, CircuitCommand, Command, Effect, Engine, EngineSettings, Shared, StreamCommand,
};

pub(super) struct Node {
    pub settings: EngineSettings,
    pub shared: Arc<Shared>,
    pub workers: Vec<Worker>,
    pub is_paused: bool,
    /// No bytes reach the node. Its own still leave, since the wires have no congestion window.
    pub is_input_cut: bool,
    /// The bytes that each of its sockets receives in one round.
    pub max_input_bytes: Option<usize>,
    pub suspended_duration: Duration,
}

pub(super) struct Worker {
    pub engine: Engine,
    inbox: VecDeque<Command>,
    /// The engine's index for each registered descriptor.
    registrations: BTreeMap<usize, usize>,
    wake_at: Instant,
    pub wake_count: usize,
}

impl Node {
    pub fn new(settings: EngineSettings, now: Instant) -> Self {
        let (shared, engines) = Engine::create_all(&settings, now);
        shared.set_resume_timeout(finchway_protocol::stream::RESUME_WINDOW);
        let workers = engines.into_iter().map(|engine| Worker {
            engine,
            inbox: VecDeque::new(),
            registrations: BTreeMap::new(),
            wake_at: now,
            wake_count: 0,
        });
        Self {
            settings,
            shared,
            workers: workers.collect(),
            is_paused: false,
            is_input_cut: false,
            max_input_bytes: None,
            suspended_duration: Duration::ZERO,
        }
    }

    /// Returns whether the node has the socket with `descriptor`, and its input is cut.
    pub fn blocks_input(&self, descriptor: usize) -> bool {
        self.is_input_cut && self.has_socket(descriptor)
    }

    pub fn has_socket(&self, descriptor: usize) -> bool {
        (self.workers.iter()).any(|worker| worker.registrations.contains_key(&descriptor))
    }

    pub fn post_command(&mut self, worker: usize, command: Command) {
        self.workers[worker].inbox.push_back(command);
    }

    pub fn post_to_circuit(&mut self, circuit: Address, command: CircuitCommand) {
        self.post_command(circuit.worker, Command::Circuit(circuit.key, command));
    }

    pub fn post_to_stream(&mut self, token: StreamToken, command: StreamCommand) {
        if let Some(worker) = self.shared.find_stream_worker(token) {
            self.post_command(worker, Command::Stream(token, command));
        }
    }

    /// Carries out the worker's effects up to the next one for the control plane, and returns that.
    pub fn poll_control_effect(&mut self, index: usize, wires: &[Wire]) -> Option<Effect> {
        loop {
            let worker = &mut self.workers[index];
            match worker.engine.poll_event()? {
                Effect::RegisterSocket(index, socket) | Effect::RearmSocket(index, socket) => {
                    let descriptor = socket.get_descriptor() as usize;
                    worker.registrations.insert(descriptor, index);
                    wires[descriptor / 2].rearm_events(descriptor % 2);
                }
                Effect::DeregisterSocket(socket) => {
                    let registration = worker
                        .registrations
                        .remove(&(socket.get_descriptor() as usize));
                    assert!(registration.is_some(), "the socket is not registered");
                }
                Effect::Send { worker, batch } => self.post_command(worker, Command::Batch(batch)),
                effect => return Some(effect),
            }
        }
    }
}

impl Worker {
    /// Handles events and commands, and reads the links. Returns false if the worker would sleep on.
    pub fn handle_input(&mut self, wires: &[Wire], now: Instant) -> bool {
        let mut is_awake = self.wake_at <= now || !self.inbox.is_empty();
        for (descriptor, &index) in &self.registrations {
            if let Some(readiness) = wires[descriptor / 2].take_event(descriptor % 2) {
                is_awake = true;
                self.engine.handle_event(index, readiness, now);
                self.engine.check_invariants();
            }
        }
        while let Some(command) = self.inbox.pop_front() {
            self.engine.handle_command(command, now);
            self.engine.check_invariants();
        }
        if is_awake {
            self.wake_count += 1;
            self.engine.read_links(now);
            self.engine.check_invariants();
        }
        is_awake
    }

    pub fn write_sockets(&mut self, now: Instant) {
        self.engine.check_invariants();
        while self.engine.write_next_socket(now) {
            self.engine.check_invariants();
        }
        self.wake_at = self.engine.poll_timeout();
    }

    pub fn is_empty(&self) -> bool {
        self.inbox.is_empty() && self.engine.count_entries() == [0; 3]
    }

    /// Returns the engine for a direct call, after which the worker must run.
    pub fn wake_engine(&mut self, now: Instant) -> &mut Engine {
        self.wake_at = now;
        &mut self.engine
    }
}
