//! The two ends of a row's connection, whatever its interface.

use std::{
    io,
    net::{self, Shutdown},
    process::Stdio,
    time::Duration,
};

use fast_socks5::client::{Config, Socks5Stream};
use finchway_transport::tcp_socket::wait_until_delivered;
use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    process::{Child, Command},
    sync::oneshot,
};

use super::row::{Interface, Reading, Row};
use crate::support::*;

type Output = Box<dyn AsyncWrite + Send + Unpin>;

pub struct Peer {
    pub input: Box<dyn AsyncRead + Send + Unpin>,
    output: Option<Output>,
    owner: Owner,
}

enum Owner {
    Socket(net::TcpStream),
    Command(Child),
}

/// Returns the application and the server, after the heads of a request and, if the server is to
/// send, of a response. Every interface carries these, so that all rows are alike.
/// `name` leads to `listener`.
pub async fn open_peers(
    testnet: &Testnet,
    listener: &TcpListener,
    name: &str,
    row: &Row,
) -> [Peer; 2] {
    let address = listener.local_addr().unwrap();
    let (host, port) = (
        if row.has_endpoint { name } else { "127.0.0.1" },
        address.port(),
    );
    let proxy = testnet.get_proxy_address();
    let mut application = match row.interface {
        Interface::PlainTcp => Peer::from_socket(TcpStream::connect(address).await.unwrap()),
        Interface::PlainHttp => Peer::from_socket(TcpStream::connect(proxy).await.unwrap()),
        Interface::Socks5 => {
            let stream = Socks5Stream::connect(proxy, host.into(), port, Config::default()).await;
            Peer::from_socket(stream.unwrap().get_socket())
        }
        Interface::HttpConnect => {
            let mut peer = Peer::from_socket(TcpStream::connect(proxy).await.unwrap());
            peer.write_head(format!("CONNECT {host}:{port} HTTP/1.1"))
                .await;
            assert_contains(&peer.read_head().await, " 200 ");
            peer
        }
        Interface::ConnectCommand => {
            let mut command = Command::new(FINCHWAY);
            command.args([
                "connect",
                "--socks",
                &proxy.to_string(),
                host,
                &port.to_string(),
            ]);
            Peer::from_command(command)
        }
    };
    let length = match (row.is_upload, row.reading) {
        (true, _) => row.length,
        (false, Reading::Writing) => u32::MAX as usize,
        (false, _) => 0,
    };
    let head = format!("PUT http://{host}:{port}/ HTTP/1.1\r\nContent-Length: {length}");
    application.write_head(head).await;
    let mut server = Peer::from_socket(listener.accept().await.unwrap().0);
    server.read_head().await;
    if !row.is_upload || row.reading == Reading::Writing {
        // Without a length, only the connection's end tells a whole body from a broken one.
        server.write_head("HTTP/1.1 200 OK".into()).await;
        assert_contains(&application.read_head().await, " 200 ");
    }
    [application, server]
}

impl Peer {
    fn from_socket(socket: TcpStream) -> Self {
        let socket = socket.into_std().unwrap();
        let clone_socket = || Box::new(TcpStream::from_std(socket.try_clone().unwrap()).unwrap());
        Self {
            input: clone_socket(),
            output: Some(clone_socket()),
            owner: Owner::Socket(socket),
        }
    }

    fn from_command(mut command: Command) -> Self {
        command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped());
        let mut process = command.kill_on_drop(true).spawn().unwrap();
        Self {
            input: Box::new(process.stdout.take().unwrap()),
            output: Some(Box::new(process.stdin.take().unwrap())),
            owner: Owner::Command(process),
        }
    }

    async fn write_head(&mut self, lines: String) {
        let head = lines + "\r\n\r\n";
        self.get_output().write_all(head.as_bytes()).await.unwrap();
    }

    async fn read_head(&mut self) -> String {
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            head.push(self.input.read_u8().await.unwrap().into());
        }
        head
    }

    pub fn take_error(&self) -> Option<io::Error> {
        match &self.owner {
            Owner::Socket(socket) => socket.take_error().unwrap(),
            Owner::Command(_) => None,
        }
    }

    pub fn get_output(&mut self) -> &mut Output {
        self.output.as_mut().unwrap()
    }

    pub fn close_output(&mut self) -> io::Result<()> {
        self.output = None;
        match &self.owner {
            Owner::Socket(socket) => socket.shutdown(Shutdown::Write),
            Owner::Command(_) => Ok(()),
        }
    }

    /// Closes after an end of file. The command reports a reset by its exit status.
    pub async fn finish(self) -> io::Result<()> {
        drop((self.output, self.input));
        let Owner::Command(process) = self.owner else {
            return Ok(());
        };
        let output = process.wait_with_output().await?;
        let describe_failure = || io::Error::other(String::from_utf8_lossy(&output.stderr));
        output
            .status
            .success()
            .then_some(())
            .ok_or_else(describe_failure)
    }

    pub async fn wait_until_delivered(&mut self) {
        if let Owner::Socket(socket) = &self.owner {
            wait_until_delivered(socket).await;
        }
    }

    pub async fn close_after_delivery(mut self) -> io::Result<()> {
        self.close_output()?;
        self.wait_until_delivered().await;
        // The command fails if it has output for its closed pipe.
        let _ = self.finish().await;
        Ok(())
    }

    /// Nothing shows how much the command has passed on, so it is killed only at `receipt`.
    pub async fn reset_after_delivery(mut self, receipt: oneshot::Receiver<()>) -> io::Result<()> {
        match &mut self.owner {
            Owner::Socket(socket) => {
                wait_until_delivered(socket).await;
                SockRef::from(&*socket).set_linger(Some(Duration::ZERO))
            }
            Owner::Command(process) => {
                let _ = receipt.await;
                process.kill().await
            }
        }
    }
}
