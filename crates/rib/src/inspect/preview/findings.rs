//! What a preview has found.

use std::{collections::BTreeMap, net::IpAddr};

use bgp::{Attributes, Key};

use crate::{TargetFilter, inspect::by_targets::ByTargets};

/// So many of each kind are kept for the table, and for each audience.
const EXAMPLES: usize = 3;
const LONGEST_VALUE: usize = 80;

/// What becomes of a prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// It had a path, and has none.
    Lost,
    /// It has other attributes, or other paths.
    Changed,
    /// It had no path, and has one.
    Gained,
}

/// Numbers of prefixes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    /// Those that are held under the old configuration.
    pub before: i64,
    /// See [`Kind::Lost`].
    pub lost: i64,
    /// Those of the lost that a peer is no longer sent only because its own path has won.
    pub lost_to_own: i64,
    /// See [`Kind::Changed`].
    pub changed: i64,
    /// See [`Kind::Gained`].
    pub gained: i64,
}

impl Counts {
    /// Those of one prefix.
    pub(super) fn of(had: bool, kind: Option<Kind>) -> Counts {
        let is = |other| i64::from(kind == Some(other));
        Counts {
            before: had.into(),
            lost: is(Kind::Lost),
            lost_to_own: 0,
            changed: is(Kind::Changed),
            gained: is(Kind::Gained),
        }
    }

    pub(super) fn add(&mut self, other: Counts, times: i64) {
        self.before += other.before * times;
        self.lost += other.lost * times;
        self.lost_to_own += other.lost_to_own * times;
        self.changed += other.changed * times;
        self.gained += other.gained * times;
    }
}

/// One prefix that a change affects.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Example {
    /// What becomes of it.
    pub kind: Kind,
    /// The prefix.
    pub key: Key,
    /// A peer for which that is so, unless it is about the table.
    pub peer: Option<IpAddr>,
    /// Why it is lost, how it changes, or where it comes from.
    pub detail: String,
}

/// What a change does to the table, or to one audience.
#[derive(Clone, Debug, Default)]
pub(super) struct Tally {
    /// For a peer that has announced nothing.
    pub(super) common: Counts,
    /// What must be added for a peer that has, as it is not sent its own routes.
    pub(super) deviations: BTreeMap<IpAddr, Counts>,
    /// What must be added for a peer whose filter passes these targets.
    pub(super) by_targets: ByTargets<Counts>,
    pub(super) examples: Vec<Example>,
}

impl Tally {
    pub(super) fn wants_example(&self, kind: Kind) -> bool {
        self.examples.iter().filter(|it| it.kind == kind).count() < EXAMPLES
    }
}

/// The result of a preview.
#[derive(Clone, Debug, Default)]
pub struct Findings {
    /// The table gains, loses or changes a BGP-LS route.
    pub changes_topology: bool,
    /// The table's first.
    pub(super) tallies: Vec<Tally>,
    /// The offset of each peer's.
    pub(super) peers: BTreeMap<IpAddr, usize>,
    pub(super) filters: BTreeMap<IpAddr, TargetFilter>,
}

impl Findings {
    /// What becomes of the best paths from the reflector's own location.
    pub fn table(&self) -> Counts {
        self.tallies.first().map(|it| it.common).unwrap_or_default()
    }

    /// What becomes of the routes that each peer is sent. Peers that the change cannot affect are left out.
    pub fn peers(&self) -> impl Iterator<Item = (IpAddr, Counts)> {
        self.peers.iter().map(|(&peer, &at)| {
            let tally = &self.tallies[at];
            let mut counts = tally.deviations.get(&peer).copied().unwrap_or_default();
            counts.add(tally.common, 1);
            let passed = self
                .filters
                .get(&peer)
                .map(|it| tally.by_targets.passed_by(it));
            passed
                .into_iter()
                .flatten()
                .for_each(|it| counts.add(*it, 1));
            (peer, counts)
        })
    }

    /// A few of each kind, the table's first.
    pub fn examples(&self) -> impl Iterator<Item = &Example> {
        self.tallies.iter().flat_map(|it| &it.examples)
    }
}

/// How two canonical attribute sets differ, in a few words.
pub(super) fn differences(old: &[u8], new: &[u8]) -> Vec<String> {
    let (Ok(old), Ok(new)) = (Attributes::parse(old), Attributes::parse(new)) else {
        return Vec::new();
    };
    let number = |it: Option<u32>| it.map_or(String::new(), |it| it.to_string());
    let values = |it: &Attributes| {
        let standard = it.communities.iter();
        let standard = standard.map(|value| format!("{}:{}", value >> 16, value & 0xffff));
        [
            ("next hop", it.next_hop.to_string()),
            ("LOCAL_PREF", number(it.local_pref)),
            ("MED", number(it.med)),
            ("AS path", it.as_path.to_string()),
            ("communities", Vec::from_iter(standard).join(" ")),
        ]
    };
    let shown = |value: &str| match value.len() {
        0 => "none".to_owned(),
        1..=LONGEST_VALUE => value.to_owned(),
        _ => format!("{}...", &value[..LONGEST_VALUE]),
    };
    let pairs = values(&old).into_iter().zip(values(&new));
    let differing = pairs.filter(|(was, is)| was != is);
    let mut words =
        Vec::from_iter(differing.map(|((name, was), (_, is))| {
            format!("{name} from {} to {}", shown(&was), shown(&is))
        }));
    if old.large_communities != new.large_communities {
        words.push("other large communities".to_owned());
    }
    if old.extended_communities != new.extended_communities {
        words.push("other extended communities".to_owned());
    }
    words
}
