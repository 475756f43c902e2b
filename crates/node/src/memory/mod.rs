//! Keeps a node inside its memory budget, at the cost of the peers that would take it outside (I9, I11).
//!
//! Caches and queues have fixed shares of the `budget`. Routes cannot be dropped or made to wait,
//! so their bytes are counted by peer: in Adj-RIBs-In, in shards and in the Loc-RIB. When they take
//! too much, `payers` says whom to close, and the owner of that peer's slot is told to do so,
//! whichever node that is. `ranges` bounds what one address after another can take. The old values that
//! are kept for peers that are behind give way to routes, and no peer is closed for them here. The
//! shards that the node only stands by for give way too.

mod load;
mod payers;
mod ranges;
mod shared_limits;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod work_tests;

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use cluster::{NodeId, SlotId, Tenure};
use rib::{Lanes, LocRib, SessionId};

use crate::clock::REPEAT_INTERVAL;
use crate::directory::Allowance;
use crate::mesh::Mesh;
use crate::messages::Usage;
use crate::messages::feed::{Allowed, Excess, Feed};
use crate::observe::MemoryStats;
use crate::view::{self, View};
use payers::{Census, Charge, Entry, Payers};
use ranges::{CappedRanges, ClosedRanges};
pub use shared_limits::at_risk_of_shared_limits;
pub(crate) use shared_limits::crowding;

/// However short a node is, its shards may grow by this much between two reviews.
const LEAST_STEP_BYTES: usize = 64 << 10;

/// While half of the room is free, only one review in so many looks at each peer, to note its size.
const REVIEWS_PER_NOTE: usize = 16;

/// Standbys that memory had no room for are not read again sooner, or a peer could keep that going.
const STANDBY_BACKOFF: Duration = Duration::from_secs(30);

/// A node that wants growth paused says so at every tick.
const PAUSED_FOR: Duration = Duration::from_secs(1);

const ALLOWED_PER_MESSAGE: usize = 1024;

pub(crate) struct Memory {
    /// As of the last review.
    pub(crate) stats: MemoryStats,
    payers: Payers,
    /// What each group of sessions last reported.
    usages: Vec<Usage>,
    pub(crate) capped_ranges: CappedRanges,
    pub(crate) closed_ranges: ClosedRanges,
    /// Floods wait, as old values have outgrown their room.
    pub(crate) overflows: bool,
    /// When some node last said that its own have.
    paused_at: Option<Instant>,
    /// What the sessions' output took at the last review.
    output_bytes: usize,
    evictions: BTreeMap<IpAddr, Eviction>,
    /// The one in which they were decided.
    tenure: Option<Tenure>,
    /// What paths and decisions took at the last review.
    reviewed_bytes: usize,
    /// The slots of which a group has reported copies since the last review. Its next report may come before that.
    joined: BTreeSet<SlotId>,
    /// How many slots and shards it held at the last review.
    work: [usize; 2],
    /// It had yet to free some paths of the shards that it had given up.
    is_freeing: bool,
    has_warned: bool,
    reviews: usize,
    /// When the cluster was last told its load.
    told_at: Option<Instant>,
    /// When there was last no room for standby shards, unless that is long ago.
    crowded_at: Option<Instant>,
}

struct Eviction {
    excess: Excess,
    /// The sessions whose routes this node's shards have dropped, and which must therefore end.
    sessions: Vec<SessionId>,
    next_order: Instant,
}

/// What holds routes, besides the sessions.
pub(crate) struct Holders<'a> {
    pub(crate) shards: &'a mut Lanes,
    /// Some new shard has been read from the slots since the last review.
    pub(crate) has_read: bool,
    pub(crate) sources: &'a BTreeMap<SlotId, Vec<SessionId>>,
    pub(crate) table: &'a LocRib,
}

impl Memory {
    /// A node that is nearly full must see what a peer's routes cost in the Loc-RIB as they come.
    pub(crate) fn allows_postponing(&self) -> bool {
        !self.payers.is_counting()
    }

