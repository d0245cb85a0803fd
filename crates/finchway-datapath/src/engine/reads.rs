//! The read path: decodes the frames of readable links, and passes each to its layer.

use std::{iter, mem, time::Instant};

use finchway_protocol::{
    ProtocolError,
    frame::{CircuitId, Frame},
    hop::HopRole,
    reason::TeardownReason,
};
use smallvec::SmallVec;

use super::Engine;
use crate::{
    circuit::{cell_queue::MAX_BATCH_CELL_COUNT, channel::Origin, deadline_sender::DeadlineSource},
    link::LinkState,
    table::{ChannelKey, LinkKey},
};

/// A request of six bytes allocates kilobytes, and admission runs only after all links are read.
/// Beyond the first count, each read of a link allocates channels only up to the second.
const MAX_REQUESTS_PER_ITERATION: usize = 1024;
const GUARANTEED_REQUESTS_PER_READ: usize = 16;

impl Engine {
    /// A cell takes the rest of its batch from `following_frames`.
    fn handle_channel_frame<'a>(
        &mut self,
        key: ChannelKey,
        frame: Frame<'a>,
        following_frames: &mut &'a [u8],
    ) -> Result<(), ProtocolError> {
        self.forwarder.prefetch_entry(key);
        match frame {
            Frame::Cell { cell, demand, .. } => {
                let following_cells = iter::from_fn(|| frame.decode_similar_cell(following_frames));
                let cells: SmallVec<[_; MAX_BATCH_CELL_COUNT]> = iter::once(cell)
                    .chain(following_cells)
                    .take(MAX_BATCH_CELL_COUNT)
                    .collect();
                if self.forwarder.handle_cells(
                    key,
                    &cells,
                    demand,
                    &mut self.links,
                    &mut self.context,
                )? {
                    self.sessions.open_cells(
                        key,
                        &cells,
                        demand,
                        &mut self.forwarder,
                        &mut self.context,
                    )?;
                }
            }
            Frame::Credit { byte_count, .. } => {
                self.forwarder
                    .handle_credit(key, byte_count, &mut self.context);
                if self.forwarder.get_multiplexer(key).is_some() {
                    self.sessions
                        .schedule_messages(key, &mut self.forwarder, &mut self.context);
                }
            }
            Frame::ReturnCredit { byte_count, .. } => self.forwarder.handle_returned_credit(
                key,
                byte_count,
                &mut self.links,
                &mut self.context,
            )?,
            Frame::Surplus { byte_count, .. } => {
                self.forwarder
                    .handle_surplus(key, byte_count, &mut self.links, &mut self.context)
            }
            Frame::Created { reply, .. } => {
                self.forwarder
                    .handle_created(key, reply, &mut self.context)?
            }
            Frame::Refused { reason, .. } => {
                self.forwarder
                    .handle_refused(key, reason, &mut self.links, &mut self.context)?
            }
            Frame::Destroy { report, .. } => {
                self.forwarder.request_teardown(
                    (key, TeardownReason::Neighbor, Origin::Neighbor(report)),
                    &mut self.links,
                    &mut self.context,
                );
            }
            Frame::Stall { .. } => {
                self.forwarder.forward_stall_notice(key, &mut self.context);
                self.sessions
                    .handle_stall_notice(key, &mut self.forwarder, &mut self.context);
            }
            Frame::Deadline { delay_units, .. } => {
                let deadline = self.links[self.forwarder[key].link].decode_deadline(delay_units);
                self.forwarder.forward_deadline(
                    key,
                    DeadlineSource::Peer,
                    deadline,
                    &mut self.context,
                );
                self.sessions.handle_deadline(
                    key,
                    deadline,
                    &mut self.forwarder,
                    &mut self.context,
                );
            }
            Frame::MiddleSilent { is_silent, .. } => self.forwarder.report_silent_hop(
                key,
                HopRole::Middle,
                is_silent,
                &self.links,
                &mut self.context,
            ),
            Frame::Activate { .. } => self.forwarder.handle_activation(key, &mut self.context),
            Frame::Deactivate { .. } => self.forwarder.handle_deactivation(key),
            Frame::Readmit { .. } => {
                self.forwarder
                    .handle_readmission(key, &mut self.links, &mut self.context)
            }
            // These two count only on their way from the client.
            Frame::Demote { .. } | Frame::Excess { .. } if !self.forwarder[key].is_inbound => {}
            Frame::Demote { .. } => {
                self.forwarder
                    .demote_circuit(key, &mut self.links, &mut self.context)
            }
            Frame::Excess { .. } => {
                self.forwarder
                    .mark_excess_circuit(key, &mut self.links, &mut self.context)
            }
            Frame::TimeoutWarning {
                circuit_id,
                is_active,
            } => {
                let link = &mut self.links[self.forwarder[key].link];
                link.record_timeout_warning(circuit_id, is_active, self.context.now);
            }
            Frame::Draining { report, .. } => {
                self.forwarder
                    .handle_draining(key, report, &mut self.context)?
            }
            Frame::Hello { .. }
            | Frame::Heartbeat { .. }
            | Frame::AckRequest
            | Frame::DeliveryRequest
            | Frame::Delivered { .. }
            | Frame::Rate { .. }
            | Frame::Create { .. } => {
                unreachable!("the link handles these frames")
            }
        }
        Ok(())
    }

    /// Reads the readable links in turns. Credit bounds what a peer can send, so no link is skipped.
    pub fn read_links(&mut self, now: Instant) {
        /// Even a single link must be read faster than an iteration writes. Otherwise a CPU-bound
        /// node's backlog stands in that link's receive buffer, where no priority applies.
        const MAX_TURN_COUNT: usize = 8;

        (self.context.now, self.circuit_request_count) = (now, 0);
        (0..MAX_TURN_COUNT).for_each(|_| self.read_links_once());
    }

    fn read_links_once(&mut self) {
        for _ in 0..self.links.count_readable_links() {
            if let Some(key) = self.links.pop_readable_link() {
                self.read_link(key);
            }
        }
    }

    fn read_link(&mut self, key: LinkKey) {
        let mut plaintext = mem::take(&mut self.frame_buffer);
        let read_result = self
            .links
            .read_plaintext(key, &mut plaintext, &mut self.context);
        if let Err(error) = self.handle_frames(key, plaintext.as_slice()) {
            tracing::warn!("closing a link for a protocol violation: {error}");
            #[cfg(any(test, feature = "testing"))]
            self.context.violations.push(error);
            self.close_link(key, TeardownReason::ProtocolViolation);
        } else if read_result.is_err() {
            self.close_link(key, TeardownReason::LinkClosed);
        } else if (self.links.get(key)).is_some_and(LinkState::has_circuit_deadline) {
            // A fault before the link's next visit would hold back the withdrawal.
            self.maintain_link(key);
        }
        self.frame_buffer = plaintext;
        self.sessions
            .detach_closed_ends(&mut self.forwarder, &mut self.context);
        self.sessions
            .deliver_updated_streams(&mut self.forwarder, &mut self.context);
        self.finish_event();
        self.enforce_memory_limit();
    }

    fn handle_frames(&mut self, key: LinkKey, mut input: &[u8]) -> Result<(), ProtocolError> {
        let (mut is_ack_requested, mut request_count) = (false, 0);
        while let Some(frame) = Frame::decode(&mut input)? {
            if let Some(extension) = frame.get_extension() {
                self.links[key].get_extensions().require(extension)?;
            }
            match frame {
                Frame::Hello { extensions } => self.links.handle_hello(key, &extensions)?,
                Frame::Heartbeat { elapsed_micros } => {
                    self.links
                        .handle_heartbeat(key, elapsed_micros, &mut self.context)
                }
                Frame::Rate {
                    bytes_per_second,
                    burst_bytes,
                } => {
                    let socket = self.links[key].socket_index;
                    self.context.egress.set_peer_rate(
                        socket,
                        bytes_per_second,
                        burst_bytes,
                        self.context.now,
                    );
                    self.context.unblock_socket(socket);
                }
                Frame::DeliveryRequest => self.answer_delivery_request(key),
                Frame::Delivered { elapsed_micros } => self.handle_delivery(key, elapsed_micros)?,
                Frame::AckRequest => {
                    if !mem::replace(&mut is_ack_requested, true) {
                        self.links[key].send_pending_ack();
                    }
                }
                Frame::Create {
                    circuit_id,
                    request,
                } => {
                    self.links[key].record_request_position(request.position);
                    request_count += 1;
                    self.circuit_request_count += 1;
                    let is_excess = request_count > GUARANTEED_REQUESTS_PER_READ
                        && self.circuit_request_count > MAX_REQUESTS_PER_ITERATION;
                    self.forwarder.handle_create(
                        key,
                        circuit_id,
                        request,
                        is_excess,
                        &mut self.links,
                        &mut self.context,
                    )?;
                }
                Frame::Cell {
                    circuit_id: CircuitId(0),
                    cell,
                    ..
                } => {
                    self.context.ingress.record_padding(
                        self.links[key].socket_index,
                        cell.len(),
                        self.context.now,
                    );
                }
                // A frame for an unknown circuit crossed our teardown, and is ignored.
                _ => {
                    let link = &self.links[key];
                    if let Some(channel) =
                        frame.get_circuit_id().and_then(|id| link.find_channel(id))
                        && let Err(error) = self.handle_channel_frame(channel, frame, &mut input)
                    {
                        self.forwarder.reject_circuit_input(
                            channel,
                            error,
                            &mut self.links,
                            &mut self.context,
                        );
                    }
                }
            }
        }
        self.links[key].finish_input(input)
    }
}
