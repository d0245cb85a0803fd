//! Peers that request downloads and then stop taking them.

use std::{net::SocketAddr, time::Duration};

use anyhow::{Context, Result, bail};
use finchway_protocol::{
    cell::CellSize,
    credit::MAX_WINDOW,
    frame::{CircuitId, CircuitPurpose, CreateRequest, Frame},
    handshake::{HandshakeReply, Initiator},
    liveness::HEARTBEAT_INTERVAL,
    message::{
        ControlMessage, Message, OpenRequest, ResumePoint, StreamId, StreamMessage, StreamToken,
        Target,
    },
    onion::Onion,
};
use finchway_transport::frame_stream::FrameStream;
use socket2::{SockFilter, SockRef};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    flood::FLOOD_RUNTIME,
    network::Network,
    traffic::{Bystanders, Download, encode_download_request, start_server},
};

const RELAY_CONFIG: &str = "bandwidth_rate = '200 Mbit/s'\nmax_queue_memory = '32 MiB'";
const RECOVERY_DURATION: Duration = Duration::from_secs(3);

/// Twice what the socket buffers of a stalled link hold.
const RECOVERY_BYTES: usize = 512 * 1024;

#[derive(Clone, Copy, PartialEq)]
pub enum LinkStall {
    /// The peer sends heartbeats and does not read.
    ZeroWindow,
    /// The peer's kernel drops every packet, for slightly less than the heartbeat timeout.
    BlackHole,
}

pub async fn stop_readers(network: &Network) -> Result<()> {
    network.configure_all_relays(RELAY_CONFIG).await?;
    let mut bystanders = Bystanders::start(network, 5).await?;
    let (server, mut downloads) = (start_server()?, Vec::new());
    for _ in 0..200 {
        downloads.push(Download::start(network.open_stream(0, server).await?).await?);
    }
    bystanders
        .measure_service("during", Duration::from_secs(20))
        .await?;
    bystanders
        .measure_service("buffers full", Duration::from_secs(5))
        .await?;
    network.print_memory()?;
    let progress = Download::read_all(&mut downloads, Instant::now(), RECOVERY_DURATION).await?;
    println!(
        "  longest gaps of the restarted readers: {}",
        progress.longest_gaps
    );
    Ok(())
}

/// Grants unlimited credit to `circuit_count` downloads on one link, and then stalls the link.
pub async fn stall_link(network: &Network, stall: LinkStall, circuit_count: u32) -> Result<()> {
    network.configure_all_relays(RELAY_CONFIG).await?;
    let mut bystanders = Bystanders::start(network, 5).await?;
    // On the main thread, a burst of connections to this server would delay the typing sessions.
    let server = FLOOD_RUNTIME.spawn(async { start_server() }).await??;
    let mut link = network.connect_to_guard().await?;
    let mut circuits = Vec::new();
    for circuit_id in (0..circuit_count).map(|index| CircuitId(2 * index + 1)) {
        circuits.push((
            circuit_id,
            build_circuit(network, &mut link, circuit_id).await?,
        ));
    }
    for (circuit_id, mut onion) in circuits {
        queue_download(&mut link, circuit_id, &mut onion, server);
    }
    receive_cells(&mut link).await?;

    let mut duration = Duration::from_secs(15);
    if stall == LinkStall::BlackHole {
        const RETURN_ZERO: SockFilter = SockFilter::new(0x06, 0, 0, 0);
        SockRef::from(link.stream.get_socket()).attach_filter(&[RETURN_ZERO])?;
        duration = Duration::from_millis(2200);
    }
    tokio::select! {
        result = bystanders.measure_service("during", duration) => result?,
        result = send_heartbeats(&mut link) => result?,
    }
    let guard_metrics =
        finchway_metrics::fetch_metrics(network.manifest.relays[0].metrics_address)?;
    println!(
        "  unsent bytes in the guard's kernel: {}",
        guard_metrics.sum_samples("finchway_kernel_unsent_bytes")
    );
    if stall == LinkStall::BlackHole {
        SockRef::from(link.stream.get_socket()).detach_filter()?;
    }
    let ended_at = Instant::now();
    receive_cells(&mut link).await?;
    println!(
        "  {RECOVERY_BYTES} bytes arrived within {:.1?} of the stall's end",
        ended_at.elapsed()
    );
    network.print_memory()
}

pub async fn send_heartbeats(link: &mut FrameStream) -> Result<()> {
    loop {
        link.queue_heartbeat();
        link.flush_frames().await?;
        sleep(HEARTBEAT_INTERVAL).await;
    }
}

async fn receive_cells(link: &mut FrameStream) -> Result<()> {
    let mut byte_count = 0;
    let receive = link.find_frame(|frame| {
        if let Frame::Cell { cell, .. } = frame {
            byte_count += cell.len();
        }
        (byte_count >= RECOVERY_BYTES).then_some(())
    });
    Ok(timeout(RECOVERY_DURATION, receive)
        .await
        .context("the link is frozen")??)
}

pub async fn build_circuit(
    network: &Network,
    link: &mut FrameStream,
    circuit_id: CircuitId,
) -> Result<Onion> {
    let mut onion = Onion::default();
    for (position, record) in (0..).zip(&network.records) {
        let (address, identity) = (record.addresses[0], record.identity);
        let (initiator, handshake) = Initiator::start(&identity, &record.onion_key, position)?;
        if position == 0 {
            let request = CreateRequest {
                position,
                purpose: CircuitPurpose::Normal,
                handshake,
            };
            link.queue_frame(&Frame::Create {
                circuit_id,
                request,
            });
        } else {
            let message = Message::Control(ControlMessage::Extend {
                address: address.into(),
                identity,
                purpose: CircuitPurpose::Normal,
                handshake,
            });
            link.queue_messages(circuit_id, &mut onion, CellSize::Small, &[message]);
        }
        let reply = link
            .find_frame(|frame| parse_reply(frame, &mut onion).transpose())
            .await??;
        onion.add_hop(&initiator.finish(&reply)?);
    }
    Ok(onion)
}

fn parse_reply(frame: Frame<'_>, onion: &mut Onion) -> Result<Option<HandshakeReply>> {
    match frame {
        Frame::Heartbeat { .. } => Ok(None),
        Frame::Created { reply, .. } => Ok(Some(reply)),
        Frame::Cell { cell, .. } => {
            match Message::decode(&mut onion.open_cell(&mut cell.to_vec())?)? {
                Some(Message::Control(ControlMessage::Extended(reply))) => Ok(Some(reply)),
                message => bail!("expected a handshake reply, got {message:?}"),
            }
        }
        _ => bail!("expected a handshake reply, got {frame:?}"),
    }
}

fn queue_download(
    link: &mut FrameStream,
    circuit_id: CircuitId,
    onion: &mut Onion,
    server: SocketAddr,
) {
    let open = StreamMessage::Open(OpenRequest {
        token: StreamToken(rand::random()),
        epoch: 0,
        resume_point: ResumePoint {
            received_offset: 0,
            credit_limit: MAX_WINDOW.into(),
        },
        target: Some(Target::new(server.ip().to_string(), server.port())),
        send_offset: 0,
        send_time_ms: 0,
        round_trip_ms: 100,
    });
    let request = encode_download_request(0);
    let messages =
        [open, StreamMessage::Data(&request)].map(|message| Message::Stream(StreamId(0), message));
    link.queue_messages(circuit_id, onion, CellSize::Small, &messages);
    link.queue_frame(&Frame::Credit {
        circuit_id,
        byte_count: MAX_WINDOW,
    });
}
