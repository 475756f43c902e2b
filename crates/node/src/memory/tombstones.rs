//! Who pays for withdrawn prefixes, and for a crowded shard (I11).
//!
//! Every withdrawal is remembered for half a minute, at the cost of the peer that announced the
//! prefix. Beyond that it is kept for clients that are behind, and is never the announcer's to pay
//! for. While there is room, all are kept. Then those are forgotten that no such client can have been
//! sent. If the rest are still too many, the slow readers that need most of them are given up.
//!
//! Peers' growth is judged as if what a sweep has kept were not there. So sweeps alone must make
//! that room, and they keep pace with a feed that fills it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use cluster::{LogIndex, NodeId};
use rib::{CROWDED_SHARD, ENTRY_BYTES, Held, LocRib, MOST_ENTRIES};

use super::payers::{Entry, largest};
use crate::feed::{Laggard, Laggards};
use crate::view::View;

/// A session that is so many seconds behind is told of.
const BEHIND_S: usize = 4;
/// A tombstone of this age is there only for those: the horizon follows within 36 s.
const OLD_S: usize = 36;
/// What stands in for that when a shard is about to overflow.
const OLD_IN_HASTE_S: usize = 2 * BEHIND_S;
/// What a node has said of its laggards counts for so long, once it has no part in any slot.
const TOLD_FOR: Duration = Duration::from_secs(3);
/// Beyond so many in one message, neighbours are told of as one.
const MOST_LAGGARDS: usize = 400;
/// The oldest cached passes are told of singly, and the rest as one, which pins all that lies between.
const MOST_CACHED_ENDS: usize = 100;
/// Export lists its cached passes four times a second. One counts for 2 s, twice as long as a thread may be stuck.
const LISTS_OF_ENDS: usize = 8;

/// A sweep does not wait for the next second once routes have taken another such part of their room.
const SWEEP_PARTS: usize = 32;

/// The entries that peers may have in one shard, without the old tombstones.
const FULL_SHARD: usize = 2 * CROWDED_SHARD;

/// The Loc-RIB's newest change at each of the last seconds, newest first.
#[derive(Default)]
pub(super) struct Past {
    changes: VecDeque<LogIndex>,
    next: Option<Instant>,
}

impl Past {
    /// Returns whether another second has begun.
    pub(super) fn note(&mut self, changed: LogIndex, now: Instant) -> bool {
        let is_due = self.next.is_none_or(|next| next <= now);
        if is_due {
            self.next = Some(now + Duration::from_secs(1));
            self.changes.truncate(OLD_S);
            self.changes.push_front(changed);
        }
        is_due
    }

    /// Takes from another node the seconds that this process has not seen.
    pub(super) fn learn(&mut self, theirs: &[LogIndex]) {
        let changed = self.ago(0);
        let len = self.changes.len().max(theirs.len());
        self.changes.resize(len, LogIndex(0));
        for (own, &index) in self.changes.iter_mut().zip(theirs) {
            if *own == LogIndex(0) {
                *own = index.min(changed);
            }
        }
    }

    fn ago(&self, seconds: usize) -> LogIndex {
        self.changes.get(seconds).copied().unwrap_or_default()
    }
}

/// Where the passes end that export has cached, and that a session may join. One may just have joined a
/// pass that is no longer open, so an end outlasts it until that session's group has reported.
#[derive(Default)]
pub(crate) struct CachedEnds(VecDeque<Vec<LogIndex>>);

impl CachedEnds {
    pub(crate) fn note(&mut self, ends: Vec<LogIndex>) {
        self.0.push_front(ends);
        self.0.truncate(LISTS_OF_ENDS);
    }

    /// In rising order.
    pub(super) fn all(&self) -> Vec<LogIndex> {
        Vec::from_iter(BTreeSet::from_iter(self.0.iter().flatten().copied()))
    }
}

/// The room for their tombstones that slow readers keep however much others' routes take.
fn least_for_laggards(room_bytes: usize) -> usize {
    room_bytes / 16
}

