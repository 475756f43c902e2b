//! Logs go to standard error, and neither flood it nor wait for it.
//!
//! Each place in the code may write a burst of lines and then a few a second. Lines pass through a
//! bounded queue to a thread of their own, so a reader that stalls cannot stall a heartbeat.

use std::{
    collections::HashMap,
    io::{self, IsTerminal, Write},
    sync::{
        Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc::{self, SyncSender},
    },
    time::{Duration, Instant},
};

use tracing::{Event, Level, Subscriber, callsite::Identifier};
use tracing_subscriber::{Layer, filter::Targets, layer::Context, prelude::*};

const BURST_LINES: u32 = 200;
const LINE_INTERVAL: Duration = Duration::from_millis(200);
const QUEUED_LINES: usize = 16_384;

static LEFT_OUT: AtomicUsize = AtomicUsize::new(0);
static UNWRITTEN: AtomicUsize = AtomicUsize::new(0);

/// Starts logging. `STRATUS_LOG` is a level, or a list such as `info,stratus_node=debug`.
/// With `STRATUS_LOG_FORMAT=json` each line is a JSON object.
pub(crate) fn start() -> anyhow::Result<()> {
    let levels: Targets = match std::env::var("STRATUS_LOG") {
        Ok(text) => text
            .parse()
            .map_err(|error| anyhow::anyhow!("STRATUS_LOG: {error}; try `debug`"))?,
        Err(_) => Targets::new().with_default(Level::INFO),
    };
    let json = std::env::var("STRATUS_LOG_FORMAT").is_ok_and(|format| format == "json");
    let (queue, lines) = mpsc::sync_channel::<Vec<u8>>(QUEUED_LINES);
    crate::spawn("logs", move || {
        for line in lines {
            // There is nowhere to report that the log cannot be written.
            let left_out = LEFT_OUT.swap(0, Relaxed);
            if left_out > 0 {
                let _ = match json {
                    true => writeln!(io::stderr(), "{{\"lines_left_out\":{left_out}}}"),
                    false => writeln!(io::stderr(), "({left_out} repetitive lines left out)"),
                };
            }
            let _ = io::stderr().write_all(&line);
            UNWRITTEN.fetch_sub(1, Relaxed);
        }
        Ok(())
    })?;
    let format = tracing_subscriber::fmt::layer()
        .with_target(false)
        .with_ansi(io::stderr().is_terminal())
        .with_writer(move || Queue(queue.clone()));
    let format = match json {
        true => format.json().flatten_event(true).boxed(),
        false => format.boxed(),
    };
    let logs = tracing_subscriber::registry().with(levels);
    Ok(logs.with(Limiter::default()).with(format).try_init()?)
}

/// Gives the last lines a moment to be written before the process ends.
pub(crate) fn flush() {
    let deadline = Instant::now() + Duration::from_millis(200);
    while UNWRITTEN.load(Relaxed) > 0 && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(1));
    }
}

struct Queue(SyncSender<Vec<u8>>);

impl Write for Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        // The parser logs under guard. A send that was cut short would block the queue for every thread.
        let _whole = guard::whole();
        UNWRITTEN.fetch_add(1, Relaxed);
        if self.0.try_send(line.to_vec()).is_err() {
            UNWRITTEN.fetch_sub(1, Relaxed);
            LEFT_OUT.fetch_add(1, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// For each place in the code, the time until which its lines have used up its allowance.
#[derive(Default)]
struct Limiter(Mutex<HashMap<Identifier, Instant>>);

impl<S: Subscriber> Layer<S> for Limiter {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        // Whoever asks for debugging lines wants them all.
        if *event.metadata().level() > Level::INFO {
            return true;
        }
        let (now, _whole) = (Instant::now(), guard::whole());
        // To wait for a starved thread would look like a hang to the watchdog.
        let Ok(mut places) = self.0.try_lock() else {
            return true;
        };
        let used_until = places.entry(event.metadata().callsite()).or_insert(now);
        if *used_until > now + LINE_INTERVAL * BURST_LINES {
            LEFT_OUT.fetch_add(1, Relaxed);
            return false;
        }
        *used_until = now.max(*used_until) + LINE_INTERVAL;
        true
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;

    /// Runs a stage that has all the memory that it may have, so that it is interrupted if it allocates.
    fn sated(stage: impl FnOnce()) -> Result<(), guard::Bug> {
        guard::watchdog::catch_panics_on_this_thread();
        guard::run(|| {
            guard::expect(guard::Pace::Slow);
            let _blocks = black_box([(); 4].map(|()| Vec::<u8>::with_capacity(8 << 20)));
            stage();
        })
    }

    #[test]
    fn a_stage_is_not_interrupted_while_it_holds_a_part_of_the_log() {
        let (queue, lines) = mpsc::sync_channel(1);
        let mut queue = Queue(queue);
        assert_eq!(sated(|| _ = queue.write(b"line")), Ok(()));
        assert_eq!(lines.try_recv().unwrap(), b"line");
        UNWRITTEN.fetch_sub(1, Relaxed);

        let limited = || tracing_subscriber::registry().with(Limiter::default());
        let log = || tracing::warn!("line");
        tracing::subscriber::with_default(limited(), log);
        tracing::subscriber::with_default(limited(), || assert_eq!(sated(log), Ok(())));
    }
}
