//! What import sees of a route, and what it leaves of it.

use bgp::{Decoder, Dialect, Families, Message};

use super::*;
use crate::secret::SecretHash;

/// An owner at which the peer that is returned has these keys and import terms.
fn with_group(keys: &str, terms: &str) -> (Owner, Source) {
    let owner = Owner::with(&format!(
        "[[peer]]\naddress = '10.0.2.7'\ngroup = 'own'
        [policy.own]\ndefault = 'accept'\nterm = [{terms}]
        [group.own]\nrole = 'ebgp'\nimport = 'own'\n{keys}"
    ));
    (owner, source(Role::Ebgp, 7))
}

/// What is left of the attributes that have no field, when an UPDATE comes with this further one.
fn imported(keys: &str, terms: &str, attribute: &[u8]) -> Option<Vec<u8>> {
    let ((mut owner, from), to) = (with_group(keys, terms), prefix("20.0.0.0/24"));
    let dialect = Dialect {
        families: Families::UNICAST,
        four_byte_as: true,
        external: true,
        ..Dialect::default()
    };
    let attrs = [&through(&[64500]).to_bytes(), attribute].concat();
    let (mut message, mut decoder) = (Vec::new(), Decoder::default());
    bgp::write_announcements(&mut message, &attrs, &[to.into()], &dialect).unwrap();
    let Ok(Message::Update(update)) = decoder.decode(&message, &dialect) else {
        panic!("not an UPDATE");
    };
    let mut routes = RouteWriter::default();
    names::write(&mut routes, update.received().next().map(|it| it.0), to, 0);
    owner.shards.add_source(from.clone());
    (owner.shards.apply(from.session, &routes.take(), |_| true)).unwrap();
    owner.settle();
    owner.best(to).map(|(_, attrs)| attrs.others)
}

#[test]
fn filters_see_the_attributes_that_are_never_passed_on() {
    // AIGP, the Entropy Label Capability, two unknown ones, and two that do not belong on this session.
    for (flags, code) in [
        (0x80, 26),
        (0xc0, 28),
        (0x80, 200),
        (0x80, 255),
        (0x80, 9),
        (0xc0, 17),
    ] {
        let run = |keys: &str, terms: &str| imported(keys, terms, &[flags, code, 4, 1, 2, 3, 4]);
        let reject = |longer| {
            format!("{{ match = {{ attribute = [{code}]{longer} }}, then.action = 'reject' }}")
        };
        assert_eq!(run(&format!("attributes.withdraw = [{code}]"), ""), None);
        assert_eq!(run("", &reject("")), None);
        assert_eq!(run("", &reject(", attribute_longer_than = 3")), None);
        assert_eq!(
            run("", &reject(", attribute_longer_than = 4")),
            Some(vec![])
        );
        assert_eq!(run("attributes.withdraw = [201]", ""), Some(vec![]));
        assert_eq!(run("local_role = 'peer'", "").map(|it| it.len()), Some(7));
        if bgp::is_removable(code) {
            let discard = format!("attributes.discard = [{code}]");
            assert_eq!(run(&discard, &reject("")), Some(vec![]));
        }
    }
}

#[test]
fn max_bytes_counts_the_attributes_that_are_never_passed_on() {
    for code in [26, 200] {
        let attribute = [&[0x80, code, 50][..], &[0; 50]].concat();
        let passes = |keys: &str| imported(keys, "", &attribute).is_some();
        assert!(passes("attributes.max_bytes = 50"));
        assert!(!passes("attributes.max_bytes = 49"));
        assert!(passes(&format!(
            "attributes = {{ max_bytes = 49, discard = [{code}] }}"
        )));
    }
}

/// The list of more than 85 has a longer header, with other flags.
#[test]
fn any_number_of_dropped_attributes_is_seen_and_leaves_no_trace() {
    for count in [1, 85, 86, 200] {
        let codes = (41..=255).filter(|&code| code != 128).rev().take(count);
        let many = Vec::from_iter(codes.flat_map(|code| [0x80, code, 0]));
        assert_eq!(imported("", "", &many), Some(vec![]), "{count}");
        assert_eq!(imported("attributes.withdraw = [255]", "", &many), None);
        let kept = [0xe0, 39, 1, 7];
        let left = imported(
            "attributes.discard = [255]",
            "",
            &[&many[..], &kept].concat(),
        );
        assert_eq!(left, Some(kept.to_vec()), "{count}");
    }
}

