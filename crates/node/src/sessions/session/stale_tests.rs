//! Stale routes on an owner and its standby, which parses each message later, and so knows of later markers.

use std::collections::BTreeSet;

use bgp::{Attributes, Families, Family, GracefulRestart, Nlri, Prefix, RefreshKind};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::tests::{CONFIG, dialect, taken_over};
use super::*;
use crate::messages::changes::Changes;
use crate::sessions::journal::Phase;
use crate::view::View;

/// One session's two copies, and the shards. Its routes are the paths to one prefix.
pub(super) struct Pair {
    pub(super) owner: Session,
    pub(super) standby: Replica,
    pub(super) feed: Changes,
    pub(super) shards: rib::Shards,
    /// The path ids that the shards have.
    pub(super) held: BTreeSet<u32>,
    /// What the owner goes by, from the next move on.
    max_prefixes: usize,
    now: Instant,
}

fn limited_to(max_prefixes: usize) -> Config {
    Config::parse(&CONFIG.replace("2000", &max_prefixes.to_string())).unwrap()
}

fn replica(now: Instant) -> Replica {
    let mut replica = taken_over(Vec::new(), now).replica;
    if let Phase::Established(agreed) = &mut replica.phase {
        (agreed.dialect.enhanced_refresh, agreed.dialect.families) = (true, Families::ALL);
        agreed.graceful_restart = Some(GracefulRestart {
            restarting: true,
            restart_time: 60,
            families: Families::ALL,
            forwarding: Families::ALL,
            ..GracefulRestart::default()
        });
    }
    replica
}

pub(super) fn path(path_id: u32) -> [Nlri; 1] {
    let prefix = Prefix::from(IpAddr::from([192, 0, 2, 1]));
    [Nlri { prefix, path_id }]
}

pub(super) fn announcement(path_id: u32) -> Vec<u8> {
    let (mut out, attrs) = (Vec::new(), Attributes::new([10, 0, 0, 1].into()).to_bytes());
    bgp::write_announcements(&mut out, &attrs, &path(path_id), &dialect()).unwrap();
    out
}

pub(super) fn marker(kind: RefreshKind) -> Vec<u8> {
    kind.encode(Family::Ipv4).to_vec()
}

impl Pair {
    pub(super) fn new() -> Pair {
        let (now, config) = (Instant::now(), Config::parse(CONFIG).unwrap());
        let (owner, mut feed) = (
            Session::resume(replica(now), &config, 1500, now),
            Changes::new(),
        );
        feed.set_map(&View::lone(config.clone()).map);
        let mut shards = rib::Shards::new(config.into(), 0);
        shards.acquire(rib::shard_of(path(0)[0].prefix));
        shards.add_source(owner.source().unwrap());
        Pair {
            shards,
            owner,
            standby: replica(now),
            feed,
            held: BTreeSet::new(),
            max_prefixes: 2000,
            now,
        }
    }

    pub(super) fn receive(&mut self, bytes: Vec<u8>) {
        let record = Record::Input(bytes.into());
        self.standby.apply(record.clone());
        self.owner.replica.apply(record);
        let feed = Some(&mut self.feed);
        (self.owner).parse(&mut Parser::default(), feed, usize::MAX, self.now);
    }

    pub(super) fn commit(&mut self) {
        let mut batch = Vec::new();
        self.owner.poll_records(&mut batch, 0, None);
        for (_, record) in batch {
            self.standby.apply(record.clone());
            self.owner.replica.apply(record);
        }
    }

    pub(super) fn sweep(&mut self) {
        self.owner.sweep(&mut self.feed, usize::MAX);
    }

    pub(super) fn deliver(&mut self) {
        for (_, frame) in self.feed.take().0 {
            assert_eq!(self.shards.apply(SessionId(1), &frame, |_| true), Ok(()));
        }
        let paths = self
            .shards
            .explain(path(0)[0].prefix, config::LocationId::OWN);
        self.held = paths.iter().map(|it| it.path_id).collect();
    }

    pub(super) fn begin_checkpoint(&mut self) {
        self.owner.begin_checkpoint();
        self.deliver();
    }

    pub(super) fn follow(&mut self) {
        (self.standby).follow_guarded(&mut Parser::default(), usize::MAX);
        self.standby.purge(usize::MAX);
    }

