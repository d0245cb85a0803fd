//! Lists the files that the Unix sockets of a network namespace are bound to. See sock_diag(7).

use std::io;

use rustix::net::netlink::SOCK_DIAG;

use crate::run::netlink::{encode_request, fetch_dump};

/// From `linux/sock_diag.h` and `linux/unix_diag.h`.
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const UDIAG_SHOW_VFS: u32 = 2;
const UNIX_DIAG_VFS: u32 = 1;
const KERNEL_MINOR_BITS: u32 = 20;

pub struct BoundFile {
    /// The kernel reports only the low 32 bits.
    pub inode: u32,
    /// As in `/proc/PID/mountinfo`. On btrfs and overlayfs, `stat` reports another device.
    pub device: String,
}

/// For the network namespace of the calling thread.
pub fn list_bound_files() -> io::Result<Vec<BoundFile>> {
    // struct unix_diag_req: the family, a mask of states, an inode, what to show, and a cookie.
    let fields = [libc::AF_UNIX as u32, u32::MAX, 0, UDIAG_SHOW_VFS, 0, 0].map(u32::to_le_bytes);
    let request = encode_request(SOCK_DIAG_BY_FAMILY, libc::NLM_F_DUMP, &[fields.concat()]);
    let messages = fetch_dump(SOCK_DIAG, &request)?;
    let files = messages.iter().filter_map(|message| {
        let words = message.as_chunks().0.iter();
        // Four words of struct unix_diag_msg precede the attributes, of which this is the first.
        match Vec::from_iter(words.map(|word| u32::from_le_bytes(*word)))[..] {
            [_, _, _, _, header, inode, device, ..] if header >> 16 == UNIX_DIAG_VFS => {
                let (major, minor) = (
                    device >> KERNEL_MINOR_BITS,
                    device % (1 << KERNEL_MINOR_BITS),
                );
                let device = format!("{major}:{minor}");
                Some(BoundFile { inode, device })
            }
            _ => None,
        }
    });
    Ok(files.collect())
}
