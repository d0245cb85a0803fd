//! `finchway connect` keeps TCP's half-close, and never turns a reset into an end of file.

use std::{
    io::{self, Read, Write},
    net::Shutdown,
    os::fd::OwnedFd,
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use socket2::{Domain, Socket, Type};

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    fd::AsFd,
};

use crate::support::*;

struct Connection {
    process: Child,
    /// The peer of the process's standard input and output.
    application: Socket,
    destination: Socket,
}

fn open_connection(testnet: &Testnet) -> Connection {
    let mut connection = open_connection_without_input(testnet);
    connection.application.write_all(b"x").unwrap();
    connection.destination.read_exact(&mut [0]).unwrap();
    connection
}

fn open_connection_without_input(testnet: &Testnet) -> Connection {
    let (server, receiver) = start_accepting_server();
    let (application, standard_io) = Socket::pair(Domain::UNIX, Type::STREAM, None).unwrap();
    // As rsync leaves the descriptors of its remote shell.
    standard_io.set_nonblocking(true).unwrap();
    let standard_io = OwnedFd::from(standard_io);
    let mut command = testnet.create_connect_command("127.0.0.1", server.port());
    command
        .stdin(standard_io.try_clone().unwrap())
        .stdout(standard_io);
    let process = command.stderr(Stdio::null()).spawn().unwrap();

    let destination = Socket::from(receiver.recv_timeout(TIMEOUT).unwrap());
    for socket in [&application, &destination] {
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        socket.set_write_timeout(Some(TIMEOUT)).unwrap();
    }
    Connection {
        process,
        application,
        destination,
    }
}

fn read_all(mut socket: &Socket) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    socket.read_to_end(&mut bytes).map(|_| bytes)
}

fn assert_transfers_and_closes(mut sender: &Socket, receiver: &Socket) {
    thread::scope(|scope| {
        scope.spawn(|| {
            sender
                .write_all(&PAYLOAD)
                .and_then(|()| sender.shutdown(Shutdown::Write))
        });
        assert_is_payload(&read_all(receiver).unwrap());
    });
}

#[test]
fn either_direction_continues_after_the_other_has_closed() {
    let testnet = Testnet::start_minimal();
    for first_index in 0..2 {
        let mut connection = open_connection(&testnet);
        let ends = [&connection.application, &connection.destination];
        assert_transfers_and_closes(ends[first_index], ends[1 - first_index]);
        assert_transfers_and_closes(ends[1 - first_index], ends[first_index]);
        assert_eq!(connection.process.wait().unwrap().code(), Some(0));
    }
}

#[test]
fn reset_by_the_destination_is_exit_status_1() {
    let testnet = Testnet::start_minimal();
    let mut connection = open_connection(&testnet);
    connection
        .destination
        .set_linger(Some(Duration::ZERO))
        .unwrap();
    drop(connection.destination);
    assert_eq!(connection.process.wait().unwrap().code(), Some(1));
}

#[test]
fn terminated_upload_resets_the_destination() {
    let testnet = Testnet::start_minimal();
    let mut connection = open_connection(&testnet);
    send_signal(connection.process.id(), rustix::process::Signal::TERM);
    connection.process.wait().unwrap();
    assert_eq!(
        read_all(&connection.destination).unwrap_err().kind(),
        io::ErrorKind::ConnectionReset
    );
}

#[test]
fn failed_open_names_the_cause() {
    let testnet = Testnet::start_minimal();
    let closed_port = ReservedPort::reserve().unwrap();
    for (host, expected_cause) in [
        ("127.0.0.1", "connection refused"),
        ("unknown.finch", "host not found"),
    ] {
        assert_contains(
            &testnet
                .create_connect_command(host, closed_port.address.port())
                .read_error(1),
            expected_cause,
        );
    }
}

#[test]
fn exit_status_0_waits_until_the_upload_has_arrived() {
    /// More than the destination's socket takes, and less than the buffers on the way.
    const UPLOAD_LENGTH: usize = 400_000;

    let testnet = Testnet::start_minimal();
    for is_reset in [false, true] {
        let mut connection = open_connection(&testnet);
        connection.destination.shutdown(Shutdown::Write).unwrap();
        let upload = &PAYLOAD[..UPLOAD_LENGTH];
        connection.application.write_all(upload).unwrap();
        connection.application.shutdown(Shutdown::Write).unwrap();
        // Only gives a faulty command time to exit.
        thread::sleep(Duration::from_secs(1));
        if !is_reset {
            assert!(read_all(&connection.destination).unwrap() == upload);
        }
        // With unread bytes, this is a reset.
        drop(connection.destination);
        let status = connection.process.wait().unwrap();
        assert_eq!(status.code(), Some(is_reset.into()));
    }
}