    /// The two change places, and what is in the feed is lost.
    pub(super) fn swap(self) -> Pair {
        let mut pair = self.swap_and_replay();
        pair.owner.refeed(&mut pair.feed, usize::MAX);
        pair
    }

    pub(super) fn swap_and_replay(mut self) -> Pair {
        self.feed.take();
        self.shards.abandon_prefix(SessionId(1));
        let config = limited_to(self.max_prefixes);
        let mut owner = Session::resume(self.standby, &config, 1500, self.now);
        owner.replay(self.now);
        let standby = self.owner.step_down(self.now);
        Pair {
            owner,
            standby,
            ..self
        }
    }

    /// The peer restarts gracefully, and its next session inherits the routes.
    pub(super) fn restart(mut self, moves_meanwhile: bool) -> Pair {
        assert!(self.owner.fsm.begin_restart(""));
        self.commit();
        self.receive(Vec::new());
        if moves_meanwhile {
            self = self.swap();
        }
        self.begin_checkpoint();
        self.owner.end_checkpoint();
        self.commit();
        assert!(self.owner.replica.is_settled());
        let config = limited_to(self.max_prefixes);
        let mut owner = Session::resume(replica(self.now), &config, 1500, self.now);
        let mut standby = replica(self.now);
        owner.inherit(&mut self.owner);
        owner.replica.inherit(self.owner.replica);
        standby.inherit(self.standby);
        let mut pair = Pair {
            owner,
            standby,
            ..self
        };
        pair.commit();
        pair
    }

    /// A joiner takes the standby's place, and has no routes until [`Pair::copy`].
    fn admit(&mut self) {
        let from = &self.owner.replica;
        self.standby = Replica::new(from.id, from.origin.clone(), from.fed, from.acked);
        from.to_records().for_each(|it| self.standby.apply(it));
    }

    fn copy(&mut self) {
        let (from, shard) = (&self.owner.replica, rib::shard_of(path(0)[0].prefix));
        let mut list = from.routes.list_shard(shard);
        let routes = (from.routes).copy_routes(&mut list, from.staleness.swept, usize::MAX);
        self.standby.routes.clear_shard(shard);
        self.standby.routes.add_copy(shard, &routes).unwrap();
    }

    pub(super) fn settle(&mut self) {
        self.commit();
        self.sweep();
        self.begin_checkpoint();
        self.owner.end_checkpoint();
        self.commit();
        self.sweep();
        self.follow();
    }
}

#[test]
fn a_standby_keeps_a_route_that_a_second_refresh_has_ended_until_the_shards_have_lost_it() {
    let [begin, end] = [RefreshKind::Begin, RefreshKind::End].map(marker);
    let mut pair = Pair::new();
    pair.receive([&begin[..], &announcement(1), &end].concat());
    pair.commit();
    pair.sweep();
    pair.begin_checkpoint();
    pair.receive([begin, end].concat());
    pair.owner.end_checkpoint();
    pair.commit();
    pair.follow();
    assert_eq!(pair.held, [1].into());

    let mut pair = pair.swap();
    pair.settle();
    assert_eq!(pair.held, [].into());
    assert!(pair.owner.replica.routes.is_empty() && pair.standby.routes.is_empty());
}

#[test]
fn refreshes_end_in_the_right_routes_whenever_the_session_moves() {
    for seed in 0..300 {
        let (mut rng, mut pair) = (StdRng::seed_from_u64(seed), Pair::new());
        let (mut live, mut resent) = (BTreeSet::new(), None::<BTreeSet<u32>>);
        for _ in 0..100 {
            let id = rng.random_range(1..6);
            match rng.random_range(0..17) {
                0 | 1 => {
                    pair.receive(announcement(id));
                    live.insert(id);
                    resent.iter_mut().for_each(|it| _ = it.insert(id));
                }
                2 => {
                    let mut bytes = Vec::new();
                    bgp::write_withdrawals(&mut bytes, &path(id), &dialect());
                    pair.receive(bytes);
                    live.remove(&id);
                }
                3 | 4 => {
                    pair.receive(marker(RefreshKind::Begin));
                    resent = Some(BTreeSet::new());
                }
                5 | 6 => {
                    pair.receive(marker(RefreshKind::End));
                    if let Some(resent) = resent.take() {
                        live.retain(|id| resent.contains(id));
                    }
                }
                7 => {
                    let kind = [RefreshKind::Begin, RefreshKind::End][id as usize % 2];
                    pair.receive(kind.encode(Family::Ipv6).to_vec());
                }
                8..=10 => pair.commit(),
                11 | 12 => pair.sweep(),
                13 => pair.begin_checkpoint(),
                14 => pair.owner.end_checkpoint(),
                15 => pair.follow(),
                _ => pair = pair.swap(),
            }
        }
        pair.settle();
        assert_eq!(pair.held, live, "seed {seed}");
        let lengths = [&pair.owner.replica, &pair.standby].map(|it| it.routes.len());
        assert_eq!(lengths, [live.len(); 2], "seed {seed}");
    }
}

