//! The thread whose call is blocked: its descriptors, paths, rights and signals.

use std::{
    fs::File,
    io,
    os::fd::{AsFd, OwnedFd, RawFd},
    path::{Path, PathBuf},
};

use rustix::{
    fs::{AtFlags, Mode, OFlags, fstat, openat, statat},
    io::Errno,
    process::{
        Gid, Pid, PidfdFlags, PidfdGetfdFlags, Uid, chroot, fchdir, pidfd_getfd, pidfd_open,
    },
    thread::{
        CapabilitySet, capabilities, set_capabilities, set_thread_groups, set_thread_res_gid,
        set_thread_res_uid,
    },
};

/// These mean the caller's directory of `/proc`. Each has the path within that directory.
const SELF_PREFIXES: [(&str, &str); 3] = [
    ("/proc/self", ""),
    ("/proc/thread-self", ""),
    ("/dev/fd", "fd"),
];

pub struct Caller {
    thread_id: u32,
    /// Its directory of `/proc`.
    directory: OwnedFd,
}

impl Caller {
    pub fn open(proc_directory: &OwnedFd, thread_id: u32) -> io::Result<Self> {
        Ok(Self {
            thread_id,
            directory: open_path(proc_directory, thread_id.to_string())?,
        })
    }

    /// `name` is that of an entry in the caller's directory of `/proc`.
    pub fn open_file(&self, name: &str) -> io::Result<File> {
        Ok(openat(&self.directory, name, OFlags::RDONLY, Mode::empty())?.into())
    }

    pub fn read_status(&self) -> io::Result<CallerStatus> {
        let mut bytes = Vec::with_capacity(4096);
        io::Read::read_to_end(&mut self.open_file("status")?, &mut bytes)?;
        Ok(CallerStatus(String::from_utf8_lossy(&bytes).into_owned()))
    }

    pub fn has_other_threads(&self) -> io::Result<bool> {
        // The directory has two links, and one for each thread.
        Ok(statat(&self.directory, "task", AtFlags::empty())?.st_nlink != 3)
    }

    pub fn duplicate_descriptor(&self, number: RawFd) -> io::Result<OwnedFd> {
        let open_task = |id, flags| pidfd_open(Pid::from_raw(id).ok_or(Errno::SRCH)?, flags);
        let get_from = |task| Ok(pidfd_getfd(task, number, PidfdGetfdFlags::empty())?);
        let thread_flags = PidfdFlags::from_bits_retain(libc::PIDFD_THREAD);
        if let Ok(thread) = open_task(self.thread_id as i32, thread_flags) {
            return get_from(thread);
        }
        // Before Linux 6.9, only the descriptors of a process's first thread are accessible.
        let process_id = self.read_status()?.get_process_id()?;
        let descriptor = get_from(open_task(process_id, PidfdFlags::empty())?)?;
        let own_file = statat(&self.directory, format!("fd/{number}"), AtFlags::empty());
        let (own_file, file) = (own_file.or(Err(Errno::BADF))?, fstat(&descriptor)?);
        match (own_file.st_dev, own_file.st_ino) == (file.st_dev, file.st_ino) {
            true => Ok(descriptor),
            false => Err(Errno::BADF.into()),
        }
    }

    #[allow(unsafe_code)]
    pub fn raise_broken_pipe(&self, status: &CallerStatus) -> io::Result<()> {
        let process_id = status.get_process_id()?;
        // SAFETY: The call takes only integers.
        unsafe { libc::syscall(libc::SYS_tgkill, process_id, self.thread_id, libc::SIGPIPE) };
        Ok(())
    }

