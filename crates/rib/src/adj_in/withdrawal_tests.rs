//! A withdrawal finds the route that its announcement made, and no other.

use bgp::{AmbiguousLabels, ByFamily, Decoder, Dialect, Families, Family, Message, Opaque};
use ids::ShardId;

use super::AdjIn;

const RD: &str = "0000fde8 00000007";

struct Session {
    family: Family,
    dialect: Dialect,
    routes: AdjIn,
}

impl Session {
    fn new(family: Family, most_labels: u8) -> Session {
        let dialect = Dialect {
            families: Families::ALL,
            extended_next_hop: Families::ALL,
            most_labels: ByFamily::all(most_labels),
            ..Dialect::default()
        };
        let routes = AdjIn::default();
        Session {
            family,
            dialect,
            routes,
        }
    }

    /// Returns the routes that it then holds.
    fn announce(&mut self, nlri: &str) -> Vec<String> {
        let rd = &[0; 8][..if self.family.numbers()[2] == 128 {
            8
        } else {
            0
        }];
        let next_hop = [&[rd.len() as u8 + 16], rd, &[0x20; 16], &[0]].concat();
        self.hear(14, &next_hop, nlri)
    }

    fn withdraw(&mut self, nlri: &str) -> Vec<String> {
        self.hear(15, &[], nlri)
    }

    fn hear(&mut self, code: u8, next_hop: &[u8], nlri: &str) -> Vec<String> {
        let digits = Vec::from_iter(nlri.chars().filter_map(|it| it.to_digit(16)));
        let nlri = Vec::from_iter(digits.chunks(2).map(|it| (it[0] << 4 | it[1]) as u8));
        let counted = |bytes: Vec<u8>| [&(bytes.len() as u16).to_be_bytes()[..], &bytes].concat();
        let routes = counted([&self.family.numbers(), next_hop, &nlri].concat());
        let attributes = counted([b"\x40\x01\x01\0\x40\x02\0\x90", &[code][..], &routes].concat());
        let len = (bgp::HEADER_LEN + 2 + attributes.len()) as u16;
        let message = [&[0xff; 16][..], &len.to_be_bytes(), &[2, 0, 0], &attributes].concat();
        let mut decoder = Decoder::default();
        let Ok(Message::Update(update)) = decoder.decode(&message, &self.dialect) else {
            panic!("not an UPDATE");
        };
        (update.withdrawn()).for_each(|routes| self.routes.withdraw(routes, |_, _| {}));
        (update.announced()).for_each(|(attrs, it)| self.routes.announce(attrs, it, |_, _| {}));
        let parts = self
            .routes
            .routes
            .iter()
            .map(|it| it.parts.of::<Opaque>(self.family));
        let held = parts.flat_map(|parts| ShardId::all().flat_map(|shard| parts.routes(shard)));
        Vec::from_iter(held.map(|(_, route)| route.key.to_string()))
    }
}

/// An NLRI is read as `route`, and withdraws that.
#[track_caller]
fn comes_and_goes(family: Family, most_labels: u8, nlri: &str, route: &str) {
    let mut session = Session::new(family, most_labels);
    assert_eq!(session.announce(nlri), [route]);
    assert_eq!(session.withdraw(nlri), [""; 0]);
}

#[test]
fn bug_911_a_vpn_route_that_can_be_read_both_ways_withdraws_both() {
    let (stack, route) = (
        format!("90 000c80 000101 {RD} 20010db8"),
        "65000:7:2001:db8::/32",
    );
    let mut session = Session::new(Family::Vpnv6, 0);
    assert_eq!(
        session.announce(&format!("78 000641 {RD} 20010db8")),
        [route]
    );
    assert_eq!(session.announce(&stack), [""; 0]);
    comes_and_goes(Family::Vpnv6, 6, &stack, route);
}

/// Each NLRI, with its route if it has one label, and if it has two.
const AMBIGUOUS: [(Family, &str, [&str; 2]); 6] = {
    use Family::{Ipv4Labelled as V4, Ipv6Labelled as V6};
    [
        (V4, "30 000640 0b0103", ["11.1.3.0/24", "0.0.0.0/0"]),
        (V4, "38 000640 0a000101", ["10.0.1.1/32", "1.0.0.0/8"]),
        (V4, "30 000640 03e811", ["3.232.17.0/24", "0.0.0.0/0"]),
        (V4, "38 000000 000c81 0a", ["0.12.129.10/32", "10.0.0.0/8"]),
        (V6, "38 000640 20010db8", ["2001:db8::/32", "b800::/8"]),
        (
            V6,
            "50 000640 30d401 0064ff9b",
            ["30d4:100:64ff:9b00::/56", "64:ff9b::/32"],
        ),
    ]
};

#[test]
fn bug_912_labels_that_read_both_ways_make_no_route_and_leave_no_older_one() {
    for (family, nlri, _) in AMBIGUOUS {
        let mut session = Session::new(family, 0);
        for meaning in [AmbiguousLabels::Single, AmbiguousLabels::Stack] {
            session.dialect.ambiguous_labels = meaning;
            session.announce(nlri);
        }
        session.dialect.ambiguous_labels = AmbiguousLabels::Refuse;
        assert_eq!(session.announce(nlri), [""; 0]);
    }
}

