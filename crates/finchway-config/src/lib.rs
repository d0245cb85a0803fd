//! TOML loading and quantities with units, for daemon configurations and scenarios.

mod file;
mod quantity;

pub use file::{ConfigError, ConfigFile, load_file};
pub use quantity::{ParseQuantityError, Rate, Size, TimeSpan};
