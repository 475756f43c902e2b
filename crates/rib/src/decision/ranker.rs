//! Choosing more than one path: the best for each location (RFC 9107), and the next best (RFC 7911).
//!
//! A location's best path is the winner of the decision process with that location's IGP costs. Its second
//! is the winner once the first is taken away, and so on, but distinct next hops come first. A configuration that asks for neither has
//! no ranker, and its decisions are the stored ones, as they are.
//!
//! Memberships have a ranker of their own, which also chooses for each group that is sent them.

use std::{net::IpAddr, sync::Arc};

use bgp::Payload;
use config::{Config, LocationId};
use hashbrown::HashMap;

use super::{
    path_ids::{Likenesses, PathIds},
    paths::{Candidate, leaders},
    store::Store,
    turns::Turns,
};
use crate::{
    DecisionWriter, RoasAndCosts, Step,
    best::{self, Contender, Shortlist},
    export::MembershipRules,
    limits::{KNOWN_NEXT_HOPS, MANY_CONTENDERS},
    secret::SecretHash,
    selection::{Choice, Path, Pick, Picks, Ranking},
};

/// An export policy reads about so many bytes in the time that best-path selection takes over one path.
const BYTES_OF_ONE_EFFORT: usize = 8;

pub(super) struct Ranker {
    config: Arc<Config>,
    /// The greatest depth of any location.
    depth: usize,
    /// The costs of the next hops that have come up, from each location in turn.
    known_costs: HashMap<IpAddr, Box<[u32]>, SecretHash>,
    /// What those were taken from, besides the configuration.
    roas_and_costs: Arc<RoasAndCosts>,
    /// The paths that some location may choose, the greatest merit first, and their costs.
    field: Vec<Contender>,
    costs: Vec<u32>,
    left: Vec<Contender>,
    locations: Arc<[LocationId]>,
    /// Empty unless it ranks memberships.
    recipients: Vec<MembershipRules>,
    work: Work,
    last: Last,
    writer: DecisionWriter,
    /// The work done since it was last asked for, in units of one path in a plain best-path selection.
    effort: usize,
}

/// A location's last turn, its depth, and its ranking in the last decision.
type Cause = (usize, u8, Option<u16>);

/// Locations mostly agree, so all but the comparing of costs is done once for each distinct ranking.
#[derive(Default)]
struct Work {
    /// For each path of the field, the first with its next hop.
    exits: Vec<usize>,
    turns: Turns,
    order: Vec<usize>,
    shortlist: Shortlist,
    likenesses: Likenesses,
    /// The distinct ones, and which each location has.
    rankings: Vec<Ranking>,
    of_location: Vec<u16>,
    /// The ranking that follows from each cause so far.
    known: Vec<(Cause, u16)>,
}

/// All that the last ranked decision was made from. Neighbouring prefixes mostly have the same paths.
#[derive(Default)]
struct Last {
    /// The leading paths that it had, and those of the route in hand. The first is empty if it cannot be repeated.
    leaders: [Vec<u8>; 2],
    /// By [`Store::additions`]. The paths name their sets and sources by ids, which can be reused.
    additions: u64,
    /// The offset of its best path.
    best: usize,
    /// Those before it, and its own.
    ids: [Option<PathIds>; 2],
}

impl Ranker {
    /// None if every peer is to get the one best path.
    pub(super) fn new(config: &Arc<Config>, secret: u64) -> Option<Ranker> {
        Some(Ranker::with(config, secret, Vec::new()))
            .filter(|it| it.depth > 1 || it.locations.len() > 1)
    }

    /// None if no peer is sent other peers' memberships.
    pub(super) fn of_memberships(config: &Arc<Config>, secret: u64) -> Option<Ranker> {
        let rankings = config.membership_groups.keys();
        let recipients = Vec::from_iter(rankings.filter_map(|&it| MembershipRules::of(config, it)));
        (!recipients.is_empty()).then(|| Ranker::with(config, secret, recipients))
    }

    fn with(config: &Arc<Config>, secret: u64, recipients: Vec<MembershipRules>) -> Ranker {
        let depths = config.locations.iter().map(|location| location.depth);
        Ranker {
            config: Arc::clone(config),
            depth: depths.max().unwrap_or(1).into(),
            known_costs: HashMap::default(),
            roas_and_costs: Arc::default(),
            field: Vec::new(),
            costs: Vec::new(),
            left: Vec::new(),
            locations: config.locations.iter().map(|it| it.id).collect(),
            recipients,
            work: Work::default(),
            last: Last::default(),
            writer: DecisionWriter::new(secret),
            effort: 0,
        }
    }

    /// What must be kept of a decision for the next to go on with its path ids, if anything.
    pub(super) fn path_ids<P: Payload>(&self, choice: Choice<'_, P>) -> Option<PathIds> {
        (self.depth > 1).then(|| PathIds::read(choice, &self.locations, &self.config.locations))
    }

