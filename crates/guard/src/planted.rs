//! Bugs that a route triggers by its MED, in builds with the feature `planted`. In any other
//! build, [`spring`] is empty.
//!
//! The MED is 4,200,000,000 + 10 × the [`Site`] + the [`Kind`].

use std::cell::Cell;

thread_local! {
    static HAS_ALARMED: Cell<bool> = const { Cell::new(false) };
}

/// Whether this build has the bugs.
pub const ARE_PLANTED: bool = cfg!(feature = "planted");

/// Where a bug is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Site {
    /// The decoder, on any node.
    Decoder = 1,
    /// The Adj-RIB-In, when half of an UPDATE is in it.
    AdjIn,
    /// The decoder, on standbys only.
    Standby,
    /// Import policy.
    Import,
    /// The decision process, which only a path with a rival reaches.
    BestPath,
    /// Export policy.
    Export,
    /// The writing of an UPDATE.
    Writer,
    /// The showing of a route to an operator.
    Show,
    /// The reading of a BGP-LS route for the IGP's costs.
    Topology,
}

/// What it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// It panics.
    Panic = 1,
    /// It loops, and allocates and frees as it goes.
    Loop,
    /// It sleeps for ever.
    Sleep,
    /// It aborts.
    Abort,
    /// It recurses without end, and allocates as it goes.
    Overflow,
    /// It is interrupted only the first time on a thread, as a sound stage is when its machine stalls.
    FalseAlarm,
    /// It loops, and keeps what it allocates.
    Hoard,
}

impl Kind {
    /// Every one.
    pub const ALL: [Kind; 7] = [
        Kind::Panic,
        Kind::Loop,
        Kind::Sleep,
        Kind::Abort,
        Kind::Overflow,
        Kind::FalseAlarm,
        Kind::Hoard,
    ];
}

/// The MED that triggers a bug.
pub const fn med(site: Site, kind: Kind) -> u32 {
    4_200_000_000 + 10 * site as u32 + kind as u32
}

/// Triggers the bug of `site`, if its MED is anywhere in `bytes` and the thread has a guard.
#[inline(always)]
pub fn spring(site: Site, bytes: &[u8]) {
    if ARE_PLANTED && crate::run::VITALS.get().is_some() {
        let is_marked = |&kind: &Kind| {
            bytes
                .windows(4)
                .any(|it| it == med(site, kind).to_be_bytes())
        };
        Kind::ALL.into_iter().filter(is_marked).for_each(fail);
    }
}

fn fail(kind: Kind) {
    match kind {
        Kind::Panic => panic!("a planted bug"),
        Kind::Loop => loop {
            std::hint::black_box(vec![0u8; 100]);
        },
        Kind::Sleep => loop {
            std::thread::park();
        },
        Kind::Abort => std::process::abort(),
        Kind::Overflow => _ = recurse(),
        Kind::FalseAlarm if HAS_ALARMED.replace(true) => {}
        Kind::FalseAlarm => fail(Kind::Sleep),
        Kind::Hoard => loop {
            std::mem::forget(std::hint::black_box(vec![1u8; 4096]));
        },
    }
}

fn recurse() -> u8 {
    let block = std::hint::black_box(Box::new(1u8));
    match *block {
        0 => 0,
        _ => std::hint::black_box(recurse()) ^ *block,
    }
}
