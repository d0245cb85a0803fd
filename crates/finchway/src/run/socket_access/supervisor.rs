//! The process that decides on each blocked call.
//!
//! It lasts as long as any process of the run. Without it, those that the program has left behind
//! could not even write to their open connections with `sendmsg`.

use std::{
    ffi::OsStr,
    fs::File,
    io::{self, Read, Write},
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::{
            ffi::OsStrExt,
            net::{UnixDatagram, UnixStream},
        },
    },
    path::Path,
    sync::atomic::{AtomicUsize, Ordering},
    thread::{self, Scope},
};

use libc::seccomp_notif;
use nix::{
    errno::Errno,
    sched::{CloneFlags, setns, unshare},
    sys::signal::SigSet,
    unistd::{ForkResult, fork},
};
use parking_lot::Mutex;
use rustix::{
    fs::{AtFlags, CWD, Mode, OFlags, ResolveFlags, StatxFlags, fstat, openat2, readlinkat, statx},
    process::{
        Pid, PidfdFlags, PidfdGetfdFlags, chroot, fchdir, getpid, pidfd_getfd, pidfd_open, setsid,
    },
};
use socket2::{Domain, SockRef, Type};

use super::{
    blocking_call::BlockingCall,
    bound_files::list_bound_files,
    caller::{Caller, CallerStatus, open_path},
    filter::{CallListener, Verdict},
    send::{ControlMessages, send_message},
    shared_tables::SharedTables,
    system_call::{Operation, SendCall, SocketCall, parse_socket_path, read_operation},
};
use crate::{
    process::raise_descriptor_limit,
    run::{program::close_descriptors, replacements::REPLACEMENT_DIRECTORY},
};

/// More threads exist only while calls block.
const MAX_IDLE_THREADS: usize = 4;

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
    // Each blocked call holds three, and those that it passes.
    raise_descriptor_limit();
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
    let supervisor = Supervisor {
        listener: CallListener(fetch_descriptor()?),
        network_namespace: fetch_descriptor()?,
        root_directory: open_path(CWD, "/")?,
        proc_directory: open_path(CWD, "/proc")?,
        allowed_files,
        receiver_lock: Mutex::new(()),
        idle_thread_count: AtomicUsize::new(1),
        shared_tables: Mutex::default(),
    };
    channel.write_all(&[0])?;
    thread::scope(|scope| supervisor.serve_calls(scope));
    Ok(())
}

struct Supervisor {
    listener: CallListener,
    network_namespace: OwnedFd,
    root_directory: OwnedFd,
    proc_directory: OwnedFd,
    allowed_files: Vec<OwnedFd>,
    /// Held by the one idle thread that waits for the next call.
    receiver_lock: Mutex<()>,
    idle_thread_count: AtomicUsize,
    shared_tables: Mutex<SharedTables>,
}

/// A call that the supervisor executes. Before the kernel did, another thread could replace both the
/// address and the descriptor. See `journal/bugs/k45-host-sockets.md`.
struct PendingCall {
    caller: Caller,
    socket: OwnedFd,
    call: SocketCall,
}

