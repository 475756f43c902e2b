//! P4: one order of decisions, the log's, explains what every peer reads.
//!
//! For each prefix, a peer's announcements and withdrawals must be the log's decisions with some
//! left out (I4, I5). In the log itself, no source's version may go back (I7), and a path
//! keeps its id for as long as it is chosen.

use std::collections::BTreeMap;

use bgp::{Nlri, Prefix};
use tracing::debug;

use super::{Verdict, Violation, require, tables::is_sent};
use crate::{
    ledger::{Announcement, Ledger, Version},
    plan::{LOCATIONS, Profile},
    sieve::Sieve,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Path {
    pub(super) id: u32,
    pub(super) version: Version,
    /// It has LLGR_STALE, and goes only to peers with that capability.
    pub(super) is_stale: bool,
}

/// For each location, the paths in a decision, the best first.
pub(super) type Chosen = [Vec<Path>; LOCATIONS];

pub(crate) struct Order {
    /// With the memberships that they always have.
    peers: Vec<Profile>,
    /// With all that they may have at times.
    unconstrained: Vec<Profile>,
    /// The other locations and numbers of paths that peers have been given.
    moved: BTreeMap<usize, Vec<Profile>>,
    decisions: BTreeMap<Prefix, Vec<Chosen>>,
    newest: BTreeMap<(Prefix, usize, u32), Version>,
    /// The earliest decision that explains what a peer last read, on this session or an earlier one.
    positions: BTreeMap<(usize, Prefix), usize>,
}

impl Order {
    pub(super) fn new(peers: Vec<Profile>) -> Self {
        let mut unconstrained = peers.clone();
        (unconstrained.iter_mut()).for_each(|it| it.extras.memberships = None);
        Self {
            unconstrained,
            peers,
            moved: BTreeMap::new(),
            decisions: BTreeMap::new(),
            newest: BTreeMap::new(),
            positions: BTreeMap::new(),
        }
    }

    /// From now on, what `peer` reads may also be explained by this profile.
    pub(crate) fn allow(&mut self, peer: usize, profile: Profile) {
        self.moved.entry(peer).or_default().push(profile);
    }

    /// Whether every best path goes to this peer.
    pub(super) fn sees_everything(&self, peer: usize) -> bool {
        let extended = |peer: &Profile| peer.extras.extended_messages;
        let (peer, mut sources) = (&self.peers[peer], self.peers.iter().filter(|p| p.source));
        !peer.source
            && peer.sieve == Sieve::Nothing
            && peer.extras.memberships.is_none()
            && !peer.extras.plain_next_hops
            && !peer.extras.is_meshed
            && peer.extras.vpn == self.peers[0].extras.vpn
            && (extended(peer) || !sources.any(extended))
    }

    pub(super) fn is_sent(&self, path: &Announcement, prefix: Prefix, peer: usize) -> bool {
        is_sent(&self.peers, path, prefix, peer)
    }

    pub(super) fn decided(&mut self, prefix: Prefix, chosen: Chosen, ledger: &Ledger) -> Verdict {
        let decisions = self.decisions.entry(prefix).or_default();
        let nothing = Chosen::default();
        let before = decisions.last().unwrap_or(&nothing);
        if *before == chosen {
            return Ok(());
        }
        debug!("the paths to {prefix} are {chosen:?}");
        for &Path { version, .. } in chosen.iter().flatten() {
            let path = (prefix, ledger[version].source, ledger[version].path_id);
            let newest = self.newest.insert(path, version);
            require!(
                newest <= Some(version),
                "I7",
                "the log takes {prefix} from p{} back from {newest:?} to {version:?}",
                path.1
            );
        }
        // New rules may renumber paths: no id is higher than the most that its location is sent.
        let keeps_ids = |peer: &&Profile| peer.add_path > Some(1) && self.moved.is_empty();
        for peer in self.peers.iter().filter(keeps_ids) {
            let [old, new] = [before, &chosen].map(|chosen| taken(chosen, peer));
            let moved = |was: &Path| {
                new.iter()
                    .any(|is| is.version == was.version && is.id != was.id)
            };
            require!(
                !old.iter().any(moved),
                "path ids",
                "{prefix} goes from {old:?} to {new:?}"
            );
        }
        decisions.push(chosen);
        Ok(())
    }

    pub(super) fn read(
        &mut self,
        peer: usize,
        Nlri { prefix, path_id }: Nlri,
        read: Option<Version>,
        ledger: &Ledger,
    ) -> Verdict {
        let decisions = self.decisions.get(&prefix).map_or(&[][..], Vec::as_slice);
        let position = self.positions.entry((peer, prefix)).or_default();
        let visible = |version: &Version| {
            let path = &ledger[*version];
            is_sent(
                read.map_or(&self.peers, |_| &self.unconstrained),
                path,
                prefix,
                peer,
            )
        };
        let moved = self.moved.get(&peer).into_iter().flatten();
        let profiles = moved.chain([&self.peers[peer]]);
        let sent = |chosen, profile| {
            let mut paths = taken(chosen, profile).iter();
            let found = paths.find(|it| profile.add_path.is_none() || it.id == path_id);
            let found = found.filter(|it| !it.is_stale || profile.extras.long_lived);
            found.map(|it| it.version).filter(visible)
        };
        let mut later = decisions[*position..].iter();
        *position += later
            .position(|chosen| profiles.clone().any(|profile| sent(chosen, profile) == read))
            .ok_or_else(|| {
                let since = &decisions[*position..];
                Violation::new(
                    "P4",
                    format!(
                        "p{peer} read {read:?} for {prefix} as {path_id}, but the log goes on with {since:?}"
                    ),
                )
            })?;
        Ok(())
    }
}

fn taken<'a>(chosen: &'a Chosen, peer: &Profile) -> &'a [Path] {
    let ranking = &chosen[peer.location];
    &ranking[..ranking.len().min(peer.add_path.unwrap_or(1))]
}
