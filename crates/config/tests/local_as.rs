//! `local_as`, `local_addresses` and `client_to_client`.

use std::net::IpAddr;

use stratus_config::{Conduct, Config, Error, Unfit};

const PEER: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(10, 0, 0, 1));

fn parse(group: &str, peer: &str) -> Result<Config, Error> {
    Config::parse_new(&format!(
        "router = {{ asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }}
        group.g = {{ {group} }}
        peer = [{{ address = '10.0.0.1', group = 'g' }}, {{ address = '10.0.0.2', group = 'g', {peer} }}]"
    ))
}

#[test]
fn only_the_loss_of_its_as_resets_a_session() {
    let steps = [
        "local_as = 9",
        "local_as = 9, dual_as = true",
        "local_as = 1",
        "passive = true",
    ];
    let [old, dual, same, none] =
        steps.map(|it| parse(&format!("role = 'client', {it}"), "").unwrap());
    for (from, to, resets_all, may_end) in [
        (&old, &dual, false, false),
        (&none, &dual, false, false),
        (&none, &same, false, false),
        (&dual, &none, false, true),
        (&dual, &old, false, true),
        (&old, &none, true, true),
    ] {
        assert_eq!(Config::changes_terms(from, to, PEER), resets_all);
        assert_eq!(
            Config::diff(from, to).resets.len(),
            2 * usize::from(resets_all)
        );
        assert_eq!(Config::may_end_any(from, to), may_end);
    }
    let in_as = |asn| Conduct {
        local_as: Some(asn),
        ..Conduct::default()
    };
    assert_eq!(
        [1, 9].map(|it| none.why_unfit(PEER, &in_as(it))),
        [None, Some(Unfit::LocalAs)]
    );
}

#[test]
fn a_mistake_is_named() {
    for (group, peer, words) in [
        (
            "role = 'client'",
            "local_addresses = ['2001:db8::1']",
            "no address in the IP version",
        ),
        (
            "role = 'client'",
            "local_addresses = ['127.0.0.2']",
            "no host's address",
        ),
        (
            "role = 'client'",
            "local_addresses = ['10.0.0.1']",
            "our own service address",
        ),
        (
            "role = 'ebgp', no_prepend = true",
            "",
            "there is no `local_as`",
        ),
        ("role = 'ebgp', local_as = 0", "", "AS"),
        (
            "role = 'ebgp', local_as = 9, dual_as = true",
            "",
            "which AS it expects",
        ),
        (
            "role = 'ebgp', local_as = 9",
            "asn = 9",
            "cannot be in our own AS",
        ),
        (
            "role = 'client', local_as = 9, replace_as = true",
            "",
            "do not change on iBGP",
        ),
        ("role = 'client', local_as = 9", "asn = 1", "our own AS, 9"),
        (
            "role = 'non-client', client_to_client = false",
            "",
            "not clients",
        ),
        (
            "role = 'client'",
            "client_to_client = false",
            "a `cluster_id` of their own",
        ),
    ] {
        let error = parse(group, peer).err().unwrap().to_string();
        assert!(error.contains(words), "{error}");
    }
    parse(
        "role = 'client'",
        "client_to_client = false, cluster_id = '2.2.2.2'",
    )
    .unwrap();
}

#[test]
fn a_further_address_resets_only_the_peers_that_get_it() {
    let [old, new] =
        ["", "local_addresses = ['2.2.2.2']"].map(|it| parse("role = 'client'", it).unwrap());
    let resets = Config::diff(&old, &new).resets.into_iter();
    assert!(
        resets
            .map(|it| format!("{} {}", it.peers, it.reason))
            .eq(["10.0.0.2/32 our address changes"])
    );
    assert!(
        new.followers_of(new.router.addresses[0])
            .eq([IpAddr::from([2; 4])])
    );
}