#[test]
fn flowspec_from_ebgp_is_refused_unless_the_group_accepts_it() {
    let rule = bgp::OpaqueKey::example(bgp::Family::Ipv4Flowspec).unwrap();
    for (keys, passes) in [("", false), ("accept_flowspec = true", true)] {
        let (mut owner, from) = with_group(keys, "");
        let (mut routes, route) = (
            RouteWriter::default(),
            bgp::Route::<bgp::Opaque>::named(rule.clone(), 0),
        );
        routes.announce(
            &through(&[64500]).to_bytes(),
            route.to_wire(&mut Vec::new()),
        );
        owner.shards.add_source(from.clone());
        (owner.shards.apply(from.session, &routes.take(), |_| true)).unwrap();
        owner.settle();
        assert_eq!(owner.table.get(rule.clone()).is_some(), passes);
    }
}

#[test]
fn roles_neither_mark_nor_refuse_a_vpn_route() {
    let (unicast, mark) = (prefix("20.0.0.0/24"), vec![0xc0, 35, 4, 0, 0, 0, 9]);
    for (others, of_unicast) in [(vec![], Some(7)), (mark, None)] {
        let (mut owner, from) = with_group("local_role = 'peer'", "");
        let attrs = Attributes {
            others,
            ..through(&[64500])
        };
        let left = [unicast, names::vpn(1, unicast)].map(|to| {
            owner.send(&from, to, Some(&attrs));
            owner.settle();
            owner.best(to).map(|(_, attrs)| attrs.others.len())
        });
        assert_eq!(left, [of_unicast, Some(attrs.others.len())]);
    }
}

/// One list has many attribute sets. The other has one, and each of its routes is of another class.
#[test]
fn a_step_of_import_counts_the_terms_of_the_policy() {
    const ROUTES: u32 = 200;
    for is_one_run in [false, true] {
        let term = |n| {
            // The policy's index rules out no term by what stands under `not`.
            let prefix = format!("not.not.prefix = ['20.{n}.0.0/24'], ").repeat(is_one_run.into());
            format!("{{ match = {{ {prefix}as_path = '_{n}$' }}, then.action = 'reject' }},")
        };
        let (mut owner, from) = with_group("", &String::from_iter((0..ROUTES).map(term)));
        let mut routes = RouteWriter::default();
        for n in 0..ROUTES {
            let attrs = through(&[64500, 70_000 + n * u32::from(!is_one_run)]).to_bytes();
            names::write(
                &mut routes,
                Some(&attrs),
                prefix(&format!("20.{n}.0.0/24")),
                0,
            );
        }
        owner.shards.add_source(from.clone());
        let mut left = routes.take().to_vec();
        while !left.is_empty() {
            let had = owner.shards.path_count();
            let rest = (owner.shards).apply_some(from.session, &left, |_| true, &mut 100_000);
            left = rest.unwrap().into_owned();
            assert!((1..=10).contains(&(owner.shards.path_count() - had)));
        }
        assert_eq!(owner.shards.path_count(), ROUTES as usize);
    }
}

/// How many steps one long path takes through 200 terms, whose expressions end in `ending`.
/// An `N` in that is a run of letters, of another length in each term.
fn steps_of_a_long_path(ending: &str) -> Option<usize> {
    let term = |n| {
        let ending = ending.replace('N', &"x".repeat(n));
        format!("{{ match.as_path = '_{n}{ending}', then = {{ med = {n}, action = 'accept' }} }},")
    };
    let (mut owner, from) = with_group("", &String::from_iter((1..=200).map(term)));
    let (to, mut routes) = (prefix("20.0.0.0/24"), RouteWriter::default());
    let path = [vec![64500; 250], vec![190]].concat();
    names::write(&mut routes, Some(&through(&path).to_bytes()), to, 0);
    owner.shards.add_source(from.clone());
    let routes = routes.take();
    let steps = (1..100).find(|_| {
        let rest = (owner.shards).apply_some(from.session, &routes, |_| true, &mut 100_000);
        rest.unwrap().is_empty()
    });
    owner.settle();
    assert_eq!(owner.best(to).unwrap().1.med, Some(190));
    steps
}

/// These expressions need no AS in particular, each in a way of its own, so none can be ruled out.
#[test]
fn one_long_path_is_held_against_a_long_policy_in_several_steps() {
    let steps = steps_of_a_long_path("$|^N$");
    assert!(steps > Some(4), "{steps:?}");
}

#[test]
fn terms_that_name_other_ases_cost_a_path_no_steps() {
    assert_eq!(steps_of_a_long_path("$"), Some(1));
}