/// The peer's limit at each move is just what it has alive.
#[test]
fn refreshes_restarts_and_new_copies_lose_no_route_and_no_session_at_a_move() {
    for seed in 0..2000 {
        let (mut rng, mut pair) = (StdRng::seed_from_u64(seed), Pair::new());
        let (mut live, mut resent) = (BTreeSet::new(), None::<BTreeSet<u32>>);
        let (mut is_restart, mut is_joining) = (false, false);
        let end = |live: &mut BTreeSet<u32>, resent: Option<BTreeSet<u32>>| {
            live.retain(|id| resent.as_ref().is_none_or(|it| it.contains(id)));
        };
        for _ in 0..100 {
            let id = rng.random_range(1..6);
            match rng.random_range(0..23) {
                0..=3 => {
                    pair.receive(announcement(id));
                    live.insert(id);
                    resent.iter_mut().for_each(|it| _ = it.insert(id));
                }
                4 | 5 => {
                    pair.receive(marker(RefreshKind::Begin));
                    resent = resent.filter(|_| is_restart).or(Some(BTreeSet::new()));
                }
                6 | 7 => {
                    pair.receive(marker(RefreshKind::End));
                    end(&mut live, resent.take_if(|_| !is_restart));
                }
                8 => {
                    pair = pair.restart(id == 1 && !is_joining);
                    end(&mut live, resent.filter(|_| is_restart));
                    (resent, is_restart) = (Some(BTreeSet::new()), true);
                }
                9 | 10 => {
                    pair.receive(bgp::end_of_rib(Family::Ipv4).to_vec());
                    end(&mut live, resent.take_if(|_| is_restart));
                    is_restart = false;
                }
                11..=13 => pair.commit(),
                14 | 15 => pair.sweep(),
                16 => pair.begin_checkpoint(),
                17 => pair.owner.end_checkpoint(),
                18 => pair.follow(),
                19 if id < 3 => {
                    pair.admit();
                    is_joining = true;
                }
                _ if std::mem::take(&mut is_joining) => pair.copy(),
                _ => {
                    pair.max_prefixes = live.len().max(1);
                    pair = pair.swap();
                    assert!(!pair.owner.fsm.has_ended(), "seed {seed}");
                    pair.max_prefixes = 2000;
                    pair.owner.handle_config(&limited_to(2000));
                }
            }
        }
        if is_joining {
            pair.copy();
        }
        pair.settle();
        assert_eq!(pair.held, live, "seed {seed}");
        let lengths = [&pair.owner.replica, &pair.standby].map(|it| it.routes.len());
        assert_eq!(lengths, [live.len(); 2], "seed {seed}");
    }
}

#[test]
fn a_standby_purges_what_its_owner_does_however_late_it_parses() {
    for seed in 0..500 {
        let (mut rng, mut pair) = (StdRng::seed_from_u64(seed), Pair::new());
        for _ in 0..rng.random_range(10..60) {
            match rng.random_range(0..20) {
                0..=3 => pair.receive(announcement(rng.random_range(1..20))),
                4 => pair.receive(marker(RefreshKind::Begin)),
                5..=8 => pair.receive([RefreshKind::Begin, RefreshKind::End].map(marker).concat()),
                9 | 10 => {
                    pair.begin_checkpoint();
                    pair.owner.end_checkpoint();
                }
                11 => pair.receive(bgp::end_of_rib(Family::Ipv4).to_vec()),
                12..=14 => {
                    pair.commit();
                    pair.sweep();
                }
                15 => pair.begin_checkpoint(),
                16 => pair.owner.end_checkpoint(),
                17 => pair.follow(),
                18 => pair = pair.swap(),
                _ if rng.random() => pair = pair.restart(rng.random()),
                _ => {
                    pair.admit();
                    pair.copy();
                }
            }
        }
        for _ in 0..2 {
            pair.commit();
            pair.follow();
            pair.begin_checkpoint();
            pair.owner.end_checkpoint();
        }
        pair.owner.replica.purge(usize::MAX);
        let lengths = [&pair.owner.replica, &pair.standby].map(|it| it.routes.len());
        assert_eq!(lengths[0], lengths[1], "seed {seed}");
    }
}

