//! Logging to standard error. A daemon never waits for its log, and limits repeated messages.

use std::{
    collections::HashMap,
    env,
    io::{self, IsTerminal, Write},
    sync::{
        LazyLock, OnceLock,
        atomic::{AtomicUsize, Ordering},
        mpsc::{self, SyncSender},
    },
    thread,
    time::{Duration, Instant},
};

use finchway_scheduler::TokenBucket;
use parking_lot::Mutex;
use tracing::{Level, Metadata, callsite::Identifier, level_filters::LevelFilter};
use tracing_subscriber::{
    Layer, filter::Targets, fmt::MakeWriter, layer::SubscriberExt, util::SubscriberInitExt,
};

const MAX_QUEUED_LINES: usize = 4096;
const FLUSH_TIMEOUT: Duration = Duration::from_millis(500);
/// The limit on each log statement of a daemon.
const MAX_BURST_LINES: f64 = 20.0;
const SUSTAINED_LINES_PER_SECOND: f64 = 0.1;

static QUEUE: OnceLock<SyncSender<Vec<u8>>> = OnceLock::new();
static QUEUED_LINE_COUNT: AtomicUsize = AtomicUsize::new(0);
static DROPPED_LINE_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Logs this project's crates only, because the DNS and SOCKS libraries log destinations.
pub fn initialize_logging(level: LevelFilter) {
    let layer = tracing_subscriber::fmt::layer()
        .with_writer(LineFactory::default())
        .with_ansi(io::stderr().is_terminal() && env::var_os("NO_COLOR").is_none())
        .with_target(false);
    // journald adds its own timestamps.
    let layer = if *IS_JOURNAL {
        layer.without_time().boxed()
    } else {
        layer.boxed()
    };
    let filter = Targets::new().with_target("finchway", level);
    tracing_subscriber::registry()
        .with(layer)
        .with(filter)
        .init();
}

/// Moves the writes to a thread. A command that enters a user namespace must do that first.
pub fn start_log_thread() -> io::Result<()> {
    let (sender, receiver) = mpsc::sync_channel::<Vec<u8>>(MAX_QUEUED_LINES);
    thread::Builder::new()
        .name("log".to_owned())
        .spawn(move || {
            for line in receiver {
                let _ = io::stderr().write_all(&line);
                if QUEUED_LINE_COUNT.fetch_sub(1, Ordering::Relaxed) == 1
                    && let line_count @ 1.. = DROPPED_LINE_COUNT.swap(0, Ordering::Relaxed)
                {
                    tracing::warn!(
                        "dropped {line_count} log lines, because standard error was blocked"
                    );
                }
            }
        })?;
    let _ = QUEUE.set(sender);
    Ok(())
}

/// Writes the error that ends the process, whatever the log level.
pub fn print_fatal_error(error: &anyhow::Error) {
    write_line(Level::ERROR, &format!("error: {error:#}"));
}

/// Waits for the queued lines, for at most `FLUSH_TIMEOUT`.
pub fn flush_log() {
    let deadline = Instant::now() + FLUSH_TIMEOUT;
    while QUEUED_LINE_COUNT.load(Ordering::Relaxed) > 0 && Instant::now() < deadline {
        thread::sleep(Duration::from_millis(1));
    }
}

/// A process whose standard error is redirected can inherit the variable, so its value must match.
static IS_JOURNAL: LazyLock<bool> = LazyLock::new(|| {
    rustix::fs::fstat(io::stderr()).is_ok_and(|status| {
        env::var("JOURNAL_STREAM") == Ok(format!("{}:{}", status.st_dev, status.st_ino))
    })
});

pub fn write_line(level: Level, text: &str) {
    // The syslog priorities of sd-daemon(3).
    let prefix = match level {
        _ if !*IS_JOURNAL => "",
        Level::ERROR => "<3>",
        Level::WARN => "<4>",
        Level::INFO => "<6>",
        _ => "<7>",
    };
    let text: String = text.lines().flat_map(|line| [prefix, line, "\n"]).collect();
    let Some(queue) = QUEUE.get() else {
        let _ = io::stderr().write_all(text.as_bytes());
        return;
    };
    QUEUED_LINE_COUNT.fetch_add(1, Ordering::Relaxed);
    if queue.try_send(text.into_bytes()).is_err() {
        DROPPED_LINE_COUNT.fetch_add(1, Ordering::Relaxed);
        QUEUED_LINE_COUNT.fetch_sub(1, Ordering::Relaxed);
    }
}

/// Holds the budget of each log statement, and the number of its lines suppressed since the last.
#[derive(Default)]
struct LineFactory(Mutex<HashMap<Identifier, (TokenBucket, usize)>>);

impl LineFactory {
    /// Returns the number of suppressed lines, or `None` if this one is suppressed too.
    fn admit_line(&self, statement: Identifier, now: Instant) -> Option<usize> {
        let mut statements = self.0.lock();
        let (bucket, suppressed_count) = statements.entry(statement).or_insert_with(|| {
            (
                TokenBucket::new(SUSTAINED_LINES_PER_SECOND, MAX_BURST_LINES, now),
                0,
            )
        });
        if bucket.try_charge_tokens(1.0, now) {
            return Some(std::mem::take(suppressed_count));
        }
        *suppressed_count += 1;
        None
    }
}

impl MakeWriter<'_> for LineFactory {
    type Writer = Line;

    fn make_writer(&self) -> Line {
        Line {
            level: Level::INFO,
            suppressed_count: Some(0),
        }
    }

    fn make_writer_for(&self, metadata: &Metadata) -> Line {
        // Debugging needs every message, and each reload needs its result.
        let is_limited = QUEUE.get().is_some()
            && metadata.target() != "finchway::daemon"
            && LevelFilter::current() < LevelFilter::DEBUG;
        Line {
            level: *metadata.level(),
            suppressed_count: if is_limited {
                self.admit_line(metadata.callsite(), Instant::now())
            } else {
                Some(0)
            },
        }
    }
}

/// Receives one formatted event in one write.
struct Line {
    level: Level,
    suppressed_count: Option<usize>,
}

impl Write for Line {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let text = String::from_utf8_lossy(bytes);
        match self.suppressed_count {
            None => {}
            Some(0) => write_line(self.level, &text),
            Some(count) => write_line(
                self.level,
                &format!("{} ({count} similar messages suppressed)", text.trim_end()),
            ),
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