impl Supervisor {
    /// A call may block, so its thread leaves the next ones to another.
    fn serve_calls<'scope>(&'scope self, scope: &'scope Scope<'scope, '_>) {
        loop {
            let lock = self.receiver_lock.lock();
            let Some((request, call)) = self.receive_call() else {
                return;
            };
            let is_last = self.idle_thread_count.load(Ordering::Relaxed) == 1;
            if !is_last {
                self.idle_thread_count.fetch_sub(1, Ordering::Relaxed);
            } else if (thread::Builder::new().spawn_scoped(scope, || self.serve_calls(scope)))
                .is_err()
            {
                self.listener
                    .answer_request(&request, Err(Errno::ENOMEM.into()));
                continue;
            }
            drop(lock);
            let result = self.execute_call(&request, call);
            self.listener.block_interruption(&request);
            self.listener
                .answer_request(&request, result.map(Verdict::Executed));
            if self.idle_thread_count.load(Ordering::Relaxed) >= MAX_IDLE_THREADS {
                return;
            }
            self.idle_thread_count.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// Answers the calls that the kernel may execute. Returns `None` once no process has the filter.
    fn receive_call(&self) -> Option<(seccomp_notif, PendingCall)> {
        loop {
            let request = self.listener.receive_request()?;
            match self.inspect_request(&request) {
                Ok(Some(call)) => return Some((request, call)),
                result => {
                    (self.listener).answer_request(&request, result.map(|_| Verdict::Continue))
                }
            }
        }
    }

    /// Returns `None` for a send on a socket that takes no path, and that nothing can replace.
    fn inspect_request(&self, request: &seccomp_notif) -> io::Result<Option<PendingCall>> {
        let caller = Caller::open(&self.proc_directory, request.pid)?;
        let Operation::Socket { descriptor, call } = read_operation(request)? else {
            let process_id = Pid::from_raw(caller.read_status()?.get_process_id()?);
            (self.shared_tables.lock()).record_clone(process_id.ok_or(Errno::ESRCH)?)?;
            return Ok(None);
        };
        // First, since a thread could replace the descriptor and then exit.
        let is_replaceable =
            caller.has_other_threads()? || self.shared_tables.lock().has_shared_table();
        let socket = caller.duplicate_descriptor(descriptor)?;
        let is_safe =
            matches!(call, SocketCall::Send(_)) && !is_replaceable && !is_unix_datagram(&socket)?;
        Ok((!is_safe).then_some(PendingCall {
            caller,
            socket,
            call,
        }))
    }

    /// Returns the call's result.
    fn execute_call(&self, request: &seccomp_notif, pending: PendingCall) -> io::Result<usize> {
        let PendingCall {
            caller,
            socket,
            call,
        } = pending;
        let status = caller.read_status()?;
        status.assume_identity()?;
        let is_pending = || self.listener.is_pending(request);
        let blocking_call = BlockingCall::start(&socket, &caller, &status, &is_pending)?;
        match call {
            SocketCall::Connect(mut address) => {
                let _file = self.pin_path(&caller, &status, &mut address)?;
                blocking_call.connect(&address)
            }
            SocketCall::Send(call) => self.send_messages(&blocking_call, &call),
        }
    }

    fn send_messages(&self, blocking_call: &BlockingCall, call: &SendCall) -> io::Result<usize> {
        let BlockingCall {
            socket,
            caller,
            status,
            ..
        } = *blocking_call;
        // Also returns whether the message is complete.
        let send_at_index = |index| {
            let mut message = call.read_message(index)?;
            let duplicate = |number| caller.duplicate_descriptor(number);
            let control = ControlMessages::translate(call.memory, &message.control, duplicate)?;
            let _file = match is_unix_datagram(socket)? {
                true => self.pin_path(caller, status, &mut message.address)?,
                false => None,
            };
            let result = send_message(blocking_call, &message, &control, call.get_flags());
            if (result.as_ref()).is_err_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
                && call.get_flags() & libc::MSG_NOSIGNAL == 0
                && SockRef::from(socket).r#type()? == Type::STREAM
            {
                caller.raise_broken_pipe(status)?;
            }
            result.map(|length| (length, length == message.count_bytes()))
        };
        let Some(batch_length) = call.get_batch_length() else {
            return Ok(send_at_index(0)?.0);
        };
        for index in 0..batch_length {
            let (length, is_complete) = match send_at_index(index) {
                Err(_) if index > 0 => return Ok(index),
                result => result?,
            };
            call.store_length(index, length)?;
            if !is_complete {
                return Ok(index + 1);
            }
        }
        Ok(batch_length)
    }

    /// Checks the file that `address` names, if any. `address` then leads to the returned descriptor,
    /// since the path could lead to another file by the time of the call.
    fn pin_path(
        &self,
        caller: &Caller,
        status: &CallerStatus,
        address: &mut Vec<u8>,
    ) -> io::Result<Option<OwnedFd>> {
        let Some(path) = parse_socket_path(address) else {
            return Ok(None);
        };
        unshare(CloneFlags::CLONE_FS)?;
        let result = caller.anchor_path(path).and_then(|(directory, path)| {
            let file = status.restrict_action(|| open_path(directory, path))?;
            self.check_file(caller, &file).map(|()| file)
        });
        // An idle thread would keep the caller's mount busy, and its namespace alive.
        setns(&self.network_namespace, CloneFlags::CLONE_NEWNET)?;
        fchdir(&self.root_directory)?;
        chroot(".")?;
        fchdir(&self.proc_directory)?;
        let file = result?;
        address.truncate(size_of::<libc::sa_family_t>());
        address.extend(format_link(&file).bytes());
        Ok(Some(file))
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
        let (path, status) = (Path::new(OsStr::from_bytes(path.as_bytes())), fstat(file)?);
        let is_same_file = |other: &OwnedFd| {
            fstat(other)
                .is_ok_and(|other| (other.st_dev, other.st_ino) == (status.st_dev, status.st_ino))
        };
        // `path` may lead through the caller's own mounts, which a lookup from `directory` does not see.
        let is_below = |directory: &OwnedFd| {
            let suffixes = path
                .ancestors()
                .skip(1)
                .flat_map(|parent| path.strip_prefix(parent));
            let resolution = ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS;
            (suffixes.flat_map(|suffix| {
                openat2(directory, suffix, OFlags::PATH, Mode::empty(), resolution)
            }))
            .any(|other| is_same_file(&other))
        };
        Ok((self.allowed_files.iter()).any(|allowed| is_same_file(allowed) || is_below(allowed)))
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

/// No other kind of socket takes a path in a send.
fn is_unix_datagram(socket: &OwnedFd) -> io::Result<bool> {
    let socket = SockRef::from(socket);
    Ok(socket.r#type()? == Type::DGRAM && socket.domain()? == Domain::UNIX)
}

/// Returns the path of `file` from `/proc`.
fn format_link(file: &OwnedFd) -> String {
    format!("self/fd/{}", file.as_raw_fd())
}
