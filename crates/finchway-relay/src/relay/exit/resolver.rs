//! A stub resolver with the sources and the failover of the C library. See `journal/exit-resolver.md`.

mod cache;
mod denial_check;
mod exchange;
mod name;
mod negative_answers;
mod system;
#[cfg(test)]
mod tests;

use std::{
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::{
    FutureExt, TryFutureExt,
    future::{FusedFuture, select_ok},
};
use hickory_proto::{
    op::ResponseCode,
    rr::{Name, RData, RecordType},
};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    task::yield_now,
    time::{Instant, sleep, timeout, timeout_at},
};

use self::{
    cache::Cache,
    denial_check::DenialCheck,
    exchange::{Answer, query_server},
    name::{parse_address, parse_name},
    negative_answers::NegativeAnswers,
    system::SystemConfig,
};
use super::racing::{MAX_ADDRESSES, race_limited_attempts};
use crate::destination_pacer::DestinationPacer;

/// How long a name server that has answered in place of a silent one is asked first.
const FAILOVER_DURATION: Duration = Duration::from_secs(30);

/// A name server that has been silent for this long is asked for the root, which it has cached.
const LIVENESS_CHECK_DELAY: Duration = Duration::from_millis(150);

/// How long a lookup that has another server's answer waits for that check.
const LIVENESS_CHECK_TIMEOUT: Duration = Duration::from_millis(150);

/// While no name server works, a client learns this soon that it needs another exit.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(1);

/// Bounds the delay of an endpoint's failure at its cached address.
const CACHED_HOST_TIMEOUT: Duration = Duration::from_secs(3);

const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// The health check asks for a random name in each. Neither has signed denials, from which a cache
/// could derive the answer (RFC 8198).
const HEALTH_CHECK_DOMAINS: [&str; 2] = ["root-servers.net", "gtld-servers.net"];

type Question = (Name, &'static [RecordType]);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LookupError {
    /// The name is invalid, or a name server has stated that it has no such record.
    NotFound,
    /// No name server has answered, which says nothing about the name.
    NoAnswer,
}

pub struct Resolution {
    /// Not empty.
    pub addresses: Vec<IpAddr>,
    /// False if the query for one address family has failed or is late.
    pub is_complete: bool,
}

/// Ignores the search domains, which would let clients probe the operator's internal names.
#[derive(Default)]
pub struct Resolver {
    config: Mutex<Arc<SystemConfig>>,
    pacer: DestinationPacer,
    cache: Cache,
    denial_check: DenialCheck,
    /// The name server to ask first, and until when.
    failover: Mutex<Option<(SocketAddr, Instant)>>,
    health_check_due: Notify,
    /// The latest failed or slow lookup, which the next health check repeats.
    unanswered_question: Mutex<Option<Question>>,
    /// The latest lookup that gave records.
    resolved_question: Mutex<Option<Question>>,
    /// The present name servers have been asked for a random name after a lookup that gave records.
    has_probed_servers: AtomicBool,
    /// One of the present name servers has answered for a random name, so it has no allowlist.
    has_unrestricted_server: AtomicBool,
    outage: Mutex<Option<String>>,
}

impl Resolver {
    pub fn new(pacer: DestinationPacer) -> Self {
        Self {
            pacer,
            ..Self::default()
        }
    }

    /// Applies `/etc/resolv.conf` and `/etc/hosts` if either has changed.
    pub fn refresh_config(&self) {
        let current = self.get_config();
        if let Some(config) = current.read_if_changed() {
            if config.name_servers != current.name_servers {
                self.has_probed_servers.store(false, Relaxed);
                self.has_unrestricted_server.store(false, Relaxed);
            }
            *self.config.lock() = Arc::new(config);
        }
    }

    /// Returns the addresses of [`Self::look_up_host`].
    pub async fn resolve_host(&self, host: &str) -> Result<Vec<IpAddr>, LookupError> {
        Ok(self.look_up_host(host).await?.addresses)
    }

