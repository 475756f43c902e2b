//! The routing world of a run: peers, prefixes, and every route that was ever sent.
//!
//! Workloads say what a peer should do, as [`Intent`]s. The world turns them, in the order of their
//! due times, into [`Change`]s with numbered routes. A route carries its source and its number, which
//! is its version, in a large community. All prefixes of one UPDATE share it, so packing is as
//! good as without.

mod mrt;
mod paths;
mod policies;
mod population;
mod table;
mod workload;

use std::ops::Range;

use foldhash::HashMap;
use reference::{Barred, Form, Rank};
use smallvec::SmallVec;

pub(crate) use mrt::replay;
pub(crate) use policies::ExportPolicy;
pub(crate) use population::{
    Feed, PRIMARY, Peer, PeersShape, deal_clients, populate, slowed_read_limit,
};
pub(crate) use table::TableShape;
pub(crate) use workload::{Spread, Workload};

use crate::bgp::{Attributes, Prefix};
use crate::checker::PathIds;
use crate::peers::PeerId;
use crate::reflector::{self, REFLECTOR, View};

/// The first number of the large community `TAG:source:version`. Nothing sorts after it.
const TAG: u32 = 4_294_967_294;

pub(crate) type PrefixId = u32;
pub(crate) type Prefixes = SmallVec<[PrefixId; 4]>;
/// A route's number, which rises with the time at which it was first due.
pub(crate) type Version = u32;
/// For each prefix, the paths that count, at most one from each source.
pub(crate) type Table = Vec<SmallVec<[Path; 4]>>;

/// A route with all that is needed to tell who may see it, or the absence of one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Path {
    pub(crate) version: Version,
    pub(crate) source: PeerId,
    pub(crate) barred: Barred,
    region: u8,
}

/// The version of no route at all.
pub(crate) const NOTHING: Version = Version::MAX;

impl Path {
    pub(crate) fn nothing(source: PeerId) -> Self {
        Self {
            version: NOTHING,
            source,
            barred: Barred::default(),
            region: 0,
        }
    }

    /// What a peer holds while this is the best path.
    #[inline]
    pub(crate) fn seen_by(self, view: View) -> Version {
        if view.shows(self.source, self.barred) && view.policy.passes(self.region) {
            self.version
        } else {
            NOTHING
        }
    }
}

/// What a workload wants one peer to do.
pub(crate) struct Intent {
    /// Since the start of the phase.
    pub(crate) due_us: u64,
    pub(crate) source: PeerId,
    pub(crate) prefixes: Prefixes,
    pub(crate) operation: Operation,
    /// Whether its propagation is measured.
    pub(crate) timed: bool,
}

impl Intent {
    pub(crate) fn new(
        due_us: u64,
        source: PeerId,
        prefixes: Prefixes,
        operation: Operation,
    ) -> Self {
        Self {
            due_us,
            source,
            prefixes,
            operation,
            timed: false,
        }
    }
}

/// Spaces intents evenly over a span of time.
fn pace(intents: &mut [Intent], span_us: &Range<u64>) {
    let count = intents.len() as u64;
    for (n, intent) in (0..).zip(intents) {
        intent.due_us = span_us.start + (span_us.end - span_us.start) * n / count;
    }
}

#[derive(PartialEq)]
pub(crate) enum Operation {
    Announce(Box<Attributes>),
    Withdraw,
    /// The source's session ends, which takes these prefixes with it. Nothing is sent.
    EndSession,
    /// Send the first prefix's current route again, if there is one.
    Repeat,
}

/// One announcement or withdrawal of some prefixes, as it is sent.
pub(crate) struct Change {
    /// Since the start of the phase. It is never sent earlier.
    pub(crate) due_us: u64,
    /// When TCP was seen to have acknowledged it, likewise.
    pub(crate) acked_us: Option<u64>,
    pub(crate) timed: bool,
    /// Whether a message tells of it, and not the end of the session.
    pub(crate) is_sent: bool,
    pub(crate) prefixes: Prefixes,
    /// The route on the wire.
    pub(crate) sent: Version,
    /// What the source's path is from now on: nothing also after a route that is a loop or a leak.
    pub(crate) path: Path,
}

pub(crate) struct World {
    pub(crate) peers: Vec<Peer>,
    pub(crate) prefixes: Vec<Prefix>,
    ids: HashMap<Prefix, PrefixId>,
    /// By version.
    routes: Vec<(Path, Box<Attributes>)>,
    ranks: Vec<Rank>,
    /// After all changes made so far.
    pub(crate) table: Table,
    /// What the clients with ADD-PATH have been told in earlier phases.
    pub(crate) path_ids: HashMap<PeerId, PathIds>,
    /// FRR sends a peer its own path back, to be dropped as a loop, and adds a MED of 0 to what it
    /// reflects. Both are harmless, but Stratus promises to do neither.
    pub(crate) allow_frr_habits: bool,
}

