//! Drives the `finchway` binary from outside, with real daemons and real applications on loopback.

mod addresses;
mod applications;
mod circuits;
mod client_errors;
mod config;
mod connect;
mod descriptor_limits;
mod exits;
mod far_end_outages;
mod faults;
mod full_disk;
mod many_machines;
mod membership;
mod observability;
mod operation;
mod plain_http;
mod proxies;
mod real_transfers;
mod signals;
mod stalled_disk;
mod startup_errors;
mod stream_ends;
mod support;
mod testnet_peers;
mod testnet_run;
mod testnet_up;
