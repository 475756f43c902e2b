//! The end of a thread's turn, by the processor time that it has measured (I10).
//!
//! Estimates of work are wrong for some inputs, and wall time would leave a starved thread no progress. So a loop over
//! routes, groups, terms or sessions asks a [`Deadline`], and leaves the rest to the next turn.
//!
//! A thread's clock stands still until it is [started](measure_turns). The simulator so stays deterministic, and its
//! turns end by the work that they count.
#![allow(unsafe_code)]

use std::{
    cell::Cell,
    collections::BTreeMap,
    sync::{Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

/// No loop goes on for long once a turn has taken this. What each stage then still does must fit in as much again.
const TURN: Duration = Duration::from_millis(40);
/// A stage has this much also in a turn that others have used up, so none starves.
const LEAST_SHARE: Duration = Duration::from_millis(2);
/// No turn should take longer.
const LONG_TURN: Duration = Duration::from_millis(100);
/// Processor time takes a system call to read, so the wall clock stands in for it for so long.
const READING_LASTS: Duration = Duration::from_micros(250);

#[derive(Clone, Copy)]
enum Clock {
    Stopped,
    /// Its last reading, and when that was.
    Measured(Duration, Instant),
    /// Its last reading, and what each adds.
    Counted(Duration, Duration),
}

#[derive(Clone, Copy)]
struct Turn {
    thread: &'static str,
    began: Duration,
    /// When the present activity began, and what it is.
    activity: (Duration, &'static str),
    /// How long the longest so far has taken, and what it was.
    longest_activity: (Duration, &'static str),
    /// Of all turns before it.
    longest: Duration,
}

thread_local! {
    static CLOCK: Cell<Clock> = const { Cell::new(Clock::Stopped) };
    static PRESENT_TURN: Cell<Option<Turn>> = const { Cell::new(None) };
}

/// By the threads' names.
static LONGEST_TURNS: Mutex<BTreeMap<&'static str, Duration>> = Mutex::new(BTreeMap::new());

/// A moment in the processor time of the thread that has made it. It means nothing to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Deadline(Duration);

impl Deadline {
    /// For work that cannot be divided.
    pub const NEVER: Deadline = Deadline(Duration::MAX);

    /// For one unit of work, which is in vain unless it ends.
    #[inline]
    pub fn after(time: Duration) -> Deadline {
        Deadline(processor_time().saturating_add(time))
    }

    /// For a loop that keeps its progress. It has `share`, or less if the turn has little left, but never nothing.
    pub fn within_turn(share: Duration) -> Deadline {
        let now = processor_time();
        let left = (PRESENT_TURN.get()).map_or(TURN, |it| (it.began + TURN).saturating_sub(now));
        Deadline(now + share.min(left.max(LEAST_SHARE)))
    }

    /// So much later.
    #[must_use]
    pub fn extended(self, time: Duration) -> Deadline {
        Deadline(self.0.saturating_add(time))
    }

    /// Zero once it has passed.
    pub fn left(self) -> Duration {
        self.0.saturating_sub(processor_time())
    }

    /// It takes about 30 ns to ask.
    #[inline]
    pub fn has_passed(self) -> bool {
        self != Deadline::NEVER && processor_time() >= self.0
    }
}

/// Whether the turn should end before anything is begun that can wait for the next.
pub fn turn_is_over() -> bool {
    time_of_turn() >= TURN
}

/// What the present turn has taken so far.
pub fn time_of_turn() -> Duration {
    (PRESENT_TURN.get()).map_or(Duration::ZERO, |it| {
        processor_time().saturating_sub(it.began)
    })
}

/// That of the calling thread. It may be a quarter of a millisecond ahead, and so go back by as much.
#[inline]
pub fn processor_time() -> Duration {
    match CLOCK.get() {
        Clock::Stopped => Duration::ZERO,
        Clock::Measured(time, read_at) => match read_at.elapsed() {
            since if since < READING_LASTS => time + since,
            _ => read_clock(),
        },
        Clock::Counted(time, tick) => {
            CLOCK.set(Clock::Counted(time + tick, tick));
            time + tick
        }
    }
}

fn read_clock() -> Duration {
    let mut time = libc::timespec {
        tv_sec: 0,
        tv_nsec: 0,
    };
    // SAFETY: `time` outlives the call.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    let time = Duration::new(time.tv_sec as u64, time.tv_nsec as u32);
    CLOCK.set(Clock::Measured(time, Instant::now()));
    time
}

/// Starts the calling thread's clock. Each of its turns begins with [`step`](crate::step).
pub fn measure_turns(thread: &'static str) {
    PRESENT_TURN.set(Some(Turn::new(thread, read_clock(), Duration::ZERO)));
    all_longest_turns().entry(thread).or_default();
}

/// Gives the calling thread a clock that gains `tick` whenever it is read. It is for tests, whose deadlines then pass reproducibly.
pub fn count_readings_as(tick: Duration) {
    CLOCK.set(Clock::Counted(processor_time(), tick));
}

/// The longest turn that the threads of each name have ended, in processor time.
pub fn longest_turns() -> Vec<(&'static str, Duration)> {
    Vec::from_iter(all_longest_turns().clone())
}

fn all_longest_turns() -> MutexGuard<'static, BTreeMap<&'static str, Duration>> {
    LONGEST_TURNS.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Turn {
    fn new(thread: &'static str, now: Duration, longest: Duration) -> Turn {
        Turn {
            thread,
            began: now,
            activity: (now, "busy"),
            longest_activity: (Duration::ZERO, "busy"),
            longest,
        }
    }

    fn enter(mut self, activity: &'static str, now: Duration) -> Turn {
        let (since, last) = std::mem::replace(&mut self.activity, (now, activity));
        if now.saturating_sub(since) > self.longest_activity.0 {
            self.longest_activity = (now - since, last);
        }
        self
    }
}

#[inline]
pub(crate) fn enter(activity: &'static str) {
    PRESENT_TURN.set((PRESENT_TURN.get()).map(|it| it.enter(activity, processor_time())));
}

pub(crate) fn begin_turn() {
    let Some(last) = PRESENT_TURN.get() else {
        return;
    };
    let now = processor_time();
    let took = now.saturating_sub(last.began);
    if took > last.longest {
        (all_longest_turns().entry(last.thread)).and_modify(|it| *it = took.max(*it));
    }
    if took > last.longest.max(LONG_TURN) {
        let (part, activity) = last.enter("", now).longest_activity;
        tracing::info!(
            "the {} thread's longest turn so far took {} ms of processor time, {} of them {activity}",
            last.thread,
            took.as_millis(),
            part.as_millis(),
        );
    }
    PRESENT_TURN.set(Some(Turn::new(last.thread, now, took.max(last.longest))));
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn run_until(deadline: Deadline) {
        while !deadline.has_passed() {}
    }

    #[test]
    fn no_deadline_passes_on_a_thread_whose_clock_was_not_started() {
        let deadline = Deadline::within_turn(MS);
        let began = Instant::now();
        while began.elapsed() < 5 * MS {
            assert!(!deadline.has_passed() && !turn_is_over());
        }
    }

    #[test]
    fn only_running_counts_towards_a_turn() {
        measure_turns("sleeper");
        let longest = || BTreeMap::from_iter(longest_turns())["sleeper"];
        std::thread::sleep(2 * LONG_TURN);
        crate::step();
        assert!(longest() < LONG_TURN);
        run_until(Deadline::after(LONG_TURN + MS));
        assert!(turn_is_over());
        crate::step();
        assert!(longest() >= LONG_TURN);
    }

    #[test]
    fn a_loop_has_what_the_turn_has_left_and_never_nothing() {
        measure_turns("counted");
        count_readings_as(MS / 10);
        let share_ms = || {
            let began = processor_time();
            run_until(Deadline::within_turn(TURN * 3 / 4));
            (processor_time() - began).as_millis()
        };
        crate::step();
        assert_eq!([(); 4].map(|()| share_ms()), [30, 9, 2, 2]);
        crate::step();
        assert_eq!(share_ms(), 30);
    }
}
