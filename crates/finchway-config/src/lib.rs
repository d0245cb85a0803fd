//! TOML loading and quantities with units, for daemon configurations and scenarios.

mod file;
mod node_kind;
mod quantity;

pub use file::{ConfigError, ConfigFile, load_file};
pub use node_kind::NodeKind;
pub use quantity::{ParseQuantityError, Rate, Size, TimeSpan};
