//! What becomes of a hidden service's streams at a stop, an outage, a revocation or a refusal.

use std::{
    io::{ErrorKind, Read, Write},
    net::{Shutdown, SocketAddr, TcpStream},
    sync::mpsc::Receiver,
    thread,
    time::Duration,
};

use finchway_client::ClientCore;
use finchway_protocol::{extension::Extension, stream::RESUME_WINDOW};
use finchway_proxy::Proxy;
use finchway_storage::DataDirectory;
use finchway_testnet::up::ManifestEntry;
use rustix::process::Signal;

use crate::{
    library::create_client_settings,
    service_commands::{
        Session, create_node_command, list_services, start_network, wait_until_published,
    },
    support::*,
};

const RESET: Result<(), ErrorKind> = Err(ErrorKind::ConnectionReset);

/// Returns the session and its destination.
fn serve_publicly(host: &ManifestEntry, name: &str, server: SocketAddr) -> (Session, String) {
    let session = Session::start(host, &["--public", "--name", name, &format!("80={server}")]);
    let destination = format!("{}:80", session.hostname);
    (session, destination)
}

/// Pauses `visitor`, and returns once the services of `host` have lost its circuits.
fn start_visitor_outage(visitor: &ManifestEntry, host: &ManifestEntry) {
    send_signal(visitor.pid, Signal::STOP);
    wait_until("the visitor's circuits are torn down", || {
        (list_services(host).iter()).all(|service| service.circuit_count == 0)
    });
}

/// Returns the server's socket, which reads nothing, so that the upload delays a stop.
fn start_blocked_upload(
    testnet: &Testnet,
    destination: &str,
    connections: &Receiver<TcpStream>,
) -> TcpStream {
    let mut upload = testnet.open_stream(destination);
    let upload_server = connections.recv_timeout(TIMEOUT).unwrap();
    thread::spawn(move || upload.write_all(&PAYLOAD));
    upload_server.peek(&mut [0]).unwrap();
    upload_server
}

/// Returns the stream if the proxy reports success.
fn try_open_stream(client: &ManifestEntry, destination: &str) -> Option<TcpStream> {
    let mut stream = set_timeouts(TcpStream::connect(client.socks_address.unwrap()).unwrap());
    write!(stream, "CONNECT {destination} HTTP/1.1\r\n\r\n").unwrap();
    (read_http_head(&stream).ok()?.contains(" 200 ")).then_some(stream)
}

/// `destination` must lead to an echo server.
fn open_streams_until_refusal(client: &ManifestEntry, destination: &str) -> Vec<TcpStream> {
    Vec::from_iter(std::iter::from_fn(|| {
        let mut stream = try_open_stream(client, destination)?;
        stream.write_all(b"a").ok()?;
        stream.read_exact(&mut [0]).ok()?;
        Some(stream)
    }))
}

fn check_finished_transfers_outlast_stop(stop: impl FnOnce(&ManifestEntry, Session)) {
    const UPLOAD_SIZE: usize = 1_000_000;
    const REPLY_SIZE: usize = 10_000;

    let (testnet, (server, connections)) = (start_network(), start_accepting_server());
    let (visitor, host) = (&testnet.manifest.clients[0], &testnet.manifest.clients[1]);
    let (session, destination) = serve_publicly(host, "site", server);
    let [(mut upload, upload_server), (download, mut download_server)] = [(); 2].map(|()| {
        let stream = testnet.open_stream(&destination);
        (stream, connections.recv_timeout(TIMEOUT).unwrap())
    });
    let uploader = thread::spawn(move || upload.write_all(&PAYLOAD[..UPLOAD_SIZE]));
    upload_server.peek(&mut [0]).unwrap();
    start_visitor_outage(visitor, host);
    download_server.write_all(&PAYLOAD[..REPLY_SIZE]).unwrap();
    download_server.shutdown(Shutdown::Write).unwrap();
    wait_until("the host has accepted the reply", || {
        is_flushed(&download_server)
    });

    stop(host, session);
    // Nothing shows that the host has begun its stop. A shorter pause only makes the test weaker.
    thread::sleep(Duration::from_millis(500));
    send_signal(visitor.pid, Signal::CONT);
    for (receiver, size) in [(upload_server, UPLOAD_SIZE), (download, REPLY_SIZE)] {
        let (bytes, end) = read_until_end(receiver);
        assert_eq!((bytes.len(), end), (size, Ok(())));
        assert!(bytes == PAYLOAD[..size]);
    }
    uploader.join().unwrap().unwrap();
}

