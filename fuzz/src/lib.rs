//! The runtime and the loopback connections of the fuzz targets that need sockets.

use std::sync::LazyLock;

use tokio::{
    net::{TcpListener, TcpStream},
    runtime::{Builder, Runtime},
};

pub static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_all().build().unwrap());

/// Both sockets close with a reset, so that a long run does not use up the ephemeral ports.
pub async fn create_socket_pair() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = TcpStream::connect(listener.local_addr().unwrap())
        .await
        .unwrap();
    let (server, _) = listener.accept().await.unwrap();
    client.set_zero_linger().unwrap();
    server.set_zero_linger().unwrap();
    (client, server)
}
