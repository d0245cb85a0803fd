//! The commands `demo` and `testnet`, in a build without the feature `testnet`.
//!
//! Both execute the program beside this one that has the test harness, with the same arguments.

use std::{
    env,
    ffi::OsString,
    os::unix::process::CommandExt,
    process::{Command, ExitCode},
};

use anyhow::{Context, Result};
use clap::Args;

pub use self::{TestnetArguments as DemoArguments, run_testnet as run_demo};

const PROGRAM_NAME: &str = "finchway-testnet";

/// Accepts any arguments, including `--help`, and leaves their parsing to the other program.
#[derive(Debug, Args)]
#[command(disable_help_flag = true)]
pub struct TestnetArguments {
    /// The command's own arguments, which its --help lists
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

/// Returns only if the program cannot be executed.
pub fn run_testnet(_: TestnetArguments) -> Result<ExitCode> {
    let path = env::current_exe()?.with_file_name(PROGRAM_NAME);
    let mut command = Command::new(&path);
    let error = command.arg0("finchway").args(env::args_os().skip(1)).exec();
    Err(error).with_context(|| {
        format!(
            "`demo` and `testnet` need the program {}, because this build has no test harness; \
             install the Debian package, or build finchway with its default features",
            path.display()
        )
    })
}
