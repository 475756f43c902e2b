//! The families that have a codec, but for VPN-IPv4, which has a file of its own.

use proptest::prelude::*;

use super::*;
use Family::*;

pub(super) const PE: Dialect = Dialect {
    families: Families::ALL,
    most_labels: ByFamily::all(MOST_LABELS),
    ..INTERNAL
};
const RD: &str = "0000fde8 00000001";
const ESI: &str = "00112233445566778899";
const NO_ESI: &str = "00000000000000000000";
const MAC: &str = "30 02005e005301";
const HOST: &str = "20 c0000201";
const HOST6: &str = "80 20010db8 00000000 00000000 00000001";
/// A route target that names a head end, and a tunnel of type 15 with a preference.
const SR_POLICY: &str = "c01008 0102c0000201 0000 c0170c 000f0008 0c06 0000 00000064";

fn numbers(family: Family) -> String {
    let marker = end_of_rib(family);
    String::from_iter(
        marker[marker.len() - 3..]
            .iter()
            .map(|it| format!("{it:02x}")),
    )
}

fn attribute(code: u8, value: &str) -> String {
    match hex(value).len() {
        len @ ..256 => format!("80{code:02x}{len:02x} {value}"),
        len => format!("90{code:02x}{len:04x} {value}"),
    }
}

fn reach_with(family: Family, nlri: &str, others: &str) -> Vec<u8> {
    let next_hop = match family {
        Vpnv4 => "0c 00000000 00000000 c0000201".into(),
        Vpnv6 => "18 00000000 00000000 00000000 00000000 0000ffff c0000201".into(),
        Ipv6Labelled => format!("10 {IPV6_NEXT_HOP}"),
        _ if family.is_flowspec() => "00".into(),
        _ => "04 c0000201".into(),
    };
    let value = format!("{} {next_hop} 00 {nlri}", numbers(family));
    update("", &[&attribute(14, &value), ORIGIN, AS_PATH, others], "")
}

pub(super) fn reach(family: Family, nlri: &str) -> Vec<u8> {
    let is_policy = matches!(family, Ipv4SrPolicy | Ipv6SrPolicy);
    reach_with(family, nlri, if is_policy { SR_POLICY } else { "" })
}

pub(super) fn unreach(family: Family, nlri: &str) -> Vec<u8> {
    update(
        "",
        &[&attribute(15, &format!("{} {nlri}", numbers(family)))],
        "",
    )
}

#[derive(Debug, Default)]
pub(super) struct Said {
    pub(super) withdrawn: Vec<Route<Opaque>>,
    pub(super) announced: Vec<Route<Opaque>>,
    attrs: Vec<u8>,
    pub(super) faults: Vec<String>,
}

pub(super) fn said(message: &[u8]) -> Result<Said, (u8, u8)> {
    let (mut decoder, mut counts) = (Decoder::default(), Counts::default());
    counts.add_messages(message, Some(PE.add_path_in));
    let decoded = decoder.decode(message, &PE);
    let Message::Update(update) = decoded.map_err(|it| (it.code, it.subcode))? else {
        panic!("not an UPDATE");
    };
    let read = |routes: WireRoutes<'_>| Vec::from_iter(routes.read::<Opaque>().map(|it| it.0));
    let announced = update.announced().map(|it| it.1.len() as u64).sum();
    if update.faults.is_empty() && announced > 0 {
        assert_eq!(
            counts.changes(),
            announced,
            "counted by their length fields"
        );
    }
    Ok(Said {
        withdrawn: update.withdrawn().flat_map(read).collect(),
        announced: update.announced().flat_map(|it| read(it.1)).collect(),
        attrs: update.announced().flat_map(|it| it.0.to_vec()).collect(),
        faults: update.faults.iter().map(Fault::to_string).collect(),
    })
}

/// What a reflector sends of all that was announced.
fn passed_on(said: &Said) -> Vec<u8> {
    let (mut out, attrs) = (
        Vec::new(),
        Attributes::parse(&said.attrs).unwrap().to_bytes(),
    );
    Route::announce(&mut out, &attrs, &said.announced, &PE).unwrap();
    out
}

