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
