//! The load generator: runs both ends of every flow and verifies every byte.

mod bare_path;
mod bulk;
mod call;
mod connection;
mod flow;
mod interruption;
mod latency;
pub(crate) mod name_server;
pub mod payload;
mod peers;
mod recorder;
mod request;
mod server;
mod session;
mod stream;
mod tasks;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use tokio::task::JoinHandle;

use crate::distributed::Barrier;
use crate::experiment::{Experiment, derive_identity_key};
use crate::network::{Network, Port};
use crate::records::WorkloadRecords;
use crate::scenario::WorkloadKind;
use crate::timeline::{Clock, Timeline};
use flow::Flow;
pub(crate) use peers::Peers;
use recorder::Recorder;
use tasks::Tasks;

/// Bounds the descriptors that forwarders use: eleven for each flow on the bare path.
const MAX_BARE_FLOWS_PER_WORKLOAD: usize = 100;

/// The low-rate traffic of peers exceeds a relay's initial pacing rate. It starts this early, so
/// that the rate's growth does not inflate the idle latency and hide added delay.
const PEER_RAMP_DURATION: Duration = Duration::from_secs(4);

/// Runs the scenario's workloads through all phases, and returns their records by workload name.
pub(crate) async fn generate_load(
    experiment: &Experiment,
    network: &Network,
    peers: Option<&Arc<Peers>>,
    barrier: &Barrier,
    clock: Clock,
) -> Result<BTreeMap<String, WorkloadRecords>> {
    let scenario = &experiment.scenario;
    let timeline = Timeline::new(&scenario.phases);
    let workloads = scenario.workloads.iter().cloned().enumerate();
    let recorders: Arc<[_]> = workloads
        .map(|(workload_index, workload)| {
            let timeline = timeline.clone();
            Arc::new(Recorder {
                workload,
                workload_index,
                timeline,
                clock,
                records: Default::default(),
            })
        })
        .collect();
    let (tasks, server_tasks) = (Tasks::default(), Tasks::default());
    start_servers(network, &recorders, &server_tasks)?;
    if let Some(host) = name_server::find_host(network, scenario).filter(|host| host.is_local) {
        let socket = name_server::bind_server_socket(host)?;
        server_tasks.spawn(name_server::answer_queries(socket));
    }
    if let Some(peers) = peers {
        peers.connect_links(clock, &tasks);
    }
    let mut latency_flows = Vec::new();
    for recorder in recorders.iter() {
        let flows = start_flows(recorder, network, peers, experiment, &tasks)?;
        if !recorder.workload.kind.is_bulk() {
            latency_flows.extend(flows);
        }
    }

    clock.sleep_until(timeline.loaded.end).await;
    tokio::select! {
        _ = join_all(latency_flows) => {}
        () = clock.sleep_until(timeline.drain.end) => {}
    }
    tasks.cancel_all().await;
    // The flows of other machines would take the end of a server for a failure.
    barrier.wait_for_surviving_machines();
    server_tasks.cancel_all().await;
    let take_records = |recorder: &Arc<Recorder>| {
        (
            recorder.workload.name.clone(),
            std::mem::take(&mut *recorder.records.lock()),
        )
    };
    Ok(recorders.iter().map(take_records).collect())
}

fn start_servers(network: &Network, recorders: &Arc<[Arc<Recorder>]>, tasks: &Tasks) -> Result<()> {
    for host in &network.hosts {
        if recorders
            .iter()
            .any(|recorder| host.node.matches(&recorder.workload.to))
        {
            let listener =
                connection::open_listener(host, host.get_socket_address(Port::LoadServer))?;
            tasks.spawn(server::serve_connections(
                listener,
                Arc::clone(recorders),
                tasks.clone(),
            ));
        }
        let mut workloads = recorders.iter().map(|recorder| &recorder.workload);
        if workloads
            .any(|workload| workload.kind == WorkloadKind::Call && host.node.matches(&workload.to))
        {
            let socket = call::bind_socket(host, host.get_socket_address(Port::LoadServer))?;
            tasks.spawn(call::echo_datagrams(socket));
        }
    }
    Ok(())
}

