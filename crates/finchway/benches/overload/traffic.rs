//! Destination servers, and the admitted circuits whose promises each case checks.

use std::{net::SocketAddr, time::Duration};

use anyhow::{Context, Result, ensure};
use finchway_testnet::load::payload::Payload;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    task::JoinSet,
    time::{Instant, sleep_until, timeout, timeout_at},
};

use crate::{network::Network, statistics::Durations};

/// A stream's first byte selects what the server does.
const ECHO_COMMAND: u8 = 0;
const DOWNLOAD_COMMAND: u8 = 1;

const CHUNK_SIZE: usize = 16 * 1024;
const TYPING_INTERVAL: Duration = Duration::from_millis(20);
const DOWNLOAD_COUNT: usize = 20;
const WARM_UP_DURATION: Duration = Duration::from_secs(5);

pub fn start_server() -> Result<SocketAddr> {
    let socket = TcpSocket::new_v4()?;
    socket.set_send_buffer_size(128 * 1024)?;
    socket.bind(([127, 0, 0, 1], 0).into())?;
    let listener = socket.listen(4096)?;
    let address = listener.local_addr()?;
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(serve_connection(socket));
        }
    });
    Ok(address)
}

async fn serve_connection(mut socket: TcpStream) -> Result<()> {
    socket.set_nodelay(true)?;
    while socket.read_u8().await? == ECHO_COMMAND {
        socket.write_u8(ECHO_COMMAND).await?;
    }
    let mut payload = Payload::new(socket.read_u64().await?);
    loop {
        socket.write_all(payload.take_chunk(CHUNK_SIZE)).await?;
        // Filling the kernel's buffers in one go would delay the other tasks on this thread.
        tokio::task::yield_now().await;
    }
}

pub fn encode_download_request(seed: u64) -> Vec<u8> {
    [&[DOWNLOAD_COMMAND][..], &seed.to_be_bytes()].concat()
}

/// An endless download whose every byte is checked.
pub struct Download {
    socket: TcpStream,
    payload: Payload,
}

#[derive(Default)]
pub struct DownloadProgress {
    pub first_byte_delays: Durations,
    /// Each download's longest wait after its first byte.
    pub longest_gaps: Durations,
    pub megabits_per_second: f64,
}

impl Download {
    pub async fn start(mut socket: TcpStream) -> Result<Self> {
        let seed = rand::random();
        socket.write_all(&encode_download_request(seed)).await?;
        Ok(Self {
            socket,
            payload: Payload::new(seed),
        })
    }

    /// Reads all `downloads` from `started_at` for `duration`.
    pub async fn read_all(
        downloads: &mut Vec<Self>,
        started_at: Instant,
        duration: Duration,
    ) -> Result<DownloadProgress> {
        let tasks: JoinSet<_> = downloads
            .drain(..)
            .map(|download| download.read_until(started_at + duration))
            .collect();
        let mut progress = DownloadProgress::default();
        for result in tasks.join_all().await {
            let (download, read_times, byte_count) = result.context("a download has failed")?;
            progress
                .first_byte_delays
                .0
                .push(read_times[0] - started_at);
            progress
                .longest_gaps
                .0
                .extend(read_times.windows(2).map(|pair| pair[1] - pair[0]).max());
            progress.megabits_per_second += byte_count as f64 * 8e-6 / duration.as_secs_f64();
            downloads.push(download);
        }
        Ok(progress)
    }

    /// The returned times end with `deadline`, so that an unfinished wait counts.
    async fn read_until(mut self, deadline: Instant) -> Result<(Self, Vec<Instant>, usize)> {
        let (mut buffer, mut read_times, mut byte_count) = (vec![0; CHUNK_SIZE], Vec::new(), 0);
        while let Ok(result) = timeout_at(deadline, self.socket.read(&mut buffer)).await {
            let chunk = &buffer[..result?];
            ensure!(!chunk.is_empty(), "unexpected end of file");
            self.payload.verify_chunk(chunk)?;
            read_times.push(Instant::now());
            byte_count += chunk.len();
        }
        read_times.push(deadline);
        Ok((self, read_times, byte_count))
    }
}

/// Typing sessions, and downloads that saturate the path, each on a circuit of the last client.
pub struct Bystanders {
    typing_sockets: Vec<TcpStream>,
    downloads: Vec<Download>,
}

impl Bystanders {
    pub async fn start(network: &Network, typing_count: usize) -> Result<Self> {
        let server = start_server()?;
        let open_stream = || network.open_stream(crate::network::CLIENT_COUNT - 1, server);
        let mut bystanders = Self {
            typing_sockets: Vec::new(),
            downloads: Vec::new(),
        };
        for _ in 0..typing_count {
            bystanders.typing_sockets.push(open_stream().await?);
        }
        for _ in 0..DOWNLOAD_COUNT {
            bystanders
                .downloads
                .push(Download::start(open_stream().await?).await?);
        }
        bystanders
            .measure_service("before", WARM_UP_DURATION)
            .await?;
        Ok(bystanders)
    }

    pub async fn measure_service(&mut self, label: &str, duration: Duration) -> Result<()> {
        let typing_tasks: JoinSet<_> = self
            .typing_sockets
            .drain(..)
            .map(|socket| run_typing(socket, duration))
            .collect();
        let progress = Download::read_all(&mut self.downloads, Instant::now(), duration).await?;
        let mut round_trips = Durations::default();
        for result in timeout(duration, typing_tasks.join_all())
            .await
            .context("a typing session has stalled")?
        {
            let (socket, durations) = result?;
            round_trips.0.extend(durations);
            self.typing_sockets.push(socket);
        }
        println!("  {label}: typing round trips: {round_trips}");
        println!(
            "  {label}: {:.1} Mbit/s, longest download gaps: {}",
            progress.megabits_per_second, progress.longest_gaps
        );
        Ok(())
    }
}

/// Sends on a schedule, and times each echo from its scheduled time.
async fn run_typing(
    mut socket: TcpStream,
    duration: Duration,
) -> Result<(TcpStream, Vec<Duration>)> {
    let started_at = Instant::now() + TYPING_INTERVAL.mul_f64(rand::random());
    let schedule = (0..duration.div_duration_f64(TYPING_INTERVAL) as u32)
        .map(|index| started_at + TYPING_INTERVAL * index);
    let (mut reader, mut writer) = socket.split();
    let send_all = async {
        for time in schedule.clone() {
            sleep_until(time).await;
            writer.write_u8(ECHO_COMMAND).await?;
        }
        anyhow::Ok(())
    };
    let mut round_trips = Vec::new();
    let receive_all = async {
        for time in schedule.clone() {
            reader.read_u8().await?;
            round_trips.push(time.elapsed());
        }
        Ok(())
    };
    tokio::try_join!(send_all, receive_all)?;
    Ok((socket, round_trips))
}
