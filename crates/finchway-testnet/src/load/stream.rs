//! A flow's connection: a TCP stream, or a circuit of emulated peers.

use anyhow::{Result, bail};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};

use super::peers::{RequestSender, ResponseReceiver};
use super::request::Request;

pub enum Stream {
    Tcp(TcpStream),
    Emulated(ResponseReceiver, RequestSender),
}

pub enum Reader<'a> {
    Tcp(ReadHalf<'a>),
    Emulated(&'a mut ResponseReceiver),
}

pub enum Writer<'a> {
    Tcp(WriteHalf<'a>),
    Emulated(&'a RequestSender),
}

impl Stream {
    pub fn into_tcp(self) -> Result<TcpStream> {
        match self {
            Self::Tcp(stream) => Ok(stream),
            Self::Emulated(..) => bail!("emulated peers do not support this kind of workload"),
        }
    }

    pub fn split(&mut self) -> (Reader<'_>, Writer<'_>) {
        match self {
            Self::Tcp(stream) => {
                let (reader, writer) = stream.split();
                (Reader::Tcp(reader), Writer::Tcp(writer))
            }
            Self::Emulated(receiver, sender) => {
                (Reader::Emulated(receiver), Writer::Emulated(sender))
            }
        }
    }
}

impl Writer<'_> {
    pub async fn send_request(&mut self, request: &Request) -> Result<()> {
        match self {
            Self::Tcp(writer) => request.send(writer).await,
            Self::Emulated(sender) => sender.send_request(*request),
        }
    }
}

impl Reader<'_> {
    /// Verifies the response, and calls `on_progress` with the length of each verified chunk.
    pub async fn receive_response(
        &mut self,
        request: &Request,
        on_progress: impl FnMut(usize),
    ) -> Result<()> {
        match self {
            Self::Tcp(reader) => request.receive_response(reader, on_progress).await,
            Self::Emulated(receiver) => {
                receiver
                    .receive_bytes(request.response_bytes, on_progress)
                    .await
            }
        }
    }
}