#[test]
fn bug_1192_the_groups_key_says_which_is_meant() {
    for (family, nlri, routes) in AMBIGUOUS {
        for (meaning, route) in [AmbiguousLabels::Single, AmbiguousLabels::Stack]
            .into_iter()
            .zip(routes)
        {
            // After a hand-over, a session without the key may hold the route too.
            for later in [meaning, AmbiguousLabels::Refuse] {
                let mut session = Session::new(family, 0);
                session.dialect.ambiguous_labels = meaning;
                assert_eq!(session.announce(nlri), [format!("{family}:{route}")]);
                session.dialect.ambiguous_labels = later;
                assert_eq!(session.withdraw(nlri), [""; 0]);
            }
        }
    }
}

#[test]
fn bug_1953_the_groups_key_does_not_overrule_a_route_distinguisher() {
    const ROUTE: &str = "0000fde800000001 0a0101";
    for meaning in [AmbiguousLabels::Single, AmbiguousLabels::Stack] {
        let mut session = Session::new(Family::Vpnv4, 0);
        session.dialect.ambiguous_labels = meaning;
        let announced = session.announce(&format!("70 000641 {ROUTE}"));
        assert_eq!(announced, ["65000:1:10.1.1.0/24"]);
        assert_eq!(session.withdraw(&format!("70 000640 {ROUTE}")), [""; 0]);
        let stack = session.announce("78 000640 03e811 0000fde800000001 0a");
        assert_eq!(stack, ["65000:1:10.0.0.0/8"]);
    }
}

#[test]
fn labels_that_read_only_one_way_need_neither_the_key_nor_the_capability() {
    let check = |nlri, route| comes_and_goes(Family::Ipv4Labelled, 0, nlri, route);
    check("48 000640 03e811 0a0001", "ipv4-labelled:10.0.1.0/24");
    check("38 000640 0a000201", "ipv4-labelled:10.0.2.1/32");
}

#[test]
fn bug_1193_a_repeated_stack_withdraws_only_its_own_route() {
    let mut session = Session::new(Family::Ipv4Labelled, 6);
    assert_eq!(
        session
            .announce("38 000640 03e811 0a 38 0004d1 03e8110a")
            .len(),
        2
    );
    assert_eq!(
        session.withdraw("38 000640 03e811 0a"),
        ["ipv4-labelled:3.232.17.10/32"]
    );
}

#[test]
fn a_withdrawal_is_taken_for_an_unusual_stack_only_if_the_route_has_that_stack() {
    let (mut session, route) = (
        Session::new(Family::Ipv4Labelled, 6),
        "ipv4-labelled:0.0.0.0/0",
    );
    assert_eq!(session.announce("30 000640 03e813"), [route]);
    assert_eq!(session.withdraw("30 000640 0a0103"), [route]);
    assert_eq!(session.withdraw("30 000640 03e813"), [""; 0]);
}

#[test]
fn bug_3043_a_withdrawal_that_repeats_the_labels_finds_its_route_however_it_is_read() {
    let check = |(family, most_labels, meaning), announced: &str, withdrawn: &str| {
        let mut session = Session::new(family, most_labels);
        session.dialect.ambiguous_labels = meaning;
        assert_eq!(session.announce(announced).len(), 1);
        assert_eq!(session.withdraw(withdrawn), [""; 0], "{withdrawn}");
    };
    for most_labels in [0, 6] {
        let session = |family| (family, most_labels, AmbiguousLabels::Stack);
        let stack = "60 800000 000641 20010db80003";
        check(session(Family::Ipv6Labelled), stack, stack);
        let stack = &format!("a0 800000 000641 {RD} 20010db80003");
        check(session(Family::Vpnv6), stack, stack);
        let [with_bit, without] = [1, 0].map(|bit| format!("48 00064{bit} 200111b80001"));
        check(session(Family::Ipv6Labelled), &with_bit, &without);
    }
}

/// A known issue. Only the route distinguisher shows that this is a stack.
#[test]
#[should_panic = "bug 3043"]
fn so_does_one_in_a_vpn_that_begins_with_the_withdrawals_label_without_any_setting() {
    let stack = "a0 800000 03e811 0000fde800000001 20010db80003";
    let mut session = Session::new(Family::Vpnv6, 0);
    session.dialect.ambiguous_labels = AmbiguousLabels::Refuse;
    assert_eq!(session.announce(stack).len(), 1);
    assert_eq!(session.withdraw(stack), [""; 0], "bug 3043");
}

#[test]
fn bug_916_a_peer_with_the_block_in_its_key_withdraws_only_the_block_that_it_names() {
    let block = |size_and_base| format!("0011 {RD} 0001 0001 {size_and_base}");
    for (has_block_in_key, withdrawn, left) in [
        (true, "0008 000641", 1),
        (true, "0008 000c81", 0),
        (true, "0000 000000", 0),
        (false, "0008 000641", 0),
    ] {
        let mut session = Session::new(Family::Vpls, 0);
        session.dialect.has_block_in_key = has_block_in_key;
        session.announce(&block("0008 000641"));
        assert_eq!(session.announce(&block("0008 000c81")).len(), 1);
        assert_eq!(session.withdraw(&block(withdrawn)).len(), left);
    }
}

#[test]
fn bug_1190_a_malformed_update_withdraws_a_route_whatever_its_label() {
    let mut session = Session::new(Family::Ipv4Labelled, 0);
    assert_eq!(session.announce("20 000641 0a").len(), 1);
    assert_eq!(
        session.hear(14, &[4, 0, 0, 0, 0, 0], "20 000c81 0a"),
        [""; 0]
    );
}
