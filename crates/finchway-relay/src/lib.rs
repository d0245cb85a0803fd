//! Relay and endpoint daemons.