/// A peer that may have two routes, and whose first two the owner has purged and the standby has not.
fn with_leftovers() -> Pair {
    let mut pair = Pair::new();
    pair.max_prefixes = 2;
    pair.owner.handle_config(&limited_to(2));
    pair.receive([1, 2].map(announcement).concat());
    pair.receive([RefreshKind::Begin, RefreshKind::End].map(marker).concat());
    pair.commit();
    pair.sweep();
    pair.begin_checkpoint();
    pair.owner.end_checkpoint();
    pair.commit();
    pair.sweep();
    assert!(pair.owner.replica.routes.is_empty());
    pair
}

#[test]
fn a_new_owner_counts_no_route_towards_the_limit_that_the_last_had_purged() {
    for is_replayed in [true, false] {
        let mut pair = with_leftovers();
        if !is_replayed {
            pair = pair.swap();
        }
        pair.receive([3, 4].map(announcement).concat());
        if is_replayed {
            pair = pair.swap();
        }
        pair.settle();
        assert!(!pair.owner.fsm.has_ended());
        assert_eq!(pair.held, [3, 4].into());
    }
}

#[test]
fn dead_routes_make_no_room_for_live_ones_at_a_new_owner() {
    let mut pair = with_leftovers().swap();
    pair.receive([3, 4, 5].map(announcement).concat());
    assert!(pair.owner.fsm.has_ended());

    // These are let off as dead, and then come back to life.
    let mut pair = with_leftovers().swap();
    pair.receive([3, 1, 2].map(announcement).concat());
    pair.sweep();
    assert!(pair.owner.fsm.has_ended());
}

#[test]
fn a_new_owner_applies_a_lowered_limit_although_it_has_yet_to_purge() {
    let mut pair = with_leftovers();
    pair.receive([3, 4].map(announcement).concat());
    pair.begin_checkpoint();
    pair.owner.end_checkpoint();
    pair.commit();
    pair.max_prefixes = 1;
    assert!(pair.swap().owner.fsm.has_ended());
}

#[test]
fn dead_routes_are_let_off_in_the_peers_next_session_only_if_that_inherits_them() {
    let mut pair = with_leftovers().swap().restart(false);
    pair.receive([3, 4].map(announcement).concat());
    assert!(!pair.owner.fsm.has_ended());

    let (mut old, mut pair) = (with_leftovers().swap().owner, Pair::new());
    old.fsm.abort("it has nothing to hand over");
    pair.owner.handle_config(&limited_to(2));
    pair.owner.inherit(&mut old);
    pair.receive([3, 4, 5].map(announcement).concat());
    assert!(pair.owner.fsm.has_ended());
}

/// Bug 296. A walk of a full table takes tens of milliseconds, and a peer can send any number of markers (I10).
#[test]
fn dead_routes_stop_counting_at_their_marker_and_without_a_walk() {
    let mut pair = Pair::new();
    pair.owner.handle_config(&limited_to(2));
    let refresh = [RefreshKind::Begin, RefreshKind::End].map(marker).concat();
    for first in [1, 3, 5, 1] {
        let input = [&refresh[..], &announcement(first), &announcement(first + 1)].concat();
        pair.owner.replica.apply(Record::Input(input.into()));
        let feed = Some(&mut pair.feed);
        let parsed = (pair.owner).parse(&mut Parser::default(), feed, usize::MAX, pair.now);
        assert!(parsed.work < 32 && !pair.owner.fsm.has_ended());
    }
    pair.owner
        .replica
        .apply(Record::Input(announcement(3).into()));
    pair.receive(Vec::new());
    assert!(pair.owner.fsm.has_ended());
}

