//! What peers that are treated alike are sent of one prefix, before a change and after it.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
};

use bgp::{Attributes, Family, Key};
use config::LocationId;
use hashbrown::HashMap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Counts, Example, Kind, NEW, OLD,
    field::Field,
    findings::{Tally, differences},
};
use crate::{
    TargetFilter,
    inspect::{Outbound, by_targets::Targets, class_of, own_key},
    secret::SecretHash,
    target_filter::targets_of,
};

/// What export has made, by its rules, the outcome of import, the family and the class: the hash of
/// the attributes, and the room beside them.
pub(super) type Exported =
    HashMap<(Option<u64>, u32, Family, u64), Option<(u64, usize)>, SecretHash>;

pub(super) struct Audience {
    /// None for the table, which takes the best path as it is.
    rules: Option<[Outbound; 2]>,
    fingerprints: [Option<u64>; 2],
    pub(super) peers: BTreeSet<IpAddr>,
    /// Of all its peers, or of none.
    pub(super) filters: BTreeMap<IpAddr, TargetFilter>,
    /// What it is sent of the present prefix.
    sent: [Vec<Sent>; 2],
    scratch: Attributes,
}

/// A path that an audience is sent.
struct Sent {
    offer: usize,
    /// The peer that is not sent it, as it is its own.
    from: Option<IpAddr>,
    /// A hash of its attributes.
    attrs: u64,
    /// None unless filters apply to it.
    targets: Option<Targets>,
}

impl Audience {
    pub(super) fn new(rules: Option<[Outbound; 2]>) -> Audience {
        Audience {
            fingerprints: [OLD, NEW].map(|side| rules.as_ref().map(|it| it[side].fingerprint())),
            rules,
            peers: BTreeSet::new(),
            filters: BTreeMap::new(),
            sent: Default::default(),
            scratch: Attributes::default(),
        }
    }

    /// What becomes of the default routes that we originate for it, if the table has none.
    pub(super) fn of_own_defaults(&self) -> Tally {
        let mut tally = Tally::default();
        for key in Family::ALL.into_iter().filter_map(own_key) {
            let [old, new] = [OLD, NEW].map(|side| self.own_default(side, &key));
            let change = match (old, new) {
                _ if old == new => None,
                (Some(old), Some(new)) => Some((Kind::Changed, differences(old, new).join(", "))),
                (Some(_), None) => Some((Kind::Lost, "we no longer originate it".to_owned())),
                (None, _) => Some((Kind::Gained, "we originate it".to_owned())),
            };
            tally
                .common
                .add(Counts::of(old.is_some(), change.as_ref().map(|it| it.0)), 1);
            let peer = self.peers.first().copied();
            tally.examples.extend(change.map(|(kind, detail)| Example {
                kind,
                key,
                peer,
                detail,
            }));
        }
        tally
    }

    /// A peer that is such a route's next hop is an audience by itself.
    fn own_default(&self, side: usize, key: &Key) -> Option<&[u8]> {
        self.rules.as_ref()?[side].own_default_for(*self.peers.first()?, key)
    }

    fn takes(&self, side: usize, family: Family) -> (LocationId, usize) {
        (self.rules.as_ref()).map_or((LocationId::OWN, 1), |it| it[side].takes(family))
    }

    fn export(&mut self, side: usize, field: &mut Field<'_>, exported: &mut Exported) {
        let (key, family) = (field.key, field.key.family());
        let rules = self.rules.as_ref().map(|it| &it[side]);
        let class = rules.map_or(0, |it| class_of(key, &it.group.export));
        self.sent[side].clear();
        for place in field.ranking(side, self.takes(side, family)) {
            let offer = field.pick(place);
            let outcome = field.outcome_number(side, offer);
            let likeness = (self.fingerprints[side], outcome, family, class);
            let made = *exported.entry(likeness).or_insert_with(|| {
                let path = field.path(side, offer).ok()?;
                let (attrs, room) = match rules {
                    Some(rules) => rules.outgoing(key, &path, &mut self.scratch)?,
                    None => (path.attrs.into(), usize::MAX),
                };
                Some((xxh3_64(&attrs), room))
            });
            let nlri = &field.row(offer).nlri;
            let fitting = made.filter(|&(_, room)| rules.is_none_or(|it| it.fits(key, nlri, room)));
            let is_own = |from: &IpAddr| {
                (rules.zip(field.path(side, offer).ok()))
                    .is_none_or(|(it, path)| it.is_own(*from, key, &path))
            };
            let is_filtered = family.is_constrained()
                && !self.filters.is_empty()
                && rules.is_some_and(|it| it.carries(Family::RtConstrain));
            let path = is_filtered.then(|| field.path(side, offer).ok()).flatten();
            let targets = path.map(|it| targets_of(it.attrs).collect());
            self.sent[side].extend(fitting.map(|(attrs, _)| Sent {
                offer,
                from: Some(field.source(offer).address).filter(is_own),
                attrs,
                targets,
            }));
        }
    }