/// An NLRI that has a type and a length of one byte each.
fn typed(kind: u8, body: &str) -> String {
    format!("{kind:02x}{:02x} {body}", hex(body).len())
}

/// Each with its text and its labels.
#[rustfmt::skip]
fn samples() -> Vec<(Family, String, &'static str, &'static [u32])> {
    let (v4, v6, zero6) = ("cb007100", "20010db8 00010000 00000000 00000000", "00".repeat(16));
    vec![
        (Vpnv6, format!("88 000641 {RD} 20010db80001"), "65000:1:2001:db8:1::/48", &[100]),
        (Vpnv6, format!("58 000641 {RD}"), "65000:1:::/0", &[100]),
        (Vpnv6, "78 000641 00000001 00000001 20010db8".into(), "vpnv6:1:1:2001:db8::/32", &[100]),
        (Ipv4Labelled, "38 000031 c0000201".into(), "ipv4-labelled:192.0.2.1/32", &[3]),
        (Ipv4Labelled, "38 800000 000c81 0a".into(), "ipv4-labelled:10.0.0.0/8", &[524_288, 200]),
        (Ipv6Labelled, "50 000020 000641 20010db8".into(), "ipv6-labelled:2001:db8::/32", &[2, 100]),
        (Evpn, typed(1, &format!("{RD} {ESI} ffffffff 000000")), "evpn:auto-discovery,rd=65000:1,esi=00:11:22:33:44:55:66:77:88:99,tag=4294967295", &[0]),
        (Evpn, typed(2, &format!("{RD} {NO_ESI} 00000000 {MAC} 00 002710")), "evpn:mac-ip,rd=65000:1,tag=0,mac=02:00:5e:00:53:01", &[10_000]),
        (Evpn, typed(2, &format!("{RD} {NO_ESI} 00000000 {MAC} {HOST} 002710 000000")), "evpn:mac-ip,rd=65000:1,tag=0,mac=02:00:5e:00:53:01,ip=192.0.2.1", &[10_000, 0]),
        (Evpn, typed(2, &format!("{RD} {ESI} 00000007 {MAC} {HOST6} 002710 ffffff")), "evpn:mac-ip,rd=65000:1,tag=7,mac=02:00:5e:00:53:01,ip=2001:db8::1", &[10_000, 0xff_ffff]),
        (Evpn, typed(3, &format!("{RD} 00000000 {HOST6}")), "evpn:multicast,rd=65000:1,tag=0,originator=2001:db8::1", &[]),
        (Evpn, typed(4, &format!("{RD} {ESI} {HOST}")), "evpn:segment,rd=65000:1,esi=00:11:22:33:44:55:66:77:88:99,originator=192.0.2.1", &[]),
        (Evpn, typed(5, &format!("{RD} {NO_ESI} 00000000 18 {v4} 00000000 001388")), "evpn:prefix,rd=65000:1,tag=0,prefix=203.0.113.0/24", &[5000]),
        (Evpn, typed(5, &format!("{RD} {ESI} 00000001 18 {v4} 00000000 000000")), "evpn:prefix,rd=65000:1,tag=1,prefix=203.0.113.0/24", &[0]),
        (Evpn, typed(5, &format!("{RD} {NO_ESI} 00000002 18 {v4} c0000201 000000")), "evpn:prefix,rd=65000:1,tag=2,prefix=203.0.113.0/24", &[0]),
        (Evpn, typed(5, &format!("{RD} {NO_ESI} 00000000 30 {v6} {IPV6_NEXT_HOP} 000001")), "evpn:prefix,rd=65000:1,tag=0,prefix=2001:db8:1::/48", &[1]),
        (Evpn, typed(5, &format!("{RD} {ESI} 00000001 30 {v6} {zero6} 000001")), "evpn:prefix,rd=65000:1,tag=1,prefix=2001:db8:1::/48", &[1]),
        (Evpn, typed(6, &format!("{RD} 00000000 00 20e8010101 {HOST} 0c")), "evpn:smet,rd=65000:1,tag=0,group=232.1.1.1,originator=192.0.2.1", &[]),
        (Evpn, typed(7, &format!("{RD} {ESI} 00000000 20c6336401 20e8010101 {HOST} 04")), "evpn:join-sync,rd=65000:1,esi=00:11:22:33:44:55:66:77:88:99,tag=0,source=198.51.100.1,group=232.1.1.1,originator=192.0.2.1", &[]),
        (Evpn, typed(8, &format!("{RD} {ESI} 00000000 00 20e8010101 {HOST} 00000000 0a 02")), "evpn:leave-sync,rd=65000:1,esi=00:11:22:33:44:55:66:77:88:99,tag=0,group=232.1.1.1,originator=192.0.2.1", &[]),
        // The examples of RFC 8955 section 4.3 and RFC 8956 section 3.8.
        (Ipv4Flowspec, "0b 0118c00002 038106 048119".into(), "ipv4-flowspec:dst=192.0.2.0/24,proto=6,port=25", &[]),
        (Ipv4Flowspec, "12 0118c00002 0218cb0071 04 0389 458b 911f90".into(), "ipv4-flowspec:dst=192.0.2.0/24,src=203.0.113.0/24,port=>=137&<=139|8080", &[]),
        (Ipv4Flowspec, "09 0120c0000201 0c8005".into(), "ipv4-flowspec:dst=192.0.2.1/32,fragment=0x05", &[]),
        (Ipv6Flowspec, "12 01200020010db8 026840123456789a 038106".into(), "ipv6-flowspec:dst=2001:db8::/32,src=::1234:5678:9a00:0/104@64,proto=6", &[]),
        (Ipv4Flowspec, "09 05910050 09 0102 c210".into(), "ipv4-flowspec:dport=80/2,tcp-flags=all:0x02&!0x10", &[]),
        (Vpnv4Flowspec, format!("0b {RD} 01080a"), "vpnv4-flowspec:rd=65000:1,dst=10.0.0.0/8", &[]),
        (Vpnv6Flowspec, format!("0b {RD} 0d8107"), "vpnv6-flowspec:rd=65000:1,flow-label=7", &[]),
        (LinkState, "0001 0015 02 0000000000000000 0100 0008 02000004 0000fde8".into(), "bgp-ls:node,0x02000000000000000001000008020000040000fde8", &[]),
        (LinkState, "0063 0002 abcd".into(), "bgp-ls:0x0063abcd", &[]),
        (Ipv4SrPolicy, "60 00000001 00000064 c0000201".into(), "ipv4-sr-policy:distinguisher=1,color=100,endpoint=192.0.2.1", &[]),
        (Ipv6SrPolicy, format!("c0 00000001 00000064 {IPV6_NEXT_HOP}"), "ipv6-sr-policy:distinguisher=1,color=100,endpoint=2001:db8::1", &[]),
        (Ipv4Mvpn, typed(1, &format!("{RD} c0000201")), "ipv4-mvpn:intra-as,rd=65000:1,originator=192.0.2.1", &[]),
        (Ipv4Mvpn, typed(4, &format!("020c {RD} 0000fde8 c0000201")), "ipv4-mvpn:leaf,0x020c0000fde8000000010000fde8c0000201", &[]),
        (Ipv6Mvpn, typed(7, &format!("{RD} 0000fde8 {HOST6} 00")), "ipv6-mvpn:source-join,rd=65000:1,as=65000,source=2001:db8::1", &[]),
        (Vpls, format!("0011 {RD} 0005 0001 0008 029ce1"), "vpls:rd=65000:1,edge=5,offset=1", &[10_702]),
        (Vpls, format!("0015 {RD} 0006 0001 0002 029ce1 01000200"), "vpls:rd=65000:1,edge=6,offset=1", &[10_702]),
        (Vpls, format!("000c {RD} c0000201"), "vpls:rd=65000:1,pe=192.0.2.1", &[]),
        (RtConstrain, "60 0000fde8 0002fde8 00000001".into(), "rt-constrain:as=65000,target=rt:65000:1", &[]),
        (RtConstrain, "60 00000001 0102c000 02010007".into(), "rt-constrain:as=1,target=rt:192.0.2.1:7", &[]),
        (RtConstrain, "60 0000fde8 06020200 5e005301".into(), "rt-constrain:as=65000,target=0x060202005e005301", &[]),
        (RtConstrain, "41 0000fde8 0002fde8 80".into(), "rt-constrain:as=65000,target=rt:65000:2147483648/65", &[]),
        (RtConstrain, "20 0000fde8".into(), "rt-constrain:as=65000,target=0x0000000000000000/32", &[]),
        (RtConstrain, "00".into(), "rt-constrain:default", &[]),
    ]
}

