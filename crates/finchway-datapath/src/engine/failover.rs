//! Runs the probes of circuits that end here, and passes their findings between a circuit and its standby.

use std::{
    cmp::Reverse,
    time::{Duration, Instant},
};

use finchway_protocol::{
    ProtocolError,
    extension::Extension,
    message::{MoveRequest, PayloadWriter},
    onion::CircuitToken,
    reason::TeardownReason,
};

use super::Engine;
use crate::{
    circuit::monitor::{Finding, Monitor},
    command::{FailoverCommand, WorkerCommand},
    effect::CircuitUpdate,
    table::{Address, ChannelKey},
};

/// A standby works if it answers within two of the stalled circuit's round trips, plus this.
const STANDBY_MARGIN: Duration = Duration::from_millis(150);

impl Engine {
    pub(super) fn set_standby(&mut self, key: ChannelKey, standby: Address) {
        if let Some(token) = self.get_circuit_token(key)
            && let Some(monitor) = self.get_monitor(key)
        {
            monitor.set_standby(standby);
            self.send_failover_command(
                standby,
                FailoverCommand::Protect(token, self.to_address(key)),
            );
        }
    }

    pub(super) fn run_failover_command(&mut self, key: ChannelKey, command: FailoverCommand) {
        let now = self.now;
        let has_move_requests = (self.channels.get(key)).is_some_and(|channel| {
            channel
                .onion
                .get_extensions()
                .contains(Extension::MoveRequest)
        });
        let Some(multiplexer) = self.get_multiplexer(key) else {
            if let FailoverCommand::Compare { primary, .. } = command {
                let standby = self.to_address(key);
                self.send_failover_command(primary, FailoverCommand::ForgetStandby(standby));
            }
            return;
        };
        let send_time_ms = multiplexer.encode_send_time(now);
        let monitor = &mut multiplexer.monitor;
        match command {
            FailoverCommand::Protect(..) if !has_move_requests => {}
            FailoverCommand::Protect(token, primary) => {
                _ = monitor.protect_circuit(token, Some(primary), now)
            }
            FailoverCommand::RequestMove(request) => monitor.request_move(MoveRequest {
                send_time_ms,
                ..request
            }),
            FailoverCommand::HandleMoveRequest(request) => {
                monitor.handle_move_request(request, now)
            }
            FailoverCommand::Compare { round_trip, .. } => {
                monitor.start_comparison(round_trip, now)
            }
            FailoverCommand::ForgetStandby(standby) => monitor.forget_standby(standby),
            FailoverCommand::MarkSlow { standby_round_trip } => {
                monitor.mark_slow(standby_round_trip, now)
            }
        }
        self.update_monitor(key);
    }

    pub(super) fn handle_protect(&mut self, key: ChannelKey, token: CircuitToken) {
        let (address, now) = (self.to_address(key), self.now);
        if let Some(monitor) = self.get_monitor(key) {
            let previous = monitor.protect_circuit(token, None, now);
            self.forget_standby(key, previous);
            self.shared.standbys.lock().insert(token, address);
        }
    }

    /// Ends the service of `key` as the standby of `token`.
    pub(super) fn forget_standby(&mut self, key: ChannelKey, token: Option<CircuitToken>) {
        if let Some(token) = token {
            let mut standbys = self.shared.standbys.lock();
            if standbys.get(&token) == Some(&self.to_address(key)) {
                standbys.remove(&token);
            }
        }
    }

    pub(super) fn handle_move_request(&mut self, key: ChannelKey, mut request: MoveRequest) {
        let time = self.now + self.suspended_duration;
        // The fault has delayed the standby too. The far end asks again if the stall outlasts it.
        request.is_stalled &= self
            .get_multiplexer(key)
            .is_some_and(|end| !end.is_delayed(request.send_time_ms, time));
        if let Some(primary) = self
            .get_monitor(key)
            .and_then(|monitor| monitor.take_protected_circuit(request.circuit))
        {
            self.send_failover_command(primary, FailoverCommand::HandleMoveRequest(request));
        }
    }

    pub(super) fn handle_receipt(
        &mut self,
        key: ChannelKey,
        probe_count: u64,
        delay_micros: u32,
    ) -> Result<(), ProtocolError> {
        let now = self.now;
        let Some(monitor) = self.get_monitor(key) else {
            return Ok(());
        };
        match (
            monitor.handle_receipt(probe_count, delay_micros, now)?,
            monitor.get_standby(),
        ) {
            (Some(Finding::Slowdown(limit)), Some(standby)) => {
                self.request_comparison(key, standby, limit)
            }
            (Some(Finding::Slowdown(_)), None) => self.request_move(key, false),
            (Some(Finding::FasterThan(primary, standby_round_trip)), _) => self
                .send_failover_command(primary, FailoverCommand::MarkSlow { standby_round_trip }),
            (None, _) => {}
        }
        self.update_finished_streams(key, probe_count);
        Ok(())
    }