    /// Says which ROAs and costs the next route goes by.
    #[inline]
    pub(super) fn go_by(&mut self, roas_and_costs: &Arc<RoasAndCosts>, family: bgp::Family) {
        let version = roas_and_costs.for_family(family).version();
        if self.roas_and_costs.version() != version && self.config.learns_igp() {
            self.roas_and_costs = match version == roas_and_costs.version() {
                true => Arc::clone(roas_and_costs),
                false => Arc::default(),
            };
            self.known_costs.clear();
            self.last.leaders[0].clear();
        }
    }

    pub(super) fn depth(&self) -> usize {
        self.depth
    }

    /// Starts afresh after a bug.
    pub(super) fn renew(&mut self, bug: &guard::Bug) {
        bug.renew(&mut self.known_costs);
        bug.renew(&mut self.costs);
        bug.renew(&mut self.work);
        bug.renew(&mut self.last);
        for contenders in [&mut self.field, &mut self.left] {
            bug.renew(contenders);
        }
        self.writer.renew(bug);
    }

    pub(super) fn take_effort(&mut self) -> usize {
        std::mem::take(&mut self.effort) + std::mem::take(&mut self.work.turns.effort)
    }

    /// The decision for a route with these paths, at least one. With a depth above one, `ids` are
    /// those of its last decision, and it also returns those of this one.
    pub(super) fn choose<P: Payload>(
        &mut self,
        store: &Store,
        paths: &[Candidate<P>],
        ids: Option<&PathIds>,
    ) -> (Choice<'_, P>, Option<PathIds>) {
        let leaders = leaders(paths, self.depth);
        let [former, present] = &mut self.last.leaders;
        present.clear();
        leaders.iter().for_each(|path| path.write_identity(present));
        self.effort += leaders.len();
        let is_repeat = self.recipients.is_empty()
            && (&*present, store.additions()) == (&*former, self.last.additions)
            && ids == self.last.ids[0].as_ref();
        if !is_repeat {
            former.clear();
            let new_ids = self.rank(store, (paths, leaders), ids);
            self.last.leaders.swap(0, 1);
            self.last.additions = store.additions();
            self.last.ids = [ids.cloned(), new_ids];
        }
        let payload = paths[self.last.best].payload;
        (self.writer.last(payload), self.last.ids[1].clone())
    }

    /// Has the writer make a decision. Returns its ids, if the last had some.
    fn rank<P: Payload>(
        &mut self,
        store: &Store,
        (paths, leaders): (&[Candidate<P>], &[Candidate<P>]),
        ids: Option<&PathIds>,
    ) -> Option<PathIds> {
        self.gather(store, leaders);
        let path = |it: &Contender| (store.path(&paths[it.offset]), paths[it.offset].payload);
        // Any path of a membership may be chosen, also one outside the field.
        let needs_only_field = self.recipients.is_empty() || paths.len() == 1;
        if let ([only], None, true) = (&self.field[..], &ids, needs_only_field) {
            self.last.best = only.offset;
            self.writer.single(path(only).0);
            return None;
        }
        self.look_up_costs(store, paths);
        self.rank_all(|it| store.next_hop(&paths[it.offset]), path, ids);
        let Work {
            rankings,
            of_location,
            likenesses,
            ..
        } = &self.work;
        let new_ids = ids.map(|_| PathIds::of(&self.locations, of_location, rankings, likenesses));
        self.rank_for_recipients(store, paths);
        (self.writer).ranked(&self.work.rankings, |at| path(&self.field[at]));
        self.last.best = self.field[self.work.rankings[0].picks[0].path].offset;
        new_ids
    }

    /// Gives each the ranking of its location, unless it may not be sent the best path of that. It then gets the
    /// best of those that it may be sent, which joins the field.
    fn rank_for_recipients<P: Payload>(&mut self, store: &Store, paths: &[Candidate<P>]) {
        for rules in &self.recipients {
            let number = (self.locations.iter().position(|&it| it == rules.location))
                .expect("a group's location exists");
            let mut ranking = usize::from(self.work.of_location[number]);
            let mut is_admitted = |offset: usize| {
                guard::progress();
                let path = store.path(&paths[offset]);
                self.effort += rules.cost_of(&path) / BYTES_OF_ONE_EFFORT;
                rules.admit(&path)
            };
            self.left.clear();
            if !is_admitted(self.field[self.work.rankings[ranking].picks[0].path].offset) {
                for offset in (0..paths.len()).filter(|&it| is_admitted(it)) {
                    let mut path = store.contender(offset, &paths[offset]);
                    let next_hop = store.next_hop(&paths[offset]);
                    path.ties.igp_cost = self
                        .roas_and_costs
                        .cost(&self.config.locations[number], next_hop);
                    self.left.push(path);
                }
                best::eliminate(&mut self.left, |_, _| {});
            }
            if let Some(&best) = self.left.first() {
                let known = self.field.iter().position(|it| it.offset == best.offset);
                let path = known.unwrap_or(self.field.len());
                self.field.extend(known.is_none().then_some(best));
                ranking = (self.work.add(Picks::from_iter([Pick { id: 1, path }]))).into();
            }
            self.work.rankings[ranking].locations.push(rules.ranking);
        }
    }