#[test]
fn nor_do_they_if_all_match_the_empty_path_too() {
    assert_eq!(steps_of_a_long_path("$|^$"), Some(1));
}

/// Its session sends a set once for all its prefixes, but each shard that moves reads it again.
#[test]
fn a_path_that_comes_again_is_not_held_against_the_terms_that_it_missed() {
    let term = |n| {
        let own = "x".repeat(n);
        format!("{{ match.as_path = '_{n}$|^{own}$', then = {{ med = {n}, action = 'accept' }} }},")
    };
    let (mut owner, from) = with_group("", &String::from_iter((1..=200).map(term)));
    owner.shards.add_source(from.clone());
    let mut import = |block: u32, origin: u32| {
        let (to, mut routes) = (prefix(&format!("{block}.0.0.0/24")), RouteWriter::default());
        let mut attrs = through(&[vec![64500; 250], vec![origin]].concat());
        attrs.communities.push(block);
        names::write(&mut routes, Some(&attrs.to_bytes()), to, 0);
        let routes = routes.take();
        let steps = (1..100).find(|_| {
            let rest = (owner.shards).apply_some(from.session, &routes, |_| true, &mut 100_000);
            rest.unwrap().is_empty()
        });
        owner.settle();
        (steps.unwrap(), owner.best(to).and_then(|it| it.1.med))
    };
    for (block, origin, med) in [(20, 999, None), (30, 190, Some(190)), (40, 195, Some(195))] {
        let (steps, first_med) = import(block, origin);
        assert!(steps > 4 && first_med == med, "{steps} and {first_med:?}");
        assert_eq!(import(block + 1, origin), (1, med));
    }
}

/// The steps that a path takes through 200 terms on a node that has been `told` this, and what that node finds.
fn import_after(told: &[(u64, config::Misses)]) -> (usize, Vec<(u64, config::Misses)>) {
    let term = |n| {
        let own = "x".repeat(n);
        format!("{{ match.as_path = '_{n}$|^{own}$', then.action = 'accept' }},")
    };
    let (mut owner, from) = with_group("", &String::from_iter((1..=200).map(term)));
    owner.shards.add_source(from.clone());
    owner.shards.learn_misses(told);
    let (attrs, mut routes) = (through(&[64500; 250]).to_bytes(), RouteWriter::default());
    names::write(&mut routes, Some(&attrs), prefix("20.0.0.0/24"), 0);
    let routes = routes.take();
    let steps = (1..100).find(|_| {
        let rest = (owner.shards).apply_some(from.session, &routes, |_| true, &mut 100_000);
        rest.unwrap().is_empty()
    });
    (steps.unwrap(), owner.shards.take_new_misses())
}

/// Bug 47.
#[test]
fn nor_is_one_that_another_node_has_tried() {
    let (steps, found) = import_after(&[]);
    assert!(steps > 4, "{steps}");
    assert_eq!(import_after(&found), (1, Vec::new()));
}

/// A known issue: see journal/bugs/containment/bug-47-long-import-policy.md.
#[test]
#[should_panic = "bug 47"]
fn nor_if_sixty_thousand_other_paths_have_come_since() {
    let (_, mut found) = import_after(&[]);
    found.extend((0..60_000).map(|name| (name, config::Misses::default())));
    assert_eq!(import_after(&found).0, 1, "bug 47");
}

/// The tables' hash takes some sets for those that have two words inverted, whatever its secret.
/// This pair is one for the secret of the tests.
#[test]
fn a_path_does_not_pass_a_long_filter_behind_one_that_was_made_to_collide_with_it() {
    const WORDS: [(usize, u64); 2] = [(16, 0x5273_f542_ed46_a65c), (48, 0x01a7_08c5_4c70_5627)];
    let [harmless, forbidden] = [u64::MAX, 0].map(|mask| {
        let mut bytes = through(&[64500; 40]).to_bytes();
        for (at, word) in WORDS {
            bytes[at..][..8].copy_from_slice(&(word ^ mask).to_be_bytes());
        }
        Attributes::parse(&bytes).unwrap()
    });
    let hash =
        |it: &Attributes| std::hash::BuildHasher::hash_one(&SecretHash, (0u64, it.to_bytes()));
    assert_eq!(hash(&harmless), hash(&forbidden), "the sets do not collide");

    let term = |n| format!("{{ match.as_path = '_{n}_', then.action = 'reject' }},");
    let terms = String::from_iter((1..200).chain(forbidden.as_path.asns().nth(1)).map(term));
    let (mut owner, from) = with_group("enforce_first_as = false", &terms);
    let [first, second] = ["20.0.0.0/24", "20.0.1.0/24"].map(prefix);
    owner.send(&from, first, Some(&harmless));
    owner.send(&from, second, Some(&forbidden));
    owner.settle();
    assert!(owner.best(first).is_some());
    assert_eq!(owner.best(second), None);
}

