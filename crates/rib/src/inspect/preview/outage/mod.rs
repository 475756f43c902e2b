//! What the peers would lose if a drained router were switched off.
//!
//! Each prefix is ranked and exported three times: without the drain, with it, and without the
//! router's paths. A peer that is sent a path to the router in any of these needs a usable path
//! that it is sent in both of the last two. The table is judged like a peer that takes everything.

mod backups;
mod ledger;
mod routers;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::BuildHasher,
    net::IpAddr,
    ops::Range,
    sync::Arc,
};

use bgp::{AttrView, Attributes, Family, Key};
use config::{Config, LocationId, Role};
use guard::Quarantine;
use hashbrown::{HashMap, HashSet};
use smallvec::SmallVec;

pub use self::{backups::Backups, routers::Neighbour};
use self::{
    backups::Lowered,
    ledger::{Effect, Importers, Ledger, destination},
    routers::{Routers, Standing},
};
use super::{Batch, ENTRY_BYTES, NEW, OLD, Preview, field::Field};
use crate::{
    RoasAndCosts, TargetFilter,
    export::source_of_own,
    inspect::{Excerpt, Keys, Outbound, by_targets::Targets, class_of},
    secret::SecretHash,
    target_filter::targets_of,
};

/// The number of the audience that stands for the table.
const TABLE: usize = 0;

/// What an [`Outage`] has found.
#[derive(Default)]
pub struct Losses {
    /// The routes that lead to the router, and for which the table or some peer has no usable alternative.
    pub routes: BTreeSet<Key>,
    /// Those of them that the drain lowers, and whose alternative export keeps from some peer, each with one such peer.
    pub withheld: BTreeMap<Key, IpAddr>,
    /// Those of them whose traffic the drain moves to a stale path.
    pub moved_to_stale: BTreeSet<Key>,
    /// How many more routes the drain can make each peer with a limit on prefixes announce.
    pub backups: BTreeMap<IpAddr, Backups>,
}

/// It is shown the drained peers' routes first, and then all routes. Its caller guards it, and discards it after a bug.
pub struct Outage {
    preview: Preview,
    judge: Judge,
}

struct Judge {
    /// The drain lowers this session's paths, and none of the router's others.
    peer: IpAddr,
    routers: Routers,
    audiences: Vec<Audience>,
    /// Those of the router's own routes.
    destinations: HashSet<u64, SecretHash>,
    /// The hashes of the keys among those whose best paths were usable in the Loc-RIB, if that was shown.
    decided: Option<HashSet<u64, SecretHash>>,
    /// For the keys without a route distinguisher, and for those with one.
    ledgers: [Ledger; 2],
    losses: Losses,
    known: Known,
}

/// What has been worked out for the outcomes of import that a batch has now.
#[derive(Default)]
struct Known {
    standings: HashMap<u32, Standing, SecretHash>,
    /// By audience, outcome, family and class.
    exported: HashMap<(usize, u32, Family, u64), Option<Exported>, SecretHash>,
    /// The present prefix without the router's paths.
    rankings: Vec<((LocationId, usize), Range<usize>)>,
}

/// Peers that export treats alike.
struct Audience {
    /// None for the table.
    rules: Option<Outbound>,
    /// All have a filter, or none.
    peers: BTreeMap<IpAddr, Option<TargetFilter>>,
    /// It is the drained peer, which needs no routes.
    is_leaving: bool,
    /// Its export policy can give any route a next hop of the router's.
    sets_next_hop: bool,
    /// Those whose `lowered` routes are counted.
    limited: BTreeSet<IpAddr>,
    lowered: Lowered,
}

#[derive(Clone)]
struct Exported {
    /// What the session's longest UPDATE leaves for an NLRI.
    room: usize,
    standing: Standing,
    /// Before and after export policy.
    targets: [Targets; 2],
    /// The audience has it from its source, as they are fully meshed (RFC 4456).
    is_meshed: bool,
}

/// The paths that an audience has of a prefix, the best first, each with its offset in the [`Field`].
type Held = SmallVec<[(usize, Exported); 2]>;