    /// Appends the probe, if any, to a cell that [`Monitor::start_cell`] began.
    pub(super) fn finish_cell(
        &mut self,
        key: ChannelKey,
        writer: &mut PayloadWriter<'_>,
        is_backlogged: bool,
    ) {
        let now = self.now;
        if let Some(multiplexer) = self.get_multiplexer(key) {
            multiplexer.measure_queue(is_backlogged && writer.get_content().has_data(), now);
            multiplexer
                .monitor
                .prober
                .finish_cell(writer, is_backlogged, now);
            multiplexer
                .input_filter
                .record_sent_cell(writer.get_content());
            self.update_monitor(key);
        }
    }

    /// Acts on any change of the circuit's monitor.
    pub(super) fn update_monitor(&mut self, key: ChannelKey) {
        if self.served_channel == Some(key) {
            return;
        }
        let now = self.now;
        let Some(monitor) = self.get_monitor(key) else {
            return;
        };
        let (has_messages, health, round_trip, time) = (
            monitor.has_messages(),
            monitor.take_health_change(now),
            monitor.take_round_trip_change(),
            monitor.arm_timer(),
        );
        if has_messages {
            self.schedule_channel(key);
        }
        if let Some(round_trip) = round_trip {
            self.report_circuit(key, CircuitUpdate::RoundTrip(round_trip));
        }
        if let Some(health) = health {
            self.report_circuit(key, CircuitUpdate::Health(health));
        }
        if let Some(time) = time {
            self.probe_timers.push(Reverse((time, key)));
        }
    }

    /// Most timers are overtaken by a receipt or an answer. Replacing those first saves a wake-up.
    pub(super) fn poll_probe_timeout(&mut self) -> Option<Instant> {
        loop {
            let &Reverse((time, key)) = self.probe_timers.peek()?;
            let due_at = self
                .get_monitor(key)
                .and_then(|monitor| monitor.poll_timeout());
            if due_at.is_some_and(|due_at| due_at <= time) {
                return Some(time);
            }
            // The timer only moves, because a cell that it scheduled after the writes would wait for
            // the next wake-up.
            self.probe_timers.pop();
            if let Some(monitor) = self.get_monitor(key) {
                monitor.disarm_timer(time);
                let entry = monitor.arm_timer().map(|time| Reverse((time, key)));
                self.probe_timers.extend(entry);
            }
        }
    }

    pub(super) fn run_probe_timers(&mut self) {
        while self
            .poll_probe_timeout()
            .is_some_and(|time| time <= self.now)
        {
            self.run_next_probe_timer();
        }
    }

    fn run_next_probe_timer(&mut self) {
        let (Some(Reverse((time, key))), now) = (self.probe_timers.pop(), self.now) else {
            return;
        };
        let Some(monitor) = self.get_monitor(key) else {
            return;
        };
        monitor.disarm_timer(time);
        if monitor.poll_timeout().is_some_and(|due_at| due_at <= now) {
            let dead_since = monitor.handle_timeout(now);
            if monitor.needs_verified_standby(now)
                && let Some(standby) = monitor.get_standby()
            {
                let limit = 2 * monitor.prober.get_round_trip() + STANDBY_MARGIN;
                self.request_comparison(key, standby, limit);
            } else if monitor.prober.is_stalled() {
                self.request_move(key, true);
            }
            let link = &self.links[self.channels[key].link];
            if dead_since.is_some_and(|time| now >= time + link.read_delay_allowance()) {
                self.tear_down_circuit(key, TeardownReason::ProbeTimeout);
            }
        }
        self.update_monitor(key);
    }

    /// Does nothing at a client, or if the standby's one request is used up.
    fn request_move(&mut self, key: ChannelKey, is_stalled: bool) {
        let Some(circuit) = self.get_circuit_token(key) else {
            return;
        };
        let standby = self.shared.standbys.lock().remove(&circuit);
        if let (Some(standby), Some(monitor)) = (standby, self.get_monitor(key)) {
            let request = MoveRequest {
                circuit,
                is_stalled,
                received_bytes: monitor.prober.get_received_data_bytes(),
                // The standby sets this.
                send_time_ms: 0,
            };
            self.send_failover_command(standby, FailoverCommand::RequestMove(request));
        }
    }

    fn request_comparison(&mut self, key: ChannelKey, standby: Address, round_trip: Duration) {
        let primary = self.to_address(key);
        self.send_failover_command(
            standby,
            FailoverCommand::Compare {
                round_trip,
                primary,
            },
        );
    }

    fn send_failover_command(&mut self, circuit: Address, command: FailoverCommand) {
        self.send_command(
            circuit.worker,
            WorkerCommand::Failover(circuit.key, command),
        );
    }

    fn get_circuit_token(&self, key: ChannelKey) -> Option<CircuitToken> {
        self.channels.get(key)?.onion.get_token()
    }

    pub(super) fn get_monitor(&mut self, key: ChannelKey) -> Option<&mut Monitor> {
        Some(&mut self.get_multiplexer(key)?.monitor)
    }
}
