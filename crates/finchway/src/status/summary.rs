//! Turns reports into the text that both `status` and `top` show.

use std::time::Duration;

use finchway_config::{Rate, Size, TimeSpan};
use finchway_directory::{DirectoryStatus, GuardShortfall, PublisherStatus, WeightLimit};
use finchway_metrics::Metrics;
use finchway_relay::{AdmissionStatus, RelayStatus};
use finchway_transport::window_restoration::{RestorationStatus, WindowPrivilege};

use super::{
    ClientDaemonStatus, StatusDetails, StatusReport,
    interval::{Interval, RELAYED_BYTES},
};

pub const LABEL_WIDTH: usize = 19;
/// The bound that the network promises for the p99 queueing delay of low-rate circuits.
pub const MAX_INTERACTIVE_DELAY_SECONDS: f64 = 0.05;

const RECEIVED_BYTES: &str = "finchway_received_bytes_total";
const REFUSALS: &str = "finchway_circuits_refused_total";

pub struct Row {
    pub label: &'static str,
    pub text: String,
    pub is_warning: bool,
}

impl Row {
    fn new(label: &'static str, text: impl ToString) -> Self {
        Self {
            label,
            text: text.to_string(),
            is_warning: false,
        }
    }

    fn new_warning(label: &'static str, text: impl ToString) -> Self {
        Self::new(label, text).warn_if(true)
    }

    fn warn_if(self, is_warning: bool) -> Self {
        Self { is_warning, ..self }
    }
}

pub fn get_uplink_estimate(metrics: &Metrics) -> Rate {
    Rate::from_bytes_per_second(
        metrics.sum_samples("finchway_uplink_estimate_bytes_per_second") as u64,
    )
}

pub fn format_title(report: &StatusReport) -> String {
    let kind = match report.details {
        StatusDetails::Relay(_) => "relay",
        StatusDetails::Client(_) => "client",
        StatusDetails::Authority(_) => "directory",
        StatusDetails::Endpoint(_) => "endpoint",
    };
    let StatusReport { version, pid, .. } = report;
    let uptime = TimeSpan(Duration::from_secs(report.uptime_seconds as u64));
    format!("finchway {kind} {version}, pid {pid}, uptime {uptime}")
}

/// Omits the rows that are constant, or that name other nodes.
pub fn format_log_line(report: &StatusReport, interval: &Interval) -> String {
    const LABELS: [&str; 12] = [
        "State",
        "Exit",
        "Roles",
        "Host",
        "Directory",
        "Monthly quota",
        "Sending",
        "Receiving",
        "Interactive delay",
        "Open",
        "Refusals",
        "Relayed",
    ];
    let rows = list_rows(report, interval)
        .into_iter()
        .filter(|row| LABELS.contains(&row.label));
    rows.fold(
        format!("summary of {}", format_title(report)),
        |line, row| format!("{line}. {}: {}", row.label, row.text),
    )
}

pub fn list_rows(report: &StatusReport, interval: &Interval) -> Vec<Row> {
    let exit_warnings = match &report.details {
        StatusDetails::Relay(relay) => list_exit_warnings(relay),
        _ => Vec::new(),
    };
    let state = match (report.ready, exit_warnings.is_empty()) {
        (true, true) => Row::new("State", "ready"),
        (true, false) => Row::new_warning("State", "in service, with exit warnings"),
        (false, _) => Row::new_warning("State", "not ready"),
    };
    let mut rows = vec![Row::new("Identity", report.identity), state];
    rows.extend(
        exit_warnings
            .iter()
            .map(|warning| Row::new_warning("Exit", warning)),
    );
    match &report.details {
        StatusDetails::Relay(relay) => append_relay_rows(&mut rows, relay),
        StatusDetails::Client(client) => append_client_rows(&mut rows, client),
        StatusDetails::Endpoint(endpoint) => rows.extend([
            Row::new("Forwards to", endpoint.forward),
            create_admission_row(&endpoint.admission),
        ]),
        StatusDetails::Authority(authority) => {
            rows.push(Row::new(
                "Reachable relays",
                authority.reachable_relay_count,
            ));
            append_directory_rows(&mut rows, &authority.directory);
            return rows;
        }
    }
    rows.extend(list_data_path_rows(&report.metrics, interval));
    rows
}

