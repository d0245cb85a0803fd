//! Only a read that returns 0 ends a stream's input. Any other may be short, or find the socket lent.

use super::{
    case::Case,
    choices::Choices,
    network::EXIT,
    stream_tests::{SECOND, get_application, get_server, open_idle_stream},
    tests::run_for,
};

const DOWNLOAD_BYTES: usize = 150_000;

#[test]
fn downloads_with_short_reads_are_complete_in_both_privilege_modes() {
    for has_privilege in [false, true] {
        let mut case = Case::new(&mut Choices(&[]));
        case.network.server_write_limit = 0;
        // Slow circuits get narrow windows, for which an exit without the privilege retains bytes.
        let uplink = case.network.nodes[EXIT].shared.get_uplink();
        uplink.set_bandwidth_rate(Some(500_000), case.network.now);
        let intervals = [700, 1448, 5000, 20_000, 100_000].repeat(8);
        for _ in &intervals {
            (case.client).open_stream(&mut case.network, EXIT, (1, DOWNLOAD_BYTES));
        }
        case.run_until(|case| case.network.servers.len() == intervals.len());
        for ((_, server), &interval) in case.network.servers.iter_mut().zip(&intervals) {
            let (index, side) = server.locate_peer();
            case.network.wires[index].set_mark_interval(side, interval);
            case.network.wires[index].allow_window_restoration(side, has_privilege);
            case.network.wires[index].set_capacity(60_000);
            // A server that has sent its end of file is no longer paced.
            server.write_limit = DOWNLOAD_BYTES;
        }
        case.run_until(|case| {
            let mut applications = case
                .client
                .streams
                .iter()
                .flat_map(|stream| &stream.application);
            applications.all(|application| application.read_bytes == DOWNLOAD_BYTES)
        });
        for (_, server) in &mut case.network.servers {
            server.write_limit = usize::MAX;
        }
        case.finish_streams();
        case.check_outcomes();
    }
}

#[test]
fn data_before_a_reset_is_delivered_if_the_end_of_file_fails_on_a_lent_socket() {
    let mut case = open_idle_stream(EXIT, 1, (100, 5000));
    let (index, side) = get_server(&mut case).locate_peer();
    let wire = case.network.wires[index].clone();
    wire.set_lent(side, true);
    get_server(&mut case).write_limit = 3000;
    run_for(&mut case, SECOND);
    get_server(&mut case).reset_connection();
    run_for(&mut case, SECOND);
    get_application(&mut case).write_limit = usize::MAX;
    run_for(&mut case, SECOND);
    wire.set_lent(side, false);
    case.run_until(|case| get_application(case).outcome.is_some());
    assert_eq!(get_application(&mut case).read_bytes, 3000);
}