#[test]
fn every_route_goes_out_as_it_came_and_its_withdrawal_names_it() {
    for (family, nlri, text, labels) in samples() {
        let message = reach(family, &nlri);
        let heard = said(&message).unwrap();
        let [route] = &heard.announced[..] else {
            panic!("{text}: {heard:?}");
        };
        assert_eq!(passed_on(&heard), message, "{text}");
        assert_eq!(route.wire_len(), hex(&nlri).len(), "{text}");
        assert_eq!(route.key.to_string(), text);
        assert_eq!(text.parse(), Ok(Key::from(route.key.clone())));
        assert_eq!(Opaque::labels(&route.key, route.payload), labels, "{text}");
        let (mut ours, named) = (Vec::new(), [Route::named(route.key.clone(), 0)]);
        Route::withdraw(&mut ours, &heard.announced, &PE);
        assert_eq!(said(&ours).unwrap().withdrawn, named, "{text}");
        // In a withdrawal this first label stands for any stack.
        if labels.first() != Some(&524_288) {
            assert_eq!(
                said(&unreach(family, &nlri)).unwrap().withdrawn,
                named,
                "{text}"
            );
        }
    }
}

#[test]
fn what_real_routers_sent_is_passed_on_and_withdrawn() {
    for line in (include_str!("captured.txt").lines()).filter(|it| !it.starts_with('#')) {
        let mut words = line.split(' ');
        let (text, announcement) = (words.next().unwrap(), hex(words.next().unwrap()));
        let heard = said(&message(2, &announcement)).unwrap();
        let ([route], []) = (&heard.announced[..], &heard.faults[..]) else {
            panic!("{text}: {heard:?}");
        };
        assert_eq!(route.key.to_string(), text);
        let mut nlri = Vec::new();
        Opaque::encode(&route.key, route.payload, &mut nlri);
        assert!(
            announcement.windows(nlri.len()).any(|it| it == nlri),
            "{text}"
        );
        let again = said(&passed_on(&heard)).unwrap();
        assert_eq!(
            (&again.attrs, &again.announced),
            (&heard.attrs, &heard.announced)
        );
        for withdrawal in words {
            let withdrawn = said(&message(2, &hex(withdrawal))).unwrap().withdrawn;
            assert_eq!(withdrawn, [Route::named(route.key.clone(), 0)]);
        }
    }
}

