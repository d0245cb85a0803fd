//! What all kinds of flow share: endpoints, seeded requests and schedules.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use fast_socks5::util::target_addr::TargetAddr;
use fast_socks5::{ReplyError, Socks5Command, SocksError};
use finchway_protocol::identity::Identity;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};

use super::connection::{connect_directly, connect_to_client, send_proxy_request};
use super::name_server::generate_name;
use super::peers::{FlowEnds, Peers};
use super::recorder::Recorder;
use super::request::Request;
use super::stream::Stream;
use crate::network::{Host, Port};
use crate::records::ProxyConnection;
use crate::scenario::Credentials;

const REFUSAL_RETRY_DELAY: Duration = Duration::from_millis(500);

/// One of a workload's `count` flows.
#[derive(Clone)]
pub struct Flow {
    pub index: usize,
    pub source: Arc<Host>,
    /// Selects one of the `clients_per_process` clients of `source`.
    pub client_index: usize,
    pub destination: SocketAddr,
    /// Replaces `destination` in SOCKS requests.
    pub endpoint_hostname: Option<String>,
    /// The identity of `destination`, for a link flow.
    pub relay_identity: Option<Identity>,
    pub is_direct: bool,
    /// Present if `source` has emulated peers instead of a client.
    pub peers: Option<Arc<Peers>>,
    pub recorder: Arc<Recorder>,
    rng: Xoshiro256PlusPlus,
    /// Is added to the seed of every request.
    seed_offset: u64,
}

/// A registered exchange and the time at which it starts.
#[derive(Clone, Copy)]
pub struct ScheduledExchange {
    pub index: usize,
    pub time: Duration,
}

impl Flow {
    /// The flow's sizes and times depend only on `seed`, its workload's index and its own.
    pub fn new(
        recorder: Arc<Recorder>,
        index: usize,
        source: Arc<Host>,
        destination: SocketAddr,
        seed: u64,
    ) -> Self {
        let flow_id = (recorder.workload_index as u64) << 32 | index as u64;
        let run_key: u64 = Xoshiro256PlusPlus::seed_from_u64(seed).random();
        let rng = Xoshiro256PlusPlus::seed_from_u64(run_key ^ flow_id);
        Self {
            index,
            source,
            destination,
            client_index: 0,
            endpoint_hostname: None,
            relay_identity: None,
            is_direct: recorder.workload.direct,
            peers: None,
            recorder,
            rng,
            seed_offset: 0,
        }
    }

    /// Returns a flow to `forwarder_address` with the same sizes and intervals. Its requests have other
    /// seeds, because a server takes a known seed for a repeated request.
    pub fn create_bare_counterpart(&self, forwarder_address: SocketAddr) -> Self {
        Self {
            destination: forwarder_address,
            is_direct: true,
            seed_offset: 1,
            ..self.clone()
        }
    }

    /// Opens the flow's only stream at its time within `open_spread`, and makes the exchange of
    /// `prior_response_size` on it.
    pub async fn open_stream(&mut self) -> Result<Stream> {
        let workload = &self.recorder.workload;
        let open_delay =
            workload.open_spread.as_duration() * self.index as u32 / workload.count as u32;
        let prior_response_size = workload.prior_response_size;
        if !open_delay.is_zero() {
            tokio::time::sleep(open_delay).await;
        }
        let mut stream = self.connect(0).await?;
        if let Some(response_size) = prior_response_size {
            let request = Request {
                response_bytes: response_size.as_bytes(),
                ..self.generate_request()
            };
            let (mut reader, mut writer) = stream.split();
            writer.send_request(&request).await?;
            reader.receive_response(&request, |_| {}).await?;
        }
        Ok(stream)
    }

    /// Opens a stream. Streams of one flow share a circuit if their `circuit_index` is equal.
    pub async fn connect(&self, circuit_index: usize) -> Result<Stream> {
        loop {
            let result = self.connect_once(circuit_index).await;
            if result.is_err() {
                let now = self.recorder.clock.now();
                self.recorder.records.lock().failed_open_times.push(now);
            }
            let socks_error = result.as_ref().err().and_then(|error| error.downcast_ref());
            let is_refused = matches!(
                socks_error,
                Some(SocksError::ReplyError(ReplyError::GeneralFailure))
            );
            if !(is_refused && self.recorder.workload.retry_refusals) {
                return result;
            }
            tokio::time::sleep(REFUSAL_RETRY_DELAY).await;
        }
    }