#[test]
fn shared_standard_output_stays_usable() {
    let (server, testnet) = (start_echo_server(), Testnet::start_minimal());
    let (proxy, port) = (testnet.get_proxy_address(), server.port());
    let connect = format!("'{FINCHWAY}' connect --socks {proxy} 127.0.0.1 {port}");
    // In the second script, the socket is standard input too.
    for (first_command, input) in [
        (format!("echo 1 | {connect}"), ""),
        (connect.clone(), "1\n"),
    ] {
        let (mut parent, child) = Socket::pair(Domain::UNIX, Type::STREAM, None).unwrap();
        parent.write_all(input.as_bytes()).unwrap();
        parent.shutdown(Shutdown::Write).unwrap();
        let child = OwnedFd::from(child);
        create_command("sh")
            .args([
                "-ec",
                &format!("{first_command}; echo 2 | {connect}; echo 3"),
            ])
            .stdin(child.try_clone().unwrap())
            .stdout(child)
            .read_output();
        assert_eq!(read_all(&parent).unwrap(), b"1\n2\n3\n");
    }
}

#[test]
fn program_that_reads_after_its_upload_gets_the_data_before_a_reset() {
    let testnet = Testnet::start_minimal();
    let mut connection = open_connection(&testnet);
    // More than standard output takes.
    let reply = &PAYLOAD[..400_000];
    connection.destination.write_all(reply).unwrap();
    reset_after_delivery(connection.destination.into());
    // The write fails if the command exits first.
    let result = connection.application.write_all(&PAYLOAD);
    assert_ne!(
        result.map_err(|error| error.kind()),
        Err(io::ErrorKind::WouldBlock)
    );
    assert!(read_until_end(&connection.application).0 == reply);
    assert_eq!(connection.process.wait().unwrap().code(), Some(1));
}

#[test]
fn upload_of_a_program_that_has_left_arrives_although_the_destination_replies() {
    let ((server, connections), testnet) = (start_accepting_server(), Testnet::start_minimal());
    let mut command = testnet.create_connect_command("127.0.0.1", server.port());
    let (stdin, mut input) = std::io::pipe().unwrap();
    let (output, stdout) = std::io::pipe().unwrap();
    command
        .stdin(stdin.try_clone().unwrap())
        .stdout(stdout.try_clone().unwrap())
        .stderr(Stdio::null());
    let mut process = command.spawn().unwrap();
    let mut destination = connections.recv_timeout(TIMEOUT).unwrap();
    // Fills every buffer on the way.
    rustix::io::ioctl_fionbio(&input, true).unwrap();
    let mut length = 0;
    for _ in 0..20 {
        while let Ok(byte_count @ 1..) = input.write(&PAYLOAD[length..]) {
            length += byte_count;
        }
        thread::sleep(Duration::from_millis(50));
    }
    drop((input, output));
    // A child that another test is spawning holds copies of both ends until its `exec`.
    for end in [stdin.as_fd(), stdout.as_fd()] {
        wait_until("the pipe's other end is closed", || {
            let mut descriptors = [PollFd::new(&end, PollFlags::empty())];
            poll(&mut descriptors, Some(&Timespec::default())) == Ok(1)
        });
    }
    destination.write_all(b"reply").unwrap();
    thread::sleep(Duration::from_millis(500));
    assert!(read_until_end(&destination).0 == PAYLOAD[..length]);
    assert_eq!(process.wait().unwrap().code(), Some(1));
}

