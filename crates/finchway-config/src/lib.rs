//! TOML loading and quantities with units, for daemon configurations and scenarios.

mod address;
mod file;
mod node_kind;
mod quantity;
mod text;

pub use address::{Address, AddressList, RemoteAddress};
pub use file::{ConfigError, ConfigFile, load_file};
pub use node_kind::NodeKind;
pub use quantity::{Rate, Size, TimeSpan};
pub use text::ParseValueError;
