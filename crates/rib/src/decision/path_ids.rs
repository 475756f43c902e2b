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

use std::{hash::BuildHasher, net::IpAddr, sync::Arc};

use bgp::{AttrView, Payload};
use config::{Location, LocationId, MOST_PATHS};
use foldhash::fast::FixedState;
use smallvec::SmallVec;

use crate::{
    Path,
    selection::{Choice, Pick, Ranking},
};

const UNSET: u8 = 0;

/// Short hashes by which a path is recognised. A collision costs only a needless UPDATE.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Likeness {
    source: u32,
    attrs: u32,
    name: Name,
}

/// What tells a path from its source's others when its attributes change.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Name {
    ReceivedAs(u32),
    NextHop(u32),
}

impl Likeness {
    fn by_next_hop<P: Payload>((path, payload): (Path<'_>, P)) -> Likeness {
        let next_hop = AttrView::new(path.attrs).ok().map(|it| it.next_hop());
        Likeness {
            source: FixedState::default().hash_one::<IpAddr>(path.source) as u32,
            attrs: FixedState::default().hash_one((path.attrs, payload)) as u32,
            name: Name::NextHop(FixedState::default().hash_one(next_hop) as u32),
        }
    }
}

/// Those of the paths that are picked for one route, each with the id under which its peer sent it.
#[derive(Default)]
pub(super) struct Likenesses(Vec<Option<(Likeness, u32)>>);

impl Likenesses {
    pub(super) fn clear(&mut self, paths: usize) {
        self.0.clear();
        self.0.resize(paths, None);
    }

    pub(super) fn note<'p, P: Payload>(
        &mut self,
        at: usize,
        path: impl FnOnce() -> ((Path<'p>, P), u32),
    ) {
        self.0[at].get_or_insert_with(|| {
            let (path, received_as) = path();
            (Likeness::by_next_hop(path), received_as)
        });
    }

    fn of(&self, pick: Pick, by_next_hop: bool) -> Likeness {
        let (likeness, id) = self.0[pick.path].expect("each pick has been noted");
        let name = if by_next_hop {
            likeness.name
        } else {
            Name::ReceivedAs(id)
        };
        Likeness { name, ..likeness }
    }
}

#[derive(PartialEq, Eq)]
struct Given {
    ranking: u16,
    id: u8,
    path: Likeness,
}

/// The ids in a decision. Neighbouring routes with the same decision share them.
#[derive(Clone, Default, PartialEq)]
pub(super) struct PathIds(Option<Arc<Rankings>>);

#[derive(PartialEq, Eq)]
struct Rankings {
    locations: Arc<[LocationId]>,
    /// Where each run of those ends, and the number of its ranking. So this is small if the decision is.
    runs: SmallVec<[(u16, u16); 4]>,
    /// In the order of those numbers.
    given: SmallVec<[Given; 2]>,
}

impl PathIds {
    pub(super) fn of(
        locations: &Arc<[LocationId]>,
        of_location: &[u16],
        rankings: &[Ranking],
        likenesses: &Likenesses,
    ) -> PathIds {
        let mut given = SmallVec::with_capacity(rankings.iter().map(|it| it.picks.len()).sum());
        for (ranking, Ranking { picks, .. }) in (0..).zip(rankings) {
            // The paths of locations that take only one are not noted.
            for &pick in picks.iter().filter(|it| likenesses.0[it.path].is_some()) {
                let (id, path) = (pick.id, likenesses.of(pick, false));
                given.push(Given { ranking, id, path });
            }
        }
        PathIds::new(locations, of_location, given)
    }

    /// Those in a decision of another owner. `ids` are those of the `locations`.
    pub(super) fn read<P: Payload>(
        choice: Choice<'_, P>,
        ids: &Arc<[LocationId]>,
        locations: &[Location],
    ) -> PathIds {
        let (mut known, mut given) = (SmallVec::<[_; 16]>::new(), SmallVec::new());
        let of_location = SmallVec::<[_; 64]>::from_iter(locations.iter().map(|location| {
            let list = (choice.decision.list_of(location.id), location.depth);
            known.iter().position(|it| *it == list).unwrap_or_else(|| {
                let (ranking, paths) = (known.len() as u16, choice.ranking(location.id));
                for (id, path, payload) in paths.filter(|it| (1..=location.depth).contains(&it.0)) {
                    let path = Likeness::by_next_hop((path, payload));
                    given.push(Given { ranking, id, path });
                }
                known.push(list);
                ranking.into()
            }) as u16
        }));
        PathIds::new(ids, &of_location, given)
    }

