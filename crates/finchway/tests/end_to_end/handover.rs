//! The client's socket for `finchway run`, with descriptors that the test hands over itself.

use std::{
    io::Write,
    net::{TcpListener, TcpStream},
    os::fd::AsFd,
    path::PathBuf,
};

use finchway_client::NameAccess;
use finchway_proxy::{Handover, HandoverAddress, HandoverConnection, HandoverKind};
use rustix::process::geteuid;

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
