//! The shards that the map gives this node, and how each gets its paths.
//!
//! The owner, the standby and the joiner of a shard are all fed its routes. Each *reads* it once: it
//! asks every slot for the routes that came before. A standby or a joiner does that in the background.
//!
//! A new owner decides nothing until its inputs are at least as new as its predecessor's (I7). So it
//! needs a report that each slot has made in the new epoch, which follows all that the slot has fed the
//! predecessor. If it has the paths already, it asks for that report alone, however large the table.
//!
//! A standby's paths are a cache. It drops them when import rules change or memory gets short, and reads
//! them again later. The map is not told, as an owner that lacks them simply reads the shard.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use cluster::{Content, Epoch, Holder, MapVersion, Request, SlotId};
use rib::{Lanes, LocRib, ShardId};

use crate::flow::copying;
use crate::mesh::Mesh;
use crate::messages::feed::{Feed, Wanted};
use crate::view::{self, View};

/// An outdated shard is read again once decisions have caught up with the last, or after this long.
const LONGEST_RENEWAL_WAIT: Duration = Duration::from_millis(100);

/// On average so many nodes read an outdated shard at a time. All ask the same few upstreams' owners, and a
/// shard's changes wait for as long as its read takes (journal/reimport.md).
const RENEWING_NODES: u32 = 5;
/// The pause that this asks of the others is no longer than this.
const LONGEST_RENEWAL_PAUSE: Duration = Duration::from_millis(100);

/// A background read is of about this many routes, or else of one shard.
const BACKGROUND_ROUTES: usize = 4096;
/// A pause as long as that read follows it, but no longer than this.
const LONGEST_PAUSE: Duration = Duration::from_millis(50);
/// So many slots whose size it does not know yet fill the window.
const UNKNOWN_AT_ONCE: usize = 16;

struct HeldShard {
    holder: Holder,
    /// None unless this node is the owner.
    epoch: Option<Epoch>,
}

/// What a shard waits for.
#[derive(Default)]
pub(super) struct Reading {
    /// What each slot has been asked for, until it reports. It is asked nothing else meanwhile, so no
    /// report can be taken for that of a later request.
    missing: BTreeMap<SlotId, Wanted>,
    /// The slots that a background read has yet to ask for their routes.
    unasked: Vec<SlotId>,
    /// Our own proposals that may hold decisions of it, and are not in the table yet.
    proposals: usize,
    /// It follows at once on a read that a change has overtaken.
    is_repeat: bool,
}

impl Reading {
    fn is_over(&self, view: &View) -> bool {
        !self.missing.keys().any(|&slot| view.awaits(slot))
            && self.unasked.is_empty()
            && self.proposals == 0
    }

    fn ask(
        &mut self,
        (slot, shard): (SlotId, ShardId),
        wanted: Wanted,
        view: &View,
        mesh: &mut Mesh,
    ) {
        self.missing.insert(slot, wanted);
        mesh.send(
            view.slot(slot).owner,
            &Feed::Read {
                slot,
                shard,
                wanted,
            },
        );
    }
}

#[derive(Default)]
pub(crate) struct ShardSet {
    all: BTreeMap<ShardId, HeldShard>,
    pub(super) reading: BTreeMap<ShardId, Reading>,
    /// Those of other owners whose paths it lacks, and is not reading.
    cold: BTreeSet<ShardId>,
    /// Those whose joiner it is, and has not said that it has read.
    joining: BTreeSet<ShardId>,
    /// Those that it has been reading for the first time since the last call of `take_has_read`.
    given: BTreeSet<ShardId>,
    /// Those of its own that may lack routes which have been released from the quarantine.
    incomplete: BTreeSet<ShardId>,
    /// When the next outdated shard is read again, however busy the others are.
    next_renewal: Option<Instant>,
    renewal: Series,
    background: Series,
    pub(crate) pauses: copying::Pauses,
    /// Shards are alike, so a slot's last answer in a series of background reads tells the size of its next.
    answers: BTreeMap<SlotId, AnswerSize>,
}

#[derive(Default)]
struct AnswerSize {
    last_bytes: Option<usize>,
    /// What the slot has fed since it was last asked, or last reported.
    fed_bytes: usize,
}

/// Reads that follow each other, with pauses between them.
#[derive(Clone, Copy, Default)]
enum Series {
    #[default]
    Idle,
    ReadingSince(Instant),
    PausedUntil(Instant),
}

impl Series {
    /// Begins the pause that `pause_after` makes of the last read's work, if that has not begun. Returns its end, unless it is over.
    fn pause(
        &mut self,
        pause_after: impl FnOnce(Duration) -> Duration,
        round_trip: Duration,
        now: Instant,
    ) -> Option<Instant> {
        if let Series::ReadingSince(began) = *self {
            let work = (now - began).saturating_sub(round_trip);
            *self = Series::PausedUntil(now + pause_after(work));
        }
        match *self {
            Series::PausedUntil(at) if now < at => Some(at),
            _ => None,
        }
    }
}

