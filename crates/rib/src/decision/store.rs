//! What the paths of all shards and families share: their sources, and their imported attribute sets.
//!
//! A path holds the values of the first steps of the decision process itself. Those settle
//! most choices, which then read one set: the winner's.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
    hash::BuildHasher,
    net::IpAddr,
};

use bgp::{ByFamily, Family, Payload};
use guard::Suspects;
use hashbrown::{HashMap, hash_map::Entry};

use super::import_rules::RulesByVersion;
use super::paths::{Candidate, NextHopTag, Paths, SourceId, Tally, leaders};
use super::sweeps::Sweeps;
use crate::{
    Decision, Path, PolicyVersion, RefreshEpoch, RoasAndCosts, SHARDS, SessionId, ShardId, Source,
    StaleBelow, Weight,
    best::{self, Contender, Merit, Ties},
    family::TableFormat,
    import::{Buffers, Imported},
    loc_rib::Bucket,
    merit::ShortMerit,
    pool::{Pool, PoolId},
    secret::SecretHash,
    selection::Choice,
};

/// An imported attribute set, kept alive until it is given to [`Store::release_set`].
pub(super) struct Set {
    id: PoolId,
    merit: ShortMerit,
    next_hop: NextHopTag,
    /// Its paths are only kept, in case the ROAs change.
    pub(super) is_dormant: bool,
}

/// What is kept with a set's bytes.
#[derive(Clone, PartialEq)]
pub(super) struct About {
    /// None if the set is as it was received.
    ties: Option<Ties>,
    age: Age,
    /// The set that import made it from, if ROAs can change that. Each of its users holds that one too.
    received: Option<PoolId>,
    /// Only if its paths hold a part of it.
    merit: Option<Box<Merit>>,
}

// Each is then one cache line.
const _: () = assert!(Pool::<About>::ITEM_BYTES == 64);

/// When a set's paths were announced. A family's End-of-RIB or EoRR ends those of earlier epochs.
#[derive(Clone, Copy, PartialEq)]
#[repr(Rust, packed)]
pub(super) struct Age {
    pub(super) family: Family,
    pub(super) epoch: RefreshEpoch,
}

struct Known {
    source: Source,
    /// The newest version when it was added.
    since: PolicyVersion,
    ended: bool,
    /// Its paths of earlier epochs have ended, although it goes on.
    dead_below: StaleBelow,
    has_dead: bool,
    /// If a change has ended it, the version that the change began. Shards of earlier ones keep its paths.
    gone_in: PolicyVersion,
    /// The versions whose shards leave its routes out. That never changes: a shard that had some of its
    /// paths, and then missed their changes, would keep or end the wrong ones.
    left_out_by: Vec<PolicyVersion>,
    paths: usize,
    /// How many paths it has added or replaced since that was last asked.
    announced: usize,
    /// What the keys of its paths take on the heap.
    key_bytes: usize,
    /// For each family, a bit for each shard in which it has had a path.
    shards: ByFamily<[u64; SHARDS / 64]>,
}

impl Known {
    /// Whether some of its paths may have ended.
    #[inline]
    fn is_ending_paths(&self) -> bool {
        match self.ended {
            true => self.paths > 0,
            false => self.has_dead,
        }
    }
}

#[derive(Default)]
pub(super) struct Store {
    sources: Vec<Known>,
    free: Vec<SourceId>,
    /// Some outdated shard may keep the paths of a session that a change has ended.
    pub(super) has_kept: bool,
    by_session: BTreeMap<SessionId, SourceId>,
    /// Each set as the decision that it would make.
    sets: Pool<About>,
    /// What the sets of each peer take. A set names its peer, so no two peers share one.
    charges: HashMap<IpAddr, Weight, SecretHash>,
    /// How many sources are [`Known::is_ending_paths`].
    ending_sources: usize,
    /// How many sources have ever been added.
    added_sources: u64,
    /// How many paths there are, with those of sources that have ended.
    pub(super) all_paths: usize,
    /// How many paths changes have had to search, since that was last charged.
    pub(super) searched: usize,
    /// The peers that have too many paths to some route.
    pub(super) crowding: BTreeSet<IpAddr>,
    pub(super) contenders: Vec<Contender>,
    pub(super) suspects: Suspects,
    pub(super) sweeps: Sweeps,
}

