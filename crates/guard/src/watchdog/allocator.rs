//! Keeps interruptions out of the allocator, whose lists all the rest of the program needs.
#![allow(unsafe_code)]

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    io, mem, ptr,
    sync::atomic::{
        AtomicBool,
        Ordering::{Relaxed, SeqCst},
        compiler_fence,
    },
};

use crate::run::appetite;
use crate::{Cause, run};

/// More stack than the allocator needs. A stage that has left less has as good as overflowed it.
const RESERVE_BYTES: usize = 64 << 10;

thread_local! {
    static BUSY: AtomicBool = const { AtomicBool::new(false) };
    /// The address at which the reserve begins. Stacks grow down.
    static RESERVE: Cell<usize> = const { Cell::new(0) };
}

/// An allocator that says when a thread is inside it.
pub struct Allocator<A>(pub A);

pub(super) fn is_busy() -> bool {
    BUSY.with(|busy| busy.load(Relaxed))
}

/// Finds the end of the calling thread's stack.
pub(super) fn note_stack() -> io::Result<()> {
    let (mut lowest, mut size) = (ptr::null_mut(), 0);
    // SAFETY: the first call fills `attributes`, and the others use it only if that has succeeded.
    unsafe {
        let mut attributes = mem::zeroed();
        match libc::pthread_getattr_np(libc::pthread_self(), &mut attributes) {
            0 => {}
            error => return Err(io::Error::from_raw_os_error(error)),
        }
        libc::pthread_attr_getstack(&attributes, &mut lowest, &mut size);
        libc::pthread_attr_destroy(&mut attributes);
    }
    RESERVE.set(lowest.addr() + RESERVE_BYTES);
    Ok(())
}

#[inline(always)]
fn uninterrupted<T>(work: impl FnOnce() -> T) -> T {
    let here = mem::MaybeUninit::<u8>::uninit();
    match here.as_ptr().addr() < RESERVE.get() {
        true => in_reserve(work),
        false => while_busy(work),
    }
}

/// Runs `allocate`, which takes `more_bytes` if it succeeds.
#[inline(always)]
fn counted(more_bytes: usize, allocate: impl FnOnce() -> *mut u8) -> *mut u8 {
    if !appetite::take(more_bytes) && run::may_interrupt() {
        // SAFETY: the allocator has not been entered yet.
        unsafe { run::interrupt(Cause::Hang) }
    }
    let block = uninterrupted(allocate);
    if block.is_null() {
        appetite::give_back(more_bytes);
    }
    block
}

/// Kept apart, so that the usual way saves no registers.
#[cold]
#[inline(never)]
fn in_reserve<T>(work: impl FnOnce() -> T) -> T {
    // SAFETY: the allocator has not been entered yet.
    unsafe { run::interrupt(Cause::Crash) }
    while_busy(work)
}

#[inline(always)]
fn while_busy<T>(work: impl FnOnce() -> T) -> T {
    BUSY.with(|busy| busy.store(true, Relaxed));
    compiler_fence(SeqCst);
    let result = work();
    compiler_fence(SeqCst);
    BUSY.with(|busy| busy.store(false, Relaxed));
    result
}

// SAFETY: every call is passed on unchanged.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Allocator<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are the ones that are needed.
        counted(layout.size(), move || unsafe { self.0.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        counted(layout.size(), move || unsafe {
            self.0.alloc_zeroed(layout)
        })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        appetite::give_back(layout.size());
        // SAFETY: as above.
        uninterrupted(move || unsafe { self.0.dealloc(block, layout) })
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        appetite::give_back(layout.size().saturating_sub(size));
        // SAFETY: as above.
        counted(size.saturating_sub(layout.size()), move || unsafe {
            self.0.realloc(block, layout, size)
        })
    }
}
