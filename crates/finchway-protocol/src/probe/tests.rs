use super::*;
use crate::message::{StreamId, StreamMessage};

/// Two probers and the cells between them, in steps of a millisecond.
struct Path {
    ends: [Prober; 2],
    /// Each with its arrival time, its receiver, and whether it is bulk.
    cells: VecDeque<(Instant, usize, [u8; 64], bool)>,
    now: Instant,
    /// `None` while the path drops every cell.
    delay_ms: Option<u64>,
    cell_count: usize,
}

impl Path {
    /// Returns a path whose ends have both measured its round trip of 80 ms.
    fn new() -> Self {
        let now = Instant::now();
        let mut path = Self {
            ends: [(); 2].map(|()| Prober::new(now)),
            cells: VecDeque::new(),
            now,
            delay_ms: Some(40),
            cell_count: 0,
        };
        for sender in [0, 1] {
            path.ends[sender].assume_round_trip(Duration::from_millis(100));
            path.send_cell(sender, Some(false));
            assert_eq!(path.find_stall(2000), None);
        }
        path.cell_count = 0;
        path
    }

    /// `data` is `None` for a cell without data, and otherwise says whether it is bulk.
    fn send_cell(&mut self, sender: usize, data: Option<bool>) {
        let (mut payload, is_bulk) = ([0; 64], data == Some(true));
        let mut writer = PayloadWriter::new(&mut payload);
        self.ends[sender].start_cell(&mut writer, self.now);
        assert!(
            data.is_none()
                || writer.append_message(&Message::Stream(StreamId(0), StreamMessage::Data(b"x")))
        );
        self.ends[sender].finish_cell(&mut writer, is_bulk, self.now);
        self.cell_count += 1;
        if let Some(delay) = self.delay_ms.map(Duration::from_millis) {
            self.cells
                .push_back((self.now + delay, 1 - sender, payload, is_bulk));
            self.cells.make_contiguous().sort_by_key(|cell| cell.0);
        }
    }

    fn receive_cell(&mut self, receiver: usize, mut payload: &[u8], is_bulk: bool) {
        let (prober, mut content) = (&mut self.ends[receiver], CellContent::default());
        while let Some(message) = Message::decode(&mut payload).unwrap() {
            match message {
                Message::Probe => prober.handle_probe(content, self.now),
                Message::Receipt {
                    probe_count,
                    delay_micros,
                } => {
                    _ = prober
                        .handle_receipt(probe_count, delay_micros, self.now)
                        .unwrap()
                }
                _ => content.record_message(&message),
            }
        }
        prober.record_cell(content, is_bulk, self.now);
    }

    /// Runs for `duration_ms`, and returns the end that stalled first and the millisecond.
    fn find_stall(&mut self, duration_ms: u64) -> Option<(usize, u64)> {
        let mut first_stall = None;
        for elapsed_ms in 1..=duration_ms {
            self.now += Duration::from_millis(1);
            while let Some((_, receiver, payload, is_bulk)) =
                self.cells.pop_front_if(|cell| cell.0 <= self.now)
            {
                self.receive_cell(receiver, &payload, is_bulk);
            }
            for index in [0, 1] {
                self.ends[index].handle_timeout(self.now);
                if self.ends[index].has_messages() {
                    self.send_cell(index, None);
                }
                if self.ends[index].is_stalled() {
                    first_stall.get_or_insert((index, elapsed_ms));
                }
            }
        }
        first_stall
    }
}

#[test]
fn sender_of_a_low_rate_cell_notices_its_loss() {
    for sender in [0, 1] {
        let mut path = Path::new();
        path.delay_ms = None;
        let sent_at = path.now;
        path.send_cell(sender, Some(false));
        assert_eq!(path.find_stall(1000), Some((sender, 155)));
        assert_eq!(
            path.ends[sender].get_teardown_time(),
            Some(sent_at + STALL_TEARDOWN_TIMEOUT)
        );
    }
}

#[test]
fn end_of_a_stream_stalls_later_unless_data_waits_too() {
    for (has_data, expected_ms) in [(false, 405), (true, 155)] {
        let mut path = Path::new();
        path.delay_ms = None;
        let mut payload = [0; 64];
        let mut writer = PayloadWriter::new(&mut payload);
        path.ends[0].start_cell(&mut writer, path.now);
        assert!(writer.append_message(&Message::Stream(StreamId(0), StreamMessage::End)));
        path.ends[0].finish_cell(&mut writer, false, path.now);
        if has_data {
            path.send_cell(0, Some(false));
        }
        assert_eq!(path.find_stall(1000), Some((0, expected_ms)));
    }
}

#[test]
fn cell_that_cannot_be_written_is_a_stall() {
    let Path {
        ends: [mut prober, _],
        now,
        ..
    } = Path::new();
    prober.expect_write(now);
    prober.handle_timeout(prober.poll_timeout().unwrap());
    assert!(prober.is_stalled());
}