    pub(crate) fn new(groups: usize) -> Memory {
        Memory {
            stats: MemoryStats::default(),
            payers: Payers::default(),
            usages: (0..groups).map(|_| Usage::default()).collect(),
            capped_ranges: CappedRanges::default(),
            closed_ranges: ClosedRanges::default(),
            overflows: false,
            paused_at: None,
            output_bytes: 0,
            evictions: BTreeMap::new(),
            tenure: None,
            reviewed_bytes: 0,
            joined: BTreeSet::new(),
            work: [0; 2],
            is_freeing: false,
            has_warned: false,
            reviews: 0,
            told_at: None,
            crowded_at: None,
        }
    }

    pub(crate) fn handle_usage(&mut self, group: usize, usage: Usage) {
        self.joined.extend(&usage.joined);
        self.usages[group] = usage;
    }

    pub(crate) fn handle_pause(&mut self, now: Instant) {
        self.paused_at = Some(now);
    }

    /// Whether a review cannot wait for the next tick. Import policy and rankings can make megabytes
    /// of a few bytes of input.
    pub(crate) fn is_due(&self, shards: &Lanes, table: &LocRib, view: &View) -> bool {
        let room_bytes = view.budget.routes_bytes;
        let free_bytes = room_bytes.saturating_sub(self.stats.routes_bytes() as usize);
        let step_bytes = (free_bytes / 16).max(LEAST_STEP_BYTES);
        quick_bytes(shards, table) > self.reviewed_bytes + step_bytes || shards.is_crowded()
    }

    /// Tells all nodes which ranges cost this one too much, and says which new peers there is room for.
    pub(crate) fn allowance(&mut self, mesh: &mut Mesh, view: &View, now: Instant) -> Allowance {
        let room_bytes = view.budget.routes_bytes;
        for &range in &self.payers.grown_ranges {
            let most = (self.usages.iter()).filter_map(|it| it.most_connected.get(&range));
            let cap = Feed::CapRange(range, most.copied().max().unwrap_or(0));
            (view.map.in_service()).for_each(|node| _ = mesh.send(node, &cap));
        }
        if self.overflows {
            (view.map.in_service()).for_each(|node| _ = mesh.send(node, &Feed::PauseGrowth));
        }
        let is_overfull = self.stats.routes_bytes() as usize > view.budget.most_routes_bytes();
        Allowance {
            sessions: ranges::most_sessions(room_bytes, view.map.in_service().count()),
            closed_ranges: self.closed_ranges.at(now).collect(),
            capped_ranges: self.capped_ranges.at(now).collect(),
            is_overfull,
            // Slow readers may keep an eighth for good, and must not keep a newcomer waiting with that.
            holds_first_tables: is_overfull && self.output_bytes > room_bytes / 4,
            pauses_growth: self.paused_at.is_some_and(|at| now < at + PAUSED_FOR),
        }
    }

    /// What routes took at the last review, without the sessions' output.
    pub(crate) fn held_bytes(&self) -> usize {
        self.used_bytes() - self.output_bytes
    }

    fn used_bytes(&self) -> usize {
        (self.stats.routes_bytes() + self.stats.standby_shards_bytes) as usize
    }

    /// No peer is closed while half of the room is free, and standbys have gone well before that.
    pub(crate) fn has_room_for_standbys(&mut self, view: &View, now: Instant) -> bool {
        // Until they are read, they are taken to be as large as its own shards.
        let standby_bytes = self.stats.standby_shards_bytes.max(self.stats.shards_bytes);
        if (self.stats.routes_bytes() + standby_bytes) as usize > view.budget.routes_bytes / 16 * 7
            && self.crowded_at.replace(now).is_none()
        {
            tracing::warn!(
                "the memory budget has no room for standby shards, so changes will wait longer \
                 after a node's death; raise `memory.budget_mib`, or add nodes"
            );
        }
        self.crowded_at.take_if(|at| now >= *at + STANDBY_BACKOFF);
        self.crowded_at.is_none()
    }

    /// Tells a node that has entered service what peers may return to.
    pub(crate) fn tell_of_allowed(&self, node: NodeId, mesh: &mut Mesh) {
        for some in self.payers.allowed().chunks(ALLOWED_PER_MESSAGE) {
            mesh.send(node, &Feed::Allowed(some.to_vec()));
        }
    }

    pub(crate) fn handle_allowed(&mut self, told: &[(IpAddr, Allowed)]) {
        self.payers.allow(told);
    }

