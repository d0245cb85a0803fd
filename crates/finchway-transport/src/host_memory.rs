//! The default of `max_queue_memory`, which must fit the RAM and the process's cgroup.

use std::{
    fs,
    path::{Path, PathBuf},
};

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
    let memberships = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let cgroup_limit = read_cgroup_limit(Path::new("/sys/fs/cgroup"), &memberships);
    let system = rustix::system::sysinfo();
    let ram_bytes = system.totalram as u64 * u64::from(system.mem_unit);
    ram_bytes.min(cgroup_limit.unwrap_or(u64::MAX))
}

fn scale_to_default(available_bytes: u64) -> u64 {
    let mebibytes = (available_bytes / 8 * DEFAULT_EIGHTHS) >> 20;
    (mebibytes.max(1) << 20).min(MAX_DEFAULT_BYTES)
}

/// Returns the lowest memory limit of the cgroups in `memberships`, the text of `/proc/self/cgroup`, and
/// of their ancestors. A container may see only an ancestor, mounted at `root`.
fn read_cgroup_limit(root: &Path, memberships: &str) -> Option<u64> {
    let list_limit_files = |line: &str| -> Option<Vec<PathBuf>> {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        let names: &[&str] = match controllers {
            "" => &["memory.max", "memory.high"],
            "memory" => &["memory.limit_in_bytes"],
            _ => return None,
        };
        let directories =
            (Path::new(path).ancestors()).map(|path| root.join(controllers).join(path));
        let files = directories.flat_map(|path| names.iter().map(move |name| path.join(name)));
        Some(files.collect())
    };
    // A file without a limit holds "max".
    (memberships.lines().filter_map(list_limit_files).flatten())
        .filter_map(|path| fs::read_to_string(path).ok()?.trim().parse().ok())
        .min()
}

#[cfg(test)]
mod tests {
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
        for (memberships, expected_limit) in [
            ("0::/a.slice/b.service\n", Some(3000)),
            ("0::/a.slice/c.service\n", Some(2000)),
            ("5:cpu:/a.slice\n4:memory:/not/mounted\n0::/\n", Some(4000)),
            ("0::/\n", None),
        ] {
            assert_eq!(
                read_cgroup_limit(root.path(), memberships),
                expected_limit,
                "{memberships}"
            );
        }
    }
}
