//! The decision process: RFC 4271 section 9.1.2.2, with the additions of RFC 4456 section 9.
//!
//! Each step removes some of the candidates. Comparing paths in pairs would not
//! do, because MED is not a total order, and the winner would depend on the order of arrival. By
//! elimination it depends only on the set of paths, so any node that owns a shard chooses the same.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    net::{IpAddr, Ipv4Addr},
};

use guard::planted::{self, Site};
use smallvec::SmallVec;

pub(crate) use crate::merit::Merit;
use crate::{SessionId, Step};

/// What the later steps compare of a path's attributes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(Rust, packed)]
pub(crate) struct Ties {
    pub(crate) neighbour_as: u32,
    pub(crate) med: u32,
    pub(crate) external: bool,
    pub(crate) igp_cost: u32,
    /// ORIGINATOR_ID, or else the peer's router id.
    pub(crate) originator: Ipv4Addr,
    pub(crate) cluster_list_len: u16,
}

/// A candidate for best path.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Contender {
    pub(crate) merit: Merit,
    pub(crate) ties: Ties,
    pub(crate) peer: IpAddr,
    pub(crate) session: SessionId,
    pub(crate) path_id: u32,
    /// The path's offset in the caller's list.
    pub(crate) offset: usize,
}

/// Leaves only the best of `paths`, and tells `lost` of each of the others.
pub(crate) fn eliminate(paths: &mut Vec<Contender>, lost: impl FnMut(&Contender, Step)) {
    (paths.iter()).for_each(|path| planted::spring(Site::BestPath, &path.ties.med.to_be_bytes()));
    let steps = paths.first().map(|path| path.merit.leading_steps());
    let mut running = Running { paths, lost };
    running.keep_lowest(Step::Unreachable, |path| path.merit.is_unreachable());
    running.keep_lowest(Step::LongLivedStale, |path| path.merit.is_stale());
    running.keep_lowest(Step::InternalAs, |path| path.merit.has_internal_as());
    // Section 9.1.1: the degree of preference, and what the family compares before or after that.
    for (at, step) in steps.into_iter().flatten().enumerate() {
        running.keep_lowest(step, |path| path.merit.leading()[at]);
    }
    // a) The fewest AS numbers.
    running.keep_lowest(Step::AsPathLength, |path| path.merit.as_path_len);
    // b) The lowest origin.
    running.keep_lowest(Step::Origin, |path| path.merit.origin);
    // c) The lowest MED from each neighbouring AS.
    running.keep_lowest_med();
    // d) eBGP over iBGP.
    running.keep_lowest(Step::External, |path| !path.ties.external);
    // e) The lowest cost to the next hop.
    running.keep_lowest(Step::IgpCost, |path| path.ties.igp_cost);
    // f) The lowest BGP identifier, for which RFC 4456 puts ORIGINATOR_ID.
    running.keep_lowest(Step::RouterId, |path| path.ties.originator.to_bits());
    // RFC 4456: the shortest CLUSTER_LIST.
    running.keep_lowest(Step::ClusterList, |path| path.ties.cluster_list_len);
    // g) The lowest peer address.
    running.keep_lowest(Step::PeerAddress, |path| path.peer);
    // What is left is one peer's: by ADD-PATH, or from a session whose end is still on its way.
    running.keep_lowest(Step::PathId, |path| (path.path_id, Reverse(path.session)));
}

/// The offset of the path that [`eliminate`] would leave. It empties `paths`.
///
/// Among paths of one merit, the best by the last steps wins unless it loses by MED. That takes no sorting.
pub(crate) fn take_winner(paths: &mut Vec<Contender>) -> Option<usize> {
    (paths.iter()).for_each(|path| planted::spring(Site::BestPath, &path.ties.med.to_be_bytes()));
    let nearest = *paths.iter().min_by_key(|path| after_med(path))?;
    let Ties {
        neighbour_as, med, ..
    } = nearest.ties;
    let may_beat_it = |path: &Contender| {
        path.merit != nearest.merit || { path.ties.neighbour_as } == neighbour_as && {
            path.ties.med
        } < med
    };
    let mut winner = nearest.offset;
    if paths.iter().any(may_beat_it) {
        eliminate(paths, |_, _| {});
        winner = paths.first()?.offset;
    }
    paths.clear();
    Some(winner)
}

/// Chooses the paths that ADD-PATH sends, from those that it is offered in the order of the decision process.
///
/// A path is no backup for another with the same next hop, such as its copy from a second reflector.
/// So the best path by each next hop comes before all others.
#[derive(Default)]
pub(crate) struct Shortlist {
    exits: Exits,
    firsts: Vec<usize>,
    others: Vec<usize>,
}

impl Shortlist {
    pub(crate) fn clear(&mut self) {
        self.exits.0.clear();
        self.firsts.clear();
        self.others.clear();
    }

    /// Returns whether a later path could still be among the first `count`.
    pub(crate) fn offer(&mut self, offset: usize, next_hop: IpAddr, count: usize) -> bool {
        match self.exits.insert(next_hop) {
            true => self.firsts.push(offset),
            false => self.others.push(offset),
        }
        self.firsts.len() < count
    }

    /// The offsets, the best first.
    pub(crate) fn first(&self, count: usize) -> impl Iterator<Item = usize> {
        self.firsts.iter().chain(&self.others).copied().take(count)
    }
}

/// A few distinct next hops.
#[derive(Default)]
struct Exits(SmallVec<[IpAddr; 4]>);

