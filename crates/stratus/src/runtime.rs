//! The Tokio runtimes of the threads that need one, and what a panic does to the process.

use std::cell::Cell;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::runtime::Runtime;

use crate::logs;

/// No session waits for the main thread, so a hang there can be found at leisure.
pub(crate) const WATCHDOG_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) fn runtime() -> std::io::Result<Runtime> {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
}

thread_local! {
    static IS_STARTING_A_THREAD: Cell<bool> = const { Cell::new(false) };
}

/// Does `work` on another thread. None if the process may have no more, at which Tokio panics.
pub(crate) async fn aside<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    // Tokio keeps a task that it could not start, so the work is taken from it again.
    let work = Arc::new(Mutex::new(Some(work)));
    let offer = Arc::downgrade(&work);
    let task = move || Some(offer.upgrade()?.lock().ok()?.take()?());
    IS_STARTING_A_THREAD.set(true);
    let started = std::panic::catch_unwind(|| tokio::task::spawn_blocking(task));
    IS_STARTING_A_THREAD.set(false);
    started.ok()?.await.ok()?
}

/// A panic ends the process, unless it is in a stage that runs under guard.
pub(crate) fn exit_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if !IS_STARTING_A_THREAD.get() && !guard::watchdog::catches(panic) {
            logs::flush();
            report(panic);
            std::process::exit(101);
        }
    }));
}

#[test]
fn a_thread_that_cannot_be_started_ends_no_process() {
    if crate::packets::tests::run_in_namespace("a_thread_that_cannot_be_started") {
        return;
    }
    exit_on_panic();
    let work = || aside(|| 7);
    assert_eq!(runtime().unwrap().block_on(work()), Some(7));
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let starved = builder.thread_stack_size(1 << 60).build().unwrap();
    assert_eq!(starved.block_on(work()), None);
}