impl Outage {
    /// `configs` are without and with the drain of `peer`.
    pub fn new(
        peer: IpAddr,
        configs: [&Arc<Config>; 2],
        inputs: (&Arc<Quarantine>, &Arc<RoasAndCosts>),
        neighbours: &[Neighbour],
    ) -> Outage {
        let config = configs[NEW];
        let routers = Routers::new(peer, neighbours, config);
        let (mut audiences, mut numbers) = (vec![Audience::new(None, false)], BTreeMap::new());
        for it in neighbours {
            let Some((dialect, configured)) = it.dialect.zip(config.peer(it.address)) else {
                continue;
            };
            let (group, is_leaving) = (&configured.group, routers.is_leaving(it.address));
            // An eBGP peer is sent no LOCAL_PREF, and a customer has no backups for its provider's table.
            let is_limited = group.limits_prefixes()
                && group.role != Role::Ebgp
                && (it.address == peer || !is_leaving);
            if is_leaving && !is_limited {
                continue;
            }
            let rules = Outbound::new(config, group, &dialect);
            let likeness = (rules.fingerprint(), it.filter.is_some(), is_leaving);
            let number = *numbers.entry(likeness).or_insert_with(|| {
                audiences.push(Audience::new(Some(rules), is_leaving));
                audiences.len() - 1
            });
            audiences[number]
                .peers
                .insert(it.address, it.filter.clone());
            (audiences[number].limited).extend(is_limited.then_some(it.address));
        }
        Outage {
            preview: Preview::new(configs, inputs, &[], BTreeMap::new(), BTreeSet::new()),
            judge: Judge {
                peer,
                routers,
                audiences,
                destinations: HashSet::default(),
                decided: None,
                ledgers: Default::default(),
                losses: Losses::default(),
                known: Known::default(),
            },
        }
    }

    /// Takes in a part of a drained peer's Adj-RIB-In.
    pub fn note_drained(&mut self, excerpt: &Excerpt) {
        let (judge, mut is_seen) = (&mut self.judge, vec![false; excerpt.set_count()]);
        for row in excerpt.rows.iter().filter(|it| counts(&it.key)) {
            let source = excerpt.source(row);
            if judge.routers.is_leaving(source.address) {
                judge.destinations.insert(destination(&row.key));
            }
            if !std::mem::replace(&mut is_seen[row.set as usize], true) {
                judge.routers.learn_next_hop(source, excerpt.bytes(row));
            }
        }
    }

    /// Takes in a part of the Loc-RIB. From now on only alternatives count that it was seen to have, so
    /// a receipt for the decisions up to then covers them.
    pub fn note_decided(&mut self, excerpt: &Excerpt) {
        let (judge, mut of_sets) = (&mut self.judge, vec![None; excerpt.set_count()]);
        let decided = judge.decided.get_or_insert_default();
        for row in &excerpt.rows {
            let is_usable = || {
                let decided = excerpt.decided(row);
                let best = decided.ranking((LocationId::OWN, 1)).pop();
                best.is_some_and(|it| judge.routers.standing(&it.0, false) == Standing::Usable)
            };
            if judge.destinations.contains(&destination(&row.key))
                && *of_sets[row.set as usize].get_or_insert_with(is_usable)
            {
                decided.insert(SecretHash.hash_one(&row.key));
            }
        }
    }

    /// Goes on with the sessions and inputs of now, and with what an `earlier` one has noted.
    pub fn after(mut self, earlier: Outage) -> Outage {
        self.judge.decided = Some(earlier.judge.decided.unwrap_or_default());
        self
    }

    /// The routes among `keys` up to `last`, of which these excerpts of Adj-RIBs-In must have every path.
    pub fn batch(
        &mut self,
        mut excerpts: Vec<Excerpt>,
        keys: Option<&Keys>,
        last: Option<&Key>,
    ) -> Batch {
        let judge = &mut self.judge;
        for it in &mut judge.audiences {
            it.sets_next_hop = (it.rules.iter().flat_map(|it| it.group.export.next_hops()))
                .any(|it| judge.routers.is_leaving_next_hop(it));
        }
        judge.known = Known::default();
        excerpts.extend(keys.map(|it| self.preview.own_routes(it)));
        self.preview.batch(excerpts, last)
    }