/// How long one of so many `nodes` pauses after it has read an outdated shard, which took this `work`.
fn renewal_pause(work: Duration, nodes: usize) -> Duration {
    let others = (nodes as u32).saturating_sub(RENEWING_NODES);
    (work * others / RENEWING_NODES).min(LONGEST_RENEWAL_PAUSE)
}

impl ShardSet {
    /// Follows the map, which has given `moved` slots new epochs.
    pub(super) fn follow(
        &mut self,
        shards: &mut Lanes,
        view: &View,
        moved: &[SlotId],
        mesh: &mut Mesh,
    ) {
        for shard in view::all_shards() {
            let placement = view.shard(shard);
            let holder = view.tenure().and(placement.holder(view.me));
            if (self.all.get(&shard)).is_some_and(|it| Some(it.holder) != holder) {
                self.forget(shard, shards);
            }
            let Some(holder) = holder else { continue };
            if let Some(reading) = self.reading.get_mut(&shard) {
                for &slot in moved {
                    if let Some(&wanted) = reading.missing.get(&slot) {
                        reading.ask((slot, shard), wanted, view, mesh);
                    }
                }
            }
            let epoch = (placement.owner == view.me).then_some(placement.epoch);
            let before = self.all.insert(shard, HeldShard { holder, epoch });
            if before.is_none() {
                self.joining.insert(shard);
            }
            if before.and_then(|it| it.epoch) != epoch {
                self.end_epoch(shard, shards);
                if epoch.is_some() {
                    self.take_over(shard, shards, view, mesh);
                }
            }
        }
    }

    fn forget(&mut self, shard: ShardId, shards: &mut Lanes) {
        self.all.remove(&shard);
        self.reading.remove(&shard);
        for set in [&mut self.cold, &mut self.joining, &mut self.incomplete] {
            set.remove(&shard);
        }
        shards.release(shard);
    }

    fn end_epoch(&mut self, shard: ShardId, shards: &mut Lanes) {
        // The new epoch has fenced off whatever we still have under way for it.
        self.reading.entry(shard).and_modify(|it| it.proposals = 0);
        shards.stand_by(shard);
        if self.incomplete.remove(&shard) || shards.has_halted(shard) || !shards.holds(shard) {
            self.cold.insert(shard);
            shards.release(shard);
        }
    }

    fn take_over(&mut self, shard: ShardId, shards: &mut Lanes, view: &View, mesh: &mut Mesh) {
        self.joining.remove(&shard);
        if let Some(reading) = self.reading.get_mut(&shard) {
            for slot in std::mem::take(&mut reading.unasked) {
                reading.ask((slot, shard), Wanted::Routes, view, mesh);
            }
        }
        if !self.cold.remove(&shard) {
            let reading = self.reading.entry(shard).or_default();
            for slot in view::all_slots() {
                if !reading.missing.contains_key(&slot) {
                    reading.ask((slot, shard), Wanted::Report, view, mesh);
                }
            }
        } else if !self.reading.contains_key(&shard) {
            self.read(shard, view::all_slots(), shards, view, mesh);
        }
    }

    pub(super) fn read(
        &mut self,
        shard: ShardId,
        slots: impl Iterator<Item = SlotId>,
        shards: &mut Lanes,
        view: &View,
        mesh: &mut Mesh,
    ) -> &mut Reading {
        self.given.extend((!shards.holds(shard)).then_some(shard));
        shards.acquire(shard);
        self.incomplete.remove(&shard);
        let mut reading = Reading::default();
        slots.for_each(|slot| reading.ask((slot, shard), Wanted::Routes, view, mesh));
        self.reading.entry(shard).insert_entry(reading).into_mut()
    }

    pub(crate) fn count_fed(&mut self, slot: SlotId, bytes: usize) {
        self.answers
            .entry(slot)
            .and_modify(|it| it.fed_bytes += bytes);
    }

    /// A slot has reported under the map that it had `seen`.
    pub(crate) fn handle_read_done(
        &mut self,
        (slot, shard): (SlotId, ShardId),
        seen: MapVersion,
        view: &View,
        mesh: &mut Mesh,
    ) {
        if self.epoch(shard).is_none()
            && let Some(size) = self.answers.get_mut(&slot)
        {
            size.last_bytes = Some(std::mem::take(&mut size.fed_bytes));
        }
        let is_early = self.epoch(shard).is_some_and(|it| !seen.includes(it));
        if let Some(reading) = self.reading.get_mut(&shard)
            && reading.missing.remove(&slot).is_some()
            && is_early
        {
            reading.ask((slot, shard), Wanted::Report, view, mesh);
        }
    }

