//! Giving freed memory back before the process grows.
//!
//! The allocator keeps freed pages for four seconds, because touching a fresh page is dear. But it
//! does not always use the kept ones first, so in a burst the process grows by far more than it
//! needs. They are therefore given back whenever the process would otherwise reach a new height,
//! and a small process keeps none at all for a moment after that. The allocator looks for expired
//! pages only when it is used, so they are also given back once the process has come to rest.
//!
//! Each thread has pages of its own, which only it can give back, and a block that another thread has
//! freed keeps its page until then. Near the memory budget, the workers are asked to do that too.
//!
//! The allocator's page for blocks of middling size is 512 KiB, and one block in use keeps all of it resident.
//! Near the budget, each such block therefore gives its own part back as it is freed.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    sync::atomic::{AtomicU64, Ordering},
    thread,
    time::{Duration, Instant},
};

use mimalloc::sys::mi_option_purge_delay;
use node::observe::Stats;

use crate::sys::Heap;

/// How often the size is read while it changes, and while it does not.
const BUSY_INTERVAL: Duration = Duration::from_millis(10);
const QUIET_INTERVAL: Duration = Duration::from_millis(50);

/// Freed pages may take one part in so many of the most that the process has needed.
const SLACK_PARTS: u64 = 48;

/// A kept page that is used again for a few small blocks stays resident as a whole, and can no
/// longer be given back. So for this long after a new height, none is kept.
const THRIFT: Duration = Duration::from_secs(1);
/// That saves a few MiB however big the process is, and its price in page faults grows with the
/// work. So only a process below this size does it, and one near its budget.
const SMALL_KIB: u64 = 160 << 10;

/// Freed blocks are discarded once the budget has only this much left, or only its slack of an eighth. A hole
/// cannot be given back later, so that begins well before a small budget is reached. It is not always on, as
/// it costs up to a tenth of a busy worker's time, for some 10 MiB (bug 2682).
const TIGHT_KIB: u64 = 128 << 10;
/// Freed blocks are discarded for this long after the process was near its budget. What had filled
/// it is freed meanwhile, and would leave holes that the next burst's blocks may not fit.
const AFTERMATH: Duration = Duration::from_secs(60);

/// The process is at rest when its size has not changed for this long.
const REST: Duration = Duration::from_secs(5);

/// After a failure to read the size.
const RETRY_AFTER: Duration = Duration::from_secs(10);

/// As last read.
static RESIDENT_KIB: AtomicU64 = AtomicU64::new(0);

/// The node's budget, once it is known.
static BUDGET_KIB: AtomicU64 = AtomicU64::new(u64::MAX);
/// How often the workers have been asked to give back their pages.
static REQUESTS: AtomicU64 = AtomicU64::new(0);

/// One worker thread's part in this.
#[derive(Default)]
pub(crate) struct ThreadHeap {
    answered: u64,
}

impl ThreadHeap {
    /// Gives back this thread's free pages, if they are wanted. Returns whether they were.
    pub(crate) fn tend(&mut self, budget_bytes: Option<usize>) -> bool {
        if let Some(bytes) = budget_bytes {
            BUDGET_KIB.store(bytes as u64 >> 10, Ordering::Relaxed);
        }
        let asked = REQUESTS.load(Ordering::Relaxed);
        let are_wanted = std::mem::replace(&mut self.answered, asked) != asked;
        if are_wanted {
            mimalloc::collect(true);
        }
        are_wanted
    }
}

/// As of a moment ago.
pub(crate) fn resident_bytes() -> u64 {
    RESIDENT_KIB.load(Ordering::Relaxed) << 10
}

/// The node's budget. Until that is known there is no limit.
pub(crate) fn budget_bytes() -> usize {
    (BUDGET_KIB.load(Ordering::Relaxed) as usize).saturating_mul(1 << 10)
}

/// Adds what a worker cannot know of itself.
pub(crate) fn with_resident(mut stats: Stats) -> Stats {
    stats.memory.resident_bytes = resident_bytes();
    stats
}

pub(crate) fn start() -> io::Result<()> {
    let usual_delay = mimalloc::option_get(mi_option_purge_delay);
    crate::spawn("heap", move || {
        loop {
            let Err(error) = watch(usual_delay);
            tracing::warn!("cannot read /proc/self/status, so bursts take more memory: {error}");
            thread::sleep(RETRY_AFTER);
        }
    })
}

fn watch(usual_delay: std::ffi::c_long) -> io::Result<std::convert::Infallible> {
    let status = File::open("/proc/self/status")?;
    let (mut allowed_kib, mut last_kib) = (0, 0);
    let (mut thrifty_until, mut changed_at) = (None, Instant::now());
    let mut tight_at = None;
    loop {
        let kib = resident_kib(&status)?;
        RESIDENT_KIB.store(kib, Ordering::Relaxed);
        if kib.abs_diff(last_kib) > kib / 256 {
            changed_at = Instant::now();
        } else if changed_at.elapsed() >= REST {
            changed_at = Instant::now();
            mimalloc::collect(true);
        }
        let budget_kib = BUDGET_KIB.load(Ordering::Relaxed);
        let is_short = kib > budget_kib / 4 * 3;
        let is_tight = kib + TIGHT_KIB.max(budget_kib / 8) > budget_kib;
        tight_at = is_tight.then(Instant::now).or(tight_at);
        Heap::set_discarding(tight_at.is_some_and(|at| at.elapsed() < AFTERMATH));
        let is_near = is_short || is_tight;
        if kib > allowed_kib || (is_near && kib > last_kib) {
            REQUESTS.fetch_add(u64::from(is_short), Ordering::Relaxed);
            thrifty_until = (kib < SMALL_KIB || is_near).then(|| Instant::now() + THRIFT);
            let delay = thrifty_until.map_or(usual_delay, |_| 0);
            mimalloc::option_set(mi_option_purge_delay, delay);
            mimalloc::collect(true);
            let needed = resident_kib(&status)?;
            allowed_kib = allowed_kib.max(needed + needed / SLACK_PARTS);
        } else if thrifty_until.take_if(|at| *at <= Instant::now()).is_some() {
            mimalloc::option_set(mi_option_purge_delay, usual_delay);
        }
        thread::sleep(match kib == std::mem::replace(&mut last_kib, kib) {
            true => QUIET_INTERVAL,
            false => BUSY_INTERVAL,
        });
    }
}

fn resident_kib(status: &File) -> io::Result<u64> {
    let mut text = [0; 4096];
    let len = status.read_at(&mut text, 0)?;
    let text = String::from_utf8_lossy(&text[..len]);
    let line = text.lines().find_map(|line| line.strip_prefix("VmRSS:"));
    let kib = line.and_then(|line| line.split_whitespace().next()?.parse().ok());
    kib.ok_or_else(|| io::ErrorKind::InvalidData.into())
}