impl Exits {
    fn insert(&mut self, next_hop: IpAddr) -> bool {
        let next_hop = next_hop.to_canonical();
        let is_new = !self.0.contains(&next_hop);
        self.0.extend(is_new.then_some(next_hop));
        is_new
    }
}

/// The position at which `next_hops` has had `count` distinct ones. No [`Shortlist`] takes a path that is
/// worse than all up to there.
pub(crate) fn enough_exits(
    mut next_hops: impl Iterator<Item = IpAddr>,
    count: usize,
) -> Option<usize> {
    let mut exits = Exits::default();
    next_hops.position(|next_hop| exits.insert(next_hop) && exits.0.len() == count)
}

/// The steps of [`eliminate`] that follow the MED. Lower is better.
#[inline]
pub(crate) fn after_med(path: &Contender) -> impl Ord + use<> {
    let ties = path.ties;
    let nearness = (!ties.external, ties.igp_cost, ties.originator.to_bits());
    let name = (path.peer, path.path_id, Reverse(path.session));
    (nearness, ties.cluster_list_len, name)
}

/// Tells `more` the offset of each path that [`eliminate`] would leave, if each were then taken away, until
/// that returns false. It reads the others only once. `paths` must be in the order of their merit,
/// neighbouring AS and MED.
pub(crate) fn in_turn(paths: &[Contender], mut more: impl FnMut(usize) -> bool) {
    for equals in paths.chunk_by(|a, b| a.merit == b.merit) {
        // For each AS: how many of its paths are running, and those that wait behind their MED.
        let by_as = equals.chunk_by(|a, b| a.ties.neighbour_as == b.ties.neighbour_as);
        let mut neighbours = Vec::from_iter(by_as.map(|it| (0, it)));
        let (mut running, mut vacant) = (BinaryHeap::new(), 0..neighbours.len());
        loop {
            for number in vacant {
                let (_, waiting) = neighbours[number];
                let lowest = waiting.partition_point(|it| it.ties.med == waiting[0].ties.med);
                let entry = |it: &Contender| Reverse((after_med(it), number, it.offset));
                running.extend(waiting[..lowest].iter().map(entry));
                neighbours[number] = (lowest, &waiting[lowest..]);
            }
            let Some(Reverse((_, number, offset))) = running.pop() else {
                break;
            };
            if !more(offset) {
                return;
            }
            neighbours[number].0 -= 1;
            vacant = number..number + usize::from(neighbours[number].0 == 0);
        }
    }
}

struct Running<'a, F> {
    paths: &'a mut Vec<Contender>,
    lost: F,
}

impl<F: FnMut(&Contender, Step)> Running<'_, F> {
    fn keep_lowest<K: Ord + Copy>(&mut self, step: Step, key: impl Fn(&Contender) -> K) {
        if self.paths.len() > 1 {
            let lowest = self.paths.iter().map(&key).min();
            self.keep(step, |path| Some(key(path)) == lowest);
        }
    }

    fn keep_lowest_med(&mut self) {
        self.paths
            .sort_unstable_by_key(|path| (path.ties.neighbour_as, path.ties.med));
        let mut lowest: Option<Ties> = None;
        self.keep(Step::Med, |path| {
            lowest.take_if(|lowest| { lowest.neighbour_as } != { path.ties.neighbour_as });
            lowest.get_or_insert(path.ties).med == path.ties.med
        });
    }

    fn keep(&mut self, step: Step, mut stays: impl FnMut(&Contender) -> bool) {
        self.paths.retain(|path| {
            let stays = stays(path);
            if !stays {
                (self.lost)(path, step);
            }
            stays
        });
    }
}

#[test]
fn the_first_few_are_those_that_elimination_leaves_in_turn() {
    use rand::{Rng, SeedableRng, rngs::StdRng};
    let rng = &mut StdRng::seed_from_u64(0);
    for _ in 0..3000 {
        let (len, count) = (rng.random_range(1..60), rng.random_range(1..40));
        let mut draw = |most: u8| rng.random_range(0..most);
        let mut paths = Vec::from_iter((0..len).map(|offset| Contender {
            merit: Merit::new(
                bgp::Family::Ipv4,
                (&Default::default(), Default::default()),
                draw(2).into(),
                0,
            ),
            ties: Ties {
                neighbour_as: draw(3).into(),
                med: draw(3).into(),
                external: draw(2) == 0,
                igp_cost: draw(2).into(),
                originator: [draw(2), 0, 0, draw(2)].into(),
                cluster_list_len: draw(2).into(),
            },
            peer: [10, 0, 0, draw(2)].into(),
            session: SessionId(offset as u64),
            path_id: draw(2).into(),
            offset,
        }));
        paths.sort_by_key(|it| (it.merit, it.ties.neighbour_as, it.ties.med));
        let mut picks = Vec::new();
        in_turn(&paths, |pick| {
            picks.push(pick);
            picks.len() < count
        });
        assert_eq!(picks.len(), count.min(len));
        for pick in picks {
            let mut running = paths.clone();
            eliminate(&mut running, |_, _| {});
            assert_eq!(running[0].offset, pick);
            let mut equals = paths.clone();
            equals.retain(|it| it.merit == running[0].merit);
            assert_eq!(
                [paths.clone(), equals].map(|mut it| take_winner(&mut it)),
                [Some(pick); 2]
            );
            paths.retain(|it| it.offset != pick);
        }
    }
}
