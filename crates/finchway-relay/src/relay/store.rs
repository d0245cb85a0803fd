//! Keeps the descriptors of hidden services, and answers the streams that carry them.
//!
//! Keys cost nothing, so anybody can fill a store. Its capacity therefore has two halves. The *reserved*
//! one evicts nothing, so a flood does not affect the services that were there before it. The *overflow*
//! evicts its least recently used descriptor, so a flood that has ended excludes no service.

mod file;

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use finchway_directory::hidden::{
    BlindedKey, DESCRIPTOR_SIZE, FETCH_PORT, ServiceDescriptor, StoreAnswer, UPLOAD_PORT,
};
use finchway_protocol::{message::TargetKind, reason::ResetReason};
use finchway_storage::DataDirectory;
use finchway_transport::{Circuit, CircuitEvent, PendingStream};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::{Notify, OnceCell},
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::state::RelayState;
use crate::admission::Holder;

/// Twice the longest time between a service's uploads.
const DESCRIPTOR_LIFETIME: Duration = Duration::from_hours(3);
/// Both halves together hold at most 64 MiB of descriptors.
const MAX_HALF_CAPACITY: usize = (32 << 20) / DESCRIPTOR_SIZE;
/// The memory of a descriptor with its table entry, and of its copy in a file that is being written or read.
const MEMORY_PER_DESCRIPTOR: usize = 2 * DESCRIPTOR_SIZE + 256;
/// Each half holds one descriptor for this much of `max_queue_memory`. A full store takes 27% of that.
const QUEUE_MEMORY_PER_SLOT: usize = 16 * DESCRIPTOR_SIZE;
/// A client sends its upload directly after its request.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(20);
/// A client closes its circuit to a store after one exchange.
const STORE_CIRCUIT_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_STORE_STREAMS: usize = 4;

/// Bounds the writes to the disk, in bytes per second. A crash loses the uploads since the last one.
const MAX_SAVE_RATE: f64 = 10_000.0;

/// A service takes minutes to notice that a store has lost its descriptor, so the descriptors are saved.
pub struct DescriptorStore {
    /// Verifying a full file takes seconds, for which only the store's requests wait.
    tables: OnceCell<Mutex<Tables>>,
    data_directory: Arc<DataDirectory>,
    uploads: Notify,
    half_capacity: AtomicUsize,
    /// A relay cannot tell whether its disk is current, so it catches up after every start. Until this
    /// time, its answers are provisional for the keys that have had no upload.
    catch_up_deadline: Instant,
}

struct Tables {
    /// In the order of their uploads, so the expired ones come first.
    reserved: LruCache<BlindedKey, StoredDescriptor>,
    overflow: LruCache<BlindedKey, StoredDescriptor>,
    half_capacity: usize,
}

struct StoredDescriptor {
    descriptor: ServiceDescriptor,
    expires_at: Instant,
    /// It was read from the file, and has not been uploaded again.
    is_restored: bool,
}

impl StoredDescriptor {
    fn is_expired(&self, now: Instant) -> bool {
        now >= self.expires_at
    }
}

impl Default for Tables {
    fn default() -> Self {
        // A bounded cache would allocate its whole table in advance.
        Self {
            reserved: LruCache::unbounded(),
            overflow: LruCache::unbounded(),
            half_capacity: MAX_HALF_CAPACITY,
        }
    }
}

impl Tables {
    /// Drops the least recently used descriptors of each half beyond `half_capacity`.
    fn set_half_capacity(&mut self, half_capacity: usize) {
        self.half_capacity = half_capacity;
        for table in [&mut self.reserved, &mut self.overflow] {
            while table.len() > half_capacity {
                table.pop_lru();
            }
        }
    }

    fn find_descriptor(&mut self, key: &BlindedKey, now: Instant) -> Option<ServiceDescriptor> {
        let stored = (self.reserved.peek(key)).or_else(|| self.overflow.get(key))?;
        (!stored.is_expired(now)).then(|| stored.descriptor.clone())
    }

