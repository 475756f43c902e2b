//! What one unit of guarded work allocates.
//!
//! A loop that allocates takes hundreds of megabytes before the watchdog calls it a hang, and an
//! interruption runs no destructor. Nor may its blocks be freed for it, as nothing tells them from
//! those of a cache that outlives the stage. So a unit that has taken more than any sound one does is
//! interrupted at once, and what is lost is counted.
//!
//! Such a loop is met again and again. So once one has lost much, quick units have a lower limit.

use std::{
    cell::Cell,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
};

use crate::{
    Pace,
    run::{self, VITALS},
};

const MOST_BYTES: usize = 32 << 20;
const WARY_BYTES: usize = 2 << 20;
/// A sound unit may grow a few tables of any size, so no call counts for more than this part of its limit.
const LEAST_CALLS: usize = 4;

static LOST_BYTES: AtomicUsize = AtomicUsize::new(0);
static IS_WARY: AtomicBool = AtomicBool::new(false);

thread_local! {
    static APPETITE: Cell<Appetite> = const { Cell::new(Appetite::of(0)) };
}

#[derive(Clone, Copy)]
struct Appetite {
    unit: u64,
    bytes: usize,
    /// The same as it counts against [`MOST_BYTES`], and against [`WARY_BYTES`].
    counted: [usize; 2],
}

impl Appetite {
    const fn of(unit: u64) -> Appetite {
        Appetite {
            unit,
            bytes: 0,
            counted: [0; 2],
        }
    }

    #[inline]
    fn with(mut self, bytes: usize, change: fn(usize, usize) -> usize) -> Appetite {
        self.bytes = change(self.bytes, bytes);
        self.counted[0] = change(self.counted[0], bytes.min(MOST_BYTES / LEAST_CALLS));
        if !run::is_roomy() {
            self.counted[1] = change(self.counted[1], bytes.min(WARY_BYTES / LEAST_CALLS));
        }
        self
    }
}

/// What interruptions have left allocated in this process, as far as their last units took it.
pub fn lost_bytes() -> usize {
    LOST_BYTES.load(Relaxed)
}

/// That of the present unit, and whether it is a quick one. None outside a stage.
#[inline]
fn present() -> Option<(Appetite, bool)> {
    let vitals = VITALS.get().filter(|it| it.pace.load(Relaxed) != 0)?;
    let unit = vitals.unit.load(Relaxed);
    let known = Some(APPETITE.get()).filter(|it| it.unit == unit);
    let is_quick = vitals.pace.load(Relaxed) == Pace::Quick as u8;
    Some((known.unwrap_or(Appetite::of(unit)), is_quick))
}

/// Counts so many more bytes, or returns false if the unit may not have them.
#[inline]
pub(crate) fn take(bytes: usize) -> bool {
    present().is_none_or(|(before, is_quick)| {
        let after = before.with(bytes, usize::saturating_add);
        let is_sated = after.counted[0] > MOST_BYTES
            || after.counted[1] > WARY_BYTES && is_quick && IS_WARY.load(Relaxed);
        APPETITE.set(if is_sated { before } else { after });
        !is_sated
    })
}

#[inline]
pub(crate) fn give_back(bytes: usize) {
    present().inspect(|(it, _)| APPETITE.set(it.with(bytes, usize::saturating_sub)));
}

/// Counts what a unit had taken that has just been interrupted.
pub(crate) fn write_off(unit: u64) {
    let last = APPETITE.get();
    if last.unit == unit {
        LOST_BYTES.fetch_add(last.bytes, Relaxed);
        // A stall while one table or cache grows is no reason for the lower limit.
        IS_WARY.fetch_or(last.counted[1] >= WARY_BYTES, Relaxed);
    }
}
