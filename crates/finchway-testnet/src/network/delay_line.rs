//! Delay, jitter, loss and reordering in user space, where netem is absent or insufficient.
//!
//! A packet socket in the core reads the frames that the core's IP stack ignores, and writes each
//! to its destination's access link when it is due. The due time derives from the kernel's receive
//! timestamp, so a late read adds no delay. A packet socket, unlike TUN, needs no device file.

use std::collections::HashMap;
use std::io::IoSliceMut;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, poll};
use nix::sys::socket::{
    AddressFamily, ControlMessageOwned, LinkAddr, MsgFlags, SockFlag, SockProtocol, SockType,
    getsockopt, recvmsg, sendto, setsockopt, socket, sockopt,
};
use nix::sys::time::TimeSpec;
use nix::{getsockopt_impl, libc, setsockopt_impl, sockopt_impl};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use socket2::{SockFilter, SockRef};

use super::delay_queue::DelayQueue;
use super::frame::{MAX_FRAME_BYTES, SOCKET_BUFFER_BYTES, get_node_index, read_addresses};
use super::impairment::LinkImpairments;
use super::tunnel::{DELIVERY_THREAD_COUNT, Tunnel};
use crate::fault::StallSchedule;
use crate::records::DelayLineRecords;
use crate::scenario::{Change, Scenario};
use crate::threads::compute_delay_line_thread_count;

/// The longest sleep while frames are queued, which is also the shortest accurate delay.
const MAX_SLEEP: Duration = Duration::from_micros(400);
/// With a tunnel, frames are read in batches, so that they cause no wake-ups here and fewer in the
/// machine's own network stack. Their emulated delay absorbs the wait.
const TUNNEL_BATCH_INTERVAL: Duration = Duration::from_millis(1);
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
pub struct Routes {
    /// The core's interface toward each node, by node index. `None` for a node on another machine.
    interfaces: Vec<Option<LinkAddr>>,
    tunnel: Option<Arc<Tunnel>>,
}

/// A handle to the delay line's threads, which end when the handle is dropped.
pub struct DelayLine {
    shards: Vec<Arc<Mutex<Shard>>>,
}

/// The state of one thread, which handles a part of the TCP connections.
struct Shard {
    links: LinkImpairments,
    rng: Xoshiro256PlusPlus,
    queue: DelayQueue,
}

impl DelayLine {
    /// Attaches to all interfaces of the calling thread's network namespace.
    pub fn start(scenario: &Scenario, seed: u64, routes: Routes) -> Result<Self> {
        let (links, routes) = (LinkImpairments::new(scenario, seed), Arc::new(routes));
        let thread_count = match routes.tunnel {
            // A second reader of the tunnel would reorder frames.
            Some(_) => 1,
            None => compute_delay_line_thread_count(routes.interfaces.len(), scenario),
        };
        let mut shards = Vec::new();
        for index in 0..thread_count as u64 {
            let socket = open_packet_socket().context("cannot open the delay line's socket")?;
            let shard = Arc::new(Mutex::new(Shard {
                links: links.clone(),
                rng: Xoshiro256PlusPlus::seed_from_u64(seed ^ (index << 32)),
                queue: DelayQueue::default(),
            }));
            shards.push(Arc::clone(&shard));
            for queue_index in routes.tunnel.iter().flat_map(|_| 0..DELIVERY_THREAD_COUNT) {
                let (socket, routes) = (socket.try_clone()?, Arc::downgrade(&routes));
                spawn_thread("tunnel", move || {
                    deliver_tunneled_frames(&socket, &routes, queue_index)
                })?;
            }
            let routes = Arc::clone(&routes);
            spawn_thread("delay-line", move || {
                forward_frames(&socket, &shard, &routes)
            })?;
        }
        Ok(Self { shards })
    }

    pub fn apply_change(&self, change: &Change) {
        for shard in &self.shards {
            shard.lock().links.apply_change(change);
        }
    }

    /// The times of `stalls` count from the Unix epoch.
    pub fn set_stalls(&self, stalls: StallSchedule) {
        let stalls = Arc::new(stalls);
        for shard in &self.shards {
            shard.lock().links.stalls = Arc::clone(&stalls);
        }
    }

    /// Returns the statistics accumulated since the previous call.
    pub fn take_records(&self) -> DelayLineRecords {
        let mut total = DelayLineRecords::default();
        for shard in &self.shards {
            total.add_records(std::mem::take(&mut shard.lock().queue.records));
        }
        total
    }
}

