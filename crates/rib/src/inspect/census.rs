//! Counting the routes that are held now: how many each peer has had accepted and is sent, and how
//! many match each term. Routes that fare alike are judged once.

use std::{collections::BTreeMap, net::IpAddr, task::Poll};

use bgp::{Family, Key};
use config::Chain;
use hashbrown::{HashMap, HashSet};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Excerpt, Importer, Outbound, Row, by_targets::ByTargets, class_of, import_class, own_key,
};
use crate::secret::SecretHash;
use crate::{
    TargetFilter,
    target_filter::{hides, targets_of},
};

/// How many routes match each term of a policy, and last how many are left to its default.
pub type Hits = Vec<u64>;

/// The routes of an excerpt up to some key, sorted into those that fare alike under one policy.
pub struct Likes<'a> {
    excerpt: &'a Excerpt,
    last: Option<&'a Key>,
    unsorted: &'a [Row],
    /// The offset in `kinds`, by set, family, class and shape of the NLRI.
    places: HashMap<(u32, Family, u64, u32), usize, SecretHash>,
    /// One route of each kind that is yet to be judged, and how many there are.
    kinds: Vec<(&'a Row, u64)>,
}

impl<'a> Likes<'a> {
    /// Nothing is sorted yet.
    pub fn new(excerpt: &'a Excerpt, last: Option<&'a Key>) -> Likes<'a> {
        Likes {
            excerpt,
            last,
            unsorted: &excerpt.rows,
            places: HashMap::default(),
            kinds: Vec::new(),
        }
    }

    /// Sorts and then judges, until it is time to pause. Returns whether all kinds have been judged.
    fn step(
        &mut self,
        class: impl Fn(&Row) -> u64,
        mut judge: impl FnMut(&Row, u64) -> Poll<()>,
        is_time_to_pause: &dyn Fn() -> bool,
    ) -> bool {
        while let Some((row, rest)) = self.unsorted.split_first() {
            guard::progress();
            self.unsorted = rest;
            if self.last.is_none_or(|last| row.key <= *last) {
                let likeness = (row.set, row.key.family(), class(row), row.nlri.shape());
                let place = *self.places.entry(likeness).or_insert_with(|| {
                    self.kinds.push((row, 0));
                    self.kinds.len() - 1
                });
                self.kinds[place].1 += 1;
            }
            if rest.len().is_multiple_of(64) && is_time_to_pause() {
                return false;
            }
        }
        while let Some(&(row, count)) = self.kinds.last() {
            if judge(row, count).is_ready() {
                self.kinds.pop();
            }
            if is_time_to_pause() {
                return false;
            }
        }
        true
    }
}

/// What import makes of Adj-RIBs-In.
pub struct ImportCensus {
    importer: Importer,
    /// How many routes each peer has sent of each family, and how many of them are accepted.
    pub routes: BTreeMap<(IpAddr, Family), (u64, u64)>,
    /// By the name of the group, and the chain that its peers have.
    pub hits: BTreeMap<String, BTreeMap<Chain, Hits>>,
}

impl ImportCensus {
    /// Nothing is counted yet.
    pub fn new(importer: Importer) -> ImportCensus {
        ImportCensus {
            importer,
            routes: BTreeMap::new(),
            hits: BTreeMap::new(),
        }
    }

    /// Counts routes until it is time to pause. Returns whether it has come to the end of them.
    pub fn step(&mut self, likes: &mut Likes<'_>, is_time_to_pause: &dyn Fn() -> bool) -> bool {
        let (excerpt, config) = (likes.excerpt, self.importer.config.clone());
        let sources = excerpt.sources().iter();
        let groups = Vec::from_iter(sources.map(|it| config.peer(it.address).map(|it| &it.group)));
        let group = |row: &Row| groups[excerpt.source_number(row)];
        let roas_and_costs = self.importer.roas_and_costs.clone();
        let class = |row: &Row| {
            group(row).map_or(0, |it| {
                import_class(
                    (&row.key, excerpt.bytes(row)),
                    &it.import,
                    &config,
                    &roas_and_costs,
                )
            })
        };
        let mut terms = Vec::new();
        let judge = |row: &Row, count| {
            let source = excerpt.source(row);
            let route = (source, &row.key, excerpt.bytes(row));
            let outcome = std::task::ready!(self.importer.run(route, |term| terms.push(term)));
            let (received, accepted) =
                (self.routes.entry((source.address, row.key.family()))).or_default();
            *received += count;
            *accepted += count * u64::from(outcome.is_ok());
            if let Some(group) = group(row) {
                if !self.hits.contains_key(&group.name) {
                    (self.hits).insert(group.name.clone(), BTreeMap::new());
                }
                let hits = self.hits.get_mut(&group.name).expect("it was just added");
                let hits = (hits.entry(group.import.chain().clone()))
                    .or_insert_with(|| vec![0; group.import.term_count() + 1]);
                terms.drain(..).for_each(|term| hits[term] += count);
            }
            Poll::Ready(())
        };
        likes.step(class, judge, is_time_to_pause)
    }
}

