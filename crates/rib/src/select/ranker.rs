//! Choosing more than one path: the best for each location (RFC 9107), and the next best (RFC 7911).
//!
//! A location's best path is the winner of the decision process with that location's IGP costs. Its second
//! is the winner once the first is taken away, and so on, but distinct next hops come first. A configuration that asks for neither has
//! no ranker, and its decisions are the stored ones, as they are.

use std::{net::IpAddr, sync::Arc};

use bgp::Payload;
use config::Config;
use hashbrown::HashMap;

use super::{
    path_ids::PathIds,
    store::{Candidate, Store},
};
use crate::{
    DecisionWriter, Facts, Step,
    best::{self, Contender, Shortlist},
    decision::{Choice, Pick, Ranking},
    limits::{KNOWN_NEXT_HOPS, MANY_CONTENDERS},
    secret::SecretHash,
};

pub(super) struct Ranker {
    config: Arc<Config>,
    /// The greatest depth of any location.
    depth: usize,
    /// The costs of the next hops that have come up, from each location in turn.
    known_costs: HashMap<IpAddr, Box<[u32]>, SecretHash>,
    /// What those were taken from, besides the configuration.
    facts: Arc<Facts>,
    /// The paths that some location may choose, the greatest merit first, and their costs.
    field: Vec<Contender>,
    costs: Vec<u32>,
    left: Vec<Contender>,
    running: Vec<Contender>,
    shortlist: Shortlist,
    rankings: Vec<Ranking>,
    writer: DecisionWriter,
    /// The work done since it was last asked for, in units of one path in a plain best-path selection.
    effort: usize,
}

impl Ranker {
    /// None if every peer is to get the one best path.
    pub(super) fn new(config: &Arc<Config>, secret: u64) -> Option<Ranker> {
        let depth = config
            .locations
            .iter()
            .map(|location| location.depth)
            .max()?;
        let rankings = config.locations.iter().map(|location| Ranking {
            location: location.id,
            picks: Vec::new(),
        });
        (depth > 1 || config.locations.len() > 1).then(|| Ranker {
            config: Arc::clone(config),
            depth: depth.into(),
            known_costs: HashMap::default(),
            facts: Arc::default(),
            field: Vec::new(),
            costs: Vec::new(),
            left: Vec::new(),
            running: Vec::new(),
            shortlist: Shortlist::default(),
            rankings: rankings.collect(),
            writer: DecisionWriter::new(secret),
            effort: 0,
        })
    }

    /// What must be kept of a decision for the next to go on with its path ids, if anything.
    pub(super) fn path_ids<P: Payload>(&self, choice: Choice<'_, P>) -> Option<PathIds> {
        (self.depth > 1).then(|| PathIds::of(choice, &self.config.locations, &|_, _| None))
    }

    /// Says which facts the next route goes by.
    #[inline]
    pub(super) fn go_by(&mut self, facts: &Arc<Facts>) {
        if self.facts.version() != facts.version() && self.config.learns_igp() {
            self.facts = Arc::clone(facts);
            self.known_costs.clear();
        }
    }

    pub(super) fn depth(&self) -> usize {
        self.depth
    }

    /// Starts afresh after a bug.
    pub(super) fn renew(&mut self, bug: &guard::Bug) {
        bug.renew(&mut self.known_costs);
        bug.renew(&mut self.costs);
        bug.renew(&mut self.shortlist);
        for contenders in [&mut self.field, &mut self.left, &mut self.running] {
            bug.renew(contenders);
        }
        (self.rankings.iter_mut()).for_each(|ranking| bug.renew(&mut ranking.picks));
        self.writer.renew(bug);
    }

    pub(super) fn take_effort(&mut self) -> usize {
        std::mem::take(&mut self.effort)
    }

