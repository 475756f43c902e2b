//! Shards that have not been read again since the import rules changed.

use crate::shard_of;

use super::*;

const LOWERED: &str = "[[policy.in.term]]\nname = 'all'\nthen = { local_pref = 7 }";

#[test]
fn an_outdated_shard_that_hears_from_a_new_peer_stops_and_is_first_in_line() {
    let (mut owner, old, to) = (Owner::new(), source(Role::Client, 1), prefix("20.0.0.0/24"));
    owner.send(&old, to, Some(&through(&[1])));
    owner.settle();
    let added = "[[peer]]\naddress = '10.0.3.1'\ngroup = 'upstreams'";
    owner.renew(added);
    assert_ne!(owner.shards.most_outdated(), Some(shard_of(to)));

    let new = Source {
        address: [10, 0, 3, 1].into(),
        ..source(Role::Ebgp, 1)
    };
    owner.send(&new, to, Some(&through(&[2])));
    owner.send(&old, to, None);
    owner.shards.begin_barrier();
    owner.shards.finish_barrier();
    owner.shards.activate(shard_of(to), &owner.table);
    assert_eq!(owner.settle(), 0, "there is a gap");
    assert_eq!(owner.shards.most_outdated(), Some(shard_of(to)));

    owner.shards.acquire(shard_of(to));
    owner.send(&new, to, Some(&through(&[2])));
    owner.shards.activate(shard_of(to), &owner.table);
    assert_eq!(owner.settle(), 1);
    assert_eq!(owner.best(to).unwrap().0, new.address);
}

#[test]
fn one_run_of_routes_is_imported_by_each_shards_own_rules() {
    let (mut owner, from) = (Owner::new(), source(Role::Ebgp, 1));
    let [behind, ahead] = ["20.0.0.0/24", "21.0.0.0/24"].map(prefix);
    owner.shards.add_source(from.clone());
    owner.renew(LOWERED);
    owner.shards.acquire(shard_of(ahead));
    owner.shards.activate(shard_of(ahead), &owner.table);

    let mut routes = RouteWriter::default();
    for to in [behind, ahead] {
        names::write(&mut routes, Some(&through(&[1]).to_bytes()), to, 0);
    }
    (owner.shards.apply(from.session, &routes.take(), |_| true)).unwrap();
    owner.settle();
    let local_pref = |to| owner.best(to).unwrap().1.local_pref;
    assert_eq!([behind, ahead].map(local_pref), [Some(100), Some(7)]);
}

#[test]
fn a_session_never_gets_a_policy_that_was_replaced_before_it_began() {
    let (mut owner, to) = (Owner::new(), prefix("20.0.0.0/24"));
    owner.renew(LOWERED);
    owner.send(&source(Role::Client, 1), to, Some(&through(&[1, 2])));
    assert_eq!(owner.settle(), 1, "the clients' policy has not changed");
    let before = owner.best(to);
    owner.send(&source(Role::Ebgp, 1), to, Some(&through(&[1])));
    assert!(owner.settle() <= 1);
    assert_eq!(owner.best(to), before);
    assert_eq!(owner.shards.most_outdated(), Some(shard_of(to)));
}

/// A peer is disabled, a term is added that holds its routes back, and it is let in again.
#[test]
fn the_routes_of_a_new_session_get_no_export_policy_that_was_replaced_before_it_began() {
    let upstream = |default| {
        format!(
            "[[peer]]\naddress = '10.0.3.1'\ngroup = 'far'
            [group.far]\nrole = 'client'\nexport = 'out'\n[policy.out]\ndefault = '{default}'"
        )
    };
    let (mut owner, to) = (Owner::with(&upstream("accept")), prefix("20.0.0.0/24"));
    let [old, new, newer] = [1, 2, 3].map(|host| source(Role::Client, host));
    owner.shards.add_source(old.clone());
    owner.renew(&upstream("accept"));
    owner.send(&new, to, Some(&through(&[1, 2, 3])));
    assert_eq!(owner.settle(), 1, "no policy has changed");
    owner.renew(&upstream("reject"));
    owner.send(&old, to, Some(&through(&[1, 2])));
    assert_eq!(owner.settle(), 1, "this session is as old as the policy");
    let before = owner.best(to);
    owner.send(&newer, to, Some(&through(&[1])));
    assert!(owner.settle() <= 1);
    assert_eq!(owner.best(to), before);
    assert_eq!(owner.shards.most_outdated(), Some(shard_of(to)));
}

#[test]
fn a_session_that_ended_while_a_shard_was_read_gets_no_decision_under_the_new_version() {
    let (mut owner, to) = (Owner::new(), prefix("20.0.0.0/24"));
    let [ended, other] = [1, 2].map(|host| source(Role::Client, host));
    owner.renew("");
    owner.shards.acquire(shard_of(to));
    owner.send(&ended, to, Some(&through(&[1])));
    owner.shards.remove_source(ended.session);
    owner.shards.activate(shard_of(to), &owner.table);
    owner.send(&other, to, Some(&through(&[2])));
    owner.decide(100);
    assert_eq!(owner.best(to).unwrap().0, other.address);
}

