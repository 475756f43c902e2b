//! Judging clients that are in locations of their own (RFC 9107).
//!
//! Such a client must be served as if the reflector stood where it does. So each location is a case of
//! its own, with the world's costs as they are from there, and every check applies unchanged.

use rayon::prelude::*;

use super::Run;
use super::phase::Current;
use crate::checker::{Evidence, Ledger, Samples, Verdict, Windows};
use crate::report::Propagation;

impl Run {
    /// Looks at a phase from each location. `ledger` is that of the reflector's own.
    fn in_each_location<T: Send>(
        &self,
        current: &Current,
        ledger: &Ledger,
        look: impl Fn(Evidence) -> T + Sync,
    ) -> Vec<T> {
        let (world, decoded) = (&self.world, &current.decoded);
        let mut all = vec![look(Evidence::new(world, ledger, decoded).at(0, 1))];
        let last = world.peers.iter().map(|peer| peer.location).max();
        // Each location in hand takes some hundred bytes for each prefix.
        for some in Vec::from_iter(1..=last.unwrap_or(0)).chunks(rayon::current_num_threads()) {
            all.par_extend(some.par_iter().map(|&location| {
                let ledger = ledger.seen_from(world, &current.input.before, location);
                look(Evidence::new(world, &ledger, decoded).at(location, some.len()))
            }));
        }
        all
    }

    pub(super) fn check(&self, current: &Current, ledger: &Ledger) -> Verdict {
        let verdicts = self.in_each_location(current, ledger, |evidence| evidence.check());
        verdicts
            .into_iter()
            .fold(Verdict::default(), Verdict::merge)
    }

    pub(super) fn propagation(
        &self,
        current: &Current,
        ledger: &Ledger,
        windows: &Windows,
    ) -> Option<Propagation> {
        let samples = self.in_each_location(current, ledger, |evidence| evidence.samples(windows));
        Some(
            samples
                .into_iter()
                .flatten()
                .reduce(Samples::merge)?
                .summary(),
        )
    }
}