fn start_flows(
    recorder: &Arc<Recorder>,
    network: &Network,
    peers: Option<&Arc<Peers>>,
    experiment: &Experiment,
    tasks: &Tasks,
) -> Result<Vec<JoinHandle<()>>> {
    let (workload, seed) = (&recorder.workload, experiment.seed);
    let sources: Vec<_> = network.select_hosts(&workload.from).collect();
    let destinations: Vec<_> = network.select_hosts(&workload.to).collect();
    let has_bare_path = workload.kind == WorkloadKind::Interactive
        && !workload.direct
        && !recorder.timeline.bare.is_empty();
    let mut handles = Vec::new();
    for index in (0..workload.count).filter(|index| sources[index % sources.len()].is_local) {
        let source = Arc::clone(sources[index % sources.len()]);
        let destination = destinations[index % destinations.len()];
        let address = destination.get_socket_address(Port::LoadServer);
        let mut flow = Flow::new(Arc::clone(recorder), index, source, address, seed);
        flow.client_index = index / sources.len() % flow.source.node.group.clients_per_process;
        flow.endpoint_hostname = experiment.get_hostname(&destination.node);
        if workload.kind == WorkloadKind::Link {
            flow.destination = destination.get_socket_address(Port::Relay);
            flow.relay_identity =
                Some(derive_identity_key(seed, &destination.node.name).get_identity());
        }
        flow.peers = flow.source.node.group.peers.and(peers).cloned();
        if has_bare_path && index < MAX_BARE_FLOWS_PER_WORKLOAD {
            let forwarder_address = bare_path::start_forwarders(&flow, network, tasks)?;
            tasks.spawn(latency::run_interactive_flow(
                flow.create_bare_counterpart(forwarder_address),
                recorder.timeline.bare.clone(),
            ));
        }
        let recorder = Arc::clone(recorder);
        handles.push(tasks.spawn(async move {
            recorder.record_result(index, None, run_flow(flow, &recorder).await);
            Ok(())
        }));
    }
    Ok(handles)
}

async fn run_flow(flow: Flow, recorder: &Recorder) -> Result<()> {
    let Recorder {
        workload,
        timeline,
        clock,
        ..
    } = recorder;
    let period = if workload.kind.is_bulk() || workload.kind.is_interrupted() {
        let open_time = timeline.warm_up.start + workload.open_delay.as_duration();
        clock.sleep_until(open_time).await;
        timeline.get_active_period(workload)
    } else if workload.kind == WorkloadKind::Link {
        let period = timeline.get_active_period(workload);
        period.start..period.end.min(timeline.loaded.end)
    } else if flow.peers.is_some() && workload.start.is_none() {
        timeline.idle.start.saturating_sub(PEER_RAMP_DURATION)..timeline.loaded.end
    } else {
        recorder.get_exchange_period()
    };
    let stop_time = timeline.get_active_period(workload).end;
    let transfer_start = timeline.get_transfer_start(workload, flow.index);
    let traffic = async {
        match workload.kind {
            WorkloadKind::Interactive => latency::run_interactive_flow(flow, period).await?,
            WorkloadKind::Idle => {
                let spread = workload.start_spread.unwrap_or_default().as_duration();
                let open_time = spread * flow.index as u32 / workload.count as u32;
                let start_time = workload.start.map_or(Duration::ZERO, |_| period.start);
                clock.sleep_until(start_time + open_time).await;
                latency::run_interactive_flow(flow, period.end..period.end).await?
            }
            WorkloadKind::Call => call::run_call_flow(flow, period).await?,
            WorkloadKind::Fetch => latency::run_fetch_flow(flow, period).await,
            WorkloadKind::Link => latency::run_link_flow(flow, period).await,
            WorkloadKind::Push => session::run_push_flow(flow).await?,
            WorkloadKind::Query => session::run_query_flow(flow, period).await?,
            WorkloadKind::Video => session::run_video_flow(flow, period).await?,
            WorkloadKind::Cancel => interruption::run_cancel_flow(flow, period).await?,
            WorkloadKind::Reset => interruption::run_reset_flow(flow, period).await?,
            WorkloadKind::Duplex => bulk::run_duplex(flow, transfer_start).await?,
            WorkloadKind::Download => bulk::run_download(flow, transfer_start).await?,
            WorkloadKind::Upload => bulk::run_upload(flow, transfer_start).await?,
            WorkloadKind::Churn => bulk::run_churn(flow, transfer_start).await?,
        }
        Ok(())
    };
    let is_cancelled_at_stop =
        workload.stop.is_some() && (workload.kind.is_bulk() || workload.kind == WorkloadKind::Idle);
    tokio::select! {
        result = traffic => result,
        () = clock.sleep_until(stop_time), if is_cancelled_at_stop => Ok(()),
    }
}