    /// Collects the candidates into `field`, leaving out the paths that no location can choose.
    fn gather<P: Payload>(&mut self, store: &Store, paths: &[Candidate<P>]) {
        let field = &mut self.field;
        field.clear();
        field
            .extend((paths.iter().enumerate()).map(|(offset, path)| store.contender(offset, path)));
        // Each pick sorts its equals to compare MEDs, which is quick if they are in that order already.
        field.sort_unstable_by_key(|path| (path.merit, path.ties.neighbour_as, path.ties.med));
        let next_hops = field.iter().map(|it| store.next_hop(&paths[it.offset]));
        if let Some(last) = best::enough_exits(next_hops, self.depth).map(|at| field[at]) {
            field.retain(|path| path.merit <= last.merit);
        }
        self.effort += 3 * paths.len();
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
        if self.known_costs.len() * self.locations.len().div_ceil(256) > KNOWN_NEXT_HOPS {
            self.known_costs.clear();
        }
        self.costs.clear();
        self.effort += self.field.len() * self.locations.len() / 64;
        for contender in &self.field {
            guard::progress();
            let next_hop = store.next_hop(&paths[contender.offset]);
            let costs = self.known_costs.entry(next_hop).or_insert_with(|| {
                let (locations, reach) = (
                    self.config.locations.iter(),
                    self.roas_and_costs.reach(next_hop),
                );
                locations
                    .map(|location| reach.cost(location, next_hop))
                    .collect()
            });
            self.costs.extend_from_slice(costs);
        }
    }

    fn rank_all<'p, P: Payload>(
        &mut self,
        next_hop: impl Fn(&Contender) -> IpAddr,
        path: impl Fn(&Contender) -> (Path<'p>, P),
        ids: Option<&PathIds>,
    ) {
        let (field, work, locations) = (&self.field[..], &mut self.work, &self.config.locations);
        let is_crowded = self.depth > 1 && field.len() > MANY_CONTENDERS;
        let exit = |at: usize| next_hop(&field[at]).to_canonical();
        work.begin(field.len(), |at| match self.depth > 1 && !is_crowded {
            true => (0..at).find(|&other| exit(other) == exit(at)).unwrap_or(at),
            false => at,
        });
        for (number, location) in locations.iter().enumerate() {
            guard::progress();
            let cost = |at: usize| self.costs[at * locations.len() + number];
            let depth = usize::from(location.depth);
            let ids = ids.filter(|_| depth > 1);
            let before = ids.and_then(|it| it.ranking_of(number, location.id));
            if work.turns.is_full() {
                work.turns.clear();
                work.known.clear();
            }
            let turn = (!is_crowded).then(|| work.turns.take((field, &work.exits), depth, cost));
            let cause = turn.map(|turn| (turn, location.depth, before));
            let known = work.known.iter().find(|it| Some(it.0) == cause);
            let ranking = known.map(|it| it.1).unwrap_or_else(|| {
                work.shortlist.clear();
                let mut offer = |at| work.shortlist.offer(at, exit(at), depth);
                if let Some(turn) = turn {
                    work.order.extend(work.turns.picked(turn));
                    work.order.drain(..).rev().for_each(|at| _ = offer(at));
                } else {
                    self.left.clone_from(&self.field);
                    for (at, path) in self.left.iter_mut().enumerate() {
                        (path.offset, path.ties.igp_cost) = (at, cost(at));
                    }
                    self.effort += field.len();
                    best::in_turn(&self.left, |at| {
                        self.effort += 1;
                        offer(at)
                    });
                }
                let mut picks =
                    Picks::from_iter(work.shortlist.first(depth).map(|path| Pick { id: 1, path }));
                self.effort += 2 * picks.len() + work.rankings.len() / 8;
                if let Some(ids) = ids {
                    for &Pick { path: at, .. } in &picks {
                        work.likenesses
                            .note(at, || (path(&field[at]), field[at].path_id));
                    }
                    ids.number(before, &mut picks, &work.likenesses);
                }
                let ranking = work.add(picks);
                work.known.extend(cause.map(|it| (it, ranking)));
                ranking
            });
            work.rankings[usize::from(ranking)]
                .locations
                .push(location.id);
            work.of_location.push(ranking);
        }
    }
}

impl Work {
    fn begin(&mut self, paths: usize, exit: impl Fn(usize) -> usize) {
        self.exits.clear();
        self.exits.extend((0..paths).map(exit));
        self.turns.clear();
        self.likenesses.clear(paths);
        self.rankings.clear();
        self.of_location.clear();
        self.known.clear();
    }

    /// Returns the number of the ranking that has these.
    fn add(&mut self, picks: Picks) -> u16 {
        let known = self.rankings.iter().position(|it| it.picks == picks);
        known.unwrap_or_else(|| {
            let locations = Default::default();
            self.rankings.push(Ranking { locations, picks });
            self.rankings.len() - 1
        }) as u16
    }
}
