//! A route that makes import or the decision process panic costs only itself.

use std::time::Duration;

use config::Role;
use guard::planted::{self, Kind, Site};
use guard::{Cost, Quarantine, Stage};

use super::{Attributes, Owner, Prefix, names, prefix, source, through};

const SEVERAL_PATHS: &str = "[group.several]\nrole = 'client'\nadd_path.send = 2";

fn with_med(med: u32) -> Attributes {
    Attributes {
        med: Some(med),
        ..through(&[64501])
    }
}

/// The poisoned route would win, and replaces a sound one of its peer. Returns what it has cost.
fn poison(site: Site, config: &str) -> Vec<(Stage, Cost)> {
    let unicast = prefix("10.1.0.0/16");
    let costs = poison_route(site, config, unicast);
    assert_eq!(poison_route(site, config, names::vpn(7, unicast)), costs);
    costs
}

fn poison_route(site: Site, config: &str, wanted: Prefix) -> Vec<(Stage, Cost)> {
    let mut owner = Owner::with(config);
    let [honest, offender, late] = [1, 2, 3].map(|host| source(Role::Client, host));
    owner.send(&honest, wanted, Some(&with_med(u32::MAX - 1)));
    owner.send(&offender, wanted, Some(&with_med(1)));
    owner.settle();
    assert_eq!(owner.best(wanted).unwrap().0, offender.address);

    owner.send(
        &offender,
        wanted,
        Some(&with_med(planted::med(site, Kind::Panic))),
    );
    owner.send(&late, wanted, Some(&with_med(u32::MAX)));
    owner.settle();
    assert_eq!(owner.best(wanted).unwrap().0, honest.address);
    assert_eq!(owner.shards.path_count(), 2);

    owner.send(&offender, wanted, Some(&with_med(2)));
    owner.settle();
    assert_eq!(owner.best(wanted).unwrap().0, offender.address);

    let (_, incidents) = (owner.shards.suspects()).take_findings(&mut Quarantine::default());
    for incident in &incidents {
        assert_eq!(incident.peer, offender.address);
        assert_eq!(incident.prefix, Some(names::key(wanted).to_string()));
    }
    incidents.iter().map(|it| (it.stage, it.cost)).collect()
}

#[test]
fn a_panic_in_import_withdraws_the_route() {
    guard::watchdog::catch_panics_on_this_thread();
    assert_eq!(poison(Site::Import, ""), [(Stage::Import, Cost::Routes)]);
}

#[test]
fn a_panic_in_the_decision_process_quarantines_the_path_that_causes_it() {
    guard::watchdog::catch_panics_on_this_thread();
    for config in ["", SEVERAL_PATHS] {
        let costs = poison(Site::BestPath, config);
        assert!(matches!(
            costs[..],
            [(Stage::Choose, Cost::QuarantinedRoutes(_))]
        ));
    }
}

#[test]
fn a_route_that_was_in_hand_when_the_machine_stalled_is_not_blamed() {
    let cases = [Site::Import, Site::BestPath].map(|site| [(site, ""), (site, SEVERAL_PATHS)]);
    for (site, config) in cases.concat() {
        let run = move || {
            guard::watchdog::watch_this_thread("test", Duration::from_millis(10)).unwrap();
            let (mut owner, wanted) = (Owner::with(config), prefix("10.1.0.0/16"));
            let [other, unlucky] = [1, 2].map(|host| source(Role::Client, host));
            let med = planted::med(site, Kind::FalseAlarm);
            owner.send(&other, wanted, Some(&with_med(u32::MAX)));
            owner.send(&unlucky, wanted, Some(&with_med(med)));
            owner.decide(100);
            assert!(guard::has_hung());
            guard::step();
            owner.settle();
            assert_eq!(owner.best(wanted).unwrap().0, unlucky.address);
            assert!(owner.shards.suspects().is_empty());
        };
        std::thread::spawn(run).join().unwrap();
    }
}

/// The turn drops the path of a session that has been superseded, and is then interrupted.
#[test]
fn a_false_alarm_leaves_no_change_without_its_path() {
    let run = || {
        guard::watchdog::watch_this_thread("test", Duration::from_millis(10)).unwrap();
        let (mut owner, wanted) = (Owner::new(), prefix("10.1.0.0/16"));
        let [old, unlucky, late] = [1, 2, 3].map(|host| source(Role::Client, host));
        let mut new = old.clone();
        new.session.0 = u64::MAX;
        owner.send(&old, wanted, Some(&with_med(1)));
        owner.settle();
        let med = planted::med(Site::BestPath, Kind::FalseAlarm);
        owner.send(&unlucky, wanted, Some(&with_med(med)));
        owner.send(&old, wanted, None);
        owner.shards.remove_source(old.session);
        owner.send(&new, wanted, Some(&with_med(2)));
        owner.decide(100);
        assert!(guard::has_hung());
        guard::step();
        owner.send(&late, wanted, Some(&with_med(0)));
        owner.settle();
        assert_eq!(owner.best(wanted).unwrap().0, late.address);
    };
    std::thread::spawn(run).join().unwrap();
}