    /// Judges prefixes of `batch` until it is time to pause. Returns whether it has come to the end.
    pub fn step(&mut self, batch: &mut Batch, mut is_time_to_pause: impl FnMut() -> bool) -> bool {
        while batch.done < batch.offers.len() {
            let Some(end) = self.preview.import_next(batch, &mut is_time_to_pause) else {
                return false;
            };
            let Preview {
                importers,
                rankings,
                ..
            } = &mut self.preview;
            self.judge
                .count(&mut batch.field(end, importers, rankings).0);
            if batch.advance(end, 2 * ENTRY_BYTES * self.judge.known.exported.len()) {
                self.judge.known = Known::default();
            }
            if is_time_to_pause() {
                return false;
            }
        }
        true
    }

    /// Judges the VPN routes, once it has been shown all, until it is time to pause. Returns whether it is done.
    pub fn settle(&mut self, mut is_time_to_pause: impl FnMut() -> bool) -> bool {
        let judge = &mut self.judge;
        while judge.ledgers[1].settle_one(&judge.audiences, &mut judge.losses) {
            if is_time_to_pause() {
                return false;
            }
        }
        true
    }

    /// What it has found, once it has settled.
    pub fn finish(self) -> Losses {
        let (judge, defaults) = (self.judge, Family::UNICAST.map(Key::default_route));
        let mut losses = judge.losses;
        for audience in &judge.audiences {
            for &peer in &audience.limited {
                let filter = audience.peers[&peer].as_ref();
                (losses.backups).insert(peer, audience.lowered.of(peer, filter));
            }
            let Some(rules) = audience.rules.as_ref().filter(|_| !audience.is_leaving) else {
                continue;
            };
            let is_stranded = |key: &&Key| {
                (rules.own_default(key))
                    .is_some_and(|it| judge.routers.is_leaving_next_hop(source_of_own(it)))
            };
            (losses.routes).extend(defaults.iter().flatten().filter(is_stranded).cloned());
        }
        losses
    }
}

/// Memberships attract no traffic.
fn counts(key: &Key) -> bool {
    key.family() != Family::RtConstrain
}

impl Audience {
    fn new(rules: Option<Outbound>, is_leaving: bool) -> Audience {
        Audience {
            rules,
            peers: BTreeMap::new(),
            is_leaving,
            sets_next_hop: false,
            limited: BTreeSet::new(),
            lowered: Lowered::default(),
        }
    }

    fn is_filtered(&self, family: Family) -> bool {
        family.is_constrained() && self.peers.values().next().is_some_and(Option::is_some)
    }

    /// Its peers that may be among the `importers` of a path that has these `targets` before export policy.
    fn takers(&self, importers: Importers, targets: &Targets) -> impl Iterator<Item = IpAddr> {
        let asks = move |filter: &TargetFilter| match importers {
            Importers::Target(it) | Importers::Membership(it) if targets.contains(&it) => {
                filter.has(it)
            }
            _ => targets.is_empty() || targets.iter().any(|&it| filter.has(it)),
        };
        let takers = (self.peers.iter()).filter(move |it| it.1.as_ref().is_none_or(asks));
        takers.map(|it| *it.0)
    }

    fn count_lowered(&mut self, field: &Field<'_>, undrained: &Held, drained: IpAddr) {
        let is_lowered = |(offer, path): &&(usize, Exported)| {
            !path.is_meshed && (self.is_leaving || field.source(*offer).address == drained)
        };
        let Some((_, path)) = undrained.first().filter(is_lowered) else {
            return;
        };
        let family = field.key.family();
        let targets = self.is_filtered(family).then_some(&path.targets[0]);
        let is_sent = |peer: &IpAddr| {
            let filter = targets.zip(self.peers[peer].as_ref());
            filter.is_none_or(|(all, filter)| all.iter().any(|&it| filter.has(it)))
        };
        let sources = (0..field.offers.len()).map(|it| field.source(it).address);
        let announcers = BTreeSet::from_iter(sources.filter(|it| self.limited.contains(it)));
        (self.lowered).add(
            (family, targets.cloned()),
            announcers.into_iter().filter(is_sent),
        );
    }
}

