//! The key `software`. `software_spares_real_routers.py` tries every withheld form on real routers.

use bgp::{Attributes, Families, Family, Opaque};
use stratus_config::{Config, Destination, Group, Verdict};

/// An SRv6 L3 service whose only sub-TLV is of an unknown type.
const ODD_PREFIX_SID: [u8; 10] = [0xc0, 40, 7, 5, 0, 4, 0, 7, 0, 0];

fn parse(keys: &str) -> Result<Config, String> {
    let text = format!(
        "router = {{ asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }}
        policy.all.default = 'accept'
        policy.strip = {{ default = 'accept', term = [{{ then.remove_attribute = [40] }}] }}
        peer = [{{ address = '10.0.0.1', group = 'g' }}]
        [group.g]\n{keys}"
    );
    Config::parse_new(&text).map_err(|it| it.to_string())
}

fn group(keys: &str) -> Group {
    let config = parse(keys).unwrap();
    (*config.peer([10, 0, 0, 1].into()).unwrap().group).clone()
}

fn destination(text: &str) -> Destination {
    let key = text.parse::<bgp::Key>().unwrap();
    match key.of::<Opaque>() {
        Some(key) => Destination::of::<Opaque>(&key),
        None => text.parse::<bgp::Prefix>().unwrap().into(),
    }
}

fn is_sent(group: &Group, route: &str, others: &[u8]) -> bool {
    let source = [10, 0, 0, 2].into();
    let mut attrs = Attributes::new(source);
    attrs.others = others.to_vec();
    group.export.run(destination(route), source, &mut attrs, 1) == Verdict::Accept
}

#[test]
fn bug_1851_keys_that_frr_fails_on_are_withheld_and_of_another_class() {
    let frr = group("role = 'client'\nfamilies = ['evpn']\nsoftware = 'frr-8.4'");
    assert!(frr.export.is_selective());
    for kind in [
        "multicast,rd=1:1,tag=0",
        "segment,rd=1:1,esi=00:00:00:00:00:00:00:00:00:07",
    ] {
        let both = ["192.0.2.9", "2001:db8::9"].map(|it| format!("evpn:{kind},originator={it}"));
        assert_eq!(
            both.each_ref().map(|it| is_sent(&frr, it, &[])),
            [true, false]
        );
        let [four, six] = both.map(|it| frr.export.class(destination(&it)));
        assert_ne!(four, six);
    }
}

#[test]
fn bug_354_a_route_is_withheld_only_if_the_attribute_would_reach_the_peer() {
    for (keys, expected) in [
        ("role = 'client'", [false, false]),
        ("role = 'client'\nexport = 'strip'", [true, true]),
        ("role = 'ebgp'\nexport = 'all'", [true, false]),
        (
            "role = 'ebgp'\nexport = 'all'\nattributes.allow = [40]",
            [false, false],
        ),
    ] {
        let gobgp = group(&format!("{keys}\nsoftware = 'gobgp-3.10'"));
        let routes = ["10.0.0.0/8", "1:1:10.0.0.0/8"];
        assert_eq!(
            routes.map(|it| is_sent(&gobgp, it, &ODD_PREFIX_SID)),
            expected,
            "{keys}"
        );
    }
}

#[test]
fn bugs_524_1073_and_1498_gobgp_is_offered_only_what_it_can_take() {
    let keys = "role = 'client'\nfamilies = ['vpnv4', 'vpls', 'rt-constrain']\nadd_path.send = 2
        rt_constrain.send = 'memberships'\ngraceful_restart = true
        long_lived_stale_time_in.rt-constrain = 60\n";
    let with_key = format!("{keys}software = 'gobgp-3.10'");
    let (gobgp, offered) = (
        group(&with_key),
        Families::from_iter([Family::Vpnv4, Family::Vpls]),
    );
    assert!(gobgp.vpls_block_in_key && !gobgp.rt_constrain.sends_memberships);
    assert!(!group(&format!("{with_key}\nvpls_block_in_key = false")).vpls_block_in_key);
    assert_eq!(gobgp.families, offered);
    assert_eq!(gobgp.add_path.offered()[1], Families::only(Family::Vpnv4));
    let restart = gobgp.graceful_restart.unwrap();
    assert!(restart.families == offered && restart.long_lived.is_none());
    let [old, new] = [keys, &with_key].map(|it| parse(it).unwrap());
    assert_eq!(
        Config::diff(&old, &new).resets[0].reason,
        "its list of families changes"
    );
    assert!(
        new.warnings()
            .concat()
            .contains("rt-constrain is not offered")
    );
}

#[test]
fn a_wrong_value_is_refused_with_the_right_ones() {
    let error = parse("role = 'client'\nsoftware = 'frr'").err().unwrap();
    assert!(error.contains("`frr-8.4`, `gobgp-3.10`"), "{error}");
    let keys = "role = 'client'\nfamilies = ['rt-constrain']\nsoftware = 'gobgp-3.10'";
    assert!(
        parse(keys)
            .err()
            .unwrap()
            .contains("none of the group's families")
    );
}