    /// `host` is a name or an IP address.
    pub async fn look_up_host(&self, host: &str) -> Result<Resolution, LookupError> {
        let to_resolution = |addresses| Resolution {
            addresses,
            is_complete: true,
        };
        if let Some(address) = parse_address(host) {
            return Ok(to_resolution(vec![address]));
        }
        let host = normalize_host(host);
        if let Some(addresses) = self.get_config().addresses_by_name.get(&host) {
            return Ok(to_resolution(addresses.clone()));
        }
        // RFC 6761, section 6, and RFC 7686.
        match host.rsplit('.').next() {
            Some("localhost") => {
                return Ok(to_resolution(vec![
                    Ipv4Addr::LOCALHOST.into(),
                    Ipv6Addr::LOCALHOST.into(),
                ]));
            }
            Some("invalid" | "onion") => return Err(LookupError::NotFound),
            _ => {}
        }
        let name = parse_name(&host).ok_or(LookupError::NotFound)?;
        let types = &[RecordType::A, RecordType::AAAA];
        self.look_up_records(name, types).await?.try_into()
    }

    /// Returns the IPv6 addresses of the name `host`, which an incomplete resolution may lack. Waits
    /// for as long as the C library waits for one response.
    pub async fn look_up_ipv6_addresses(&self, host: &str) -> Result<Resolution, LookupError> {
        let name = parse_name(&normalize_host(host)).ok_or(LookupError::NotFound)?;
        let lookup = self.look_up_records(name, &[RecordType::AAAA]);
        let result = timeout(self.get_config().denial_delay, lookup).await;
        result.unwrap_or(Err(LookupError::NoAnswer))?.try_into()
    }

    /// Precedes the lookup of an endpoint's `host`. Returns false if a stream has put it in the cache.
    pub fn claim_endpoint_host(&self, host: &str) -> bool {
        parse_address(host).is_none()
            && parse_name(&normalize_host(host))
                .is_some_and(|name| self.cache.claim_for_endpoint((name, RecordType::A)))
    }

    /// Asks the name servers for a `host` that the cache has, and leaves the cache unchanged.
    pub async fn query_cached_host(&self, host: &str) -> Option<Vec<IpAddr>> {
        let name = parse_name(&normalize_host(host))?;
        if !self.cache.has_answer(&(name.clone(), RecordType::A)) {
            return None;
        }
        let query = self.query_servers(&name, &[RecordType::A, RecordType::AAAA]);
        let answer = timeout(CACHED_HOST_TIMEOUT, query).await.ok()?.ok()?;
        Some(Resolution::try_from(answer).ok()?.addresses)
    }

    pub fn evict_host(&self, host: &str) {
        if let Some(name) = parse_name(&normalize_host(host)) {
            for record_type in [RecordType::A, RecordType::AAAA] {
                self.cache.remove_answer(&(name.clone(), record_type));
            }
        }
    }

    pub async fn resolve_address(&self, address: IpAddr) -> Result<String, LookupError> {
        if let Some(name) = self.get_config().names_by_address.get(&address) {
            return Ok(name.clone());
        }
        match self
            .look_up_records(address.into(), &[RecordType::PTR])
            .await?
            .records
            .first()
        {
            Some(RData::PTR(name)) => Ok(name.to_ascii().trim_end_matches('.').into()),
            _ => Err(LookupError::NotFound),
        }
    }

    /// Returns the cause, while no name server answers.
    pub fn get_outage(&self) -> Option<String> {
        self.outage.lock().clone()
    }

