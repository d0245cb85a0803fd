//! The real `finchway window-helper`, paused or killed after each system call on a server's socket.

use std::{
    fs::File,
    io::{ErrorKind, IoSlice, Write},
    net::{Shutdown, TcpListener, TcpStream},
    os::{
        fd::{AsFd, OwnedFd, RawFd},
        unix::net::UnixListener,
    },
    process::Command,
    sync::mpsc,
    thread,
    time::Duration,
};

use finchway_testnet::up::ManifestEntry;
use finchway_transport::{
    Socket, SocketOption,
    tcp_info::read_tcp_info,
    window_restoration::{HELPER_PATH, WindowPrivilege, WindowRestorer},
};
use rustix::{process::Signal, thread::move_into_link_name_space};
use socket2::{Domain, Type};
use tempfile::TempDir;

use crate::support::*;

const WINDOW_BYTES: usize = 2048;
const RESTORED_BYTES: usize = 18_000;
/// Exceeds the window of a new connection, so that the helper must change that.
const RAISED_BYTES: usize = 100_000;
const REPLY: &[u8] = b"a reply that the server has pushed";

/// The `strace` filters for the start of repair mode, the read and the write of the window, and the
/// end of the mode.
const SYSTEM_CALLS: [&str; 4] = [
    "setsockopt:when=1",
    "getsockopt:when=1",
    "setsockopt:when=2",
    "setsockopt:when=3",
];

/// An exit's restorer, and the Unix socket that systemd would keep across the helper's restarts.
struct Fixture {
    restorer: WindowRestorer,
    returned_descriptors: mpsc::Receiver<RawFd>,
    listener: UnixListener,
    _directory: TempDir,
}

struct Connection {
    socket: Socket,
    inode: u64,
    server: TcpStream,
}

impl Fixture {
    fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let path = directory.path().join("helper");
        let listener = UnixListener::bind(&path).unwrap();
        let (sender, returned_descriptors) = mpsc::channel();
        let report_return = move |descriptor| _ = sender.send(descriptor);
        Self {
            restorer: WindowRestorer::start(WindowPrivilege::Helper(path), report_return).unwrap(),
            returned_descriptors,
            listener,
            _directory: directory,
        }
    }

    fn connect_server(&self) -> Connection {
        self.connect_listener(&TcpListener::bind("127.0.0.1:0").unwrap())
    }

    fn connect_listener(&self, listener: &TcpListener) -> Connection {
        self.accept_connection(
            TcpStream::connect(listener.local_addr().unwrap()).unwrap(),
            listener,
        )
    }

    fn accept_connection(&self, socket: TcpStream, listener: &TcpListener) -> Connection {
        socket.set_nonblocking(true).unwrap();
        socket.set_nodelay(true).unwrap();
        Connection {
            inode: rustix::fs::fstat(&socket).unwrap().st_ino,
            socket: self.restorer.wrap_socket(socket),
            server: set_timeouts(listener.accept().unwrap().0),
        }
    }

    fn start_helper(&self, mut command: Command) -> BackgroundProcess {
        let listener = OwnedFd::from(self.listener.try_clone().unwrap());
        BackgroundProcess::spawn(command.arg("window-helper").stdin(listener))
    }

    /// Returns a helper that SIGSTOP has paused after `system_call` on the socket of `connection`.
    fn pause_helper_within_call(
        &self,
        connection: &Connection,
        system_call: &str,
    ) -> BackgroundProcess {
        let mut command = Command::new("strace");
        command
            .args(["-D", "-qq", "-P", &format!("socket:[{}]", connection.inode)])
            .args([&format!("--inject={system_call}:signal=STOP"), FINCHWAY]);
        let helper = self.start_helper(command);
        wait_until("the helper is paused", || {
            // On a busy host, a call may time out before the helper has the socket.
            connection.socket.start_window_restoration(RAISED_BYTES);
            helper.read_log().contains("stopped by SIGSTOP")
        });
        self.returned_descriptors.try_iter().for_each(drop);
        helper
    }

    fn wait_for_return(&self, descriptor: RawFd) {
        while self.returned_descriptors.recv_timeout(TIMEOUT).unwrap() != descriptor {}
    }

    fn wait_for_error(&self, expected: &str) {
        wait_until(expected, || {
            (self.restorer.get_status().error).is_some_and(|error| error.contains(expected))
        });
    }
}

/// Runs `test` for each system call and fault. Its second argument lets the paused helper continue, or
/// kills and restarts it, and returns once the restoration has ended.
fn run_for_each_fault(test: impl Fn(Connection, &dyn Fn())) {
    run_in_namespaces(|| {
        for system_call in SYSTEM_CALLS {
            for signal in [Signal::CONT, Signal::KILL] {
                println!("{signal:?} after {system_call}");
                let fixture = Fixture::new();
                let connection = fixture.connect_server();
                let descriptor = connection.socket.get_descriptor();
                let helper = fixture.pause_helper_within_call(&connection, system_call);
                test(connection, &|| {
                    send_signal(helper.get_pid(), signal);
                    let _successor = (signal == Signal::KILL).then(|| {
                        wait_until("the helper exits", || !is_running(helper.get_pid()));
                        fixture.start_helper(Command::new(FINCHWAY))
                    });
                    fixture.wait_for_return(descriptor);
                });
            }
        }
    });
}