    /// Whichever node runs short first names a peer, so every node counts the evictions of all.
    pub(crate) fn handle_eviction(
        &mut self,
        (peer, excess): (IpAddr, Excess),
        mesh: &mut Mesh,
        view: &View,
        now: Instant,
    ) {
        if matches!(excess, Excess::Growth | Excess::OversizedAttributes)
            && let Some(entry) = view.config.entry_for(peer.into())
            && self.closed_ranges.note_eviction(entry.range, peer, now)
        {
            let close = Feed::CloseRange(entry.range);
            (view.map.in_service()).for_each(|node| _ = mesh.send(node, &close));
        }
    }

    /// Counts what routes take, and closes the peers that cost too much.
    /// Returns whether the shards now ignore some session that has yet to end.
    pub(crate) fn review(
        &mut self,
        mut holders: Holders<'_>,
        mesh: &mut Mesh,
        view: &View,
        now: Instant,
    ) -> bool {
        // What an earlier tenure found may be long over, and the shards that had dropped those paths are gone.
        if std::mem::replace(&mut self.tenure, view.tenure()) != view.tenure() {
            self.evictions.clear();
        }
        let (census, mut has_cut_off) = (self.count(&mut holders, view), false);
        self.warn(&census);
        let crowding = holders.shards.take_crowding_peers();
        let crowding = crowding.map(|peer| (peer, Excess::Paths));
        let mut named = self.payers.name(&census, now);
        let is_spared = |peer| self.usages.iter().any(|it| it.spared.contains(&peer));
        named.retain(|&(peer, excess)| excess != Excess::UnreadOutput || !is_spared(peer));
        if self.overflows
            && let Some(range) = ranges::with_most(departed(&holders), &view.config)
        {
            (view.map.in_service()).for_each(|node| _ = mesh.send(node, &Feed::CloseRange(range)));
        }
        for (peer, excess) in crowding.chain(named) {
            let eviction = self.evictions.entry(peer).or_insert(Eviction {
                excess,
                sessions: Vec::new(),
                next_order: now,
            });
            // What is already in the feed must not be imported while the order is on its way.
            let had = eviction.sessions.len();
            (eviction.sessions).extend(holders.shards.remove_peer(peer));
            has_cut_off |= eviction.sessions.len() > had;
        }
        self.evictions.retain(|&peer, eviction| {
            if now < eviction.next_order {
                return true;
            }
            let (slot, excess) = (view.slot_of(peer), eviction.excess);
            let is_new = eviction.next_order == now;
            // An eviction is lost if the slot's owner dies, so it is repeated until the session has ended.
            let listed = holders.sources.get(&slot).map_or(&[][..], Vec::as_slice);
            eviction.sessions.retain(|session| listed.contains(session));
            let is_wanted = is_new || !eviction.sessions.is_empty();
            if is_wanted {
                let evict = Feed::Evict { peer, excess };
                (view.map.in_service()).for_each(|node| _ = mesh.send(node, &evict));
                eviction.next_order = now + REPEAT_INTERVAL;
            }
            is_wanted
        });
        has_cut_off
    }