/// What a path with its route's entry takes beyond a unicast one, which is what every path is charged.
const fn extra_bytes<F: TableFormat>() -> usize {
    size_of::<F::Key>().saturating_sub(24) + 2 * size_of::<F::Payload>()
}

fn shards_in(bits: [u64; SHARDS / 64]) -> Vec<ShardId> {
    let is_set = |shard: &ShardId| bits[shard.index() / 64] >> (shard.index() % 64) & 1 == 1;
    match bits == [0; SHARDS / 64] {
        true => Vec::new(),
        false => ShardId::all().filter(is_set).collect(),
    }
}

impl Store {
    pub(super) fn add_source(&mut self, source: Source, rules: &RulesByVersion) {
        if self.by_session.contains_key(&source.session) {
            return;
        }
        let id = self.free.pop().unwrap_or(SourceId::at(self.sources.len()));
        self.by_session.insert(source.session, id);
        self.added_sources += 1;
        let is_kept = |it: &Known| {
            it.gone_in > PolicyVersion::default()
                && it.paths > 0
                && it.source.address == source.address
        };
        // Outdated shards may keep the paths of its peer's last session.
        let follows_a_kept_one = self.has_kept && self.sources.iter().any(is_kept);
        let others = (rules.older().iter())
            .filter(|it| follows_a_kept_one || !rules.treats_alike(it, &source));
        let known = Known {
            left_out_by: others.map(|it| it.id).collect(),
            gone_in: PolicyVersion::default(),
            source,
            since: rules.newest.id,
            ended: false,
            dead_below: StaleBelow::default(),
            has_dead: false,
            paths: 0,
            announced: 0,
            key_bytes: 0,
            shards: Default::default(),
        };
        match self.sources.get_mut(id.index()) {
            Some(vacant) => *vacant = known,
            None => self.sources.push(known),
        }
    }

    /// Ends a source, and returns the shards of each family that may hold paths of it.
    pub(super) fn end_source(&mut self, session: SessionId) -> ByFamily<Vec<ShardId>> {
        let Some(id) = self.by_session.remove(&session) else {
            return Default::default();
        };
        let known = &mut self.sources[id.index()];
        self.ending_sources -= usize::from(known.is_ending_paths());
        known.ended = true;
        self.ending_sources += usize::from(known.is_ending_paths());
        if known.paths == 0 {
            self.free.push(id);
            return Default::default();
        }
        ByFamily::from_fn(|family| shards_in(known.shards[family]))
    }

    /// Ends a source's paths that are older than `age`, and returns the shards that may hold some.
    pub(super) fn end_stale(&mut self, id: SourceId, age: Age) -> Vec<ShardId> {
        let (known, at) = (&mut self.sources[id.index()], age.family);
        if known.dead_below[at] >= { age.epoch } {
            return Vec::new();
        }
        self.ending_sources += usize::from(!known.has_dead);
        (known.dead_below[at], known.has_dead) = (age.epoch, true);
        shards_in(known.shards[at])
    }

    #[inline]
    pub(super) fn is_dead(&self, id: SourceId, age: Age) -> bool {
        self.sources[id.index()].dead_below[age.family] > { age.epoch }
    }

    /// Says of a session that is about to be ended that this holds only from `version` on.
    pub(super) fn keep_before(&mut self, id: SourceId, version: PolicyVersion) {
        (self.sources[id.index()].gone_in, self.has_kept) = (version, true);
    }

    /// The sessions that go on, and began before `version`. Intake has held the others' routes against that.
    pub(super) fn sources_before(&self, version: PolicyVersion) -> impl Iterator<Item = &Source> {
        let earlier = (self.by_session.values()).filter(move |&&id| self.since(id) < version);
        earlier.map(|&id| self.source(id))
    }

    pub(super) fn is_left_out_by(&self, id: SourceId, version: PolicyVersion) -> bool {
        self.sources[id.index()].left_out_by.contains(&version)
    }

    /// Whether a session has ended for the shards of `version`.
    #[inline]
    pub(super) fn is_gone(&self, id: SourceId, version: PolicyVersion) -> bool {
        let known = &self.sources[id.index()];
        known.ended && known.gone_in <= version
    }

    pub(super) fn find_source(&self, session: SessionId) -> Option<SourceId> {
        self.by_session.get(&session).copied()
    }

    pub(super) fn source(&self, id: SourceId) -> &Source {
        &self.sources[id.index()].source
    }