    fn has_upload_since_start(&self, key: &BlindedKey) -> bool {
        let stored = (self.reserved.peek(key)).or_else(|| self.overflow.peek(key));
        stored.is_some_and(|stored| !stored.is_restored)
    }

    /// Ignores `descriptor` unless its revision is higher than the held one's, or it is the held one.
    fn insert_descriptor(&mut self, key: BlindedKey, descriptor: ServiceDescriptor, now: Instant) {
        let is_outdated = self.find_descriptor(&key, now).is_some_and(|held| {
            held.get_revision() >= descriptor.get_revision() && held != descriptor
        });
        if is_outdated {
            return;
        }
        for table in [&mut self.reserved, &mut self.overflow] {
            table.pop(&key);
            while (table.peek_lru()).is_some_and(|(_, stored)| stored.is_expired(now)) {
                table.pop_lru();
            }
        }
        let expires_at = now + DESCRIPTOR_LIFETIME;
        self.append_descriptor(
            key,
            StoredDescriptor {
                descriptor,
                expires_at,
                is_restored: false,
            },
        );
    }

    fn append_descriptor(&mut self, key: BlindedKey, stored: StoredDescriptor) {
        if self.reserved.len() < self.half_capacity {
            self.reserved.put(key, stored);
            return;
        }
        if self.overflow.len() >= self.half_capacity {
            self.overflow.pop_lru();
        }
        self.overflow.put(key, stored);
    }
}

impl DescriptorStore {
    pub fn new(data_directory: Arc<DataDirectory>, catch_up_period: Duration) -> Self {
        Self {
            tables: OnceCell::new(),
            data_directory,
            uploads: Notify::new(),
            half_capacity: MAX_HALF_CAPACITY.into(),
            catch_up_deadline: Instant::now() + catch_up_period,
        }
    }

    async fn load_tables(&self) -> &Mutex<Tables> {
        let load = async || {
            let data_directory = self.data_directory.clone();
            let half_capacity = self.half_capacity.load(Ordering::Relaxed);
            let tables =
                spawn_blocking(move || file::load_tables(&data_directory, half_capacity)).await;
            Mutex::new(tables.unwrap_or_default())
        };
        self.tables.get_or_init(load).await
    }

    /// Fits the capacity to `max_queue_memory`, and returns the memory that the descriptors then take.
    fn limit_memory(&self, max_queue_memory: u64) -> usize {
        let slot_count = max_queue_memory / QUEUE_MEMORY_PER_SLOT as u64;
        let half_capacity = slot_count.min(MAX_HALF_CAPACITY as u64) as usize;
        self.half_capacity.store(half_capacity, Ordering::Relaxed);
        self.tables.get().map_or(0, |tables| {
            let mut tables = tables.lock();
            tables.set_half_capacity(half_capacity);
            (tables.reserved.len() + tables.overflow.len()) * MEMORY_PER_DESCRIPTOR
        })
    }

    /// Starts to write the descriptors, and returns their size.
    pub fn save_descriptors(&self) -> usize {
        let save = |tables: &Mutex<Tables>| file::save_tables(&tables.lock(), &self.data_directory);
        self.tables.get().map_or(0, save)
    }

    /// Reads a descriptor if `is_upload`, and then writes the one that is held for `key`, if any.
    async fn answer_request(
        &self,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
        key: BlindedKey,
        is_upload: bool,
    ) -> io::Result<()> {
        let tables = self.load_tables().await;
        if is_upload {
            let mut bytes = vec![0; DESCRIPTOR_SIZE];
            stream.read_exact(&mut bytes).await?;
            let descriptor = ServiceDescriptor::verify(&bytes, &key).map_err(io::Error::other)?;
            tables
                .lock()
                .insert_descriptor(key, descriptor, Instant::now());
            self.uploads.notify_one();
        }
        let answer = {
            let (mut tables, now) = (tables.lock(), Instant::now());
            StoreAnswer {
                descriptor: tables.find_descriptor(&key, now),
                is_provisional: now < self.catch_up_deadline
                    && !tables.has_upload_since_start(&key),
            }
        };
        stream.write_all(&answer.encode()).await?;
        stream.shutdown().await
    }
}

