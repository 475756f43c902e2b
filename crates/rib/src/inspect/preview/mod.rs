//! Trying a configuration on the routes that peers have sent, beside the one in force.
//!
//! Both take every path through import, the decision process and export. Peers that both treat
//! alike are one *audience*, and cost no more than one peer.

mod audience;
mod field;
mod findings;
mod outage;

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    sync::Arc,
    task::{Poll, ready},
};

use bgp::{Dialect, Family, Key};
use config::{Config, Group};
use guard::Quarantine;
use hashbrown::HashMap;

use self::{
    audience::{Audience, Exported},
    field::{Field, Offer, Rankings},
};
pub use self::{
    findings::{Counts, Example, Findings, Kind},
    outage::{Backups, Losses, Neighbour, Outage},
};
use super::{Accepted, Excerpt, Importer, Outbound, Refusal, inbound::Cause};
use crate::{
    Source,
    config_change::{caches, has_other_caches, has_other_routers, may_change_table},
    import::Import,
    originated,
    roas_and_costs::RoaState,
    secret::SecretHash,
};

/// Indexes what there is one of for the old configuration, and one for the new.
const OLD: usize = 0;
const NEW: usize = 1;

/// Policy can make many long sets of one. Beyond this, what import and export have made is forgotten.
const REMEMBERED_BYTES: usize = 4 << 20;
/// What an entry of those caches takes besides attributes.
const ENTRY_BYTES: usize = 64;

/// A preview under way. Its caller guards it, and discards it after a bug.
pub struct Preview {
    importers: [Importer; 2],
    /// Such as the IGP costs, which import adds to AIGP.
    is_common_import_same: bool,
    /// The peers whose sessions end for good.
    leaving: BTreeSet<IpAddr>,
    audiences: Vec<Audience>,
    findings: Findings,
    rankings: Rankings,
}

/// All paths to some prefixes, and how far they have been tried.
pub struct Batch {
    excerpts: Vec<Excerpt>,
    /// For each excerpt and source in it.
    senders: Vec<Vec<Sender>>,
    /// In order of key.
    offers: Vec<(Key, Offer)>,
    done: usize,
    /// What import has made, by side, excerpt, set, family and class.
    imported: HashMap<(usize, u32, u32, Family, u64), u32, SecretHash>,
    outcomes: Vec<Result<Accepted, Refusal>>,
    outcome_bytes: usize,
    exported: Exported,
}

/// A source under both configurations.
struct Sender {
    /// None if it has no session there.
    groups: [Option<Arc<Group>>; 2],
    /// Import treats its routes alike under both.
    is_unchanged: bool,
}

impl Preview {
    /// `sessions` are those that are established, with what they speak before and after the change.
    /// `filters` are those of the ones that have any.
    pub fn new(
        configs: [&Arc<Config>; 2],
        (quarantine, roas_and_costs): (&Arc<Quarantine>, &Arc<crate::RoasAndCosts>),
        sessions: &[(IpAddr, [Dialect; 2])],
        filters: BTreeMap<IpAddr, crate::TargetFilter>,
        leaving: BTreeSet<IpAddr>,
    ) -> Preview {
        let is_table_same = leaving.is_empty() && !may_change_table(configs[OLD], configs[NEW]);
        let mut audiences = vec![Audience::new(None)];
        let (mut offsets, mut findings) = (BTreeMap::new(), Findings::default());
        for (peer, dialects) in sessions {
            let rules = [OLD, NEW].map(|side| {
                let group = &configs[side].peer(*peer)?.group;
                Some(Outbound::new(configs[side], group, &dialects[side]))
            });
            let [Some(old), Some(new)] = rules else {
                continue;
            };
            if is_table_same && old.fingerprint() == new.fingerprint() {
                continue;
            }
            // Groups may have equal rules, but the reasons that are given name their own policies.
            let both = [&old, &new].map(|it| {
                (
                    it.fingerprint(),
                    Family::UNICAST.map(|family| {
                        it.own_default_for(*peer, &Key::default_route(family)?)
                            .map(drop)
                    }),
                    it.group.name.clone(),
                    it.group.export.chain().clone(),
                )
            });
            let at = *offsets
                .entry((both, filters.contains_key(peer)))
                .or_insert_with(|| {
                    audiences.push(Audience::new(Some([old, new])));
                    audiences.len() - 1
                });
            audiences[at].peers.insert(*peer);
            (audiences[at].filters).extend(filters.get(peer).map(|it| (*peer, it.clone())));
            findings.peers.insert(*peer, at);
        }
        findings.filters = filters;
        findings.tallies = audiences.iter().map(Audience::of_own_defaults).collect();
        Preview {
            importers: configs.map(|it| Importer::new(it, quarantine, roas_and_costs)),
            is_common_import_same: configs[OLD].common_import() == configs[NEW].common_import(),
            leaving,
            audiences,
            findings,
            rankings: Rankings::default(),
        }
    }

