//! `finchway upgrade` replaces the program of an exit or endpoint, and breaks no stream.

mod faults;
mod package;
mod retained_state;

use std::{
    collections::HashSet,
    fs,
    io::{self, ErrorKind, Read, Write},
    net::{Shutdown, SocketAddr, TcpStream},
    process::Command,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

use finchway_testnet::up::ManifestEntry;

use crate::support::*;

/// An exit paces no loopback address, and only a paced socket has peeked bytes.
const SERVER_ADDRESS: &str = "192.0.2.1";
/// More than an application's socket takes, and less than the buffers of the whole path.
const REPLY_BYTES: usize = 200_000;

/// The first byte of a connection.
#[derive(Clone, Copy, Debug)]
#[repr(u8)]
enum Service {
    Echo,
    /// Sends the payload repeatedly, until the upgrades have ended.
    Download,
    /// Reads the repeated payload slowly, and answers its end with the byte count.
    SlowUpload,
    /// Sends a reply and a reset.
    Reset,
    /// Answers a request's number, which it must not have seen before.
    Request,
}

#[derive(Default)]
struct Server {
    have_upgrades_ended: AtomicBool,
    request_numbers: Mutex<HashSet<[u8; 8]>>,
    /// The downloads' lengths.
    sent_byte_counts: Mutex<Vec<usize>>,
    repeated_request_count: AtomicUsize,
}

/// Returns the byte count, if `stream` has the repeated payload and then an end of file.
fn read_payload(mut stream: &TcpStream, is_slow: impl Fn() -> bool) -> io::Result<usize> {
    let (mut buffer, mut offset) = (vec![0; 16 << 10], 0);
    loop {
        let expected = &PAYLOAD[offset % PAYLOAD.len()..];
        let length = buffer.len().min(expected.len());
        match stream.read(&mut buffer[..length])? {
            0 => return Ok(offset),
            count if buffer[..count] == expected[..count] => offset += count,
            _ => {
                return Err(io::Error::other(format!(
                    "a wrong byte after offset {offset}"
                )));
            }
        }
        if is_slow() {
            thread::sleep(Duration::from_millis(50));
        }
    }
}

impl Server {
    fn is_upgrading(&self) -> bool {
        !self.have_upgrades_ended.load(SeqCst)
    }

    fn write_payload(&self, mut stream: &TcpStream) -> io::Result<usize> {
        let chunks = PAYLOAD.chunks(8 << 10).cycle();
        let mut chunks = chunks.take_while(|_| self.is_upgrading());
        chunks.try_fold(0, |total, chunk| {
            stream.write_all(chunk).map(|()| total + chunk.len())
        })
    }

    fn serve_connection(&self, mut stream: TcpStream) -> io::Result<()> {
        let mut service = [0];
        stream.read_exact(&mut service)?;
        match service[0] {
            0 => drop(io::copy(&mut &stream, &mut &stream)?),
            1 => {
                let byte_count = self.write_payload(&stream)?;
                self.sent_byte_counts.lock().unwrap().push(byte_count);
            }
            2 => {
                let byte_count = read_payload(&stream, || self.is_upgrading())?;
                write!(stream, "{byte_count}")?;
            }
            3 => {
                stream.write_all(&PAYLOAD[..REPLY_BYTES])?;
                reset_after_delivery(stream);
            }
            _ => {
                let mut number = [0; 8];
                stream.read_exact(&mut number)?;
                if !self.request_numbers.lock().unwrap().insert(number) {
                    self.repeated_request_count.fetch_add(1, SeqCst);
                }
                stream.write_all(&number)?;
            }
        }
        Ok(())
    }
}

fn create_upgrade_command(node: &ManifestEntry) -> Command {
    let mut command = create_command(FINCHWAY);
    command.args(["upgrade", "--config"]).arg(&node.config);
    command
}

fn upgrade_node(node: &ManifestEntry) {
    assert_contains(&create_upgrade_command(node).read_text(), "has taken over");
}

/// Upgrades `node` under every kind of stream to `destination`, which leads to `server`.
fn upgrade_under_load(
    testnet: &Testnet,
    node: &ManifestEntry,
    (server, destination): (&Server, &str),
    upgrade_count: usize,
) {
    let open_stream = |service: Service| {
        let mut stream = testnet.open_stream(destination);
        stream.write_all(&[service as u8]).unwrap();
        stream
    };
    let (chat_count, request_count) = (AtomicUsize::new(0), AtomicUsize::new(0));
    let received_byte_counts = Mutex::new(Vec::new());
    let (chat_count, received_byte_counts) = (&chat_count, &received_byte_counts);
    thread::scope(|scope| {
        // A panic of this thread must end the others too.
        let _guard = scopeguard::guard((), |()| server.have_upgrades_ended.store(true, SeqCst));
        for message_length in [100, 100, 1 << 20] {
            let stream = open_stream(Service::Echo);
            scope.spawn(move || {
                let messages = PAYLOAD.chunks(message_length).cycle();
                for message in messages.take_while(|_| server.is_upgrading()) {
                    assert_echoes(&stream, message);
                    chat_count.fetch_add(1, SeqCst);
                }
            });
        }
        for (is_slow, is_half_closed) in
            [(false, false), (true, false), (false, true), (true, true)]
        {
            let stream = open_stream(Service::Download);
            if is_half_closed {
                stream.shutdown(Shutdown::Write).unwrap();
            }
            scope.spawn(move || {
                let byte_count = read_payload(&stream, || is_slow && server.is_upgrading());
                received_byte_counts
                    .lock()
                    .unwrap()
                    .push(byte_count.unwrap());
            });
        }
        let upload = open_stream(Service::SlowUpload);
        scope.spawn(move || {
            let byte_count = server.write_payload(&upload).unwrap();
            upload.shutdown(Shutdown::Write).unwrap();
            assert_eq!(io::read_to_string(upload).unwrap(), byte_count.to_string());
        });
        for _ in 0..3 {
            scope.spawn(|| {
                while server.is_upgrading() {
                    let number = (request_count.fetch_add(1, SeqCst) as u64).to_be_bytes();
                    let mut stream = open_stream(Service::Request);
                    stream.write_all(&number).unwrap();
                    assert_eq!(read_until_end(stream), (number.to_vec(), Ok(())));
                    thread::sleep(Duration::from_millis(10));
                }
            });
        }
        for index in 0..upgrade_count {
            let unread_stream = open_stream(Service::Reset);
            let previous_count = chat_count.load(SeqCst);
            wait_until("chat continues", || {
                chat_count.load(SeqCst) > previous_count
            });
            edit_config(node, &format!("worker_threads = {}", 1 + index % 3));
            upgrade_node(node);
            let (bytes, end) = read_until_end(unread_stream);
            assert_eq!(
                (bytes.len(), end),
                (REPLY_BYTES, Err(ErrorKind::ConnectionReset))
            );
            assert!(bytes == PAYLOAD[..REPLY_BYTES]);
        }
    });
    let [sent, received] = [&server.sent_byte_counts, received_byte_counts].map(|counts| {
        let mut counts = counts.lock().unwrap().clone();
        counts.sort_unstable();
        counts
    });
    assert_eq!(sent, received);
    assert_eq!(server.repeated_request_count.load(SeqCst), 0);
    assert_eq!(fetch_status(node)["pid"], node.pid);
    assert_eq!(read_log(node).matches("took over").count(), upgrade_count);
}

fn start_server(ip_address: &str) -> (Arc<Server>, SocketAddr) {
    let server = Arc::new(Server::default());
    let handler = server.clone();
    let address = start_tcp_server_on(ip_address, move |stream| {
        // The application checks the result.
        let _ = handler.serve_connection(stream);
    });
    (server, address)
}

fn upgrade_exit_under_load(upgrade_count: usize) {
    run_in_namespaces_within(10 * TIMEOUT, || {
        run_script(&format!("ip address add {SERVER_ADDRESS}/32 dev lo"));
        let (server, address) = start_server(SERVER_ADDRESS);
        let testnet = Testnet::start(&["--relays=3", "--bandwidth-rate=50 Mbit/s"]);
        let exit = testnet.get_node("exit0");
        reload_config(exit, &format!("exit_policy = ['accept {address}']"), 0);
        wait_until("the client's directory has the new exit policy", || {
            let mut stream = testnet.connect_to_proxy();
            write!(stream, "CONNECT {address} HTTP/1.1\r\n\r\n").unwrap();
            read_http_head(&stream).unwrap().contains(" 200 ")
        });
        upgrade_under_load(
            &testnet,
            exit,
            (&server, &address.to_string()),
            upgrade_count,
        );
    });
}

fn upgrade_endpoint_under_load(upgrade_count: usize) {
    let (server, address) = start_server("127.0.0.1");
    let endpoint_option = format!("--endpoint=service={address}");
    let testnet = Testnet::start(&["--relays=3", "--bandwidth-rate=50 Mbit/s", &endpoint_option]);
    let endpoint = &testnet.manifest.endpoints[0];
    upgrade_under_load(
        &testnet,
        endpoint,
        (&server, "service.finch:1"),
        upgrade_count,
    );
}

#[test]
fn upgrades_of_an_exit_break_no_stream() {
    upgrade_exit_under_load(5);
}

#[test]
fn upgrades_of_an_endpoint_break_no_stream() {
    upgrade_endpoint_under_load(5);
}

#[test]
#[ignore = "takes a minute"]
fn fifty_upgrades_of_an_exit_break_no_stream() {
    upgrade_exit_under_load(50);
}

#[test]
#[ignore = "takes a minute"]
fn fifty_upgrades_of_an_endpoint_break_no_stream() {
    upgrade_endpoint_under_load(50);
}

#[test]
fn upgrade_of_a_guard_or_middle_only_moves_streams() {
    let testnet = Testnet::start_minimal();
    let stream = testnet.open_stream(start_echo_server());
    for name in ["guard0", "middle0"] {
        upgrade_node(testnet.get_node(name));
        assert_echoes(&stream, b"still open");
    }
}

#[test]
fn rejected_upgrade_leaves_the_old_program_running() {
    let testnet = Testnet::start_minimal();
    let (exit, stream) = (
        testnet.get_node("exit0"),
        testnet.open_stream(start_echo_server()),
    );
    for (binary, expected_message) in [
        ("/bin/true", "no finchway that accepts"),
        ("/bin/false", "no finchway that accepts"),
        ("/etc/passwd", "cannot take over"),
        ("/missing", "cannot open"),
    ] {
        let message = create_upgrade_command(exit)
            .args(["--binary", binary])
            .read_error(1);
        assert_contains(&message, expected_message);
    }
    let config = fs::read(&exit.config).unwrap();
    for (changes, expected_message) in [
        ("bandwidth_rate = 50", "bandwidth_rate"),
        (
            "listen = '127.0.0.1:1'",
            "listen: changing this key requires a restart",
        ),
    ] {
        edit_config(exit, changes);
        assert_contains(
            &create_upgrade_command(exit).read_error(1),
            expected_message,
        );
        fs::write(&exit.config, &config).unwrap();
    }
    let client = testnet.get_node("client0");
    assert_contains(
        &create_upgrade_command(client).read_error(1),
        "restart a client instead",
    );
    let arguments = ["check-handover", "0", "relay", "relay.toml", "{}"];
    assert_contains(
        &create_command(FINCHWAY).args(arguments).read_error(1),
        "not 0",
    );
    assert_echoes(&stream, b"still open");
    assert!(!read_log(exit).contains("took over"));
}

#[test]
fn restored_stream_still_ends_with_its_clients_authorization() {
    let testnet = Testnet::start_with_endpoint(start_echo_server());
    let endpoint = &testnet.manifest.endpoints[0];
    let (client, other) = (testnet.get_node("client0").identity, endpoint.identity);
    reload_config(endpoint, &format!("authorized_clients = ['{client}']"), 0);
    let stream = testnet.open_stream("service.finch:1");
    for _ in 0..2 {
        upgrade_node(endpoint);
        assert_echoes(&stream, b"still open");
    }
    edit_config(endpoint, &format!("authorized_clients = ['{other}']"));
    upgrade_node(endpoint);
    assert_eq!(read_until_end(stream).1, Err(ErrorKind::ConnectionReset));
}