    fn new(
        locations: &Arc<[LocationId]>,
        of_location: &[u16],
        given: SmallVec<[Given; 2]>,
    ) -> PathIds {
        let (locations, mut end) = (Arc::clone(locations), 0);
        let runs = SmallVec::from_iter(of_location.chunk_by(u16::eq).map(|run| {
            end += run.len() as u16;
            (end, run[0])
        }));
        PathIds(Some(Arc::new(Rankings {
            locations,
            runs,
            given,
        })))
    }

    #[inline]
    pub(super) fn prefetch(&self) {
        self.0.as_deref().inspect(|&it| crate::warm::prefetch(it));
    }

    /// Which ranking a location had. Unless the configuration has changed, it was the one of this `number`.
    #[inline]
    pub(super) fn ranking_of(&self, number: usize, location: LocationId) -> Option<u16> {
        let Rankings {
            locations, runs, ..
        } = self.0.as_deref()?;
        let at = Some(number).filter(|&it| locations.get(it) == Some(&location));
        let at = at.or_else(|| locations.iter().position(|&it| it == location))?;
        Some(runs[runs.partition_point(|it| usize::from(it.0) <= at)].1)
    }

    fn given_in(&self, ranking: Option<u16>) -> &[Given] {
        let given = self.0.as_ref().map_or(&[][..], |it| &it.given);
        let rest = &given[given.partition_point(|it| Some(it.ranking) < ranking)..];
        &rest[..rest.partition_point(|it| Some(it.ranking) == ranking)]
    }

    /// Moves paths from one id to another. A path that is in the way gets the id that is left.
    pub(super) fn renumber(&mut self, moves: &[(LocationId, [u8; 2])]) {
        let Some(old) = &self.0 else { return };
        let mut given = SmallVec::<[Given; 2]>::new();
        for (ranking, &location) in (0_u16..).zip(old.locations.iter()) {
            let (before, first) = (
                self.given_in(self.ranking_of(ranking.into(), location)),
                given.len(),
            );
            given.extend(before.iter().map(|it| Given { ranking, ..*it }));
            let own = &mut given[first..];
            let is_meant =
                |it: &&(_, [u8; 2])| it.0 == location && (1..=MOST_PATHS).contains(&it.1[1]);
            for &(_, [from, to]) in moves.iter().filter(is_meant) {
                if let Some(moved) = before.iter().position(|it| it.id == from) {
                    if let Some(other) = own.iter().position(|it| it.id == to) {
                        own[other].id = own[moved].id;
                    }
                    own[moved].id = to;
                }
            }
        }
        *self = PathIds::new(
            &old.locations,
            &Vec::from_iter(0..old.locations.len() as u16),
            given,
        );
    }

    /// Gives ids to the paths that follow one of its rankings. None is higher than their location's depth.
    pub(super) fn number(&self, ranking: Option<u16>, picks: &mut [Pick], likenesses: &Likenesses) {
        let own = self.given_in(ranking);
        let before = || own.iter();
        let by_next_hop = before().any(|given| matches!(given.path.name, Name::NextHop(_)));
        picks.iter_mut().for_each(|pick| pick.id = UNSET);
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
            for pick in picks.iter_mut().filter(|pick| pick.id == UNSET) {
                let new = likenesses.of(*pick, by_next_hop);
                let free = |given: &&Given| taken >> given.id & 1 == 0;
                if let Some(old) = before().filter(free).find(|old| may_claim(old.path, new)) {
                    pick.id = old.id;
                    taken |= 1 << pick.id;
                }
            }
        }
        for pick in picks.iter_mut().filter(|pick| pick.id == UNSET) {
            pick.id = taken.trailing_ones() as u8;
            taken |= 1 << pick.id;
        }
    }
}