    fn since(&self, id: SourceId) -> PolicyVersion {
        self.sources[id.index()].since
    }

    #[inline]
    pub(super) fn has_ended(&self, id: SourceId) -> bool {
        self.sources[id.index()].ended
    }

    pub(super) fn hold_set(
        &mut self,
        imported: Imported<'_>,
        age: Age,
        received: Option<&Set>,
    ) -> Set {
        let about = About {
            ties: Some(imported.ties),
            age,
            received: received.map(|it| it.id),
            merit: None,
        };
        let next_hop = NextHopTag::of(imported.next_hop);
        self.hold_weighed(imported.decision, about, (imported.merit, next_hop))
    }

    #[inline]
    fn hold_weighed(
        &mut self,
        decision: Decision<'_>,
        mut about: About,
        (whole, next_hop): (Merit, NextHopTag),
    ) -> Set {
        let merit = whole.short();
        about.merit = merit.is_cut().then(|| Box::new(whole));
        Set {
            id: self.intern(decision, about),
            merit,
            next_hop,
            is_dormant: false,
        }
    }

    /// The set of a path that import has refused, and what it makes others from.
    pub(super) fn hold_received(&mut self, received: Decision<'_>, age: Age) -> Set {
        let about = About {
            ties: None,
            age,
            received: None,
            merit: None,
        };
        Set {
            id: self.intern(received, about),
            merit: Merit::NONE.short(),
            next_hop: NextHopTag::default(),
            is_dormant: true,
        }
    }

    /// A path's attributes as they were received, if ROAs can change what becomes of them.
    #[inline]
    pub(super) fn received<P>(&self, path: &Candidate<P>) -> Option<(PoolId, &[u8])> {
        let about = self.sets.extra(path.set);
        let id = about
            .received
            .or(about.ties.is_none().then_some(path.set))?;
        Some((
            id,
            Decision::from_bytes(self.sets.bytes(id))
                .ok()?
                .best()?
                .attrs,
        ))
    }

    /// The bucket that a route would get with this path. Its other paths mostly give the same.
    pub(super) fn bucket<F: TableFormat>(
        &self,
        key: &F::Key,
        path: &Candidate<F::Payload>,
    ) -> Bucket {
        let decision = Decision::from_bytes(self.sets.bytes(path.set));
        decision.map_or(Bucket::URGENT, |it| Bucket::of(F::family(key), it))
    }

    pub(super) fn age<P>(&self, path: &Candidate<P>) -> Age {
        self.sets.extra(path.set).age
    }

    pub(super) fn has_set<P>(&self, path: &Candidate<P>, set: &Set) -> bool {
        path.set == set.id
    }

    /// That of a path, to keep it dormant with.
    pub(super) fn set_of<P>(&mut self, path: &Candidate<P>) -> Set {
        self.share_set(&Set {
            id: path.set,
            merit: path.merit,
            next_hop: path.next_hop,
            is_dormant: true,
        })
    }

    /// That of a path, with what `roas_and_costs` say of its next hop.
    pub(super) fn reprice<P: Payload>(
        &mut self,
        path: &Candidate<P>,
        config: &config::Config,
        roas_and_costs: &RoasAndCosts,
        buffers: &mut Buffers,
    ) -> Set {
        let (mut about, next_hop) = (self.sets.extra(path.set).clone(), self.next_hop(path));
        let (Some(ties), family) = (&mut about.ties, about.age.family) else {
            return self.set_of(path);
        };
        let reach = roas_and_costs.for_family(family).reach(next_hop);
        ties.igp_cost = reach.cost(&config.locations[0], next_hop);
        let merit = buffers.merit_at((self.path(path).attrs, self.merit(path)), ties.igp_cost);
        let bytes = self.sets.bytes(path.set).to_vec();
        let decision = Decision::from_bytes(&bytes).expect("the pool holds only decisions");
        let merit = merit.if_unreachable(reach.is_unreachable(config, family, next_hop));
        self.hold_weighed(decision, about, (merit, path.next_hop))
    }

    pub(super) fn share_set(&mut self, set: &Set) -> Set {
        self.share(set.id);
        Set { ..*set }
    }

    #[inline]
    fn share(&mut self, id: PoolId) {
        self.sets.share(id);
        if let Some(received) = self.sets.extra(id).received {
            self.sets.share(received);
        }
    }

