//! Floods the guard with circuit requests.

use std::{collections::BTreeMap, hint, io, ops::Range, sync::LazyLock, time::Duration};

use anyhow::{Context, Result, bail};
use finchway_protocol::{
    frame::{CircuitId, CircuitPurpose, CreateRequest, Frame},
    handshake::Initiator,
};
use finchway_testnet::monitor::read_cpu_time;
use finchway_transport::{connection_refusal::ConnectionRefusal, frame_stream::FrameStream};
use rustix::{
    process::{Pid, Signal},
    thread::{sched_getaffinity, sched_setaffinity},
};
use tokio::{
    runtime::{Builder, Runtime},
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use crate::{
    network::{Network, send_signal},
    statistics::Durations,
    traffic::Bystanders,
};

const FLOOD_DURATION: Duration = Duration::from_secs(5);
const SEND_INTERVAL: Duration = Duration::from_millis(2);

/// The main thread generates and verifies the downloads, which would delay the reading of answers.
pub static FLOOD_RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let result = Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name("flood")
        .enable_all()
        .build();
    result.expect("cannot start the flood thread")
});

/// What takes the CPU away from the guard during a flood.
#[derive(Clone, Copy, PartialEq)]
pub enum Interference {
    /// The guard runs for only 5 ms in every 50, as on an overcommitted hypervisor.
    Pauses,
    /// Nine busy threads share the guard's CPUs.
    BusyThreads,
}

#[derive(Clone, Copy)]
pub struct Flood {
    /// Sets every relay's uplink, which the bystanders saturate.
    pub relay_config: &'static str,
    /// Replaces or adds to `relay_config`.
    pub guard_config: &'static str,
    pub request_count: u32,
    pub link_count: u32,
    pub typing_count: usize,
    /// Closes each circuit at once, so that only the rate of requests is too high.
    pub closes_circuits: bool,
    pub interference: Option<Interference>,
}

#[derive(Clone)]
struct Exchange {
    sent_at: Instant,
    answer: &'static str,
    latency: Duration,
}

impl Flood {
    pub fn new(guard_config: &'static str, request_count: u32) -> Self {
        Self {
            relay_config: "bandwidth_rate = '50 Mbit/s'",
            guard_config,
            request_count,
            link_count: 8,
            typing_count: 5,
            closes_circuits: false,
            interference: None,
        }
    }

    pub async fn measure_refusals(self, network: &Network) -> Result<()> {
        network.configure_all_relays(self.relay_config).await?;
        network.configure_relay(0, self.guard_config).await?;
        let mut bystanders = Bystanders::start(network, self.typing_count).await?;
        let mut senders = Vec::new();
        let mut latencies = BTreeMap::<_, Durations>::new();
        for _ in 0..self.link_count {
            let started_at = Instant::now();
            match FLOOD_RUNTIME.spawn(network.connect_to_guard()).await? {
                Ok(link) => {
                    // Growing these during the flood would stop the reading of answers for 30 ms.
                    let exchange = Exchange {
                        sent_at: started_at,
                        answer: "",
                        latency: Duration::ZERO,
                    };
                    let exchanges = vec![exchange; (self.request_count / self.link_count) as usize];
                    senders.push(self.send_requests(link, create_request(network)?, exchanges));
                }
                Err(error) => {
                    let ConnectionRefusal(reason) = error.downcast::<io::Error>()?.downcast()?;
                    latencies
                        .entry(reason.into())
                        .or_default()
                        .0
                        .push(started_at.elapsed());
                }
            }
        }
        let mut tasks = JoinSet::new();
        for sender in senders {
            tasks.spawn_on(sender, FLOOD_RUNTIME.handle());
        }
        let ((), pauses) = tokio::try_join!(
            bystanders.measure_service("during", FLOOD_DURATION),
            self.run_interference(network.manifest.relays[0].pid)
        )?;
        for result in timeout(FLOOD_DURATION, tasks.join_all())
            .await
            .context("a request has no answer")?
        {
            for Exchange {
                answer,
                latency,
                sent_at,
            } in result?.0
            {
                let overlaps = pauses
                    .iter()
                    .map(|pause| pause.end.min(sent_at + latency) - pause.start.max(sent_at));
                latencies
                    .entry(answer)
                    .or_default()
                    .0
                    .push(latency - overlaps.sum());
            }
        }
        for (answer, durations) in latencies {
            println!("  {answer}: {durations}");
        }
        network.print_memory()
    }

    /// Fills in `exchanges`, and returns them with the link, so that its circuits stay open.
    async fn send_requests(
        self,
        mut link: FrameStream,
        request: CreateRequest,
        mut exchanges: Vec<Exchange>,
    ) -> Result<(Vec<Exchange>, FrameStream)> {
        let spacing = FLOOD_DURATION / exchanges.len() as u32;
        let mut due_at = Instant::now() + spacing.mul_f64(rand::random());
        let (mut sent_count, mut answer_count, mut created_ids) = (0, 0, Vec::new());
        while answer_count < exchanges.len() {
            let now = Instant::now();
            while due_at <= now && sent_count < exchanges.len() {
                queue_request(&mut link, sent_count as u32, &request);
                exchanges[sent_count].sent_at = now;
                sent_count += 1;
                due_at += spacing;
            }
            for circuit_id in created_ids.drain(..).filter(|_| self.closes_circuits) {
                queue_destroy(&mut link, circuit_id);
            }
            let record_answers = link.find_frame(|frame| {
                let answer = match frame {
                    Frame::Refused { reason, .. } => reason.into(),
                    Frame::Created { circuit_id, .. } => {
                        created_ids.push(circuit_id);
                        "admitted"
                    }
                    _ => return None::<()>,
                };
                let exchange = &mut exchanges[frame.get_circuit_id()?.0 as usize / 2];
                (exchange.answer, exchange.latency) = (answer, exchange.sent_at.elapsed());
                answer_count += 1;
                None
            });
            timeout(SEND_INTERVAL.max(due_at - now), record_answers)
                .await
                .unwrap_or(Ok(()))?;
        }
        Ok((exchanges, link))
    }

