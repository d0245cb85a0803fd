//! A service's stop and a visitor without the `Busy` extension, as of release 0.4.

use finchway_protocol::extension::Extension;

use super::*;

fn start_older_visitor(testnet: &Testnet) -> Node {
    Node::start_with(testnet, "visitor", |settings| {
        let extensions = settings.data_path.extensions.iter();
        settings.data_path.extensions =
            extensions.filter(|item| *item != Extension::Busy).collect();
    })
}

#[test]
fn stopping_service_closes_an_older_visitors_circuits_that_have_no_stream() {
    let (testnet, (server, connections)) =
        (Testnet::start(&["--relays=12"]), start_accepting_server());
    let (host, key) = (Node::start(&testnet, "host"), ServiceKey::generate());
    let visitor = start_older_visitor(&testnet);
    let service = host.publish(&key, server, None);
    let mut upload = visitor.connect(key.get_name()).unwrap();
    (visitor.runtime.as_ref().unwrap()).spawn(async move { upload.write_all(&PAYLOAD).await });
    // The server reads nothing, so the upload delays the stop.
    let upload_server = connections.recv_timeout(TIMEOUT).unwrap();
    upload_server.peek(&mut [0]).unwrap();
    wait_until("the upload has a standby", || {
        service.get_status().circuit_count > 1
    });

    let client = host.client.clone();
    (host.runtime.as_ref().unwrap()).spawn(async move { client.shut_down().await });
    let mut status = service.get_status();
    wait_until("a circuit remains for each stream at most", || {
        status = service.get_status();
        status.circuit_count <= 1 || status.stream_count == 0
    });
    assert_eq!((status.circuit_count, status.stream_count), (1, 1));
}

#[test]
fn older_visitors_request_beside_an_active_stream_is_served_after_a_restart() {
    let testnet = Testnet::start(&["--relays=12"]);
    let (host, key) = (Node::start(&testnet, "host"), ServiceKey::generate());
    let visitor = start_older_visitor(&testnet);
    let service = host.publish(&key, start_echo_server(), None);
    let mut chat = visitor.connect(key.get_name()).unwrap();
    // The stop then takes the stream for an upload, which may pause for 5 s.
    visitor.assert_echoes(&mut chat, &PAYLOAD[..16 << 10]);
    // Each 2 KiB prolong the stop, and this rate keeps the stream in the lane of new requests.
    let chat_task = visitor.runtime.as_ref().unwrap().spawn(async move {
        let mut message = [0; 512];
        while chat.write_all(&message).await.is_ok() && chat.read_exact(&mut message).await.is_ok()
        {
            sleep(Duration::from_millis(50)).await;
        }
    });
    drop(service);
    let (server, connections) = start_accepting_server();
    let _service = host.publish(&key, server, None);

    let _request = visitor.connect(key.get_name()).unwrap();
    (connections.recv_timeout(TIMEOUT)).expect("the request has not reached the new server");
    assert!(
        !chat_task.is_finished(),
        "the request has waited for the end of the stop"
    );
}