#[test]
fn finished_transfers_outlast_the_stop_of_serve() {
    check_finished_transfers_outlast_stop(|_, session| drop(session));
}

#[test]
fn finished_transfers_outlast_the_stop_of_the_hosting_client() {
    check_finished_transfers_outlast_stop(|host, session| {
        send_signal(host.pid, Signal::TERM);
        // The session ends with its client.
        thread::spawn(move || session.wait_for_exit());
    });
}

#[test]
fn visitor_that_was_offline_during_the_stop_gets_a_reset() {
    let testnet = start_network();
    let (visitor, host) = (&testnet.manifest.clients[0], &testnet.manifest.clients[1]);
    let (_session, destination) = serve_publicly(host, "site", start_echo_server());
    let stream = testnet.open_stream(&destination);
    assert_echoes(&stream, b"message");
    start_visitor_outage(visitor, host);
    send_signal(host.pid, Signal::TERM);
    wait_until("the host exits", || !is_running(host.pid));
    send_signal(visitor.pid, Signal::CONT);
    assert_eq!(read_until_end(&stream).1, RESET);
}

#[test]
#[should_panic(expected = "the stream has no reset")]
fn stream_is_reset_soon_after_the_kill_of_its_service() {
    let testnet = start_network();
    let (visitor, host) = (&testnet.manifest.clients[0], &testnet.manifest.clients[1]);
    let (_session, destination) = serve_publicly(host, "site", start_echo_server());
    let stream = testnet.open_stream(&destination);
    assert_echoes(&stream, b"message");
    kill_node(host);
    wait_until("new requests fail", || {
        try_open_stream(visitor, &destination).is_none()
    });
    stream
        .set_read_timeout(Some(Duration::from_secs(5)))
        .unwrap();
    assert_eq!(read_until_end(&stream).1, RESET, "the stream has no reset");
}

#[test]
fn request_reaches_a_restarted_service_while_the_previous_instance_has_streams() {
    let (testnet, (server, connections)) = (start_network(), start_accepting_server());
    let host = &testnet.manifest.clients[1];
    let (session, destination) = serve_publicly(host, "site", server);
    let _upload_server = start_blocked_upload(&testnet, &destination, &connections);

    drop(session);
    wait_until("the service has ended", || list_services(host).is_empty());
    let _session = serve_publicly(host, "site", start_echo_server());
    assert_echoes(&testnet.open_stream(&destination), b"message");
}

#[test]
fn stopping_service_gets_no_success_reply_for_any_visitor() {
    let testnet = Testnet::start(&["--relays=12", "--clients=3"]);
    let [visitor, host, new_visitor] = &testnet.manifest.clients[..] else {
        unreachable!("the network has three clients");
    };
    let (server, connections) = start_accepting_server();
    let (session, destination) = serve_publicly(host, "site", server);
    let _upload_server = start_blocked_upload(&testnet, &destination, &connections);
    drop(session);
    wait_until("the service stops", || list_services(host).is_empty());

    // The upload delays the stop, so the service still listens.
    assert!(try_open_stream(new_visitor, &destination).is_none());
    wait_until("the visitor with a circuit has learned of the stop", || {
        try_open_stream(visitor, &destination).is_none()
    });
}

/// Starts a client without the `Busy` extension, as of release 0.4.
fn start_older_proxy(testnet: &Testnet) -> (Proxy, tokio::runtime::Runtime) {
    let mut settings = create_client_settings(testnet);
    let extensions = settings.data_path.extensions.iter();
    settings.data_path.extensions = extensions.filter(|item| *item != Extension::Busy).collect();
    let data_directory = DataDirectory::open(testnet.directory.path().join("old")).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let proxy = runtime.block_on(async {
        let visitor = ClientCore::start(&settings, data_directory.into()).unwrap();
        visitor.wait_until_ready().await;
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        Proxy::start(visitor, vec![listener]).unwrap()
    });
    (proxy, runtime)
}

