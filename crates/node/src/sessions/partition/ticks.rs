//! A group's tick, which costs what its sessions have done since the last, and not what they number.
//!
//! A session is *awake* from when anything is done to it until a tick finds it idle. It then sleeps until
//! its next timer. Ticks pass sleeping sessions by, and reports take them from their slot's `summary`.
//!
//! Under churn every session is sent something all the time. In a *crowded* group, one that only sends therefore
//! sleeps through three ticks in four, and only every fifth tick is a *census*, which renews the summaries.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Instant;

use cluster::SlotId;

use super::Slots;
use super::copy::SlotReplica;
use crate::clock::Tick;
use crate::sessions::session::{Event, Replica};
use crate::view::View;

/// With more sessions a group is crowded. A tick that visits so many takes a few milliseconds.
const CROWD: usize = 512;
/// With more, one step that sends to all of them outlasts a tick.
const OVERLOAD: usize = 2048;
const TICKS_PER_CENSUS: u32 = 5;

/// The peers to which we open a connection ourselves.
pub(super) fn active_peers(view: &View) -> BTreeMap<SlotId, Vec<IpAddr>> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    for (peer, _) in view.config.active_peers() {
        all.entry(view.slot_of(peer)).or_default().push(peer);
    }
    all
}

impl Slots {
    /// Runs the sessions' timers, and dials the peers that wait for us to. Unless `has_cut`, this
    /// node's way to no peer is down.
    pub(crate) fn tick(
        &mut self,
        has_cut: bool,
        is_cut_off_from: impl Fn(IpAddr) -> bool,
        now: Instant,
    ) {
        let previous = std::mem::replace(&mut self.last_tick, now);
        let tick = Tick { previous, now };
        // These concern every session while they last, and so does their end.
        let concerns_all = has_cut || self.held.is_running(now) || self.is_deferring();
        if std::mem::replace(&mut self.wakes_all, concerns_all) || concerns_all || tick.is_pause() {
            self.wake_all();
        }
        for copy in self.copies.values_mut() {
            copy.tick(tick);
        }
        let [tags, _] = self.directory.tag_keys();
        for owner in self.owned.values_mut() {
            owner.sessions.wake_due(now);
            for session in owner.sessions.awake_mut() {
                session.set_held(self.held.includes(session.address(), now));
                session.set_cut_off(has_cut && is_cut_off_from(session.address()), now);
            }
            owner.listing_changed |= owner.handshakes.needs_new_key(tags, now);
            owner.tick(tick, &mut self.output);
            owner.hold_downs.tick_as_owner(now);
            owner.enforce_hold_downs(&self.view.config);
        }
        if (self.output.events.iter()).any(|(_, event)| matches!(event, Event::KeptAlive)) {
            for owner in self.owned.values_mut() {
                owner.sessions.wake_if(|it| it.may_keep_alive(now));
                (owner.sessions.ready_mut()).for_each(|session| _ = session.keep_alive(now));
            }
        }
        self.review_cuts(has_cut.then_some(is_cut_off_from), now);
        self.review_deferral(now);
        self.run_bfd(now);
        self.limit_taps();
        if !self.is_stopping {
            self.dial(now);
        }
    }

    pub(crate) fn share_intake(&mut self, now: Instant) {
        let group = (self.session_count(), self.pacing.distance);
        let awake = (self.owned.values_mut()).flat_map(|it| it.sessions.awake_mut());
        self.intake.share(awake, group, now);
    }

    pub(crate) fn wake_all(&mut self) {
        (self.owned.values_mut()).for_each(|owner| owner.sessions.wake_all());
    }

    fn dial(&mut self, now: Instant) {
        let config = &self.view.config;
        for owner in self.owned.values_mut() {
            let (slot, sessions) = (owner.id(), &owner.sessions);
            let unconnected = sessions.summary.unconnected.get_or_init(|| {
                let all = self.active_peers.get(&slot).into_iter().flatten().copied();
                (all.filter(|&peer| sessions.find(peer, |it| it.fsm.has_connection()).is_none()))
                    .collect()
            });
            for &remote in unconnected {
                if owner.hold_downs.get(remote).is_none()
                    && sessions
                        .find(remote, |it| it.fsm.has_connection())
                        .is_none()
                    && let Some(peer) = config.peer(remote)
                    && let Some(local) = peer.group.address_for(remote)
                {
                    (owner.handshakes).dial(local, remote, peer, self.mtu, &mut self.rng, now);
                }
            }
        }
    }

