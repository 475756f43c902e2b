//! The node's sender threads, any of which takes the next job.
//!
//! Jobs wait in [strands](Strand). A strand's jobs run in order and one at a time, so a peer's segments keep
//! their order, and a thread that is late holds up one strand only (journal/signed-sites.md).

use std::{
    collections::VecDeque,
    io, mem,
    sync::{
        Arc, Condvar, Mutex, MutexGuard, PoisonError, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Instant,
};

use socket2::Socket;
use wire::Outgoing;

use super::outbox::{Outbox, RETRY};
use crate::{
    pulse::{self, Pulse},
    spawn,
};

/// More in one strand are dropped. Only a stuck thread leaves so many.
const MOST_JOBS: usize = 1024;

/// About one batch of frames.
#[derive(Default)]
pub(super) struct Job {
    pub(super) all: Vec<Outgoing>,
    pub(super) frames: usize,
    pub(super) bytes: u64,
}

/// What the senders tell one group of sessions.
#[derive(Default)]
pub(super) struct Progress {
    pub(super) queued_bytes: AtomicU64,
    /// Since the group last looked.
    pub(super) busy_us: AtomicU64,
    pub(super) has_refused: AtomicBool,
}

/// The jobs for some of a group's peers.
pub(super) struct Strand {
    /// Each with the end of the lease. One that is running keeps its place, so a strand that has
    /// any is either ready or with a thread.
    jobs: Mutex<VecDeque<(Job, Instant)>>,
    jobs_done: AtomicU64,
    progress: Arc<Progress>,
}

impl Strand {
    pub(super) fn new(progress: &Arc<Progress>) -> Arc<Strand> {
        Arc::new(Strand {
            jobs: Mutex::default(),
            jobs_done: AtomicU64::default(),
            progress: progress.clone(),
        })
    }

    pub(super) fn jobs_done(&self) -> u64 {
        self.jobs_done.load(Ordering::Acquire)
    }

    /// Sends the first job, as far as the lease holds (P5). Returns whether there is another.
    fn run(&self, outbox: &mut Outbox, clock: fn() -> Instant) -> bool {
        let first = (lock(&self.jobs).front_mut()).map(|(job, end)| (mem::take(job), *end));
        let (job, lease_end) = first.expect("a ready strand has a job");
        let (mut all, began) = (job.all.into_iter(), Instant::now());
        outbox.lease_end = Some(lease_end);
        outbox.send(&clock, |now| all.next().filter(|_| now < lease_end));
        while !outbox.flush(&clock) {
            std::thread::sleep(RETRY);
        }
        let progress = &self.progress;
        if mem::take(&mut outbox.has_refused) {
            progress.has_refused.store(true, Ordering::Relaxed);
        }
        (progress.busy_us).fetch_add(began.elapsed().as_micros() as u64, Ordering::Relaxed);
        (progress.queued_bytes).fetch_sub(job.bytes, Ordering::Relaxed);
        self.jobs_done.fetch_add(1, Ordering::Release);
        let mut jobs = lock(&self.jobs);
        jobs.pop_front();
        !jobs.is_empty()
    }
}

#[derive(Default)]
pub(super) struct Pool {
    ready: Mutex<VecDeque<Arc<Strand>>>,
    has_ready: Condvar,
}

impl Pool {
    /// Starts so many threads, which end soon after the pool is dropped.
    pub(super) fn start(
        self: &Arc<Pool>,
        threads: usize,
        outbox: (&Arc<Socket>, &str),
        clock: fn() -> Instant,
    ) -> io::Result<()> {
        pulse::SENDERS.iter().take(threads).try_for_each(|pulse| {
            let (pool, outbox) = (Arc::downgrade(self), Outbox::new(outbox.0, outbox.1));
            spawn("sender", move || {
                run(&pool, outbox, pulse, clock);
                Ok(())
            })
        })
    }

    /// Queues a job, and returns whether there was room. It may wait until a thread is [woken](Self::wake).
    pub(super) fn push(&self, strand: &Arc<Strand>, job: Job, lease_end: Instant) -> bool {
        let mut jobs = lock(&strand.jobs);
        let waiting = jobs.len();
        if waiting < MOST_JOBS {
            (strand.progress.queued_bytes).fetch_add(job.bytes, Ordering::Relaxed);
            jobs.push_back((job, lease_end));
        }
        drop(jobs);
        if waiting == 0 {
            lock(&self.ready).push_back(strand.clone());
        }
        waiting < MOST_JOBS
    }

    pub(super) fn wake(&self, threads: usize) {
        (0..threads).for_each(|_| self.has_ready.notify_one());
    }

    /// `unfinished` goes behind the strands that are ready.
    fn next(&self, unfinished: Option<Arc<Strand>>, until: Instant) -> Option<Arc<Strand>> {
        let mut ready = lock(&self.ready);
        ready.extend(unfinished);
        let patience = until.saturating_duration_since(Instant::now());
        let waited = (self.has_ready).wait_timeout_while(ready, patience, |it| it.is_empty());
        waited.unwrap_or_else(PoisonError::into_inner).0.pop_front()
    }
}

fn run(pool: &Weak<Pool>, mut outbox: Outbox, pulse: &Pulse, clock: fn() -> Instant) {
    let mut unfinished = None;
    while let Some(pool) = pool.upgrade() {
        let strand = pool.next(unfinished, pulse.beat(None));
        unfinished = strand.filter(|it| it.run(&mut outbox, clock));
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