#[test]
fn a_new_owner_holds_the_live_routes_against_the_limit_in_one_slice() {
    let mut pair = with_leftovers();
    pair.receive([3, 4].map(announcement).concat());
    let mut owner = Session::resume(pair.standby, &limited_to(1), 1500, pair.now);
    owner.replay(pair.now);
    assert!(owner.refeed(&mut pair.feed, 8) <= 8 + 4);
    assert!(owner.fsm.has_ended());
}

#[test]
fn no_input_is_acknowledged_while_a_peers_markers_have_outrun_the_purge() {
    let mut pair = Pair::new();
    pair.owner.handle_config(&limited_to(2));
    let refresh = [RefreshKind::Begin, RefreshKind::End].map(marker).concat();
    pair.receive(Vec::from_iter(
        (1..=3).flat_map(|id| [announcement(id), refresh.clone()].concat()),
    ));
    (pair.owner.fsm.proposals().unwrap()).push_input(bgp::KEEPALIVE.into());
    for is_purged in [false, true] {
        if is_purged {
            pair.settle();
        }
        let mut batch = Vec::new();
        (pair.owner).poll_records(&mut batch, usize::MAX, Some(Content::Routes));
        assert_eq!(
            batch.iter().any(|(_, it)| matches!(it, Record::Input(_))),
            is_purged
        );
    }
}

#[test]
fn a_peer_that_ends_table_after_table_in_one_burst_is_closed() {
    let mut pair = Pair::new();
    pair.owner.handle_config(&limited_to(200));
    let (mut input, attrs) = (Vec::new(), crowded_routes().0);
    for round in 0..50 {
        let host = |it| Prefix::from(IpAddr::from([10, 1, round, it])).into();
        let names = Vec::from_iter((0..200).map(host));
        bgp::write_announcements(&mut input, &attrs, &names, &dialect()).unwrap();
        input.extend([RefreshKind::Begin, RefreshKind::End].map(marker).concat());
    }
    pair.receive(input);
    assert!(pair.owner.fsm.has_ended() && pair.owner.replica.routes.len() <= 5000);
}

#[test]
fn but_input_that_has_waited_for_a_takeover_is_not_taken_as_one_burst() {
    let mut pair = Pair::new();
    pair.max_prefixes = 200;
    let markers = [RefreshKind::Begin, RefreshKind::End].map(marker).concat();
    pair.receive(markers);
    pair.commit();
    let owner = pair.swap().owner;
    let credit = owner.reader.progress.credited(&owner.replica) - owner.replica.input.end();
    let shortest_routes = credit as usize / 3;
    assert!(2 * 200 + shortest_routes < 4096 + 4 * 200, "{credit}");
}

#[test]
fn a_peer_gains_no_room_by_reviving_its_dead_routes_after_a_takeover() {
    let mut pair = with_leftovers().swap();
    pair.receive([4, 2].map(announcement).concat());
    assert!(!pair.owner.fsm.has_ended());
    pair.receive(announcement(1));
    assert!(pair.owner.fsm.has_ended());
}

/// The owner has purged the first half of `routes`, and the standby has not. Also returns each half's UPDATEs.
fn with_heavy_leftovers((attrs, routes): (Vec<u8>, Vec<Nlri>), lags: bool) -> (Pair, [Vec<u8>; 2]) {
    let mut pair = Pair::new();
    pair.max_prefixes = routes.len();
    pair.owner.handle_config(&limited_to(routes.len()));
    let halves = [0, 1].map(|half| {
        let (mut out, half) = (Vec::new(), routes.chunks(routes.len() / 2).nth(half));
        bgp::write_announcements(&mut out, &attrs, half.unwrap(), &dialect()).unwrap();
        out
    });
    let refresh = [RefreshKind::Begin, RefreshKind::End].map(marker).concat();
    pair.receive(halves[0].clone());
    pair.begin_checkpoint();
    pair.owner.end_checkpoint();
    pair.receive(refresh.clone());
    pair.commit();
    pair.sweep();
    pair.begin_checkpoint();
    if lags {
        pair.receive(refresh);
        pair.commit();
    }
    pair.follow();
    pair.owner.end_checkpoint();
    pair.commit();
    pair.sweep();
    assert!(pair.owner.replica.routes.is_empty());
    (pair, halves)
}

