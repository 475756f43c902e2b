//! Running a stage under guard, and telling the watchdog how it is getting on.
#![allow(unsafe_code)]

pub(crate) mod appetite;

use std::{
    cell::Cell,
    ops::ControlFlow,
    panic::{AssertUnwindSafe, catch_unwind},
    ptr,
    sync::atomic::{
        AtomicBool, AtomicPtr, AtomicU8, AtomicU64,
        Ordering::{Relaxed, SeqCst},
        compiler_fence,
    },
};

use sjlj2::{JumpPoint, catch_long_jump};

use crate::{Bug, Cause};

const CAUSES: [Cause; 3] = [Cause::Hang, Cause::Abort, Cause::Crash];

/// What a thread shows its watchdog. Each field has one writer, so none needs a locked instruction.
#[derive(Default)]
pub(crate) struct Vitals {
    /// Counts the units of guarded work that have begun.
    pub(crate) unit: AtomicU64,
    /// The [`Pace`] of the present unit, or zero outside a guard.
    pub(crate) pace: AtomicU8,
    /// Counts the watchdog's signals that found the thread running a stage's own code.
    pub(crate) answers: AtomicU64,
    /// The unit that the watchdog has given up on.
    pub(crate) condemned: AtomicU64,
    /// Counts the turns of the thread's main loop.
    pub(crate) steps: AtomicU64,
    /// What it is doing in this one.
    pub(crate) activity: AtomicPtr<&'static str>,
}

thread_local! {
    pub(crate) static VITALS: Cell<Option<&'static Vitals>> = const { Cell::new(None) };
    /// Where the innermost guard goes on after an interruption. Null outside a guard.
    static LANDING: AtomicPtr<()> = const { AtomicPtr::new(ptr::null_mut()) };
    /// The innermost stage is in [`roomy`].
    static IS_ROOMY: AtomicBool = const { AtomicBool::new(false) };
    /// The innermost stage holds a [`Whole`].
    static IS_WHOLE: AtomicBool = const { AtomicBool::new(false) };
    /// A stage has hung in this turn of the main loop.
    static HAS_HUNG: Cell<bool> = const { Cell::new(false) };
    /// A panic was interrupted, so the standard library takes the thread for panicking ever after.
    static SEEMS_TO_PANIC: Cell<bool> = const { Cell::new(false) };
    /// What the panic hook has learned of the panic that is unwinding.
    pub(crate) static PANIC: Cell<String> = const { Cell::new(String::new()) };
}

/// How long a sound unit of work can take.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pace {
    /// It deals with one message or one route, in microseconds.
    Quick = 1,
    /// It may grow a big table.
    Slow = 2,
}

/// Runs a stage, which must change nothing but what the caller will [discard](Bug::discard).
#[inline]
pub fn run<T>(stage: impl FnOnce() -> T) -> Result<T, Bug> {
    let Some(vitals) = VITALS.get() else {
        return Ok(stage());
    };
    let (outer_landing, outer_pace) = (landing(), vitals.pace.load(Relaxed));
    let was_roomy = is_roomy();
    let leave = || {
        compiler_fence(SeqCst);
        LANDING.with(|landing| landing.store(outer_landing, Relaxed));
        vitals.pace.store(outer_pace, Relaxed);
        count(&vitals.unit);
        set_roomy(was_roomy);
        set_whole(false);
        compiler_fence(SeqCst);
    };
    let mut stage = std::mem::ManuallyDrop::new(Some(stage));
    let outcome = catch_long_jump(|point| {
        expect(Pace::Quick);
        set_roomy(false);
        LANDING.with(|landing| landing.store(point.as_raw(), Relaxed));
        compiler_fence(SeqCst);
        let stage = stage.take().expect("this closure is called once");
        let outcome = catch_unwind(AssertUnwindSafe(stage)).ok();
        leave();
        outcome
    });
    match outcome {
        ControlFlow::Continue(Some(value)) => Ok(value),
        ControlFlow::Continue(None) => Err(Bug::Panic(PANIC.take())),
        ControlFlow::Break(cause) => {
            let unit = vitals.unit.load(Relaxed);
            leave();
            appetite::write_off(unit);
            HAS_HUNG.set(HAS_HUNG.get() || CAUSES[cause] == Cause::Hang);
            SEEMS_TO_PANIC.set(std::thread::panicking());
            Err(Bug::Interrupted(CAUSES[cause]))
        }
    }
}

