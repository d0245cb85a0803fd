//! A thread for each local user, for the descriptors that this user hands over.
//!
//! A sender can make the close of its descriptor block for any time: with `SO_LINGER`, or as a file of
//! its FUSE server. So can a read or close of a Unix socket, which closes the descriptors in its queue.

use std::{collections::BTreeMap, future::pending, io, thread};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};

use crate::descriptors::acquire_descriptor;

/// Those of a runtime: two for epoll, one for its waker and one for signals.
const RUNTIME_DESCRIPTOR_COUNT: usize = 4;

/// By user ID. A runtime never ends, since a worker may return a socket to it at any time.
static RUNTIMES: Mutex<BTreeMap<u32, Handle>> = Mutex::new(BTreeMap::new());

pub fn find_or_start_runtime(user_id: u32) -> io::Result<Handle> {
    let mut runtimes = RUNTIMES.lock();
    if let Some(handle) = runtimes.get(&user_id) {
        return Ok(handle.clone());
    }
    let permits = (0..RUNTIME_DESCRIPTOR_COUNT).map(|_| acquire_descriptor());
    let permits = (permits.collect::<Result<Vec<_>, _>>()).map_err(io::Error::other)?;
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    thread::Builder::new()
        .name("handover".to_owned())
        .spawn(move || {
            let _permits = permits;
            runtime.block_on(pending::<()>());
        })?;
    runtimes.insert(user_id, handle.clone());
    Ok(handle)
}