    /// Adds one prefix to its `tally`.
    pub(super) fn count(
        &mut self,
        field: &mut Field<'_>,
        exported: &mut Exported,
        tally: &mut Tally,
    ) {
        self.export(OLD, field, exported);
        self.export(NEW, field, exported);
        let all = || self.sent.iter().flatten();
        if let Some(targets) = all().find_map(|it| it.targets.as_ref()) {
            return self.count_filtered(targets, field, tally);
        }
        let sources = self.sources(field);
        let other = self.peers.iter().find(|it| !sources.contains(it)).copied();
        let is_real = other.is_some() || self.rules.is_none();
        let common = self.compare(other, field, is_real.then_some(tally));
        tally.common.add(common, 1);
        for source in sources {
            self.count_apart(source, common, field, tally);
        }
    }

    /// Its peers that fare differently, as a path is their own: one that is sent, or the new best if none is any more.
    fn sources(&self, field: &mut Field<'_>) -> SmallVec<[IpAddr; 4]> {
        let is_lost = !self.sent[OLD].is_empty() && self.sent[NEW].is_empty();
        let takes = self.takes(NEW, field.key.family());
        let best = is_lost.then(|| field.ranking(NEW, takes).next()).flatten();
        let winner = best.map(|place| field.source(field.pick(place)).address);
        let all = self.sent.iter().flatten().filter_map(|it| it.from);
        let mut sources =
            SmallVec::from_iter(all.chain(winner).filter(|it| self.peers.contains(it)));
        sources.sort_unstable();
        sources.dedup();
        sources
    }

    /// Nearly always all paths have the same `targets`, and then the prefix is counted once for all filters.
    fn count_filtered(&self, targets: &Targets, field: &mut Field<'_>, tally: &mut Tally) {
        let all = || self.sent.iter().flatten();
        let is_taker = |peer: &IpAddr| all().any(|it| self.passes(Some(*peer), it));
        let takers = || self.peers.iter().copied().filter(is_taker);
        let (mut common, mut apart) = (Counts::default(), BTreeSet::new());
        if all().all(|it| it.targets.as_ref() == Some(targets)) {
            apart.extend(self.sources(field).into_iter().filter(is_taker));
            common = self.compare(None, field, None);
            let sum = tally.by_targets.of(targets.clone());
            let changes = |it: Counts| it.lost + it.changed + it.gained;
            let is_first_change = changes(*sum) == 0 && changes(common) > 0;
            sum.add(common, 1);
            if is_first_change && let Some(peer) = takers().find(|it| !apart.contains(it)) {
                self.compare(Some(peer), field, Some(tally));
            }
        } else {
            apart.extend(takers());
        }
        for peer in apart {
            self.count_apart(peer, common, field, tally);
        }
    }

    fn count_apart(&self, peer: IpAddr, common: Counts, field: &mut Field<'_>, tally: &mut Tally) {
        let mut own = self.compare(Some(peer), field, Some(tally));
        own.lost_to_own = own.lost.max(0) * i64::from(self.does_own_path_win(peer, field));
        let deviation = tally.deviations.entry(peer).or_default();
        deviation.add(own, 1);
        deviation.add(common, -1);
    }

    fn passes(&self, peer: Option<IpAddr>, sent: &Sent) -> bool {
        let filter = peer.and_then(|it| self.filters.get(&it));
        (filter.zip(sent.targets.as_ref()))
            .is_none_or(|(filter, all)| all.iter().any(|&it| filter.has(it)))
    }

    /// Whether the change makes the peer's own path the best, and leaves no other to send to it.
    fn does_own_path_win(&self, peer: IpAddr, field: &mut Field<'_>) -> bool {
        let family = field.key.family();
        let [old, mut new] = [OLD, NEW].map(|side| field.ranking(side, self.takes(side, family)));
        let is_own = |place| field.source(field.pick(place)).address == peer;
        !old.take(1).any(is_own) && !new.is_empty() && new.all(is_own)
    }

