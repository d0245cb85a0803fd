//! The process that decides on each blocked call.
//!
//! It lasts as long as any process of the run. Without it, those that the program has left behind
//! could not even write to their open connections with `sendmsg`.

use std::{
    ffi::OsStr,
    fs::File,
    io::{self, Read, Write},
    os::{
        fd::{AsFd, AsRawFd, OwnedFd},
        unix::{
            ffi::OsStrExt,
            net::{UnixDatagram, UnixStream},
        },
    },
    path::Path,
};

use nix::{
    errno::Errno,
    sched::{CloneFlags, setns},
    sys::signal::SigSet,
    unistd::{ForkResult, fork},
};
use rustix::{
    fs::{AtFlags, CWD, Mode, OFlags, Stat, StatxFlags, fstat, openat, readlinkat, stat, statx},
    process::{
        PidfdFlags, PidfdGetfdFlags, chroot, fchdir, getpid, pidfd_getfd, pidfd_open, setsid,
    },
};

use super::{bound_files::list_bound_files, filter::CallListener, system_call::read_socket_paths};
use crate::run::{program::close_descriptors, replacements::REPLACEMENT_DIRECTORY};

/// These mean the caller's directory of `/proc`. Each has the path within that directory.
const SELF_PREFIXES: [(&str, &str); 3] = [
    ("/proc/self", ""),
    ("/proc/thread-self", ""),
    ("/dev/fd", "fd"),
];

/// Carries the numbers of two descriptors to the supervisor, and one byte back.
pub struct SupervisorHandle(UnixStream);

impl SupervisorHandle {
    /// The process must have one thread.
    #[allow(unsafe_code)]
    pub fn start(allowed_files: Vec<OwnedFd>) -> io::Result<Self> {
        list_bound_files()?;
        let (own_end, supervisor_end) = UnixStream::pair()?;
        let parent = pidfd_open(getpid(), PidfdFlags::empty())?;
        // SAFETY: No other thread can hold a lock.
        if let ForkResult::Child = unsafe { fork() }? {
            let _ = run_supervisor(supervisor_end, parent, allowed_files);
            // SAFETY: This skips the destructors of the descriptors that have been closed.
            unsafe { libc::_exit(0) }
        }
        Ok(Self(own_end))
    }

    pub fn supervise_thread(mut self) -> io::Result<()> {
        let namespace = File::open("/proc/thread-self/ns/net")?;
        let listener = CallListener::install_filter()?;
        // Passing the descriptors would take a `sendmsg`, which nobody answers yet.
        let numbers = [listener.0.as_raw_fd(), namespace.as_raw_fd()].map(i32::to_ne_bytes);
        self.0.write_all(numbers.as_flattened())?;
        self.0.read_exact(&mut [0])?;
        drop(listener);
        // A supervisor that cannot inspect its callers answers with another error. So does the kernel
        // for a path that the user cannot write.
        match UnixStream::connect(REPLACEMENT_DIRECTORY) {
            Err(error) if error.kind() != io::ErrorKind::ConnectionRefused => Err(error),
            _ => Ok(()),
        }
    }
}

fn run_supervisor(
    mut channel: UnixStream,
    parent: OwnedFd,
    allowed_files: Vec<OwnedFd>,
) -> io::Result<()> {
    SigSet::all().thread_block()?;
    setsid()?;
    // A reader of the program's output would otherwise wait for this process too.
    let mut kept_numbers = vec![channel.as_raw_fd(), parent.as_raw_fd()];
    kept_numbers.extend(allowed_files.iter().map(AsRawFd::as_raw_fd));
    close_descriptors(|number, _| !kept_numbers.contains(&number))?;
    let mut fetch_descriptor = || {
        let mut number = [0; size_of::<i32>()];
        channel.read_exact(&mut number)?;
        let number = i32::from_ne_bytes(number);
        io::Result::Ok(pidfd_getfd(&parent, number, PidfdGetfdFlags::empty())?)
    };
    let listener = CallListener(fetch_descriptor()?);
    let supervisor = Supervisor {
        network_namespace: fetch_descriptor()?,
        proc_directory: open_path(CWD, "/proc")?,
        // `allowed_files` stay open, so that no other file gets their inodes.
        allowed_statuses: (allowed_files.iter().map(fstat)).collect::<Result<_, _>>()?,
    };
    channel.write_all(&[0])?;
    while let Some(request) = listener.receive_request() {
        let verdict = read_socket_paths(&request).and_then(|paths| {
            let mut paths = paths.iter().map(|path| Path::new(OsStr::from_bytes(path)));
            (paths.try_for_each(|path| supervisor.check_path(request.pid, path)))
                .map_err(|error| Errno::from_raw(error.raw_os_error().unwrap_or(libc::EACCES)))
        });
        listener.answer_request(&request, verdict);
    }
    Ok(())
}

