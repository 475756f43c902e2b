use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use bgp::{Attributes, Families, Family};

use super::*;

const PREFIX: &str = "8.0.0.0/8";

/// The path that an UPDATE with this AS_PATH and these further attributes announces.
fn path(as_path: &[u8], more: &[u8]) -> Stored {
    let first = [
        0x40,
        1,
        1,
        0,
        0x40,
        3,
        4,
        9,
        9,
        9,
        9,
        0x40,
        2,
        as_path.len() as u8,
    ];
    let attrs = [&first, as_path, more].concat();
    let len = attrs.len() as u8;
    let update = [
        &[0xff; 16][..],
        &[0, 25 + len, 2, 0, 0, 0, len],
        &attrs,
        &[8, 8],
    ]
    .concat();
    let dialect = bgp::Dialect {
        four_byte_as: false,
        ..Default::default()
    };
    let mut decoder = bgp::Decoder::default();
    let Ok(bgp::Message::Update(update)) = decoder.decode(&update, &dialect) else {
        panic!("it is malformed");
    };
    let mut table = Table::default();
    session::apply(update, &mut table);
    table.paths.pop_first().unwrap().1.remove(0)
}

fn table(paths: &[Stored]) -> Table {
    Table {
        paths: [(PREFIX.parse().unwrap(), paths.to_vec())].into(),
        families: Families::only(Family::Ipv4),
        ..Table::default()
    }
}

fn route(prefix: &str, path: &Stored) -> Route {
    Route::of(&prefix.parse().unwrap(), path).unwrap()
}

fn compared(theirs: Table, ours: impl IntoIterator<Item = Route>) -> Compared {
    let mut comparison = Comparison::new(theirs);
    ours.into_iter().for_each(|it| comparison.add(it));
    comparison.finish()
}

fn agree(theirs: Stored, ours: Stored) -> bool {
    compared(table(&[theirs]), [route(PREFIX, &ours)])
        .differences
        .is_empty()
}

#[test]
fn only_a_clients_own_paths_are_left_out_and_not_its_prefixes() {
    let [own, other] = [1, 2].map(|id| path(&[], &[0x80, 9, 4, 1, 1, 1, id]));
    for (paths, differing) in [(vec![own.clone()], 0), (vec![own.clone(), other], 1)] {
        let mut theirs = table(&paths);
        theirs.mark_clients(&route(PREFIX, &own));
        assert_eq!(compared(theirs, []).differences.len(), differing);
    }
}

#[test]
fn anothers_path_is_not_taken_for_the_clients() {
    let (own, upstreams) = (path(&[], &[0x80, 9, 4, 1, 1, 1, 1]), path(&[], &[]));
    let differences = |theirs: &Stored, ours: Option<&Stored>| {
        let mut theirs = table(std::slice::from_ref(theirs));
        theirs.mark_clients(&route(PREFIX, &own));
        compared(theirs, ours.map(|it| route(PREFIX, it)))
            .differences
            .len()
    };
    assert_eq!(differences(&upstreams, None), 1);
    assert_eq!(differences(&upstreams, Some(&upstreams)), 0);
    // Another reflector has passed on the same route.
    assert_eq!(differences(&own, Some(&own)), 0);
}

#[test]
fn attributes_that_stratus_drops_and_the_cluster_list_are_compared() {
    let aigp = [0x80, 26, 11, 1, 0, 11, 0, 0, 0, 0, 0, 0, 0, 7];
    assert!(!agree(path(&[], &aigp), path(&[], &[])));
    let [one, other] = [1, 2].map(|id| path(&[], &[0x80, 10, 8, 7, 7, 7, 7, 1, 1, 1, id]));
    assert!(!agree(one.clone(), other) && !agree(one, path(&[], &[])));
}

#[test]
fn another_cluster_id_is_named_once_and_is_no_difference_of_each_prefix() {
    let [ours, theirs] = [1, 2].map(|id| path(&[], &[0x80, 10, 4, 1, 1, 1, id]));
    let found = compared(table(&[theirs]), [route(PREFIX, &ours)]);
    assert_eq!((found.prefixes, found.differences.len()), (1, 0));
    let named = Vec::from_iter(found.not_compared).join("; ");
    assert!(named.contains("1.1.1.1 here and 1.1.1.2 there"), "{named}");
}

#[test]
fn an_as_set_has_no_order() {
    let set = |a, b| path(&[1, 2, 0, a, 0, b], &[]);
    assert!(agree(set(9, 8), set(8, 9)) && !agree(set(9, 8), set(7, 9)));
}