    /// Counts the prefix for one peer, which is not sent its own paths. It may become one of the `examples`.
    fn compare(
        &self,
        peer: Option<IpAddr>,
        field: &mut Field<'_>,
        examples: Option<&mut Tally>,
    ) -> Counts {
        let sent = |side: usize| {
            self.sent[side]
                .iter()
                .filter(|it| (peer.is_none() || it.from != peer) && self.passes(peer, it))
        };
        let content = |it: &Sent| (it.attrs, &field.row(it.offer).nlri);
        let only_on = |side: usize| {
            // With ADD-PATH, a peer can hold several paths that are alike.
            let copies =
                |side, of: &Sent| sent(side).filter(|it| content(it) == content(of)).count();
            let is_lacking = |it: &&Sent| copies(side, it) > copies(1 - side, it);
            sent(side).find(is_lacking).map(|it| it.offer)
        };
        let (gone, come) = (only_on(OLD), only_on(NEW));
        let [had, has] = [OLD, NEW].map(|side| sent(side).next().is_some());
        let kind = match (had, has) {
            (true, false) => Some(Kind::Lost),
            (false, true) => Some(Kind::Gained),
            _ => gone.or(come).map(|_| Kind::Changed),
        };
        let is_ours = |side| self.own_default(side, field.key).is_some();
        if had && is_ours(NEW) || has && is_ours(OLD) {
            let counted = examples.into_iter().flat_map(|it| &mut it.examples);
            (counted.filter(|it| it.key == *field.key)).for_each(|it| it.kind = Kind::Changed);
            // It has been counted as gained or lost, but it takes turns with the table's.
            return Counts {
                gained: -i64::from(had),
                lost: -i64::from(has),
                ..Counts::of(had, Some(Kind::Changed))
            };
        }
        if let Some((kind, tally)) = kind.zip(examples).filter(|(it, to)| to.wants_example(*it)) {
            tally.examples.push(Example {
                kind,
                key: field.key.clone(),
                peer,
                detail: self.detail(gone, come, field),
            });
        }
        Counts::of(had, kind)
    }

    /// Says how the path of one offer goes, and that of another or the same comes.
    fn detail(&self, gone: Option<usize>, come: Option<usize>, field: &mut Field<'_>) -> String {
        let from = |offer: usize| field.source(offer).address;
        match (gone, come) {
            (Some(gone), Some(come)) => {
                let [old, new] = [(OLD, gone), (NEW, come)]
                    .map(|(side, offer)| self.judge(side, offer, field).unwrap_or_default());
                let mut words = differences(&old, &new);
                if from(gone) != from(come) {
                    words.insert(0, format!("from {} instead of {}", from(come), from(gone)));
                }
                match words.is_empty() {
                    true => "other attributes differ".to_owned(),
                    false => words.join(", "),
                }
            }
            (Some(gone), None) => {
                let from = from(gone);
                format!("the path from {from}: {}", self.why_gone(gone, field))
            }
            (None, come) => format!("a path from {}", from(come.unwrap_or(0))),
        }
    }

    fn judge(&self, side: usize, offer: usize, field: &Field<'_>) -> Result<Vec<u8>, String> {
        let path = field.path(side, offer)?;
        let Some(rules) = self.rules.as_ref().map(|it| &it[side]) else {
            return Ok(path.attrs.to_vec());
        };
        if !Family::ALL.into_iter().any(|it| rules.carries(it)) {
            return Err("the peer would have no session".to_owned());
        }
        let judged = rules.judge(field.key, &field.row(offer).nlri, &path);
        judged.map_err(|withheld| rules.describe(field.key.family(), withheld))
    }

    fn why_gone(&self, offer: usize, field: &mut Field<'_>) -> String {
        if let Err(reason) = self.judge(NEW, offer, field) {
            return reason;
        }
        let mut ranking = field.ranking(NEW, self.takes(NEW, field.key.family()));
        let best = ranking.next().map_or(offer, |place| field.pick(place));
        let from = field.source(best).address;
        match self.judge(NEW, best, field) {
            Ok(_) => format!("the one from {from} wins instead"),
            Err(reason) => format!("the one from {from} wins instead, and is not sent: {reason}"),
        }
    }
}
