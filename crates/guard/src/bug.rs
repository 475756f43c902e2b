//! How a guarded stage failed.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A bug of ours that some input has triggered.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Bug {
    /// The stage panicked and was unwound. The text has the message and its place in the source.
    Panic(String),
    /// The stage was left in the middle of an instruction sequence, and what it had allocated is lost.
    Interrupted(Cause),
}

/// Why a stage was interrupted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Cause {
    /// It made no progress, though it had a processor or did not ask for one, or it went on allocating.
    Hang,
    /// It called `abort`, as a failed allocation does.
    Abort,
    /// It ran out of stack, or the processor refused an instruction.
    Crash,
}

impl Bug {
    /// Whether it takes time or memory to meet this bug again.
    pub fn is_interruption(&self) -> bool {
        matches!(self, Bug::Interrupted(_))
    }

    /// Gets rid of something that the stage was changing. After an interruption it may point to
    /// freed memory, so it is not even dropped.
    pub fn discard<T>(&self, half_changed: T) {
        if self.is_interruption() {
            std::mem::forget(half_changed);
        }
    }

    /// Discards a buffer, and puts an empty one in its place.
    pub fn renew<T: Default>(&self, half_changed: &mut T) {
        self.discard(std::mem::take(half_changed));
    }
}

impl fmt::Display for Bug {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Bug::Panic(text) => write!(f, "a panic ({text})"),
            Bug::Interrupted(Cause::Hang) => f.write_str("an endless loop"),
            Bug::Interrupted(Cause::Abort) => f.write_str("an abort"),
            Bug::Interrupted(Cause::Crash) => f.write_str("a stack overflow or a crash"),
        }
    }
}

/// Makes an attempt again if it was interrupted. A machine that stalls can look like a hang, and one
/// that is out of memory like an abort, but only a bug does so twice at the same input.
#[inline]
pub fn confirm<T>(mut attempt: impl FnMut() -> Result<T, Bug>) -> Result<T, Bug> {
    let mut is_first = true;
    loop {
        match attempt() {
            Err(Bug::Interrupted(_)) if std::mem::take(&mut is_first) => {}
            outcome => return outcome,
        }
    }
}

/// Of some inputs that fail only in company, finds the one with which the list begins to fail.
/// If no shorter list fails, that is the last.
pub fn first_to_fail<T>(inputs: &[T], mut fails: impl FnMut(&[T]) -> bool) -> usize {
    let shorter: Vec<usize> = (1..inputs.len()).collect();
    shorter.partition_point(|&len| !fails(&inputs[..len]))
}