#[test]
fn every_family_reads_its_own_example_and_has_samples() {
    for family in Family::ALL.into_iter().filter(|&it| Opaque::carries(it)) {
        let key = OpaqueKey::example(family).unwrap();
        assert!(!key.to_string().contains(":0x"), "{key}");
        assert!(family == Vpnv4 || samples().iter().any(|it| it.0 == family));
    }
    let error = "evpn:mac-ip,mac=1".parse::<Key>().unwrap_err().to_string();
    assert!(error.contains("such as evpn:mac-ip,rd=65000:1,"), "{error}");
}

#[test]
fn a_flawed_route_costs_only_itself() {
    let (unknown, dropped, withdrawn) = (
        "a route of an unknown type",
        "that route is discarded",
        "that route is treated as withdrawn",
    );
    let prefix = |esi, rest| typed(5, &format!("{RD} {esi} 00000009 18 cb007100 {rest}"));
    for (family, nlri, fault) in [
        (Evpn, typed(200, "0102"), unknown),
        (Evpn, typed(0, ""), unknown),
        (
            Evpn,
            typed(2, &format!("{RD} {ESI} 00000000 2f 02005e005301 00 002710")),
            dropped,
        ),
        (
            Evpn,
            typed(2, &format!("{RD} {ESI} 00000009 {MAC} 00 0027")),
            withdrawn,
        ),
        (Evpn, typed(3, RD), dropped),
        (
            Evpn,
            typed(
                5,
                &format!("{RD} {ESI} 00000000 21 cb007100 00000000 000001"),
            ),
            dropped,
        ),
        (Evpn, prefix(ESI, "c0000201 000001"), withdrawn),
        (Evpn, prefix(NO_ESI, "00000000 000000"), withdrawn),
        (Ipv4Flowspec, "00".into(), dropped),
        (Ipv4Flowspec, "03 0d8107".into(), dropped),
        (Ipv4Flowspec, "06 048119 038106".into(), dropped),
        (Ipv4Flowspec, "03 030106".into(), dropped),
        (Ipv4Flowspec, "04 0b910001".into(), dropped),
        (Ipv6Flowspec, "04 01102000".into(), dropped),
        (Vpnv4Flowspec, format!("08 {RD}"), dropped),
        (
            LinkState,
            "0001 000d 02 0000000000000000 0100 0008".into(),
            dropped,
        ),
        (Ipv4SrPolicy, "40 00000001 00000064".into(), dropped),
        (Ipv4Mvpn, typed(9, RD), unknown),
        (Ipv4Mvpn, typed(1, RD), dropped),
        (Vpls, format!("0008 {RD}"), dropped),
        (RtConstrain, "10 0000".into(), dropped),
        (
            RtConstrain,
            "61 0000fde8 0002fde8 00000001 00".into(),
            dropped,
        ),
    ] {
        let (_, good, text, _) = samples().into_iter().find(|it| it.0 == family).unwrap();
        let heard = said(&reach(family, &format!("{nlri} {good} {nlri}"))).unwrap();
        assert_eq!(
            Vec::from_iter(heard.announced.iter().map(|it| it.key.to_string())),
            [text]
        );
        assert_eq!(
            heard.withdrawn.len(),
            2 * usize::from(fault == withdrawn),
            "{nlri}"
        );
        assert!(
            matches!(&heard.faults[..], [only] if only.contains(fault)),
            "{nlri}: {heard:?}"
        );
        assert!(said(&reach(family, &nlri)).unwrap().announced.is_empty());
        let heard = said(&unreach(family, &format!("{nlri} {good}"))).unwrap();
        assert_eq!(
            heard.withdrawn.len(),
            1 + usize::from(fault == withdrawn),
            "{nlri}"
        );
    }
}

