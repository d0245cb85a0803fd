//! Several frames for one machine in one datagram, since the real network's cost is per datagram.
//!
//! A datagram has its first frame's sequence number and its send time, then each frame's due time,
//! length and bytes. All times are Unix times, in microseconds on the wire.

use std::time::Duration;

use bytes::{Buf, BufMut};

/// One more frame of 1,524 bytes still fits an MTU of 9,000.
const FULL_BATCH_BYTES: usize = 7000;
/// A frame waits in a batch for at most half of its delay beyond this.
const MIN_JITTER_BUFFER: Duration = Duration::from_millis(10);

#[derive(Clone, Default)]
pub struct Batch {
    encoded_frames: Vec<u8>,
    first_sequence_number: u64,
    frame_count: u64,
    deadline: Option<Duration>,
}

pub struct TunneledFrame<'a> {
    pub sequence_number: u64,
    pub sent_time: Duration,
    pub due_time: Duration,
    pub bytes: &'a [u8],
}

impl Batch {
    pub fn push_frame(&mut self, frame: &[u8], due_time: Duration, now: Duration) {
        self.encoded_frames.put_u64(due_time.as_micros() as u64);
        self.encoded_frames.put_u32(frame.len() as u32);
        self.encoded_frames.put_slice(frame);
        self.frame_count += 1;
        let deadline = now + due_time.saturating_sub(now + MIN_JITTER_BUFFER) / 2;
        self.deadline = Some(self.deadline.map_or(deadline, |time| time.min(deadline)));
    }

    pub fn is_full(&self) -> bool {
        self.encoded_frames.len() >= FULL_BATCH_BYTES
    }

    pub fn is_due(&self, now: Duration) -> bool {
        self.deadline.is_some_and(|deadline| deadline <= now)
    }

    pub fn take_datagram(&mut self, now: Duration) -> Vec<u8> {
        let header = [self.first_sequence_number, now.as_micros() as u64].map(u64::to_be_bytes);
        let datagram = [header.as_flattened(), &self.encoded_frames].concat();
        self.first_sequence_number += std::mem::take(&mut self.frame_count);
        self.encoded_frames.clear();
        self.deadline = None;
        datagram
    }
}

/// Ends at the first truncated field.
pub fn decode_frames(mut datagram: &[u8]) -> impl Iterator<Item = TunneledFrame<'_>> {
    let header = datagram.try_get_u64().ok().zip(datagram.try_get_u64().ok());
    (0..).map_while(move |index| {
        let (first_sequence_number, sent_micros) = header?;
        let due_time = Duration::from_micros(datagram.try_get_u64().ok()?);
        let length = datagram.try_get_u32().ok()? as usize;
        Some(TunneledFrame {
            sequence_number: first_sequence_number.saturating_add(index),
            sent_time: Duration::from_micros(sent_micros),
            due_time,
            bytes: datagram.split_off(..length)?,
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_with_a_long_delay_leaves_with_the_next_urgent_one() {
        let [start_time, due_time] = [1000, 1050].map(Duration::from_millis);
        let mut batch = Batch::default();
        for expected_numbers in [[0, 1], [2, 3]] {
            batch.push_frame(b"distant", due_time, start_time);
            let is_due = [1019, 1020].map(|time| batch.is_due(Duration::from_millis(time)));
            assert_eq!(is_due, [false, true]);
            batch.push_frame(b"near", start_time + MIN_JITTER_BUFFER, start_time);
            assert!(batch.is_due(start_time));

            let datagram = batch.take_datagram(start_time);
            let frames = Vec::from_iter(decode_frames(&datagram));
            let numbers = Vec::from_iter(frames.iter().map(|frame| frame.sequence_number));
            assert_eq!(numbers, expected_numbers);
            assert_eq!(
                (frames[0].due_time, frames[1].bytes),
                (due_time, &b"near"[..])
            );
            assert_eq!(decode_frames(&datagram[..datagram.len() - 1]).count(), 1);
        }
    }
}