/// Runs a part of a stage that is spared the lower limit on memory, which holds once a loop has lost much.
#[inline]
pub fn roomy<T>(part: impl FnOnce() -> T) -> T {
    let was_roomy = is_roomy();
    set_roomy(true);
    let value = part();
    set_roomy(was_roomy);
    value
}

#[inline]
pub(crate) fn is_roomy() -> bool {
    IS_ROOMY.with(|it| it.load(Relaxed))
}

#[inline]
fn set_roomy(is_roomy: bool) {
    compiler_fence(SeqCst);
    IS_ROOMY.with(|it| it.store(is_roomy, Relaxed));
    compiler_fence(SeqCst);
}

/// While it lives, the stage is not interrupted for taking too much time or memory.
#[must_use]
pub struct Whole(bool);

/// For a short change to something that cannot be discarded. It must be sure to end, and run no stage.
#[inline]
pub fn whole() -> Whole {
    Whole(set_whole(true))
}

impl Drop for Whole {
    #[inline]
    fn drop(&mut self) {
        set_whole(self.0);
    }
}

/// Returns what it was before.
#[inline]
fn set_whole(is_whole: bool) -> bool {
    compiler_fence(SeqCst);
    let was_whole = IS_WHOLE.with(|it| it.load(Relaxed));
    IS_WHOLE.with(|it| it.store(is_whole, Relaxed));
    compiler_fence(SeqCst);
    was_whole
}

/// Says that a guarded stage has finished a unit of work. Call it only from a loop that is sure to end.
#[inline]
pub fn progress() {
    if let Some(vitals) = VITALS.get() {
        count(&vitals.unit);
    }
}

/// The same, and that the stage's next units are of this pace. A stage begins with quick ones.
#[inline]
pub fn expect(pace: Pace) {
    if let Some(vitals) = VITALS.get() {
        count(&vitals.unit);
        vitals.pace.store(pace as u8, Relaxed);
    }
}

/// Begins a turn of the thread's main loop. The watchdog reports one that takes a second.
pub fn step() {
    HAS_HUNG.set(false);
    crate::deadline::begin_turn();
    if let Some(vitals) = VITALS.get() {
        count(&vitals.steps);
    }
}

/// Whether a hang has used up this turn's time. Stages then leave their work to the next, so that
/// many hangs in a row do not keep the thread from its KEEPALIVEs.
#[inline]
pub fn has_hung() -> bool {
    HAS_HUNG.get()
}

/// Says what the thread does next, for that report.
#[inline]
pub fn enter(activity: &'static &'static str) {
    crate::deadline::enter(activity);
    if let Some(vitals) = VITALS.get() {
        (vitals.activity).store(ptr::from_ref(activity).cast_mut(), Relaxed);
    }
}

impl Vitals {
    pub(crate) fn activity(&self) -> Option<&'static str> {
        // SAFETY: only `enter` stores a pointer there, and it takes a `'static` reference.
        unsafe { self.activity.load(Relaxed).as_ref().copied() }
    }
}

#[inline]
pub(crate) fn count(counter: &AtomicU64) {
    counter.store(counter.load(Relaxed).wrapping_add(1), Relaxed);
}

#[inline]
fn landing() -> *mut () {
    LANDING.with(|landing| landing.load(Relaxed))
}

pub(crate) fn is_guarded() -> bool {
    !landing().is_null()
}

/// Whether the watchdog may, as far as the stage is concerned.
pub(crate) fn may_interrupt() -> bool {
    !is_unwinding() && !IS_WHOLE.with(|it| it.load(Relaxed))
}

/// A panic ends its stage by itself. If its hook were interrupted, every later panic would abort.
fn is_unwinding() -> bool {
    std::thread::panicking() && !SEEMS_TO_PANIC.get()
}

/// Leaves the guarded stage at once. Returns only if the thread is in none.
///
/// # Safety
///
/// The thread must not be in the middle of the allocator's work.
pub(crate) unsafe fn interrupt(cause: Cause) {
    if is_guarded() {
        // SAFETY: `run` withdraws its landing before its frame ends. The frames that are skipped
        // are the stage's, which lends nothing to other threads, and whose buffers are not used
        // again. The language promises nothing for skipped destructors; here they are only not run.
        unsafe { JumpPoint::from_raw(landing()).long_jump(cause as usize) }
    }
}
