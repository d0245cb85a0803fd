//! A listener's connections that have not completed TLS, and which a new connection may evict.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    hash::Hash,
    io::{self, ErrorKind},
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::{
    io::ioctl_fionread,
    net::{RecvFlags, recv},
};
use tokio::{io::Interest, net::TcpStream, sync::watch};

/// `Source` is the group of addresses that shares a connection limit.
pub struct PendingHandshakes<Source> {
    table: Arc<Mutex<Table<Source>>>,
    min_eviction_age: Duration,
    next_id: u64,
}

struct Table<Source> {
    /// By ID, and so oldest first.
    entries: BTreeMap<u64, Entry>,
    ids_by_source: HashMap<Source, BTreeSet<u64>>,
}

struct Entry {
    started_at: Instant,
    has_client_hello: bool,
    eviction: watch::Sender<()>,
}

/// An eviction waits until this is dropped, so it must outlive the connection's permits.
pub struct PendingHandshake<Source: Eq + Hash> {
    table: Arc<Mutex<Table<Source>>>,
    id: u64,
    source: Source,
    eviction: watch::Receiver<()>,
}

impl<Source: Copy + Eq + Hash> PendingHandshakes<Source> {
    pub fn new(min_eviction_age: Duration) -> Self {
        Self {
            table: Arc::new(Mutex::new(Table {
                entries: BTreeMap::new(),
                ids_by_source: HashMap::new(),
            })),
            min_eviction_age,
            next_id: 0,
        }
    }

    pub fn add_handshake(&mut self, source: Source) -> PendingHandshake<Source> {
        let (id, (sender, eviction)) = (self.next_id, watch::channel(()));
        self.next_id += 1;
        let entry = Entry {
            started_at: Instant::now(),
            has_client_hello: false,
            eviction: sender,
        };
        let mut table = self.table.lock();
        table.entries.insert(id, entry);
        table.ids_by_source.entry(source).or_default().insert(id);
        PendingHandshake {
            table: self.table.clone(),
            id,
            source,
            eviction,
        }
    }

    pub fn get_count(&self) -> usize {
        self.table.lock().entries.len()
    }

    /// Returns false if no handshake has reached `min_eviction_age`.
    pub async fn evict_oldest(&self) -> bool {
        self.evict_entry(|table| {
            let oldest = table.entries.values().next();
            oldest.filter(|entry| self.has_eviction_age(entry))
        })
        .await
    }

    /// Evicts the oldest handshake of `source` that has no ClientHello or has reached
    /// `min_eviction_age`. Returns false if there is none.
    ///
    /// An exit's links share their source with its clients' streams, and a client can reopen all of
    /// those within `min_eviction_age`.
    pub async fn evict_from_source(&self, source: Source) -> bool {
        self.evict_entry(|table| {
            let ids = table.ids_by_source.get(&source)?.iter();
            ids.map(|id| &table.entries[id])
                .find(|entry| !entry.has_client_hello || self.has_eviction_age(entry))
        })
        .await
    }

    fn has_eviction_age(&self, entry: &Entry) -> bool {
        entry.started_at.elapsed() >= self.min_eviction_age
    }

    async fn evict_entry(&self, select: impl FnOnce(&Table<Source>) -> Option<&Entry>) -> bool {
        let Some(eviction) = select(&self.table.lock()).map(|entry| entry.eviction.clone()) else {
            return false;
        };
        eviction.send_replace(());
        eviction.closed().await;
        true
    }
}

impl<Source: Eq + Hash> PendingHandshake<Source> {
    /// Returns `None` if the handshake is evicted before its ClientHello has arrived.
    pub async fn receive_client_hello(&mut self, socket: &TcpStream) -> Option<io::Result<()>> {
        let result = self
            .run_until_evicted(wait_for_client_hello(socket))
            .await?;
        self.table
            .lock()
            .entries
            .get_mut(&self.id)?
            .has_client_hello = result.is_ok();
        Some(result)
    }

    pub async fn run_until_evicted<T>(&mut self, step: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            _ = self.eviction.changed() => None,
            output = step => Some(output),
        }
    }
}

impl<Source: Eq + Hash> Drop for PendingHandshake<Source> {
    fn drop(&mut self) {
        let mut table = self.table.lock();
        table.entries.remove(&self.id);
        if let Some(ids) = table.ids_by_source.get_mut(&self.source)
            && ids.remove(&self.id)
            && ids.is_empty()
        {
            table.ids_by_source.remove(&self.source);
        }
    }
}

/// Waits until the kernel holds the first TLS record, so that a silent peer takes no backlog slot.
pub async fn wait_for_client_hello(socket: &TcpStream) -> io::Result<()> {
    const HANDSHAKE_RECORD_TYPE: u8 = 22;

    let check_record = || {
        let mut header = [0; 5];
        recv(socket, &mut header[..], RecvFlags::PEEK)?;
        let [HANDSHAKE_RECORD_TYPE, _, _, length @ ..] = header else {
            return Err(ErrorKind::InvalidData.into());
        };
        let record_bytes = header.len() + usize::from(u16::from_be_bytes(length));
        if ioctl_fionread(socket)? < record_bytes as u64 {
            return Err(ErrorKind::WouldBlock.into());
        }
        Ok(())
    };
    while !socket.ready(Interest::READABLE).await?.is_read_closed() {
        match socket.try_io(Interest::READABLE, check_record) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            result => return result,
        }
    }
    Err(ErrorKind::UnexpectedEof.into())
}
