//! State that a visitor can make a service hold, and a web page a client.

use super::*;

/// Known issue: remove `should_panic` and the row in `docs/known-issues.md` once this no longer panics.
#[test]
#[should_panic(expected = "the streams of a client that has left exclude other clients")]
fn service_admits_others_soon_after_the_client_that_filled_it_has_left() {
    /// A service admits one stream per 256 KiB of this.
    const MAX_QUEUE_MEMORY: u64 = 16 << 20;
    /// P2's bound for the teardown of the client's circuits, and one more second.
    const ADMISSION_TIMEOUT: Duration = Duration::from_secs(6);

    let testnet = Testnet::start(&["--relays=12"]);
    let host = Node::start_with(&testnet, "host", |settings| {
        settings.data_path.max_queue_memory = MAX_QUEUE_MEMORY;
    });
    let service = host.publish(&ServiceKey::generate(), start_echo_server(), None);
    let name = service.get_name();
    let (mut streams, visitor) = (Vec::new(), Node::start(&testnet, "visitor"));
    let (proxy, destination) = (&testnet.manifest.clients[0], format!("{name}:{PORT}"));
    loop {
        let mut stream = testnet.open_stream(&destination);
        if (stream
            .write_all(b"a")
            .and_then(|()| stream.read_exact(&mut [0])))
        .is_err()
        {
            break;
        }
        streams.push(stream);
    }
    assert_eq!(visitor.connect(name).err(), Some(StreamError::ServiceFull));

    kill_node(proxy);
    let deadline = Instant::now() + ADMISSION_TIMEOUT;
    while let Err(error) = visitor.connect(name) {
        assert_eq!(error, StreamError::ServiceFull);
        assert!(
            Instant::now() < deadline,
            "the streams of a client that has left exclude other clients"
        );
        std::thread::sleep(Duration::from_millis(200));
    }
}

/// Known issue: remove `should_panic` and the row in `docs/known-issues.md` once this no longer panics.
#[test]
#[should_panic(expected = "the client keeps a session for every hostname")]
fn abandoned_requests_for_many_hostnames_leave_a_bounded_number_of_sessions() {
    const HOSTNAME_COUNT: usize = 1200;
    const MAX_SESSION_COUNT: usize = 1000;

    let testnet = Testnet::start_minimal();
    let visitor = Node::start(&testnet, "visitor");
    // Each session is a task.
    let metrics = visitor.runtime.as_ref().unwrap().metrics();
    let initial_task_count = metrics.num_alive_tasks();
    visitor.run(async {
        for _ in 0..HOSTNAME_COUNT {
            let (hostname, options) = (ServiceKey::generate().get_name(), Default::default());
            let hostname = hostname.to_string();
            let request = visitor.client.connect(&hostname, PORT, &options);
            assert!(!matches!(timeout(Duration::ZERO, request).await, Ok(Ok(_))));
        }
    });
    wait_until_within(
        Duration::from_secs(2),
        "the limit holds: the client keeps a session for every hostname",
        || metrics.num_alive_tasks() <= initial_task_count + MAX_SESSION_COUNT,
    );
}