    /// The part of a tick that needs no lease. Idle sessions fall asleep, and all slots and other sessions become ready.
    /// Returns whether it was a census.
    pub(crate) fn review(&mut self) -> bool {
        self.defer_freeing_closed_sessions();
        self.repeat_unparsed();
        let is_census = self.is_census_due();
        if is_census {
            self.summarise();
            self.drop_unneeded_passes();
        }
        let ticks = self
            .crowded_ticks
            .map_or(0, |it| (it + 1) % TICKS_PER_CENSUS);
        self.crowded_ticks = (self.session_count() > CROWD).then_some(ticks);
        self.pacing.has_news = true;
        (self.checkpoint.is_due, self.samples.has_begun) = (true, false);
        let last_tick = self.last_tick;
        for owner in self.owned.values_mut() {
            owner.followers.tell_commit(&owner.journal, &mut self.links);
            owner.declared.is_due = true;
            (owner.sessions).sleep_if(|it| it.is_idle(last_tick).then(|| it.poll_timeout()));
        }
        for copy in self.copies.values_mut() {
            (copy.replicas).sleep_if(|replica| replica.fall_asleep(copy.last_tick).then_some(None));
        }
        is_census
    }

    pub(crate) fn is_overloaded(&self) -> bool {
        self.crowded_ticks.is_some() && self.session_count() > OVERLOAD
    }

    pub(super) fn is_census_due(&self) -> bool {
        self.crowded_ticks.is_none_or(|it| it == 0)
    }

    /// Forgets the summaries that no longer hold. Call it before reading any.
    pub(super) fn summarise(&mut self) {
        self.owned.values_mut().for_each(|it| it.note_deliveries());
        (self.owned.values_mut()).for_each(|it| {
            it.sessions
                .summarise(|it| (it.digest(), &it.replica.adj_rib_out))
        });
        (self.copies.values_mut())
            .for_each(|it| it.replicas.summarise(|it| (it.digest(), &it.adj_rib_out)));
    }

    /// A new view may concern any session, and any summary.
    pub(super) fn review_all(&mut self) {
        self.wakes_all = true;
        (self.owned.values_mut()).for_each(|it| it.sessions.forget_summary());
    }

    /// Those of [`Self::replicas`] that are awake.
    pub(crate) fn awake_replicas(&self) -> impl Iterator<Item = &Replica> {
        let owned = self.owned.values().flat_map(|it| it.sessions.awake());
        (owned.map(|it| &it.replica)).chain(self.copies.values().flat_map(|it| it.replicas.awake()))
    }

    /// One `part` of the summary of each slot that it owns or copies. `sum` works it out where it is not known.
    pub(super) fn summaries<'a, T: 'a>(
        &'a self,
        part: fn(&super::summary::Summary) -> &std::cell::OnceCell<T>,
        sum: fn(&mut dyn Iterator<Item = &Replica>) -> T,
    ) -> impl Iterator<Item = &'a T> {
        let owned = self.owned.values().map(move |owner| {
            let all = &owner.sessions;
            part(&all.summary).get_or_init(|| sum(&mut all.iter().map(|it| &it.replica)))
        });
        owned.chain(self.copies.values().map(move |copy| {
            part(&copy.replicas.summary).get_or_init(|| sum(&mut copy.replicas.iter()))
        }))
    }

    pub(crate) fn usages(&self) -> impl Iterator<Item = &crate::sessions::usage::SlotUsage> {
        self.summaries(|it| &it.usage, crate::sessions::usage::SlotUsage::of)
    }
}

impl SlotReplica {
    fn tick(&mut self, tick: Tick) {
        if tick.is_pause() || self.last_tick != Some(tick.previous) {
            self.replicas.wake_all();
        }
        for replica in self.replicas.awake_mut() {
            replica.count_sleep(self.last_tick);
            replica.pass_time(tick.length());
        }
        self.last_tick = Some(tick.now);
        self.hold_downs.tick(tick.now);
    }
}
