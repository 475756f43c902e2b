//! A route that makes encoding panic costs only itself, and an update group that does, only its sessions.

use std::{sync::Arc, time::Duration};

use guard::{
    Cost, Incident, Quarantine,
    planted::{self, Kind, Site},
};

use super::bench::*;
use crate::{Exporter, Pace, Pulled};

const OFFENDER: u8 = 201;
const HIDES_FIRST: &str = "{ match.prefix = ['10.0.0.0/24'], then.action = 'reject' }";

fn guarded(terms: &str, count: u32) -> Bench {
    guard::watchdog::catch_panics_on_this_thread();
    let mut bench = Bench::new(config(terms, &[""]));
    bench.decide(table(0..count, 0));
    bench
}

/// Does what the cluster log does with findings.
fn log_findings(bench: &mut Bench) -> (Quarantine, Vec<Incident>) {
    let (suspects, mut quarantine) = (bench.exporter.suspects(), Quarantine::default());
    let (_, incidents) = suspects.take_findings(&mut quarantine);
    (quarantine, incidents)
}

fn quarantine_offender(bench: &mut Bench, is_released: bool) {
    let mut quarantine = Quarantine::default();
    quarantine.add(&Incident {
        peer: address(OFFENDER),
        prefix: None,
        stage: guard::Stage::Parse,
        bug: guard::Bug::Panic(String::new()),
        cost: Cost::QuarantinedPeer,
    });
    is_released.then(|| quarantine.release(address(OFFENDER)));
    (bench.exporter.suspects()).follow(&Arc::new(quarantine), false);
}

#[test]
fn the_peer_keeps_its_old_route_until_the_shard_has_chosen_again_and_other_pages_go_on() {
    for site in [Site::Export, Site::Writer] {
        let mut bench = guarded("", 400);
        let mut peer = bench.joined(Peer::new(1));
        let poisoned = (
            prefix(0),
            path(OFFENDER, 0, planted::med(site, Kind::Panic)),
        );
        bench.decide(table(1..400, 1).step_by(20).chain([poisoned]));
        assert!(!bench.settle(&mut [&mut peer]));
        let [incident] = &log_findings(&mut bench).1[..] else {
            panic!("there is one culprit");
        };
        assert_eq!(incident.peer, address(OFFENDER));
        assert_eq!(incident.prefix, Some(prefix(0).to_string()));
        assert!(peer.med(prefix(0)) == Some(0) && announced(&peer.take()).len() >= 16);

        bench.decide(table(0..1, 2));
        bench.confirm();
        assert!(announced(&bench.drain(&mut peer)).contains(&prefix(0)));
        assert_eq!(log_findings(&mut bench).1, []);
    }
}

#[test]
fn a_route_that_is_released_before_its_shard_has_chosen_again_is_tried_again() {
    let mut bench = guarded("", 1);
    let mut peer = bench.joined(Peer::new(1));
    bench.decide([(
        prefix(0),
        path(OFFENDER, 0, planted::med(Site::Export, Kind::Panic)),
    )]);
    let mut quarantine = Quarantine::default();
    for _ in 0..3 {
        assert!(!bench.settle(&mut [&mut peer]));
        quarantine.merge(&log_findings(&mut bench).0);
        assert!(!quarantine.is_empty(), "nothing makes the shard choose");
        quarantine.release(address(OFFENDER));
        (bench.exporter.suspects()).follow(&Arc::new(quarantine.clone()), false);
    }
}

#[test]
fn a_sound_route_that_was_withheld_is_sent_after_the_release_by_any_node() {
    for is_taken_over in [false, true] {
        let mut bench = guarded("", 2);
        let mut peer = bench.joined(Peer::new(1));
        quarantine_offender(&mut bench, false);
        bench.decide([(prefix(0), path(OFFENDER, 0, 6))]);
        assert!(!bench.settle(&mut [&mut peer]));
        is_taken_over.then(|| bench.exporter = Exporter::default());
        quarantine_offender(&mut bench, true);
        assert_eq!(announced(&bench.drain(&mut peer)), [prefix(0)]);
    }
}

#[test]
fn a_filter_that_is_applied_meanwhile_takes_the_route_away_and_does_not_read_the_path_again() {
    for site in [Site::Export, Site::Writer] {
        let mut bench = guarded("", 1);
        let mut peer = bench.joined(Peer::new(1));
        bench.decide([(
            prefix(0),
            path(OFFENDER, 0, planted::med(site, Kind::Panic)),
        )]);
        bench.settle(&mut [&mut peer]);
        log_findings(&mut bench);
        bench.configure(config(HIDES_FIRST, &[""]));
        bench.confirm();
        assert_eq!(withdrawn(&bench.drain(&mut peer)), [prefix(0)]);
        assert!(!bench.exporter.suspects().has_findings());
    }
}