    /// Enters the caller's root. Returns a directory and a path from there that mean what `path`
    /// means to the caller. Opening them takes no right to inspect it.
    pub fn anchor_path(&self, path: &Path) -> io::Result<(OwnedFd, PathBuf)> {
        fchdir(open_path(&self.directory, "root")?)?;
        chroot(".")?;
        let own_path = SELF_PREFIXES.into_iter().find_map(|(prefix, directory)| {
            Some(Path::new(directory).join(path.strip_prefix(prefix).ok()?))
        });
        let Some(own_path) = own_path else {
            return Ok((open_path(&self.directory, "cwd")?, path.into()));
        };
        let link_length = 1 + usize::from(own_path.starts_with("fd"));
        let link = PathBuf::from_iter(own_path.iter().take(link_length));
        let remainder = own_path.iter().skip(link_length).collect();
        Ok((open_path(&self.directory, link)?, remainder))
    }

    /// Returns whether the kernel has assigned a signal or a stop to this thread, whose wait for the
    /// supervisor then turns from interruptible to killable. The signal masks do not show that.
    pub fn has_pending_signal(&self) -> io::Result<bool> {
        let status = self.read_status()?;
        Ok(status.0.lines().any(|line| line.starts_with("State:\tD")))
    }
}

/// The text of `/proc/PID/status`.
pub struct CallerStatus(String);

impl CallerStatus {
    fn list_numbers(&self, label: &str, radix: u32) -> impl Iterator<Item = u64> {
        let values = self.0.lines().find_map(|line| line.strip_prefix(label));
        (values.unwrap_or_default().split_whitespace())
            .flat_map(move |value| u64::from_str_radix(value, radix))
    }

    fn get_number(&self, label: &str, index: usize, radix: u32) -> io::Result<u64> {
        Ok((self.list_numbers(label, radix).nth(index)).ok_or(Errno::ACCESS)?)
    }

    pub fn get_process_id(&self) -> io::Result<i32> {
        Ok(self.get_number("Tgid:", 0, 10)? as i32)
    }

    /// Gives this thread the caller's real and effective user and groups, which a peer sees in
    /// `SCM_CREDENTIALS` and `SO_PEERCRED`. It keeps its capabilities.
    pub fn assume_identity(&self) -> io::Result<()> {
        let sets = capabilities(None)?;
        let groups = self.list_numbers("Groups:", 10);
        let groups = Vec::from_iter(groups.map(|id| Gid::from_raw(id as u32)));
        match set_thread_groups(&groups) {
            // A user namespace that denies this denies it to the caller too.
            Ok(()) | Err(Errno::PERM) => {}
            Err(error) => return Err(error.into()),
        }
        let get_id = |label, index| io::Result::Ok(self.get_number(label, index, 10)? as u32);
        let [real_group, group] = [get_id("Gid:", 0)?, get_id("Gid:", 1)?].map(Gid::from_raw);
        let [real_user, user] = [get_id("Uid:", 0)?, get_id("Uid:", 1)?].map(Uid::from_raw);
        set_thread_res_gid(real_group, group, None)?;
        set_thread_res_uid(real_user, user, None)?;
        Ok(set_capabilities(None, sets)?)
    }

    /// Runs `action` without the capabilities that the caller lacks. Those of a user other than root
    /// are valid only in a namespace of its own.
    pub fn restrict_action<T>(&self, action: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let sets = capabilities(None)?;
        let mut restricted_sets = sets;
        restricted_sets.effective &= match self.get_number("Uid:", 1, 10)? {
            0 => CapabilitySet::from_bits_retain(self.get_number("CapEff:", 0, 16)?),
            _ => CapabilitySet::empty(),
        };
        set_capabilities(None, restricted_sets)?;
        let result = action();
        set_capabilities(None, sets)?;
        result
    }
}

/// An empty `path` means `directory` itself, which may then be any file.
pub fn open_path(directory: impl AsFd, path: impl AsRef<Path>) -> io::Result<OwnedFd> {
    match path.as_ref() {
        path if path.as_os_str().is_empty() => directory.as_fd().try_clone_to_owned(),
        path => Ok(openat(directory, path, OFlags::PATH, Mode::empty())?),
    }
}