#[test]
fn bulk_needs_one_receipt_and_its_receiver_notices_a_loss_but_not_its_end() {
    for (delay_ms, expected_stall) in [(None, Some((1, 280))), (Some(40), None)] {
        let mut path = Path::new();
        for _ in 0..300 {
            path.send_cell(0, Some(true));
            assert_eq!(path.find_stall(20), None);
        }
        assert_eq!(path.cell_count, 301);
        path.delay_ms = delay_ms;
        assert_eq!(path.find_stall(1000), expected_stall);
    }
}

fn assert_stall_within_a_second(path: &mut Path) {
    let stall = path.find_stall(2000);
    // A move takes up to two more round trips.
    assert!(matches!(stall, Some((_, ..840))), "late stall: {stall:?}");
}

#[test]
fn sender_of_periodic_bursts_notices_the_loss_of_one_within_a_second() {
    for (interval_ms, burst_count) in [(3000, 0), (3000, 10), (1500, 10), (1000, 10)] {
        let mut path = Path::new();
        let send_burst = |path: &mut Path| (0..10).for_each(|_| path.send_cell(0, Some(true)));
        for _ in 0..burst_count {
            send_burst(&mut path);
            assert_eq!(path.find_stall(interval_ms), None);
        }
        path.delay_ms = None;
        send_burst(&mut path);
        assert_stall_within_a_second(&mut path);
    }
}

#[test]
fn loss_during_a_short_burst_is_noticed_within_a_second() {
    let mut path = Path::new();
    path.send_cell(0, Some(true));
    assert_eq!(path.find_stall(70), None);
    path.delay_ms = None;
    path.send_cell(0, Some(true));
    assert_stall_within_a_second(&mut path);
}

#[test]
fn silent_link_stalls_only_a_receiver_of_bulk_after_a_long_gap() {
    for (is_bulk, gap_ms, expects_stall) in
        [(true, 650, true), (true, 300, false), (false, 650, false)]
    {
        let mut path = Path::new();
        path.ends[1].expect_transfer(None, path.now);
        path.send_cell(0, Some(is_bulk));
        assert_eq!(path.find_stall(gap_ms), None);
        path.ends[1].handle_silent_link(path.now);
        assert_eq!(path.ends[1].is_stalled(), expects_stall);
    }
}

#[test]
fn moved_transfer_may_wait_a_second_for_its_first_receipt() {
    let mut path = Path::new();
    path.ends[0].expect_transfer(None, path.now);
    path.delay_ms = Some(500);
    path.send_cell(0, Some(false));
    assert_eq!(path.find_stall(2000), None);
}

#[test]
fn transfer_keeps_its_tolerated_gap_only_when_it_returns_from_a_working_circuit() {
    let receive_bulk = |path: &mut Path, cell_count| {
        for _ in 0..cell_count {
            path.send_cell(0, Some(true));
            assert_eq!(path.find_stall(20), None);
        }
    };
    for (has_carried_bulk, silence_ms, expects_short_gap) in
        [(true, 0, true), (true, 200, false), (false, 0, true)]
    {
        let (mut previous_path, mut path) = (Path::new(), Path::new());
        receive_bulk(&mut previous_path, 300);
        previous_path.find_stall(silence_ms);
        let gaps = previous_path.ends[1].get_timely_gaps(previous_path.now);
        receive_bulk(&mut path, usize::from(has_carried_bulk));
        path.find_stall(3000);
        path.ends[1].expect_transfer(gaps, path.now);
        receive_bulk(&mut path, 5);
        path.delay_ms = None;
        assert_eq!(path.find_stall(300).is_some(), expects_short_gap);
    }
}

#[test]
fn returning_transfer_keeps_the_tolerated_gap_from_before_the_stall_for_a_few_seconds() {
    let receive_bulk = |path: &mut Path, cell_count, interval_ms| {
        for _ in 0..cell_count {
            path.send_cell(0, Some(true));
            assert_eq!(path.find_stall(interval_ms), None);
        }
    };
    for (floor_cell_count, expects_stall) in [(0, true), (4, true), (24, false)] {
        let (mut congested_path, mut path) = (Path::new(), Path::new());
        receive_bulk(&mut congested_path, 20, 150);
        let gaps = congested_path.ends[1].get_timely_gaps(congested_path.now);
        receive_bulk(&mut path, 300, 20);
        // The second stall must not replace the saved mean gap with the initial one.
        (0..2).for_each(|_| path.ends[1].declare_stall(path.now));
        path.find_stall(3000);
        path.ends[1].expect_transfer(gaps, path.now);
        receive_bulk(&mut path, floor_cell_count, 250);
        receive_bulk(&mut path, 5, 20);
        path.delay_ms = None;
        assert_eq!(path.find_stall(400).is_some(), expects_stall);
    }
}

#[test]
fn download_that_starts_fast_and_then_crawls_is_no_stall() {
    let mut path = Path::new();
    for gap_ms in [
        [2; 100],
        [[900, 250, 250, 800]; 25]
            .as_flattened()
            .try_into()
            .unwrap(),
    ]
    .concat()
    {
        path.send_cell(0, Some(true));
        assert_eq!(path.find_stall(gap_ms), None);
    }
}

