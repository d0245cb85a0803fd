//! The program's process: its namespaces and privileges.

use std::{
    env,
    ffi::OsString,
    fs, io,
    os::fd::RawFd,
    os::unix::{fs::FileTypeExt, process::CommandExt},
    path::Path,
    process::{Child, Command},
    sync::mpsc,
    thread,
};

use anyhow::{Context, Result};
use nix::sched::{CloneFlags, unshare};
use rustix::{
    process::{getegid, geteuid, getpid, getppid, set_parent_process_death_signal},
    thread::{CapabilitySet, capabilities, disable_transparent_huge_pages, set_capabilities},
};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};

use super::signals::InheritedSignals;

/// With these, a process can create the other namespaces without a user namespace, and leave them.
const NAMESPACE_CAPABILITIES: CapabilitySet =
    CapabilitySet::SYS_ADMIN.union(CapabilitySet::NET_ADMIN);

/// Proxies are unreachable inside.
const REMOVED_VARIABLES: [&str; 5] = [
    "all_proxy",
    "ftp_proxy",
    "http_proxy",
    "https_proxy",
    "rsync_proxy",
];

/// A socket keeps its network namespace. Files and pipes stay open, as for `<(...)` in a shell.
/// Call it before anything else is opened.
pub fn close_inherited_sockets() -> io::Result<()> {
    close_descriptors(|number, path| {
        number > libc::STDERR_FILENO
            && (path.metadata()).is_ok_and(|metadata| metadata.file_type().is_socket())
    })
}

/// `should_close` gets each open descriptor's number, and its link in `/proc`.
pub fn close_descriptors(should_close: impl Fn(RawFd, &Path) -> bool) -> io::Result<()> {
    let paths = fs::read_dir("/proc/self/fd")?.map(|entry| Ok(entry?.path()));
    for path in paths.collect::<io::Result<Vec<_>>>()? {
        if let Some(number) = path
            .file_name()
            .and_then(|name| name.to_str()?.parse().ok())
            && should_close(number, &path)
        {
            // The list includes its own descriptor, which is already closed.
            let _ = nix::unistd::close(number);
        }
    }
    Ok(())
}

/// Gives this process, which must have one thread, its own mounts and the right to change them.
///
/// Root gets no user namespace, in which programs such as apt could not change to another user.
pub fn enter_namespaces() -> Result<()> {
    if !capabilities(None)?
        .effective
        .contains(NAMESPACE_CAPABILITIES)
    {
        enter_user_namespace().context(
            "cannot create a user namespace; the host must allow them, see the sysctls \
             user.max_user_namespaces, kernel.unprivileged_userns_clone and \
             kernel.apparmor_restrict_unprivileged_userns",
        )?;
    }
    unshare(CloneFlags::CLONE_NEWNS).context("cannot create a mount namespace")
}

fn enter_user_namespace() -> io::Result<()> {
    let (user_id, group_id) = (geteuid().as_raw(), getegid().as_raw());
    unshare(CloneFlags::CLONE_NEWUSER)?;
    fs::write("/proc/self/setgroups", "deny")?;
    fs::write("/proc/self/gid_map", format!("{group_id} {group_id} 1"))?;
    fs::write("/proc/self/uid_map", format!("{user_id} {user_id} 1"))
}

/// Calls `prepare` on a new thread, whose namespaces and restrictions the program then inherits.
pub fn start_program<T: Send + 'static>(
    arguments: Vec<OsString>,
    signals: InheritedSignals,
    prepare: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<(Child, T)> {
    let (sender, receiver) = mpsc::channel();
    thread::Builder::new()
        .name("namespace".to_owned())
        .spawn(move || {
            let spawn = |output| Ok((spawn_restricted(&arguments, signals)?, output));
            let _ = sender.send(prepare().and_then(spawn));
            // The end of this thread would kill the program.
            loop {
                thread::park();
            }
        })?;
    receiver.recv()?
}

#[allow(unsafe_code)]
fn spawn_restricted(arguments: &[OsString], signals: InheritedSignals) -> Result<Child> {
    let mut command = Command::new(&arguments[0]);
    command.args(&arguments[1..]);
    for name in REMOVED_VARIABLES {
        command.env_remove(name).env_remove(name.to_uppercase());
    }
    // glibc then adds no domain to names, even while it sees the host's `resolv.conf`.
    command
        .env("LOCALDOMAIN", ".")
        .env("RES_OPTIONS", "ndots:0");
    let filter = create_filter().context("cannot create the seccomp filter")?;
    let mut sets = capabilities(None)?;
    let removed = match geteuid().is_root() {
        true => NAMESPACE_CAPABILITIES | CapabilitySet::SYS_PTRACE,
        false => CapabilitySet::all(),
    };
    for set in [
        &mut sets.effective,
        &mut sets.permitted,
        &mut sets.inheritable,
    ] {
        set.remove(removed);
    }
    let parent_pid = getpid();
    let restrict_process = move || {
        set_capabilities(None, sets)?;
        // This also sets `no_new_privs`, so that no later program regains a capability.
        seccompiler::apply_filter(&filter).map_err(|_| io::Error::last_os_error())?;
        set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
        if getppid() != Some(parent_pid) {
            return Err(io::ErrorKind::Interrupted.into());
        }
        // Undoes a setting that is meant for this executable's allocator.
        disable_transparent_huge_pages(false)?;
        Ok(signals.restore()?)
    };
    // SAFETY: The closure only makes system calls. It allocates nothing and takes no lock.
    unsafe { command.pre_exec(restrict_process) };
    (command.spawn()).with_context(|| format!("cannot execute {:?}", arguments[0]))
}

/// Denies `AF_VSOCK`, which leads to a virtual machine's host from every network namespace.
fn create_filter() -> Result<BpfProgram> {
    let is_vsock = SeccompCondition::new(
        0,
        SeccompCmpArgLen::Dword,
        SeccompCmpOp::Eq,
        libc::AF_VSOCK as u64,
    )?;
    let rules = [(libc::SYS_socket, vec![SeccompRule::new(vec![is_vsock])?])];
    let denial = SeccompAction::Errno(libc::EAFNOSUPPORT as u32);
    let filter = SeccompFilter::new(
        rules.into(),
        SeccompAction::Allow,
        denial,
        env::consts::ARCH.try_into()?,
    )?;
    let mut program = BpfProgram::try_from(filter)?;
    // The library would kill 32-bit programs on a 64-bit host.
    for instruction in &mut program {
        if (u32::from(instruction.code), instruction.k)
            == (libc::BPF_RET, libc::SECCOMP_RET_KILL_PROCESS)
        {
            instruction.k = libc::SECCOMP_RET_ALLOW;
        }
    }
    Ok(program)
}
