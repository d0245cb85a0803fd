//! The commands `demo` and `testnet`, in a build with the feature `testnet`.

use std::{env, io, process::ExitCode};

use anyhow::Result;
use clap::{Args, Subcommand};
pub use finchway_testnet::{DemoArguments, run_demo};
use finchway_testnet::{
    GenerateArguments, MergeArguments, RandomArguments, RecoverArguments, RunArguments,
    SummarizeArguments, SweepArguments, merge_shares,
    node::EXIT_WITH_PARENT_VARIABLE,
    print_generated_scenario, print_random_scenario, recover_share,
    report::{PlotArguments, print_latency_plot},
    run_scenario, run_sweep, summarize_sweeps,
    up::{UpArguments, run_local_network},
};
use rustix::process::{Signal, set_parent_process_death_signal};

use crate::{cli::ConfigArgument, daemon::run_client_group};

#[derive(Debug, Args)]
pub struct TestnetArguments {
    #[command(subcommand)]
    command: TestnetCommand,
}

#[derive(Debug, Subcommand)]
enum TestnetCommand {
    /// Run a network on loopback until SIGINT or SIGTERM
    ///
    /// Writes DIR/testnet.json, which lists every node's addresses, once all clients can open
    /// streams through all relays. The exits allow loopback destinations only.
    Up(UpArguments),
    /// Run a scenario in network namespaces, check the promises and write a report
    Run(RunArguments),
    /// Run scenarios over many seeds, kernels and binaries, in virtual or real time
    Sweep(SweepArguments),
    /// Print one summary of the results of several sweeps
    Summarize(SummarizeArguments),
    /// Combine the records of a run on several machines into one checked report
    Merge(MergeArguments),
    /// Write the records of a machine that was killed during a run on several machines
    Recover(RecoverArguments),
    /// Print a scenario with the size and proportions of a public relay network
    Generate(GenerateArguments),
    /// Run the clients of a scenario's node that has clients_per_process
    #[command(hide = true)]
    Clients {
        #[arg(long, value_name = "N")]
        count: u16,
        #[command(flatten)]
        config: ConfigArgument,
    },
    /// Print a scenario with a randomly drawn topology and load
    Random(RandomArguments),
    /// Print an SVG chart that compares the loaded latency of several runs
    Plot(PlotArguments),
}

pub fn run_testnet(TestnetArguments { command }: TestnetArguments) -> Result<ExitCode> {
    match command {
        TestnetCommand::Up(arguments) => run_local_network(&arguments)?,
        TestnetCommand::Run(arguments) => return run_scenario(arguments),
        TestnetCommand::Sweep(arguments) => return run_sweep(arguments),
        TestnetCommand::Summarize(arguments) => return summarize_sweeps(&arguments),
        TestnetCommand::Merge(arguments) => return merge_shares(arguments),
        TestnetCommand::Recover(arguments) => recover_share(&arguments)?,
        TestnetCommand::Generate(arguments) => print_generated_scenario(&arguments)?,
        TestnetCommand::Clients { count, config } => run_client_group(&config.path, count)?,
        TestnetCommand::Random(arguments) => print_random_scenario(arguments)?,
        TestnetCommand::Plot(arguments) => print_latency_plot(&arguments)?,
    }
    Ok(ExitCode::SUCCESS)
}

/// See [`EXIT_WITH_PARENT_VARIABLE`].
pub fn apply_parent_death_signal() -> io::Result<()> {
    if env::var_os(EXIT_WITH_PARENT_VARIABLE).is_some() {
        set_parent_process_death_signal(Some(Signal::KILL))?;
    }
    Ok(())
}