    fn count(&mut self, holders: &mut Holders<'_>, view: &View) -> Census {
        let (usages, table) = (|| self.usages.iter(), holders.table);
        self.reviewed_bytes = quick_bytes(holders.shards, table);
        // Many sessions send the same chunks, and each chunk counts once.
        let chunks = BTreeMap::from_iter(usages().flat_map(|it| &it.chunks).copied());
        let own_output = usages().map(|usage| usage.output_bytes);
        let output_bytes: usize = own_output.chain(chunks.into_values()).sum();
        let input_bytes: usize = usages().map(|usage| usage.input_bytes).sum();
        let received = usages().flat_map(|usage| &usage.routes);
        let others = view::all_shards().filter(|&it| view.shard(it).owner != view.me);
        let standby_bytes: usize = others.map(|it| holders.shards.unshared_bytes(it)).sum();
        self.stats = MemoryStats {
            adj_ribs_in_bytes: received.map(|(_, weight)| weight.bytes as u64).sum(),
            shards_bytes: (holders.shards.trim().bytes - standby_bytes) as u64,
            standby_shards_bytes: standby_bytes as u64,
            loc_rib_bytes: table.weight().bytes as u64,
            session_buffers_bytes: (input_bytes + output_bytes) as u64,
            ..MemoryStats::default()
        };
        self.output_bytes = output_bytes;
        let work = [usages().map(|it| it.slots).sum(), holders.shards.held()];
        let had = std::mem::replace(&mut self.work, work);
        let has_lost_shards = work[1] < had[1] || self.is_freeing;
        self.is_freeing = has_lost_shards && holders.shards.is_freeing();
        let joined = std::mem::take(&mut self.joined);
        let mut census = Census {
            room_bytes: view.budget.routes_bytes,
            used_bytes: self.used_bytes(),
            output_bytes,
            slow_output_bytes: usages().map(|usage| usage.slow_output_bytes).sum(),
            charges: BTreeMap::new(),
            unread: Vec::new(),
            announced: holders.shards.take_announced(),
            undecided: holders.shards.backlog() + holders.shards.postponed(),
            is_taking_on_work: !joined.is_empty() || holders.has_read,
            has_given_up_work: work[0] < had[0] || has_lost_shards,
            is_copying: !table.is_ready(),
        };
        self.reviews += 1;
        if census.used_bytes > census.room_bytes / 2
            || self.reviews.is_multiple_of(REVIEWS_PER_NOTE)
        {
            census.unread = usages().flat_map(|it| &it.unread).copied().collect();
            census.charges = charges(holders, &self.usages, &joined, view);
        }
        // The configuration bounds our own routes, and no session would send them again.
        census.charges.remove(&config::OWN_SOURCE);
        (census.announced).retain(|&(peer, _)| peer != config::OWN_SOURCE);
        census
    }

    fn warn(&mut self, census: &Census) {
        let percent = 100 * census.used_bytes / census.room_bytes;
        if percent >= 70 && !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!(
                "routes take {percent}% of the memory that the budget has for them, and peers \
                 that add many more will be closed; raise `memory.budget_mib`, or add nodes"
            );
        }
        self.has_warned &= percent > 50;
    }
}

/// The peers that have no route any more, and whose routes lagging peers still hold.
fn departed(holders: &Holders<'_>) -> impl Iterator<Item = IpAddr> {
    let present = BTreeSet::from_iter(holders.shards.charges().map(|(peer, _)| peer));
    let all = holders.table.accounts();
    all.filter_map(move |(peer, it)| (it.prefixes == 0 && !present.contains(&peer)).then_some(peer))
}

/// The part of what routes take that is quick enough to count at every step.
fn quick_bytes(shards: &Lanes, table: &LocRib) -> usize {
    shards.charged_bytes() + table.decision_bytes()
}

fn charges(
    holders: &Holders<'_>,
    usages: &[Usage],
    joined: &BTreeSet<SlotId>,
    view: &View,
) -> BTreeMap<IpAddr, Charge> {
    let config = &view.config;
    let mut charges = BTreeMap::<IpAddr, Charge>::new();
    for (peer, account) in holders.table.accounts() {
        let charge = charges.entry(peer).or_default();
        charge.everywhere = account.weight();
        (charge.joint_bytes, charge.effects) = (account.joint_bytes, account.effects);
    }
    for &(peer, weight) in usages.iter().flat_map(|usage| &usage.routes) {
        let charge = charges.entry(peer).or_default();
        charge.placed += weight;
        charge.received += weight;
        charge.is_being_copied = joined.contains(&view.slot_of(peer));
    }
    for (peer, weight) in holders.shards.charges() {
        charges.entry(peer).or_default().placed += weight;
    }
    let best = BTreeMap::from_iter(
        holders
            .table
            .accounts()
            .map(|(peer, it)| (peer, it.prefixes)),
    );
    for (peer, entry_bytes, bytes) in
        (holders.shards).overcharges(|peer| best.get(&peer).copied().unwrap_or(0))
    {
        let charge = charges.entry(peer).or_default();
        charge.entry_bytes += entry_bytes;
        charge.overcharged_bytes += bytes;
    }
    for (&peer, charge) in &mut charges {
        charge.entry = Entry::of(peer, config);
    }
    charges
}
