//! A stub resolver with the sources and the failover of the C library. See `journal/exit-resolver.md`.

mod cache;
mod denial_check;
mod exchange;
mod history;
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

use futures_util::{FutureExt, future::FusedFuture};
use hickory_proto::rr::{Name, RData, RecordType};
use parking_lot::Mutex;
use tokio::{
    task::yield_now,
    time::{Instant, sleep, timeout, timeout_at},
};

pub use self::history::LookupCounts;
use self::{
    cache::Cache,
    denial_check::DenialCheck,
    exchange::{Answer, query_server},
    history::{History, LookupFailure},
    name::{parse_address, parse_name},
    negative_answers::NegativeAnswers,
    system::SystemConfig,
};
use super::racing::{MAX_ADDRESSES, race_limited_attempts};
use crate::{destination_pacer::DestinationPacer, throttle::Throttle};

/// How long a name server that has answered in place of a silent one is asked first.
const FAILOVER_DURATION: Duration = Duration::from_secs(30);

/// A name server that has been silent for this long is asked for the root, which it has cached.
const LIVENESS_CHECK_DELAY: Duration = Duration::from_millis(150);

/// How long a lookup that has another server's answer waits for that check.
const LIVENESS_CHECK_TIMEOUT: Duration = Duration::from_millis(150);

/// While no name server responds, a client learns this soon that it needs another exit.
const SILENT_SERVER_TIMEOUT: Duration = Duration::from_secs(1);

/// Bounds the delay of an endpoint's failure at its cached address.
const CACHED_HOST_TIMEOUT: Duration = Duration::from_secs(3);

/// How long a name can stay in memory after its cache entry has expired.
const CACHE_PURGE_INTERVAL: Duration = Duration::from_secs(60);

const WARNING_INTERVAL: Duration = Duration::from_secs(600);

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
pub struct Resolver {
    config: Mutex<Arc<SystemConfig>>,
    pacer: DestinationPacer,
    cache: Cache,
    denial_check: DenialCheck,
    /// The name server to ask first, and until when.
    failover: Mutex<Option<(SocketAddr, Instant)>>,
    history: Mutex<History>,
    /// Held by the one query that continues after [`SILENT_SERVER_TIMEOUT`] has ended its lookup.
    late_query_lock: Arc<tokio::sync::Mutex<()>>,
    warnings: Throttle,
}

impl Resolver {
    pub fn new(pacer: DestinationPacer) -> Arc<Self> {
        Arc::new(Self {
            config: Mutex::default(),
            pacer,
            cache: Cache::default(),
            denial_check: DenialCheck::default(),
            failover: Mutex::default(),
            history: Mutex::default(),
            late_query_lock: Arc::default(),
            warnings: Throttle::new(WARNING_INTERVAL),
        })
    }

    /// Applies `/etc/resolv.conf` and `/etc/hosts` if either has changed.
    pub fn refresh_config(&self) {
        let current = self.get_config();
        if let Some(config) = current.read_if_changed() {
            if config.name_servers != current.name_servers {
                *self.history.lock() = History::default();
            }
            *self.config.lock() = Arc::new(config);
        }
    }

    /// Returns the addresses of [`Self::look_up_host`].
    pub async fn resolve_host(self: &Arc<Self>, host: &str) -> Result<Vec<IpAddr>, LookupError> {
        Ok(self.look_up_host(host).await?.addresses)
    }