impl RelayState {
    /// Call whenever `max_queue_memory` or the descriptors may have changed.
    pub(super) fn charge_descriptors(&self) {
        let data_path = &self.server.data_path;
        let max_queue_memory = data_path.get_load().max_queue_memory;
        data_path.set_store_memory(self.descriptor_store.limit_memory(max_queue_memory));
    }

    pub(super) async fn keep_descriptors_saved(self: Arc<Self>) {
        loop {
            self.descriptor_store.uploads.notified().await;
            let byte_count = self.descriptor_store.save_descriptors();
            sleep(Duration::from_secs_f64(byte_count as f64 / MAX_SAVE_RATE)).await;
        }
    }

    /// The streams end with `circuit`. No client resumes one, and a flood could otherwise leave
    /// thousands of them detached, each with its share of the relay's admission.
    pub(super) async fn serve_store_circuit(self: &Arc<Self>, circuit: Circuit) {
        let (holder, mut aborters) = (Holder::create_unique(), Vec::new());
        let answer_streams = async {
            while let Ok(CircuitEvent::StreamRequested(stream)) = circuit.receive_event().await {
                aborters.push(stream.create_aborter());
                match stream.target.kind {
                    _ if aborters.len() > MAX_STORE_STREAMS => return,
                    TargetKind::Descriptor => self.open_descriptor_stream(stream, holder),
                    _ => stream.reject(ResetReason::NotPermitted),
                }
            }
        };
        let _ = timeout(STORE_CIRCUIT_TIMEOUT, answer_streams).await;
        for aborter in aborters {
            aborter.abort_stream(ResetReason::ConnectionReset);
        }
        circuit.close();
    }

    fn open_descriptor_stream(self: &Arc<Self>, stream: PendingStream, circuit: Holder) {
        let (key, is_upload) = match (
            BlindedKey::parse_host(&stream.target.host),
            stream.target.port,
        ) {
            (Some(key), FETCH_PORT) => (key, false),
            (Some(key), UPLOAD_PORT) => (key, true),
            _ => return stream.reject(ResetReason::NotPermitted),
        };
        let leases = match self.server.admission.admit_stream(circuit, &stream) {
            Ok(leases) => leases,
            Err(refusal) => return stream.reject(refusal.answer),
        };
        let (stream, state) = (
            stream.accept_local(Box::new(Arc::new(leases.lasting))),
            self.clone(),
        );
        self.server.tasks.spawn_control(async move {
            state.charge_descriptors();
            let exchange = state
                .descriptor_store
                .answer_request(stream, key, is_upload);
            // An uploader takes an answer without a descriptor for a failure.
            let _ = timeout(EXCHANGE_TIMEOUT, exchange).await;
            state.charge_descriptors();
        });
    }
}

#[cfg(test)]
mod tests {
    use finchway_directory::hidden::{Day, DescriptorContents, ServiceKey};
    use finchway_protocol::handshake::OnionPublicKey;

    use super::*;

    fn create_descriptor(key: &ServiceKey, revision: u64) -> ServiceDescriptor {
        let contents = DescriptorContents {
            instance_key: OnionPublicKey([9; 32]),
            entries: Vec::new(),
            is_withdrawn: false,
        };
        ServiceDescriptor::seal(key, Day(1), revision, &contents, None).unwrap()
    }

    fn open_store(directory: &tempfile::TempDir) -> DescriptorStore {
        open_store_with(directory, Duration::ZERO)
    }

    fn open_store_with(
        directory: &tempfile::TempDir,
        catch_up_period: Duration,
    ) -> DescriptorStore {
        let data_directory = DataDirectory::open(directory.path()).unwrap();
        DescriptorStore::new(Arc::new(data_directory), catch_up_period)
    }

    async fn exchange_bytes(store: &DescriptorStore, key: BlindedKey, upload: &[u8]) -> Vec<u8> {
        let (mut client, server) = tokio::io::duplex(2 * DESCRIPTOR_SIZE);
        client.write_all(upload).await.unwrap();
        client.shutdown().await.unwrap();
        let _ = store.answer_request(server, key, !upload.is_empty()).await;
        let mut answer = Vec::new();
        client.read_to_end(&mut answer).await.unwrap();
        answer
    }

