//! The contents of `/etc/resolv.conf` and `/etc/hosts`.

use std::{
    collections::HashMap,
    fs,
    io::ErrorKind,
    net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV6},
    os::unix::fs::MetadataExt,
    time::{Duration, SystemTime},
};

use resolv_conf::ScopedIp;

const PATHS: [&str; 2] = ["/etc/resolv.conf", "/etc/hosts"];
const DNS_PORT: u16 = 53;

/// Leaves time for the connection, and leaves a client the time to try another exit.
const MAX_SERVER_TIMEOUT_SECONDS: u32 = 15;

/// The C library's limit on the option `attempts`.
const MAX_ATTEMPT_COUNT: u32 = 5;

/// A file's inode, size and modification time, if it exists.
type FileVersion = Option<(u64, u64, SystemTime)>;

#[derive(Default)]
pub struct SystemConfig {
    pub name_servers: Vec<SocketAddr>,
    /// Covers all of the C library's attempts, since it accepts a late answer to the first.
    pub server_timeout: Duration,
    /// How long the C library waits for one server before it asks the next.
    pub denial_delay: Duration,
    /// How often a server that responds with an error is asked.
    pub attempt_count: u32,
    pub uses_tcp: bool,
    pub uses_edns: bool,
    pub addresses_by_name: HashMap<String, Vec<IpAddr>>,
    pub names_by_address: HashMap<IpAddr, String>,
    versions: Option<[FileVersion; 2]>,
}

impl SystemConfig {
    /// Also returns `None` after an error that may pass, such as a lack of descriptors.
    pub fn read_if_changed(&self) -> Option<Self> {
        let versions = Some(PATHS.map(read_version));
        if versions == self.versions {
            return None;
        }
        let [resolv_conf, hosts] = PATHS.map(read_text);
        Some(Self {
            versions,
            ..Self::parse(&resolv_conf?, &hosts?)
        })
    }

    /// Skips invalid lines, as the C library does.
    pub fn parse(resolv_conf: &str, hosts: &str) -> Self {
        let [resolv_conf, hosts] =
            [resolv_conf, hosts].map(|text| text.trim_start_matches('\u{feff}'));
        let (mut options, _) = resolv_conf::Config::parse_with_errors(resolv_conf.as_bytes());
        if options.nameservers.is_empty() {
            options.nameservers.push(Ipv4Addr::LOCALHOST.into());
        }
        let to_timeout =
            |seconds: u32| Duration::from_secs(seconds.clamp(1, MAX_SERVER_TIMEOUT_SECONDS).into());
        let mut config = Self {
            name_servers: options.nameservers.iter().map(convert_server).collect(),
            server_timeout: to_timeout(options.timeout.saturating_mul(options.attempts)),
            denial_delay: to_timeout(options.timeout),
            attempt_count: options.attempts.min(MAX_ATTEMPT_COUNT),
            uses_tcp: options.use_vc,
            uses_edns: options.edns0,
            ..Self::default()
        };
        for line in hosts.to_ascii_lowercase().lines() {
            let mut fields = line.split('#').next().unwrap_or(line).split_whitespace();
            let Some(Ok(address)) = fields.next().map(str::parse) else {
                continue;
            };
            for name in fields.map(|name| name.trim_end_matches('.')) {
                config
                    .names_by_address
                    .entry(address)
                    .or_insert_with(|| name.into());
                config
                    .addresses_by_name
                    .entry(name.into())
                    .or_default()
                    .push(address);
            }
        }
        config
    }
}

fn read_version(path: &str) -> FileVersion {
    let metadata = fs::metadata(path).ok()?;
    Some((metadata.ino(), metadata.len(), metadata.modified().ok()?))
}

fn read_text(path: &str) -> Option<String> {
    match fs::read(path).map_err(|error| error.kind()) {
        Ok(bytes) => Some(String::from_utf8_lossy(&bytes).into_owned()),
        Err(ErrorKind::NotFound | ErrorKind::PermissionDenied) => Some(String::new()),
        Err(_) => None,
    }
}

fn convert_server(server: &ScopedIp) -> SocketAddr {
    let ScopedIp::V6(address, Some(scope)) = server else {
        return SocketAddr::new(server.into(), DNS_PORT);
    };
    let find_interface_index = || nix::net::if_::if_nametoindex(scope.as_str()).ok();
    let scope_id = scope.parse().ok().or_else(find_interface_index);
    SocketAddrV6::new(*address, DNS_PORT, 0, scope_id.unwrap_or(0)).into()
}