#[test]
#[should_panic(expected = "the proxy has accepted a request that the service refuses")]
fn stopping_service_gets_no_success_reply_on_an_older_visitors_open_circuit() {
    // A late host can lose the circuit, and then hides the bug.
    (0..4).for_each(|_| assert_no_success_reply_on_open_circuit());
}

fn assert_no_success_reply_on_open_circuit() {
    let (testnet, (server, connections)) = (start_network(), start_accepting_server());
    let host = &testnet.manifest.clients[1];
    let (session, destination) = serve_publicly(host, "site", server);
    let (proxy, _runtime) = start_older_proxy(&testnet);
    let try_connect = || {
        let mut stream = set_timeouts(TcpStream::connect(proxy.get_addresses()[0]).unwrap());
        write!(stream, "CONNECT {destination} HTTP/1.1\r\n\r\n").unwrap();
        (read_http_head(&stream).ok()?.contains(" 200 ")).then_some(stream)
    };
    // Each 2 KiB prolong the stop, and this rate keeps the stream in the lane of new requests.
    let mut chat = try_connect().unwrap();
    chat.write_all(&PAYLOAD[..16 << 10]).unwrap();
    let mut chat_server = connections.recv_timeout(TIMEOUT).unwrap();
    chat_server.read_exact(&mut [0; 16 << 10]).unwrap();
    thread::spawn(move || {
        while chat.write_all(&[0; 512]).is_ok() && chat_server.read_exact(&mut [0; 512]).is_ok() {
            thread::sleep(Duration::from_millis(50));
        }
    });
    drop(session);
    wait_until("the service stops", || list_services(host).is_empty());
    assert!(
        try_connect().is_none(),
        "the proxy has accepted a request that the service refuses"
    );
}

#[test]
fn stopping_service_gets_no_success_reply_for_a_visitor_without_the_busy_extension() {
    let (testnet, (server, connections)) = (start_network(), start_accepting_server());
    let host = &testnet.manifest.clients[1];
    let (session, destination) = serve_publicly(host, "site", server);
    let (proxy, _runtime) = start_older_proxy(&testnet);
    let _upload_server = start_blocked_upload(&testnet, &destination, &connections);
    drop(session);
    wait_until("the service stops", || list_services(host).is_empty());

    let mut stream = TcpStream::connect(proxy.get_addresses()[0]).unwrap();
    write!(stream, "CONNECT {destination} HTTP/1.1\r\n\r\n").unwrap();
    // The error reply takes 30 s. A shorter wait only makes the test weaker.
    stream
        .set_read_timeout(Some(Duration::from_secs(3)))
        .unwrap();
    assert!(
        !read_http_head(&stream)
            .unwrap_or_default()
            .contains(" 200 ")
    );
}

#[test]
fn slow_reply_and_interrupted_upload_outlast_a_stop() {
    const REPLY_SIZE: usize = 1_000_000;
    const UPLOAD_PART_SIZE: usize = 20_000;

    let (testnet, (server, connections)) = (start_network(), start_accepting_server());
    let host = &testnet.manifest.clients[1];
    let (session, destination) = serve_publicly(host, "site", server);
    let [
        (mut upload, mut upload_server),
        (download, mut download_server),
    ] = [(); 2].map(|()| {
        let stream = testnet.open_stream(&destination);
        (stream, connections.recv_timeout(TIMEOUT).unwrap())
    });
    upload.write_all(&PAYLOAD[..UPLOAD_PART_SIZE]).unwrap();
    upload_server
        .read_exact(&mut [0; UPLOAD_PART_SIZE])
        .unwrap();
    reload_config(host, "bandwidth_rate = '1 Mbit/s'", 0);
    thread::spawn(move || download_server.write_all(&PAYLOAD[..REPLY_SIZE]));
    download.peek(&mut [0]).unwrap();
    let reader = thread::spawn(move || read_until_end(download));

    drop(session);
    thread::sleep(Duration::from_millis(1500));
    upload.write_all(b"rest").unwrap();
    upload.shutdown(Shutdown::Write).unwrap();
    assert_eq!(read_until_end(&upload_server), (b"rest".to_vec(), Ok(())));
    let (reply, end) = reader.join().unwrap();
    assert_eq!((reply.len(), end), (REPLY_SIZE, Ok(())));
}