impl Routes {
    /// `devices` names each node's interface in the calling thread's network namespace.
    pub fn resolve<'a>(
        devices: impl Iterator<Item = Option<&'a String>>,
        tunnel: Option<Arc<Tunnel>>,
    ) -> Result<Self> {
        let addresses: HashMap<_, _> = nix::ifaddrs::getifaddrs()?
            .filter_map(|entry| Some((entry.interface_name, *entry.address?.as_link_addr()?)))
            .collect();
        let interfaces = devices
            .map(|device| addresses.get(device?).copied())
            .collect();
        Ok(Self { interfaces, tunnel })
    }

    /// Fails if the emulation drops `frame`. A frame without a route is discarded, as by a router.
    fn send_frame(&self, socket: &OwnedFd, frame: &[u8]) -> Result<()> {
        let [_, destination] = read_addresses(frame).context("the frame has no IPv4 header")?;
        if let Some(Some(interface)) = self.interfaces.get(get_node_index(destination)) {
            sendto(socket.as_raw_fd(), frame, interface, MsgFlags::empty())?;
        }
        Ok(())
    }

    /// A frame for another machine waits there, and any other in the queue of `shard`.
    fn delay_frame(&self, shard: &mut Shard, frame: &[u8], arrival_time: Duration) {
        let Shard { links, rng, queue } = shard;
        if let Some(addresses) = read_addresses(frame)
            && let Some(due_time) = links.draw_due_time(addresses, arrival_time, rng)
        {
            let node_index = get_node_index(addresses[1]);
            match &self.tunnel {
                Some(tunnel) if tunnel.is_remote(node_index) => {
                    tunnel.queue_frame(frame, node_index, due_time);
                }
                _ => queue.push_frame(frame, due_time),
            }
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

fn deliver_tunneled_frames(
    socket: &OwnedFd,
    routes: &Weak<Routes>,
    queue_index: usize,
) -> Result<()> {
    while let Some(routes) = routes.upgrade()
        && let Some(tunnel) = &routes.tunnel
    {
        if !tunnel.deliver_frames(queue_index, |frame| {
            routes.send_frame(socket, frame).is_ok()
        })? {
            // The threads would otherwise keep each other's reference alive.
            drop(routes);
            thread::sleep(MAX_SLEEP);
        }
    }
    Ok(())
}

fn open_packet_socket() -> Result<OwnedFd> {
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
    SockRef::from(&socket).attach_filter(&create_frame_filter())?;
    setsockopt(&socket, PacketFanout, &(libc::PACKET_FANOUT_HASH << 16))?;
    Ok(socket)
}

/// Accepts only frames for another MAC address. The core's IP stack forwards the others.
fn create_frame_filter() -> [SockFilter; 4] {
    use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET};
    let packet_type_offset = (libc::SKF_AD_OFF + libc::SKF_AD_PKTTYPE).cast_unsigned();
    [
        (BPF_LD | BPF_ABS, 0, packet_type_offset),
        (BPF_JMP | BPF_JEQ, 1, libc::PACKET_OTHERHOST.into()),
        (BPF_RET, 0, u32::MAX),
        (BPF_RET, 0, 0),
    ]
    .map(|(opcode, jump_if_false, operand)| {
        SockFilter::new(opcode as u16, 0, jump_if_false, operand)
    })
}

fn forward_frames(
    socket: &OwnedFd,
    shared_shard: &Arc<Mutex<Shard>>,
    routes: &Routes,
) -> Result<()> {
    let mut frame_buffer = vec![0; MAX_FRAME_BYTES];
    let mut control_buffer = nix::cmsg_space!(TimeSpec);
    while Arc::strong_count(shared_shard) > 1 {
        let mut shard = shared_shard.lock();
        let read_result = (0..MAX_READS_PER_ITERATION).try_for_each(|_| {
            read_frame(socket, &mut frame_buffer, &mut control_buffer)
                .map(|(frame, arrival_time)| routes.delay_frame(&mut shard, frame, arrival_time))
        });
        if let Some(tunnel) = &routes.tunnel {
            tunnel.send_due_batches();
        }
        let queue = &mut shard.queue;
        // The socket can have overflowed only if it holds more frames than one iteration reads.
        if read_result.is_ok() {
            queue.records.drop_count += u64::from(getsockopt(socket, PacketStatistics)?.tp_drops);
        }
        while let Some(frame) = queue.pop_due_frame(SystemTime::UNIX_EPOCH.elapsed()?) {
            queue.records.drop_count += u64::from(routes.send_frame(socket, &frame).is_err());
        }
        let next_due_time = queue.get_next_due_time();
        drop(shard);
        match read_result {
            Err(Errno::EAGAIN) if routes.tunnel.is_some() => thread::sleep(TUNNEL_BATCH_INTERVAL),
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

/// Returns the frame with its arrival time.
fn read_frame<'a>(
    socket: &OwnedFd,
    frame_buffer: &'a mut [u8],
    control_buffer: &mut [u8],
) -> nix::Result<(&'a [u8], Duration)> {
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
    Ok((&frame_buffer[..frame_length], arrival_time))
}