    fn epoch(&self, shard: ShardId) -> Option<Epoch> {
        self.all.get(&shard)?.epoch
    }

    /// The shards of other owners whose paths it holds, or is reading.
    fn standing_by(&self) -> impl Iterator<Item = ShardId> {
        let others = self.all.iter().filter(|(_, it)| it.epoch.is_none());
        (others.map(|(&shard, _)| shard)).filter(|it| !self.cold.contains(it))
    }

    /// How many shards it could take over without a read.
    pub(crate) fn warm(&self) -> usize {
        (self
            .standing_by()
            .filter(|it| !self.reading.contains_key(it)))
        .count()
    }

    /// Drops the paths of those shards of other owners that are `unwanted`.
    pub(super) fn drop_standbys(
        &mut self,
        shards: &mut Lanes,
        unwanted: impl Fn(&Lanes, ShardId) -> bool,
    ) {
        for shard in Vec::from_iter(self.standing_by().filter(|&it| unwanted(shards, it))) {
            self.cold.insert(shard);
            shards.release(shard);
        }
    }

    /// Shards keep nothing of a quarantined route, so after a release each is read again in its turn.
    pub(super) fn read_all_again(&mut self, shards: &mut Lanes) {
        self.drop_standbys(shards, |_, _| true);
        let owned = self.all.iter().filter(|(_, it)| it.epoch.is_some());
        self.incomplete.extend(owned.map(|(&shard, _)| shard));
    }

    /// So many of our proposals have come back through the log.
    pub(super) fn handle_applied(&mut self, proposals: usize) {
        for reading in self.reading.values_mut() {
            reading.proposals = reading.proposals.saturating_sub(proposals);
        }
    }

    /// Whether some new shard has been read from the slots since the last call, however briefly. One that
    /// is read again does not count, as it grows only by what peers send and import lets in.
    pub(crate) fn take_has_read(&mut self) -> bool {
        let has_read = !self.given.is_empty();
        self.given.retain(|shard| self.reading.contains_key(shard));
        has_read
    }

    /// Lets one of its own shards decide, if any is ready. So many proposals are `in_flight`.
    pub(super) fn activate_one(
        &mut self,
        shards: &mut Lanes,
        (table, in_flight): (&LocRib, usize),
        view: &View,
        mesh: &mut Mesh,
    ) -> bool {
        let has_caught_up = |epoch: Epoch| table.is_ready() && table.applied().0 >= epoch.0;
        let mut reading = self.reading.iter();
        let ready = reading
            .find(|(shard, it)| self.epoch(**shard).is_some_and(has_caught_up) && it.is_over(view));
        let Some((&shard, read)) = ready else {
            return false;
        };
        // A change has overtaken its read. It would decide nothing until its turn, so it waits for none.
        // But only once: many reads side by side are slow, and further changes could overtake them for ever.
        let is_repeat = shards.has_halted(shard) && read.missing.is_empty() && !read.is_repeat;
        if is_repeat || !shards.holds(shard) {
            let reading = self.read(shard, view::all_slots(), shards, view, mesh);
            (reading.proposals, reading.is_repeat) = (in_flight, is_repeat);
        } else if shards.catch_up(shard, view.shard(shard).epoch.index(), table) {
            self.reading.remove(&shard);
            shards.activate(shard, table);
        }
        true
    }

    /// Begins to read an outdated shard again, unless another read is under way. Returns when to try again, if it only pauses.
    pub(super) fn renew_one(
        &mut self,
        shards: &mut Lanes,
        (is_busy, in_flight): (bool, usize),
        view: &View,
        mesh: &mut Mesh,
        now: Instant,
    ) -> Option<Instant> {
        self.reading.is_empty().then_some(())?;
        let pause_after = |work| renewal_pause(work, view.map.in_service().count());
        let pause_end = (self.renewal).pause(pause_after, mesh.longest_round_trip(), now);
        let shard = (shards.most_outdated()).or(self.incomplete.first().copied())?;
        if pause_end.is_some() && shards.is_deciding(shard) && !shards.has_halted(shard) {
            return pause_end;
        }
        let must_wait = is_busy && self.next_renewal.is_some_and(|at| now < at)
            // What changes during a read waits for the shard's review, so reviews must not pile up.
            || shards.has_unreviewed() && shards.is_deciding(shard)
            // Until then it decides as before, unless it has halted.
            || shards.awaits_costs() && !shards.has_halted(shard);
        if !must_wait {
            self.next_renewal = Some(now + LONGEST_RENEWAL_WAIT);
            self.renewal = Series::ReadingSince(now);
            (self.read(shard, view::all_slots(), shards, view, mesh)).proposals = in_flight;
        }
        None
    }

