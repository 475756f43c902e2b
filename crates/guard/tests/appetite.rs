//! A loop that allocates is stopped early, and its loss is counted. The count is the process's, so
//! this test has one of its own.
#![allow(unsafe_code)]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    hint::black_box,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use stratus_guard::{Bug, Cause, Pace, expect, progress, roomy, run, watchdog, whole};

static BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK: AtomicUsize = AtomicUsize::new(0);

struct Counting;

// SAFETY: every call is passed on unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        PEAK.fetch_max(BYTES.fetch_add(layout.size(), Relaxed), Relaxed);
        // SAFETY: the caller's promises are the ones that are needed.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        BYTES.fetch_sub(layout.size(), Relaxed);
        // SAFETY: as above.
        unsafe { System.dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: watchdog::Allocator<Counting> = watchdog::Allocator(Counting);

fn hoard(bytes: usize) {
    let mut all = Vec::new();
    loop {
        black_box(&mut all).push(vec![1u8; bytes]);
        black_box(vec![1u8; 100]);
    }
}

/// Interrupts a loop that keeps blocks of this size, and returns how many MiB that has lost.
fn lost_mib(bytes: usize, pace: Pace) -> usize {
    let (before, known) = (BYTES.load(Relaxed), watchdog::lost_bytes());
    let stage = || (expect(pace), hoard(bytes));
    assert_eq!(run(stage), Err(Bug::Interrupted(Cause::Hang)));
    let lost = BYTES.load(Relaxed) - before;
    assert!(lost.abs_diff(watchdog::lost_bytes() - known) < 64 << 10);
    assert!(PEAK.load(Relaxed) - before < 72 << 20);
    lost >> 20
}

#[test]
fn a_loop_that_allocates_loses_little_and_a_stage_that_grows_tables_is_left_alone() {
    watchdog::watch_this_thread("test", Duration::from_secs(3600)).unwrap();
    let many = || drop(black_box(vec![vec![1u8; 1000]; 20_000]));
    // A stall while a table grows is no such loop, and must not bring the lower limit.
    let stall = || {
        std::mem::forget(black_box(Vec::<u8>::with_capacity(10 << 20)));
        std::process::abort()
    };
    assert_eq!(run(stall), Err::<(), _>(Bug::Interrupted(Cause::Abort)));
    assert_eq!(run(many), Ok(()));
    assert!(lost_mib(4096, Pace::Quick) <= 32);
    for bytes in [0, 16, 4096, 1 << 20] {
        assert!(lost_mib(bytes, Pace::Quick) <= 4, "{bytes}");
        // A slow unit has the limit of the first loop.
        assert!(lost_mib(bytes, Pace::Slow) <= 64, "{bytes}");
    }
    for pace in [Pace::Quick, Pace::Slow] {
        let grow = || {
            expect(pace);
            let tables = || [(); 3].map(|()| black_box(Vec::<u8>::with_capacity(100 << 20)));
            Vec::from_iter((0..3).map(|_| tables()).inspect(|_| progress())).len()
        };
        assert_eq!(run(grow), Ok(3));
    }
    assert_eq!(run(|| roomy(many)), Ok(()));
    assert_eq!(run(|| (expect(Pace::Slow), many())), Ok(((), ())));
    an_interruption_frees_nothing_that_outlives_its_stage();
    a_loop_is_stopped_only_between_whole_changes();
}

fn a_loop_is_stopped_only_between_whole_changes() {
    let (mut begun, mut ended) = (0, 0);
    let stage = || {
        for _ in 0..100_000 {
            std::mem::forget(black_box(vec![1u8; 16]));
            let _whole = whole();
            *black_box(&mut begun) += 1;
            std::mem::forget(black_box(vec![1u8; 1000]));
            *black_box(&mut ended) += 1;
        }
    };
    assert_eq!(run(stage), Err(Bug::Interrupted(Cause::Hang)));
    assert_eq!(begun, ended);
    // A change that fails does not protect the next stage.
    let failing = || {
        let _whole = whole();
        std::process::abort()
    };
    assert_eq!(run(failing), Err::<(), _>(Bug::Interrupted(Cause::Abort)));
    let next = || (0..100_000).for_each(|_| std::mem::forget(black_box(vec![1u8; 1000])));
    assert_eq!(run(next), Err(Bug::Interrupted(Cause::Hang)));
}

fn an_interruption_frees_nothing_that_outlives_its_stage() {
    let (mut kept, before) = (Vec::new(), BYTES.load(Relaxed));
    let stage = || {
        expect(Pace::Slow);
        (0..10).for_each(|_| black_box(&mut kept).push(vec![7u8; 1 << 20]));
        std::process::abort()
    };
    assert_eq!(run(stage), Err::<(), _>(Bug::Interrupted(Cause::Abort)));
    let kept = std::mem::ManuallyDrop::new(kept);
    // Other threads allocate and free a little.
    assert!((BYTES.load(Relaxed) - before).abs_diff(10 << 20) < 64 << 10);
    assert!(kept.iter().flatten().all(|&byte| byte == 7));
}
