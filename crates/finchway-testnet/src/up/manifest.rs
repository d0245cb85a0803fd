//! `testnet.json`, which tells scripts where the nodes of a ready network are.

use std::{
    fmt,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use atomic_write_file::AtomicWriteFile;
use finchway_protocol::identity::Identity;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub version: u32,
    pub authorities: Vec<ManifestEntry>,
    pub relays: Vec<ManifestEntry>,
    pub clients: Vec<ManifestEntry>,
    pub endpoints: Vec<ManifestEntry>,
}

/// One node. A field that does not apply to its kind is absent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ManifestEntry {
    pub name: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub role: Option<String>,
    pub pid: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub address: Option<SocketAddr>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub socks_address: Option<SocketAddr>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hostname: Option<String>,
    pub metrics_address: SocketAddr,
    pub identity: Identity,
    pub config: PathBuf,
}

impl Manifest {
    pub const FILE_NAME: &str = "testnet.json";
    pub const VERSION: u32 = 1;

    pub(super) fn write_file(&self, path: &Path) -> Result<()> {
        let result = AtomicWriteFile::open(path).and_then(|mut file| {
            std::io::Write::write_all(&mut file, &serde_json::to_vec_pretty(self)?)?;
            file.commit()
        });
        result.with_context(|| format!("cannot write {}", path.display()))
    }
}

/// Lists what an application connects to.
impl fmt::Display for Manifest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} relays are running.", self.relays.len())?;
        for address in self
            .clients
            .iter()
            .filter_map(|client| client.socks_address)
        {
            write!(formatter, "\nProxy: socks5h://{address}")?;
        }
        for hostname in self
            .endpoints
            .iter()
            .filter_map(|endpoint| endpoint.hostname.as_ref())
        {
            write!(formatter, "\nEndpoint: {hostname}")?;
        }
        Ok(())
    }
}