    /// `host` is a name or an IP address.
    pub async fn look_up_host(self: &Arc<Self>, host: &str) -> Result<Resolution, LookupError> {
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
    pub async fn look_up_ipv6_addresses(
        self: &Arc<Self>,
        host: &str,
    ) -> Result<Resolution, LookupError> {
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

    pub async fn resolve_address(self: &Arc<Self>, address: IpAddr) -> Result<String, LookupError> {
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

    pub fn count_lookups(&self) -> LookupCounts {
        self.history.lock().count_lookups(Instant::now())
    }

    /// Returns the counts and the latest cause, while all recent lookups have failed.
    pub fn describe_failures(&self) -> Option<String> {
        self.history.lock().describe_failures(Instant::now())
    }

    /// Removes expired names, which the cache would otherwise keep until it is full. Never returns.
    pub async fn purge_cache(&self) {
        loop {
            sleep(CACHE_PURGE_INTERVAL).await;
            self.cache.remove_expired_entries();
        }
    }

    fn get_config(&self) -> Arc<SystemConfig> {
        self.config.lock().clone()
    }

    async fn look_up_records(
        self: &Arc<Self>,
        name: Name,
        types: &'static [RecordType],
    ) -> Result<Answer, LookupError> {
        let key = (name.clone(), types[0]);
        let query = async {
            match self.query_unless_silent(name, types).await {
                Ok(answer) => {
                    self.history.lock().record_lookup(Ok(()), Instant::now());
                    Some(answer)
                }
                Err(failure) => {
                    self.record_failure(failure);
                    None
                }
            }
        };
        let answer = self.cache.get_or_query(key, query).await;
        answer.ok_or(LookupError::NoAnswer)
    }

    fn record_failure(&self, failure: LookupFailure) {
        self.history
            .lock()
            .record_lookup(Err(failure), Instant::now());
        if let Some(description) = self.describe_failures()
            && self.warnings.try_acquire()
        {
            tracing::warn!(
                "DNS lookups are failing, so clients use other exits; if that continues, check the \
                 servers in /etc/resolv.conf; {description}"
            );
        }
    }

    /// Like [`Self::query_servers`], but fails after [`SILENT_SERVER_TIMEOUT`] while all are silent.
    async fn query_unless_silent(
        self: &Arc<Self>,
        name: Name,
        types: &'static [RecordType],
    ) -> Result<Answer, LookupFailure> {
        let resolver = self.clone();
        // Boxed, so that the task of a stream to an address stays small.
        let mut query = Box::pin(async move { resolver.query_servers(&name, types).await });
        if let Ok(result) = timeout(SILENT_SERVER_TIMEOUT, &mut query).await {
            return result;
        }
        if !self.history.lock().is_silent() {
            return query.await;
        }
        // Without a query that outlasts the timeout, a slow server could never end the silence.
        if let Ok(lock) = self.late_query_lock.clone().try_lock_owned() {
            tokio::spawn(query.map(|_| drop(lock)));
        }
        Err(LookupFailure {
            is_refused: false,
            cause: format!("no server has responded within {SILENT_SERVER_TIMEOUT:?}"),
        })
    }

    /// Returns the first answer.
    async fn query_servers(
        &self,
        name: &Name,
        types: &[RecordType],
    ) -> Result<Answer, LookupFailure> {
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
    ) -> Result<(Answer, Option<SocketAddr>), LookupFailure> {
        let config = self.get_config();
        let mut servers = config.name_servers.clone();
        if let Some((preferred_server, expires_at)) = *self.failover.lock()
            && Instant::now() < expires_at
        {
            servers.sort_by_key(|&server| server != preferred_server);
        }
        let (first_server, config) = (servers.first().copied(), &*config);
        let negative_answers = &NegativeAnswers::new(&config.name_servers);
        let (has_first_responded, is_refused) = (&AtomicBool::new(false), &AtomicBool::new(false));
        let query = |server| async move {
            match self.query_checked_server(server, config, name, types).await {
                Ok(answer) if !answer.records.is_empty() => return Ok((server, answer)),
                Ok(_) => negative_answers.record_answer(server),
                Err(cause) => {
                    if is_error_response(&cause) {
                        is_refused.store(true, Relaxed);
                        has_first_responded.fetch_or(Some(server) == first_server, Relaxed);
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
                    if self.record_response(&result) {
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
                let server = negative_answers.find_server(true).ok_or_else(|| LookupFailure {
                    is_refused: is_refused.load(Relaxed),
                    cause: causes.join("; "),
                })?;
                Ok((server, Answer::default()))
            })?,
        };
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
        self.record_response(&result);
        for _ in 1..config.attempt_count {
            if result.as_ref().is_err_and(is_error_response) {
                let retry = reserve_queries().then(|()| query_server(server, config, name, types));
                result = timeout_at(deadline, retry).await.unwrap_or(result);
            }
        }
        let answer = result?;
        if !answer.records.is_empty() {
            self.denial_check.discard_verdict(server);
        } else if self.denial_check.denies_everything(server, config).await {
            return Err(io::Error::other(
                "the server answers every query with NXDOMAIN or no records",
            ));
        }
        Ok(answer)
    }

    /// Returns whether `result` is a server's response.
    fn record_response(&self, result: &io::Result<Answer>) -> bool {
        let is_response = result.as_ref().err().is_none_or(is_error_response);
        if is_response {
            self.history.lock().record_response(Instant::now());
        }
        is_response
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
