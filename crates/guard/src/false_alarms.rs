//! For tests: interrupts a guarded stage at the worst moments, each time just after it has freed a block.
#![allow(unsafe_code)]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    ptr,
};

use crate::{Cause, run, watchdog};

thread_local! {
    /// How many more blocks stages may free before the alarm.
    static LEFT: Cell<Option<usize>> = const { Cell::new(None) };
    /// The block at which the alarm came. It stays valid, so that its further use can be reported.
    static FREED: Cell<*mut u8> = const { Cell::new(ptr::null_mut()) };
    static IS_FREED_AGAIN: Cell<bool> = const { Cell::new(false) };
}

/// The allocator that [`at_each_free`] needs. Every block moves when it grows or shrinks.
pub struct Allocator;

// SAFETY: every call is passed on unchanged, but for a block that is never freed.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are the ones that are needed.
        unsafe { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if block == FREED.get() {
            return IS_FREED_AGAIN.set(true);
        }
        if let Some(left) = LEFT
            .get()
            .filter(|_| run::is_guarded() && run::may_interrupt())
        {
            LEFT.set(left.checked_sub(1));
            if left == 0 {
                FREED.set(block);
                // SAFETY: the system's allocator has not been entered.
                unsafe { run::interrupt(Cause::Abort) }
            }
        }
        // SAFETY: as above.
        unsafe { System.dealloc(block, layout) }
    }
}

/// Runs `test` once for each block that its stages free, and returns how often that was. The test must
/// drop all that it makes, and fails if that frees the same block again.
pub fn at_each_free(test: impl Fn()) -> usize {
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