    /// The decision for a route with these paths, at least one. With a depth above one, `ids` are
    /// those of its last decision, and it also returns those of this one.
    pub(super) fn choose<P: Payload>(
        &mut self,
        store: &Store,
        paths: &[Candidate<P>],
        ids: Option<&PathIds>,
    ) -> (Choice<'_, P>, Option<PathIds>) {
        let path = |offset: usize| (store.path(&paths[offset]), paths[offset].payload);
        self.gather(store, paths);
        let Choice { decision, payload } = if let ([only], None) = (&self.field[..], &ids) {
            let (path, payload) = path(only.offset);
            Choice {
                decision: self.writer.single(path),
                payload,
            }
        } else {
            self.look_up_costs(store, paths);
            for number in 0..self.rankings.len() {
                self.rank(number, |offset| store.next_hop(&paths[offset]));
                if let (Some(ids), 2..) = (&ids, self.config.locations[number].depth) {
                    ids.number(&mut self.rankings[number], path, |offset| {
                        paths[offset].path_id
                    });
                }
            }
            self.writer.ranked(&self.rankings, path)
        };
        let received_as = |number: usize, id| {
            let pick = self.rankings[number]
                .picks
                .iter()
                .find(|pick| pick.id == id)?;
            Some(paths[pick.path].path_id)
        };
        let ids = ids.map(|_| {
            PathIds::of(
                Choice { decision, payload },
                &self.config.locations,
                &received_as,
            )
        });
        (Choice { decision, payload }, ids)
    }

    /// Collects the candidates into `field`, leaving out the paths that no location can choose.
    fn gather<P: Payload>(&mut self, store: &Store, paths: &[Candidate<P>]) {
        let field = &mut self.field;
        field.clear();
        field
            .extend((paths.iter().enumerate()).map(|(offset, path)| store.contender(offset, path)));
        // Each pick sorts its leaders to compare MEDs, which is quick if they are in that order already.
        field.sort_unstable_by_key(|path| (path.merit, path.ties.neighbour_as, path.ties.med));
        let next_hops = field.iter().map(|it| store.next_hop(&paths[it.offset]));
        if let Some(last) = best::enough_exits(next_hops, self.depth).map(|at| field[at]) {
            field.retain(|path| path.merit <= last.merit);
        }
        self.effort += 4 * paths.len();
        if self.depth == 1 {
            // The steps before the IGP cost are the same everywhere.
            self.left.clear();
            best::eliminate(field, |path, step| {
                self.left.extend((step >= Step::IgpCost).then_some(*path));
            });
            field.append(&mut self.left);
        }
    }

    fn look_up_costs<P: Payload>(&mut self, store: &Store, paths: &[Candidate<P>]) {
        if self.known_costs.len() > KNOWN_NEXT_HOPS {
            self.known_costs.clear();
        }
        self.costs.clear();
        for contender in &self.field {
            guard::progress();
            let next_hop = store.next_hop(&paths[contender.offset]);
            let costs = self.known_costs.entry(next_hop).or_insert_with(|| {
                let (locations, reach) = (self.config.locations.iter(), self.facts.reach(next_hop));
                locations
                    .map(|location| reach.cost(location, next_hop))
                    .collect()
            });
            self.costs.extend_from_slice(costs);
        }
    }

    /// Ranks the candidates for one location. Every path gets id 1, until `path_ids` numbers them.
    fn rank(&mut self, number: usize, next_hop: impl Fn(usize) -> IpAddr) {
        let locations = &self.config.locations;
        let costs = self.costs[number..].iter().step_by(locations.len());
        self.left.clone_from(&self.field);
        (self.left.iter_mut().zip(costs)).for_each(|(path, &cost)| path.ties.igp_cost = cost);
        let (shortlist, depth) = (&mut self.shortlist, usize::from(locations[number].depth));
        shortlist.clear();
        if depth > 1 && self.left.len() > MANY_CONTENDERS {
            guard::progress();
            self.effort += self.left.len();
            best::in_turn(&self.left, |path| {
                self.effort += 1;
                shortlist.offer(path, next_hop(path), depth)
            });
        } else {
            while let Some(first) = self.left.first() {
                guard::progress();
                let leaders = self.left.iter().take_while(|p| p.merit == first.merit);
                self.running.extend(leaders);
                self.effort += 2 + self.running.len();
                best::eliminate(&mut self.running, |_, _| {});
                let path = self.running.pop().expect("one path is left").offset;
                if !shortlist.offer(path, next_hop(path), depth) {
                    break;
                }
                self.left.retain(|other| other.offset != path);
            }
        }
        let picks = &mut self.rankings[number].picks;
        picks.clear();
        picks.extend(shortlist.first(depth).map(|path| Pick { id: 1, path }));
    }
}
