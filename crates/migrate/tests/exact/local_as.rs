//! `local-as`, further addresses, and clients that are fully meshed.

use super::*;

const OUTSIDE: &str = "10.9.0.1";

#[test]
fn each_way_of_peering_in_another_as_is_translated() {
    let external = |rest| junos(&format!("GROUP neighbor {OUTSIDE} peer-as 7\nGROUP {rest}"));
    let upstream = format!("protocol bgp q {{ local as 9; neighbor {OUTSIDE} as 7; ipv4; }}");
    // The AS of our OPEN, what an empty path becomes on its way in, and on its way out.
    for (text, inbound, outbound) in [
        (
            frr(" neighbor 10.9.0.1 local-as 9", ""),
            &[9][..],
            &[9, 65000][..],
        ),
        (
            frr(" neighbor 10.9.0.1 local-as 9 no-prepend", ""),
            &[],
            &[9, 65000],
        ),
        (
            frr(" neighbor 10.9.0.1 local-as 9 no-prepend replace-as", ""),
            &[],
            &[9],
        ),
        (external("local-as 9"), &[9], &[9, 65000]),
        (
            external("local-as 9\nGROUP local-as private"),
            &[],
            &[9, 65000],
        ),
        (external("local-as 9 no-prepend-global-as"), &[9], &[9]),
        (bird(&upstream, "ipv4;"), &[], &[9]),
    ] {
        let (config, _) = imported(&text);
        let group = &config.peer(ip(OUTSIDE)).unwrap().group;
        let (mut came, mut went) = Default::default();
        group.import.prepend_local_as(&mut came);
        group.local_as.prepend_to(&mut went);
        assert!(came.asns().eq(inbound.iter().copied()), "{text}");
        assert!(went.asns().eq(outbound.iter().copied()), "{text}");
        assert_eq!(group.local_as.in_open, [9, 9]);
    }
    let of_open = |text: String| exact(&text, PEER).local_as.in_open;
    assert_eq!(
        of_open(junos("GROUP type internal\nGROUP local-as 9 alias")),
        [65000, 9]
    );
    assert_eq!(of_open(junos("GROUP peer-as 9\nGROUP local-as 9")), [9, 9]);
    assert_eq!(
        of_open(frr(
            " neighbor 10.0.0.1 local-as 9\n neighbor 10.0.0.1 remote-as 9",
            ""
        )),
        [9, 9]
    );
    assert_listed(&external("local-as 9 alias"), "one AS for each eBGP peer");
    let prepending =
        "neighbor 10.9.0.1 local-as 9 no-prepend replace-as\n neighbor 10.9.0.1 route-map M out";
    assert_listed(
        &frr_map(prepending, "", " set as-path prepend 65000"),
        "with `replace_as`",
    );
}

#[test]
fn a_mesh_of_clients_is_translated_if_it_has_its_whole_cluster() {
    let meshed = |text: String| exact(&text, PEER).meshed_cluster.map(|it| it.to_string());
    let lines = " no bgp client-to-client reflection\n neighbor 10.0.0.1 route-reflector-client";
    assert_eq!(meshed(frr(lines, "")).as_deref(), Some("1.1.1.1"));
    let mesh = "GROUP cluster 2.2.2.2\nGROUP no-client-reflect";
    let other = "\nset protocols bgp group h neighbor 10.0.0.2 cluster 3.3.3.3";
    assert_eq!(
        meshed(junos(&(mesh.to_owned() + other))).as_deref(),
        Some("2.2.2.2")
    );
    let one_cluster = junos(&(mesh.to_owned() + &other.replace('3', "2")));
    assert_listed(&one_cluster, "only some clients");
}

#[test]
fn each_peer_keeps_the_address_that_it_calls() {
    let text = frr(
        " neighbor 10.0.0.1 update-source 1.1.1.1\n neighbor 10.0.0.2 update-source 2.2.2.2",
        "",
    );
    let ours = [PEER, "10.0.0.2", OUTSIDE].map(|it| exact(&text, it).addresses.clone());
    assert_eq!(ours, ["1.1.1.1", "2.2.2.2", "1.1.1.1"].map(|it| [ip(it)]));
}