/// Those of a node's sessions that the others must know of, and the cached passes that could make more such.
pub(super) fn laggards<'a>(
    all: impl Iterator<Item = &'a Laggard>,
    cached_ends: &[LogIndex],
    seen: LogIndex,
    past: &Past,
) -> Laggards {
    let others_from = past.ago(BEHIND_S);
    let behind = all.filter(|it| it.first < others_from);
    let behind = Vec::from_iter(BTreeSet::from_iter(behind.copied()));
    let runs = behind.chunks(behind.len().div_ceil(MOST_LAGGARDS).max(1));
    let as_one = |run: &[Laggard]| Laggard {
        first: run[0].first,
        last: run.iter().map(|it| it.last).fold(run[0].last, Ord::max),
        is_slow: run.iter().any(|it| it.is_slow),
    };
    let mut all = Vec::from_iter(runs.map(as_one));
    // One that a session holds is left to that, or its own pass would keep a slow reader from being given up.
    let is_held = |end| all.iter().any(|it| (it.first..=it.last).contains(end));
    let ends = (cached_ends.iter()).filter(|&end| *end < others_from && !is_held(end));
    let ends = Vec::from_iter(ends.map(|&end| Laggard::new(end..=end, false)));
    let (oldest, rest) = ends.split_at(ends.len().min(MOST_CACHED_ENDS));
    all.extend(oldest);
    all.extend((!rest.is_empty()).then(|| as_one(rest)));
    Laggards {
        all,
        others_from,
        seen,
        past: past.changes.iter().copied().collect(),
    }
}

#[derive(Default)]
pub(crate) struct Tombstones {
    /// What routes take of the node's memory, without the sessions' output.
    pub(crate) routes_bytes: usize,
    /// The next sweep begins at once when they take this much.
    due_at_bytes: usize,
    past: Past,
    laggards: BTreeMap<NodeId, (Laggards, Instant)>,
    /// A pass leaves a withdrawal out if its route has flapped since. A table that has yet to see that
    /// flap still needs the tombstone, so a report waits here until the table has come as far.
    early: BTreeMap<NodeId, (Laggards, Instant)>,
    /// Nothing is kept for these. Their sessions end when they next ask for what has been forgotten.
    given_up: BTreeSet<Laggard>,
    /// The spans of the last sweep, until its outcome has been judged.
    swept: Vec<Held>,
}

impl Tombstones {
    pub(crate) fn note(&mut self, node: NodeId, laggards: Laggards, now: Instant) {
        // One that has looked further does not displace it, or a table that is always behind would take up none.
        // Others do, as it may be of a log that has since been given up.
        if (self.early.get(&node)).is_none_or(|(waiting, _)| laggards.seen <= waiting.seen) {
            self.early.insert(node, (laggards, now));
        }
    }

    /// Returns the peers that crowd a shard.
    pub(crate) fn review(&mut self, table: &mut LocRib, view: &View, now: Instant) -> Vec<IpAddr> {
        let reached = (self.early).extract_if(.., |_, (it, _)| it.seen <= table.applied());
        self.laggards.extend(reached);
        if self.past.note(table.changed(), now) {
            (self.laggards).retain(|&node, (_, at)| may_hold(view, node) || now < *at + TOLD_FOR);
            self.due_at_bytes = 0;
        }
        if let Some(kept) = table.kept_by_sweep() {
            self.judge(kept, table, view);
            if self.routes_bytes >= self.due_at_bytes {
                self.due_at_bytes = self.routes_bytes + view.budget.routes_bytes / SWEEP_PARTS;
                self.sweep(table, view);
            }
        }
        let payers = |crowd: &[(usize, IpAddr)]| {
            let entries: usize = crowd.iter().map(|&(entries, _)| entries).sum();
            let excess = entries.saturating_sub(FULL_SHARD);
            largest(crowd.to_vec(), excess, |peer| Entry::of(peer, &view.config))
        };
        let old = self.ago(OLD_S, table);
        table.crowds(old).flat_map(payers).collect()
    }