fn read_available_bytes(socket: &Socket) -> Result<Vec<u8>, ErrorKind> {
    let mut buffer = [0; 100];
    let length = socket.read(&mut buffer).map_err(|error| error.kind())?;
    Ok(buffer[..length].to_vec())
}

fn write_bytes(socket: &Socket, bytes: &[u8]) -> Result<usize, ErrorKind> {
    (socket.write(&[IoSlice::new(bytes)])).map_err(|error| error.kind())
}

/// Returns listeners for IPv4 and IPv6 in another network namespace, on a port that needs a privilege.
fn bind_remote_listeners() -> [TcpListener; 2] {
    run_script(
        "mount -t tmpfs tmpfs /run; ip netns add server
         ip link add near up type veth peer far netns server; ip -n server link set far up
         ip address add 192.0.2.1/24 dev near; ip address add 2001:db8::1/64 dev near nodad
         ip -n server address add 192.0.2.2/24 dev far
         ip -n server address add 2001:db8::2/64 dev far nodad",
    );
    let bind_listeners = || {
        let namespace = File::open("/run/netns/server").unwrap();
        move_into_link_name_space(namespace.as_fd(), None).unwrap();
        ["192.0.2.2:443", "[2001:db8::2]:443"].map(|address| TcpListener::bind(address).unwrap())
    };
    thread::spawn(bind_listeners).join().unwrap()
}

fn read_window(server: &TcpStream) -> usize {
    read_tcp_info(server).unwrap().peer_window_bytes
}

/// Connects with a small buffer, and then enlarges it, which the server does not learn.
fn connect_with_narrow_window(fixture: &Fixture, listener: &TcpListener) -> Connection {
    let address = listener.local_addr().unwrap();
    let socket = socket2::Socket::new(Domain::for_address(address), Type::STREAM, None).unwrap();
    socket.set_recv_buffer_size(WINDOW_BYTES).unwrap();
    socket.connect(&address.into()).unwrap();
    let connection = fixture.accept_connection(socket.into(), listener);
    (connection
        .socket
        .set_option(SocketOption::ReceiveBufferSize(RESTORED_BYTES)))
    .unwrap();
    assert!(read_window(&connection.server) <= 2 * WINDOW_BYTES);
    connection
}

#[test]
fn silent_server_sees_the_window_that_the_helper_has_restored() {
    run_in_namespaces(|| {
        let fixture = Fixture::new();
        let _helper = fixture.start_helper(Command::new(FINCHWAY));
        let _own_listener = TcpListener::bind("[::]:443").unwrap();
        for listener in bind_remote_listeners() {
            let connection = connect_with_narrow_window(&fixture, &listener);
            let Connection {
                socket, mut server, ..
            } = connection;
            wait_until("the window is restored", || {
                read_window(&server) >= RESTORED_BYTES || {
                    socket.start_window_restoration(RESTORED_BYTES);
                    false
                }
            });
            wait_until("the socket is back", || !socket.is_changing_window());
            assert_eq!(write_bytes(&socket, b"request"), Ok(7));
            drop(socket);
            server.shutdown(Shutdown::Write).unwrap();
            assert_eq!(read_until_end(&mut server), (b"request".to_vec(), Ok(())));
        }
        assert!(fixture.restorer.get_status().restoration_count >= 2);
    });
}

#[test]
fn firewall_that_drops_a_restoration_ends_the_privilege() {
    run_in_namespaces(|| {
        let fixture = Fixture::new();
        let _helper = fixture.start_helper(Command::new(FINCHWAY));
        let connection = connect_with_narrow_window(&fixture, &bind_remote_listeners()[0]);
        run_script(
            "nft 'table inet host { chain input { type filter hook input priority 0; iif lo drop; }; }'",
        );
        let socket = connection.socket;
        wait_until("the status names the firewall", || {
            socket.start_window_restoration(RESTORED_BYTES);
            (fixture.restorer.get_status().error).is_some_and(|error| error.contains("firewall"))
        });
        wait_until("the socket is back", || !socket.is_changing_window());
        assert!(!socket.can_restore_window());
    });
}

