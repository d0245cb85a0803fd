//! A proxy in front of a relay that has both ends' identity keys, so it can change a link's cells
//! as a dishonest neighbour could.

use std::{fs, io, net::SocketAddr, path::Path, sync::Arc};

use finchway_protocol::{
    frame::{Frame, MAX_FRAME_SIZE},
    identity::{Identity, IdentityKey},
};
use finchway_storage::load_or_create_identity_key;
use finchway_transport::{
    listener::bind_listener,
    tls::{Accepted, Acceptor, Connector, Service, TlsStream},
};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf, copy_bidirectional, split};

use super::LOOPBACK;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Direction {
    ToRelay,
    FromRelay,
}

#[derive(Clone, Copy, Debug)]
pub enum CellFault {
    Alter,
    Repeat,
    Drop,
}

type PendingFault = Mutex<Option<(Direction, CellFault)>>;

pub struct Interceptor {
    pub address: SocketAddr,
    fault: Arc<PendingFault>,
}

impl Interceptor {
    /// `key_directory` holds the data directories of the peers that may authenticate.
    pub fn start(relay_key: &IdentityKey, relay_address: SocketAddr, key_directory: &Path) -> Self {
        let listener = bind_listener(LOOPBACK).unwrap();
        let interceptor = Self {
            address: listener.local_addr().unwrap(),
            fault: Arc::default(),
        };
        let context = (
            Acceptor::new(relay_key),
            key_directory.to_owned(),
            interceptor.fault.clone(),
        );
        let relay_identity = relay_key.get_identity();
        tokio::spawn(async move {
            loop {
                let (socket, _) = listener.accept().await.unwrap();
                let (acceptor, key_directory, fault) = context.clone();
                tokio::spawn(async move {
                    let Accepted {
                        mut stream,
                        service,
                        peer_identity,
                    } = acceptor.accept(socket).await?;
                    let peer_key = peer_identity.map(|identity| find_key(&key_directory, identity));
                    let connector = Connector::new(peer_key.as_ref());
                    let mut relay = connector
                        .connect(relay_address, relay_identity, service)
                        .await?;
                    if service == Service::Directory {
                        return copy_bidirectional(&mut stream, &mut relay).await.map(drop);
                    }
                    let (peer, relay) = (split(stream), split(relay));
                    tokio::select! {
                        result = copy_frames(peer.0, relay.1, Direction::ToRelay, &fault) => result,
                        result = copy_frames(relay.0, peer.1, Direction::FromRelay, &fault) => result,
                    }
                });
            }
        });
        interceptor
    }

    /// Applies `fault` to the next cell in `direction`.
    pub fn inject_fault(&self, direction: Direction, fault: CellFault) {
        *self.fault.lock() = Some((direction, fault));
    }
}

fn find_key(key_directory: &Path, identity: Identity) -> IdentityKey {
    fs::read_dir(key_directory)
        .unwrap()
        .map(|entry| load_or_create_identity_key(&entry.unwrap().path()).unwrap())
        .find(|key| key.get_identity() == identity)
        .unwrap()
}

async fn copy_frames(
    mut reader: ReadHalf<TlsStream>,
    mut writer: WriteHalf<TlsStream>,
    direction: Direction,
    pending_fault: &PendingFault,
) -> io::Result<()> {
    let mut buffer = Vec::with_capacity(8 * MAX_FRAME_SIZE);
    while reader.read_buf(&mut buffer).await? > 0 {
        let (mut input, mut output) = (&buffer[..], Vec::new());
        while let frame_start = input
            && let Some(frame) = Frame::decode(&mut input).map_err(io::Error::other)?
        {
            let mut bytes = frame_start[..frame_start.len() - input.len()].to_vec();
            let is_cell = matches!(frame, Frame::Cell { .. });
            match pending_fault
                .lock()
                .take_if(|fault| is_cell && fault.0 == direction)
            {
                Some((_, CellFault::Alter)) => bytes[100] ^= 1,
                Some((_, CellFault::Repeat)) => bytes.extend_from_within(..),
                Some((_, CellFault::Drop)) => bytes.clear(),
                None => {}
            }
            output.extend(bytes);
        }
        buffer.drain(..buffer.len() - input.len());
        writer.write_all(&output).await?;
        writer.flush().await?;
    }
    Ok(())
}