    /// The newest change that any node had so many seconds ago.
    fn ago(&self, seconds: usize, table: &LocRib) -> LogIndex {
        let theirs = (self.laggards.values()).filter_map(|(it, _)| it.past.get(seconds).copied());
        (theirs.fold(self.past.ago(seconds), Ord::max)).min(table.changed())
    }

    /// How many tombstones laggards may have, while `left_bytes` are free for them.
    fn allowed(left_bytes: usize, table: &LocRib, view: &View) -> usize {
        let allowed = left_bytes.max(least_for_laggards(view.budget.routes_bytes)) / ENTRY_BYTES;
        match table.most_tombstones_in_a_shard() > MOST_ENTRIES / 4 {
            true => allowed.min(MOST_ENTRIES / 8),
            false => allowed,
        }
    }

    /// Beyond seven eighths, peers are closed for their growth.
    fn left_bytes(&self, view: &View) -> usize {
        (view.budget.routes_bytes / 8 * 7).saturating_sub(self.routes_bytes)
    }

    /// Gives up those for which the last sweep has kept too much, unless it has been judged.
    fn judge(&mut self, kept: Vec<usize>, table: &LocRib, view: &View) {
        if self.swept.is_empty() {
            return;
        }
        let room_bytes = view.budget.routes_bytes;
        let all = Vec::from_iter(&self.all_laggards(table.horizon()) - &self.given_up);
        let mut costs = Vec::from_iter(kept.into_iter().zip(std::mem::take(&mut self.swept)));
        costs.sort_by_key(|&(kept, _)| kept);
        let left_bytes = match self.routes_bytes <= room_bytes / 2 {
            true => room_bytes,
            false => self.left_bytes(view),
        };
        let slow = Vec::from_iter(all.iter().copied().filter(|it| it.is_slow));
        let has_slow = |(_, span): &mut (_, Held)| slow.iter().any(|it| span.contains(&it.first));
        let of_slow = Vec::from_iter(costs.extract_if(.., has_slow));
        if self.give_up(&slow, of_slow, Self::allowed(left_bytes, table, view)) {
            return;
        }
        // The others' lag may be ours, so they go only when the share is full.
        if self.routes_bytes > room_bytes {
            self.give_up(&all, costs, least_for_laggards(room_bytes) / ENTRY_BYTES);
        }
    }

    /// Gives up `laggards`, the costliest first, until their spans need no more than is `allowed`.
    /// Returns whether it gave any up.
    fn give_up(
        &mut self,
        laggards: &[Laggard],
        mut costs: Vec<(usize, Held)>,
        allowed: usize,
    ) -> bool {
        let all: usize = costs.iter().map(|&(kept, _)| kept).sum();
        let mut needed = all;
        while needed > allowed
            && let Some((kept, span)) = costs.pop()
        {
            tracing::warn!(
                "{kept} withdrawn prefixes are forgotten for want of memory, so the peers that have \
                 not read of them lose their sessions when they read on; look for a slow peer"
            );
            let within = || laggards.iter().filter(|it| span.contains(&it.first));
            // One that holds a stretch of the log makes one span of all within it, who may cost nothing.
            let is_wide = |it: &Laggard| it.first < it.last;
            let has_wide = within().any(is_wide);
            (self.given_up).extend(within().filter(|it| is_wide(it) || !has_wide));
            self.due_at_bytes = 0;
            needed -= kept;
        }
        needed < all
    }

