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

#[derive(Default)]
pub struct DenialCheck(Mutex<HashMap<SocketAddr, ServerState>>);

#[derive(Default)]
struct ServerState {
    /// The latest question to which the server had records.
    resolved_question: Option<(Name, RecordType)>,
    /// When it expires, and the verdict, which concurrent lookups share.
    verdict: Option<(Instant, Arc<OnceCell<bool>>)>,
}

impl DenialCheck {
    pub fn record_resolution(&self, server: SocketAddr, name: &Name, record_type: RecordType) {
        let state = ServerState {
            resolved_question: Some((name.clone(), record_type)),
            verdict: None,
        };
        self.0.lock().insert(server, state);
    }

    /// Returns whether `server` denies the root, which always exists. Some servers with a fixed
    /// list of names do that too, so it must also deny the last name that it has resolved. An
    /// empty answer counts only if `EXISTING_HOST` has no address either.
    pub async fn denies_everything(&self, server: SocketAddr, config: &SystemConfig) -> bool {
        let (resolved_question, verdict) = {
            let (mut states, now) = (self.0.lock(), Instant::now());
            let state = states.entry(server).or_default();
            state.verdict.take_if(|(expires_at, _)| *expires_at <= now);
            let (_, verdict) =
                (state.verdict).get_or_insert_with(|| (now + VERDICT_LIFETIME, Arc::default()));
            (state.resolved_question.clone(), verdict.clone())
        };
        let check_questions = async {
            let questions = [Some((Name::root(), RecordType::NS)), resolved_question];
            let mut has_empty_answer = false;
            for (name, record_type) in questions.into_iter().flatten() {
                match query_server(server, config, &name, &[record_type]).await {
                    Ok(answer) if answer.records.is_empty() => {
                        has_empty_answer |= !answer.is_name_denied
                    }
                    _ => return false,
                }
            }
            let name = parse_name(EXISTING_HOST).expect("EXISTING_HOST is a valid name");
            !has_empty_answer
                || (query_server(server, config, &name, &[RecordType::A]).await)
                    .is_ok_and(|answer| answer.records.is_empty() && !answer.is_name_denied)
        };
        let compute_verdict =
            || async { timeout(CHECK_TIMEOUT, check_questions).await == Ok(true) };
        *verdict.get_or_init(compute_verdict).await
    }
}