    /// False if two configurations alone show that no route can change, while all sessions go on.
    pub fn is_needed(old: &Config, new: &Config) -> bool {
        may_change_table(old, new) || crate::export::changes_export(old, new)
    }

    /// Why the new configuration cannot be tried, if it needs ROAs or IGP costs that are not among the `roas_and_costs`.
    pub fn missing_input(
        [old, new]: [&Config; 2],
        roas_and_costs: &crate::RoasAndCosts,
    ) -> Option<&'static str> {
        let validates_anew = |(was, is): (&Group, &Group)| {
            is.import.validates() && was.import.fingerprint() != is.import.fingerprint()
        };
        let has_roas = old.rpki.is_some() && roas_and_costs.roa_state() == RoaState::Loaded;
        if !has_roas && Config::groups_across(old, new).any(validates_anew) {
            Some(
                "a changed import policy matches on `rpki`, and the cluster has no ROAs; apply [rpki] \
                 first, and wait until `stratus show rpki` counts some",
            )
        } else if has_other_caches(old, new)
            && !(roas_and_costs.has_current_roas() && caches(new).starts_with(caches(old)))
        {
            Some(
                "an import policy matches on `rpki`, and the ROAs of other `caches` are known only once those are in force",
            )
        } else if roas_and_costs
            .cost_summary()
            .is_some_and(|it| it.expected.is_some())
            && new.learns_igp()
            && may_change_table(old, new)
        {
            Some(
                "a BGP-LS peer has yet to return, so it is not known which next hops the IGP reaches",
            )
        } else if has_other_routers(old, new) {
            Some("the IGP costs from other `routers` are known only once those are in force")
        } else if roas_and_costs.cost_extent() != Some(crate::roas_and_costs::Extent::Whole)
            && tracks_other_next_hops(old, new)
        {
            Some(
                "no BGP-LS table has come yet, so it is not known which tracked next hops the IGP reaches",
            )
        } else {
            None
        }
    }

    /// The reflector's own routes among `keys`, which belong into the same [batch](Self::batch) as the peers'.
    pub fn own_routes(&self, keys: &super::Keys) -> Excerpt {
        originated::excerpt(self.importers.each_ref().map(|it| &*it.config), keys)
    }

    /// The routes up to `last`, of which these excerpts of Adj-RIBs-In must have every path.
    pub fn batch(&self, excerpts: Vec<Excerpt>, last: Option<&Key>) -> Batch {
        let mut offers = Vec::with_capacity(excerpts.iter().map(|it| it.rows.len()).sum());
        for (excerpt, rows) in (0..).zip(excerpts.iter().map(|it| &it.rows)) {
            let due = (0..)
                .zip(rows)
                .filter(|(_, it)| last.is_none_or(|last| it.key <= *last));
            offers.extend(due.map(|(row, it)| (it.key.clone(), Offer::new(excerpt, row))));
        }
        offers.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        let senders = |it: &Excerpt| Vec::from_iter(it.sources().iter().map(|it| self.sender(it)));
        Batch {
            senders: excerpts.iter().map(senders).collect(),
            excerpts,
            offers,
            done: 0,
            imported: HashMap::default(),
            outcomes: Vec::new(),
            outcome_bytes: 0,
            exported: Exported::default(),
        }
    }

    fn sender(&self, source: &Source) -> Sender {
        let configs = self.importers.each_ref().map(|it| &*it.config);
        let mut groups = configs.map(|it| it.source_group(source.address).cloned());
        for side in [OLD, NEW] {
            groups[side].take_if(|_| source.session == originated::OF_ONE_SIDE[1 - side]);
        }
        groups[NEW].take_if(|_| self.leaving.contains(&source.address));
        let [old, new] = [OLD, NEW].map(|side| {
            let import = Import::of(source, configs[side])?;
            Some((import.rules(), groups[side].as_ref()?.families))
        });
        Sender {
            groups,
            is_unchanged: self.is_common_import_same && old.is_some() && old == new,
        }
    }

    /// Tries prefixes of `batch` until it is time to pause. Returns whether it has come to the end.
    pub fn step(&mut self, batch: &mut Batch, mut is_time_to_pause: impl FnMut() -> bool) -> bool {
        while batch.done < batch.offers.len() {
            let Some(end) = self.import_next(batch, &mut is_time_to_pause) else {
                return false;
            };
            let (mut field, exported) = batch.field(end, &self.importers, &mut self.rankings);
            for (audience, tally) in self.audiences.iter_mut().zip(&mut self.findings.tallies) {
                audience.count(&mut field, exported, tally);
            }
            self.findings.changes_topology |= field.changes_topology();
            batch.advance(end, ENTRY_BYTES * batch.exported.len());
            if is_time_to_pause() {
                return false;
            }
        }
        true
    }

    /// Imports all paths to the next prefix, and returns where they end. None if it has paused first.
    fn import_next(
        &mut self,
        batch: &mut Batch,
        mut is_time_to_pause: impl FnMut() -> bool,
    ) -> Option<usize> {
        let paths = &batch.offers[batch.done..];
        let end = batch.done + paths.iter().take_while(|it| it.0 == paths[0].0).count();
        for at in batch.done..end {
            // What import has made is remembered, so the prefix can be begun again.
            let (mut known, mut is_pending) = (batch.outcomes.len(), true);
            while is_pending {
                is_pending = self.import(batch, at).is_pending();
                let has_worked = std::mem::replace(&mut known, batch.outcomes.len()) != known;
                if (is_pending || has_worked) && is_time_to_pause() {
                    return None;
                }
            }
        }
        Some(end)
    }

    /// Finds what import makes of one path on both sides.
    fn import(&mut self, batch: &mut Batch, at: usize) -> Poll<()> {
        let (key, offer) = &mut batch.offers[at];
        let excerpt = &batch.excerpts[offer.excerpt as usize];
        let row = &excerpt.rows[offer.row as usize];
        let sender = &batch.senders[offer.excerpt as usize][excerpt.source_number(row)];
        for side in [OLD, NEW] {
            if side == NEW && sender.is_unchanged {
                offer.outcomes[NEW] = offer.outcomes[OLD];
                break;
            }
            let group = sender.groups[side].as_ref();
            let class = group.map_or(0, |it| {
                self.importers[side].class_of(key, excerpt.bytes(row), &it.import)
            });
            let likeness = (side, offer.excerpt, row.set, key.family(), class);
            if let Some(&known) = batch.imported.get(&likeness) {
                offer.outcomes[side] = known;
                continue;
            }
            let route = (excerpt.source(row), &*key, excerpt.bytes(row));
            let outcome = match group {
                Some(_) => ready!(self.importers[side].run(route, |_| {})),
                None => Err(Refusal(Cause::SessionEnds)),
            };
            batch.outcome_bytes += ENTRY_BYTES + outcome.as_ref().map_or(0, |it| it.attrs.len());
            offer.outcomes[side] = batch.outcomes.len() as u32;
            batch.imported.insert(likeness, offer.outcomes[side]);
            batch.outcomes.push(outcome);
        }
        Poll::Ready(())
    }

    /// What it has found.
    pub fn finish(self) -> Findings {
        self.findings
    }
}