fn list_exit_warnings(relay: &RelayStatus) -> Vec<String> {
    let Some(exit) = &relay.exit else {
        return Vec::new();
    };
    let mut warnings = Vec::new();
    if relay.publisher.is_bad_exit {
        warnings.push("a majority of the authorities has it in bad_exits".to_owned());
    }
    warnings.extend(
        exit.resolver_error
            .iter()
            .map(|cause| format!("DNS lookups are failing ({cause})")),
    );
    warnings.extend(
        exit.blocked_ports
            .iter()
            .map(|port| format!("outbound connections to port {port} fail")),
    );
    warnings
}

fn append_relay_rows(rows: &mut Vec<Row>, relay: &RelayStatus) {
    let publisher = &relay.publisher;
    let listing = match publisher.weight.filter(|_| publisher.is_listed) {
        Some(weight) => format!(
            "listed with weight {:.1}",
            Rate::from_bytes_per_second(weight)
        ),
        None => "not listed".to_owned(),
    };
    let roles = [
        ("guard", relay.roles.guard),
        ("middle", relay.roles.middle),
        ("exit", relay.roles.exit),
    ];
    let roles = roles
        .into_iter()
        .filter(|&(_, is_offered)| is_offered)
        .map(|(name, _)| name.to_owned());
    rows.push(
        Row::new("Roles", format!("{}; {listing}", join_items(roles)))
            .warn_if(!publisher.is_listed),
    );
    if publisher.is_listed {
        rows.extend([create_guard_row(publisher), create_claim_row(publisher)]);
    }
    let line = relay.line.map_or_else(
        || "not tested".to_owned(),
        |line| format!("uplink {}, downlink {}", line.uplink, line.downlink),
    );
    rows.push(Row::new("Line", line));
    rows.extend((relay.host_warnings.iter()).map(|warning| Row::new_warning("Host", warning)));
    if !publisher.conflicting_addresses.is_empty() {
        let addresses = join_items(
            publisher
                .conflicting_addresses
                .iter()
                .map(ToString::to_string),
        );
        rows.push(Row::new_warning(
            "Address conflict",
            format!("this identity is listed at {addresses}; the address has changed, or another host has the key"),
        ));
    }
    for (authority, error) in &publisher.publication_errors {
        rows.push(Row::new_warning(
            "Publication error",
            format!("authority {authority:.8}: {error}"),
        ));
    }
    append_directory_rows(rows, &publisher.directory);
    rows.push(create_admission_row(&relay.admission));
    if let Some(counts) = relay.exit.as_ref().map(|exit| exit.recent_lookups) {
        let text = format!(
            "{} answered, {} refused, {} unanswered",
            counts.answered, counts.refused, counts.unanswered
        );
        rows.push(Row::new("Recent lookups", text));
    }
    let restoration = relay
        .window_restoration
        .as_ref()
        .filter(|_| relay.roles.exit);
    rows.extend(restoration.map(create_restoration_row));
    if let Some(quota) = relay.quota {
        let limit = Size(quota.limit_bytes);
        let percent = 100.0 * quota.used_bytes as f64 / quota.limit_bytes.max(1) as f64;
        let text = format!(
            "{percent:.1}% of {limit} used; resets on {}",
            quota.reset_date
        );
        rows.push(Row::new("Monthly quota", text).warn_if(percent >= 100.0));
    }
}

fn create_guard_row(publisher: &PublisherStatus) -> Row {
    let shortfalls = publisher
        .guard_shortfalls
        .iter()
        .map(|shortfall| match *shortfall {
            GuardShortfall::Role => r#""guard" in roles"#.to_owned(),
            GuardShortfall::Age { remaining_hours } => {
                format!("up to {remaining_hours} h more in the list")
            }
            GuardShortfall::Uptime => "less downtime over the last week".to_owned(),
            GuardShortfall::Weight { min_weight } => {
                format!("a weight of {:.1}", Rate::from_bytes_per_second(min_weight))
            }
        });
    match publisher.guard_shortfalls.is_empty() {
        true => Row::new("Guard", "yes"),
        false => Row::new("Guard", format!("no; it needs {}", join_items(shortfalls))),
    }
}

fn create_claim_row(publisher: &PublisherStatus) -> Row {
    let claim = Rate::from_bytes_per_second(publisher.claimed_bandwidth);
    let limits = (publisher.weight_limits.iter()).map(|limit| format!("; {limit}"));
    let text = format!("{claim:.1}{}", String::from_iter(limits));
    Row::new("Claimed weight", text)
        .warn_if(publisher.weight_limits.contains(&WeightLimit::TestResult))
}

