//! A link carries only the frames that both ends support, and no circuit request can close it.

use std::iter;

use finchway_protocol::{
    handshake::{HandshakeRequest, MAX_HANDSHAKE_SIZE},
    message::ControlMessage,
    reason::{ExtendFailure, RefusalReason, TeardownReason},
};

use super::{case::Case, choices::Choices, network::EXIT};
use crate::{CircuitCommand, CircuitUpdate, Command, Effect};

/// Clients can make a relay request and close circuits faster than its link to the next hop drains.
#[test]
fn unsent_requests_with_large_handshakes_refuse_circuits_and_keep_the_link() {
    const RELAY: usize = 1;

    let handshake = HandshakeRequest::try_from(vec![1; MAX_HANDSHAKE_SIZE]).unwrap();
    for closes_circuits in [false, true] {
        let mut case = Case::new(&mut Choices(&[]));
        let (now, network) = (case.network.now, &mut case.network);
        for _ in 0..200 {
            let circuit = network
                .request_circuit(RELAY, EXIT, 2, handshake.clone())
                .unwrap();
            if closes_circuits {
                let close = CircuitCommand::Close(TeardownReason::Finished);
                let engine = &mut network.nodes[RELAY].workers[0].engine;
                engine.handle_command(Command::Circuit(circuit.key, close), now);
            }
        }
        // The relay reads the link, and so checks its limits, before its first write.
        let engine = &mut network.nodes[RELAY].workers[0].engine;
        engine.read_links(now);
        assert_eq!(engine.get_violations(), []);
        let refusal = ExtendFailure::Refused(RefusalReason::HandshakeBacklog);
        let refusal_count = iter::from_fn(|| engine.poll_event())
            .filter(|effect| matches!(effect, Effect::Circuit(_, CircuitUpdate::Message(ControlMessage::ExtendFailed(failure))) if *failure == refusal))
            .count();
        // 16 KiB and the allowance of one circuit hold 13 requests.
        assert_eq!(refusal_count, if closes_circuits { 200 - 13 } else { 0 });
    }
}
