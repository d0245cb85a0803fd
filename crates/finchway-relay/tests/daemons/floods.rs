//! Work that a far end rejects or has not authorized displaces no other client's.

use std::time::{Duration, Instant};

use finchway_protocol::{
    cell::CellSize,
    frame::CircuitPurpose,
    message::{Message, OpenRequest, ResumePoint, StreamId, StreamMessage, StreamToken, Target},
    reason::ResetReason,
};
use tokio::time::timeout;

use crate::support::{
    MAX_BATCH_SIZE, Network, RawCircuit, open_raw_link, open_raw_link_for, run_with_timeout,
    wait_until,
};

/// More than a far end remembers.
const FLOOD_OPEN_COUNT: usize = 51_000;

/// The exit policy rejects every address but 127.0.0.1.
fn create_rejected_open(epoch: u32) -> OpenRequest {
    OpenRequest {
        token: StreamToken(rand::random()),
        epoch,
        resume_point: ResumePoint {
            received_offset: 0,
            credit_limit: 0,
        },
        target: Some(Target::new("127.0.0.2", 1)),
        send_offset: 0,
        send_time_ms: 0,
        round_trip_ms: 100,
    }
}

/// Sends `FLOOD_OPEN_COUNT` opens of `epoch`, and returns the answer to the last one.
async fn send_rejected_opens(network: &Network, epoch: u32) -> ResetReason {
    let mut circuit = RawCircuit::new(open_raw_link(network, 2).await);
    let mut reasons = Vec::new();
    for _ in 0..FLOOD_OPEN_COUNT.div_ceil(MAX_BATCH_SIZE) {
        let requests = [(); MAX_BATCH_SIZE].map(|()| OpenRequest {
            // A time in the future passes every check of an open's age.
            send_time_ms: 1_000_000,
            ..create_rejected_open(epoch)
        });
        reasons = circuit.exchange_opens(&requests).await;
    }
    reasons[0]
}

/// Returns the exit's reset for `request`, which has been under way since `sent_at`.
async fn exchange_delayed_open(
    network: &Network,
    request: OpenRequest,
    sent_at: Instant,
) -> ResetReason {
    let send_time_ms = -(sent_at.elapsed().as_millis() as i64);
    let mut circuit = RawCircuit::new(open_raw_link(network, 2).await);
    let request = OpenRequest {
        send_time_ms,
        ..request
    };
    circuit.exchange_opens(&[request]).await[0]
}

/// Runs a stream without data to its end, and returns its token.
async fn complete_stream(network: &Network) -> StreamToken {
    let mut circuit = RawCircuit::new(open_raw_link(network, 2).await);
    let request = OpenRequest {
        target: Some(Target::new("127.0.0.1", network.echo_address.port())),
        ..create_rejected_open(0)
    };
    let token = request.token;
    let wrap = |message| Message::Stream(StreamId(0), message);
    let messages = [StreamMessage::Open(request), StreamMessage::End].map(wrap);
    circuit.queue_messages(CellSize::Small, &messages);
    let is_end = |message: &Message<'_>| (*message == wrap(StreamMessage::End)).then_some(());
    while circuit.receive_messages(is_end).await.is_empty() {}
    let get_stream_count = || network.relays[2].get_status().data_path.stream_count;
    wait_until(|| get_stream_count() == 1).await;
    let acknowledgement = StreamMessage::Acknowledge {
        offset: 1,
        credit_limit: None,
    };
    circuit.queue_messages(CellSize::Small, &[wrap(acknowledgement)]);
    tokio::select! {
        () = wait_until(|| get_stream_count() == 0) => token,
        () = circuit.wait_destroyed() => panic!("the exit has closed the circuit"),
    }
}

#[tokio::test]
async fn rejected_opens_fail_no_open_of_another_client() {
    let network = Network::start().await;
    let sent_at = Instant::now();
    send_rejected_opens(&network, 1).await;
    // The exit has taken the open for a new one if it applies its policy.
    let reason = exchange_delayed_open(&network, create_rejected_open(0), sent_at).await;
    assert_eq!(reason, ResetReason::NotPermitted);
}

#[tokio::test]
async fn rejected_opens_displace_no_token_that_a_client_relies_on() {
    let network = Network::start().await;
    let completed_token = complete_stream(&network).await;
    // Of three opens for one stream, the second is delayed until the client has left for another exit.
    let (request, sent_at) = (create_rejected_open(0), Instant::now());
    let create_copy = |epoch| OpenRequest {
        epoch,
        ..request.clone()
    };
    for epoch in [0, 2] {
        let reason = exchange_delayed_open(&network, create_copy(epoch), sent_at).await;
        assert_eq!(reason, ResetReason::NotPermitted);
    }
    send_rejected_opens(&network, 0).await;

    let resume = OpenRequest {
        token: completed_token,
        target: None,
        ..create_copy(1)
    };
    let mut reasons = Vec::new();
    for request in [resume, create_copy(1)] {
        reasons.push(exchange_delayed_open(&network, request, sent_at).await);
    }
    assert_eq!(reasons, [ResetReason::Completed, ResetReason::UnknownToken]);
}

#[tokio::test]
async fn a_rejection_that_the_exit_cannot_remember_permits_no_retry_elsewhere() {
    let network = Network::start().await;
    assert_eq!(
        send_rejected_opens(&network, 1).await,
        ResetReason::UnknownToken
    );
    let reason = exchange_delayed_open(&network, create_rejected_open(1), Instant::now()).await;
    assert_eq!(reason, ResetReason::NotPermitted);
}

#[tokio::test]
async fn probes_and_opens_keep_no_resume_attempt_open() {
    let mut network = Network::start().await;
    let _stream = network.open_echo_stream().await;
    network.relays[2].reload_with(|settings| settings.max_circuits = Some(1));
    let link = open_raw_link_for(&network, 2, CircuitPurpose::Resume).await;
    let mut circuit = RawCircuit::new(link);
    run_with_timeout(async {
        for id in 0.. {
            let open = Message::Stream(StreamId(id), StreamMessage::Open(create_rejected_open(0)));
            circuit.queue_messages(CellSize::Small, &[open, Message::Probe]);
            if timeout(Duration::from_millis(200), circuit.wait_destroyed())
                .await
                .is_ok()
            {
                break;
            }
        }
    })
    .await;
}