#[test]
fn a_route_that_was_sent_before_its_quarantine_is_replaced_or_withdrawn() {
    let mut bench = guarded("", 0);
    bench.decide([0, 1].map(|n| (prefix(n), path(OFFENDER, 0, 5))));
    let mut peer = bench.joined(Peer::new(1));
    quarantine_offender(&mut bench, false);
    bench.decide(table(0..1, 0));
    bench.withdraw([prefix(1)]);
    bench.confirm();
    bench.drain(&mut peer);
    assert_eq!((peer.routes.len(), peer.med(prefix(0))), (1, Some(0)));
}

#[test]
fn end_of_rib_waits_for_quarantined_routes_in_every_page_to_be_replaced_or_released() {
    for is_released in [false, true] {
        let (mut bench, mut peer) = (guarded("", 400), Peer::new(1));
        bench.decide(
            (0..400)
                .step_by(2)
                .map(|n| (prefix(n), path(OFFENDER, n / 4, 1))),
        );
        quarantine_offender(&mut bench, false);
        assert!(!bench.settle(&mut [&mut peer]) && !peer.adj_rib_out.has_first_table());
        match is_released {
            true => quarantine_offender(&mut bench, true),
            false => bench.decide(table(0..400, 0)),
        }
        bench.confirm();
        bench.drain(&mut peer);
        assert!(peer.adj_rib_out.has_first_table() && peer.routes.len() == 400);
    }
}

#[test]
fn a_group_is_blamed_if_all_that_its_filters_let_through_fails_and_only_then() {
    let fail = format!("then.med = {}", planted::med(Site::Writer, Kind::Panic));
    let bogons = "{ match.prefix = ['192.0.2.0/24'], then.action = 'reject' }";
    let ours = format!("{{ match.as_path = '^64500 1$', {fail}, then.action = 'accept' }}");
    for (terms, is_the_groups) in [
        (format!("{{ {fail} }}"), true),
        (format!("{bogons}, {{ {fail} }}"), true),
        (format!("{ours}, {{ then.action = 'reject' }}"), true),
        (format!("{bogons}, {ours}"), false),
    ] {
        let (mut bench, mut peer) = (guarded(&terms, 1), Peer::new(1));
        assert_eq!(bench.pull(&mut peer, Pace::AT_ONCE), Pulled::Spent);
        let is_ended = bench.pull(&mut peer, Pace::AT_ONCE) == Pulled::Unencodable;
        let (quarantine, incidents) = log_findings(&mut bench);
        let is_named = (incidents[0].peer, incidents[0].cost) == (peer.address, Cost::Session);
        assert_eq!(
            [is_ended, is_named, quarantine.is_empty()],
            [is_the_groups; 3],
            "{terms}"
        );
    }
}

#[test]
fn a_route_that_fails_in_a_shared_encoder_is_blamed_and_no_group() {
    guard::watchdog::catch_panics_on_this_thread();
    let mut bench = Bench::new(config(
        "",
        &["", &format!("terms {HIDES_FIRST}"), "location = 'east'"],
    ));
    let poisoned = (
        prefix(1),
        path(OFFENDER, 0, planted::med(Site::Writer, Kind::Panic)),
    );
    bench.decide(table(2..4, 0).chain([poisoned]));
    let mut peers = [0, 1, 2].map(Peer::new);
    assert!(!bench.settle(&mut peers.each_mut()));
    assert_eq!(log_findings(&mut bench).1.len(), 1);
    bench.withdraw([prefix(1)]);
    assert!(bench.settle(&mut peers.each_mut()) && peers.iter().all(|it| it.routes.len() == 2));
}

#[test]
fn no_route_is_blamed_if_the_machine_stalled() {
    let mut bench = guarded("", 0);
    guard::watchdog::watch_this_thread("test", Duration::from_millis(10)).unwrap();
    bench.decide(table(0..1, planted::med(Site::Export, Kind::FalseAlarm)));
    assert_eq!(bench.joined(Peer::new(1)).routes.len(), 1);
    assert!(guard::has_hung());
    assert_eq!(log_findings(&mut bench).1, []);
}

#[test]
fn a_false_alarm_anywhere_in_export_changes_no_table() {
    let groups = [
        "",
        &format!("terms {HIDES_FIRST}"),
        "terms { then.med = 7 }",
    ];
    let config = config("", &groups);
    let story = || {
        let (mut bench, mut peers) = (Bench::new(config.clone()), [0, 1, 2].map(Peer::new));
        for med in [0, 1] {
            bench.decide(table(med..3, med));
            assert!(bench.settle(&mut peers.each_mut()));
        }
        assert_eq!(peers.each_ref().map(|it| it.routes.len()), [3, 2, 3]);
        assert_eq!(peers.map(|it| it.med(prefix(1))), [1, 1, 7].map(Some));
        assert_eq!(log_findings(&mut bench).1, []);
    };
    assert!(guard::false_alarms::at_each_block(story) > 0);
}
