//! `finchway window-helper`, the only process of an exit that has `CAP_NET_ADMIN`.

use std::{
    io,
    os::{fd::AsFd, unix::net::UnixListener},
};

use anyhow::{Context, Result};
use finchway_transport::window_restoration::serve_calls;

/// A helper without the capability runs too, so that the exit's `status` shows the kernel's error.
pub fn run_window_helper() -> Result<()> {
    let listener = UnixListener::from(io::stdin().as_fd().try_clone_to_owned()?);
    serve_calls(&listener).context(
        "cannot accept a connection; standard input must be a listening Unix socket, as under \
         finchway-window-helper.socket",
    )
}
