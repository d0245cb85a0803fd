//! State that a visitor can make a service hold, and a web page a client.

use super::*;

#[test]
fn service_admits_others_beside_a_client_that_opens_all_it_can_and_after_it_has_left() {
    /// A service admits one stream per 256 KiB of this.
    const MAX_QUEUE_MEMORY: u64 = 16 << 20;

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
    assert!(streams.len() >= 32, "{} streams", streams.len());
    visitor.assert_echoes(&mut visitor.connect(name).unwrap(), b"beside");

    kill_node(proxy);
    visitor.assert_echoes(&mut visitor.connect(name).unwrap(), b"after");
}

#[test]
fn service_admits_others_beside_a_dozen_circuits_that_open_all_they_can() {
    let testnet = Testnet::start(&["--relays=12"]);
    let host = Node::start_with(&testnet, "host", |settings| {
        settings.data_path.max_queue_memory = 32 << 20;
    });
    let service = host.publish(&ServiceKey::generate(), start_echo_server(), None);
    let (hostname, mut streams) = (service.get_name().to_string(), Vec::new());
    let [greedy, visitor] = ["greedy", "visitor"].map(|name| Node::start(&testnet, name));
    greedy.run(async {
        for options in [(); 12].map(|()| create_isolated_options()) {
            while let Ok(stream) = greedy.client.connect(&hostname, PORT, &options).await {
                streams.push(stream);
            }
        }
    });
    assert!(streams.len() >= 64, "{} streams", streams.len());
    visitor.assert_echoes(&mut visitor.connect(service.get_name()).unwrap(), b"beside");
}

#[test]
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
    wait_until("the client has ended most sessions", || {
        metrics.num_alive_tasks() <= initial_task_count + MAX_SESSION_COUNT
    });
}

#[test]
fn admitted_sessions_of_a_full_service_resume_although_new_visitors_wait() {
    const MAX_SESSION_COUNT: usize = 2 * 64;

    let testnet = Testnet::start(&["--relays=12"]);
    let host = &testnet.manifest.clients[0];
    let mapping = format!("{PORT}={}", start_echo_server());
    let service = crate::service_commands::Session::start(host, &["--public", &mapping]);
    let visitor = Node::start(&testnet, "visitor");
    let (sender, sessions) = std::sync::mpsc::channel();
    visitor.run(async {
        for _ in 0..MAX_SESSION_COUNT + 32 {
            let (client, sender) = (visitor.client.clone(), sender.clone());
            let (hostname, options) = (service.hostname.clone(), create_isolated_options());
            tokio::spawn(async move {
                loop {
                    match client.connect(&hostname, PORT, &options).await {
                        Ok(stream) => return sender.send(stream),
                        Err(_) => sleep(Duration::from_millis(100)).await,
                    }
                }
            });
            sleep(Duration::from_millis(25)).await;
        }
    });
    let receive_session = |_| {
        sessions
            .recv_timeout(TIMEOUT)
            .expect("the service has room")
    };
    let mut admitted = Vec::from_iter((0..MAX_SESSION_COUNT).map(receive_session));

    let guard = testnet.list_guards()[0];
    kill_node(
        testnet
            .list_nodes()
            .find(|node| node.identity == guard)
            .unwrap(),
    );
    for stream in &mut admitted {
        visitor.assert_echoes(stream, b"message");
    }
}
