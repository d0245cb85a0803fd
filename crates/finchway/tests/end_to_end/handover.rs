//! The client's socket for `finchway run`, with descriptors that the test hands over itself.

use std::{
    fs,
    io::{ErrorKind, Read, Write},
    net::{TcpListener, TcpStream},
    os::{
        fd::{AsFd, AsRawFd},
        unix::net::UnixDatagram,
    },
    path::PathBuf,
    time::Duration,
};

use finchway_client::NameAccess;
use finchway_proxy::{Handover, HandoverAddress, HandoverConnection, HandoverKind};
use nix::sys::socket::{ControlMessage, MsgFlags, sendmsg};
use rustix::process::{Signal, geteuid};
use socket2::SockRef;

use crate::support::*;

pub fn find_data_directory(testnet: &Testnet) -> PathBuf {
    let config_path = &testnet.manifest.clients[0].config;
    let config = finchway_config::load_file::<toml::Table>(config_path).unwrap();
    (config_path.parent().unwrap()).join(config["data_directory"].as_str().unwrap())
}

fn connect_channel(testnet: &Testnet) -> HandoverConnection {
    let address = HandoverAddress::for_data_directory(&find_data_directory(testnet));
    HandoverConnection::connect(&address.unwrap(), &[geteuid().as_raw()]).unwrap()
}

/// Returns the application's socket, and the one to hand over.
fn connect_sockets() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let application = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    (set_timeouts(application), listener.accept().unwrap().0)
}

async fn hand_over(channel: &HandoverConnection, kind: HandoverKind, port: u16, socket: impl AsFd) {
    let handover = Handover {
        kind,
        host: "127.0.0.1".to_owned(),
        port,
        name_access: NameAccess::Public,
    };
    (channel.send_handover(&handover, socket.as_fd()).await).unwrap();
}

#[tokio::test]
async fn acknowledged_data_arrives_although_the_abort_precedes_the_handover() {
    const CONNECTION_COUNT: u16 = 300;
    let ((server, connections), testnet) = (start_accepting_server(), Testnet::start_minimal());
    let channel = connect_channel(&testnet);
    for message in (0..CONNECTION_COUNT).map(u16::to_be_bytes) {
        let (mut application, socket) = connect_sockets();
        application.write_all(&message).unwrap();
        reset_after_delivery(application);
        hand_over(&channel, HandoverKind::Stream, server.port(), socket).await;
        let connection = connections.recv_timeout(TIMEOUT).expect("a lost message");
        assert_eq!(read_until_end(connection).0, message);
    }
}

/// Makes the last close of `socket` block while its peer does not read.
fn fill_lingering_socket(socket: &TcpStream) {
    socket.set_nonblocking(true).unwrap();
    while (&*socket).write(&PAYLOAD).is_ok() {}
    (SockRef::from(socket).set_linger(Some(Duration::from_secs(3600)))).unwrap();
}

fn assert_serves_streams(testnet: &Testnet) {
    assert_echoes(&testnet.open_stream(start_echo_server()), b"other user");
    testnet.fetch_client_status();
}

#[tokio::test]
async fn socket_that_its_sender_makes_blocking_stops_no_other_stream() {
    let ((server, connections), testnet) = (start_accepting_server(), Testnet::start_minimal());
    let (channel, (mut application, socket)) = (connect_channel(&testnet), connect_sockets());
    hand_over(&channel, HandoverKind::Stream, server.port(), &socket).await;
    let mut connection = connections.recv_timeout(TIMEOUT).unwrap();
    socket.set_nonblocking(false).unwrap();
    connection
        .set_write_timeout(Some(Duration::from_secs(1)))
        .unwrap();
    while connection.write_all(&PAYLOAD).is_ok() {}
    application.read_exact(&mut [0]).unwrap();
    assert_serves_streams(&testnet);
}

#[tokio::test]
async fn descriptor_whose_close_blocks_stops_no_other_stream() {
    // The client rejects the Unix socket at once, or after its flow has failed to open.
    for kind in [HandoverKind::Stream, HandoverKind::Datagrams] {
        let testnet = Testnet::start_minimal();
        let (channel, (_application, socket)) = (connect_channel(&testnet), connect_sockets());
        let (flow, flow_end) = UnixDatagram::pair().unwrap();
        flow.set_nonblocking(true).unwrap();
        fill_lingering_socket(&socket);
        // The pause gives the last reference to the client.
        let pid = testnet.manifest.clients[0].pid;
        send_signal(pid, Signal::STOP);
        queue_descriptor(&flow, socket);
        hand_over(&channel, kind, 0, flow_end).await;
        send_signal(pid, Signal::CONT);
        wait_until("the client is closing the descriptor", || {
            flow.send(b"")
                .is_err_and(|error| error.kind() != ErrorKind::WouldBlock)
        });
        assert_serves_streams(&testnet);
    }
}

#[tokio::test]
async fn stream_whose_close_blocks_stops_no_other_stream() {
    let ((server, connections), testnet) = (start_accepting_server(), Testnet::start_minimal());
    let (channel, (_application, socket)) = (connect_channel(&testnet), connect_sockets());
    hand_over(&channel, HandoverKind::Stream, server.port(), &socket).await;
    let connection = connections.recv_timeout(TIMEOUT).unwrap();
    wait_until("the stream is open", || {
        !testnet.list_used_circuits().is_empty()
    });
    fill_lingering_socket(&socket);
    drop(socket);
    reset_after_delivery(connection);
    wait_until("the stream has ended", || {
        testnet.list_used_circuits().is_empty()
    });
    assert_serves_streams(&testnet);
}

fn queue_descriptor(carrier: impl AsFd, descriptor: impl AsFd) {
    let numbers = [descriptor.as_fd().as_raw_fd()];
    let control = [ControlMessage::ScmRights(&numbers)];
    sendmsg::<()>(
        carrier.as_fd().as_raw_fd(),
        &[],
        &control,
        MsgFlags::empty(),
        None,
    )
    .unwrap();
}

#[tokio::test]
async fn thread_of_a_user_ends_after_its_last_stream() {
    let (server, testnet) = (start_echo_server(), Testnet::start_minimal());
    let has_thread = || {
        let threads = fs::read_dir(format!("/proc/{}/task", testnet.manifest.clients[0].pid));
        let mut names =
            (threads.unwrap().flatten()).flat_map(|thread| fs::read(thread.path().join("comm")));
        names.any(|name| name == b"handover\n")
    };
    for _ in 0..2 {
        let (channel, (application, socket)) = (connect_channel(&testnet), connect_sockets());
        hand_over(&channel, HandoverKind::Stream, server.port(), socket).await;
        drop(channel);
        assert_echoes(&application, b"data");
        assert!(has_thread());
        drop(application);
        wait_until("the thread has ended", || !has_thread());
    }
}