/// Each reply gets about 4 kB/s, so its visitor acknowledges nothing for over 5 s. Its FIN is still at the server.
#[test]
fn many_slow_replies_outlast_a_stop() {
    const REPLY_SIZE: usize = 600_000;

    let (testnet, (server, connections)) = (start_network(), start_accepting_server());
    let host = &testnet.manifest.clients[1];
    let (session, destination) = serve_publicly(host, "site", server);
    let streams = [(); 25].map(|()| {
        let stream = testnet.open_stream(&destination);
        (stream, connections.recv_timeout(TIMEOUT).unwrap())
    });
    reload_config(host, "bandwidth_rate = '1 Mbit/s'", 0);
    let readers = streams.map(|(download, mut server)| {
        thread::spawn(move || server.write_all(&PAYLOAD[..REPLY_SIZE]));
        thread::spawn(move || read_until_end(download))
    });

    drop(session);
    thread::sleep(Duration::from_secs(8));
    reload_config(host, "bandwidth_rate = '1 Gbit/s'", 0);
    for reader in readers {
        let (reply, end) = reader.join().unwrap();
        assert_eq!((reply.len(), end), (REPLY_SIZE, Ok(())));
    }
}

#[test]
fn small_messages_of_a_stalled_visitor_outlast_a_stop() {
    let (testnet, (server, connections)) = (start_network(), start_accepting_server());
    let (visitor, host) = (&testnet.manifest.clients[0], &testnet.manifest.clients[1]);
    let (session, destination) = serve_publicly(host, "site", server);
    let (streams, servers): (Vec<_>, Vec<_>) = (0..20)
        .map(|_| {
            let stream = testnet.open_stream(&destination);
            (stream, connections.recv_timeout(TIMEOUT).unwrap())
        })
        .unzip();
    send_signal(visitor.pid, Signal::STOP);
    for mut stream in streams {
        stream.write_all(b"message").unwrap();
    }

    drop(session);
    // Longer than the timeout of an idle stream, and too short for a teardown.
    thread::sleep(Duration::from_millis(1500));
    send_signal(visitor.pid, Signal::CONT);
    for server in servers {
        assert_eq!(read_until_end(server), (b"message".to_vec(), Ok(())));
    }
}

/// On a slow line, a stream's data can wait for longer than a stop's timeout behind that of others.
#[test]
fn silent_stream_outlasts_a_stop_while_its_circuit_carries_uploads() {
    let (testnet, (server, connections)) = (start_network(), start_accepting_server());
    let (session, destination) = serve_publicly(&testnet.manifest.clients[1], "site", server);
    let message = &PAYLOAD[..16 << 10];
    let [(mut upload, _upload_server), (mut stream, mut server)] = [(); 2].map(|()| {
        let mut stream = testnet.open_stream(&destination);
        stream.write_all(message).unwrap();
        let mut server = connections.recv_timeout(TIMEOUT).unwrap();
        server.read_exact(&mut vec![0; message.len()]).unwrap();
        (stream, server)
    });

    drop(session);
    for _ in 0..28 {
        upload.write_all(&PAYLOAD[..1024]).unwrap();
        thread::sleep(Duration::from_millis(250));
    }
    let _ = stream.write_all(b"end");
    assert!(
        server.read_exact(&mut [0; 3]).is_ok(),
        "the stream has been reset"
    );
}

#[test]
fn accepted_message_outlasts_an_outage_of_the_service() {
    let (testnet, (server, connections)) = (start_network(), start_accepting_server());
    let (visitor, host) = (&testnet.manifest.clients[0], &testnet.manifest.clients[1]);
    let (_session, destination) = serve_publicly(host, "site", server);
    let _older_stream = testnet.open_stream(&destination);
    let _older_server = connections.recv_timeout(TIMEOUT).unwrap();

    send_signal(host.pid, Signal::STOP);
    // If a slow machine has lost the circuit by now, the proxy accepts nothing.
    let Some(mut stream) = try_open_stream(visitor, &destination) else {
        return send_signal(host.pid, Signal::CONT);
    };
    stream.write_all(b"message").unwrap();
    drop(stream);
    wait_until("new requests fail", || {
        thread::sleep(Duration::from_millis(500));
        try_open_stream(visitor, &destination).is_none()
    });
    send_signal(host.pid, Signal::CONT);
    loop {
        let connection = connections.recv_timeout(TIMEOUT).unwrap();
        if read_until_end(connection) == (b"message".to_vec(), Ok(())) {
            return;
        }
    }
}