    fn intern(&mut self, decision: Decision<'_>, about: About) -> PoolId {
        // Policy can make one set of any number that were received.
        let variant = about.received.map_or(about.age.epoch, |received| {
            self.sets.share(received);
            SecretHash.hash_one(received)
        });
        let id = (self.sets).intern(decision.hash(), decision.bytes(), about, variant);
        if let Some((weight, path)) = self.sets.weight_if_unshared(id).zip(decision.best()) {
            *self.charges.entry(path.source).or_default() += weight;
        }
        id
    }

    pub(super) fn release_set(&mut self, set: Set) {
        if let Some(received) = self.sets.extra(set.id).received {
            self.inherit(received, Some(set.id));
        }
        self.inherit(set.id, None);
        self.release(set.id);
    }

    #[inline]
    fn inherit(&mut self, heir: PoolId, beside: Option<PoolId>) {
        if let Some(freed) = self.sets.inherit(heir, beside) {
            self.refund(heir, freed);
        }
    }

    #[inline]
    fn release(&mut self, id: PoolId) {
        let received = self.sets.extra(id).received;
        self.release_one(id);
        received.into_iter().for_each(|it| self.release_one(it));
    }

    #[inline]
    fn release_one(&mut self, id: PoolId) {
        if let Some(weight) = self.sets.weight_if_unshared(id) {
            self.refund(id, weight);
        }
        self.sets.release(id);
    }

    /// Takes `weight` off the charge of the peer that a set names.
    #[inline]
    fn refund(&mut self, id: PoolId, weight: Weight) {
        if let Ok(Some(path)) = Decision::from_bytes(self.sets.bytes(id)).map(Decision::best)
            && let Entry::Occupied(mut charge) = self.charges.entry(path.source)
        {
            *charge.get_mut() -= weight;
            if charge.get().bytes == 0 {
                charge.remove();
            }
        }
    }

    /// Makes a path, which must in the end be given to [`Store::drop_path`].
    #[inline]
    pub(super) fn new_path<F: TableFormat>(
        &mut self,
        source: SourceId,
        route: &bgp::Route<F>,
        set: &Set,
        shard: ShardId,
    ) -> Candidate<F::Payload> {
        let known = &mut self.sources[source.index()];
        known.paths += 1;
        self.all_paths += 1;
        known.key_bytes += F::heap_bytes(&route.key) + extra_bytes::<F>();
        known.shards[F::family(&route.key)][shard.index() / 64] |= 1 << (shard.index() % 64);
        self.share(set.id);
        Candidate {
            source,
            path_id: route.path_id,
            payload: route.payload,
            set: set.id,
            merit: set.merit,
            next_hop: set.next_hop,
        }
    }

    #[inline]
    pub(super) fn note_announced(&mut self, source: SourceId) {
        self.sources[source.index()].announced += 1;
    }

    #[inline]
    pub(super) fn drop_path<P: Payload>(&mut self, path: Candidate<P>) {
        self.release(path.set);
        let known = &mut self.sources[path.source.index()];
        // A path does not know its key, so it is taken for one of average length.
        if known.key_bytes > 0 {
            known.key_bytes -= known.key_bytes / known.paths;
        }
        known.paths -= 1;
        self.all_paths -= 1;
        if known.ended && known.paths == 0 {
            self.ending_sources -= 1;
            self.free.push(path.source);
        }
    }

    /// Whether a path no longer counts, whatever has become of its session: that has ended it as stale,
    /// or it is quarantined.
    #[inline]
    pub(super) fn is_void<P: Payload>(&self, path: &Candidate<P>) -> bool {
        let known = &self.sources[path.source.index()];
        let (peer, has_dead) = (known.source.address, known.has_dead);
        has_dead && self.is_dead(path.source, self.age(path))
            || !self.suspects.is_empty() && self.suspects.holds_route(peer, self.path(path).attrs)
    }

    /// Whether a path no longer counts in the shards of `version`.
    #[inline]
    pub(super) fn is_over<P: Payload>(&self, path: &Candidate<P>, version: PolicyVersion) -> bool {
        self.is_gone(path.source, version) || self.is_void(path)
    }

