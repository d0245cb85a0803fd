//! Delay, jitter and loss in user space, for kernels without netem.
//!
//! The core routes packets into a veth pair. A packet socket on the far end reads each frame and
//! writes it back when it is due. The due time derives from the kernel's receive timestamp, so a
//! late read adds no delay. A packet socket, unlike TUN, needs no access to a device file.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::io::IoSliceMut;
use std::net::Ipv4Addr;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, poll};
use nix::sys::socket::{
    AddressFamily, ControlMessageOwned, MsgFlags, SockFlag, SockProtocol, SockType, bind,
    getsockopt, recvmsg, send, setsockopt, socket, sockopt,
};
use nix::sys::time::TimeSpec;
use nix::{getsockopt_impl, libc, setsockopt_impl, sockopt_impl};
use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::frame::{MAX_FRAME_BYTES, SOCKET_BUFFER_BYTES, get_node_index, read_addresses};
use super::regions::RegionDelays;
use super::shaping::Impairment;
use super::tunnel::Tunnel;
use crate::records::DelayLineRecords;

/// Frames due within this time leave together. It equals the kernel's default timer slack, so
/// the error is centered on zero.
const RELEASE_TOLERANCE: Duration = Duration::from_micros(50);
/// The longest sleep while frames are queued, which is also the shortest accurate delay.
const MAX_SLEEP: Duration = Duration::from_micros(400);
const MAX_READS_PER_ITERATION: usize = 64;
const IDLE_POLL_TIMEOUT_MS: u16 = 100;

sockopt_impl!(
    /// Prefixes frames with a virtio header, which preserves checksum and segmentation offload.
    PacketVirtioHeader,
    SetOnly,
    libc::SOL_PACKET,
    libc::PACKET_VNET_HDR,
    bool
);

sockopt_impl!(
    /// The packet and drop counts since the previous read. `SO_RXQ_OVFL` is no substitute: on Linux
    /// 7.3 with hardened user copies, the first drop that it reports kills the reading thread.
    PacketStatistics,
    GetOnly,
    libc::SOL_PACKET,
    libc::PACKET_STATISTICS,
    libc::tpacket_stats
);

sockopt_impl!(
    /// Divides the frames among several sockets, keeping each TCP connection on one of them.
    PacketFanout,
    SetOnly,
    libc::SOL_PACKET,
    libc::PACKET_FANOUT,
    u32
);

/// What depends on a frame's destination.
#[derive(Clone, Default)]
pub struct Routes {
    pub regions: Arc<RegionDelays>,
    pub tunnel: Option<Arc<Tunnel>>,
}

/// A handle to the delay line's threads, which end when the handle is dropped.
pub struct DelayLine {
    queues: Vec<Arc<Mutex<DelayQueue>>>,
}

impl DelayLine {
    /// Attaches to `device` in the calling thread's network namespace.
    pub fn start(device: &str, seed: u64, thread_count: u64, routes: Routes) -> Result<Self> {
        let mut queues = Vec::new();
        for index in 0..thread_count {
            let socket =
                open_packet_socket(device).context("cannot open the delay line's socket")?;
            setsockopt(&socket, PacketFanout, &(libc::PACKET_FANOUT_HASH << 16))?;
            let queue = Arc::new(Mutex::new(DelayQueue::new(
                seed ^ (index << 32),
                routes.clone(),
            )));
            queues.push(Arc::clone(&queue));
            // A second reader of the tunnel would reorder frames.
            if let Some(tunnel) = routes.tunnel.as_ref().filter(|_| index == 0) {
                let (socket, tunnel) = (socket.try_clone()?, Arc::downgrade(tunnel));
                spawn_thread("tunnel", move || deliver_tunneled_frames(&socket, &tunnel))?;
            }
            spawn_thread("delay-line", move || forward_frames(&socket, &queue))?;
        }
        Ok(Self { queues })
    }

    pub fn set_impairment(&self, source: Ipv4Addr, impairment: Impairment) {
        for queue in &self.queues {
            queue.lock().sources.entry(source).or_default().impairment = impairment;
        }
    }

    /// Returns the statistics accumulated since the previous call.
    pub fn take_records(&self) -> DelayLineRecords {
        let mut total = DelayLineRecords::default();
        for queue in &self.queues {
            let records = std::mem::take(&mut queue.lock().records);
            total.drop_count += records.drop_count;
            for (lateness, count) in records.lateness.counts {
                *total.lateness.counts.entry(lateness).or_default() += count;
            }
        }
        total
    }
}

