//! Applications and servers that leave Nagle's algorithm on.

use finchway_transport::{DataPathSettings, tcp_info::read_tcp_info};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::network::Network;

async fn send_in_two_writes(sender: &mut TcpStream, receiver: &mut TcpStream) {
    sender.set_nodelay(false).unwrap();
    for length in [100, 1000] {
        sender.write_all(&vec![1; length]).await.unwrap();
        assert_eq!(read_tcp_info(&*sender).unwrap().unsent_bytes, 0);
        receiver.read_exact(&mut vec![0; length]).await.unwrap();
    }
}

#[tokio::test]
async fn a_second_small_write_waits_for_no_delayed_ack() {
    let network = Network::start(&DataPathSettings::default()).await;
    let circuit = network.build_circuit().await;
    let (_stream, mut application, mut server) = network.open_stream(&circuit).await;
    // The kernel acknowledges a connection's first segments at once.
    for _ in 0..40 {
        send_in_two_writes(&mut application, &mut server).await;
        send_in_two_writes(&mut server, &mut application).await;
    }
}