    async fn connect_once(&self, circuit_index: usize) -> Result<Stream> {
        if self.is_direct {
            return connect_directly(&self.source, self.destination)
                .await
                .map(Stream::Tcp);
        }
        let new_name =
            (self.recorder.workload.resolve_names).then(|| generate_name(self.destination.ip()));
        if let Some(peers) = &self.peers {
            let seed = self.rng.clone().random::<u64>() ^ circuit_index as u64;
            let ends = FlowEnds {
                source: self.source.address.into(),
                destination: self.destination,
                hostname: new_name,
                kind: self.recorder.workload.kind,
                index: self.index,
            };
            let (receiver, sender) = Box::pin(peers.open_circuit(&ends, seed)).await?;
            return Ok(Stream::Emulated(receiver, sender));
        }
        let proxy = connect_to_client(&self.source, self.get_proxy_address()).await?;
        self.recorder
            .records
            .lock()
            .connections
            .push(ProxyConnection {
                flow_index: self.index,
                circuit_index,
                node: self.source.node.name.clone(),
                port: proxy.local_addr()?.port(),
                time: self.recorder.clock.now(),
            });
        let destination = match self.endpoint_hostname.clone().or(new_name) {
            Some(hostname) => TargetAddr::Domain(hostname, self.destination.port()),
            None => TargetAddr::Ip(self.destination),
        };
        let key = self.create_isolation_key(circuit_index);
        let request = send_proxy_request(
            proxy,
            Socks5Command::TCPConnect,
            destination,
            key.as_deref(),
        );
        Ok(Stream::Tcp(request.await?.0))
    }

    pub fn create_isolation_key(&self, circuit_index: usize) -> Option<String> {
        let workload = &self.recorder.workload;
        let owner = workload
            .share_circuits_with
            .as_ref()
            .unwrap_or(&workload.name);
        match workload.credentials {
            Credentials::Separate => Some(format!("{owner}.{}.{circuit_index}", self.index)),
            Credentials::Shared => Some(owner.clone()),
            Credentials::None => None,
        }
    }

    pub fn get_proxy_address(&self) -> SocketAddr {
        let mut proxy_address = self.source.get_socket_address(Port::Socks);
        proxy_address.set_port(proxy_address.port() + self.client_index as u16);
        proxy_address
    }

    pub fn generate_request(&mut self) -> Request {
        let workload = &self.recorder.workload;
        Request {
            workload_index: self.recorder.workload_index,
            flow_index: self.index,
            seed: self.rng.random::<u64>().wrapping_add(self.seed_offset),
            request_bytes: workload.request_size.sample(&mut self.rng),
            response_bytes: workload.response_size.sample(&mut self.rng),
        }
    }

    /// Registers all exchanges of `period` in advance, so that a slow or broken stream cannot
    /// reduce the number of samples.
    pub fn schedule_exchanges(&mut self, period: Range<Duration>) -> Vec<ScheduledExchange> {
        let times = draw_schedule(&self.recorder, period, &mut self.rng);
        let register_exchange = |time| ScheduledExchange {
            index: self.recorder.register_exchange(self.index, time),
            time,
        };
        times.into_iter().map(register_exchange).collect()
    }
}

/// Returns the start times of one flow's exchanges within `period`.
pub fn draw_schedule(
    recorder: &Recorder,
    period: Range<Duration>,
    rng: &mut impl Rng,
) -> Vec<Duration> {
    let workload = &recorder.workload;
    let spread = match workload.start_spread {
        Some(spread) => spread.as_duration(),
        None => workload.interval.sample(rng),
    };
    let mut time = period.start + spread.mul_f64(rng.random());
    let mut times = Vec::new();
    while time < period.end {
        times.push(time);
        time += workload.interval.sample(rng);
    }
    times.retain(|time| !(workload.skip_warm_up && recorder.timeline.warm_up.contains(time)));
    times
}