#[derive(Default)]
struct Source {
    impairment: Impairment,
    last_due_time: Duration,
}

/// Frames ordered by due time. Times are offsets from the Unix epoch, as in kernel timestamps.
struct DelayQueue {
    routes: Routes,
    sources: HashMap<Ipv4Addr, Source>,
    /// Due time, sequence number and frame.
    frames: BinaryHeap<Reverse<(Duration, u64, Vec<u8>)>>,
    next_sequence_number: u64,
    rng: Xoshiro256PlusPlus,
    records: DelayLineRecords,
}

impl DelayQueue {
    fn new(seed: u64, routes: Routes) -> Self {
        Self {
            routes,
            sources: HashMap::new(),
            frames: BinaryHeap::new(),
            next_sequence_number: 0,
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            records: DelayLineRecords::default(),
        }
    }

    fn push_frame(&mut self, addresses: [Ipv4Addr; 2], frame: &[u8], arrival_time: Duration) {
        let source = self.sources.entry(addresses[0]).or_default();
        let Impairment {
            delay,
            jitter,
            loss_percent,
        } = source.impairment;
        if self.rng.random_bool(loss_percent / 100.0) {
            return;
        }
        let due_time = arrival_time + delay + jitter.mul_f64(self.rng.random());
        source.last_due_time = source.last_due_time.max(due_time);
        self.frames.push(Reverse((
            source.last_due_time + self.routes.regions.get_delay(addresses),
            self.next_sequence_number,
            frame.to_vec(),
        )));
        self.next_sequence_number += 1;
    }

    fn get_next_due_time(&self) -> Option<Duration> {
        self.frames.peek().map(|Reverse((due_time, ..))| *due_time)
    }

    fn pop_due_frame(&mut self, now: Duration) -> Option<Vec<u8>> {
        let due_time = self
            .get_next_due_time()
            .filter(|&time| time <= now + RELEASE_TOLERANCE)?;
        self.records.lateness.record(now.saturating_sub(due_time));
        self.frames.pop().map(|Reverse((.., frame))| frame)
    }
}

impl Routes {
    /// Passes `frame` to the core of its destination's machine. Returns `false` if it is dropped.
    fn send_frame(&self, socket: &OwnedFd, frame: &[u8]) -> bool {
        let node_index = read_addresses(frame).map(|[_, destination]| get_node_index(destination));
        match self.tunnel.as_ref().zip(node_index) {
            Some((tunnel, index)) if tunnel.is_remote(index) => {
                tunnel.send_frame(frame, index).is_ok()
            }
            _ => send(socket.as_raw_fd(), frame, MsgFlags::empty()).is_ok(),
        }
    }
}

fn spawn_thread(
    name: &'static str,
    body: impl FnOnce() -> Result<()> + Send + 'static,
) -> Result<()> {
    thread::Builder::new()
        .name(name.to_owned())
        .spawn(move || {
            if let Err(error) = body() {
                tracing::error!("the {name} thread failed: {error}");
            }
        })?;
    Ok(())
}

/// The sending machine has already delayed these frames.
fn deliver_tunneled_frames(socket: &OwnedFd, tunnel: &Weak<Tunnel>) -> Result<()> {
    let mut buffer = [0; MAX_FRAME_BYTES];
    while let Some(tunnel) = tunnel.upgrade() {
        if let Some(frame) = tunnel.receive_frame(&mut buffer)?
            && send(socket.as_raw_fd(), frame, MsgFlags::empty()).is_err()
        {
            tunnel.record_drop();
        }
    }
    Ok(())
}

fn open_packet_socket(device: &str) -> Result<OwnedFd> {
    let flags = SockFlag::SOCK_CLOEXEC | SockFlag::SOCK_NONBLOCK;
    let socket = socket(
        AddressFamily::Packet,
        SockType::Raw,
        flags,
        SockProtocol::EthIp,
    )?;
    setsockopt(&socket, PacketVirtioHeader, &true)?;
    setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
    setsockopt(&socket, sockopt::RcvBuf, &SOCKET_BUFFER_BYTES)?;
    let address = nix::ifaddrs::getifaddrs()?
        .filter(|interface| interface.interface_name == device)
        .find_map(|interface| interface.address?.as_link_addr().copied())
        .with_context(|| format!("interface {device} does not exist"))?;
    bind(socket.as_raw_fd(), &address)?;
    Ok(socket)
}