#[test]
fn fault_of_the_helper_loses_no_byte_and_no_end_of_file() {
    run_for_each_fault(|connection, end_fault| {
        let (socket, mut server) = (connection.socket, connection.server);
        server.write_all(REPLY).unwrap();
        server.shutdown(Shutdown::Write).unwrap();
        assert_eq!(read_available_bytes(&socket), Err(ErrorKind::WouldBlock));
        assert_eq!(write_bytes(&socket, b"early"), Err(ErrorKind::WouldBlock));
        end_fault();
        assert_eq!(read_available_bytes(&socket), Ok(REPLY.to_vec()));
        assert_eq!(read_available_bytes(&socket), Ok(Vec::new()));
        assert_eq!(write_bytes(&socket, b"request"), Ok(7));
        drop(socket);
        assert_eq!(read_until_end(server), (b"request".to_vec(), Ok(())));
    });
}

#[test]
fn reset_of_a_stream_reaches_its_server_after_a_fault_of_the_helper() {
    run_for_each_fault(|connection, end_fault| {
        let (socket, server) = (connection.socket, connection.server);
        socket.set_option(SocketOption::ResetOnClose(true)).unwrap();
        drop(socket);
        end_fault();
        assert_eq!(read_until_end(server).1, Err(ErrorKind::ConnectionReset));
    });
}

#[test]
fn data_before_a_servers_reset_outlasts_a_fault_of_the_helper() {
    run_for_each_fault(|connection, end_fault| {
        let (socket, mut server) = (connection.socket, connection.server);
        server.write_all(REPLY).unwrap();
        reset_after_delivery(server);
        wait_until("the reset arrives", || socket.get_peer_address().is_none());
        assert!(socket.is_connected());
        end_fault();
        assert!(!socket.is_connected());
        assert_eq!(read_available_bytes(&socket), Ok(REPLY.to_vec()));
        let reset = read_available_bytes(&socket);
        assert_eq!(reset, Err(ErrorKind::ConnectionReset));
    });
}

#[test]
fn paused_or_dead_helper_holds_up_only_the_socket_of_its_call() {
    run_in_namespaces(|| {
        let fixture = Fixture::new();
        let [first, second] = [(); 2].map(|()| fixture.connect_server());
        let helper = fixture.pause_helper_within_call(&first, SYSTEM_CALLS[0]);
        second.socket.start_window_restoration(RAISED_BYTES);
        wait_until("the second socket is back", || {
            !second.socket.is_changing_window()
        });
        fixture.wait_for_error("no answer within 50ms");
        drop(helper);
        thread::sleep(Duration::from_millis(300));
        assert!(first.socket.is_changing_window());
        assert!(!second.socket.start_window_restoration(RAISED_BYTES));
        assert_eq!(write_bytes(&second.socket, b"request"), Ok(7));

        let _successor = fixture.start_helper(Command::new(FINCHWAY));
        wait_until("both windows can be restored", || {
            first.socket.can_restore_window() && second.socket.can_restore_window()
        });
        assert!(!first.socket.has_changed_window());
    });
}

#[test]
fn helper_that_is_paused_between_calls_gets_no_socket() {
    run_in_namespaces(|| {
        let fixture = Fixture::new();
        let socket = fixture.connect_server().socket;
        let helper = fixture.start_helper(Command::new(FINCHWAY));
        wait_until("the helper answers", || socket.can_restore_window());
        send_signal(helper.get_pid(), Signal::STOP);
        wait_until("the helper is paused", || {
            let status = std::fs::read_to_string(format!("/proc/{}/status", helper.get_pid()));
            status.unwrap().contains("(stopped)")
        });
        socket.start_window_restoration(RAISED_BYTES);
        wait_until("the socket is back", || !socket.is_changing_window());
    });
}

#[test]
fn helper_without_the_capability_reports_the_kernels_error() {
    let fixture = Fixture::new();
    let _helper = fixture.start_helper(create_unprivileged_command());
    fixture.wait_for_error("Operation not permitted");
    assert!(!fixture.connect_server().socket.can_restore_window());
}

#[test]
fn status_shows_whether_an_exit_can_restore_windows() {
    run_in_namespaces(|| {
        run_script("mount -t tmpfs tmpfs /run");
        let testnet = Testnet::start_minimal();
        let exit = testnet.get_node("exit0");
        let read_status = |node: &ManifestEntry| create_status_command(&node.config).read_text();
        let wait_for_row = |text: &str| wait_until(text, || read_status(exit).contains(text));
        wait_for_row("unavailable, so streams that wake together wait longer");
        assert!(!read_status(testnet.get_node("guard0")).contains("Window restoration"));

        let listener = OwnedFd::from(UnixListener::bind(HELPER_PATH).unwrap());
        let helper =
            BackgroundProcess::spawn(Command::new(FINCHWAY).arg("window-helper").stdin(listener));
        wait_for_row("by the helper");
        drop(helper);
        wait_for_row("unavailable");

        let _exit = restart_under(&[], "relay", exit);
        wait_for_row("with this process's CAP_NET_ADMIN");
    });
}

#[test]
fn helper_without_a_listener_names_the_cause() {
    let error = create_command(FINCHWAY).arg("window-helper").read_error(1);
    assert_contains(&error, "must be a listening Unix socket");
}