#[test]
fn failure_after_the_end_of_the_output_is_exit_status_1_without_any_input() {
    for killed_node in [None, Some("exit0"), Some("client0")] {
        let testnet = Testnet::start_minimal();
        let mut connection = open_connection_without_input(&testnet);
        connection.destination.shutdown(Shutdown::Write).unwrap();
        assert_eq!(read_all(&connection.application).unwrap(), b"");
        if let Some(name) = killed_node {
            kill_node(testnet.get_node(name));
        }
        // A failure is reported without waiting for the input.
        if killed_node.is_none() {
            connection.application.shutdown(Shutdown::Write).unwrap();
        }
        assert_eq!(
            connection.process.wait().unwrap().code(),
            Some(killed_node.is_some().into()),
            "{killed_node:?}"
        );
    }
}

#[test]
fn tcp_socket_on_standard_output_ends_as_the_stream_does_after_all_data() {
    let ((server, connections), testnet) = (start_accepting_server(), Testnet::start_minimal());
    let (proxy, port) = (testnet.get_proxy_address(), server.port());
    let connect = format!("'{FINCHWAY}' connect --socks {proxy} 127.0.0.1 {port}");
    // More than the application's socket takes.
    let reply = &PAYLOAD[..400_000];
    let reset = Err(io::ErrorKind::ConnectionReset);
    for (script, is_reset, suffix, expected_end) in [
        (format!("exec {connect}"), true, "", reset),
        (format!("exec {connect}"), false, "", Ok(())),
        (format!("{connect} && echo done"), false, "done\n", Ok(())),
        (format!(": | {connect} || echo failed"), true, "", reset),
        (
            format!(": | {connect} && echo done"),
            false,
            "done\n",
            Ok(()),
        ),
    ] {
        let application = std::net::TcpStream::connect(server).unwrap();
        application.set_read_timeout(Some(TIMEOUT)).unwrap();
        application.shutdown(Shutdown::Write).unwrap();
        let standard_io = OwnedFd::from(connections.recv_timeout(TIMEOUT).unwrap());
        let mut process = create_command("sh")
            .args(["-c", &script])
            .stdin(standard_io.try_clone().unwrap())
            .stdout(standard_io)
            .stderr(Stdio::null())
            .spawn()
            .unwrap();
        let mut destination = connections.recv_timeout(TIMEOUT).unwrap();
        destination.write_all(reply).unwrap();
        if is_reset {
            reset_after_delivery(destination);
        } else {
            drop(destination);
        }
        // Only gives a faulty command time to discard data.
        thread::sleep(Duration::from_millis(500));
        let (received, end) = read_until_end(&application);
        assert_eq!(end, expected_end, "{script}");
        assert!(received == [reply, suffix.as_bytes()].concat(), "{script}");
        process.wait().unwrap();
    }
}

#[test]
fn reset_of_standard_input_reaches_the_destination_although_a_write_has_taken_it() {
    let ((server, connections), testnet) = (start_accepting_server(), Testnet::start_minimal());
    let mut application = std::net::TcpStream::connect(server).unwrap();
    let standard_io = connections.recv_timeout(TIMEOUT).unwrap();
    let clone_descriptor = || OwnedFd::from(standard_io.try_clone().unwrap());
    let mut command = testnet.create_connect_command("127.0.0.1", server.port());
    command.stdin(clone_descriptor()).stdout(clone_descriptor());
    let mut process = command.stderr(Stdio::null()).spawn().unwrap();
    let mut destination = connections.recv_timeout(TIMEOUT).unwrap();
    // Fills every buffer on the way, so that the upload is blocked in a write.
    application
        .set_write_timeout(Some(Duration::from_secs(1)))
        .unwrap();
    while application.write(&PAYLOAD[..1 << 16]).is_ok() {}
    Socket::from(application)
        .set_linger(Some(Duration::ZERO))
        .unwrap();
    wait_until("the reset has arrived", || standard_io.peer_addr().is_err());
    destination.write_all(b"reply").unwrap();
    wait_until("the command has taken the error", || {
        let mut descriptors = [PollFd::new(&standard_io, PollFlags::empty())];
        poll(&mut descriptors, Some(&Timespec::default())).unwrap();
        !descriptors[0].revents().contains(PollFlags::ERR)
    });
    assert_eq!(
        read_until_end(&destination).1,
        Err(io::ErrorKind::ConnectionReset)
    );
    assert_eq!(process.wait().unwrap().code(), Some(1));
}