impl World {
    pub(crate) fn new(peers: Vec<Peer>) -> Self {
        let ids = HashMap::default();
        Self {
            peers,
            prefixes: vec![],
            ids,
            routes: vec![],
            ranks: vec![],
            table: vec![],
            path_ids: HashMap::default(),
            allow_frr_habits: false,
        }
    }

    pub(crate) fn id_of(&self, prefix: &Prefix) -> Option<PrefixId> {
        self.ids.get(prefix).copied()
    }

    pub(crate) fn add_prefix(&mut self, prefix: Prefix) -> PrefixId {
        *self.ids.entry(prefix).or_insert_with(|| {
            self.prefixes.push(prefix);
            self.table.push(SmallVec::new());
            self.prefixes.len() as PrefixId - 1
        })
    }

    pub(crate) fn peer(&self, id: PeerId) -> &Peer {
        &self.peers[usize::from(id)]
    }

    pub(crate) fn rank(&self, version: Version) -> Option<&Rank> {
        self.ranks.get(version as usize)
    }

    pub(crate) fn path(&self, version: Version) -> Option<Path> {
        Some(self.routes.get(version as usize)?.0)
    }

    /// A route's attributes as its source sent them.
    pub(crate) fn sent(&self, version: Version) -> Option<&Attributes> {
        Some(&self.routes.get(version as usize)?.1)
    }

    /// A route's attributes as a peer must get them.
    pub(crate) fn exported(&self, version: Version, form: Form) -> Option<Attributes> {
        let (path, sent) = self.routes.get(version as usize)?;
        Some(reflector::export(sent, self.peer(path.source), form))
    }

    /// The route that some received attributes claim to be.
    pub(crate) fn claimed_by(&self, attributes: &Attributes) -> Option<Path> {
        let [_, _, version] = attributes
            .large_communities
            .iter()
            .find(|large| large[0] == TAG)?;
        Some(self.routes.get(*version as usize)?.0)
    }

    pub(crate) fn best(&self, paths: impl Iterator<Item = Path> + Clone) -> Path {
        let ranked = paths.filter_map(|path| Some((path, self.rank(path.version)?)));
        reference::best(ranked).unwrap_or(Path::nothing(PRIMARY))
    }

    pub(crate) fn best_now(&self, prefix: PrefixId) -> Path {
        self.best(self.table[prefix as usize].iter().copied())
    }

    /// Names a route for people.
    pub(crate) fn describe(&self, version: Version) -> String {
        match self.routes.get(version as usize) {
            Some((path, _)) => format!("v{version} from {}", self.peer(path.source).address),
            None => "nothing".into(),
        }
    }

    /// Carries out intents in the order of their due times.
    pub(crate) fn enact(&mut self, mut intents: Vec<Intent>) -> Vec<Change> {
        intents.sort_by_key(|intent| intent.due_us);
        intents
            .into_iter()
            .filter_map(|intent| self.enact_one(intent))
            .collect()
    }

    fn enact_one(&mut self, intent: Intent) -> Option<Change> {
        let Intent {
            due_us,
            source,
            mut prefixes,
            operation,
            timed,
        } = intent;
        let (nothing, is_sent) = (Path::nothing(source), operation != Operation::EndSession);
        let (sent, path) = match operation {
            Operation::Withdraw | Operation::EndSession => (NOTHING, nothing),
            Operation::Announce(attributes) => {
                let is_void = REFLECTOR.rejects(&attributes, &self.peer(source).neighbour());
                let path = self.add_route(source, attributes);
                (path.version, if is_void { nothing } else { path })
            }
            Operation::Repeat => {
                prefixes.truncate(1);
                let paths = &self.table[*prefixes.first()? as usize];
                let path = *paths.iter().find(|path| path.source == source)?;
                (path.version, path)
            }
        };
        for &prefix in &prefixes {
            let paths = &mut self.table[prefix as usize];
            if let Some(index) = paths.iter().position(|old| old.source == source) {
                paths.swap_remove(index);
            }
            paths.extend((path != nothing).then_some(path));
        }
        Some(Change {
            due_us,
            acked_us: None,
            timed,
            is_sent,
            prefixes,
            sent,
            path,
        })
    }

    fn add_route(&mut self, source: PeerId, mut attributes: Box<Attributes>) -> Path {
        let (version, from) = (
            self.routes.len() as Version,
            &self.peers[usize::from(source)],
        );
        attributes
            .large_communities
            .push([TAG, source.into(), version]);
        let path = Path {
            version,
            source,
            barred: reflector::barred(&attributes, from),
            region: policies::region_of(&attributes),
        };
        self.ranks.push(reflector::rank(&attributes, from));
        self.routes.push((path, attributes));
        path
    }
}
