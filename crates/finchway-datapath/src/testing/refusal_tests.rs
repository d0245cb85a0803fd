//! How long a refusal waits at the relay that sends it.

use std::time::Duration;

use super::{case::Case, choices::Choices, network::EXIT, tests::run_for};

const ROUND_DURATION: Duration = Duration::from_millis(1);

#[test]
fn refusal_does_not_wait_for_the_pacer() {
    const GUARD: usize = 1;
    const MIDDLE: usize = 2;

    let count_rounds = |case: &mut Case| {
        let count_channels = |case: &Case| {
            let workers = case.network.nodes[GUARD].workers.iter();
            (workers.map(|worker| worker.engine.list_channels().len())).sum::<usize>()
        };
        let channel_count = count_channels(case);
        case.network.refuses_next_circuit = true;
        let handshake = vec![1; 32].try_into().unwrap();
        (case.network.request_circuit(GUARD, MIDDLE, 1, handshake)).unwrap();
        (0..10_000).position(|_| {
            case.run_round(usize::MAX, ROUND_DURATION);
            count_channels(case) == channel_count
        })
    };
    let mut case = Case::new(&mut Choices(&[]));
    run_for(&mut case, 1000 * ROUND_DURATION);
    let idle_count = count_rounds(&mut case).unwrap();
    let shared = case.network.nodes[MIDDLE].shared.clone();
    (shared.get_uplink()).set_bandwidth_rate(Some(10_000), case.network.now);
    (case.client).open_stream(&mut case.network, EXIT, (16_000, 16_000));
    assert!((0..10_000).any(|_| {
        case.run_round(usize::MAX, ROUND_DURATION);
        shared.sum_statistics().interactive_delay.sum_seconds > 0.1
    }));
    let counts = [(); 5].map(|()| count_rounds(&mut case).unwrap());
    assert!(
        counts.iter().all(|&count| count <= idle_count + 2),
        "refusals take {counts:?} rounds, and {idle_count} at an idle relay"
    );
}
