//! Finds the cgroups whose limits apply to this process.

use std::{
    fs,
    path::{Path, PathBuf},
};

/// Returns the directories of this process's cgroups for `controller`, and those of their ancestors.
pub(crate) fn list_cgroup_directories(controller: &str) -> Vec<PathBuf> {
    let memberships = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    parse_memberships(Path::new("/sys/fs/cgroup"), &memberships, controller)
}

/// Returns the first `N` numbers of the file at `path`. A file without a limit holds "max" or -1.
pub(crate) fn read_numbers<const N: usize>(path: &Path) -> Option<[u64; N]> {
    let text = fs::read_to_string(path).ok()?;
    let numbers = text.split_whitespace().map_while(|word| word.parse().ok());
    Vec::from_iter(numbers).first_chunk().copied()
}

/// `memberships` is the text of `/proc/self/cgroup`. A container may see only an ancestor, mounted at `root`.
fn parse_memberships(root: &Path, memberships: &str, controller: &str) -> Vec<PathBuf> {
    let list_directories = |line: &str| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        // The unified hierarchy of cgroup v2 names no controller.
        let hierarchy =
            (controllers.split(',')).find(|name| name.is_empty() || *name == controller)?;
        let ancestors = Path::new(path).ancestors();
        Some(Vec::from_iter(
            ancestors.map(|path| root.join(hierarchy).join(path)),
        ))
    };
    (memberships.lines().filter_map(list_directories).flatten()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_versions_list_the_controllers_cgroup_and_its_ancestors() {
        let cases: [(_, &[_]); 3] = [
            ("0::/a.slice/b\n", &["/r/a.slice/b", "/r/a.slice", "/r"]),
            (
                "5:cpu,cpuacct:/a\n4:memory:/b\n3:cpuset:/c\n0::/\n",
                &["/r/cpu/a", "/r/cpu", "/r"],
            ),
            ("", &[]),
        ];
        for (memberships, expected) in cases {
            assert_eq!(
                parse_memberships(Path::new("/r"), memberships, "cpu"),
                Vec::from_iter(expected.iter().map(PathBuf::from))
            );
        }
    }
}