#[test]
fn failed_open_keeps_the_later_output_of_a_script_to_its_tcp_socket() {
    let ((server, connections), testnet) = (start_accepting_server(), Testnet::start_minimal());
    let closed_port = ReservedPort::reserve().unwrap();
    let (proxy, port) = (testnet.get_proxy_address(), closed_port.address.port());
    // Unlike dash, bash redirects only in the child.
    let script = format!(
        "exec 3>&1 >/dev/null; '{FINCHWAY}' connect --socks {proxy} 127.0.0.1 {port} >&3 || echo failed >&3"
    );
    create_command("bash")
        .args(["-c", &script])
        .stdout(OwnedFd::from(std::net::TcpStream::connect(server).unwrap()))
        .read_output();
    let receiver = connections.recv_timeout(TIMEOUT).unwrap();
    assert_eq!(read_until_end(&receiver), (b"failed\n".into(), Ok(())));
}

#[test]
fn complete_exchange_is_exit_status_0_although_the_client_stops_before_it_is_read() {
    let ((server, connections), testnet) = (start_accepting_server(), Testnet::start_minimal());
    let (mut application, mut standard_io) =
        Socket::pair(Domain::UNIX, Type::STREAM, None).unwrap();
    // A full standard output blocks the command's first write.
    standard_io.set_nonblocking(true).unwrap();
    while standard_io.write(&[0; 4096]).is_ok() {}
    application.write_all(b"request").unwrap();
    application.shutdown(Shutdown::Write).unwrap();
    let standard_io = OwnedFd::from(standard_io);
    let mut process = testnet
        .create_connect_command("127.0.0.1", server.port())
        .stdin(standard_io.try_clone().unwrap())
        .stdout(standard_io)
        .spawn()
        .unwrap();
    let mut destination = connections.recv_timeout(TIMEOUT).unwrap();
    assert_eq!(read_until_end(&destination), (b"request".into(), Ok(())));
    let filter = format!("sport = :{}", testnet.get_proxy_address().port());
    let count_sockets = || {
        let output = run_script(&format!(
            "ss -Htn state established state close-wait '{filter}'"
        ));
        String::from_utf8(output).unwrap().lines().count()
    };
    wait_until("the command asks for the outcome", || count_sockets() == 2);
    destination.write_all(b"reply").unwrap();
    drop(destination);
    wait_until("the client has answered", || count_sockets() == 0);
    kill_node(testnet.get_node("client0"));
    assert!(read_all(&application).unwrap().ends_with(b"reply"));
    assert_eq!(process.wait().unwrap().code(), Some(0));
}

#[test]
fn reset_reaches_a_tcp_socket_that_the_parent_keeps_open() {
    let ((server, connections), testnet) = (start_accepting_server(), Testnet::start_minimal());
    for is_also_input_and_error in [false, true] {
        let application = std::net::TcpStream::connect(server).unwrap();
        application.set_read_timeout(Some(TIMEOUT)).unwrap();
        let standard_io = connections.recv_timeout(TIMEOUT).unwrap();
        let clone_descriptor = || OwnedFd::from(standard_io.try_clone().unwrap());
        let mut command = testnet.create_connect_command("127.0.0.1", server.port());
        command.stdin(Stdio::null()).stderr(Stdio::null());
        if is_also_input_and_error {
            command.stdin(clone_descriptor()).stderr(clone_descriptor());
        }
        let mut process = command.stdout(clone_descriptor()).spawn().unwrap();
        let mut destination = connections.recv_timeout(TIMEOUT).unwrap();
        destination.write_all(b"part").unwrap();
        reset_after_delivery(destination);
        assert_eq!(process.wait().unwrap().code(), Some(1));
        // Some supervisors do this before they close their copy.
        let _ = standard_io.shutdown(Shutdown::Write);
        let expected = (b"part".into(), Err(io::ErrorKind::ConnectionReset));
        assert_eq!(read_until_end(&application), expected);
    }
}

