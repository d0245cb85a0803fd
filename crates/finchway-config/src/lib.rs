//! TOML loading and quantities with units.