    /// Those of `paths` that no longer count.
    #[inline]
    pub(super) fn over<'p, P: Payload>(
        &self,
        paths: &'p [Candidate<P>],
        version: PolicyVersion,
    ) -> impl Iterator<Item = &'p Candidate<P>> {
        let may_have_some = self.ending_sources > 0 || !self.suspects.is_empty();
        let doubtful = if may_have_some { paths } else { &[] };
        doubtful.iter().filter(move |it| self.is_over(it, version))
    }

    /// Drops the paths that are void or whose sources have ended.
    #[inline]
    pub(super) fn drop_ended<P: Payload>(
        &mut self,
        (paths, tally): (&mut Paths<P>, &mut Tally),
        version: PolicyVersion,
    ) {
        paths.retain(tally, |&path| {
            let ended = self.is_over(&path, version);
            if ended {
                self.drop_path(path);
            }
            !ended
        });
    }

    /// The decision that `path` would make.
    #[inline]
    fn choice<P: Payload>(&self, path: &Candidate<P>) -> Choice<'_, P> {
        let decision = Decision::from_bytes(self.sets.bytes(path.set));
        Choice {
            decision: decision.expect("the pool holds only decisions"),
            payload: path.payload,
        }
    }

    #[inline]
    pub(super) fn path<P: Payload>(&self, path: &Candidate<P>) -> Path<'_> {
        self.choice(path).decision.best().expect("import wrote it")
    }

    #[inline]
    pub(super) fn merit<P>(&self, path: &Candidate<P>) -> Merit {
        let kept = || self.sets.extra(path.set).merit.as_deref().copied();
        (path.merit.whole().or_else(kept)).expect("the set keeps what its paths lack")
    }

    /// Orders two paths by their merit.
    #[inline]
    pub(super) fn compare<P>(&self, one: &Candidate<P>, other: &Candidate<P>) -> Ordering {
        match one.merit.cmp(&other.merit) {
            Ordering::Equal if one.merit.is_cut() => self.merit(one).cmp(&self.merit(other)),
            order => order,
        }
    }

    /// While this stays the same, each id of a set or a source means what it did.
    #[inline]
    pub(super) fn additions(&self) -> u64 {
        self.sets.additions() + self.added_sources
    }

    #[inline]
    pub(super) fn contender<P: Payload>(&self, offset: usize, path: &Candidate<P>) -> Contender {
        let source = self.source(path.source);
        Contender {
            merit: self.merit(path),
            ties: (self.sets.extra(path.set).ties).expect("a dormant path is not weighed"),
            peer: source.address,
            session: source.session,
            path_id: path.path_id,
            offset,
        }
    }

    #[inline]
    pub(super) fn next_hop<P: Payload>(&self, path: &Candidate<P>) -> std::net::IpAddr {
        let attrs = bgp::AttrView::new(self.path(path).attrs);
        attrs.expect("import has read them").next_hop()
    }

    /// The decision for a route with these paths.
    #[inline]
    pub(super) fn choose<P: Payload>(&mut self, paths: &[Candidate<P>]) -> Option<Choice<'_, P>> {
        let (leaders, mut winner) = (leaders(paths, 1), 0);
        if leaders.len() > 1 {
            let mut contenders = std::mem::take(&mut self.contenders);
            let each = leaders.iter().enumerate();
            contenders.extend(each.map(|(offset, path)| self.contender(offset, path)));
            winner = best::take_winner(&mut contenders)?;
            self.contenders = contenders;
        }
        Some(self.choice(paths.get(winner)?))
    }

    /// The paths of the sources that have not ended.
    pub(super) fn path_count(&self) -> usize {
        self.sources
            .iter()
            .filter(|known| !known.ended)
            .map(|known| known.paths)
            .sum()
    }

    /// Every source with its number of paths and the bytes of their keys, also those that have ended.
    pub(super) fn sources(&self) -> impl Iterator<Item = (&Source, usize, usize)> {
        self.sources
            .iter()
            .map(|it| (&it.source, it.paths, it.key_bytes))
    }

    pub(super) fn take_announced(&mut self) -> impl Iterator<Item = (IpAddr, usize)> {
        (self.sources.iter_mut()).map(|it| (it.source.address, std::mem::take(&mut it.announced)))
    }

    pub(super) fn sets(&self) -> &Pool<About> {
        &self.sets
    }

    pub(super) fn set_charges(&self) -> impl Iterator<Item = (IpAddr, Weight)> {
        self.charges.iter().map(|(&peer, &weight)| (peer, weight))
    }

    pub(super) fn set_count(&self) -> usize {
        self.sets.len()
    }
}