#[test]
fn timeout_of_standard_input_resets_the_destination_although_a_write_has_consumed_it() {
    let ((server, connections), testnet) = (start_accepting_server(), Testnet::start_minimal());
    let application = std::net::TcpStream::connect(server).unwrap();
    let standard_io = Socket::from(connections.recv_timeout(TIMEOUT).unwrap());
    let clone_descriptor = || OwnedFd::from(standard_io.try_clone().unwrap());
    let mut command = testnet.create_connect_command("127.0.0.1", server.port());
    command.stdin(clone_descriptor()).stdout(clone_descriptor());
    let mut process = command.stderr(Stdio::null()).spawn().unwrap();
    let destination = connections.recv_timeout(TIMEOUT).unwrap();
    let stall_timeout = Some(Duration::from_secs(1));
    // A zero window that lasts this long ends the connection with ETIMEDOUT.
    standard_io.set_tcp_user_timeout(stall_timeout).unwrap();
    // Blocks the command's upload in a write, and then its download.
    standard_io.set_send_buffer_size(4096).unwrap();
    application.set_write_timeout(stall_timeout).unwrap();
    while (&application).write(&PAYLOAD[..1 << 16]).is_ok() {}
    destination.set_write_timeout(Some(TIMEOUT)).unwrap();
    let write_result = (&destination)
        .write_all(&PAYLOAD[..1 << 20])
        .map_err(|error| error.kind());
    wait_until("the socket has timed out", || {
        standard_io.peer_addr().is_err()
    });
    // After a stall of the host, the last write may have consumed the reset.
    let results = [write_result, read_until_end(&destination).1];
    assert!(
        results.contains(&Err(io::ErrorKind::ConnectionReset)),
        "{results:?}"
    );
    assert_eq!(process.wait().unwrap().code(), Some(1));
}

#[test]
fn empty_input_that_ends_after_the_client_has_stopped_is_exit_status_1() {
    let ((server, connections), testnet) = (start_accepting_server(), Testnet::start_minimal());
    let (application, mut standard_io) = Socket::pair(Domain::UNIX, Type::STREAM, None).unwrap();
    // A full standard output blocks the command's first write.
    standard_io.set_nonblocking(true).unwrap();
    while standard_io.write(&[0; 4096]).is_ok() {}
    let standard_io = OwnedFd::from(standard_io);
    let mut process = testnet
        .create_connect_command("127.0.0.1", server.port())
        .stdin(standard_io.try_clone().unwrap())
        .stdout(standard_io)
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    let mut destination = connections.recv_timeout(TIMEOUT).unwrap();
    destination.write_all(b"reply").unwrap();
    destination.shutdown(Shutdown::Write).unwrap();
    let port = testnet.get_proxy_address().port();
    let is_half_closed =
        || !run_script(&format!("ss -Htn state close-wait 'dport = :{port}'")).is_empty();
    wait_until("the command's socket has received the FIN", is_half_closed);
    kill_node(testnet.get_node("client0"));
    application.shutdown(Shutdown::Write).unwrap();
    wait_until("the command has sent its FIN", || !is_half_closed());
    assert!(read_all(&application).unwrap().ends_with(b"reply"));
    assert_eq!(process.wait().unwrap().code(), Some(1));
}

#[test]
fn client_reports_a_success_while_its_send_buffer_holds_part_of_the_download() {
    let ((server, connections), testnet) = (start_accepting_server(), Testnet::start_minimal());
    let send_command = |command: u8| {
        let mut socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.set_recv_buffer_size(2048).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        socket.connect(&testnet.get_proxy_address().into()).unwrap();
        let request = [
            &b"\x05\x01\x02\x01\x10finchway-connect\x01x"[..],
            &[5, command, 0, 1, 127, 0, 0, 1],
            &server.port().to_be_bytes(),
        ];
        socket.write_all(&request.concat()).unwrap();
        let mut replies = [0; 14];
        socket.read_exact(&mut replies).unwrap();
        assert_eq!(replies[4..6], [5, 0]);
        socket
    };
    let application = send_command(1);
    application.shutdown(Shutdown::Write).unwrap();
    let mut destination = connections.recv_timeout(TIMEOUT).unwrap();
    // More than the application's receive buffer takes.
    let reply = &PAYLOAD[..8000];
    destination.write_all(reply).unwrap();
    destination.shutdown(Shutdown::Write).unwrap();
    send_command(finchway_proxy::OUTCOME_COMMAND);
    assert!(read_all(&application).unwrap() == reply);
}

