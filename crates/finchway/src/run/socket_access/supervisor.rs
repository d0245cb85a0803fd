//! The process that decides on each blocked call.
//!
//! It lasts as long as any process of the run. Without it, those that the program has left behind
//! could not even write to their open connections with `sendmsg`.

use std::{
    ffi::OsStr,
    fs::File,
    io::{self, Read, Write},
    os::{
        fd::{AsRawFd, OwnedFd, RawFd},
        unix::{
            ffi::OsStrExt,
            net::{UnixDatagram, UnixStream},
        },
    },
    path::Path,
    thread,
};

use libc::seccomp_notif;
use nix::{
    errno::Errno,
    sched::{CloneFlags, setns, unshare},
    sys::signal::SigSet,
    unistd::{ForkResult, fork},
};
use rustix::{
    fs::{AtFlags, CWD, Stat, StatxFlags, fstat, readlinkat, stat, statx},
    process::{PidfdFlags, PidfdGetfdFlags, fchdir, getpid, pidfd_getfd, pidfd_open, setsid},
};

use super::{
    blocking_connect::connect_socket,
    bound_files::list_bound_files,
    caller::{Caller, open_path},
    filter::{CallListener, Verdict},
    system_call::{Operation, parse_socket_path, read_operation},
};
use crate::{
    process::raise_descriptor_limit,
    run::{program::close_descriptors, replacements::REPLACEMENT_DIRECTORY},
};

/// Carries the numbers of two descriptors to the supervisor, and one byte back.
pub struct SupervisorHandle(UnixStream);

impl SupervisorHandle {
    /// The process must have one thread.
    #[allow(unsafe_code)]
    pub fn start(allowed_files: Vec<OwnedFd>, kept_number: RawFd) -> io::Result<Self> {
        list_bound_files()?;
        let (own_end, supervisor_end) = UnixStream::pair()?;
        let parent = pidfd_open(getpid(), PidfdFlags::empty())?;
        // SAFETY: No other thread can hold a lock.
        if let ForkResult::Child = unsafe { fork() }? {
            let _ = run_supervisor(supervisor_end, parent, allowed_files, kept_number);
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
    kept_number: RawFd,
) -> io::Result<()> {
    SigSet::all().thread_block()?;
    setsid()?;
    // Each blocked `connect` holds three.
    raise_descriptor_limit();
    // A reader of the program's output would otherwise wait for this process too.
    let mut kept_numbers = vec![channel.as_raw_fd(), parent.as_raw_fd(), kept_number];
    kept_numbers.extend(allowed_files.iter().map(AsRawFd::as_raw_fd));
    close_descriptors(|number, _| !kept_numbers.contains(&number))?;
    let mut fetch_descriptor = || {
        let mut number = [0; size_of::<i32>()];
        channel.read_exact(&mut number)?;
        let number = i32::from_ne_bytes(number);
        io::Result::Ok(pidfd_getfd(&parent, number, PidfdGetfdFlags::empty())?)
    };
    let supervisor = Supervisor {
        listener: CallListener(fetch_descriptor()?),
        network_namespace: fetch_descriptor()?,
        proc_directory: open_path(CWD, "/proc")?,
        // `allowed_files` stay open, so that no other file gets their inodes.
        allowed_statuses: (allowed_files.iter().map(fstat)).collect::<Result<_, _>>()?,
    };
    channel.write_all(&[0])?;
    thread::scope(|scope| {
        while let Some(request) = supervisor.listener.receive_request() {
            let supervisor = &supervisor;
            let answer = move |verdict| supervisor.listener.answer_request(&request, verdict);
            match read_operation(&request) {
                // It may block, and it changes its thread's identity.
                Ok(Operation::Connect {
                    descriptor,
                    address,
                }) => {
                    let connect = move || answer(supervisor.connect(&request, descriptor, address));
                    if thread::Builder::new().spawn_scoped(scope, connect).is_err() {
                        answer(Err(Errno::ENOMEM.into()));
                    }
                }
                Ok(Operation::Send { addresses }) => {
                    answer(supervisor.check_send(&request, &addresses))
                }
                Err(errno) => answer(Err(errno.into())),
            }
        }
    });
    Ok(())
}

struct Supervisor {
    listener: CallListener,
    network_namespace: OwnedFd,
    proc_directory: OwnedFd,
    allowed_statuses: Vec<Stat>,
}

impl Supervisor {
    /// Executes the call for every family. Before the kernel did, another thread could replace both
    /// the address and the descriptor.
    fn connect(
        &self,
        request: &seccomp_notif,
        descriptor: RawFd,
        mut address: Vec<u8>,
    ) -> io::Result<Verdict> {
        let caller = Caller::open(&self.proc_directory, request.pid)?;
        let status = caller.read_status()?;
        let socket = caller.duplicate_descriptor(&status, descriptor)?;
        if !self.listener.is_pending(request) {
            return Err(Errno::ESRCH.into());
        }
        status.assume_identity()?;
        let mut _file = None;
        if let Some(path) = parse_socket_path(&address) {
            unshare(CloneFlags::CLONE_FS)?;
            let (directory, path) = caller.anchor_path(path)?;
            let file = status.restrict_action(|| open_path(directory, path))?;
            self.check_file(&caller, &file)?;
            // The path could lead to another file by now.
            fchdir(&self.proc_directory)?;
            address.truncate(size_of::<libc::sa_family_t>());
            address.extend(format_link(&file).bytes());
            _file = Some(file);
        }
        let is_interrupted =
            || Ok(!self.listener.is_pending(request) || caller.has_pending_signal()?);
        status.restrict_action(|| connect_socket(&socket, &address, is_interrupted))?;
        Ok(Verdict::Executed)
    }

    /// The kernel executes a send, which a signal could otherwise repeat. Only a datagram socket uses
    /// its address. See `journal/bugs/k45-host-sockets.md`.
    fn check_send(&self, request: &seccomp_notif, addresses: &[Vec<u8>]) -> io::Result<Verdict> {
        for path in addresses
            .iter()
            .filter_map(|address| parse_socket_path(address))
        {
            let caller = Caller::open(&self.proc_directory, request.pid)?;
            let (directory, path) = caller.anchor_path(path)?;
            self.check_file(&caller, &open_path(directory, path)?)?;
        }
        Ok(Verdict::Continue)
    }

    fn check_file(&self, caller: &Caller, file: &OwnedFd) -> io::Result<()> {
        let link = format_link(file);
        if self.is_allowed(file, &link)? || self.is_bound_by_run(caller, file)? {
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
    fn is_bound_by_run(&self, caller: &Caller, file: &OwnedFd) -> io::Result<bool> {
        let status = statx(
            file,
            "",
            AtFlags::EMPTY_PATH,
            StatxFlags::INO | StatxFlags::MNT_ID,
        )?;
        for namespace in [&self.network_namespace, &caller.open_file("ns/net")?.into()] {
            setns(namespace, CloneFlags::CLONE_NEWNET)?;
            let mut files = list_bound_files()?;
            files.retain(|file| file.inode == status.stx_ino as u32);
            if files.is_empty() {
                continue;
            }
            let mut mounts = Vec::new();
            caller.open_file("mountinfo")?.read_to_end(&mut mounts)?;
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

/// Returns the path of `file` from `/proc`.
fn format_link(file: &OwnedFd) -> String {
    format!("self/fd/{}", file.as_raw_fd())
}