    /// After a failed or slow lookup, tells a broken domain from a broken name server.
    ///
    /// That lookup must fail again, and so must those of names that no cache has; their denial is an
    /// answer. They have no [`OUTAGE_TIMEOUT`], and so let a slow server end an outage.
    pub async fn check_health(&self) {
        loop {
            let question = self.unanswered_question.lock().take();
            if question.is_none() && self.get_outage().is_none() {
                let mut is_probing = false;
                let probe = async {
                    if self.resolved_question.lock().is_some()
                        && !self.has_probed_servers.swap(true, Relaxed)
                    {
                        is_probing = true;
                        self.probe_servers().await;
                        is_probing = false;
                    }
                    std::future::pending().await
                };
                tokio::select! {
                    biased;
                    () = self.health_check_due.notified() => {}
                    () = probe => {}
                }
                if is_probing {
                    self.has_probed_servers.store(false, Relaxed);
                }
                continue;
            }
            // The operator of an exit without streams may have corrected the files.
            if self.get_config().is_from_files() {
                self.refresh_config();
            }
            let repetition = question
                .iter()
                .map(|(name, types)| self.query_servers(name, types).map_ok(drop).boxed());
            let queries = Vec::from_iter(
                [self.query_random_names().boxed()]
                    .into_iter()
                    .chain(repetition),
            );
            let mut result = select_ok(queries).await.map(drop);
            // A server with a list of allowed names or zones refuses all others, and still works.
            // Only its earlier answers tell it from a cache that has lost its upstream server.
            let resolved_question = self.resolved_question.lock().clone();
            if let (Err(cause), Some((name, types))) = (&result, resolved_question)
                && cause.contains(ResponseCode::Refused.to_str())
                && !self.has_unrestricted_server.load(Relaxed)
            {
                result = self.query_servers(&name, types).await.map(drop);
            }
            if let Err(cause) = result
                && self.outage.lock().replace(cause.clone()).is_none()
            {
                tracing::warn!(
                    "the exit cannot resolve host names, so clients use other exits; check the DNS \
                     servers in /etc/resolv.conf: {cause}"
                );
            }
            sleep(HEALTH_CHECK_INTERVAL).await;
        }
    }

    /// Returns once a name server has answered for a random name. Retries with exponential backoff.
    async fn probe_servers(&self) {
        let mut retry_delay = HEALTH_CHECK_INTERVAL;
        while !self.has_unrestricted_server.load(Relaxed)
            && self.query_random_names().await.is_err()
        {
            sleep(retry_delay).await;
            retry_delay *= 2;
        }
    }

    /// Succeeds if a name server answers for a name that no cache has. Causes no failover.
    async fn query_random_names(&self) -> Result<(), String> {
        let names = HEALTH_CHECK_DOMAINS.map(|domain| {
            let label = format!("{:016x}", rand::random::<u64>());
            parse_name(domain)?.prepend_label(label).ok()
        });
        let queries = names
            .iter()
            .flatten()
            .map(|name| Box::pin(self.race_servers(name, &[RecordType::A])));
        select_ok(Vec::from_iter(queries)).await?;
        self.has_unrestricted_server.store(true, Relaxed);
        Ok(())
    }

    fn request_health_check(&self, name: &Name, types: &'static [RecordType]) {
        *self.unanswered_question.lock() = Some((name.clone(), types));
        self.health_check_due.notify_one();
    }

    fn get_config(&self) -> Arc<SystemConfig> {
        self.config.lock().clone()
    }

    async fn look_up_records(
        &self,
        name: Name,
        types: &'static [RecordType],
    ) -> Result<Answer, LookupError> {
        // Boxed, so that the task of a stream to an address stays small.
        let query = Box::pin(async {
            let mut query = pin!(self.query_servers(&name, types));
            match timeout(OUTAGE_TIMEOUT, &mut query).await {
                Ok(result) => result.ok(),
                Err(_) if self.get_outage().is_some() => None,
                Err(_) => {
                    self.request_health_check(&name, types);
                    query.await.ok()
                }
            }
        });
        let answer = self
            .cache
            .get_or_query((name.clone(), types[0]), query)
            .await;
        if answer
            .as_ref()
            .is_some_and(|answer| !answer.records.is_empty())
        {
            *self.resolved_question.lock() = Some((name.clone(), types));
            if !self.has_probed_servers.load(Relaxed) {
                self.health_check_due.notify_one();
            }
        }
        answer.ok_or_else(|| {
            self.request_health_check(&name, types);
            LookupError::NoAnswer
        })
    }

    /// Returns the first answer, or else each server's failure as text.
    async fn query_servers(&self, name: &Name, types: &[RecordType]) -> Result<Answer, String> {
        let (answer, failover_server) = self.race_servers(name, types).await?;
        if let Some(server) = failover_server {
            *self.failover.lock() = Some((server, Instant::now() + FAILOVER_DURATION));
        }
        Ok(answer)
    }