#[test]
fn a_route_that_overruns_its_attribute_resets_the_session() {
    // The default target has only its length.
    for (family, nlri, text, _) in samples().into_iter().filter(|it| it.1 != "00") {
        let cut = &nlri[..nlri.len() - 2];
        assert_eq!(said(&reach(family, cut)).err(), Some((3, 9)), "{text}");
    }
}

#[test]
fn bug_524_a_vpls_withdrawal_repeats_its_label_block() {
    let (nlri, mut ours) = (format!("0011 {RD} 0005 0001 0008 029ce1"), Vec::new());
    Route::withdraw(
        &mut ours,
        &said(&reach(Vpls, &nlri)).unwrap().announced,
        &PE,
    );
    assert_eq!(ours, unreach(Vpls, &nlri));
}

#[test]
fn bug_1496_each_sr_policy_has_an_update_of_its_own() {
    let nlri = [1, 2].map(|color| format!("60 00000001 0000000{color} c0000201"));
    let both = said(&reach(Ipv4SrPolicy, &nlri.concat())).unwrap();
    let each = nlri
        .each_ref()
        .map(|it| passed_on(&said(&reach(Ipv4SrPolicy, it)).unwrap()));
    assert_eq!(passed_on(&both), each.concat());
    let routes = [1, 2].map(|color| {
        let name = format!("ipv4-sr-policy:distinguisher=1,color={color},endpoint=192.0.2.1");
        Route::<Opaque>::named(name.parse::<Key>().unwrap().of::<Opaque>().unwrap(), 0)
    });
    let mut sent = Vec::new();
    Route::withdraw(&mut sent, &routes, &PE);
    assert_eq!(sent, nlri.map(|it| unreach(Ipv4SrPolicy, &it)).concat());
}

