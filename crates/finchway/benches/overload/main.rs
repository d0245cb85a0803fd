//! Measures relay processes under overload and with stalled peers. `docs/performance.md` has the results.
//!
//! `cargo bench --bench overload -- [--guard-cpu N] [CASE]...`

mod flood;
mod idle;
mod network;
mod stall;
mod statistics;
mod traffic;
mod wake;

use anyhow::Result;
use clap::{Parser, ValueEnum};

use crate::{
    flood::{Flood, Interference},
    network::Network,
    stall::LinkStall,
};

#[derive(Parser)]
struct Arguments {
    /// The cases to run [default: all]
    cases: Vec<Case>,
    /// Run the guard, which takes the floods, on this CPU alone
    #[arg(long)]
    guard_cpu: Option<usize>,
    /// Passed by `cargo bench`
    #[arg(long = "bench", hide = true)]
    _bench: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Case {
    Handshakes,
    IdleState,
    MaxCircuits,
    Bandwidth,
    ManyLinks,
    InteractiveLoad,
    Memory,
    Descriptors,
    HandshakeBacklog,
    CpuBound,
    CpuContention,
    EventLoopLag,
    WakeSlow,
    WakeFast,
    StoppedReader,
    ZeroWindow,
    BlackHole,
    UnreadCircuits,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let cases = match &arguments.cases[..] {
        [] => Case::value_variants(),
        cases => cases,
    };
    for &case in cases {
        println!("{case:?}");
        let descriptor_limit = if case == Case::Descriptors {
            256
        } else {
            16_384
        };
        let network = Network::start(descriptor_limit, arguments.guard_cpu).await?;
        run_case(case, &network).await?;
    }
    Ok(())
}

/// Each flood asks for at least ten times what its limit admits.
async fn run_case(case: Case, network: &Network) -> Result<()> {
    let flood = match case {
        Case::Handshakes => return flood::measure_handshake_rate(network).await,
        Case::IdleState => return idle::measure_idle_state(network).await,
        Case::WakeSlow => return wake::wake_all_circuits(network, "10 Mbit/s").await,
        Case::WakeFast => return wake::wake_all_circuits(network, "50 Mbit/s").await,
        Case::StoppedReader => return stall::stop_readers(network).await,
        Case::ZeroWindow => return stall::stall_link(network, LinkStall::ZeroWindow, 50).await,
        Case::BlackHole => return stall::stall_link(network, LinkStall::BlackHole, 50).await,
        Case::UnreadCircuits => {
            return stall::stall_link(network, LinkStall::ZeroWindow, 1000).await;
        }
        Case::MaxCircuits => Flood::new("max_circuits = 500", 5000),
        Case::Bandwidth => Flood::new("", 17_430),
        // Each refusal takes a packet of its own.
        Case::ManyLinks => Flood {
            link_count: 100,
            ..Flood::new("", 50_000)
        },
        Case::Memory => Flood::new("max_queue_memory = '8 MiB'", 17_000),
        Case::InteractiveLoad => Flood {
            typing_count: 18,
            ..Flood::new("bandwidth_rate = '10 Mbit/s'", 4880)
        },
        Case::Descriptors => Flood {
            link_count: 2560,
            ..Flood::new("", 25_600)
        },
        Case::HandshakeBacklog => Flood {
            closes_circuits: true,
            ..Flood::new("bandwidth_rate = '1 Gbit/s'", 500_000)
        },
        Case::CpuBound => Flood {
            relay_config: "",
            closes_circuits: true,
            ..Flood::new("", 250_000)
        },
        Case::CpuContention => Flood {
            relay_config: "bandwidth_rate = '20 Mbit/s'",
            interference: Some(Interference::BusyThreads),
            ..Flood::new("max_circuits = 500", 5000)
        },
        Case::EventLoopLag => Flood {
            interference: Some(Interference::Pauses),
            ..Flood::new("bandwidth_rate = '1 Gbit/s'", 5000)
        },
    };
    flood.measure_refusals(network).await
}
