//! The `finchway` command: parses arguments, runs one subcommand and maps errors to exit statuses.

mod cli;
mod config;
mod connect;
mod daemon;
mod huge_pages;
mod logging;
mod network;
mod process;
mod run;
mod serve;
mod status;
#[cfg_attr(not(feature = "testnet"), path = "testnet_launcher.rs")]
mod testnet;
mod window_helper;

use std::{io, process::ExitCode};

use clap::Parser;
use finchway_config::ConfigError;
use finchway_directory::DirectoryError;

/// Also what `clap` exits with for bad usage.
const BAD_CONFIGURATION_STATUS: u8 = 2;

/// glibc's allocator keeps the memory of a burst for as long as the process runs.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

// No thread starts here: `run`, `demo` and `testnet run` enter a user namespace, which requires a
// single-threaded process.
fn main() -> ExitCode {
    huge_pages::initialize_allocator();
    finchway_transport::allocator::set_release_function(|| mimalloc::collect(false));
    let arguments = cli::Arguments::parse();
    logging::initialize_logging(arguments.log_level);
    // The program of `run` would inherit the limit, and may call `select`.
    if !matches!(arguments.command, cli::Command::Run(_)) {
        process::raise_descriptor_limit();
    }
    let exit_code = cli::run_command(arguments.command).unwrap_or_else(report_error);
    logging::flush_log();
    exit_code
}

fn report_error(error: anyhow::Error) -> ExitCode {
    if let Some(usage_error) = error.downcast_ref::<clap::Error>() {
        usage_error.exit();
    }
    let io_error_kind = error.downcast_ref().map(io::Error::kind);
    // As in `finchway status | head -1`, where a message would be noise.
    let is_output_closed =
        io_error_kind == Some(io::ErrorKind::BrokenPipe) && error.chain().len() == 1;
    if !is_output_closed {
        logging::print_fatal_error(&error);
    }
    let is_invalid_setting = matches!(
        error.downcast_ref(),
        Some(DirectoryError::InvalidSetting { .. })
    );
    if is_invalid_setting
        || error.is::<status::ReloadRejection>()
        || error.chain().any(|cause| cause.is::<ConfigError>())
    {
        ExitCode::from(BAD_CONFIGURATION_STATUS)
    } else {
        ExitCode::FAILURE
    }
}