#[test]
fn a_routers_mac_is_an_overlay_index() {
    let nlri = typed(
        5,
        &format!("{RD} {NO_ESI} 00000000 18 cb007100 00000000 000000"),
    );
    let message = reach_with(Evpn, &nlri, "c01008 0603 02005e005301");
    assert_eq!(passed_on(&said(&message).unwrap()), message);
}

#[test]
fn a_flow_rule_has_a_length_of_two_bytes_from_240_on() {
    for (len, ports) in [("ef", 117), ("f0f1", 118), ("f3ed", 500)] {
        let nlri = format!("{len} 0100 04 {} 8119", "0119".repeat(ports));
        let message = reach(Ipv4Flowspec, &nlri);
        let heard = said(&message).unwrap();
        assert_eq!(passed_on(&heard), message);
        assert!(Opaque::heap_bytes(&heard.announced[0].key) > 2 * ports);
    }
}

#[test]
fn some_attributes_mean_more_in_their_own_family() {
    let first = |family| samples().into_iter().find(|it| it.0 == family).unwrap().1;
    let over_ipv6 = format!("c01615 00 06 002710 {IPV6_NEXT_HOP}");
    let node_name = "801d06 0402 0002 7231";
    for (family, attribute) in [
        (Evpn, &*over_ipv6),
        (Ipv4Mvpn, &over_ipv6),
        (LinkState, node_name),
    ] {
        let message = reach_with(family, &first(family), attribute);
        assert_eq!(passed_on(&said(&message).unwrap()), message);
    }
    let heard = said(&reach_with(Vpnv6, &first(Vpnv6), &over_ipv6)).unwrap();
    assert_eq!(heard.withdrawn.len(), 1);
    for (family, attribute) in [(Evpn, node_name), (LinkState, "801d05 0402 0002 72")] {
        let heard = said(&reach_with(family, &first(family), attribute)).unwrap();
        assert_eq!(passed_on(&heard), reach(family, &first(family)));
    }
    let (target, path) = SR_POLICY.split_at(SR_POLICY.find("c0170c").unwrap());
    for attributes in [target, path] {
        let heard = said(&reach_with(Ipv4SrPolicy, &first(Ipv4SrPolicy), attributes)).unwrap();
        assert_eq!((heard.withdrawn.len(), heard.announced.len()), (1, 0));
    }
}

#[test]
fn aigp_is_kept_on_labelled_routes_inside_the_as() {
    let (nlri, aigp) = ("38 000031 c0000201", "801a0b 01000b 00000000 00000007");
    let (with, without) = (
        reach_with(Ipv4Labelled, nlri, aigp),
        reach(Ipv4Labelled, nlri),
    );
    let heard = said(&with).unwrap();
    assert_eq!(Attributes::parse(&heard.attrs).unwrap().aigp(), Some(7));
    assert_eq!(passed_on(&heard), with);
    let (outside, mut sent) = (
        Dialect {
            external: true,
            ..PE
        },
        Vec::new(),
    );
    Route::announce(&mut sent, &heard.attrs, &heard.announced, &outside).unwrap();
    assert_eq!(sent, without);
    let mut decoder = Decoder::default();
    let Ok(Message::Update(update)) = decoder.decode(&with, &outside) else {
        panic!("not an UPDATE");
    };
    assert_eq!(
        update.announced().next().unwrap().0,
        said(&without).unwrap().attrs
    );
    for bad in [
        &*aigp.replace("801a", "c01a"),
        "801a04 01000400",
        "801a0b 01000b ffffffff ffffffff",
    ] {
        let heard = said(&reach_with(Ipv4Labelled, nlri, bad)).unwrap();
        assert_eq!(
            (passed_on(&heard), heard.faults.len()),
            (without.clone(), 1)
        );
    }
}