/// Each half has 768 of the 1,024 paths that a peer may have to one prefix.
fn crowded_routes() -> (Vec<u8>, Vec<Nlri>) {
    let attrs = Attributes::new([10, 0, 0, 1].into()).to_bytes();
    (attrs.to_vec(), Vec::from_iter((1..=1536).flat_map(path)))
}

/// Each half takes 10 MB of the 16 that a peer may have in one shard.
fn large_routes() -> (Vec<u8>, Vec<Nlri>) {
    let mut attrs = crowded_routes().0;
    attrs.extend([0xd0, 200].into_iter().chain(3500u16.to_be_bytes()));
    attrs.resize(attrs.len() + 3500, 0);
    let prefixes = (10u32 << 24..).map(|it| Prefix::from(IpAddr::from(it.to_be_bytes())));
    let prefixes = prefixes.filter(|&it| rib::shard_of(it) == rib::ShardId(0));
    let routes = prefixes.map(|prefix| Nlri { prefix, path_id: 1 });
    (attrs, routes.take(6000).collect())
}

fn check_heavy_leftovers(routes: fn() -> (Vec<u8>, Vec<Nlri>)) {
    for is_replayed in [true, false] {
        let (mut pair, [first, second]) = with_heavy_leftovers(routes(), false);
        if !is_replayed {
            pair = pair.swap();
        }
        pair.receive(second);
        if is_replayed {
            pair = pair.swap();
        }
        assert!(!pair.owner.fsm.has_ended());
        assert_eq!(pair.owner.replica.routes.len(), pair.max_prefixes / 2);
        // It has gained no room.
        pair.deliver();
        pair.receive(first);
        assert!(pair.owner.fsm.has_ended());
    }
}

#[test]
fn dead_paths_crowd_no_prefix_while_their_purge_is_not_due_and_gain_their_peer_no_room() {
    for (is_moved, fresh) in [(false, 768), (true, 768), (false, 1100), (true, 1100)] {
        let mut pair = Pair::new();
        let paths = |ids: std::ops::Range<u32>| Vec::from_iter(ids.flat_map(announcement));
        pair.receive(paths(1..769));
        pair.begin_checkpoint();
        pair.owner.end_checkpoint();
        pair.receive([RefreshKind::Begin, RefreshKind::End].map(marker).concat());
        pair.receive(paths(1000..1000 + fresh));
        pair.commit();
        if is_moved {
            pair = pair.swap();
        }
        assert!(!pair.owner.fsm.has_ended() && pair.owner.reader.has_refed());
        pair.sweep();
        pair.begin_checkpoint();
        pair.owner.end_checkpoint();
        pair.commit();
        pair.sweep();
        assert_eq!(pair.owner.fsm.has_ended(), fresh > 1024);
        assert!(!pair.owner.reader.is_verdict_due);
    }
}

#[test]
fn a_takeover_spares_a_peer_with_many_dead_paths_to_one_prefix() {
    check_heavy_leftovers(crowded_routes);
}

#[test]
fn a_takeover_spares_a_peer_whose_dead_routes_have_large_attributes() {
    check_heavy_leftovers(large_routes);
}

/// The standby parses the first half when the journal no longer tells where the first refresh began.
#[test]
fn so_does_a_takeover_by_a_standby_that_lagged_by_a_whole_refresh() {
    let ended = [crowded_routes(), large_routes()].map(|routes| {
        let (mut pair, [_, second]) = with_heavy_leftovers(routes, true);
        pair.receive(second);
        pair.commit();
        assert!(!pair.owner.fsm.has_ended());
        pair.swap().owner.fsm.has_ended()
    });
    assert_eq!(ended, [false; 2]);
}

#[test]
fn a_peer_at_its_limit_cannot_have_its_dead_routes_walked() {
    let mut pair = with_leftovers().swap();
    let flap = [3, 4].map(announcement).concat().repeat(50);
    pair.owner.replica.apply(Record::Input(flap.into()));
    pair.owner.begin_barrier();
    let mut steps = 0;
    while !pair.owner.pass_barrier() {
        (pair.owner).parse(&mut Parser::default(), Some(&mut pair.feed), 1, pair.now);
        steps += 1;
        assert!(steps <= rib::SHARDS + 100);
    }
    assert!(steps == 100 && !pair.owner.fsm.has_ended());
}