#[test]
fn request_that_is_pending_at_a_shutdown_names_that_cause() {
    let testnet = Testnet::start_minimal();
    // A listener with a full backlog drops further SYN segments.
    let listener = Socket::from(std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    listener.listen(0).unwrap();
    let address = listener.local_addr().unwrap().as_socket().unwrap();
    let _queued_connection = std::net::TcpStream::connect(address).unwrap();
    let mut application = testnet.connect_to_proxy();
    write!(application, "CONNECT {address} HTTP/1.1\r\n\r\n").unwrap();
    wait_until("the exit is connecting", || {
        !run_script(&format!("ss -Htn state syn-sent 'dst {address}'")).is_empty()
    });
    send_signal(
        testnet.get_node("client0").pid,
        rustix::process::Signal::TERM,
    );
    let response = String::from_utf8(read_until_end(&application).0).unwrap();
    assert_contains(&response, " 503 ");
    assert_contains(&response, "shutting down");
}

/// Returns how a TCP output ends whose parent shuts it down, after `signal` or else a reset of
/// standard input has ended the command during a download.
fn interrupt_shared_download(signal: Option<rustix::process::Signal>) -> Result<(), io::ErrorKind> {
    let ((server, connections), testnet) = (start_accepting_server(), Testnet::start_minimal());
    let [(sender, input), (mut application, output)] = [(); 2].map(|()| {
        let peer = std::net::TcpStream::connect(server).unwrap();
        (peer, connections.recv_timeout(TIMEOUT).unwrap())
    });
    application.set_read_timeout(Some(TIMEOUT)).unwrap();
    let mut command = testnet.create_connect_command("127.0.0.1", server.port());
    command
        .stdin(OwnedFd::from(input))
        .stdout(OwnedFd::from(output.try_clone().unwrap()));
    let mut process = command.stderr(Stdio::null()).spawn().unwrap();
    let mut destination = connections.recv_timeout(TIMEOUT).unwrap();
    destination.write_all(b"part").unwrap();
    application.read_exact(&mut [0; 4]).unwrap();
    let process_id = rustix::process::Pid::from_child(&process);
    match signal {
        Some(signal) => rustix::process::kill_process(process_id, signal).unwrap(),
        None => reset_after_delivery(sender),
    }
    assert!(!process.wait().unwrap().success());
    let _ = output.shutdown(Shutdown::Write);
    read_until_end(&application).1
}

#[test]
fn signal_or_input_error_resets_a_shared_tcp_output() {
    for signal in [Some(rustix::process::Signal::TERM), None] {
        let end = interrupt_shared_download(signal);
        assert_eq!(end, Err(io::ErrorKind::ConnectionReset), "{signal:?}");
    }
}

#[test]
fn reset_of_standard_input_reaches_the_destination_while_a_tcp_output_is_paused() {
    let ((server, connections), testnet) = (start_accepting_server(), Testnet::start_minimal());
    let [(sender, input), (application, output)] = [(); 2].map(|()| {
        let peer = std::net::TcpStream::connect(server).unwrap();
        (peer, connections.recv_timeout(TIMEOUT).unwrap())
    });
    let mut command = testnet.create_connect_command("127.0.0.1", server.port());
    command
        .stdin(OwnedFd::from(input))
        .stdout(OwnedFd::from(output));
    let process = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut destination = connections.recv_timeout(TIMEOUT).unwrap();
    destination
        .set_write_timeout(Some(Duration::from_secs(1)))
        .unwrap();
    while destination.write(&PAYLOAD[..1 << 16]).is_ok() {}
    reset_after_delivery(sender);
    let mut descriptors = [PollFd::new(&destination, PollFlags::empty())];
    let ready_count = poll(&mut descriptors, Some(&(TIMEOUT / 2).try_into().unwrap()));
    application.set_read_timeout(Some(TIMEOUT)).unwrap();
    assert!(read_until_end(&application).1.is_err(), "false end of file");
    assert_eq!(ready_count, Ok(1), "the reset waited for the download");
    let message = process.wait_with_output().unwrap().stderr;
    assert_contains(
        str::from_utf8(&message).unwrap(),
        "cannot read standard input",
    );
}

#[test]
fn end_of_the_download_does_not_wait_for_the_delivery_of_a_finished_upload() {
    let (listener, testnet) = (
        Socket::new(Domain::IPV4, Type::STREAM, None).unwrap(),
        Testnet::start_minimal(),
    );
    listener.set_recv_buffer_size(4096).unwrap();
    listener
        .bind(&std::net::SocketAddr::from(([127, 0, 0, 1], 0)).into())
        .unwrap();
    listener.listen(1).unwrap();
    listener.set_read_timeout(Some(TIMEOUT)).unwrap();
    let port = listener.local_addr().unwrap().as_socket().unwrap().port();
    let (mut application, standard_io) = Socket::pair(Domain::UNIX, Type::STREAM, None).unwrap();
    application.set_read_timeout(Some(TIMEOUT / 2)).unwrap();
    let upload = &PAYLOAD[..20_000];
    application.write_all(upload).unwrap();
    application.shutdown(Shutdown::Write).unwrap();
    // No wrapper may keep the socket open.
    let mut process = Command::new(FINCHWAY)
        .args([
            "connect",
            "--socks",
            &testnet.get_proxy_address().to_string(),
            "127.0.0.1",
            &port.to_string(),
        ])
        .stdin(OwnedFd::from(standard_io.try_clone().unwrap()))
        .stdout(OwnedFd::from(standard_io))
        .spawn()
        .unwrap();
    let (destination, _) = listener.accept().unwrap();
    // Lets the command read all its input first.
    thread::sleep(Duration::from_secs(1));
    destination.shutdown(Shutdown::Write).unwrap();
    assert_eq!(read_all(&application).unwrap(), b"");
    assert!(read_all(&destination).unwrap() == upload);
    assert!(process.wait().unwrap().success());
}

#[test]
fn sigkill_resets_a_tcp_output_at_its_last_close() {
    let ((server, connections), testnet) = (start_accepting_server(), Testnet::start_minimal());
    let mut application = set_timeouts(std::net::TcpStream::connect(server).unwrap());
    let (proxy, port) = (testnet.get_proxy_address(), server.port());
    // No wrapper may take the signal.
    let mut process = Command::new(FINCHWAY)
        .args([
            "connect",
            "--socks",
            &proxy.to_string(),
            "127.0.0.1",
            &port.to_string(),
        ])
        .stdin(Stdio::null())
        .stdout(OwnedFd::from(connections.recv_timeout(TIMEOUT).unwrap()))
        .spawn()
        .unwrap();
    let mut destination = connections.recv_timeout(TIMEOUT).unwrap();
    destination.write_all(b"part").unwrap();
    application.read_exact(&mut [0; 4]).unwrap();
    process.kill().unwrap();
    process.wait().unwrap();
    assert_eq!(
        read_until_end(&application).1,
        Err(io::ErrorKind::ConnectionReset)
    );
}

#[test]
fn upload_that_is_lost_after_the_download_has_ended_resets_its_tcp_socket() {
    let ((server, connections), testnet) = (start_accepting_server(), Testnet::start_minimal());
    let mut application = std::net::TcpStream::connect(server).unwrap();
    application.set_read_timeout(Some(TIMEOUT)).unwrap();
    let standard_io = OwnedFd::from(connections.recv_timeout(TIMEOUT).unwrap());
    // `command` keeps the socket open, so no close with unread input can cause the reset.
    let mut command = testnet.create_connect_command("127.0.0.1", server.port());
    command
        .stdin(standard_io.try_clone().unwrap())
        .stdout(standard_io);
    let mut process = command.stderr(Stdio::null()).spawn().unwrap();
    let destination = connections.recv_timeout(TIMEOUT).unwrap();
    destination.shutdown(Shutdown::Write).unwrap();
    assert_eq!(read_until_end(&application), (Vec::new(), Ok(())));
    application
        .set_write_timeout(Some(Duration::from_secs(1)))
        .unwrap();
    while application.write(&PAYLOAD[..1 << 16]).is_ok() {}
    drop(destination);
    assert_eq!(process.wait().unwrap().code(), Some(1));
    wait_until("the reset has arrived", || application.peer_addr().is_err());
}

#[test]
fn complete_download_ends_cleanly_before_the_reset_for_a_lost_upload() {
    let ((server, connections), testnet) = (start_accepting_server(), Testnet::start_minimal());
    let mut application = std::net::TcpStream::connect(server).unwrap();
    application.set_read_timeout(Some(TIMEOUT)).unwrap();
    let mut standard_io = Socket::from(connections.recv_timeout(TIMEOUT).unwrap());
    // A full standard output blocks the command's first write.
    standard_io.set_send_buffer_size(4096).unwrap();
    standard_io.set_nonblocking(true).unwrap();
    for _ in 0..10 {
        while standard_io.write(&[0; 4096]).is_ok() {}
        thread::sleep(Duration::from_millis(50));
    }
    let standard_io = OwnedFd::from(standard_io);
    let mut command = testnet.create_connect_command("127.0.0.1", server.port());
    command
        .stdin(standard_io.try_clone().unwrap())
        .stdout(standard_io);
    let mut process = command.stderr(Stdio::null()).spawn().unwrap();
    let mut destination = connections.recv_timeout(TIMEOUT).unwrap();
    destination.write_all(b"reply").unwrap();
    drop(destination);
    let port = testnet.get_proxy_address().port();
    wait_until("the command's socket has received the FIN", || {
        !run_script(&format!("ss -Htn state close-wait 'dport = :{port}'")).is_empty()
    });
    // More than all buffers on the way take, so the command's upload has failed afterwards.
    for _ in 0..64 {
        application.write_all(&PAYLOAD[..1 << 20]).unwrap();
    }
    let (received, end) = read_until_end(&application);
    assert!(received.ends_with(b"reply"));
    assert_eq!(end, Ok(()));
    assert_eq!(process.wait().unwrap().code(), Some(1));
}

#[test]
fn complete_download_ends_cleanly_although_a_blocked_upload_that_has_ended_is_lost() {
    let ((server, connections), testnet) = (start_accepting_server(), Testnet::start_minimal());
    let mut application = std::net::TcpStream::connect(server).unwrap();
    application.set_read_timeout(Some(TIMEOUT)).unwrap();
    let standard_io = connections.recv_timeout(TIMEOUT).unwrap();
    let clone_descriptor = || OwnedFd::from(standard_io.try_clone().unwrap());
    let mut command = testnet.create_connect_command("127.0.0.1", server.port());
    command.stdin(clone_descriptor()).stdout(clone_descriptor());
    let mut process = command.stderr(Stdio::null()).spawn().unwrap();
    let mut destination = connections.recv_timeout(TIMEOUT).unwrap();
    // Blocks the command's upload, and leaves room in its standard input for the end of file.
    let mut read_at = Instant::now();
    while read_at.elapsed() < Duration::from_secs(1) {
        if rustix::io::ioctl_fionread(&standard_io).unwrap() == 0 {
            application.write_all(&PAYLOAD[..16_000]).unwrap();
            read_at = Instant::now();
        }
        thread::sleep(Duration::from_micros(200));
    }
    application.shutdown(Shutdown::Write).unwrap();
    destination.write_all(b"reply").unwrap();
    destination.shutdown(Shutdown::Write).unwrap();
    application.read_exact(&mut [0; 5]).unwrap();
    // Only gives the command time to read the end of the download before the reset.
    thread::sleep(Duration::from_millis(500));
    drop(destination);
    assert_eq!(process.wait().unwrap().code(), Some(1));
    assert_eq!(read_until_end(&application), (Vec::new(), Ok(())));
}

#[test]
fn unknown_socks_reply_is_exit_status_1() {
    let proxy = start_tcp_server(|mut socket| {
        for reply in [&[5, 0][..], &[5, 0xf0, 0, 1, 0, 0, 0, 0, 0, 0]] {
            assert_ne!(socket.read(&mut [0; 512]).unwrap(), 0);
            socket.write_all(reply).unwrap();
        }
    });
    let mut command = create_command(FINCHWAY);
    command.args(["connect", "--socks", &proxy.to_string(), "a.test", "80"]);
    assert_contains(&command.read_error(1), "unknown SOCKS5 reply 0xf0");
}

#[test]
fn destination_that_never_reads_is_reset_after_the_program_has_left() {
    let testnet = Testnet::start_minimal();
    let Connection {
        mut process,
        mut application,
        mut destination,
    } = open_connection(&testnet);
    // Fills every buffer on the way.
    (application.set_write_timeout(Some(Duration::from_secs(1)))).unwrap();
    while application.write_all(&PAYLOAD).is_ok() {}
    drop(application);
    thread::spawn(move || while destination.write_all(&PAYLOAD).is_ok() {});
    assert_eq!(process.wait().unwrap().code(), Some(1));
}