    /// Returns the first answer, and its server if the one that was asked first has not responded.
    /// An error or a response for the root counts, because the failure may concern only `name`.
    async fn race_servers(
        &self,
        name: &Name,
        types: &[RecordType],
    ) -> Result<(Answer, Option<SocketAddr>), String> {
        let config = self.get_config();
        let mut servers = config.name_servers.clone();
        if let Some((preferred_server, expires_at)) = *self.failover.lock()
            && Instant::now() < expires_at
        {
            servers.sort_by_key(|&server| server != preferred_server);
        }
        let (first_server, config) = (servers.first().copied(), &*config);
        let negative_answers = &NegativeAnswers::new(&config.name_servers);
        let has_first_responded = &AtomicBool::new(false);
        let query = |server| async move {
            match self.query_checked_server(server, config, name, types).await {
                Ok(answer) if !answer.records.is_empty() => return Ok((server, answer)),
                Ok(_) => negative_answers.record_answer(server),
                Err(cause) => {
                    if Some(server) == first_server && is_error_response(&cause) {
                        has_first_responded.store(true, Relaxed);
                    }
                    negative_answers.record_failure(server);
                    return Err(format!("{}: {cause}", server.ip()));
                }
            }
            // Lets the `select!` below end the race before the next server is asked.
            yield_now().await;
            Err(String::new())
        };
        let wait_for_late_denial = async {
            sleep(config.denial_delay).await;
            negative_answers.wait_for_server(true).await
        };
        let mut first_server_check = pin!(
            async {
                if let Some(server) = first_server.filter(|_| config.name_servers.len() > 1) {
                    sleep(LIVENESS_CHECK_DELAY).await;
                    self.pacer.reserve_queries(server, 1, 1).await;
                    let result =
                        query_server(server, config, &Name::root(), &[RecordType::NS]).await;
                    if result.err().is_none_or(|error| is_error_response(&error)) {
                        has_first_responded.store(true, Relaxed);
                    }
                }
            }
            .fuse()
        );
        let (server, answer) = tokio::select! {
            biased;
            result = first_server_check.as_mut().then(|()| std::future::pending()) => result,
            server = negative_answers.wait_for_server(false) => (server, Answer::default()),
            server = wait_for_late_denial => (server, Answer::default()),
            // An attempt that made room for a later one would lose its claim to `denial_delay`.
            result = race_limited_attempts(servers, MAX_ADDRESSES, query) => result.or_else(|causes| {
                let server = negative_answers.find_server(true).ok_or_else(|| causes.join("; "))?;
                Ok::<_, String>((server, Answer::default()))
            })?,
        };
        if self.outage.lock().take().is_some() {
            tracing::info!("the exit resolves host names again");
        }
        let is_failover = || Some(server) != first_server && !has_first_responded.load(Relaxed);
        if is_failover() && !first_server_check.is_terminated() {
            let _ = timeout(LIVENESS_CHECK_TIMEOUT, first_server_check).await;
        }
        Ok((answer, is_failover().then_some(server)))
    }

    /// Fails if `server` denies `name` only because it denies every name.
    async fn query_checked_server(
        &self,
        server: SocketAddr,
        config: &SystemConfig,
        name: &Name,
        types: &[RecordType],
    ) -> io::Result<Answer> {
        let reserve_queries = || self.pacer.reserve_queries(server, name.len(), types.len());
        reserve_queries().await;
        let deadline = Instant::now() + config.server_timeout;
        let mut result = query_server(server, config, name, types).await;
        for _ in 1..config.attempt_count {
            if result.as_ref().is_err_and(is_error_response) {
                let retry = reserve_queries().then(|()| query_server(server, config, name, types));
                result = timeout_at(deadline, retry).await.unwrap_or(result);
            }
        }
        let answer = result?;
        if let Some(record) = answer.records.first() {
            self.denial_check
                .record_resolution(server, name, record.record_type());
        } else if self.denial_check.denies_everything(server, config).await {
            return Err(io::Error::other(
                "the server answers every query with NXDOMAIN or no records",
            ));
        }
        Ok(answer)
    }
}

impl TryFrom<Answer> for Resolution {
    type Error = LookupError;

    fn try_from(answer: Answer) -> Result<Self, LookupError> {
        let addresses = Vec::from_iter(answer.records.iter().filter_map(RData::ip_addr));
        if addresses.is_empty() {
            return Err(LookupError::NotFound);
        }
        Ok(Self {
            addresses,
            is_complete: answer.ttl_seconds.is_some(),
        })
    }
}

fn is_error_response(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::Other
}

fn normalize_host(host: &str) -> String {
    host.strip_suffix('.').unwrap_or(host).to_ascii_lowercase()
}