#[test]
fn our_own_address_is_no_next_hop_in_its_mapped_form_either() {
    let (mut owner, to) = (Owner::new(), prefix("2001:db8::/32"));
    for (next_hop, is_accepted) in [("::ffff:192.0.2.1", false), ("::ffff:192.0.2.9", true)] {
        let attrs = Attributes::new(next_hop.parse().unwrap());
        owner.send(&source(Role::Client, 1), to, Some(&attrs));
        owner.settle();
        assert_eq!(owner.best(to).is_some(), is_accepted);
    }
}

#[test]
fn a_route_gets_its_own_peers_cluster_id_and_has_looped_if_it_has_any_of_ours() {
    use crate::import::{Buffers, Import, Refused};
    let (plain, special) = (source(Role::Client, 1), source(Role::Client, 2));
    let config = Config::parse(&format!(
        "router = {{ asn = 65000, router_id = '0.0.0.1', addresses = ['192.0.2.1'] }}
        group.g.role = 'client'
        peer = [{{ address = '{}', group = 'g' }}, {{ address = '{}', group = 'g', cluster_id = '0.0.0.2' }}]",
        plain.address, special.address
    )).unwrap();
    let first_id = |from: &Source, seen: u8| {
        let (mut attrs, buffers) = (through(&[64500]), &mut Buffers::new(0));
        attrs.cluster_list = vec![[0, 0, 0, seen].into()];
        let (import, to) = (
            Import::of(from, &config).unwrap(),
            prefix("20.0.0.0/24").into(),
        );
        let imported = import.trace(
            (to, &Default::default()),
            &attrs.to_bytes(),
            buffers,
            |_| {},
        )?;
        let stored = Attributes::parse(imported.decision.best().unwrap().attrs).unwrap();
        Ok(stored.cluster_list[0].to_bits())
    };
    assert_eq!([first_id(&plain, 3), first_id(&special, 3)], [Ok(1), Ok(2)]);
    for (from, seen) in [(&plain, 2), (&special, 1)] {
        assert_eq!(
            first_id(from, seen),
            Err(Refused::OwnClusterId([0, 0, 0, seen].into()))
        );
    }
}

/// Bug 941.
#[test]
fn a_route_that_policy_marks_as_stale_loses_to_a_live_one() {
    let keys = "graceful_restart = true\nlong_lived_stale_time = 9";
    let (mut owner, marked) = with_group(keys, "{ then.add_community = ['llgr-stale'] }");
    let (live, to) = (source(Role::Client, 1), prefix("20.0.0.0/24"));
    owner.send(&marked, to, Some(&through(&[64500])));
    owner.send(&live, to, Some(&through(&[64501, 64502])));
    owner.settle();
    assert_eq!(owner.best(to).unwrap().0, live.address);
}

/// Bug 1103.
#[test]
fn the_stale_mark_outlasts_a_filter_that_discards_communities() {
    let keys = "graceful_restart = true\nlong_lived_stale_time = 9\nattributes.discard = [8]";
    let ((mut owner, from), to) = (with_group(keys, ""), prefix("20.0.0.0/24"));
    let mut attrs = through(&[64500]);
    attrs.mark_stale();
    owner.send(&from, to, Some(&attrs));
    owner.settle();
    assert!(owner.best(to).unwrap().1.is_stale());
}

/// Bug 3186.
#[test]
fn a_path_with_the_as_of_ibgp_peers_is_the_last_resort() {
    let acquired = "[group.acquired]\nrole = 'client'\nlocal_as = 64999\n\
        [[peer]]\naddress = '192.0.2.0/24'\ngroup = 'acquired'";
    let (mut owner, to) = (Owner::with(acquired), prefix("20.0.0.0/24"));
    let mut best_after = |host, path: &[u32], local_pref| {
        let mut attrs = through(path);
        attrs.local_pref = Some(local_pref);
        owner.send(&source(Role::Client, host), to, Some(&attrs));
        owner.settle();
        owner.best(to).unwrap().0
    };
    let address = |host| source(Role::Client, host).address;
    assert_eq!(best_after(1, &[64999], 200), address(1));
    assert_eq!(best_after(2, &[64500, 64999], 300), address(2));
    assert_eq!(best_after(3, &[64500, 64501, 64502], 0), address(3));
}
