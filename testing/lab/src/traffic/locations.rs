//! Judging clients that are in locations of their own (RFC 9107).
//!
//! Such a client must be served as if the reflector stood where it does. So each location is a case of
//! its own, with the world's costs as they are from there, and every check applies unchanged.

use rayon::prelude::*;

use super::input::Input;
use crate::checker::{Evidence, Ledger, Samples, Verdict, Windows};
use crate::report::Propagation;
use crate::world::World;

/// A phase's ledger for each location.
pub(super) struct Ledgers(Vec<Ledger>);

impl Ledgers {
    pub(super) fn new(world: &World, input: &Input, start_us: u64) -> Self {
        let own = Ledger::new(world, &input.before, &input.changes, start_us);
        let last = world.peers.iter().map(|peer| peer.location).max();
        let others = (1..=last.unwrap_or(0)).into_par_iter();
        let mut all = Vec::from_par_iter(others.map(|it| own.seen_from(world, &input.before, it)));
        all.insert(0, own);
        Self(all)
    }

    /// That of the reflector's own location.
    pub(super) fn own(&self) -> &Ledger {
        &self.0[0]
    }

    fn each_location<'a>(
        &'a self,
        evidence: &'a Evidence,
    ) -> impl ParallelIterator<Item = Evidence<'a>> {
        let locations = self.0.par_iter().enumerate().with_max_len(1);
        locations.map(|(location, ledger)| evidence.at(location, ledger))
    }

    pub(super) fn check(&self, evidence: &Evidence) -> Verdict {
        let verdicts = self.each_location(evidence).map(|it| it.check());
        verdicts.reduce(Verdict::default, Verdict::merge)
    }

    pub(super) fn time(&self, evidence: &Evidence, windows: &Windows) -> Option<Propagation> {
        let samples = (self.each_location(evidence)).filter_map(|it| it.samples(windows));
        samples.reduce_with(Samples::merge).map(Samples::summary)
    }
}
