//! The write gate's state for one socket.

use std::{
    io,
    net::TcpStream,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use finchway_scheduler::{
    InFlightCap, SchedulerKind, TcpSample, UNSENT_LOW_WATER_BYTES, Urgency, WriteLimit,
};
use socket2::SockRef;

use super::Uplink;
use crate::tcp_info::read_tcp_info;

/// Delay that a socket tolerates beyond the estimator's threshold, so that the pacer reacts to a
/// shared queue before the in-flight caps do.
const PATH_DELAY_MARGIN: Duration = Duration::from_millis(10);

#[derive(Debug)]
pub(super) struct GatedSocket {
    pub stream: Arc<TcpStream>,
    pub sample: TcpSample,
    pub bytes_since_sample: usize,
    pub limit: WriteLimit,
    cap: InFlightCap,
}

impl GatedSocket {
    pub fn new(stream: Arc<TcpStream>, kind: SchedulerKind, now: Instant) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        if kind == SchedulerKind::Paced {
            SockRef::from(&*stream).set_tcp_notsent_lowat(UNSENT_LOW_WATER_BYTES as u32)?;
        }
        Ok(Self {
            sample: read_tcp_info(&stream)?,
            stream,
            bytes_since_sample: 0,
            limit: WriteLimit::new(now),
            cap: InFlightCap::new(now),
        })
    }

    /// Reads `TCP_INFO` and renews the grants. Without a `delay_threshold` there is no in-flight cap.
    pub fn refresh_sample(
        &mut self,
        uplink: &Uplink,
        delay_threshold: Option<Duration>,
        now: Instant,
    ) {
        uplink.tcp_info_read_count.fetch_add(1, Relaxed);
        // The read succeeded in `new`, and a TCP socket answers it in every state.
        let sample = read_tcp_info(&self.stream).unwrap_or(self.sample);
        if sample.retransmitted_bytes > self.sample.retransmitted_bytes {
            uplink.record_retransmission(
                sample.retransmitted_bytes - self.sample.retransmitted_bytes,
                now,
            );
        }
        let cap_bytes = delay_threshold.map_or(usize::MAX, |threshold| {
            self.cap
                .handle_sample(&sample, threshold + PATH_DELAY_MARGIN, now);
            self.cap.get_bytes()
        });
        self.limit.handle_sample(&sample, cap_bytes, now);
        self.sample = sample;
        self.bytes_since_sample = 0;
    }

    pub fn record_write(&mut self, byte_count: usize, urgency: Urgency) {
        self.bytes_since_sample += byte_count;
        self.limit.record_write(byte_count, urgency);
        if urgency != Urgency::Interactive {
            self.cap
                .record_in_flight(self.sample.compute_in_flight_bytes() + self.bytes_since_sample);
        }
    }
}