#[test]
fn a_longest_match_works_where_a_key_ends_in_a_prefix() {
    let key = |text: &str| text.parse::<Key>().unwrap();
    for (start, outer, inner) in [
        ("65000:1:", "2001:db8::/32", "2001:db8:1::/48"),
        ("ipv4-labelled:", "10.0.0.0/8", "10.1.2.0/24"),
        (
            "evpn:prefix,tag=0,rd=1:1,prefix=",
            "10.0.0.0/8",
            "10.1.2.0/24",
        ),
    ] {
        let [outer, inner] = [outer, inner].map(|it| key(&format!("{start}{it}")));
        assert!(outer.contains(&inner) && inner.covering()[16] == outer);
    }
    let rule = key("ipv4-flowspec:proto=6,dst=10.0.0.0/8");
    assert_eq!(
        (rule.covering().len(), rule.prefix()),
        (1, "10.0.0.0/8".parse().ok())
    );
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn whatever_is_accepted_of_a_damaged_route_survives_being_passed_on(
        (family, nlri, ..) in proptest::sample::select(samples()),
        damage in proptest::collection::vec(any::<(usize, u8)>(), 1..4),
    ) {
        let mut bytes = hex(&nlri);
        for (at, value) in damage {
            let at = at % bytes.len();
            bytes[at] = value;
        }
        let nlri = String::from_iter(bytes.iter().map(|it| format!("{it:02x}")));
        let heard = said(&reach(family, &nlri)).unwrap_or_default();
        for route in heard.announced.iter().chain(&heard.withdrawn) {
            assert_eq!(route.key.to_string().parse(), Ok(Key::from(route.key.clone())));
        }
        if !heard.announced.is_empty() {
            assert_eq!(said(&passed_on(&heard)).unwrap().announced, heard.announced);
        }
    }
}

/// The route types in each UPDATE of `sent`.
fn types_by_update(mut sent: &[u8]) -> Vec<Vec<u8>> {
    let mut all = Vec::new();
    while let Some(len) = message_len(sent, MAX_MESSAGE).unwrap() {
        let heard = said(sent.split_off(..len).unwrap()).unwrap();
        let routes = heard.announced.iter().chain(&heard.withdrawn);
        all.push(Vec::from_iter(
            routes.flat_map(|it| Opaque::route_type(&it.key)),
        ));
    }
    all
}

#[test]
fn bug_1854_evpn_types_after_5_share_an_update_only_with_their_own_kind() {
    let evpn = samples().into_iter().rev().filter(|it| it.0 == Evpn);
    let nlri = String::from_iter(evpn.map(|it| it.1));
    let heard = said(&reach(Evpn, &nlri)).unwrap();
    let due = [
        vec![5, 5, 5, 5, 5, 4, 3, 2, 2, 2, 1],
        vec![6],
        vec![7],
        vec![8],
    ];
    assert_eq!(types_by_update(&passed_on(&heard)), due);
    let mut withdrawals = Vec::new();
    Route::withdraw(&mut withdrawals, &heard.announced, &PE);
    assert_eq!(types_by_update(&withdrawals), due);
}

