//! TOML loading and quantities with units, for daemon configurations, network files and scenarios.

mod address;
mod checks;
mod file;
mod network_file;
mod node_kind;
mod quantity;
mod snapshot;
mod text;

pub use address::{Address, AddressList, RemoteAddress};
pub use checks::{
    check_authority_addresses, check_authority_hosts, check_ports, deserialize_authorities,
    locate_invalid_setting,
};
pub use file::{ConfigError, ConfigFile, load_file};
pub use network_file::NetworkFile;
pub use node_kind::NodeKind;
pub use quantity::{Rate, Size, TimeSpan};
pub use snapshot::ConfigSnapshot;
pub use text::ParseValueError;