impl Batch {
    /// The next prefix, whose paths have been imported up to `end`.
    fn field<'a>(
        &'a mut self,
        end: usize,
        importers: &'a [Importer; 2],
        rankings: &'a mut Rankings,
    ) -> (Field<'a>, &'a mut Exported) {
        let field = Field {
            key: &self.offers[self.done].0,
            offers: &self.offers[self.done..end],
            excerpts: &self.excerpts,
            senders: &self.senders,
            outcomes: &self.outcomes,
            importers,
            rankings: rankings.cleared(),
        };
        (field, &mut self.exported)
    }

    /// Goes on to the prefix at `end`. Returns whether the outcomes of import are forgotten, and their numbers void.
    fn advance(&mut self, end: usize, exported_bytes: usize) -> bool {
        self.done = end;
        let is_full = self.outcome_bytes + exported_bytes > REMEMBERED_BYTES;
        if is_full {
            self.imported.clear();
            self.outcomes.clear();
            self.exported.clear();
            self.outcome_bytes = 0;
        }
        is_full
    }
}

/// Whether `track` grows, or a changed import policy may give routes a tracked next hop.
fn tracks_other_next_hops(old: &Config, new: &Config) -> bool {
    let sets_one = |(was, is): (&Group, &Group)| {
        was.import.fingerprint() != is.import.fingerprint()
            && ((is.import.next_hops()).any(|it| new.shortest_igp_route(it).is_some())
                || new.tracks() && was.import.next_hops().next().is_some())
    };
    new.tracks_more_than(old) || Config::groups_across(old, new).any(sets_one)
}
