//! `finchway connect` keeps TCP's half-close, and never turns a reset into an end of file.

use std::{
    io::{self, Read, Write},
    net::Shutdown,
    os::fd::OwnedFd,
    process::{Child, Stdio},
    sync::mpsc,
    thread,
    time::Duration,
};

use socket2::{Domain, Socket, Type};

use crate::support::*;

struct Connection {
    process: Child,
    /// The peer of the process's standard input and output.
    application: Socket,
    destination: Socket,
}

fn open_connection(testnet: &Testnet) -> Connection {
    let (sender, receiver) = mpsc::channel();
    let port = start_tcp_server(move |stream| sender.send(stream).unwrap()).port();
    let (mut application, standard_io) = Socket::pair(Domain::UNIX, Type::STREAM, None).unwrap();
    // As rsync leaves the descriptors of its remote shell.
    standard_io.set_nonblocking(true).unwrap();
    let standard_io = OwnedFd::from(standard_io);
    let mut command = testnet.create_connect_command("127.0.0.1", port);
    command
        .stdin(standard_io.try_clone().unwrap())
        .stdout(standard_io);
    let process = command.stderr(Stdio::null()).spawn().unwrap();

    let mut destination = Socket::from(receiver.recv_timeout(TIMEOUT).unwrap());
    for socket in [&application, &destination] {
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        socket.set_write_timeout(Some(TIMEOUT)).unwrap();
    }
    application.write_all(b"x").unwrap();
    destination.read_exact(&mut [0]).unwrap();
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