#[test]
fn steady_download_whose_gaps_grow_stalls_before_they_reach_a_second() {
    let mut path = Path::new();
    let mut gaps_ms = [20; 300].into_iter().chain((100..1000).step_by(50));
    let stalling_gap_ms = gaps_ms.find(|&gap_ms| {
        path.delay_ms = Some(if gap_ms == 20 { 40 } else { 0 });
        path.send_cell(0, Some(true));
        path.delay_ms = path.delay_ms.filter(|_| gap_ms == 20);
        path.find_stall(gap_ms).is_some()
    });
    assert_eq!(stalling_gap_ms, Some(750));
}

#[test]
fn probe_behind_the_queue_of_a_slow_upload_is_no_stall() {
    let mut path = Path::new();
    for index in 0..20 {
        path.delay_ms = Some(40 + 300 * index);
        path.send_cell(0, Some(index < 19));
    }
    path.delay_ms = Some(40);
    assert_eq!(path.find_stall(7000), None);
}

#[test]
fn timeout_adapts_to_a_slower_path_but_not_to_one_pause() {
    let mut path = Path::new();
    path.delay_ms = Some(1000);
    let stalls = [(); 8].map(|()| {
        path.send_cell(0, Some(false));
        path.find_stall(3000)
    });
    assert_eq!(stalls[..2], [Some((0, 155)); 2]);
    assert_eq!(stalls[3..], [None; 5]);
}

#[test]
fn separate_pauses_do_not_lengthen_the_timeout() {
    let mut path = Path::new();
    for _ in 0..5 {
        path.delay_ms = Some(2000);
        path.send_cell(0, Some(false));
        path.delay_ms = Some(40);
        assert_eq!(path.find_stall(5000), Some((0, 155)));
    }
}

#[test]
fn late_receipts_that_are_no_stall_do_not_repeat_a_probe_without_end() {
    let mut path = Path::new();
    for _ in 0..2 {
        path.delay_ms = Some(2000);
        path.send_cell(0, Some(false));
        path.delay_ms = Some(70);
        path.find_stall(5000);
    }
    assert_eq!(path.cell_count, 6);
}

#[test]
fn receipt_without_a_probe_is_a_violation() {
    let Path {
        ends: [mut prober, _],
        now,
        ..
    } = Path::new();
    for probe_count in 0..3 {
        assert!(prober.handle_receipt(probe_count, 0, now).is_err());
    }
}

#[test]
fn one_late_sample_starts_probes_and_a_second_is_reported() {
    use SlowdownAction::{Probe, Report};

    let now = Instant::now();
    let mut detector = SlowdownDetector::new(now);
    let actions = [80, 185, 200, 85, 210, 80]
        .map(|sample_ms| detector.record_sample(Duration::from_millis(sample_ms), now));
    let report = Report(Duration::from_millis(180));
    assert_eq!(
        actions,
        [None, None, Some(Probe), Some(Probe), Some(report), None]
    );
}

#[test]
fn delay_that_a_saturated_relay_may_add_starts_no_probe() {
    let now = Instant::now();
    let mut detector = SlowdownDetector::new(now);
    for sample_ms in [80].into_iter().chain([80 + 2 * 50; 20]) {
        let action = detector.record_sample(Duration::from_millis(sample_ms), now);
        assert_eq!(action, None);
    }
}

#[test]
fn slow_circuit_is_probed_until_eight_samples_in_a_row_are_timely() {
    let start = Instant::now();
    let mut detector = SlowdownDetector::new(start);
    for sample_ms in [80, 270, 270] {
        detector.record_sample(Duration::from_millis(sample_ms), start);
    }
    detector.mark_slow(Duration::from_millis(120), Duration::from_millis(270));
    let check_times_ms = [0, 7, 0, 8].map(|timely_count| {
        let now = detector.poll_timeout().unwrap();
        assert!(detector.handle_timeout(now));
        for index in 0..timely_count {
            let action = detector.record_sample(Duration::from_millis(200), now);
            assert_eq!(action, (index < 7).then_some(SlowdownAction::Probe));
        }
        if timely_count < 8 {
            assert_eq!(
                detector.record_sample(Duration::from_millis(270), now),
                None
            );
        }
        assert_eq!(detector.is_slow(), timely_count < 8);
        (now - start).as_millis()
    });
    assert_eq!(check_times_ms, [250, 750, 1750, 3750]);
    assert_eq!(detector.poll_timeout(), None);
}

#[test]
fn receiver_notices_a_loss_during_a_pause_of_the_bulk_source() {
    let mut path = Path::new();
    for _ in 0..300 {
        path.send_cell(0, Some(true));
        assert_eq!(path.find_stall(20), None);
    }
    // The receiver's first probe is answered.
    assert_eq!(path.find_stall(280), None);
    path.delay_ms = None;
    assert!(matches!(path.find_stall(1000), Some((1, _))));
}