/// What one set of export rules makes of the Loc-RIB.
pub struct ExportCensus {
    /// The rules.
    pub rules: Outbound,
    /// Those of other peers with the same policy. A path is a hit if any of them is offered it.
    others: Vec<Outbound>,
    /// Each path counts once, however many peers have these rules. Empty unless they were asked for.
    pub hits: Hits,
    /// The paths of each family that are let out: all, and those of each source.
    sent: BTreeMap<(Family, Option<IpAddr>), u64>,
    /// Those of the peers that have one. They must be known before the first step.
    pub filters: BTreeMap<IpAddr, TargetFilter>,
    by_targets: BTreeMap<Family, ByTargets<u64>>,
}

impl ExportCensus {
    /// Counts the routes that are sent.
    pub fn of_routes(rules: Outbound) -> ExportCensus {
        ExportCensus {
            rules,
            others: Vec::new(),
            hits: Hits::new(),
            sent: BTreeMap::new(),
            filters: BTreeMap::new(),
            by_targets: BTreeMap::new(),
        }
    }

    /// Counts the hits instead.
    pub fn of_hits(rules: Outbound) -> ExportCensus {
        ExportCensus {
            hits: vec![0; rules.group.export.term_count() + 1],
            ..ExportCensus::of_routes(rules)
        }
    }

    /// Also counts the hits of these rules, which have the same policy.
    pub fn include(&mut self, rules: Outbound) {
        let differs = |it: &Outbound| it.fingerprint() != rules.fingerprint();
        if differs(&self.rules) && self.others.iter().all(differs) {
            self.others.push(rules);
        }
    }

    /// Counts routes until it is time to pause. Returns whether it has come to the end of them.
    pub fn step(&mut self, likes: &mut Likes<'_>, is_time_to_pause: &dyn Fn() -> bool) -> bool {
        let (excerpt, rules) = (likes.excerpt, &self.rules);
        let judge = |row: &Row, count| {
            let (key, decided) = (&row.key, excerpt.decided(row));
            if !self.hits.is_empty() {
                // One peer can send equal paths, so they are told apart by how many came before.
                let mut counted = HashSet::<_, SecretHash>::default();
                for rules in [rules].into_iter().chain(&self.others) {
                    let ranking = decided.ranking(rules.takes(key.family()));
                    for (at, (path, _)) in ranking.iter().enumerate() {
                        let name = (path.source, path.attrs);
                        let equals = ranking[..at]
                            .iter()
                            .filter(|(it, _)| (it.source, it.attrs) == name)
                            .count();
                        let name = (path.source, xxh3_64(path.attrs), equals);
                        rules.trace(key, path, |term| {
                            self.hits[term] += count * u64::from(counted.insert((name, term)));
                        });
                    }
                }
                return Poll::Ready(());
            }
            for (path, nlri) in decided.ranking(rules.takes(key.family())) {
                if rules.sends(key, &nlri, &path) {
                    let is_own = rules.is_own(path.source, key, &path)
                        && !hides(self.filters.get(&path.source), key.family(), path.attrs);
                    if key.family().is_constrained() && !self.filters.is_empty() {
                        let sums = self.by_targets.entry(key.family()).or_default();
                        *sums.of(targets_of(path.attrs).collect()) += count;
                    }
                    for source in [None]
                        .into_iter()
                        .chain(is_own.then_some(Some(path.source)))
                    {
                        *self.sent.entry((key.family(), source)).or_default() += count;
                    }
                }
            }
            Poll::Ready(())
        };
        likes.step(
            |row| class_of(&row.key, &rules.group.export),
            judge,
            is_time_to_pause,
        )
    }

    /// How many routes of a family one peer with these rules is sent.
    pub fn sent(&self, peer: IpAddr, family: Family) -> u64 {
        let of = |source| self.sent.get(&(family, source)).copied().unwrap_or(0);
        let has_own_default =
            own_key(family).is_some_and(|it| self.rules.own_default_for(peer, &it).is_some());
        let all = match self.by_targets.get(&family).zip(self.filters.get(&peer)) {
            Some((sums, filter)) => sums.passed_by(filter).sum(),
            None => of(None),
        };
        all - of(Some(peer)) + u64::from(has_own_default)
    }
}
