//! P4: one order of decisions, the log's, explains what every peer reads.
//!
//! For each prefix, a peer's announcements and withdrawals must be the log's decisions with some
//! left out (I4, I5). In the log itself, no source's version may go back (I7).

use std::collections::BTreeMap;

use bgp::Prefix;
use tracing::debug;

use super::{Verdict, Violation, require, tables::is_sent};
use crate::{
    ledger::{Ledger, Version},
    plan::Profile,
};

pub(super) struct Order {
    peers: Vec<Profile>,
    decisions: BTreeMap<Prefix, Vec<Option<Version>>>,
    newest: BTreeMap<(Prefix, usize), Version>,
    /// The earliest decision that explains what a peer last read.
    positions: BTreeMap<(usize, Prefix), usize>,
}

impl Order {
    pub(super) fn new(peers: Vec<Profile>) -> Self {
        Self {
            peers,
            decisions: BTreeMap::new(),
            newest: BTreeMap::new(),
            positions: BTreeMap::new(),
        }
    }

    /// Whether every best path goes to this peer.
    pub(super) fn sees_everything(&self, peer: usize) -> bool {
        !self.peers[peer].source
    }

    pub(super) fn decided(
        &mut self,
        prefix: Prefix,
        best: Option<Version>,
        ledger: &Ledger,
    ) -> Verdict {
        let decisions = self.decisions.entry(prefix).or_default();
        if decisions.last().copied().flatten() == best {
            return Ok(());
        }
        debug!("the best path to {prefix} is {best:?}");
        decisions.push(best);
        if let Some(version) = best {
            let source = ledger[version].source;
            let newest = self.newest.insert((prefix, source), version);
            require!(
                newest <= best,
                "I7",
                "the log takes {prefix} from p{source} back from {newest:?} to {version:?}"
            );
        }
        Ok(())
    }

    pub(super) fn read(
        &mut self,
        peer: usize,
        prefix: Prefix,
        read: Option<Version>,
        ledger: &Ledger,
    ) -> Verdict {
        let decisions = self.decisions.get(&prefix).map_or(&[][..], Vec::as_slice);
        let position = self.positions.entry((peer, prefix)).or_default();
        let visible = |version: &Version| is_sent(&self.peers, ledger[*version].source, peer);
        let mut later = decisions[*position..].iter();
        *position += later
            .position(|best| best.filter(visible) == read)
            .ok_or_else(|| {
                let since = &decisions[*position..];
                Violation::new(
                    "P4",
                    format!(
                        "p{peer} read {read:?} for {prefix}, but the log goes on with {since:?}"
                    ),
                )
            })?;
        Ok(())
    }

    pub(super) fn forget(&mut self, peer: usize) {
        self.positions.retain(|&(reader, _), _| reader != peer);
    }
}
