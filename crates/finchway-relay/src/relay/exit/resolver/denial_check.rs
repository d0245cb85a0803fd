//! Finds a name server that answers every query with NXDOMAIN, or with no records.

use std::{collections::HashMap, net::SocketAddr, sync::Arc, time::Duration};

use hickory_proto::rr::{Name, RecordType};
use parking_lot::Mutex;
use tokio::{
    sync::OnceCell,
    time::{Instant, timeout},
};

use super::{exchange::query_server, name::parse_name, system::SystemConfig};

const VERDICT_LIFETIME: Duration = Duration::from_secs(5);

/// A server that takes longer is believed.
const CHECK_TIMEOUT: Duration = Duration::from_secs(1);

const EXISTING_HOST: &str = "a.root-servers.net";

/// When it expires, and the verdict, which concurrent lookups share.
type Verdict = (Instant, Arc<OnceCell<bool>>);

#[derive(Default)]
pub struct DenialCheck(Mutex<HashMap<SocketAddr, Verdict>>);

impl DenialCheck {
    /// Called when `server` has sent records.
    pub fn discard_verdict(&self, server: SocketAddr) {
        self.0.lock().remove(&server);
    }

    /// Returns whether `server` denies the root and [`EXISTING_HOST`], which always exist.
    pub async fn denies_everything(&self, server: SocketAddr, config: &SystemConfig) -> bool {
        let verdict = {
            let (mut verdicts, now) = (self.0.lock(), Instant::now());
            verdicts.retain(|_, (expires_at, _)| now < *expires_at);
            let create_verdict = || (now + VERDICT_LIFETIME, Arc::default());
            verdicts
                .entry(server)
                .or_insert_with(create_verdict)
                .1
                .clone()
        };
        let fetch_denial = async |name, record_type| {
            let answer = query_server(server, config, &name, &[record_type]).await;
            answer.ok().filter(|answer| answer.records.is_empty())
        };
        let check_questions = async {
            let Some(root) = fetch_denial(Name::root(), RecordType::NS).await else {
                return false;
            };
            let name = parse_name(EXISTING_HOST).expect("EXISTING_HOST is a valid name");
            // A server that answers the two differently does look at the question.
            (fetch_denial(name, RecordType::A).await)
                .is_some_and(|host| host.is_name_denied == root.is_name_denied)
        };
        let compute_verdict =
            || async { timeout(CHECK_TIMEOUT, check_questions).await == Ok(true) };
        *verdict.get_or_init(compute_verdict).await
    }
}