#[test]
fn what_a_dump_says_nothing_of_is_named_and_not_compared() {
    let plain = path(&[], &[]);
    let mut attrs = Attributes::parse(&plain.attrs).unwrap();
    attrs.extended_communities = vec![2 << 48];
    let tagged = Stored {
        attrs: attrs.to_bytes().into(),
        ..plain.clone()
    };
    let ours = [route(PREFIX, &tagged), route("2a00::/32", &plain)];
    let found = compared(
        Table {
            dump: Some(false),
            ..table(&[plain])
        },
        ours,
    );
    assert_eq!((found.prefixes, found.differences.len()), (1, 0));
    assert!(found.dump_lacks_a_family);
    let named = Vec::from_iter(found.not_compared).join("; ");
    assert!(
        named.contains("extended communities") && named.contains("ipv6"),
        "{named}"
    );
}

#[test]
fn keepalives_go_on_while_the_session_is_not_read() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (mut reflector, _) = listener.accept().unwrap();
    let open = bgp::Open {
        asn: 65000,
        hold_time: 3,
        router_id: [1; 4].into(),
        capabilities: bgp::Capabilities::usual(Families::only(Family::Ipv4)),
    };
    let end_of_rib = [&[0xff; 16][..], &[0, 23, 2, 0, 0, 0, 0]].concat();
    reflector
        .write_all(&[open.encode(), end_of_rib].concat())
        .unwrap();
    let patience = Duration::from_secs(20);
    let client = Client {
        asn: 65000,
        router_id: [2; 4].into(),
        add_path: false,
        patience,
    };
    let _session = Session::open(stream, &client).unwrap();
    reflector.set_read_timeout(Some(patience)).unwrap();
    let (mut heard, mut byte) = (Vec::new(), [0]);
    while !heard.ends_with(&bgp::KEEPALIVE.repeat(2)) {
        reflector.read_exact(&mut byte).unwrap();
        heard.extend(byte);
    }
}

/// Bug 1492.
#[test]
fn a_route_that_our_decoder_refuses_is_no_withdrawal() {
    let attrs = [0x40, 1, 1, 0, 0x40, 2, 0, 0x40, 3, 4, 240, 0, 0, 1];
    let update = [&[0xff; 16][..], &[0, 39, 2, 0, 0, 0, 14], &attrs, &[8, 8]].concat();
    let (mut decoder, mut table) = (bgp::Decoder::default(), Table::default());
    let Ok(bgp::Message::Update(update)) = decoder.decode(&update, &Default::default()) else {
        panic!("it is malformed");
    };
    session::apply(update, &mut table);
    let found = Comparison::new(table).finish();
    assert_eq!(found.refused, 1);
    assert!(found.not_compared.first().unwrap().contains(PREFIX));
}

/// Bug 1491.
#[test]
fn every_field_of_an_evpn_or_vpls_nlri_is_compared() {
    let table_of = |family: Family, nlri: &[u8]| {
        let reach = [
            &[
                0,
                25,
                if family == Family::Evpn { 70 } else { 65 },
                4,
                9,
                9,
                9,
                9,
                0,
            ],
            nlri,
        ]
        .concat();
        let attrs = [
            &[0x40, 1, 1, 0, 0x40, 2, 0, 0x80, 14, reach.len() as u8],
            &*reach,
        ]
        .concat();
        let len = attrs.len() as u8;
        let update = [&[0xff; 16][..], &[0, 23 + len, 2, 0, 0, 0, len], &attrs].concat();
        let families = Families::only(family);
        let (mut decoder, mut table) = (
            bgp::Decoder::default(),
            Table {
                families,
                ..Table::default()
            },
        );
        let dialect = bgp::Dialect {
            families,
            ..Default::default()
        };
        let Ok(bgp::Message::Update(update)) = decoder.decode(&update, &dialect) else {
            panic!("it is malformed");
        };
        session::apply(update, &mut table);
        table
    };
    let prefix = [&[5, 34][..], &[0; 33], &[16]].concat();
    let mac = [&[2, 33][..], &[0; 22], &[48], &[0; 10]].concat();
    let smet = [&[6, 20][..], &[0; 14], &[32, 9, 9, 9, 9, 0]].concat();
    let block = [&[0, 21][..], &[0; 17], &[1, 0, 8, 0]].concat();
    for (family, nlri, changed_byte, expected) in [
        (Family::Evpn, &prefix, 32, "gateway=0.0.0.1 there"),
        (Family::Evpn, &prefix, 19, "00:01,gateway=0.0.0.0 there"),
        (Family::Evpn, &mac, 19, "00:01 there"),
        (Family::Evpn, &smet, 21, "flags=1 there"),
        (Family::Vpls, &block, 15, "size=1,tlvs=01000800 there"),
        (Family::Vpls, &block, 22, "size=0,tlvs=01000801 there"),
    ] {
        let (ours, mut other) = (table_of(family, nlri), nlri.clone());
        let (key, paths) = ours.paths.first_key_value().unwrap();
        let route = || Route::of(key, &paths[0]);
        assert!(compared(ours.clone(), route()).differences.is_empty());
        other[changed_byte] = 1;
        let found = compared(table_of(family, &other), route()).differences;
        let detail = &found[key].explain(&[])[0].detail;
        assert!(detail.ends_with(expected), "{detail}");
    }
}
