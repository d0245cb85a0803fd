//! Assigns a session's streams to lanes, and separates streams that delay each other.
//!
//! Relays cannot reorder a circuit's cells, and each of its seven links can queue 32 KiB or more.
//! See `journal/service-lanes.md`.

use std::collections::HashMap;

use finchway_protocol::handshake::OnionPublicKey;
use finchway_transport::MAX_STREAMS_PER_CIRCUIT;
use tokio::time::Instant;

use super::{LaneId, Session, lane::Lane};
use crate::pool::StreamId;

/// Leaves room on a circuit for the streams of another lane that has lost its own.
const MAX_LANE_STREAMS: usize = MAX_STREAMS_PER_CIRCUIT / 2;
/// Blocked streams get new lanes only up to this many of their class, because every circuit counts
/// toward the service's limit.
const MAX_SEPARATED_LANE_COUNT: usize = 8;

impl Session {
    /// Records whether the stream `id` waits behind the cells of others on its present circuit.
    pub(super) fn set_blocking(&mut self, id: StreamId, is_blocked: bool, now: Instant) {
        let stream = self.streams.get_mut(&id).expect("the stream exists");
        let mut lanes = self.lanes.iter_mut();
        let Some((lane_id, lane)) = lanes.find(|(_, lane)| {
            lane.has_circuit(stream.lifecycle.get_circuit_id()) && lane.is_shared()
        }) else {
            return;
        };
        stream.is_blocked = is_blocked;
        match is_blocked {
            true => lane.record_congestion(now),
            // The stream may still wait for another lane's circuit.
            false => stream.lane_id = Some(*lane_id),
        }
    }

    /// Gives the stream `id` another lane if it needs one, and updates the lanes' `stream_counts`.
    pub(super) fn assign_lane(
        &mut self,
        id: StreamId,
        instance: OnionPublicKey,
        stream_counts: &mut HashMap<LaneId, usize>,
        now: Instant,
    ) {
        let stream = &self.streams[&id];
        let (is_bulk, mut is_blocked) = (stream.is_bulk, false);
        if let Some(lane_id) = stream.lane_id
            && let lane = &self.lanes[&lane_id]
            && lane.instance == instance
        {
            if lane.is_bulk == is_bulk {
                is_blocked =
                    stream.is_blocked && lane.has_circuit(stream.lifecycle.get_circuit_id());
                if !is_blocked {
                    return;
                }
            } else if is_bulk
                && stream_counts[&lane_id] == 1
                && self.iter_lanes(instance, true).next().is_none()
            {
                // A move would repeat every byte that the circuit has queued.
                self.lanes
                    .entry(lane_id)
                    .and_modify(|lane| lane.is_bulk = true);
                return;
            }
        }
        let Some(lane_id) = self.obtain_lane(instance, is_bulk, is_blocked, stream_counts, now)
        else {
            return;
        };
        self.lanes.entry(lane_id).and_modify(Lane::record_stream);
        *stream_counts.entry(lane_id).or_default() += 1;
        let stream = self.streams.get_mut(&id).expect("the stream exists");
        if let Some(previous_id) = stream.lane_id.replace(lane_id) {
            stream_counts
                .entry(previous_id)
                .and_modify(|count| *count -= 1);
        }
    }

    /// Returns a lane for a stream, which is a new one if no other is suitable. A stream that
    /// `is_blocked` gets an uncongested lane or none. Any other stream prefers a lane with a circuit,
    /// because the service or a relay may refuse another.
    pub(super) fn obtain_lane(
        &mut self,
        instance: OnionPublicKey,
        is_bulk: bool,
        is_blocked: bool,
        stream_counts: &HashMap<LaneId, usize>,
        now: Instant,
    ) -> Option<LaneId> {
        let costs = self.iter_lanes(instance, is_bulk).filter_map(|(id, lane)| {
            let stream_count = stream_counts.get(&id).copied().unwrap_or(0);
            // A lane's queue has drained when its last transfer has ended.
            let congestion_time = lane.get_congestion_time(now).filter(|_| stream_count > 0);
            (stream_count < MAX_LANE_STREAMS && !(is_blocked && congestion_time.is_some()))
                .then_some((
                    lane.get_primary().is_none(),
                    congestion_time,
                    stream_count,
                    id,
                ))
        });
        if let Some((.., id)) = costs.min() {
            return Some(id);
        }
        if is_blocked && self.iter_lanes(instance, is_bulk).count() >= MAX_SEPARATED_LANE_COUNT {
            return None;
        }
        self.next_id += 1;
        (self.lanes).insert(self.next_id, Lane::new(instance, is_bulk, now));
        Some(self.next_id)
    }

    fn iter_lanes(
        &self,
        instance: OnionPublicKey,
        is_bulk: bool,
    ) -> impl Iterator<Item = (LaneId, &Lane)> {
        let lanes = self.lanes.iter().map(|(id, lane)| (*id, lane));
        lanes.filter(move |(_, lane)| {
            lane.instance == instance && lane.is_bulk == is_bulk && !lane.is_resume_only
        })
    }
}
