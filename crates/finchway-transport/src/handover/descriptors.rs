//! Keeps descriptors open across an `execve`, and takes them over afterwards.
#![expect(unsafe_code, reason = "an inherited descriptor is only a number")]

use std::{
    io,
    os::fd::{FromRawFd, OwnedFd, RawFd},
};

/// Returns the previous value.
fn replace_close_on_exec(descriptor: RawFd, is_enabled: bool) -> io::Result<bool> {
    let flags = libc::FD_CLOEXEC * i32::from(is_enabled);
    // SAFETY: These commands take no pointer, and fail for a descriptor that is not open.
    let results = unsafe {
        [
            libc::fcntl(descriptor, libc::F_GETFD),
            libc::fcntl(descriptor, libc::F_SETFD, flags),
        ]
    };
    match results {
        [previous_flags @ (0..), 0] => Ok(previous_flags & libc::FD_CLOEXEC != 0),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Calls `execute` while `descriptors` would survive an `execve`, and returns why that has failed.
pub fn call_with_inheritable(
    descriptors: &[RawFd],
    execute: impl FnOnce() -> io::Error,
) -> io::Error {
    let set_all = |is_enabled| {
        let mut descriptors = descriptors.iter();
        descriptors
            .try_for_each(|&descriptor| replace_close_on_exec(descriptor, is_enabled).map(drop))
    };
    let error = set_all(false).err().unwrap_or_else(execute);
    // This fails only at the descriptor at which the first call did.
    let _ = set_all(true);
    error
}

/// Fails unless the process has inherited `descriptor`, and has not adopted it yet.
pub fn adopt_descriptor<T: From<OwnedFd>>(descriptor: RawFd) -> io::Result<T> {
    if descriptor <= libc::STDERR_FILENO || replace_close_on_exec(descriptor, true)? {
        let message = format!("descriptor {descriptor} is not inherited");
        return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
    }
    // SAFETY: The descriptor is open. Everything that this program opens or adopts is closed on
    // `execve`, so nothing else owns it.
    Ok(unsafe { OwnedFd::from_raw_fd(descriptor) }.into())
}

#[cfg(test)]
mod tests {
    use std::{
        fs::File,
        os::fd::{AsRawFd, IntoRawFd},
    };

    use super::*;

    #[test]
    fn only_an_inherited_descriptor_is_adopted_and_only_once() {
        let descriptor = File::open("/dev/null").unwrap().into_raw_fd();
        assert!(adopt_descriptor::<File>(descriptor).is_err());
        replace_close_on_exec(descriptor, false).unwrap();
        let file: File = adopt_descriptor(descriptor).unwrap();
        assert!(adopt_descriptor::<File>(file.as_raw_fd()).is_err());
    }

    #[test]
    fn failed_execution_leaves_no_descriptor_inheritable() {
        let file = File::open("/dev/null").unwrap();
        let error = call_with_inheritable(&[file.as_raw_fd()], || {
            assert!(!replace_close_on_exec(file.as_raw_fd(), false).unwrap());
            io::ErrorKind::NotFound.into()
        });
        assert_eq!(error.kind(), io::ErrorKind::NotFound);
        assert!(replace_close_on_exec(file.as_raw_fd(), true).unwrap());
    }
}