    #[tokio::test]
    async fn answers_with_the_highest_valid_revision() {
        let (directory, key) = (tempfile::tempdir().unwrap(), ServiceKey::generate());
        let store = open_store(&directory);
        let blinded_key = key.get_name().blind(Day(1));
        assert!(exchange_bytes(&store, blinded_key, &[]).await.is_empty());
        let [first, second, rival, third] =
            [1, 2, 2, 3].map(|revision| create_descriptor(&key, revision));
        for (upload, expected) in [(&second, &second), (&first, &second), (&rival, &second)] {
            let answer = exchange_bytes(&store, blinded_key, upload.as_bytes()).await;
            assert_eq!(answer, expected.as_bytes());
        }

        let mut altered = *third.as_bytes();
        altered[100] ^= 1;
        let foreign = create_descriptor(&ServiceKey::generate(), 9);
        for upload in [&altered[..], foreign.as_bytes(), &third.as_bytes()[..2047]] {
            assert!(exchange_bytes(&store, blinded_key, upload).await.is_empty());
            let answer = exchange_bytes(&store, blinded_key, &[]).await;
            assert_eq!(answer, second.as_bytes());
        }
        let answer = exchange_bytes(&store, blinded_key, third.as_bytes()).await;
        assert_eq!(answer, third.as_bytes());
    }

    #[tokio::test]
    async fn a_restart_keeps_valid_descriptors_and_their_expiry() {
        let directory = tempfile::tempdir().unwrap();
        let [valid, expired, damaged] = [(); 3].map(|()| {
            let key = ServiceKey::generate();
            (key.get_name().blind(Day(1)), create_descriptor(&key, 1))
        });
        let (store, now) = (open_store(&directory), Instant::now());
        for ((key, descriptor), hours) in [valid.clone(), expired.clone(), damaged.clone()]
            .into_iter()
            .zip([1, 0, 1])
        {
            let expires_at = now + Duration::from_hours(hours);
            (store.load_tables().await.lock()).append_descriptor(
                key,
                StoredDescriptor {
                    descriptor,
                    expires_at,
                    is_restored: false,
                },
            );
        }
        store.save_descriptors();
        drop(store);
        let path = directory.path().join(file::FILE_NAME);
        let mut content = std::fs::read(&path).unwrap();
        *content.last_mut().unwrap() ^= 1;
        std::fs::write(&path, &content).unwrap();

        // A run without a request must not replace the file with an empty one.
        open_store(&directory).save_descriptors();
        let store = open_store(&directory);
        assert_eq!(
            exchange_bytes(&store, valid.0, &[]).await,
            valid.1.as_bytes()
        );
        for (key, _) in [expired, damaged] {
            assert!(exchange_bytes(&store, key, &[]).await.is_empty());
        }
        let later = now + Duration::from_mins(61);
        assert_eq!(
            store
                .load_tables()
                .await
                .lock()
                .find_descriptor(&valid.0, later),
            None
        );
        drop(store);

        std::fs::write(&path, &content[..100]).unwrap();
        assert!(
            exchange_bytes(&open_store(&directory), valid.0, &[])
                .await
                .is_empty()
        );
    }

    #[tokio::test]
    async fn answers_are_provisional_after_a_start_until_an_accepted_upload() {
        let (directory, key) = (tempfile::tempdir().unwrap(), ServiceKey::generate());
        let blinded_key = key.get_name().blind(Day(1));
        let [first, second] = [1, 2].map(|revision| create_descriptor(&key, revision));
        // Each run lists its uploads, and the expected descriptor and `is_provisional` after each.
        let runs = [
            vec![
                (&[][..], None, true),
                (second.as_bytes(), Some(&second), false),
            ],
            vec![
                (&[][..], Some(&second), true),
                (first.as_bytes(), Some(&second), true),
                (second.as_bytes(), Some(&second), false),
            ],
        ];
        for exchanges in runs {
            let store = open_store_with(&directory, Duration::from_hours(1));
            for (upload, descriptor, is_provisional) in exchanges {
                let bytes = exchange_bytes(&store, blinded_key, upload).await;
                let expected = StoreAnswer {
                    descriptor: descriptor.cloned(),
                    is_provisional,
                };
                assert_eq!(StoreAnswer::decode(&bytes, &blinded_key), expected);
            }
            store.save_descriptors();
        }
    }