#[test]
fn nor_do_they_get_any_other_setting_that_was_replaced() {
    let far = "[[peer]]\naddress = '10.0.3.1'\ngroup = 'far'\n[igp.location.there]
        [group.deep]\nrole = 'client'\nadd_path.send = 3
        [group.far]\nrole = 'client'\nadd_path.send = 2\n";
    for (from, to) in [
        ("cluster_id = \"192.0.2.2\"", "cluster_id = \"192.0.2.3\""),
        ("[\"192.0.2.1\"]", "[\"192.0.2.1\", \"2001:db8::1\"]"),
        ("send = 2", "send = 2\nnext_hop = 'self'"),
        ("send = 2", "send = 2\nlocation = 'there'"),
        ("send = 2", "send = 3"),
    ] {
        let mut owner = Owner::with(far);
        let changed = Config::parse(&format!("{CONFIG}{far}").replace(from, to)).unwrap();
        (owner.shards).renew_config(Arc::new(changed), PolicyVersion(1));
        let new = source(Role::Client, 1);
        owner.send(&new, prefix("20.0.0.0/24"), Some(&through(&[1])));
        assert_eq!(owner.settle(), 0, "{to}");
    }
}

#[test]
fn a_new_peer_stops_no_other_prefix() {
    let (mut owner, to) = (Owner::new(), prefix("20.0.0.0/24"));
    let others = (1..=u16::MAX).map(|it| prefix(&format!("20.{}.{}.0/24", it >> 8, it & 255)));
    let beside = { others }.find(|&it| shard_of(it) == shard_of(to)).unwrap();
    let old = source(Role::Ebgp, 1);
    owner.shards.add_source(old.clone());
    owner.renew(LOWERED);
    owner.send(&source(Role::Ebgp, 2), to, Some(&through(&[1])));
    owner.send(&old, beside, Some(&through(&[1])));
    owner.settle();
    assert!(owner.best(beside).is_some() && owner.best(to).is_none());
}

#[test]
fn adding_a_peer_needs_no_read() {
    let mut owner = Owner::new();
    owner.shards.add_source(source(Role::Ebgp, 1));
    owner.renew("[[peer]]\naddress = '10.0.3.1'\ngroup = 'upstreams'");
    owner.shards.relabel();
    assert_eq!(owner.shards.most_outdated(), None);
    owner.renew(LOWERED);
    owner.shards.relabel();
    assert!(owner.shards.most_outdated().is_some());
}

/// Export would not always know that its peers have it already.
#[test]
fn a_decision_that_has_not_passed_is_not_repeated_for_a_version_that_exports_alike() {
    for is_read in [false, true] {
        let (mut owner, to) = (Owner::new(), prefix("20.0.0.0/24"));
        let from = source(Role::Client, 1);
        owner.send(&from, to, Some(&through(&[1])));
        owner.settle();
        owner.renew(LOWERED);
        if is_read {
            owner.shards.acquire(shard_of(to));
            owner.send(&from, to, Some(&through(&[1])));
            owner.shards.activate(shard_of(to), &owner.table);
        } else {
            owner.shards.relabel();
            while owner.shards.switch_one() {}
        }
        assert_eq!(owner.settle(), 0, "read: {is_read}");
    }
}

#[test]
fn a_session_that_an_outdated_shard_has_let_in_stays_in_after_another_change() {
    let (mut owner, to) = (Owner::new(), prefix("20.0.0.0/24"));
    let new = source(Role::Client, 1);
    owner.renew(LOWERED);
    owner.send(&new, to, Some(&through(&[1])));
    owner.settle();
    let group = "[group.filtered]\nrole = 'client'\nimport = 'in'";
    let peer = "[[peer]]\naddress = '10.0.0.1'\ngroup = 'filtered'";
    owner.renew(&[LOWERED, group, peer].join("\n"));
    owner.send(&new, to, Some(&through(&[2])));
    owner.settle();
    assert_eq!(owner.best(to).unwrap().1.as_path, through(&[2]).as_path);
}

#[test]
fn a_path_is_explained_for_as_long_as_its_shard_keeps_it() {
    let (mut owner, to) = (Owner::new(), prefix("20.0.0.0/24"));
    let ended = source(Role::Client, 1);
    owner.send(&ended, to, Some(&through(&[1])));
    owner.shards.add_source(source(Role::Ebgp, 1));
    owner.settle();
    owner.renew(LOWERED);
    (owner.shards).remove_source_in_change(ended.session, true, |_| true);
    owner.settle();
    assert_eq!(owner.best(to).unwrap().0, ended.address);
    assert_eq!(owner.shards.explain(to, config::LocationId::OWN).len(), 1);
}
