//! Teardown in both directions, and the announcement of a shutdown.

use std::{mem, sync::Arc, time::Duration};

use finchway_protocol::{
    ProtocolError,
    frame::Frame,
    onion::{Onion, Report, ReportKind, SealedReport},
    reason::TeardownReason,
};

use super::{
    Worker,
    channel::{Channel, Role},
};
use crate::{BuildError, history::Event, memory::Charge, table::Key};

/// A circuit carries one announcement, which is lost if it overtakes this hop's handshake reply.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_secs(1);

/// Where a teardown came from, and therefore who already knows about it.
pub(super) enum Origin {
    Local,
    /// The channel's link is closing.
    Link,
    /// The neighbour on the channel's link.
    Neighbor(SealedReport),
    /// The circuit's other channel at this relay, with a later hop's report if there is one.
    OtherChannel(Option<SealedReport>),
}

pub(super) type Teardown = (Key, TeardownReason, Origin);

impl Worker {
    pub fn tear_down_circuit(&mut self, key: Key, reason: TeardownReason) {
        self.tear_down_channel(key, reason, Origin::Local);
    }

    pub fn announce_shutdown(&mut self) {
        for key in self.channels.collect_key_slice(0, 1) {
            let channel = &mut self.channels[key];
            let is_new = channel.get_multiplexer().is_some_and(|end| {
                end.streams.is_empty() && self.now - end.handshake_at < ANNOUNCEMENT_DELAY
            });
            if channel.is_inbound && !is_new {
                self.send_draining(key, None);
            }
        }
    }

    pub(super) fn reject_circuit_input(&mut self, key: Key, error: ProtocolError) {
        tracing::debug!(%error, "protocol violation on a circuit");
        self.tear_down_circuit(key, TeardownReason::ProtocolViolation);
    }

    /// Runs `teardown` at once, unless this loop iteration has already run many.
    pub(super) fn request_teardown(&mut self, teardown: Teardown) {
        if let Some((key, reason, origin)) =
            self.teardowns.admit_teardown(teardown, self.channels.len())
        {
            self.tear_down_channel(key, reason, origin);
        }
    }

    pub(super) fn run_deferred_teardowns(&mut self) {
        self.teardowns.start_iteration();
        while let Some((key, reason, origin)) = self.teardowns.pop_teardown() {
            self.tear_down_channel(key, reason, origin);
        }
    }

    pub(super) fn tear_down_channel(&mut self, key: Key, reason: TeardownReason, origin: Origin) {
        let Some(mut channel) = self.remove_channel(key) else {
            return;
        };
        let is_from_other_channel = matches!(origin, Origin::OtherChannel(_));
        let mut later_report = None;
        match origin {
            Origin::Link => {}
            Origin::Neighbor(report) => later_report = (!channel.is_inbound).then_some(report),
            Origin::Local => self.send_destroy(&mut channel, reason, None),
            Origin::OtherChannel(report) => self.send_destroy(&mut channel, reason, report),
        }

        let mut report = Report {
            position: None,
            reason,
        };
        // Of a circuit's channels at one node, exactly one has layers.
        if !channel.onion.is_empty() {
            if let Some(sealed_report) = later_report.take() {
                report = channel
                    .onion
                    .open_report(ReportKind::Teardown, sealed_report);
            }
            self.statistics.circuit_count -= 1;
            self.statistics.teardown_counts[report.reason as usize] += 1;
        }
        self.history.record_event(|| Event::Teardown {
            channel: channel.name,
            reason: report.reason,
            position: report.position,
        });

        match channel.role {
            Role::Requested(sender) => drop(sender.send(Err(BuildError::Closed(report)))),
            Role::End(multiplexer) => {
                multiplexer.notifier.report_teardown(report);
                self.detach_all_streams(&multiplexer, channel.permit.map(Arc::new));
            }
            Role::Forwarding(_) if is_from_other_channel => {}
            Role::Forwarding(other) => self.send_call(other.worker, move |worker| {
                worker.request_teardown((other.key, reason, Origin::OtherChannel(later_report)));
            }),
        }
    }

    pub(super) fn remove_channel(&mut self, key: Key) -> Option<Channel> {
        let mut channel = self.channels.remove(key)?;
        self.links[channel.link]
            .channels
            .remove(&channel.get_circuit_id());
        self.scheduler.remove_flow(channel.flow);
        self.memory
            .replace_charge(&mut channel.charge, Charge::default());
        Some(channel)
    }

    pub(super) fn handle_draining(
        &mut self,
        key: Key,
        report: SealedReport,
    ) -> Result<(), ProtocolError> {
        let channel = &mut self.channels[key];
        if channel.is_inbound || mem::replace(&mut channel.is_draining, true) {
            return Err(ProtocolError::Unexpected("this shutdown announcement"));
        }
        match channel.role {
            Role::Requested(_) => {}
            Role::End(ref multiplexer) => {
                if let Some(position) = channel
                    .onion
                    .open_report(ReportKind::Draining, report)
                    .position
                {
                    multiplexer.notifier.report_draining(position);
                }
            }
            Role::Forwarding(other) => self.send_call(other.worker, move |worker| {
                worker.send_draining(other.key, Some(report));
            }),
        }
        Ok(())
    }

    /// A circuit carries one announcement; the client leaves it after the first.
    fn send_draining(&mut self, key: Key, later_report: Option<SealedReport>) {
        if let Some(channel) = self.channels.get_mut(key)
            && let Some(report) = seal_report(
                &mut channel.onion,
                ReportKind::Draining,
                TeardownReason::Finished,
                later_report,
            )
        {
            let (link, circuit_id) = (channel.link, channel.get_circuit_id());
            self.send_control_frame(link, &Frame::Draining { circuit_id, report });
        }
    }

    /// Toward the exit a teardown carries no cause.
    fn send_destroy(
        &mut self,
        channel: &mut Channel,
        reason: TeardownReason,
        later_report: Option<SealedReport>,
    ) {
        let report = channel.is_inbound.then(|| {
            seal_report(
                &mut channel.onion,
                ReportKind::Teardown,
                reason,
                later_report,
            )
        });
        let frame = Frame::Destroy {
            circuit_id: channel.get_circuit_id(),
            report: report.flatten().unwrap_or_default(),
        };
        let needs_write = self.links[channel.link].control_bytes.is_empty();
        let delay = self.teardowns.schedule_frame(needs_write, self.now);
        self.send_control_frame_within(channel.link, &frame, delay);
    }
}

/// Wraps a later hop's report if it is well formed, and otherwise seals this hop's own.
fn seal_report(
    onion: &mut Onion,
    kind: ReportKind,
    reason: TeardownReason,
    later_report: Option<SealedReport>,
) -> Option<SealedReport> {
    later_report
        .and_then(|report| onion.wrap_report(kind, report).ok())
        .or_else(|| onion.create_report(kind, reason).ok())
}
