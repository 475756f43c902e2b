//! The threads that take some of a worker's jobs: encoders, or lanes of shards. They are started when it first has work for them.

use std::{
    cell::RefCell,
    sync::{Arc, OnceLock},
};

use node::TICK;
use rayon_core::{ThreadPool, ThreadPoolBuilder};
use tracing::warn;

use crate::heap::ThreadHeap;

/// Returns a [`node::RunJobs`] that uses the calling thread and so many `others` of this name.
pub(crate) fn on(others: usize, name: &'static str) -> node::RunJobs {
    // Rayon takes a pool of no threads for one with a thread for each core.
    if others == 0 {
        return rib::run_in_turn();
    }
    let pool = OnceLock::new();
    Arc::new(move |jobs| {
        if let [own, rest @ ..] = jobs
            && !rest.is_empty()
            && let Some(pool) = pool.get_or_init(|| start(others, name))
        {
            return pool.in_place_scope(|scope| {
                (rest.iter_mut()).for_each(|job| scope.spawn(|_| help(job)));
                own();
            });
        }
        jobs.iter_mut().for_each(|job| job());
    })
}

/// None if the process may have no more threads, which must not end it.
fn start(threads: usize, name: &'static str) -> Option<ThreadPool> {
    let start = || {
        let builder = ThreadPoolBuilder::new().num_threads(threads);
        let pool = builder.thread_name(move |_| name.into()).build()?;
        for watched in pool.broadcast(|_| guard::watchdog::watch_this_thread(name, TICK)) {
            watched?;
        }
        pool.broadcast(|_| guard::measure_turns(name));
        anyhow::Ok(pool)
    };
    let complain = |error: &_| warn!("cannot start {name} threads, so one does it all: {error}");
    start().inspect_err(complain).ok()
}

fn help(job: &mut dyn FnMut()) {
    thread_local!(static HEAP: RefCell<ThreadHeap> = RefCell::default());
    guard::step();
    job();
    // The watchdog takes back a raised priority only when the step has ended.
    guard::step();
    HEAP.with_borrow_mut(|heap| heap.tend(None));
}

#[test]
fn jobs_run_side_by_side_and_under_guard() {
    let meeting = std::sync::Barrier::new(3);
    let mut caught = [false; 2];
    let [mut one, mut other] = caught.each_mut().map(|caught| {
        || {
            meeting.wait();
            *caught = guard::run(|| panic!("planted")).is_err();
        }
    });
    on(2, "encoder")(&mut [&mut || _ = meeting.wait(), &mut one, &mut other]);
    assert_eq!(caught, [true; 2]);
}

/// Bug 2640.
#[test]
fn without_others_all_jobs_run_on_the_calling_thread() {
    let mut threads = [None; 2];
    let [mut one, mut other] =
        (threads.each_mut()).map(|thread| || *thread = Some(std::thread::current().id()));
    on(0, "encoder")(&mut [&mut one, &mut other]);
    assert_eq!(threads, [Some(std::thread::current().id()); 2]);
}
