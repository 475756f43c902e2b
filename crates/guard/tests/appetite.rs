//! A loop that allocates is stopped early, and gives its memory back. The count is the process's, so
//! this test has one of its own.
#![allow(unsafe_code)]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    hint::black_box,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use stratus_guard::{Bug, Cause, Pace, expect, lasting, progress, run, watchdog};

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

#[test]
fn a_loop_that_allocates_loses_little_and_a_stage_that_grows_tables_is_left_alone() {
    watchdog::watch_this_thread("test", Duration::from_millis(25)).unwrap();
    for bytes in [0, 16, 4096, 1 << 20] {
        let before = BYTES.load(Relaxed);
        assert_eq!(run(|| hoard(bytes)), Err(Bug::Interrupted(Cause::Hang)));
        let [lost, peak] = [&BYTES, &PEAK].map(|it| it.load(Relaxed).saturating_sub(before) >> 20);
        assert!(lost <= 4 && peak < 72, "{bytes}: {lost} and {peak} MiB");
    }
    let grow = || {
        expect(Pace::Slow);
        let tables = || [(); 3].map(|()| black_box(Vec::<u8>::with_capacity(100 << 20)));
        Vec::from_iter((0..3).map(|_| tables()).inspect(|_| progress())).len()
    };
    assert_eq!(run(grow), Ok(3));
    std::thread::spawn(what_is_lasting_is_not_freed)
        .join()
        .unwrap();
}

fn what_is_lasting_is_not_freed() {
    watchdog::watch_this_thread("test", Duration::from_secs(3600)).unwrap();
    // Each `_hoard` takes its unit past the point from which blocks are freed.
    let (mut kept, before) = (Vec::new(), BYTES.load(Relaxed));
    let stage = || {
        let _hoard = black_box(vec![1u8; 5 << 20]);
        lasting(|| {
            black_box(&mut kept).push(vec![7u8; 2 << 20]);
            assert!(run(|| hoard(1 << 20)).is_err());
            let _hoard = black_box(vec![1u8; 5 << 20]);
            black_box(&mut kept).push(vec![7u8; 2 << 20]);
        });
        hoard(1 << 20)
    };
    assert_eq!(run(stage), Err(Bug::Interrupted(Cause::Hang)));
    let kept = std::mem::ManuallyDrop::new(kept);
    assert_eq!((BYTES.load(Relaxed) - before) >> 20, 5 + 2 + 4 + 2);
    assert!(kept.len() == 2 && kept.iter().flatten().all(|&byte| byte == 7));
}