    /// Begins a sweep if room is short.
    fn sweep(&mut self, table: &mut LocRib, view: &View) {
        let allowed = Self::allowed(self.left_bytes(view), table, view);
        let in_a_shard = table.most_tombstones_in_a_shard();
        let mut all = self.all_laggards(table.horizon());
        self.given_up.retain(|it| all.contains(it));
        all.retain(|it| !self.given_up.contains(it));
        let old = match in_a_shard > MOST_ENTRIES / 4 {
            true => self.ago(OLD_IN_HASTE_S, table),
            false => self.ago(OLD_S, table),
        };
        // Reports do not reach a node that is out of service, or come from one. It waits while it can.
        let is_unheard = |&node: &NodeId| {
            view.map.tenure(node).is_none() && (node == view.me || may_hold(view, node))
        };
        let is_pressed = table.tombstones() > allowed && view.map.nodes.keys().any(is_unheard);
        let told = self.told_up_to(view);
        let old = if is_pressed { old } else { old.min(told) };
        let is_short = table.tombstones() > allowed / 4 || in_a_shard > CROWDED_SHARD;
        if is_short && table.horizon() < old {
            self.swept = spans(&all);
            table.begin_sweep(&self.swept, old);
            for it in &self.given_up {
                table.abandon(it.first..old.min(LogIndex(it.last.0.saturating_add(1))));
            }
            if told < old {
                table.abandon_up_to(old);
            }
        }
    }

    /// How far all nodes have said who needs tombstones. Silence does not mean that nobody does.
    fn told_up_to(&self, view: &View) -> LogIndex {
        let holders = view.map.nodes.keys().filter(|&&node| may_hold(view, node));
        let told = |node| (self.laggards.get(node)).map_or(LogIndex(0), |it| it.0.others_from);
        holders.map(told).min().unwrap_or_default()
    }

    fn all_laggards(&self, horizon: LogIndex) -> BTreeSet<Laggard> {
        let told = self.laggards.values().flat_map(|(it, _)| &it.all).copied();
        let mut all = BTreeSet::from_iter(told);
        // A node that has never been in service has heard of none, but the horizon stands just before the last.
        if all.is_empty() {
            all.insert(Laggard {
                first: horizon,
                last: LogIndex(horizon.0 + 1),
                is_slow: true,
            });
        }
        all
    }
}

fn may_hold(view: &View, node: NodeId) -> bool {
    view.map.tenure(node).is_some() || view.map.holds_anything(node)
}

fn spans(all: &BTreeSet<Laggard>) -> Vec<Held> {
    let mut spans = Vec::<Held>::new();
    for it in all {
        match spans.last_mut().filter(|last| it.first <= *last.end()) {
            Some(last) => *last = *last.start()..=it.last.max(*last.end()),
            None => spans.push(it.first..=it.last),
        }
    }
    spans
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_cached_pass_is_told_of_unless_a_session_holds_its_end() {
        let past = Past {
            changes: [LogIndex(50); OLD_S].into(),
            next: None,
        };
        let at = |index, is_slow| Laggard::new(LogIndex(index)..=LogIndex(index), is_slow);
        let ends = [10, 20, 50].map(LogIndex);
        let told = laggards([at(20, true)].iter(), &ends, LogIndex(50), &past);
        assert_eq!(told.all, [at(20, true), at(10, false)]);
    }

    #[test]
    fn cached_passes_take_no_room_from_sessions() {
        let past = Past {
            changes: [LogIndex(5000); OLD_S].into(),
            next: None,
        };
        let at = |index| Laggard::new(LogIndex(index)..=LogIndex(index), index > 999);
        let slow = Vec::from_iter((1000..).take(MOST_LAGGARDS).map(at));
        let ends = Vec::from_iter((0..1000).map(LogIndex));
        let told = laggards(slow.iter(), &ends, LogIndex(5000), &past);
        let oldest = Vec::from_iter((0..).take(MOST_CACHED_ENDS).map(at));
        let rest = Laggard::new(LogIndex(100)..=LogIndex(999), false);
        assert_eq!(told.all, [slow, oldest, vec![rest]].concat());
    }

    #[test]
    fn an_end_outlasts_its_pass_by_two_seconds() {
        let mut ends = CachedEnds::default();
        ends.note(vec![LogIndex(7), LogIndex(9)]);
        for _ in 0..7 {
            ends.note(vec![LogIndex(9)]);
            assert_eq!(ends.all(), [7, 9].map(LogIndex));
        }
        ends.note(vec![LogIndex(9)]);
        assert_eq!(ends.all(), [LogIndex(9)]);
    }
}
