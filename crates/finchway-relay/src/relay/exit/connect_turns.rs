//! Keeps slow `connect` calls for one destination from delaying the opens to all others.
//!
//! Once half of the source ports are in `TIME_WAIT` for a destination, Linux searches them for about 3 ms
//! in each call. Hundreds of such opens in the runtime's queue would delay any other by a second.

use std::{
    future::poll_fn,
    hash::{BuildHasher, RandomState},
    mem,
    net::SocketAddr,
    pin::pin,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

use tokio::{sync::Mutex, task::yield_now};

/// An ordinary call takes under a tenth of this.
const SLOW_CALL_DURATION: Duration = Duration::from_millis(1);

/// Destinations share a queue only if their hashes collide.
const QUEUE_COUNT: usize = 1024;

pub struct ConnectTurns {
    hasher: RandomState,
    queues: Box<[Queue]>,
}

#[derive(Default)]
struct Queue {
    was_slow: AtomicBool,
    turn: Mutex<()>,
}

impl Default for ConnectTurns {
    fn default() -> Self {
        Self {
            hasher: RandomState::new(),
            queues: (0..QUEUE_COUNT).map(|_| Queue::default()).collect(),
        }
    }
}

impl ConnectTurns {
    /// After a slow call for `destination`, lets all other tasks run before each further one.
    pub async fn wait_for_turn(&self, destination: SocketAddr) {
        let queue = self.get_queue(destination);
        if queue.was_slow.load(Relaxed) {
            let _turn = queue.turn.lock().await;
            yield_now().await;
        }
    }

    /// Runs `connect`, whose first poll makes the call.
    pub async fn time_call<T>(
        &self,
        destination: SocketAddr,
        connect: impl Future<Output = T>,
    ) -> T {
        let (mut connect, mut is_first_poll) = (pin!(connect), true);
        poll_fn(|context| {
            let started_at = Instant::now();
            let result = connect.as_mut().poll(context);
            if mem::take(&mut is_first_poll) {
                let is_slow = started_at.elapsed() >= SLOW_CALL_DURATION;
                self.get_queue(destination).was_slow.store(is_slow, Relaxed);
            }
            result
        })
        .await
    }

    fn get_queue(&self, destination: SocketAddr) -> &Queue {
        &self.queues[self.hasher.hash_one(destination) as usize % QUEUE_COUNT]
    }
}

#[cfg(test)]
mod tests {
    use std::{ptr, sync::Arc, thread};

    use tokio::task::JoinSet;

    use super::*;

    #[tokio::test]
    async fn an_open_passes_the_slow_ones_to_another_destination() {
        let turns = Arc::new(ConnectTurns::default());
        let mut addresses = (1..).map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let slow_address = addresses.next().unwrap();
        let has_own_queue =
            |address: &_| !ptr::eq(turns.get_queue(*address), turns.get_queue(slow_address));
        let other_address = addresses.find(has_own_queue).unwrap();
        let mut tasks = JoinSet::new();
        for address in [slow_address; 30].into_iter().chain([other_address]) {
            let turns = turns.clone();
            tasks.spawn(async move {
                turns.wait_for_turn(address).await;
                let connect = async { thread::sleep(SLOW_CALL_DURATION) };
                turns.time_call(address, connect).await;
                address
            });
        }
        assert!(tasks.join_all().await[..3].contains(&other_address));
    }
}
