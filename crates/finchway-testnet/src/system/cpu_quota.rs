//! A cgroup that limits a daemon's CPU time, as a container's CPU limit does.

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

/// Names the cgroup below which the harness creates its own, such as one that systemd has delegated.
const PARENT_VARIABLE: &str = "FINCHWAY_TESTNET_CGROUP";
/// The `cpu` controller's hierarchy under cgroup v1.
const V1_ROOT: &str = "/sys/fs/cgroup/cpu";
const V2_ROOT: &str = "/sys/fs/cgroup";
/// The kernel's default, which Docker and Kubernetes keep.
const PERIOD_MICROSECONDS: f64 = 100_000.0;

/// Dropping it removes the cgroup, unless a process is still in it.
pub struct CpuQuota {
    directory: PathBuf,
}

impl CpuQuota {
    pub fn new(core_count: f64) -> Result<Self> {
        let is_v1 = Path::new(V1_ROOT).exists();
        let parent = std::env::var_os(PARENT_VARIABLE).map_or_else(
            || if is_v1 { V1_ROOT } else { V2_ROOT }.into(),
            PathBuf::from,
        );
        let create_cgroup = || {
            let directory = parent.join(format!("finchway-{:016x}", rand::random::<u64>()));
            fs::create_dir(&directory)?;
            let quota = Self { directory };
            let file_name = if is_v1 { "cpu.cfs_quota_us" } else { "cpu.max" };
            let microseconds = (core_count * PERIOD_MICROSECONDS).round();
            fs::write(quota.directory.join(file_name), microseconds.to_string())?;
            anyhow::Ok(quota)
        };
        create_cgroup().with_context(|| {
            format!(
                "`cpu_quota` cannot create a cgroup with the cpu controller in {}; it needs real \
                 time (`--kernels host`), and root or a delegated cgroup in {PARENT_VARIABLE}",
                parent.display()
            )
        })
    }

    /// Returns a command line that joins the cgroup and then executes its further arguments.
    pub fn format_launcher(&self) -> [OsString; 4] {
        [
            "sh".into(),
            "-c".into(),
            r#"echo $$ >"$0" && exec "$@""#.into(),
            self.directory.join("cgroup.procs").into(),
        ]
    }
}

impl Drop for CpuQuota {
    fn drop(&mut self) {
        let _ = fs::remove_dir(&self.directory);
    }
}