    /// Asks the next slots of the background reads, as far as their answers fit the [window](copying).
    /// Returns when to go on, if they pause.
    pub(super) fn continue_background_reads(
        &mut self,
        view: &View,
        mesh: &mut Mesh,
        now: Instant,
    ) -> Option<Instant> {
        (self.reading.values()).find(|it| !it.unasked.is_empty())?;
        if let end @ Some(_) = self.pauses.end(now) {
            return end;
        }
        let window_bytes = copying::window_bytes(mesh.longest_round_trip());
        let expected =
            |size: &AnswerSize| size.last_bytes.unwrap_or(window_bytes / UNKNOWN_AT_ONCE);
        let asked =
            (self.reading.values().flat_map(|it| it.missing.keys())).filter(|&&it| view.awaits(it));
        let mut asked_bytes: usize = asked
            .filter_map(|it| self.answers.get(it))
            .map(expected)
            .sum();
        for (&shard, reading) in &mut self.reading {
            while let Some(&slot) = reading.unasked.last() {
                let size = self.answers.entry(slot).or_default();
                if asked_bytes > 0 && asked_bytes + expected(size) > window_bytes {
                    return None;
                }
                self.pauses.note_bytes(size.last_bytes.unwrap_or(0), now);
                (asked_bytes, size.fed_bytes) = (asked_bytes + expected(size), 0);
                reading.unasked.pop();
                reading.ask((slot, shard), Wanted::Routes, view, mesh);
            }
        }
        None
    }

    /// Ends the background reads that are over, and tells the log. Without `has_room` for them, it
    /// reports its joiners unread, as no handover may wait for memory.
    pub(super) fn end_background_reads(
        &mut self,
        has_room: bool,
        view: &View,
        requests: &mut VecDeque<Request>,
    ) {
        let is_over =
            |shard: &ShardId, it: &mut Reading| self.all[shard].epoch.is_none() && it.is_over(view);
        let mut read = Vec::from_iter(self.reading.extract_if(.., is_over).map(|(shard, _)| shard));
        read.extend(self.joining.iter().take_while(|_| !has_room));
        read.retain(|shard| self.joining.remove(shard));
        requests.extend(read.into_iter().map(|shard| Request::ShardRead {
            generation: view.map.generation,
            shard,
            joiner: self.all[&shard].holder,
        }));
    }

    /// Begins to read some shards of other owners, if no other read is under way. The Loc-RIB has so
    /// many `routes`. Returns when to try again, if it is only too early.
    pub(super) fn begin_background_reads(
        &mut self,
        shards: &mut Lanes,
        routes: usize,
        view: &View,
        mesh: &mut Mesh,
        now: Instant,
    ) -> Option<Instant> {
        self.reading.is_empty().then_some(())?;
        let pause_after = |work: Duration| work.min(LONGEST_PAUSE);
        let pause_end = (self.background).pause(pause_after, mesh.longest_round_trip(), now);
        // A handover may wait for a joiner. The others come after the shards that it decides.
        let due = match self.joining.is_empty() && !shards.has_outdated() {
            true => &self.cold,
            false => &self.joining,
        };
        if due.is_empty() {
            self.answers.clear();
            return None;
        }
        if pause_end.is_some() {
            return pause_end;
        }
        self.background = Series::ReadingSince(now);
        let most = (BACKGROUND_ROUTES * rib::SHARDS / routes.max(1)).max(1);
        for shard in Vec::from_iter(due.iter().take(most).copied()) {
            self.cold.remove(&shard);
            // No other slot acknowledges a route before it has a later map than ours, and so feeds us.
            let slots = view::all_slots().filter(|&it| view.slot(it).content == Content::Routes);
            self.read(shard, std::iter::empty(), shards, view, mesh)
                .unasked = slots.collect();
        }
        Some(now)
    }
}

#[test]
fn only_a_large_cluster_pauses_between_outdated_shards_and_not_for_its_distance() {
    let (began, ms) = (Instant::now(), Duration::from_millis);
    for (nodes, read_ms, round_trip_ms, pause_ms) in [
        (5, 20, 0, None),
        (15, 20, 0, Some(40)),
        (15, 60, 40, Some(40)),
        (15, 900, 0, Some(100)),
    ] {
        let (mut series, end) = (Series::ReadingSince(began), began + ms(read_ms));
        let mut pause_at =
            |now| series.pause(|it| renewal_pause(it, nodes), ms(round_trip_ms), now);
        let pause_end = pause_ms.map(|it| end + ms(it));
        let seen = [end, end + ms(39), end + ms(100)].map(&mut pause_at);
        assert_eq!(seen, [pause_end, pause_end, None]);
    }
}
