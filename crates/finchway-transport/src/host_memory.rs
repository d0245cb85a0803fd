//! The default of `max_queue_memory`, which must fit the RAM and the process's cgroup.

use std::path::PathBuf;

use crate::cgroup::{list_cgroup_directories, read_numbers};

/// The limits of cgroup v2, and that of v1.
const LIMIT_FILE_NAMES: [&str; 3] = ["memory.max", "memory.high", "memory.limit_in_bytes"];

const MAX_DEFAULT_BYTES: u64 = 512 << 20;

/// In eighths of the available memory. The rest covers the program, the allocator's overhead, and the
/// kernel's buffers of links and of idle streams that wake together.
const DEFAULT_EIGHTHS: u64 = 3;

pub(crate) fn compute_default_queue_memory() -> u64 {
    scale_to_default(read_available_bytes())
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
    let cgroup_limit = read_lowest_limit(&list_cgroup_directories("memory"));
    let system = rustix::system::sysinfo();
    let ram_bytes = system.totalram as u64 * u64::from(system.mem_unit);
    ram_bytes.min(cgroup_limit.unwrap_or(u64::MAX))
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