fn forward_frames(socket: &OwnedFd, shared_queue: &Arc<Mutex<DelayQueue>>) -> Result<()> {
    let mut frame_buffer = vec![0; MAX_FRAME_BYTES];
    let mut control_buffer = nix::cmsg_space!(TimeSpec);
    while Arc::strong_count(shared_queue) > 1 {
        let mut queue = shared_queue.lock();
        let read_result = (0..MAX_READS_PER_ITERATION).try_for_each(|_| {
            read_frame(socket, &mut frame_buffer, &mut control_buffer, &mut queue)
        });
        // The socket can have overflowed only if it holds more frames than one iteration reads.
        if read_result.is_ok() {
            queue.records.drop_count += u64::from(getsockopt(socket, PacketStatistics)?.tp_drops);
        }
        while let Some(frame) = queue.pop_due_frame(SystemTime::UNIX_EPOCH.elapsed()?) {
            let is_sent = queue.routes.send_frame(socket, &frame);
            queue.records.drop_count += u64::from(!is_sent);
        }
        let next_due_time = queue.get_next_due_time();
        drop(queue);
        match read_result {
            Err(Errno::EAGAIN) => wait_for_frame(socket, next_due_time)?,
            result => result?,
        }
    }
    Ok(())
}

/// Sleeps rather than polls while frames are queued, so that arrivals cause no wake-ups.
fn wait_for_frame(socket: &OwnedFd, next_due_time: Option<Duration>) -> Result<()> {
    if let Some(due_time) = next_due_time {
        thread::sleep(
            due_time
                .saturating_sub(SystemTime::UNIX_EPOCH.elapsed()?)
                .min(MAX_SLEEP),
        );
        return Ok(());
    }
    match poll(
        &mut [PollFd::new(socket.as_fd(), PollFlags::POLLIN)],
        IDLE_POLL_TIMEOUT_MS,
    ) {
        Ok(_) | Err(Errno::EINTR) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

fn read_frame(
    socket: &OwnedFd,
    frame_buffer: &mut [u8],
    control_buffer: &mut [u8],
    queue: &mut DelayQueue,
) -> nix::Result<()> {
    let mut slices = [IoSliceMut::new(frame_buffer)];
    let message = recvmsg::<()>(
        socket.as_raw_fd(),
        &mut slices,
        Some(control_buffer),
        MsgFlags::empty(),
    )?;
    let mut arrival_time = Duration::ZERO;
    for control_message in message.cmsgs()? {
        if let ControlMessageOwned::ScmTimestampns(timestamp) = control_message {
            arrival_time = timestamp.into();
        }
    }
    let frame_length = message.bytes;
    let frame = &frame_buffer[..frame_length];
    if let Some(addresses) = read_addresses(frame) {
        queue.push_frame(addresses, frame, arrival_time);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const SOURCE: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);

    /// Queues 10,000 numbered frames that arrive at time zero with a delay of 10 to 15 ms.
    fn fill_queue(loss_percent: f64) -> DelayQueue {
        let mut queue = DelayQueue::new(1, Routes::default());
        let [delay, jitter] = [10, 5].map(Duration::from_millis);
        queue.sources.entry(SOURCE).or_default().impairment = Impairment {
            delay,
            jitter,
            loss_percent,
        };
        for number in 0..10_000_u16 {
            queue.push_frame([SOURCE; 2], &number.to_be_bytes(), Duration::ZERO);
        }
        queue
    }

    fn drain_queue(queue: &mut DelayQueue, now_ms: u64) -> Vec<Vec<u8>> {
        std::iter::from_fn(|| queue.pop_due_frame(Duration::from_millis(now_ms))).collect()
    }

    #[test]
    fn jitter_is_bounded_and_preserves_order() {
        let mut queue = fill_queue(0.0);
        assert!(drain_queue(&mut queue, 9).is_empty());
        let frames = drain_queue(&mut queue, 15);
        assert_eq!(frames.len(), 10_000);
        assert!(frames.is_sorted());
    }

    #[test]
    fn loss_drops_the_configured_share() {
        let frame_count = drain_queue(&mut fill_queue(10.0), 15).len();
        assert!(
            (8_850..9_150).contains(&frame_count),
            "frame_count {frame_count}"
        );
    }
}
