//! A thread for each local user, for the descriptors that this user hands over.
//!
//! A sender can make the close of its descriptor block for any time: with `SO_LINGER`, or as a file of
//! its FUSE server. So can a read or close of a Unix socket, which closes the descriptors in its queue.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    io, thread,
    time::Duration,
};

use finchway_transport::count_application_sockets;
use parking_lot::Mutex;
use tokio::{
    runtime::{Builder, Handle},
    time::sleep,
};

use crate::descriptors::acquire_descriptor;

/// Those of a runtime: two for epoll, one for its waker and one for signals.
const RUNTIME_DESCRIPTOR_COUNT: usize = 4;

const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// By user ID.
static RUNTIMES: Mutex<BTreeMap<u32, Handle>> = Mutex::new(BTreeMap::new());

/// Calls `spawn_task` in the context of the runtime for `user_id`, which lasts as long as its tasks.
pub fn enter_user_runtime(user_id: u32, spawn_task: impl FnOnce()) -> io::Result<()> {
    let mut runtimes = RUNTIMES.lock();
    let handle = match runtimes.entry(user_id) {
        Entry::Occupied(entry) => entry.into_mut(),
        Entry::Vacant(entry) => entry.insert(start_runtime(user_id)?),
    };
    let _context = handle.enter();
    spawn_task();
    Ok(())
}

fn start_runtime(user_id: u32) -> io::Result<Handle> {
    let permits = (0..RUNTIME_DESCRIPTOR_COUNT).map(|_| acquire_descriptor());
    let permits = (permits.collect::<Result<Vec<_>, _>>()).map_err(io::Error::other)?;
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    thread::Builder::new()
        .name("handover".to_owned())
        .spawn(move || {
            runtime.block_on(unregister_when_idle(user_id));
            drop((runtime, permits));
        })?;
    Ok(handle)
}

async fn unregister_when_idle(user_id: u32) {
    loop {
        sleep(IDLE_CHECK_INTERVAL).await;
        let mut runtimes = RUNTIMES.lock();
        // A worker returns a socket as a task, so the sockets are counted first.
        if count_application_sockets() == 0 && Handle::current().metrics().num_alive_tasks() == 0 {
            runtimes.remove(&user_id);
            return;
        }
    }
}