impl Exported {
    /// Those that it serves, with `key`. A path with route targets is needed only by those.
    fn importers(&self, key: &Key, is_filtered: bool) -> impl Iterator<Item = Importers> {
        let [stored, sent] = &self.targets;
        let asked = stored.iter().filter(move |_| is_filtered);
        let of_key = sent
            .is_empty()
            .then(|| Importers::Key(SecretHash.hash_one(key)));
        (sent.iter().map(|&it| Importers::Target(it)))
            .chain(asked.map(|&it| Importers::Membership(it)))
            .chain(of_key)
    }
}

impl Judge {
    fn count(&mut self, field: &mut Field<'_>) {
        let key = field.key;
        if !counts(key) {
            return;
        }
        self.known.rankings.clear();
        let is_announced = self.destinations.contains(&destination(key));
        let mut is_at_stake = is_announced;
        for offer in 0..field.offers.len() {
            is_at_stake |= self
                .standing(field, NEW, offer)
                .is_some_and(Standing::leads_to_router);
        }
        is_at_stake |= self.audiences.iter().any(|it| it.sets_next_hop);
        let is_decided = !is_announced
            || (self.decided.as_ref()).is_none_or(|it| it.contains(&SecretHash.hash_one(key)));
        for number in 0..self.audiences.len() {
            let audience = &self.audiences[number];
            let (is_leaving, is_limited) = (audience.is_leaving, !audience.limited.is_empty());
            if !is_at_stake && !is_leaving {
                continue;
            }
            let takes =
                (audience.rules.as_ref()).map_or((LocationId::OWN, 1), |it| it.takes(key.family()));
            let ranking = field.ranking(OLD, takes);
            let undrained = self.held(field, number, OLD, ranking);
            if is_limited {
                self.audiences[number].count_lowered(field, &undrained, self.peer);
            }
            if !is_leaving {
                let rankings = [
                    field.ranking(NEW, takes),
                    self.rank_without_router(field, takes),
                ];
                let [drained, off] = rankings.map(|it| self.held(field, number, NEW, it));
                self.enter(field, number, [&undrained, &drained, &off], is_decided);
            }
        }
        if is_at_stake {
            self.enter_all_paths(field);
        }
        while self.ledgers[0].settle_one(&self.audiences, &mut self.losses) {}
    }

    /// `drained` is what an audience has of the prefix with the drain.
    fn effect(&self, field: &Field<'_>, drained: &Held) -> Effect {
        let is_lowered = |offer| field.source(offer).address == self.peer;
        let stays = |it: &(usize, Exported)| it.1.standing.leads_to_router() && !is_lowered(it.0);
        if !(0..field.offers.len()).any(is_lowered) {
            Effect::Untouched
        } else if drained.first().is_some_and(stays) {
            Effect::StaysOnRouter
        } else {
            Effect::Lowered
        }
    }

    fn enter(&mut self, field: &Field<'_>, audience: usize, held: [&Held; 3], is_decided: bool) {
        let [_, drained, off] = held;
        let (key, effect) = (field.key, self.effect(field, drained));
        let ledger = &mut self.ledgers[usize::from(key.family().has_rd())];
        let is_filtered = self.audiences[audience].is_filtered(key.family());
        for (stage, paths) in held.into_iter().enumerate() {
            let to_router = |it: &&Exported| it.standing.leads_to_router() && !it.is_meshed;
            for path in paths.iter().map(|it| &it.1).filter(to_router) {
                for importers in path.importers(key, is_filtered) {
                    let route = (key, importers, &path.targets[0]);
                    ledger.need(route, audience, stage == 0, effect);
                }
            }
        }
        // Nothing says which of its paths the peer would use.
        if off.iter().any(|it| it.1.standing.leads_to_router()) {
            self.losses.routes.insert(key.clone());
        }
        let of_key = Importers::Key(SecretHash.hash_one(key));
        for (_, path) in [drained, off].into_iter().filter_map(|it| it.first()) {
            if path.standing == Standing::Stale {
                let all = path.importers(key, is_filtered).chain([of_key]);
                all.for_each(|it| ledger.offer_stale(key, it, audience));
            }
        }
        for (offer, path) in drained.iter().filter(|_| is_decided) {
            if path.standing == Standing::Usable && off.iter().any(|it| it.0 == *offer) {
                let all = path.importers(key, is_filtered).chain([of_key]);
                all.for_each(|it| ledger.offer_usable(key, it, audience));
            }
        }
    }

