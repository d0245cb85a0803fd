//! The table, and what each row must deliver.

use std::{io::ErrorKind, time::Duration};

use strum::VariantArray;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy, sink},
    sync::oneshot,
    time::sleep,
};

use super::peer::Peer;
use crate::support::PAYLOAD;

/// Linux discards a closed socket's unsent bytes after 340 s of this.
pub const LONG_PAUSE: Duration = Duration::from_secs(355);

/// A closed socket is forgotten after 60 s, and a keepalive probe finds that out within 30 s more.
const SHORT_PAUSE: Duration = Duration::from_secs(110);

const SLOW_READ_SECONDS: usize = 150;

/// The tail lies in the reader's socket, in the buffers of the nearer node, in those of the farther
/// node, or in the sender's socket.
const LENGTHS: [usize; 8] = [
    100, 20_000, 150_000, 450_000, 800_000, 2_000_000, 4_500_000, 9_000_000,
];

#[derive(Clone, Copy, Debug, PartialEq, VariantArray)]
pub enum Interface {
    PlainTcp,
    Socks5,
    HttpConnect,
    PlainHttp,
    ConnectCommand,
}

/// What the sender does after its last byte.
#[derive(Clone, Copy, Debug, PartialEq, VariantArray)]
enum Ending {
    /// Half-closes only once the reader has everything.
    Keep,
    HalfClose,
    Close,
    Reset,
}

#[derive(Clone, Copy, Debug, PartialEq, VariantArray)]
pub enum Reading {
    Fast,
    Slow,
    Paused,
    /// Writes during a shorter pause.
    Writing,
}

#[derive(Debug)]
pub struct Row {
    index: usize,
    pub interface: Interface,
    /// The far end is an endpoint or a hidden service, and not an exit.
    pub has_endpoint: bool,
    pub is_upload: bool,
    ending: Ending,
    pub reading: Reading,
    pub length: usize,
    /// Sends during the fault, not before it.
    is_late: bool,
}

/// Lists every combination but for the length, which rotates: each direction, ending and reading has
/// every length through Finchway.
pub fn list_rows() -> Vec<Row> {
    let mut rows = Vec::new();
    let behaviours = Ending::VARIANTS.iter().flat_map(|&ending| {
        let readings = Reading::VARIANTS.iter();
        readings
            .flat_map(move |&reading| [false, true].map(|is_upload| (ending, reading, is_upload)))
    });
    for (behaviour_index, (ending, reading, is_upload)) in behaviours.enumerate() {
        let interfaces = Interface::VARIANTS.iter();
        let routes = interfaces.flat_map(|&interface| [(interface, false), (interface, true)]);
        for (route_index, (interface, has_endpoint)) in routes.enumerate() {
            let length_index = route_index + behaviour_index + behaviour_index / LENGTHS.len();
            rows.push(Row {
                index: rows.len(),
                interface,
                has_endpoint,
                is_upload,
                ending,
                reading,
                length: LENGTHS[length_index % LENGTHS.len()],
                is_late: (route_index / 2 + behaviour_index / 2) % 2 == 1,
            });
        }
    }
    rows
}

impl Row {
    fn get_data(&self) -> &'static [u8] {
        &PAYLOAD[self.index..][..self.length]
    }

    pub async fn run_transfer(&self, [application, server]: [Peer; 2]) -> Result<(), String> {
        let (sender, reader) = if self.is_upload {
            (application, server)
        } else {
            (server, application)
        };
        let (receipt_sender, receipt) = oneshot::channel();
        let (sent, read) = tokio::join!(
            self.send_data(sender, receipt),
            self.read_data(reader, receipt_sender)
        );
        read?;
        sent.map_err(|error| format!("the sender failed: {error}"))
    }

    /// `receipt` completes when the reader has every byte, or has failed.
    async fn send_data(
        &self,
        mut peer: Peer,
        receipt: oneshot::Receiver<()>,
    ) -> std::io::Result<()> {
        if self.is_late {
            sleep(Duration::from_secs(1)).await;
        }
        peer.get_output().write_all(self.get_data()).await?;
        // Plain TCP discards the bytes that a closing or resetting sender's own kernel still holds,
        // at once or after a while. So these endings wait until the next hop has them.
        match self.ending {
            Ending::Keep => _ = receipt.await,
            Ending::HalfClose => {}
            Ending::Close => return peer.close_after_delivery().await,
            Ending::Reset => return peer.reset_after_delivery(receipt).await,
        }
        peer.close_output()?;
        copy(&mut peer.input, &mut sink()).await?;
        peer.wait_until_delivered().await;
        peer.finish().await
    }

    async fn read_data(&self, mut peer: Peer, receipt: oneshot::Sender<()>) -> Result<(), String> {
        // The kernel reports a reset once, to a write or a read.
        let mut write_error = None;
        if self.reading == Reading::Writing {
            write_error = write_during_pause(&mut peer).await;
        }
        // Some applications half-close after their request. The command needs that to exit.
        if !self.is_upload && (self.interface == Interface::ConnectCommand || self.is_late) {
            let _ = peer.close_output();
        }
        if self.reading == Reading::Paused {
            sleep(LONG_PAUSE).await;
            // A program that polls, such as netcat, reads nothing once its socket has an error.
            if self.ending != Ending::Reset
                && let Some(error) = peer.take_error()
            {
                return Err(format!("the paused socket has failed: {error}"));
            }
        }
        let (mut remaining, mut receipt) = (self.get_data(), Some(receipt));
        let mut buffer = vec![0; (self.length / SLOW_READ_SECONDS).max(3000)];
        let end = loop {
            let byte_count = match peer.input.read(&mut buffer).await {
                Ok(0) => break peer.finish().await,
                Ok(byte_count) => byte_count,
                Err(error) => break Err(error),
            };
            remaining = remaining
                .strip_prefix(&buffer[..byte_count])
                .ok_or("the bytes differ")?;
            if remaining.is_empty() {
                drop(receipt.take());
            } else if self.reading == Reading::Slow {
                sleep(Duration::from_secs(1).mul_f64(byte_count as f64 / buffer.len() as f64))
                    .await;
            }
        };
        let is_clean = end.is_ok() && write_error != Some(ErrorKind::ConnectionReset);
        let is_expected_end = match (self.ending, self.reading) {
            (Ending::Reset, _) => !is_clean,
            // The writes to a closed socket draw a reset, which follows the end of file.
            (Ending::Close, Reading::Writing) => true,
            _ => is_clean,
        };
        if remaining.is_empty() && is_expected_end {
            return Ok(());
        }
        let missing_count = remaining.len();
        Err(format!(
            "{missing_count} bytes are missing, the end is {end:?}, and the write error {write_error:?}"
        ))
    }
}

async fn write_during_pause(peer: &mut Peer) -> Option<ErrorKind> {
    let mut pause = std::pin::pin!(sleep(SHORT_PAUSE));
    let write_until_error = async {
        loop {
            if let Err(error) = peer.get_output().write_all(&[0; 4096]).await {
                break error.kind();
            }
            sleep(Duration::from_millis(500)).await;
        }
    };
    let error = tokio::select! {
        error = write_until_error => Some(error),
        () = &mut pause => return None,
    };
    pause.await;
    error
}
