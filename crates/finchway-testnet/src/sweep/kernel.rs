//! Runs a command under User-Mode Linux, whose clock jumps to the next timer when all tasks sleep.

use std::env;
use std::ffi::OsStr;
use std::fs::Permissions;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::str::FromStr;

use anyhow::{Context, Error, Result, ensure};
use tempfile::TempDir;

/// The guest's memory is allocated only as it is used.
/// Its clock starts on 1 January 2027, so that the date does not change a run.
const BOOT_ARGUMENTS: &str = "mem=4G time-travel=inf-cpu time-travel-start=1798761600000000000 \
                              rootfstype=hostfs rw devtmpfs.mount=0 quiet con=null con0=null,fd:1";

/// A failed system call takes guest time, so a longer path or `PATH` would change a run.
const FIXED_VARIABLES: [(&str, &str); 3] = [
    ("PATH", "/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"),
    ("LC_ALL", "C"),
    ("TMPDIR", "/run"),
];

/// The directories of a run.
#[derive(Clone, Copy)]
pub struct Directories<'a> {
    pub programs: &'a Path,
    pub output: &'a Path,
}

impl Directories<'static> {
    /// Where `guest-init.sh` mounts them.
    pub fn in_guest() -> Self {
        Self {
            programs: Path::new("/run/programs"),
            output: Path::new("/run/output"),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Kernel {
    pub name: String,
    /// `None` for the host's own kernel, which runs in real time.
    pub path: Option<PathBuf>,
}

impl FromStr for Kernel {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, path) = match text.rsplit_once('/') {
            None if text == "host" => (text, None),
            None => (
                text,
                Some(get_cache_directory()?.join(format!("linux-{text}"))),
            ),
            Some((_, file_name)) => (file_name.trim_start_matches("linux-"), Some(text.into())),
        };
        if let Some(path) = &path {
            ensure!(
                path.is_file(),
                "{} does not exist; run `scripts/build-kernels {name}`",
                path.display()
            );
        }
        let name = name.to_owned();
        Ok(Self { name, path })
    }
}

fn get_cache_directory() -> Result<PathBuf> {
    let directory = env::var_os("XDG_CACHE_HOME")
        .filter(|directory| !directory.is_empty())
        .map(PathBuf::from)
        .or_else(|| Some(env::home_dir()?.join(".cache")));
    Ok(directory
        .context("HOME is not set")?
        .join("finchway/kernels"))
}

/// Returns the command that boots `kernel` to run `command`, and the files that it needs meanwhile.
///
/// The guest has the host's files and environment, and no network device. What `command` writes in
/// its output directory stays in the guest's memory until it exits. `seed` fixes every random number
/// in the guest, and thereby the whole run.
pub fn wrap_command(
    kernel: &Path,
    command: &Command,
    host_directories: Directories,
    seed: u64,
) -> Result<(Command, TempDir)> {
    // The kernel's command line cannot quote a path, and the script contains the environment.
    let directory = tempfile::Builder::new()
        .prefix("finchway-guest-")
        .permissions(Permissions::from_mode(0o700))
        .tempdir_in("/tmp")?;
    let quote = |word: &OsStr| anyhow::Ok(shlex::try_quote(&word.to_string_lossy())?.into_owned());
    let own_variables = command
        .get_envs()
        .filter_map(|(name, value)| Some((name.to_owned(), value?.to_owned())));
    let words = env::vars_os()
        .chain(FIXED_VARIABLES.map(|(name, value)| (name.into(), value.into())))
        .chain(own_variables)
        .map(|(name, value)| [name, value].join(OsStr::new("=")))
        .chain([command.get_program().to_owned()])
        .chain(command.get_args().map(OsStr::to_owned));
    let words: Vec<_> = words.map(|word| quote(&word)).collect::<Result<_>>()?;
    let script_path = directory.path().join("init");
    write!(
        std::fs::File::create(&script_path)?,
        "set -- {} {} {} {}\n{}",
        quote(env::current_dir()?.as_os_str())?,
        quote(host_directories.programs.as_os_str())?,
        quote(host_directories.output.as_os_str())?,
        words.join(" "),
        include_str!("guest-init.sh")
    )?;
    // The kernel aborts when process 1 exits.
    let mut boot_command = Command::new("prlimit");
    boot_command
        .arg("--core=0")
        .arg(kernel)
        .args(BOOT_ARGUMENTS.split_whitespace())
        .arg(format!("uml_dir={}", directory.path().display()))
        // The kernel takes 0 for no seed.
        .arg(format!("random_seed={}", seed.saturating_add(1)))
        .args(["init=/bin/sh", "--"])
        .arg(script_path)
        .env("TMPDIR", "/dev/shm");
    Ok((boot_command, directory))
}
