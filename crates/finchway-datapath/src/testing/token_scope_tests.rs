//! Far ends that share one process, and so one table of standbys.

use super::{
    case::Case,
    choices::Choices,
    network::EXIT,
    stream_tests::{MIDDLE, SECOND, get_application, get_server, run_in_steps},
    tests::run_for,
};
use crate::{CircuitHealth, TokenScope};

/// Returns the client's view of a stream's circuit, soon after a paused middle has held up the
/// server's message. Only a move request through the standby can tell it of the stall by then.
fn measure_health_after_stall(get_scope: impl FnMut() -> TokenScope) -> CircuitHealth {
    let mut case = Case::new(&mut Choices(&[]));
    for _ in 0..3 {
        case.client.build_circuit(&mut case.network, EXIT);
    }
    run_for(&mut case, SECOND);
    // The remaining standby avoids the middle.
    case.client.circuits.remove(1);
    let engine = &mut case.network.nodes[EXIT].workers[0].engine;
    engine.set_token_scopes(get_scope);

    case.client.ignores_health = true;
    case.client.open_stream(&mut case.network, EXIT, (200, 200));
    case.network.server_write_limit = 100;
    get_application(&mut case).write_limit = 100;
    case.run_until(|case| get_application(case).read_bytes == 100);
    run_in_steps(&mut case, 2 * SECOND);

    case.network.nodes[MIDDLE].is_paused = true;
    get_server(&mut case).write_limit = 200;
    run_in_steps(&mut case, SECOND / 4);
    case.client.circuits[0].health
}

/// Otherwise a client could stall its circuit to one hidden service, and learn from a move request on
/// its circuit to another that both have one host.
#[test]
fn a_move_request_takes_only_a_standby_of_the_same_scope() {
    let scope = TokenScope::generate();
    assert_eq!(measure_health_after_stall(|| scope), CircuitHealth::Stalled);
    assert_eq!(
        measure_health_after_stall(TokenScope::generate),
        CircuitHealth::Responsive
    );
}
