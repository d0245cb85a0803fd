//! Floods the guard with circuit requests.

use std::{collections::BTreeMap, io, time::Duration};

use anyhow::{Context, Result, bail};
use finchway_protocol::{
    frame::{CircuitId, CreateRequest, Frame},
    handshake::Initiator,
};
use finchway_testnet::monitor::read_cpu_time;
use finchway_transport::{connection_refusal::ConnectionRefusal, frame_stream::FrameStream};
use rustix::process::Signal;
use tokio::{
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
    /// Lets the guard run for only 5 ms in every 50, as an overcommitted host would.
    pub pauses_guard: bool,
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
            pauses_guard: false,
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
            match network.connect_to_guard().await {
                Ok(link) => senders.push(self.send_requests(link, create_request(network)?)),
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
        let senders: JoinSet<_> = senders.into_iter().collect();
        tokio::try_join!(
            bystanders.measure_service("during", FLOOD_DURATION),
            self.pause_guard(network)
        )?;
        for result in timeout(FLOOD_DURATION, senders.join_all())
            .await
            .context("a request has no answer")?
        {
            for (answer, latency) in result?.0 {
                latencies.entry(answer).or_default().0.push(latency);
            }
        }
        for (answer, durations) in latencies {
            println!("  {answer}: {durations}");
        }
        network.print_memory()
    }

    /// Returns each answer with its latency, and the link, so that its circuits stay open.
    async fn send_requests(
        self,
        mut link: FrameStream,
        request: CreateRequest,
    ) -> Result<(Vec<(&'static str, Duration)>, FrameStream)> {
        let request_count = self.request_count / self.link_count;
        let spacing = FLOOD_DURATION / request_count;
        let mut due_at = Instant::now() + spacing.mul_f64(rand::random());
        let (mut send_times, mut answers, mut created_ids) = (Vec::new(), Vec::new(), Vec::new());
        while answers.len() < request_count as usize {
            let now = Instant::now();
            while due_at <= now && send_times.len() < request_count as usize {
                queue_request(&mut link, send_times.len() as u32, &request);
                send_times.push(now);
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
                answers.push((
                    answer,
                    send_times[frame.get_circuit_id()?.0 as usize / 2].elapsed(),
                ));
                None
            });
            timeout(SEND_INTERVAL.max(due_at - now), record_answers)
                .await
                .unwrap_or(Ok(()))?;
        }
        Ok((answers, link))
    }

    async fn pause_guard(self, network: &Network) -> Result<()> {
        let started_at = Instant::now();
        while self.pauses_guard && started_at.elapsed() < FLOOD_DURATION {
            for (signal, milliseconds) in [(Signal::STOP, 45), (Signal::CONT, 5)] {
                send_signal(network.manifest.relays[0].pid, signal)?;
                sleep(Duration::from_millis(milliseconds)).await;
            }
        }
        Ok(())
    }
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
        is_resume: false,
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
