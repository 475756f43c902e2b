//! For tests: interrupts a guarded stage at the worst moments, just after it has freed a block or as it asks for one.
#![allow(unsafe_code)]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    ptr,
};

use crate::{Cause, run, watchdog};

thread_local! {
    /// How many more blocks stages may take or free before the alarm.
    static LEFT: Cell<Option<usize>> = const { Cell::new(None) };
    /// The block at which the alarm came. It stays valid, so that its further use can be reported.
    static FREED: Cell<*mut u8> = const { Cell::new(ptr::null_mut()) };
    static IS_FREED_AGAIN: Cell<bool> = const { Cell::new(false) };
}

/// Comes if its time has come, and then leaves `freed` as it is.
fn alarm(freed: *mut u8) {
    let is_exposed = |_: &usize| run::is_guarded() && run::may_interrupt();
    if let Some(left) = LEFT.get().filter(is_exposed) {
        LEFT.set(left.checked_sub(1));
        if left == 0 {
            FREED.set(freed);
            // SAFETY: the system's allocator has not been entered.
            unsafe { run::interrupt(Cause::Abort) }
        }
    }
}

/// The allocator that [`at_each_block`] needs. Every block moves when it grows or shrinks.
pub struct Allocator;

// SAFETY: every call is passed on unchanged, but for a block that is never freed.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        alarm(ptr::null_mut());
        // SAFETY: the caller's promises are the ones that are needed.
        unsafe { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        alarm(ptr::null_mut());
        // SAFETY: as above.
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if block == FREED.get() {
            return IS_FREED_AGAIN.set(true);
        }
        alarm(block);
        // SAFETY: as above.
        unsafe { System.dealloc(block, layout) }
    }
}

/// Runs `test` once for each time that its stages take or free a block, and returns how often that was.
/// The test must drop all that it makes, and fails if that frees the same block again.
pub fn at_each_block(test: impl Fn()) -> usize {
    watchdog::catch_panics_on_this_thread();
    let mut alarms = 0;
    loop {
        LEFT.set(Some(alarms));
        test();
        assert!(
            !IS_FREED_AGAIN.get(),
            "alarm {alarms} has left a freed block in use"
        );
        if LEFT.take().is_some() {
            return alarms;
        }
        alarms += 1;
    }
}