    /// Returns the periods in which the guard was stopped, which no latency includes.
    async fn run_interference(self, guard_pid: u32) -> Result<Vec<Range<Instant>>> {
        let deadline = Instant::now() + FLOOD_DURATION;
        match self.interference {
            Some(Interference::Pauses) => pause_repeatedly(guard_pid, deadline).await,
            Some(Interference::BusyThreads) => run_busy_threads(guard_pid, deadline)
                .await
                .map(|()| Vec::new()),
            None => Ok(Vec::new()),
        }
    }
}

async fn pause_repeatedly(pid: u32, deadline: Instant) -> Result<Vec<Range<Instant>>> {
    let mut pauses = Vec::new();
    while Instant::now() < deadline {
        send_signal(pid, Signal::STOP)?;
        let stopped_at = Instant::now();
        sleep(Duration::from_millis(45)).await;
        pauses.push(stopped_at..Instant::now());
        send_signal(pid, Signal::CONT)?;
        sleep(Duration::from_millis(5)).await;
    }
    Ok(pauses)
}

/// The threads run on the CPUs of process `pid`.
async fn run_busy_threads(pid: u32, deadline: Instant) -> Result<()> {
    const THREAD_COUNT: usize = 9;

    let cpus = sched_getaffinity(Pid::from_raw(pid.try_into()?))?;
    let threads = [(); THREAD_COUNT].map(|()| {
        std::thread::spawn(move || {
            sched_setaffinity(None, &cpus)?;
            while Instant::now() < deadline {
                hint::spin_loop();
            }
            anyhow::Ok(())
        })
    });
    tokio::time::sleep_until(deadline).await;
    threads
        .into_iter()
        .try_for_each(|thread| thread.join().expect("the thread cannot panic"))
}

/// Keeps a backlog of requests at the guard, which also relays the bystanders' 50 Mbit/s.
pub async fn measure_handshake_rate(network: &Network) -> Result<()> {
    network
        .configure_relay(2, "bandwidth_rate = '50 Mbit/s'")
        .await?;
    let mut bystanders = Bystanders::start(network, 5).await?;
    let read_guard_time =
        || read_cpu_time(network.manifest.relays[0].pid).context("the guard has exited");
    let initial_cpu_time = read_guard_time()?;
    let ((), count) = tokio::try_join!(
        bystanders.measure_service("during", FLOOD_DURATION),
        count_handshakes(network)
    )?;
    println!(
        "  handshakes: {:.0} per second, {:.0} per CPU-second",
        f64::from(count) / FLOOD_DURATION.as_secs_f64(),
        f64::from(count) / (read_guard_time()? - initial_cpu_time).as_secs_f64(),
    );
    Ok(())
}

async fn count_handshakes(network: &Network) -> Result<u32> {
    const BACKLOG: u32 = 256;
    const BATCH_SIZE: u32 = 32;

    let (mut link, request) = (network.connect_to_guard().await?, create_request(network)?);
    let (started_at, mut count) = (Instant::now(), 0);
    (0..BACKLOG).for_each(|index| queue_request(&mut link, index, &request));
    while started_at.elapsed() < FLOOD_DURATION {
        let mut created_ids = Vec::new();
        for _ in 0..BATCH_SIZE {
            let find_answer = link.find_frame(|frame| {
                Some((
                    frame.get_circuit_id()?,
                    matches!(frame, Frame::Created { .. }),
                ))
            });
            match find_answer.await? {
                (circuit_id, true) => created_ids.push(circuit_id),
                _ => bail!("the guard has refused a circuit"),
            }
        }
        for circuit_id in created_ids {
            queue_destroy(&mut link, circuit_id);
            queue_request(&mut link, BACKLOG + count, &request);
            count += 1;
        }
    }
    Ok(count)
}

/// The guard does the full work for every repetition of this request.
fn create_request(network: &Network) -> Result<CreateRequest> {
    let guard = &network.records[0];
    let (_, handshake) = Initiator::start(&guard.identity, &guard.onion_key, 0)?;
    Ok(CreateRequest {
        position: 0,
        purpose: CircuitPurpose::Normal,
        handshake,
    })
}

fn queue_request(link: &mut FrameStream, index: u32, request: &CreateRequest) {
    link.queue_frame(&Frame::Create {
        circuit_id: CircuitId(2 * index + 1),
        request: request.clone(),
    });
}

fn queue_destroy(link: &mut FrameStream, circuit_id: CircuitId) {
    link.queue_frame(&Frame::Destroy {
        circuit_id,
        report: Default::default(),
    });
}