    /// The table needs an alternative for each of the router's paths, and a peer has its own, however they rank.
    fn enter_all_paths(&mut self, field: &Field<'_>) {
        let key = field.key;
        for offer in 0..field.offers.len() {
            let Some(path) = self.export(field, TABLE, NEW, offer) else {
                continue;
            };
            let ledger = &mut self.ledgers[usize::from(key.family().has_rd())];
            if path.standing == Standing::Withdrawn {
                let all = path.importers(key, false);
                for route in all.map(|it| (key, it, &path.targets[0])) {
                    ledger.need(route, TABLE, false, Effect::Untouched);
                }
            } else if path.standing == Standing::Usable {
                let of_key = Importers::Key(SecretHash.hash_one(key));
                let all = path.importers(key, true).chain([of_key]);
                all.for_each(|it| ledger.offer_to_source(key, it, field.source(offer).address));
            }
        }
    }

    fn rank_without_router(
        &mut self,
        field: &mut Field<'_>,
        takes: (LocationId, usize),
    ) -> Range<usize> {
        if let Some((_, known)) = self.known.rankings.iter().find(|it| it.0 == takes) {
            return known.clone();
        }
        let stays = SmallVec::<[bool; 16]>::from_iter(
            (0..field.offers.len())
                .map(|it| self.standing(field, NEW, it) != Some(Standing::Withdrawn)),
        );
        let ranking = field.rank(NEW, takes, |offer, _| stays[offer]);
        self.known.rankings.push((takes, ranking.clone()));
        ranking
    }

    /// None if import refuses the path.
    fn standing(&mut self, field: &Field<'_>, side: usize, offer: usize) -> Option<Standing> {
        let is_unreachable = field
            .outcome(side, offer)
            .as_ref()
            .ok()?
            .merit
            .is_unreachable();
        let path = field.path(side, offer).ok()?;
        let known = self
            .known
            .standings
            .entry(field.outcome_number(side, offer));
        Some(*known.or_insert_with(|| self.routers.standing(&path, is_unreachable)))
    }

    fn held(
        &mut self,
        field: &Field<'_>,
        audience: usize,
        side: usize,
        ranking: Range<usize>,
    ) -> Held {
        let offers = ranking.map(|place| field.pick(place));
        (offers.filter_map(|it| Some((it, self.export(field, audience, side, it)?)))).collect()
    }

    fn export(
        &mut self,
        field: &Field<'_>,
        audience: usize,
        side: usize,
        offer: usize,
    ) -> Option<Exported> {
        let (key, standing) = (field.key, self.standing(field, side, offer)?);
        let rules = self.audiences[audience].rules.as_ref();
        let class = rules.map_or(0, |it| class_of(key, &it.group.export));
        let likeness = (
            audience,
            field.outcome_number(side, offer),
            key.family(),
            class,
        );
        let made = self.known.exported.entry(likeness).or_insert_with(|| {
            let path = field.path(side, offer).ok()?;
            let is_meshed = rules.is_some_and(|it| it.is_meshed_with(key.family(), &path));
            let (attrs, room) = match rules.filter(|_| !is_meshed) {
                Some(rules) => rules.outgoing(key, &path, &mut Attributes::default())?,
                None => (path.attrs.into(), usize::MAX),
            };
            let next_hop = AttrView::new(&attrs).ok()?.next_hop();
            let is_stranded =
                standing != Standing::Withdrawn && self.routers.is_leaving_next_hop(next_hop);
            let targets = |attrs| {
                targets_of(attrs)
                    .filter(|_| key.family().has_rd())
                    .collect()
            };
            Some(Exported {
                room,
                standing: if is_stranded {
                    Standing::Stranded
                } else {
                    standing
                },
                targets: [path.attrs, &attrs].map(targets),
                is_meshed,
            })
        });
        let nlri = &field.row(offer).nlri;
        (made.clone())
            .filter(|it| it.is_meshed || rules.is_none_or(|rules| rules.fits(key, nlri, it.room)))
    }
}
