//! The write gate on real loopback sockets.

use std::{
    io::{Read, Write},
    net::TcpListener,
};

use super::*;
use crate::tcp_info::read_tcp_info;

/// A gated socket at index 0, whose peer does not read.
struct Fixture {
    gate: WriteGate,
    sender: Arc<TcpStream>,
    receiver: TcpStream,
}

impl Fixture {
    fn new(kind: SchedulerKind) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let sender = Arc::new(TcpStream::connect(listener.local_addr().unwrap()).unwrap());
        sender.set_nonblocking(true).unwrap();
        let mut gate = WriteGate::new(Arc::new(Uplink::new(kind, None, Instant::now())));
        gate.add_socket(0, sender.clone(), Instant::now()).unwrap();
        Self {
            gate,
            sender,
            receiver: listener.accept().unwrap().0,
        }
    }

    /// Writes until bytes wait unsent and no more are accepted. Returns the byte count.
    fn fill_socket(&mut self, urgency: Urgency) -> usize {
        let mut total_bytes = 0;
        loop {
            match self.gate.check_socket(0, urgency, Instant::now()) {
                Ok(granted_bytes) => {
                    // `TCP_NOTSENT_LOWAT` may refuse the write before the gate does.
                    let Ok(byte_count) =
                        (&*self.sender).write(&[0; 16_384][..granted_bytes.min(16_384)])
                    else {
                        return total_bytes;
                    };
                    self.gate
                        .record_write(0, byte_count, urgency, Instant::now());
                    total_bytes += byte_count;
                }
                Err(blocked) if blocked.wait_for_writable => return total_bytes,
                Err(blocked) => std::thread::sleep(blocked.retry_at - Instant::now()),
            }
        }
    }
}

#[test]
fn stopped_reader_neither_floods_nor_freezes_the_socket() {
    let mut fixture = Fixture::new(SchedulerKind::Paced);
    for _ in 0..3 {
        let written_bytes = fixture.fill_socket(Urgency::Bulk);
        assert!(written_bytes > 0);
        assert!(read_tcp_info(&fixture.sender).unwrap().unsent_bytes <= 256 * 1024);
        fixture
            .receiver
            .read_exact(&mut vec![0; written_bytes])
            .unwrap();
    }
}

#[test]
fn interactive_writes_share_one_reading_and_leave_no_timer() {
    let Fixture {
        mut gate,
        sender,
        receiver: _receiver,
    } = Fixture::new(SchedulerKind::Paced);
    for _ in 0..10 {
        assert!(
            gate.check_socket(0, Urgency::Interactive, Instant::now())
                .unwrap()
                >= 512
        );
        (&*sender).write_all(&[0; 512]).unwrap();
        gate.record_write(0, 512, Urgency::Interactive, Instant::now());
    }
    assert_eq!(gate.get_kernel_unsent_bytes(), 0);
    assert_eq!(
        (
            gate.uplink.get_tcp_info_read_count(),
            gate.get_next_timeout()
        ),
        (1, None)
    );
}

#[test]
fn kist_grants_its_limit_once_per_round() {
    let Fixture {
        mut gate,
        sender,
        receiver: _receiver,
    } = Fixture::new(SchedulerKind::Kist);
    let now = Instant::now() + Duration::from_secs(1);
    let expected_bytes = read_tcp_info(&sender).unwrap().compute_kist_limit();
    assert_eq!(gate.check_socket(0, Urgency::Bulk, now), Ok(expected_bytes));
    gate.record_write(0, expected_bytes, Urgency::Bulk, now);
    let retry_at = gate
        .check_socket(0, Urgency::Bulk, now)
        .unwrap_err()
        .retry_at;
    assert_eq!(retry_at, now + Duration::from_millis(2));
    assert_eq!(
        gate.check_socket(0, Urgency::Bulk, retry_at),
        Ok(expected_bytes)
    );
}

#[test]
fn bandwidth_rate_bounds_the_rate_and_the_capacity_of_every_kind() {
    for kind in [
        SchedulerKind::Paced,
        SchedulerKind::Kist,
        SchedulerKind::Fifo,
    ] {
        let uplink = Uplink::new(kind, None, Instant::now());
        assert_eq!(uplink.get_capacity(), None);
        uplink.set_bandwidth_rate(Some(100_000));
        assert_eq!(
            (uplink.get_rate(), uplink.get_capacity()),
            (100_000, Some(100_000))
        );
    }
}

#[test]
fn single_segment_is_probed_only_with_an_ack_request() {
    let mut fixture = Fixture::new(SchedulerKind::Paced);
    let (gate, now) = (&mut fixture.gate, Instant::now() + probing::PROBE_INTERVAL);
    gate.record_write(0, 500, Urgency::Floor, now);
    assert_eq!(gate.probing.probes.len(), 0);
    assert!(gate.request_ack(0, 500, Urgency::Floor, now));
    gate.record_write(0, 500, Urgency::Floor, now);
    assert_eq!(gate.probing.probes.len(), 1);
    assert!(!gate.request_ack(0, 500, Urgency::Floor, now));
}

#[test]
fn local_destination_is_charged_only_while_it_shares_the_queue() {
    let mut fixture = Fixture::new(SchedulerKind::Paced);
    let gate = &mut fixture.gate;
    for (is_queued, rtt_ms, is_charged) in [
        (false, 5, false),
        (true, 0, false),
        (true, 5, true),
        (false, 0, true),
    ] {
        let sample = &mut get_socket(&mut gate.sockets, 0).sample;
        (sample.min_rtt, sample.smoothed_rtt) = (Duration::ZERO, Duration::from_millis(rtt_ms));
        gate.queue.is_queued = is_queued;
        let initial_bytes = gate.uplink.pacer.get_charged_bytes();
        for _ in 0..100 {
            gate.record_destination_write(0, 100_000, Urgency::Bulk, gate.probing.estimated_at);
        }
        assert_eq!(
            gate.uplink.pacer.get_charged_bytes() > initial_bytes,
            is_charged
        );
    }
}

#[test]
fn bandwidth_rate_covers_local_destinations() {
    let mut fixture = Fixture::new(SchedulerKind::Paced);
    let gate = &mut fixture.gate;
    get_socket(&mut gate.sockets, 0).sample.min_rtt = Duration::ZERO;
    assert!(gate.bypasses_uplink(0));
    gate.uplink.set_bandwidth_rate(Some(100_000));
    assert!(!gate.bypasses_uplink(0));
}
