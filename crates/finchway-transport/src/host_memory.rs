//! The default of `max_queue_memory` and the memory for streams' minimum windows, which must fit the RAM and the process's cgroup.

use std::path::PathBuf;

use crate::cgroup::{list_cgroup_directories, read_numbers};

/// The limits of cgroup v2, and that of v1.
const LIMIT_FILE_NAMES: [&str; 3] = ["memory.max", "memory.high", "memory.limit_in_bytes"];

const MAX_DEFAULT_BYTES: u64 = 512 << 20;

/// In eighths of the available memory. An upgrade copies the buffers, and the rest covers the program, the
/// allocator's overhead, the kernel's buffers of links, and [`MAX_ALLOWANCE_BYTES`].
const DEFAULT_EIGHTHS: u64 = 3;

/// Streams' minimum windows may exceed any `max_queue_memory` by this, or by an eighth of the available
/// memory if that is less.
const MAX_ALLOWANCE_BYTES: u64 = 32 << 20;

pub(crate) fn compute_default_queue_memory() -> u64 {
    scale_to_default(read_available_bytes())
}

/// Returns the memory for all that `max_queue_memory` covers, and for every stream's minimum windows.
pub(crate) fn compute_total_limit(max_queue_memory: u64) -> u64 {
    scale_to_total_limit(max_queue_memory, read_ram_bytes(), read_cgroup_limit())
}

/// The minimum windows of 30,000 streams take eight times [`MAX_DEFAULT_BYTES`]. So they may have what the
/// host has room for, unless a `max_queue_memory` below the default shows that other programs need that.
///
/// A third of them is in the process, and an upgrade copies that. The rest is in the kernel, where
/// `tcp_mem` keeps it to a tenth of the RAM, but not within a cgroup's limit.
fn scale_to_total_limit(max_queue_memory: u64, ram_bytes: u64, cgroup_limit: u64) -> u64 {
    let available_bytes = ram_bytes.min(cgroup_limit);
    let default_bytes = scale_to_default(available_bytes);
    let surplus_bytes = cgroup_limit.saturating_sub(MAX_DEFAULT_BYTES / DEFAULT_EIGHTHS * 8);
    let host_bytes = match max_queue_memory < default_bytes {
        true => 0,
        false => (default_bytes + surplus_bytes / 4 * 3).min(ram_bytes / 8 * 9),
    };
    (max_queue_memory.max(host_bytes)).saturating_add(MAX_ALLOWANCE_BYTES.min(available_bytes / 8))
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

fn scale_to_default(available_bytes: u64) -> u64 {
    let mebibytes = (available_bytes / 8 * DEFAULT_EIGHTHS) >> 20;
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
    fn minimum_windows_exceed_a_limit_by_more_than_32_mib_only_on_a_host_with_room() {
        for (limit_mib, ram_mib, cgroup_mib, expected_mib) in [
            (32, 64_000, 1 << 40, 64),
            (48, 64_000, 128, 64),
            (96, 64_000, 256, 128),
            (384, 64_000, 1024, 416),
            (512, 64_000, 4096, 2592),
            (512, 4096, 1 << 40, 4640),
            (4096, 64_000, 5000, 4128),
        ] {
            let total_limit =
                scale_to_total_limit(limit_mib << 20, ram_mib << 20, cgroup_mib << 20);
            assert_eq!(total_limit >> 20, expected_mib, "limit_mib {limit_mib}");
        }
    }

    /// 30,000 streams have 1 GB of credit and windows that cannot be taken back.
    #[test]
    #[should_panic(expected = "exceeds the limit")]
    fn minimum_windows_fit_the_default_limit_on_a_large_host() {
        let total_limit = scale_to_total_limit(MAX_DEFAULT_BYTES, 64 << 30, u64::MAX);
        assert!(
            total_limit <= MAX_DEFAULT_BYTES + (64 << 20),
            "total_limit {total_limit} exceeds the limit by more than 64 MiB"
        );
    }

    #[test]
    fn the_default_follows_the_available_memory_up_to_512_mib() {
        let defaults =
            [1, 256, 1024, 1 << 20].map(|mebibytes| scale_to_default(mebibytes << 20) >> 20);
        assert_eq!(defaults, [1, 96, 384, 512]);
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
