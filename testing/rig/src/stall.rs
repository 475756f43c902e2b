//! Stopping single threads of a node, as a debugger or a busy hypervisor does, while the others run on.

use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nix::sys::ptrace;
use nix::sys::wait::{WaitPidFlag, waitpid};
use nix::unistd::Pid;
use rand::prelude::*;

use crate::{Rig, sys};

/// How threads stall: each by itself, at random, and wherever it is, so also while it holds a lock.
#[derive(Clone, Copy, Debug)]
pub struct Stalls {
    /// Stalls are spread evenly up to this length.
    pub longest: Duration,
    /// The share of the time for which a thread stands still.
    pub share: f64,
    /// For how long that goes on.
    pub span: Duration,
}

impl Rig {
    /// Stops one thread of a node for `span`.
    pub fn stop_thread(&self, node: usize, name: &str, span: Duration) -> Result<()> {
        let id = self.node(node).threads(|it| it == name)?[0];
        stop(id, span)
    }

    /// Stalls those threads of `nodes` whose names begin with one of `names`.
    pub fn stall_threads(
        &self,
        nodes: &[usize],
        names: &[String],
        stalls: Stalls,
        seed: u64,
    ) -> Result<()> {
        let mut ids = Vec::new();
        for &node in nodes {
            let is_named = |thread: &str| names.iter().any(|it| thread.starts_with(it));
            ids.extend(self.node(node).threads(is_named)?);
        }
        thread::scope(|scope| {
            let begin = |(id, nth)| scope.spawn(move || stall(id, stalls, seed ^ nth));
            let tracers = Vec::from_iter(ids.into_iter().zip(0..).map(begin));
            (tracers.into_iter()).try_for_each(|it| it.join().expect("stalling does not panic"))
        })
    }
}

fn stall(id: Pid, stalls: Stalls, seed: u64) -> Result<()> {
    // A tracer that waited for a processor would lengthen the stall.
    sys::run_before_other_threads();
    let (end, mut rng) = (Instant::now() + stalls.span, StdRng::seed_from_u64(seed));
    let longest_gap = stalls.longest.mul_f64(1.0 / stalls.share - 1.0);
    loop {
        let gap = longest_gap.mul_f64(rng.random());
        if Instant::now() + gap >= end {
            return Ok(());
        }
        sleep(gap);
        stop(id, stalls.longest.mul_f64(rng.random()))?;
    }
}

fn stop(id: Pid, span: Duration) -> Result<()> {
    ptrace::seize(id, ptrace::Options::empty()).context("cannot trace the node")?;
    ptrace::interrupt(id)?;
    waitpid(id, Some(WaitPidFlag::__WALL))?;
    sleep(span);
    Ok(ptrace::detach(id, None)?)
}