#[test]
fn bug_917_a_rule_loses_the_bits_after_a_prefix_but_not_after_an_offset() {
    for (family, received, sent) in [
        (
            Ipv4Flowspec,
            "0a 01170a0101 02170a0201",
            "0a 01170a0100 02170a0200",
        ),
        (
            Vpnv6Flowspec,
            &format!("0c {RD} 01 0700 21"),
            &*format!("0c {RD} 01 0700 20"),
        ),
        // Bug 1194: GoBGP's 2001:db8:0:1f::/64 at offset 4.
        (
            Ipv6Flowspec,
            "0b 01 4004 20010db80000001f",
            "0b 01 4004 20010db80000001f",
        ),
    ] {
        let message = reach(family, received);
        let heard = said(&message).unwrap();
        assert_eq!(passed_on(&heard), reach(family, sent));
        for spelling in [received, sent] {
            assert_eq!(
                said(&unreach(family, spelling)).unwrap().withdrawn,
                heard.announced
            );
        }
        let mut decoder = Decoder::default();
        let Ok(Message::Update(update)) = decoder.decode(&message, &PE) else {
            panic!("not an UPDATE");
        };
        let changed = (Respelling::Prefixes, heard.announced[0].key.clone());
        assert_eq!(
            update.most_respelt(),
            (received != sent).then_some(&changed)
        );
    }
}

#[test]
fn bug_1850_a_malformed_tunnel_from_ebgp_costs_only_a_route_that_needs_it() {
    let outside = Dialect {
        external: true,
        ..PE
    };
    for (family, nlri, verdict) in [
        (Vpnv4, format!("58 000641 {RD}"), Verdict::Withdraw),
        (Ipv4Labelled, "18 000641".into(), Verdict::Discard),
    ] {
        let (message, mut decoder) = (
            reach_with(family, &nlri, "c01703 000800"),
            Decoder::default(),
        );
        let Ok(Message::Update(update)) = decoder.decode(&message, &outside) else {
            panic!("not an UPDATE");
        };
        assert_eq!(
            Vec::from_iter(update.faults.iter().map(|it| it.verdict)),
            [verdict]
        );
    }
}

#[test]
fn bug_1880_the_size_of_updates_is_never_underestimated_on_either_side_of_4096_bytes() {
    fn check<F: Format>(routes: &[Route<F>]) {
        let family = F::family(&routes[0].key);
        for add_path_out in [Families::NONE, Families::ALL] {
            let dialect = Dialect {
                max_message: MAX_EXTENDED_MESSAGE,
                add_path_out,
                ..PE
            };
            for padding in [0, 1000].into_iter().chain(3990..4080).chain([5000]) {
                let mut attrs = Attributes::new([192, 0, 2, 1].into());
                let value = vec![0; padding.into()];
                attrs.others = [&[0xd0, 99][..], &u16::to_be_bytes(padding), &value].concat();
                let (attrs, mut sent) = (attrs.to_bytes(), Vec::new());
                Route::announce(&mut sent, &attrs, routes, &dialect).unwrap();
                let mut sizer = UpdateSizer::of::<F>(family, Some(&attrs), &dialect);
                let counted: usize = routes.iter().map(|it| sizer.add(it, &dialect).0).sum();
                assert!(
                    counted >= sent.len(),
                    "{family}, {padding}: {counted} for {}",
                    sent.len()
                );
                let is_plain = family == Vpnv4 && !(3990..4080).contains(&padding);
                assert!(
                    !is_plain || counted < sent.len() + 8,
                    "{padding}: {counted}"
                );
            }
        }
    }
    fn routes<F: Format>(text: impl Fn(u8) -> String) -> Vec<Route<F>> {
        let key = |n| text(n).parse::<Key>().unwrap().of::<F>().unwrap();
        Vec::from_iter((0..200).map(|n| Route::named(key(n), 0)))
    }
    check::<stratus_bgp::Ipv4>(&routes(|n| format!("10.0.{n}.0/24")));
    check::<Opaque>(&routes(|n| format!("1:1:10.0.{n}.0/24")));
    check::<Opaque>(&routes(|n| {
        format!("ipv4-sr-policy:distinguisher={n},color=1,endpoint=192.0.2.1")
    }));
    check::<Opaque>(&routes(|n| {
        let kind = ["multicast", "smet"][usize::from(n % 2)];
        format!("evpn:{kind},rd=1:1,tag={n},originator=192.0.2.1")
    }));
}
