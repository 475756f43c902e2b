//! P3: every peer holds exactly what the reference speaker would have sent it.
//!
//! Nothing is kept here: it works from what the peers announce now, and the policy now in force.

use bgp::Prefix;
use reference::{Attributes, Audience, Barred, Rank};

use super::{Verdict, require};
use crate::{
    backbone,
    ledger::{Announcement, Ledger},
    peer::{Peer, paths_to},
    plan::{Profile, Revision},
    reflector::{self, REFLECTOR, neighbour},
};

/// Whether `peer` is sent a path, if that is among the chosen ones.
pub(super) fn is_sent(peers: &[Profile], path: &Announcement, prefix: Prefix, peer: usize) -> bool {
    let (from, to) = (&peers[path.source], &peers[peer]);
    path.source != peer
        && Audience::of(&neighbour(to, prefix))
            .takes(Barred::of(&path.route, &neighbour(from, prefix)))
        && !to.sieve.catches(prefix, &path.attributes)
        && crate::memberships::is_asked_for(to, prefix, &path.attributes)
        && !backbone::is_beyond(to, prefix, &path.route)
}

/// What `peer` should hold of a prefix that has these paths.
fn expected(
    paths: &[&Announcement],
    prefix: Prefix,
    peers: &[Profile],
    peer: usize,
    revision: &Revision,
) -> Vec<Attributes> {
    let to = &peers[peer];
    let ranked = paths.iter().map(|&path| {
        let from = neighbour(&peers[path.source], prefix);
        let preference = reference::local_pref(&path.route, &from, revision.external_preference);
        let cost = revision.cost(&peers[path.source], to.location);
        let rank = Rank::of(&path.route, &from, preference, cost);
        ((path, from, preference), rank)
    });
    let chosen = reference::ranking(ranked.collect(), |(path, ..)| path.route.next_hop)
        .take(to.add_path.unwrap_or(1));
    let form = Audience::of(&neighbour(to, prefix)).form();
    (chosen.filter(|(path, ..)| is_sent(peers, path, prefix, peer)))
        .map(|(path, from, preference)| {
            let mut route = REFLECTOR.export(&path.route, &from, preference, form);
            route
                .communities
                .extend(revision.mark.into_iter().chain(to.mark));
            route
        })
        .collect()
}

pub(crate) fn compare(
    peers: &[Peer],
    prefixes: &[Prefix],
    revision: &Revision,
    ledger: &Ledger,
) -> Verdict {
    let profiles: Vec<Profile> = (peers.iter().enumerate())
        .map(|(number, peer)| revision.profile(number, peer.profile))
        .collect();
    for &prefix in prefixes {
        let counts = |path: &&Announcement| {
            !REFLECTOR.rejects(&path.route, &neighbour(&profiles[path.source], prefix))
        };
        let versions = peers.iter().flat_map(|peer| paths_to(prefix, &peer.routes));
        let paths = Vec::from_iter(
            versions
                .map(|(_, &version)| &ledger[version])
                .filter(counts),
        );
        for (number, peer) in peers.iter().enumerate() {
            let expected = expected(&paths, prefix, &profiles, number, revision);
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