/// A private service that admits a key of the visitor, and another key.
struct PrivateService {
    server: SocketAddr,
    visitor_key: String,
    other_key: String,
    destination: String,
}

impl PrivateService {
    fn start(visitor: &ManifestEntry, host: &ManifestEntry) -> Self {
        let [visitor_key, other_key] = ["visitor", "other"].map(|name| {
            let key = create_node_command(visitor, "service-key", &[name]).read_text();
            key.trim().to_owned()
        });
        let mut service = Self {
            server: start_echo_server(),
            visitor_key,
            other_key,
            destination: String::new(),
        };
        service.authorize_keys(host, &[&service.visitor_key, &service.other_key]);
        let hostname = wait_until_published(host);
        let arguments = ["visitor", "--use-for", &hostname, "--allow-any-program"];
        create_node_command(visitor, "service-key", &arguments).read_output();
        service.destination = format!("{hostname}:80");
        service
    }

    fn authorize_keys(&self, host: &ManifestEntry, keys: &[&String]) {
        let entry = format!(
            "name = 'home', ports = {{ 80 = '{}' }}, authorized_clients = {keys:?}",
            self.server
        );
        reload_config(host, &format!("services = [{{ {entry} }}]"), 0);
    }
}

#[test]
fn visitor_whose_key_is_revoked_during_its_outage_gets_a_reset() {
    let testnet = start_network();
    let (visitor, host) = (&testnet.manifest.clients[0], &testnet.manifest.clients[1]);
    let service = PrivateService::start(visitor, host);
    let stream = testnet.open_stream(&service.destination);
    assert_echoes(&stream, b"message");

    start_visitor_outage(visitor, host);
    service.authorize_keys(host, &[&service.other_key]);
    send_signal(visitor.pid, Signal::CONT);
    assert_eq!(read_until_end(&stream).1, RESET);
}

#[test]
fn remaining_key_reaches_a_service_while_that_replaces_its_gateways() {
    let testnet = start_network();
    let (visitor, host) = (&testnet.manifest.clients[0], &testnet.manifest.clients[1]);
    let service = PrivateService::start(visitor, host);
    // The new listening circuits and uploads then take seconds.
    reload_config(host, "bandwidth_rate = '64 kbit/s'", 0);
    service.authorize_keys(host, &[&service.visitor_key]);
    assert_echoes(&testnet.open_stream(&service.destination), b"message");
}

#[test]
fn visitors_of_a_service_leave_descriptors_for_its_hosts_proxy() {
    let testnet = start_network();
    let (host, visitor) = (&testnet.manifest.clients[0], &testnet.manifest.clients[1]);
    let process = restart_under(&["prlimit", "--nofile=100"], "client", host);
    // Unlike a public service, a private one gives a single circuit all of its streams.
    let service = PrivateService::start(visitor, host);
    let streams = open_streams_until_refusal(visitor, &service.destination);
    assert!(streams.len() > 20, "{} streams", streams.len());
    assert!(!process.read_log().contains("Too many open files"));
    assert_echoes(&testnet.open_stream(service.server), b"message");
}

#[test]
fn refusal_of_one_visitor_ends_no_stream_of_an_offline_one() {
    let (testnet, server) = (
        Testnet::start(&["--relays=12", "--clients=3"]),
        start_echo_server(),
    );
    let [offline_visitor, host, greedy_visitor] = &testnet.manifest.clients[..] else {
        unreachable!("the network has three clients");
    };
    reload_config(host, "max_queue_memory = '16 MiB'", 0);
    let services = ["full", "other"].map(|name| serve_publicly(host, name, server));
    let streams = services.each_ref().map(|(_, destination)| {
        let stream = testnet.open_stream(destination);
        assert_echoes(&stream, b"message");
        stream
    });
    start_visitor_outage(offline_visitor, host);
    thread::sleep(RESUME_WINDOW + Duration::from_secs(1));

    assert!(open_streams_until_refusal(greedy_visitor, &services[0].1).len() > 8);
    send_signal(offline_visitor.pid, Signal::CONT);
    streams
        .iter()
        .for_each(|stream| assert_echoes(stream, b"message"));
}