fn create_restoration_row(status: &RestorationStatus) -> Row {
    let count = status.restoration_count;
    let text = match (&status.error, &status.privilege) {
        (Some(error), _) => {
            format!("unavailable, so streams that wake together wait longer ({error})")
        }
        (None, WindowPrivilege::Helper(_)) => format!("by the helper; {count} so far"),
        (None, WindowPrivilege::OwnCapability) => {
            format!("with this process's CAP_NET_ADMIN; {count} so far")
        }
    };
    Row::new("Window restoration", text).warn_if(status.error.is_some())
}

fn create_admission_row(admission: &AdmissionStatus) -> Row {
    let decision = match admission.refusal_reason {
        Some(reason) if let Some(seconds) = admission.remaining_drain_seconds => {
            format!("refusing circuits ({reason}); stops within {seconds} s")
        }
        Some(reason) => format!("refusing circuits ({reason})"),
        None => format!("up to {} circuits", admission.circuit_capacity),
    };
    let text = format!(
        "{decision}; {} of {} descriptors in use",
        admission.descriptor_count, admission.max_descriptors
    );
    Row::new("Admission", text).warn_if(admission.refusal_reason.is_some())
}

fn append_client_rows(rows: &mut Vec<Row>, status: &ClientDaemonStatus) {
    let client = &status.core;
    rows.push(Row::new(
        "Proxy",
        format!(
            "{} (SOCKS and HTTP)",
            Vec::from_iter(status.socks_addresses.iter().map(ToString::to_string)).join(", ")
        ),
    ));
    for intermediary in &client.intermediaries {
        let state = match (&intermediary.problem, intermediary.has_connected) {
            (Some(problem), _) => problem,
            (None, true) => "works",
            (None, false) => "no connection yet",
        };
        let state = state.trim_start_matches(&format!("{}: ", intermediary.name));
        let text = format!(
            "{}, {}: {state}",
            intermediary.name, intermediary.description
        );
        rows.push(Row::new("Connects through", text).warn_if(intermediary.problem.is_some()));
    }
    if !client.reachable_ports.is_empty() {
        let ports = client.reachable_ports.iter().map(u16::to_string);
        rows.push(Row::new("Reachable ports", join_items(ports)));
    }
    let guards = client
        .guards
        .iter()
        .map(|guard| format!("{:.8} {}", guard.identity, guard.state));
    rows.push(Row::new("Guards", join_items(guards)));
    for guard in &client.guards {
        let warning = guard
            .warning
            .as_ref()
            .map(|warning| format!("{}: {warning}", guard.identity));
        rows.extend(warning.map(|text| Row::new_warning("Guard", text)));
    }
    for service in &client.services {
        let name = service.name.as_ref().map(|name| format!(" ({name})"));
        let state = match (service.is_published, &service.problem) {
            (true, None) => "published".to_owned(),
            (true, Some(problem)) => format!("published, but {problem}"),
            (false, None) => "not published yet".to_owned(),
            (false, Some(problem)) => format!("not published: {problem}"),
        };
        let text = format!(
            "{}{} {state}; {} gateways, {} streams",
            service.hostname,
            name.unwrap_or_default(),
            service.gateway_count,
            service.stream_count
        );
        rows.push(Row::new("Service", text).warn_if(!service.is_published));
    }
    let latest_error = client
        .latest_error
        .as_ref()
        .map(|error| format!("{} ({} s ago)", error.message, error.age_seconds));
    for (label, text) in [
        ("No circuit", client.problem.clone()),
        ("Last error", latest_error),
    ] {
        rows.extend(text.map(|text| Row::new_warning(label, text)));
    }
    append_directory_rows(rows, &client.directory);
}

fn append_directory_rows(rows: &mut Vec<Row>, directory: &DirectoryStatus) {
    let DirectoryStatus {
        relay_count,
        authority_count,
        fresh_list_count,
        ..
    } = directory;
    let text = format!(
        "{relay_count} relays; current lists from {fresh_list_count} of {authority_count} authorities"
    );
    rows.push(Row::new("Directory", text).warn_if(2 * fresh_list_count <= *authority_count));
    if directory.clock_warning.is_none()
        && let Some(problem) = &directory.problem
    {
        rows.push(Row::new_warning("Directory error", problem));
    }
    rows.extend(
        directory
            .clock_warning
            .iter()
            .map(|warning| Row::new_warning("Clock", warning)),
    );
}