struct Supervisor {
    network_namespace: OwnedFd,
    proc_directory: OwnedFd,
    allowed_statuses: Vec<Stat>,
}

impl Supervisor {
    fn check_path(&self, thread_id: u32, path: &Path) -> io::Result<()> {
        let caller = open_path(&self.proc_directory, thread_id.to_string())?;
        let file = resolve_path(&caller, path)?;
        let link = format!("self/fd/{}", file.as_raw_fd());
        if self.is_allowed(&file, &link)? || self.is_bound_by_run(&caller, &file)? {
            return Ok(());
        }
        // Programs replace a socket that refuses connections, so only a stale one may do that. A
        // datagram socket's `connect` tells it from a live one, whose owner notices nothing.
        fchdir(&self.proc_directory)?;
        match UnixDatagram::unbound()?.connect(link) {
            Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => Err(error),
            _ => Err(Errno::EACCES.into()),
        }
    }

    /// `link` leads to `file` from `/proc`.
    fn is_allowed(&self, file: &OwnedFd, link: &str) -> io::Result<bool> {
        let path = readlinkat(&self.proc_directory, link, Vec::new())?;
        let directories = Path::new(OsStr::from_bytes(path.as_bytes()))
            .ancestors()
            .skip(1);
        let mut statuses = [fstat(file)?].into_iter().chain(directories.flat_map(stat));
        Ok(statuses.any(|status| {
            (self.allowed_statuses.iter())
                .any(|allowed| (allowed.st_dev, allowed.st_ino) == (status.st_dev, status.st_ino))
        }))
    }

    /// Also considers the caller's network namespace, which the program may have created.
    fn is_bound_by_run(&self, caller: &OwnedFd, file: &OwnedFd) -> io::Result<bool> {
        let status = statx(
            file,
            "",
            AtFlags::EMPTY_PATH,
            StatxFlags::INO | StatxFlags::MNT_ID,
        )?;
        let open_file = |name| openat(caller, name, OFlags::RDONLY, Mode::empty());
        for namespace in [&self.network_namespace, &open_file("ns/net")?] {
            setns(namespace, CloneFlags::CLONE_NEWNET)?;
            let mut files = list_bound_files()?;
            files.retain(|file| file.inode == status.stx_ino as u32);
            if files.is_empty() {
                continue;
            }
            let mut mounts = Vec::new();
            File::from(open_file("mountinfo")?).read_to_end(&mut mounts)?;
            let (mounts, prefix) = (
                String::from_utf8_lossy(&mounts),
                format!("{} ", status.stx_mnt_id),
            );
            let mount = mounts.lines().find(|line| line.starts_with(&prefix));
            // The list lacks a mount whose root is outside the caller's `chroot`.
            let own_device = format!("{}:{}", status.stx_dev_major, status.stx_dev_minor);
            let device = mount
                .and_then(|line| line.split(' ').nth(2))
                .unwrap_or(&own_device);
            if files.iter().any(|file| file.device == device) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Opens `path` as the thread would whose directory of `/proc` is `caller`.
fn resolve_path(caller: &OwnedFd, path: &Path) -> io::Result<OwnedFd> {
    fchdir(open_path(caller, "root")?)?;
    chroot(".")?;
    let own_path = SELF_PREFIXES.into_iter().find_map(|(prefix, directory)| {
        Some(Path::new(directory).join(path.strip_prefix(prefix).ok()?))
    });
    // An absolute `path` replaces the prefix.
    open_path(
        caller,
        own_path.unwrap_or_else(|| Path::new("cwd").join(path)),
    )
}

fn open_path(directory: impl AsFd, path: impl AsRef<Path>) -> io::Result<OwnedFd> {
    Ok(openat(
        directory,
        path.as_ref(),
        OFlags::PATH,
        Mode::empty(),
    )?)
}
