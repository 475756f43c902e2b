//! The ids under which a route's paths are sent (RFC 7911).
//!
//! A path keeps its id for as long as it is among the chosen, whatever its rank. A newcomer takes
//! the id of a path that has just left, so that one announcement replaces it, or else the lowest
//! that is free. Ids therefore stay small, which lets an exporter that does not know what a peer
//! holds withdraw all the others.
//!
//! A path is known by its attributes and, once those change, by the id under which its peer sent it.
//! A shard's new owner reads the ids from the last decision, which lacks the peer's. Until it has
//! decided the route once, it goes by the next hop instead.

use std::{hash::BuildHasher, net::IpAddr};

use bgp::{AttrView, Payload};
use config::{Location, LocationId, MOST_PATHS};
use foldhash::fast::FixedState;

use crate::{
    Path,
    decision::{Choice, Ranking},
};

const UNSET: u8 = 0;

/// Short hashes by which a path is recognised. A collision costs only a needless UPDATE.
#[derive(Clone, Copy)]
struct Likeness {
    source: u32,
    attrs: u32,
    name: Name,
}

/// What tells a path from its source's others when its attributes change.
#[derive(Clone, Copy, PartialEq)]
enum Name {
    ReceivedAs(u32),
    NextHop(u32),
}

impl Name {
    fn of_next_hop(path: &Path<'_>) -> Name {
        let next_hop = AttrView::new(path.attrs).ok().map(|it| it.next_hop());
        Name::NextHop(FixedState::default().hash_one(next_hop) as u32)
    }
}

impl Likeness {
    fn of<P: Payload>((path, payload): (Path<'_>, P), name: Name) -> Likeness {
        Likeness {
            source: FixedState::default().hash_one::<IpAddr>(path.source) as u32,
            attrs: FixedState::default().hash_one((path.attrs, payload)) as u32,
            name,
        }
    }
}

#[derive(Clone)]
struct Given {
    location: LocationId,
    id: u8,
    path: Likeness,
}

/// The ids in a decision, for the locations that are sent more than one path.
#[derive(Clone, Default)]
pub(super) struct PathIds(Box<[Given]>);

impl PathIds {
    /// `received_as` says which of its peer's ids a path has, by the number of a location and its id there.
    pub(super) fn of<P: Payload>(
        choice: Choice<'_, P>,
        locations: &[Location],
        received_as: &impl Fn(usize, u8) -> Option<u32>,
    ) -> PathIds {
        let deep = (locations.iter().enumerate()).filter(|(_, location)| location.depth > 1);
        let given = deep.flat_map(|(number, location)| {
            let ranking = choice.ranking(location.id);
            let usable = ranking.filter(|(id, ..)| (1..=location.depth).contains(id));
            usable.map(move |(id, path, payload)| {
                let name = received_as(number, id)
                    .map_or_else(|| Name::of_next_hop(&path), Name::ReceivedAs);
                Given {
                    location: location.id,
                    id,
                    path: Likeness::of((path, payload), name),
                }
            })
        });
        PathIds(given.collect())
    }

    /// Moves paths from one id to another. A path that is in the way gets the id that is left.
    pub(super) fn renumber(&mut self, moves: &[(LocationId, [u8; 2])]) {
        let before = self.clone();
        for &(location, [from, to]) in moves
            .iter()
            .filter(|it| (1..=MOST_PATHS).contains(&it.1[1]))
        {
            let find = |ids: &PathIds, id| {
                ids.0
                    .iter()
                    .position(|it| (it.location, it.id) == (location, id))
            };
            if let Some(moved) = find(&before, from) {
                if let Some(other) = find(self, to) {
                    self.0[other].id = self.0[moved].id;
                }
                self.0[moved].id = to;
            }
        }
    }

    /// Gives ids to the paths of a new ranking. None is higher than its location's depth.
    pub(super) fn number<'p, P: Payload>(
        &self,
        ranking: &mut Ranking,
        path: impl Fn(usize) -> (Path<'p>, P),
        received_as: impl Fn(usize) -> u32,
    ) {
        let mut each = self.0.chunk_by(|a, b| a.location == b.location);
        let own = each.find(|it| it[0].location == ranking.location);
        let before = || own.unwrap_or_default().iter();
        let by_next_hop = before().any(|given| matches!(given.path.name, Name::NextHop(_)));
        let mut likenesses = [None; MOST_PATHS as usize];
        for (pick, likeness) in ranking.picks.iter_mut().zip(&mut likenesses) {
            let name = match by_next_hop {
                true => Name::of_next_hop(&path(pick.path).0),
                false => Name::ReceivedAs(received_as(pick.path)),
            };
            (pick.id, *likeness) = (UNSET, Some(Likeness::of(path(pick.path), name)));
        }
        // Attributes come first, as a peer that restarts may send the same paths under other ids.
        let claims: [fn(Likeness, Likeness) -> bool; 5] = [
            |old, new| (old.source, old.attrs, old.name) == (new.source, new.attrs, new.name),
            |old, new| (old.source, old.attrs) == (new.source, new.attrs),
            |old, new| (old.source, old.name) == (new.source, new.name),
            |old, new| old.source == new.source,
            |_, _| true,
        ];
        // Bit zero stands for no id.
        let mut taken = 1_u128;
        for may_claim in claims {
            for (pick, &new) in ranking.picks.iter_mut().zip(likenesses.iter().flatten()) {
                let free = |given: &&Given| taken >> given.id & 1 == 0;
                if pick.id == UNSET
                    && let Some(old) = before().filter(free).find(|old| may_claim(old.path, new))
                {
                    pick.id = old.id;
                    taken |= 1 << pick.id;
                }
            }
        }
        for pick in ranking.picks.iter_mut().filter(|pick| pick.id == UNSET) {
            pick.id = taken.trailing_ones() as u8;
            taken |= 1 << pick.id;
        }
    }
}
