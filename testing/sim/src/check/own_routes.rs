//! The reflector's own routes follow the configurations in the log, in their order and without a gap (P2 to P4).

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use bgp::{Nlri, Prefix};

use super::{Verdict, require};
use crate::{
    peer::{Peer, paths_to},
    plan::Revision,
};

pub(crate) const COUNT: u8 = 4;
/// The first half of the community that tells which revision has added a route.
const EDITIONS: u32 = 64_997;
const NEXT_HOP: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 254);

fn prefix(number: u8) -> Prefix {
    Prefix::new([8, 0, number, 0].into(), 24).expect("a valid length")
}

pub(crate) fn number_of(route: Prefix) -> Option<u8> {
    (0..COUNT).find(|&number| prefix(number) == route)
}

/// A line of `[route]`.
pub(crate) fn entry(number: u8, edition: u32) -> String {
    let keys = format!("next_hop = '{NEXT_HOP}', communities = ['{EDITIONS}:{edition}']");
    format!("'{}' = {{ {keys} }}", prefix(number))
}

fn held(peer: &Peer, number: u8) -> Option<u32> {
    let (_, attributes) = paths_to(prefix(number), &peer.own_routes).next()?;
    let mut communities = attributes.communities.iter();
    communities.find_map(|it| (it >> 16 == EDITIONS).then_some(it & 0xffff))
}

/// Each is held as one of these revisions has it.
pub(super) fn follow<'a>(
    peer: &Peer,
    revisions: impl Iterator<Item = &'a Revision> + Clone,
) -> Verdict {
    for number in 0..COUNT {
        let (held, name) = (held(peer, number), peer.number);
        let is_due = |revision: &Revision| revision.own_routes.get(&number).copied() == held;
        require!(
            revisions.clone().any(is_due),
            "own routes",
            "p{name} holds {held:?} of number {number}"
        );
    }
    Ok(())
}

#[derive(Default)]
pub(crate) struct OwnRoutes {
    /// What peers have come to hold since the last check.
    reads: Vec<(usize, u8, Option<u32>)>,
    /// The first place in the log's revisions that explains what a peer last read.
    places: BTreeMap<(usize, u8), usize>,
}

impl OwnRoutes {
    /// The peer has just read an announcement or a withdrawal.
    pub(crate) fn read(&mut self, peer: &Peer, nlri: Nlri) {
        let number = number_of(nlri.prefix).expect("an own route");
        self.reads.push((peer.number, number, held(peer, number)));
    }

    pub(crate) fn check(&mut self, in_force: &[usize], revisions: &[Revision]) -> Verdict {
        for (peer, number, read) in self.reads.drain(..) {
            let place = self.places.entry((peer, number)).or_default();
            let explains = |&it: &usize| revisions[it].own_routes.get(&number).copied() == read;
            let later = in_force[*place..].iter().position(explains);
            require!(
                later.is_some(),
                "own routes",
                "p{peer} goes back to {read:?} of number {number}"
            );
            *place += later.unwrap_or(0);
        }
        Ok(())
    }
}
