//! The commands and events of an authenticated connection.

use std::{
    collections::{HashMap, VecDeque},
    future::pending,
    sync::atomic::{AtomicU64, Ordering},
};

use finchway_client::{OnionKey, ServiceName};
use tokio::task::{AbortHandle, JoinSet};

use super::{
    Shared, TOR_VERSION,
    new_service::{NewService, decode_key, encode_key},
    reply::Reply,
    service_table::Owner,
};

/// Only the first two ever occur.
const EVENT_NAMES: [&str; 4] = ["HS_DESC", "SIGNAL", "CONF_CHANGED", "STATUS_SERVER"];
/// Each with the only value that it can have here.
const OPTIONS: [&str; 3] = [
    "__OwningControllerProcess",
    "HiddenServiceSingleHopMode=0",
    "HiddenServiceNonAnonymousMode=0",
];

/// Dropping it deletes its services, except the detached ones.
pub struct Controller<'a> {
    shared: &'a Shared,
    owner: Owner,
    event_names: Vec<&'static str>,
    /// Each with its name.
    events: VecDeque<(&'static str, String)>,
    /// Each task returns its service's name once that is published.
    publications: JoinSet<ServiceName>,
    unpublished_services: HashMap<ServiceName, AbortHandle>,
}

impl<'a> Controller<'a> {
    pub fn new(shared: &'a Shared) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        Self {
            shared,
            owner: Owner::Connection(NEXT_ID.fetch_add(1, Ordering::Relaxed)),
            event_names: Vec::new(),
            events: VecDeque::new(),
            publications: JoinSet::new(),
            unpublished_services: HashMap::new(),
        }
    }

    /// Cancel-safe.
    pub async fn receive_event(&mut self) -> Reply {
        loop {
            match self.events.pop_front() {
                Some((name, text)) if self.event_names.contains(&name) => {
                    return Reply::from_line(650, format!("{name} {text}"));
                }
                Some(_) => {}
                None => match self.publications.join_next().await {
                    Some(Ok(name)) => {
                        self.unpublished_services.remove(&name);
                        self.report_descriptor("UPLOADED", name);
                    }
                    Some(Err(_)) => {}
                    None => pending().await,
                },
            }
        }
    }

    /// Programs wait for an `UPLOAD`, and then for an `UPLOADED` with the same store. None is named.
    fn report_descriptor(&mut self, action: &str, name: ServiceName) {
        let text = format!("{action} {} UNKNOWN UNKNOWN", name.to_label());
        self.events.push_back(("HS_DESC", text));
    }

    pub fn run_command(&mut self, keyword: &str, arguments: &[&str]) -> Reply {
        let result = match keyword {
            "PROTOCOLINFO" => return self.shared.cookie.describe_protocol(),
            "QUIT" => return Reply::from_line(250, "closing connection"),
            "GETCONF" => return get_options(arguments).unwrap_or_else(|reply| reply),
            "GETINFO" => arguments
                .iter()
                .map(|key| self.get_information(key))
                .collect(),
            "SETEVENTS" => self.set_events(arguments),
            "ADD_ONION" => self.add_service(arguments),
            "DEL_ONION" => self.delete_service(arguments),
            "ONION_CLIENT_AUTH_ADD" => self.add_client_key(arguments),
            "SIGNAL" => self.send_signal(arguments),
            "SETCONF" | "RESETCONF" => Err(Reply::from_line(553, "Only the file sets options")),
            _ => Err(Reply::from_line(
                510,
                format!("Unrecognized command {keyword:?}"),
            )),
        };
        result.map_or_else(|reply| reply, Reply::from_success)
    }

    fn get_information(&self, key: &str) -> Result<String, Reply> {
        let format_lines = |lines: Vec<String>| match &lines[..] {
            [] | [_] => lines.concat(),
            _ => format!("\n{}", lines.join("\n")),
        };
        let format_services = |owner| {
            let names = self.shared.services.list_names(owner);
            format_lines(names.iter().map(ServiceName::to_label).collect())
        };
        let value = match key {
            "version" => format!("{TOR_VERSION} (finchway-{})", env!("CARGO_PKG_VERSION")),
            "onions/current" => format_services(self.owner),
            "onions/detached" => format_services(Owner::Detached),
            "status/bootstrap-phase" => match self.shared.core.is_ready() {
                true => "NOTICE BOOTSTRAP PROGRESS=100 TAG=done SUMMARY=\"Done\"".to_owned(),
                false => "NOTICE BOOTSTRAP PROGRESS=0 TAG=starting SUMMARY=\"Starting\"".to_owned(),
            },
            // A controller that an attacker has taken over must not learn the guards.
            "circuit-status" => {
                let circuits = self.shared.core.get_status().circuits.into_iter();
                let lines = circuits.map(|circuit| format!("{} BUILT PURPOSE=GENERAL", circuit.id));
                format_lines(lines.collect())
            }
            _ => return Err(Reply::from_line(552, format!("Unrecognized key {key:?}"))),
        };
        Ok(format!("{key}={value}"))
    }

    fn set_events(&mut self, arguments: &[&str]) -> Result<Vec<String>, Reply> {
        let find_name = |argument: &&str| {
            let name = EVENT_NAMES
                .into_iter()
                .find(|name| name.eq_ignore_ascii_case(argument));
            name.ok_or_else(|| Reply::from_line(552, format!("Unrecognized event {argument:?}")))
        };
        self.event_names = arguments.iter().map(find_name).collect::<Result<_, _>>()?;
        Ok(Vec::new())
    }

    fn add_service(&mut self, arguments: &[&str]) -> Result<Vec<String>, Reply> {
        let request = NewService::parse(arguments, &self.shared.own_ports)
            .map_err(Reply::from_invalid_argument)?;
        let (name, key) = (request.options.key.get_name(), &request.options.key);
        let mut lines = vec![format!("ServiceID={}", name.to_label())];
        lines.extend((request.returns_key).then(|| format!("PrivateKey={}", encode_key(key))));
        let owner = match request.is_detached {
            true => Owner::Detached,
            false => self.owner,
        };
        let service = (self.shared.services.add_service(request.options, owner))
            .map_err(|cause| Reply::from_line(550, cause))?;
        self.report_descriptor("UPLOAD", name);
        let task = self.publications.spawn(async move {
            service.wait_until_published().await;
            name
        });
        self.unpublished_services.insert(name, task);
        Ok(lines)
    }

    fn delete_service(&mut self, arguments: &[&str]) -> Result<Vec<String>, Reply> {
        let [label] = arguments else {
            return Err(Reply::from_invalid_argument("Expected one service ID"));
        };
        let (name, services) = (parse_label(label)?, &self.shared.services);
        if !services.delete_service(name, self.owner)
            && !services.delete_service(name, Owner::Detached)
        {
            return Err(Reply::from_line(552, "Unknown Onion Service id"));
        }
        // The task would keep the service.
        (self.unpublished_services.remove(&name)).inspect(AbortHandle::abort);
        Ok(Vec::new())
    }

    fn add_client_key(&self, arguments: &[&str]) -> Result<Vec<String>, Reply> {
        let is_name = |argument: &&str| argument.starts_with("ClientName=");
        match arguments {
            [label, key, options @ ..]
                if options.iter().all(is_name)
                    && let Some(key) = key.strip_prefix("x25519:").and_then(decode_key) =>
            {
                let key = OnionKey::from_bytes(&key);
                self.shared
                    .core
                    .set_service_key(parse_label(label)?, key, false);
                Ok(Vec::new())
            }
            _ => Err(Reply::from_invalid_argument(
                "Expected a service ID, and x25519: with 32 bytes in base64. No flag is supported",
            )),
        }
    }

    fn send_signal(&mut self, arguments: &[&str]) -> Result<Vec<String>, Reply> {
        if !matches!(arguments, [name] if name.eq_ignore_ascii_case("NEWNYM")) {
            return Err(Reply::from_line(552, "The only signal is NEWNYM"));
        }
        self.shared.core.renew_identity();
        self.events.push_back(("SIGNAL", "NEWNYM".to_owned()));
        Ok(Vec::new())
    }
}

impl Drop for Controller<'_> {
    fn drop(&mut self) {
        for name in self.shared.services.list_names(self.owner) {
            self.shared.services.delete_service(name, self.owner);
        }
    }
}

fn get_options(keys: &[&str]) -> Result<Reply, Reply> {
    let find_option = |key: &&str| {
        let has_key = |option: &&str| {
            option
                .split('=')
                .next()
                .is_some_and(|name| name.eq_ignore_ascii_case(key))
        };
        let option = OPTIONS.into_iter().find(has_key);
        option
            .ok_or_else(|| Reply::from_line(552, format!("Unrecognized configuration key {key:?}")))
    };
    Ok(match keys {
        [] => Reply::from_success([]),
        _ => Reply::from_lines(
            250,
            keys.iter()
                .map(find_option)
                .collect::<Result<Vec<_>, _>>()?,
        ),
    })
}

fn parse_label(label: &str) -> Result<ServiceName, Reply> {
    (format!("{label}.finch").parse()).map_err(Reply::from_invalid_argument)
}
