//! The end of a test that sends the chunks. Each connection has a task, and an equal share of one window.

use std::{io, sync::Arc, time::Duration};

use finchway_scheduler::TokenBucket;
use finchway_transport::tls::Connector;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::{mpsc, watch},
    task::JoinSet,
    time::{Instant, sleep_until},
};

use super::{
    TestOffer,
    chunk::{Chunk, Direction},
    window::{Departure, Reply, Window},
};
use crate::message::{Connection, MAX_SMALL_MESSAGE_SIZE, Request, Response};

/// A pacer may catch up by this time, which exceeds the resolution of the timers.
pub const PACING_DEPTH: Duration = Duration::from_millis(3);

/// Derives a test's result from its replies.
pub trait Observer: Send + 'static {
    /// Gets no reply once it has finished.
    fn record_reply(&mut self, reply: Reply);

    fn is_finished(&self) -> bool {
        false
    }
}

pub struct Driver {
    connections: Vec<Connection>,
}

struct Exchange<O> {
    direction: Direction,
    connection_count: f64,
    max_bytes: u64,
    deadline: Instant,
    state: Mutex<State<O>>,
}

struct State<O> {
    window: Window,
    observer: O,
    sent_bytes: u64,
}

impl Driver {
    /// Requests a test on `first_connection`, and then on others to the same server, `count` in all.
    pub async fn open(
        mut first_connection: Connection,
        connector: &Connector,
        count: usize,
        traffic_counter: Option<Counter>,
    ) -> io::Result<(Self, TestOffer)> {
        let offer = request_test(&mut first_connection).await?;
        let tasks = JoinSet::from_iter((1..count).map(|_| {
            let (connector, server) = (connector.clone(), first_connection.server);
            let traffic_counter = traffic_counter.clone();
            async move {
                let mut connection = Connection::open(&connector, server).await?;
                connection.traffic_counter = traffic_counter;
                request_test(&mut connection).await.map(|_| connection)
            }
        }));
        let mut connections = io::Result::<Vec<_>>::from_iter(tasks.join_all().await)?;
        connections.push(first_connection);
        Ok((Self { connections }, offer))
    }

    /// Sends chunks until `observer` has finished, `max_bytes` have left, or `deadline`, and waits for
    /// their replies. Returns the observer and the number of bytes. Fails on a wrong reply.
    pub async fn exchange_chunks<O: Observer>(
        &mut self,
        direction: Direction,
        window: Window,
        max_bytes: u64,
        deadline: Instant,
        observer: O,
    ) -> io::Result<(O, u64)> {
        let exchange = Arc::new(Exchange {
            direction,
            connection_count: self.connections.len() as f64,
            max_bytes,
            deadline,
            state: Mutex::new(State {
                window,
                observer,
                sent_bytes: 0,
            }),
        });
        let mut tasks = JoinSet::from_iter(self.connections.drain(..).map(|mut connection| {
            let exchange = exchange.clone();
            async move {
                let (reader, writer) = tokio::io::split(&mut connection.stream);
                let (sender, receiver) = mpsc::unbounded_channel();
                let (answered_bytes, answers) = watch::channel(0);
                tokio::try_join!(
                    exchange.write_chunks(writer, sender, answers),
                    exchange.read_replies(reader, receiver, answered_bytes)
                )?;
                io::Result::Ok(connection)
            }
        }));
        while let Some(result) = tasks.join_next().await {
            self.connections.push(result??);
        }
        let exchange = Arc::into_inner(exchange).expect("all tasks have ended");
        let state = exchange.state.into_inner();
        Ok((state.observer, state.sent_bytes))
    }
}

async fn request_test(connection: &mut Connection) -> io::Result<TestOffer> {
    let response = connection.send_request(&Request::TestCapacity, MAX_SMALL_MESSAGE_SIZE);
    match response.await? {
        Response::TestOffer(offer) => Ok(offer),
        response => Err(response.into_error()),
    }
}

impl<O: Observer> Exchange<O> {
    async fn write_chunks(
        &self,
        mut writer: impl AsyncWrite + Unpin,
        departures: mpsc::UnboundedSender<(Chunk, Departure)>,
        mut answers: watch::Receiver<u64>,
    ) -> io::Result<()> {
        let mut pacer = TokenBucket::new(1.0, 0.0, Instant::now().into_std());
        let mut sent_bytes = 0;
        loop {
            let has_room = |answered_bytes: &u64| {
                let share = self.state.lock().window.get_size() / self.connection_count;
                ((sent_bytes - answered_bytes) as f64) < share
            };
            answers.wait_for(has_room).await.map_err(io::Error::other)?;
            wait_for_tokens(&pacer).await;
            let chunk_size = self.state.lock().window.compute_chunk_size();
            let chunk = Chunk::new(self.direction, chunk_size);
            let (wire_bytes, now) = (chunk.count_wire_bytes(), Instant::now());
            let Some((departure, rate)) = self.record_departure(wire_bytes, now) else {
                return Ok(());
            };
            pacer.set_rate(rate, rate * PACING_DEPTH.as_secs_f64(), now.into_std());
            pacer.charge_tokens(wire_bytes as f64, now.into_std());
            sent_bytes += wire_bytes;
            writer.write_all(&chunk.bytes).await?;
            writer.flush().await?;
            _ = departures.send((chunk, departure));
        }
    }

    /// Returns the connection's pacing rate too, or `None` if the test is over.
    fn record_departure(&self, wire_bytes: u64, now: Instant) -> Option<(Departure, f64)> {
        let state = &mut *self.state.lock();
        if now >= self.deadline
            || state.sent_bytes >= self.max_bytes
            || state.observer.is_finished()
        {
            return None;
        }
        state.sent_bytes += wire_bytes;
        let rate = state.window.compute_pacing_rate() / self.connection_count;
        Some((state.window.record_departure(wire_bytes, now), rate))
    }

    async fn read_replies(
        &self,
        mut reader: impl AsyncRead + Unpin,
        mut departures: mpsc::UnboundedReceiver<(Chunk, Departure)>,
        answered_bytes: watch::Sender<u64>,
    ) -> io::Result<()> {
        let mut bytes = Vec::new();
        while let Some((chunk, departure)) = departures.recv().await {
            bytes.resize(chunk.reply_length, 0);
            reader.read_exact(&mut bytes).await?;
            if !chunk.matches_reply(&bytes) {
                return Err(io::Error::other("a reply differs from its chunk's payload"));
            }
            {
                let state = &mut *self.state.lock();
                let reply = state.window.record_reply(departure, Instant::now());
                if !state.observer.is_finished() {
                    state.observer.record_reply(reply);
                }
            }
            answered_bytes.send_modify(|byte_count| *byte_count += departure.wire_bytes);
        }
        Ok(())
    }
}

async fn wait_for_tokens(pacer: &TokenBucket) {
    let now = Instant::now().into_std();
    if pacer.get_tokens(now) < 0.0 {
        sleep_until(pacer.compute_ready_time(0.0, now).into()).await;
    }
}
