//! P3: every peer holds exactly what the reference speaker would have sent it.
//!
//! It works from what the peers announce now, and the policy now in force.

use std::cell::Cell;

use bgp::Prefix;
use reference::{Attributes, Audience, Barred, Neighbour, Rank};

use super::{Verdict, require};
use crate::{
    backbone,
    ledger::{Announcement, Ledger},
    peer::{Peer, paths_to},
    plan::{LOCATIONS, Profile, Revision},
    reflector::{self, neighbour},
};

const GRACEFUL_SHUTDOWN: u32 = 0xffff_0000;

/// Whether `peer` is sent a path, if that is among the chosen ones.
pub(super) fn is_sent(peers: &[Profile], path: &Announcement, prefix: Prefix, peer: usize) -> bool {
    let (from, to) = (&peers[path.source], &peers[peer]);
    path.source != peer
        && !(from.extras.is_meshed && to.extras.is_meshed)
        && Audience::of(&neighbour(to, prefix))
            .takes(Barred::of(&path.route, &neighbour(from, prefix)))
        && !to.sieve.catches(prefix, &path.attributes)
        && crate::memberships::is_asked_for(to, prefix, &path.attributes)
        && !backbone::is_beyond(to, prefix, &path.route)
}

/// The LOCAL_PREF that import gives a path.
fn preference(path: &Announcement, from: &Neighbour, revision: &Revision) -> u32 {
    match revision.drained.contains(&path.source) {
        true => 0,
        false => reference::local_pref(&path.route, from, revision.external_preference),
    }
}

/// The best paths first, as many as any peer at `location` is sent.
fn ranking<'a>(
    paths: &[&'a Announcement],
    prefix: Prefix,
    peers: &[Profile],
    location: usize,
    revision: &Revision,
) -> Vec<&'a Announcement> {
    let local = peers.iter().filter(|it| it.location == location);
    let Some(most) = local.map(|it| it.add_path.unwrap_or(1)).max() else {
        return Vec::new();
    };
    let ranked = paths.iter().map(|&path| {
        let from = neighbour(&peers[path.source], prefix);
        let cost = revision.cost(&peers[path.source], location);
        (
            path,
            Rank::of(&path.route, &from, preference(path, &from, revision), cost),
        )
    });
    (reference::ranking(ranked.collect(), |path| path.route.next_hop))
        .take(most)
        .collect()
}

/// A path as `peer` is sent it, if it is.
pub(super) fn exported(
    path: &Announcement,
    prefix: Prefix,
    peers: &[Profile],
    peer: usize,
    revision: &Revision,
) -> Attributes {
    let (from, to) = (neighbour(&peers[path.source], prefix), &peers[peer]);
    let form = Audience::of(&neighbour(to, prefix)).form();
    let (reflector, route) = reflector::facing(to, &path.route);
    let mut route = reflector.export(&route, &from, preference(path, &from, revision), form);
    let [is_from_drained, is_to_drained] =
        [path.source, peer].map(|it| revision.drained.contains(&it));
    (route.communities).extend(is_from_drained.then_some(GRACEFUL_SHUTDOWN));
    (route.communities).extend(revision.mark.into_iter().chain(to.mark));
    (route.communities).extend((is_to_drained && !is_from_drained).then_some(GRACEFUL_SHUTDOWN));
    route.local_pref = route.local_pref.map(|it| it * u32::from(!is_to_drained));
    route
}

/// What `peer` should hold of a prefix with this ranking.
fn expected(
    ranking: &[&Announcement],
    prefix: Prefix,
    peers: &[Profile],
    peer: usize,
    revision: &Revision,
) -> Vec<Attributes> {
    let chosen = ranking.iter().take(peers[peer].add_path.unwrap_or(1));
    (chosen.filter(|path| is_sent(peers, path, prefix, peer)))
        .map(|path| exported(path, prefix, peers, peer, revision))
        .collect()
}

#[derive(Default)]
pub(crate) struct Tables {
    /// Which prefix was last compared. A comparison begins there, as what was wrong mostly still is.
    position: Cell<usize>,
}

impl Tables {
    pub(crate) fn compare(
        &self,
        peers: &[Peer],
        unjudged: &[usize],
        prefixes: &[Prefix],
        revision: &Revision,
        ledger: &Ledger,
    ) -> Verdict {
        let profiles: Vec<Profile> = (peers.iter().enumerate())
            .map(|(number, peer)| revision.profile(number, peer.profile))
            .collect();
        for peer in peers.iter().filter(|it| !unjudged.contains(&it.number)) {
            super::own_routes::follow(peer, std::iter::once(revision))?;
        }
        let all = prefixes.iter().enumerate().cycle();
        for (position, &prefix) in all.skip(self.position.get()).take(prefixes.len()) {
            self.position.set(position);
            let counts = |path: &&Announcement| !path.is_rejected(&profiles[path.source], prefix);
            let versions = peers.iter().flat_map(|peer| paths_to(prefix, &peer.routes));
            let paths = versions.map(|(_, &version)| &ledger[version]);
            let paths = Vec::from_iter(paths.filter(counts));
            let rankings: [_; LOCATIONS] =
                std::array::from_fn(|at| ranking(&paths, prefix, &profiles, at, revision));
            for (number, peer) in (0..).zip(peers).filter(|it| !unjudged.contains(&it.0)) {
                let ranking = &rankings[profiles[number].location];
                let expected = expected(ranking, prefix, &profiles, number, revision);
                let held = Vec::from_iter(paths_to(prefix, &peer.table).map(|(_, held)| &**held));
                let is_held = |path: &Attributes| {
                    (held.iter()).any(|held| reflector::route(held).as_ref() == Some(path))
                };
                require!(
                    held.len() == expected.len() && expected.iter().all(is_held),
                    "P3",
                    "for {prefix}, p{number} holds {held:?} and not {expected:?}"
                );
            }
        }
        Ok(())
    }
}