    #[tokio::test]
    async fn a_flood_and_its_file_take_a_part_of_the_memory_limit() {
        const MAX_QUEUE_MEMORY: u64 = 1 << 20;

        let directory = tempfile::tempdir().unwrap();
        let store = open_store(&directory);
        store.limit_memory(MAX_QUEUE_MEMORY);
        for _ in 0..200 {
            let key = ServiceKey::generate();
            let (key, descriptor) = (key.get_name().blind(Day(1)), create_descriptor(&key, 1));
            let answer = exchange_bytes(&store, key, descriptor.as_bytes()).await;
            assert_eq!(answer, descriptor.as_bytes());
        }
        let (file_size, charged_bytes) = (store.save_descriptors(), store.limit_memory(u64::MAX));
        assert!((2 * file_size..MAX_QUEUE_MEMORY as usize / 3).contains(&charged_bytes));
        assert_eq!(store.limit_memory(MAX_QUEUE_MEMORY / 2), charged_bytes / 2);
        drop(store);

        let store = open_store(&directory);
        store.limit_memory(MAX_QUEUE_MEMORY / 4);
        store.load_tables().await;
        assert_eq!(store.limit_memory(u64::MAX), charged_bytes / 4);
    }

    #[test]
    fn only_an_accepted_upload_extends_the_lifetime() {
        let (mut tables, key) = (Tables::default(), BlindedKey([1; 32]));
        let service_key = ServiceKey::generate();
        let [old, new] = [1, 2].map(|revision| create_descriptor(&service_key, revision));
        let start = Instant::now();
        let add_hours = |hours| start + Duration::from_hours(hours);
        tables.insert_descriptor(key, new.clone(), start);
        tables.insert_descriptor(key, new.clone(), add_hours(2));
        tables.insert_descriptor(key, old.clone(), add_hours(4));
        assert_eq!(tables.find_descriptor(&key, add_hours(4)), Some(new));
        assert_eq!(tables.find_descriptor(&key, add_hours(5)), None);
        tables.insert_descriptor(key, old.clone(), add_hours(5));
        assert_eq!(tables.find_descriptor(&key, add_hours(5)), Some(old));
    }

    #[test]
    fn a_flood_evicts_no_earlier_service_and_excludes_no_later_one() {
        let (mut tables, now) = (Tables::default(), Instant::now());
        let service_key = ServiceKey::generate();
        let [first, second] = [1, 2].map(|revision| create_descriptor(&service_key, revision));
        let [earlier, later, popular] = [1, 2, 3].map(|byte| BlindedKey([byte; 32]));
        tables.insert_descriptor(earlier, first.clone(), now);
        for index in 0..4 * MAX_HALF_CAPACITY {
            tables.insert_descriptor(BlindedKey(rand::random()), first.clone(), now);
            if index == MAX_HALF_CAPACITY {
                tables.insert_descriptor(popular, first.clone(), now);
            } else if index % 1000 == 0 {
                tables.find_descriptor(&popular, now);
            }
        }
        tables.insert_descriptor(earlier, second.clone(), now);
        tables.insert_descriptor(later, second.clone(), now);
        assert_eq!(
            tables.find_descriptor(&earlier, now).as_ref(),
            Some(&second)
        );
        assert_eq!(tables.find_descriptor(&later, now), Some(second));
        assert_eq!(tables.find_descriptor(&popular, now).as_ref(), Some(&first));
        let count_descriptors = |tables: &Tables| tables.reserved.len() + tables.overflow.len();
        assert_eq!(count_descriptors(&tables) * DESCRIPTOR_SIZE, 64 << 20);

        tables.insert_descriptor(later, first, now + DESCRIPTOR_LIFETIME);
        assert_eq!(count_descriptors(&tables), 1);
    }
}
