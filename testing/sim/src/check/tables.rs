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

/// A path with its source and the preference that import gives it.
type Imported<'a> = (&'a Announcement, Neighbour, u32);

/// The best paths first, as many as any peer at `location` is sent.
fn ranking<'a>(
    paths: &[&'a Announcement],
    prefix: Prefix,
    peers: &[Profile],
    location: usize,
    revision: &Revision,
) -> Vec<Imported<'a>> {
    let local = peers.iter().filter(|it| it.location == location);
    let Some(most) = local.map(|it| it.add_path.unwrap_or(1)).max() else {
        return Vec::new();
    };
    let ranked = paths.iter().map(|&path| {
        let from = neighbour(&peers[path.source], prefix);
        let preference = reference::local_pref(&path.route, &from, revision.external_preference);
        let cost = revision.cost(&peers[path.source], location);
        let rank = Rank::of(&path.route, &from, preference, cost);
        ((path, from, preference), rank)
    });
    (reference::ranking(ranked.collect(), |(path, ..)| path.route.next_hop))
        .take(most)
        .collect()
}

/// What `peer` should hold of a prefix with this ranking.
fn expected(
    ranking: &[Imported],
    prefix: Prefix,
    peers: &[Profile],
    peer: usize,
    revision: &Revision,
) -> Vec<Attributes> {
    let to = &peers[peer];
    let chosen = ranking.iter().take(to.add_path.unwrap_or(1));
    let form = Audience::of(&neighbour(to, prefix)).form();
    (chosen.filter(|(path, ..)| is_sent(peers, path, prefix, peer)))
        .map(|(path, from, preference)| {
            let (reflector, route) = reflector::facing(to, &path.route);
            let mut route = reflector.export(&route, from, *preference, form);
            route
                .communities
                .extend(revision.mark.into_iter().chain(to.mark));
            route
        })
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
