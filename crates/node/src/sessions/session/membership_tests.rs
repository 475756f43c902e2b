//! When a session's memberships become its filter.

use std::time::{Duration, Instant};

use bgp::{Attributes, Dialect, Family, Membership, Opaque, Route};
use config::Config;

use super::tests::{CONFIG, taken_over_in};
use super::{FilterTurns, Session, memberships::Memberships};
use crate::sessions::journal::{EndMarker, Phase, Record};
use crate::sessions::read_indexes::ReadIndexes;

fn dialect() -> Dialect {
    Dialect {
        families: [Family::Vpnv4, Family::RtConstrain].into_iter().collect(),
        ..Dialect::default()
    }
}

fn joining(targets: impl IntoIterator<Item = u64>) -> Vec<u8> {
    let route = |it| Route::<Opaque>::named(Membership::new(1, it, 64).unwrap().key(), 0);
    let (routes, mut bytes) = (Vec::from_iter(targets.into_iter().map(route)), Vec::new());
    let attrs = Attributes::new([10, 0, 0, 1].into()).to_bytes();
    Route::announce(&mut bytes, &attrs, &routes, &dialect()).unwrap();
    bytes
}

/// It has just been established.
fn begun(now: Instant) -> Session {
    let mut session = taken_over_in(dialect(), Vec::new(), now);
    Memberships::begin(&mut session.fsm);
    commit(&mut session);
    session
}

fn commit(session: &mut Session) {
    let (proposals, mut batch) = (session.fsm.proposals().unwrap(), Vec::new());
    proposals.drain(session.replica.id, &mut batch, Some(usize::MAX), true);
    batch
        .into_iter()
        .for_each(|(_, record)| session.replica.apply(record));
}

fn hear(session: &mut Session, input: Vec<u8>, now: Instant) {
    session.replica.apply(Record::Input(input.into()));
    let out = &mut crate::messages::changes::Changes::new();
    out.set_room(|_| usize::MAX);
    session.parse(&mut Default::default(), Some(out), usize::MAX, now);
    commit(session);
}

#[test]
fn bug_900_a_membership_and_the_end_of_memberships_each_need_a_read_index_of_the_majority() {
    let (mut now, mut read_indexes) = (Instant::now(), ReadIndexes::default());
    let mut session = begun(now);
    for input in [
        Vec::new(),
        joining([7]),
        bgp::end_of_rib(Family::RtConstrain),
    ] {
        now += Duration::from_secs(2);
        hear(&mut session, input, now);
        session.follow_memberships(&mut FilterTurns::default(), now);
        assert!(session.awaits_read_index(&mut read_indexes) && read_indexes.begin(now));
        read_indexes.handle_proved(now);
        assert!(!session.awaits_read_index(&mut read_indexes));
    }
}

#[test]
fn changes_during_a_slow_read_index_do_not_make_it_void() {
    let (asked, mut read_indexes) = (Instant::now(), ReadIndexes::default());
    let mut session = begun(asked);
    for second in 0..5 {
        let now = asked + Duration::from_secs(second);
        hear(&mut session, joining([second]), now);
        session.follow_memberships(&mut FilterTurns::default(), now);
        assert!(session.awaits_read_index(&mut read_indexes));
        read_indexes.begin(now);
    }
    read_indexes.handle_proved(asked);
    assert!(!session.awaits_read_index(&mut read_indexes));
}

#[test]
fn bug_908_the_end_of_memberships_moves_with_the_session() {
    let now = Instant::now();
    let mut session = begun(now);
    hear(&mut session, bgp::end_of_rib(Family::RtConstrain), now);
    let mut replica = session.replica;
    replica.apply(Record::Fed(replica.parsed));
    let mut session = Session::resume(replica, &Config::parse(CONFIG).unwrap(), 1500, now);
    assert!(session.adj_rib_out().awaits_memberships());
    session.follow_memberships(&mut FilterTurns::default(), now);
    assert!(!session.adj_rib_out().awaits_memberships());
}

#[test]
fn bug_1069_large_filters_are_made_in_turns_which_a_small_one_does_not_wait_for() {
    let (mut now, mut turns) = (Instant::now(), FilterTurns::default());
    let mut sessions = Vec::from_iter([1900; 200].into_iter().chain([10]).map(|count| {
        let mut session = begun(now);
        hear(&mut session, joining(0..count), now);
        session
    }));
    let has_filter = |it: &&Session| !it.adj_rib_out().filter().unwrap().is_nothing();
    for tick in 0..5 {
        (sessions.iter_mut()).for_each(|it| it.follow_memberships(&mut turns, now));
        assert!(sessions.iter().filter(has_filter).count() <= 2 + 60 * tick);
        assert!(has_filter(&&sessions[200]));
        now += Duration::from_millis(50);
    }
    assert_eq!(sessions.iter().filter(has_filter).count(), sessions.len());
}

#[test]
fn bug_921_a_vpn_refresh_ends_the_wait_for_memberships_without_graceful_restart() {
    let now = Instant::now();
    let mut session = begun(now);
    for (family, waits) in [(Family::RtConstrain, true), (Family::Vpnv4, false)] {
        hear(&mut session, bgp::RefreshKind::Request.encode(family), now);
        session.follow_memberships(&mut FilterTurns::default(), now);
        assert_eq!(session.adj_rib_out().awaits_memberships(), waits);
    }
}

#[test]
fn bug_922_a_restarting_peers_stale_memberships_stand_in_for_its_new_ones() {
    let (now, both) = (Instant::now(), dialect().families);
    let only_vpn = bgp::Families::only(Family::Vpnv4);
    for (restarting, kept, losses, waits) in [
        (true, both, 1, false),
        (false, both, 1, true),
        (true, only_vpn, 1, true),
        // Bug 1191: a second loss ends the stale memberships.
        (true, both, 2, true),
    ] {
        let offer = bgp::GracefulRestart {
            restarting,
            restart_time: 120,
            families: both,
            ..Default::default()
        };
        let mut replica = begun(now).replica;
        replica.phase = Phase::Established(bgp::Agreement {
            graceful_restart: Some(offer),
            ..replica.phase.agreement().unwrap().clone()
        });
        (replica.staleness).end(Family::RtConstrain, EndMarker::EndOfRib, 0);
        for _ in 0..losses {
            replica.staleness.lose(0, offer);
            replica.staleness = replica.staleness.resumed(replica.id, kept);
        }
        let mut session = Session::resume(replica, &Config::parse(CONFIG).unwrap(), 1500, now);
        session.follow_memberships(&mut FilterTurns::default(), now);
        assert_eq!(session.adj_rib_out().awaits_memberships(), waits);
    }
}
