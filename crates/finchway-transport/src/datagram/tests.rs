use tokio::{
    io::{AsyncReadExt, DuplexStream, duplex},
    sync::mpsc,
    time::{interval, timeout},
};

use super::{
    codec::{ACKNOWLEDGEMENT_TAG, MAX_QUEUED_BYTES},
    *,
};

const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(5);
const ONE_WAY_DELAY: Duration = Duration::from_millis(60);
const PAYLOAD_BYTES: usize = 998;

fn create_channel() -> (DatagramChannel<DuplexStream>, DuplexStream) {
    let (stream, peer) = duplex(1 << 20);
    (DatagramChannel::new(stream, ACKNOWLEDGEMENT_TIMEOUT), peer)
}

/// Copies through an unlimited queue that is served at `bytes_per_second`.
fn spawn_line(
    mut reader: ReadHalf<DuplexStream>,
    mut writer: WriteHalf<DuplexStream>,
    bytes_per_second: f64,
) {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        let (mut buffer, mut departure_time) = ([0; 500], Instant::now());
        while let Ok(length @ 1..) = reader.read(&mut buffer).await {
            departure_time = departure_time.max(Instant::now())
                + Duration::from_secs_f64(length as f64 / bytes_per_second);
            let _ = sender.send((departure_time + ONE_WAY_DELAY, buffer[..length].to_vec()));
        }
    });
    tokio::spawn(async move {
        while let Some((arrival_time, bytes)) = receiver.recv().await {
            sleep_until(arrival_time).await;
            let _ = writer.write_all(&bytes).await;
        }
    });
}

/// Offers 200 kB/s for 40 s. Returns the added delay of each datagram of the last 30 s that arrives.
async fn measure_delays(bytes_per_second: f64) -> Vec<Duration> {
    let ((mut sender, near_end), (mut receiver, far_end)) = (create_channel(), create_channel());
    let (near_end, far_end) = (tokio::io::split(near_end), tokio::io::split(far_end));
    spawn_line(near_end.0, far_end.1, bytes_per_second);
    spawn_line(far_end.0, near_end.1, bytes_per_second);
    let (start_time, mut ticks) = (Instant::now(), interval(Duration::from_millis(5)));
    let mut delays = Vec::new();
    while start_time.elapsed() < Duration::from_secs(40) {
        tokio::select! {
            _ = ticks.tick() => {
                let mut payload = (start_time.elapsed().as_millis() as u64).to_be_bytes().to_vec();
                payload.resize(PAYLOAD_BYTES, 0);
                sender.send_datagram(&payload);
            }
            result = sender.receive_datagram() => panic!("{result:?}"),
            payload = receiver.receive_datagram() => {
                let send_time = u64::from_be_bytes(*payload.unwrap().first_chunk().unwrap());
                let delay = start_time.elapsed() - Duration::from_millis(send_time);
                delays.extend((send_time >= 10_000).then_some(delay - ONE_WAY_DELAY));
            }
        }
    }
    delays.sort();
    println!("{} datagrams, at most {:?}", delays.len(), delays.last());
    delays
}

#[tokio::test(start_paused = true)]
async fn a_flow_below_the_available_rate_loses_nothing() {
    let delays = measure_delays(400e3).await;
    assert!(delays.len() >= 5980);
    assert!(delays.last() < Some(&Duration::from_millis(10)));
}

#[tokio::test(start_paused = true)]
async fn a_flow_at_twice_the_available_rate_fills_the_line_and_has_a_bounded_delay() {
    let delays = measure_delays(100e3).await;
    assert!(delays.len() >= 2850);
    assert!(delays.last() < Some(&Duration::from_millis(150)));
}

#[tokio::test(start_paused = true)]
async fn datagrams_keep_their_boundaries_and_an_oversized_one_is_dropped() {
    // The stream takes three bytes at a time, so every record is split.
    let (first, second) = duplex(3);
    let [mut sender, mut receiver] =
        [first, second].map(|stream| DatagramChannel::new(stream, ACKNOWLEDGEMENT_TIMEOUT));
    for length in [0, MAX_DATAGRAM_BYTES + 1, MAX_DATAGRAM_BYTES, 1] {
        sender.send_datagram(&vec![0xff; length]);
    }
    tokio::spawn(async move { sender.receive_datagram().await });
    for length in [0, MAX_DATAGRAM_BYTES, 1] {
        let payload = receiver.receive_datagram().await.unwrap();
        assert_eq!(payload, vec![0xff; length]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_record_or_an_acknowledgement_of_unsent_bytes_is_an_error() {
    for input in [&b"\x05\xc1"[..], b"\xff\xff\0\0\0\0\0\0\0\x01"] {
        let (mut channel, mut peer) = create_channel();
        peer.write_all(input).await.unwrap();
        let error = channel.receive_datagram().await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::InvalidData);
    }
}

#[tokio::test(start_paused = true)]
async fn a_flow_ends_when_it_is_idle_or_unacknowledged() {
    for (datagram_count, expected) in [(0, IDLE_TIMEOUT), (1, ACKNOWLEDGEMENT_TIMEOUT)] {
        let ((mut channel, _peer), start_time) = (create_channel(), Instant::now());
        (0..datagram_count).for_each(|_| channel.send_datagram(b"a"));
        let error = channel.receive_datagram().await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
        assert_eq!(start_time.elapsed(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_acknowledges_without_reading_causes_bounded_buffers() {
    let (stream, mut peer) = duplex(64);
    let mut channel = DatagramChannel::new(stream, ACKNOWLEDGEMENT_TIMEOUT);
    for _ in 0..1000 {
        let previous_bytes = channel.codec.get_byte_counts().0;
        channel.send_datagram(&[0; PAYLOAD_BYTES]);
        let (sent_bytes, _) = channel.codec.get_byte_counts();
        if sent_bytes > previous_bytes {
            peer.write_u16(ACKNOWLEDGEMENT_TAG).await.unwrap();
            peer.write_u64(sent_bytes).await.unwrap();
        }
        let result = timeout(Duration::from_millis(1), channel.receive_datagram()).await;
        assert!(result.is_err());
    }
    assert!(channel.codec.count_buffered_bytes() < 3 * MAX_QUEUED_BYTES);
}

#[test]
fn a_burst_within_the_window_and_the_buffer_limit_waits_for_a_late_reader() {
    let mut now = Instant::now();
    let [mut sender, mut receiver] = [(); 2].map(|()| DatagramCodec::new(IDLE_TIMEOUT, now));
    sender.set_buffer_limit(128 * 1024);
    let mut received_count = 0;
    // The window grows with each burst.
    for _ in 0..50 {
        (0..40).for_each(|_| sender.send_datagram(&[0; 1200], now));
        now += Duration::from_millis(100);
        received_count = 0;
        while let (byte_count, Some(_)) = receiver.parse_input(sender.get_output(), now).unwrap() {
            sender.consume_output(byte_count);
            received_count += 1;
        }
        receiver.fill_output(now + Duration::from_secs(1));
        let (byte_count, _) = sender.parse_input(receiver.get_output(), now).unwrap();
        receiver.consume_output(byte_count);
    }
    assert_eq!(received_count, 40);
}
