//! The default of `max_queue_memory`, which must fit the RAM and the process's cgroup, and the limits that follow from the key.

use std::path::PathBuf;

use crate::{
    cgroup::{list_cgroup_directories, read_numbers},
    tcp_memory::read_hard_limit,
};

/// The limits of cgroup v2, and that of v1.
const LIMIT_FILE_NAMES: [&str; 3] = ["memory.max", "memory.high", "memory.limit_in_bytes"];

/// With the default, queues and buffers take at most this. The rest is for streams' minimum windows.
const MAX_DEFAULT_QUEUE_BYTES: u64 = 512 << 20;

/// The minimum windows of all the streams whose state fits [`MAX_DEFAULT_QUEUE_BYTES`].
const MAX_DEFAULT_BYTES: u64 = 8 << 30;

/// In eighths of the available memory. An upgrade copies the buffers, and the rest covers the program, the
/// allocator's overhead, the kernel's buffers of links, and [`MAX_ALLOWANCE_BYTES`].
const DEFAULT_EIGHTHS: u64 = 3;

/// Streams' minimum windows may exceed any `max_queue_memory` by this, or by an eighth of the available
/// memory if that is less.
const MAX_ALLOWANCE_BYTES: u64 = 32 << 20;

/// What the data path applies for one value of `max_queue_memory`, in bytes.
#[derive(Debug)]
pub(crate) struct MemoryLimits {
    pub queue_bytes: u64,
    /// Covers `queue_bytes` and every stream's minimum windows.
    pub total_bytes: u64,
    /// The most that the kernel holds in all TCP sockets.
    pub tcp_bytes: u64,
}

pub(crate) fn compute_default_queue_memory() -> u64 {
    scale_to_default(read_available_bytes())
}

pub(crate) fn compute_memory_limits(max_queue_memory: u64) -> MemoryLimits {
    // A container cannot read `tcp_mem`, whose default is a tenth of the RAM.
    let tcp_bytes = read_hard_limit().unwrap_or(read_ram_bytes() / 8);
    scale_to_limits(max_queue_memory, read_available_bytes(), tcp_bytes)
}

fn scale_to_limits(max_queue_memory: u64, available_bytes: u64, tcp_bytes: u64) -> MemoryLimits {
    MemoryLimits {
        queue_bytes: match max_queue_memory == scale_to_default(available_bytes) {
            true => max_queue_memory.min(MAX_DEFAULT_QUEUE_BYTES),
            false => max_queue_memory,
        },
        total_bytes: max_queue_memory.saturating_add(MAX_ALLOWANCE_BYTES.min(available_bytes / 8)),
        tcp_bytes,
    }
}

/// Warns if the kernel would kill the process before it has reached `max_queue_memory`.
pub(crate) fn check_queue_memory(max_queue_memory: u64) {
    let available_bytes = read_available_bytes();
    if max_queue_memory >= available_bytes {
        tracing::warn!(
            "max_queue_memory is {} MiB, but the RAM or the cgroup allows this process only {} MiB; \
             lower it or use the default",
            max_queue_memory >> 20,
            available_bytes >> 20
        );
    }
}

fn read_available_bytes() -> u64 {
    read_ram_bytes().min(read_cgroup_limit())
}

fn read_ram_bytes() -> u64 {
    let system = rustix::system::sysinfo();
    system.totalram as u64 * u64::from(system.mem_unit)
}

fn read_cgroup_limit() -> u64 {
    read_lowest_limit(&list_cgroup_directories("memory")).unwrap_or(u64::MAX)
}

/// An upgrade copies only the third of the minimum windows that is in the process. So they may have
/// three quarters of the memory that queues and buffers leave.
fn scale_to_default(available_bytes: u64) -> u64 {
    let queue_bytes = (available_bytes / 8 * DEFAULT_EIGHTHS).min(MAX_DEFAULT_QUEUE_BYTES);
    let surplus_bytes =
        available_bytes.saturating_sub(MAX_DEFAULT_QUEUE_BYTES / DEFAULT_EIGHTHS * 8);
    let mebibytes = (queue_bytes + surplus_bytes / 4 * 3) >> 20;
    (mebibytes.max(1) << 20).min(MAX_DEFAULT_BYTES)
}

fn read_lowest_limit(directories: &[PathBuf]) -> Option<u64> {
    (directories.iter())
        .flat_map(|directory| LIMIT_FILE_NAMES.map(|name| directory.join(name)))
        .filter_map(|path| read_numbers(&path).map(|[limit]| limit))
        .min()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn minimum_windows_exceed_no_limit_by_more_than_32_mib() {
        for (limit_mib, available_mib, expected_mib) in [
            (32, 64_000, [32, 64]),
            (48, 128, [48, 64]),
            (96, 256, [96, 128]),
            (384, 1024, [384, 416]),
            (512, 4096, [512, 544]),
            (512, 64_000, [512, 544]),
            (4096, 5000, [4096, 4128]),
        ] {
            let limits = scale_to_limits(limit_mib << 20, available_mib << 20, 0);
            let actual_mib = [limits.queue_bytes >> 20, limits.total_bytes >> 20];
            assert_eq!(actual_mib, expected_mib, "limit_mib {limit_mib}");
        }
    }

    #[test]
    fn minimum_windows_fit_the_default_limit_on_a_large_host() {
        let default_bytes = scale_to_default(64 << 30);
        let limits = scale_to_limits(default_bytes, 64 << 30, 0);
        assert!(
            limits.total_bytes <= default_bytes + (64 << 20),
            "{limits:?}"
        );
        assert_eq!(limits.queue_bytes, MAX_DEFAULT_QUEUE_BYTES);
    }

    #[test]
    fn the_default_follows_the_available_memory_up_to_8_gib() {
        let defaults =
            [1, 256, 1024, 4096, 1 << 20].map(|mebibytes| scale_to_default(mebibytes << 20) >> 20);
        assert_eq!(defaults, [1, 96, 384, 2560, 8192]);
    }

    #[test]
    fn the_lowest_limit_of_the_cgroup_and_its_ancestors_applies() {
        let root = tempfile::tempdir().unwrap();
        for (path, text) in [
            ("a.slice/memory.max", "3000\n"),
            ("a.slice/b.service/memory.max", "max\n"),
            ("a.slice/c.service/memory.high", "2000\n"),
            ("memory/memory.limit_in_bytes", "4000\n"),
        ] {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        for (paths, expected_limit) in [
            (["a.slice/b.service", "a.slice"], Some(3000)),
            (["a.slice/c.service", "a.slice"], Some(2000)),
            (["memory/not-mounted", "memory"], Some(4000)),
            (["a.slice/b.service", ""], None),
        ] {
            let directories = paths.map(|path| root.path().join(path));
            assert_eq!(read_lowest_limit(&directories), expected_limit, "{paths:?}");
        }
    }
}