fn list_data_path_rows(metrics: &Metrics, interval: &Interval) -> [Row; 10] {
    let get_value = |name: &str| metrics.sum_samples(&format!("finchway_{name}")) as u64;
    let [own_bytes, kernel_bytes] = ["queue_memory_bytes", "kernel_unsent_bytes"]
        .map(get_value)
        .map(Size);
    let [link_count, circuit_count, stream_count] =
        ["links_open", "circuits_open", "streams_open"].map(get_value);
    let is_delay_excessive =
        interval.find_delay("interactive", 0.99) > Some(MAX_INTERACTIVE_DELAY_SECONDS);
    let is_refusing = interval.get_increment(REFUSALS) > 0.0;
    let [sent_bytes, received_bytes] =
        [RELAYED_BYTES, RECEIVED_BYTES].map(|name| Size(metrics.sum_samples(name) as u64));
    [
        Row::new(
            "Sending",
            format_throughput(
                interval.compute_throughput(),
                "uplink",
                get_uplink_estimate(metrics),
            ),
        ),
        Row::new(
            "Receiving",
            format_throughput(
                interval.compute_rate(RECEIVED_BYTES),
                "downlink",
                Rate::from_bytes_per_second(get_value("downlink_estimate_bytes_per_second")),
            ),
        ),
        Row::new("Interactive delay", format_delays(interval, "interactive"))
            .warn_if(is_delay_excessive),
        Row::new("Bulk delay", format_delays(interval, "bulk")),
        Row::new(
            "Queued",
            format!("{own_bytes:.1} held or reserved, {kernel_bytes:.1} unsent in the kernel"),
        ),
        Row::new(
            "Open",
            format!("links {link_count}, circuits {circuit_count}, streams {stream_count}"),
        ),
        Row::new("Refusals", format_reasons(metrics, REFUSALS)).warn_if(is_refusing),
        Row::new(
            "Teardowns",
            format_reasons(metrics, "finchway_circuit_teardowns_total"),
        ),
        Row::new("Stream resumes", get_value("stream_resumes_total")),
        Row::new(
            "Relayed",
            format!("{sent_bytes:.1} sent, {received_bytes:.1} received"),
        ),
    ]
}

fn format_throughput(throughput: Rate, direction: &str, estimate: Rate) -> String {
    match (100 * throughput.as_bytes_per_second()).checked_div(estimate.as_bytes_per_second()) {
        Some(percent) => {
            format!("{throughput:.1}, {percent}% of the {direction} estimate {estimate:.1}")
        }
        None => format!("{throughput:.1}"),
    }
}

fn format_delays(interval: &Interval, class: &str) -> String {
    let quantiles = [("p50", 0.5), ("p99", 0.99)]
        .into_iter()
        .filter_map(|(name, quantile)| {
            Some(match interval.find_delay(class, quantile)? {
                f64::INFINITY => format!("{name} above the last bucket"),
                seconds => format!("{name} <= {} ms", seconds * 1e3),
            })
        });
    join_items(quantiles)
}

/// Lists the counts since the daemon's start, the most frequent reason first.
fn format_reasons(metrics: &Metrics, name: &str) -> String {
    let mut counts: Vec<_> = metrics
        .list_by_label(name, "reason")
        .filter(|&(_, count)| count > 0.0)
        .collect();
    counts.sort_by(|left, right| right.1.total_cmp(&left.1));
    join_items(
        counts
            .iter()
            .map(|(reason, count)| format!("{reason} {count}")),
    )
}

fn join_items(items: impl Iterator<Item = String>) -> String {
    items
        .reduce(|text, item| text + ", " + &item)
        .unwrap_or_else(|| "none".to_owned())
}

/// Returns a header and one line for each circuit of a client, or nothing for another daemon.
pub fn list_circuit_lines(report: &StatusReport) -> Vec<String> {
    let StatusDetails::Client(ClientDaemonStatus { core: client, .. }) = &report.details else {
        return Vec::new();
    };
    let lines = client.circuits.iter().map(|circuit| {
        let hops: Vec<_> = circuit
            .path
            .iter()
            .map(|hop| format!("{:.8}", hop.identity))
            .collect();
        format!(
            "{:>7}  {:8}{:>7}{:>8} s  {}",
            circuit.id,
            circuit.state,
            circuit.stream_count,
            circuit.age_seconds,
            hops.join(" > ")
        )
    });
    ["Circuit  State   Streams       Age  Path".to_owned()]
        .into_iter()
        .chain(lines)
        .collect()
}
