//! A monitor follows a real Adj-RIB-In of every family, which changes between any two of its reads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bgp::{ByFamily, Decoder, Dialect, Families, Family, Key, Message, WireRoutes, with_format};
use config::{Config, Role};
use rand::prelude::*;
use rib::inspect::{Importer, Keys, Picker, Window};
use rib::{AdjIn, SessionId, Source};
use stratus_bmp::{Comparison, Monitor, PeerUp, SessionNews};

const TIME: Duration = Duration::ZERO;
const HEADERS_BYTES: usize = 6 + 42;
const REJECTED: u8 = 3;
const DIALECT: Dialect = Dialect {
    families: Families::ALL,
    four_byte_as: true,
    max_message: bgp::MAX_EXTENDED_MESSAGE,
    accepts_extended: true,
    add_path_in: Families::ALL,
    add_path_out: Families::NONE,
    extended_next_hop: Families::ALL,
    most_labels: ByFamily::all(bgp::MOST_LABELS),
    enhanced_refresh: false,
    takes_stale: false,
    is_over_ipv6: false,
    has_block_in_key: false,
    ambiguous_labels: bgp::AmbiguousLabels::Refuse,
    external: false,
};

/// By whether it is after policy, key and path id: the NLRI and the community.
type Held = BTreeMap<(bool, Key, u32), (Vec<u8>, u8)>;

/// A next hop and an NLRI, in which `KK` varies the key and `LL` the label.
#[rustfmt::skip]
fn sample(family: Family) -> (&'static str, &'static str) {
    let (v4, v6) = ("04 c0000209", "10 20010db8 00000000 00000000 00000001");
    match &*family.to_string() {
        "ipv4" => (v6, "18 0a00KK"),
        "ipv6" => (v6, "30 2a000000 00KK"),
        "vpnv4" => ("0c 00000000 00000000 c0000209", "70 00LL41 RD 0a00KK"),
        "vpnv6" => ("18 00000000 00000000 00000000 00000000 0000ffff c0000209", "88 00LL41 RD 20010db800KK"),
        "ipv4-labelled" => (v4, "38 00LL31 c00002KK"),
        "ipv6-labelled" => (v6, "50 000020 00LL41 20010dKK"),
        "evpn" => (v4, "0221 RD 00000000000000000000 00000000 30 02005e0053KK 00 00LL10"),
        "ipv4-flowspec" => ("00", "0b 0118c000KK 038106 048119"),
        "ipv6-flowspec" => ("00", "03 0381KK"),
        "vpnv4-flowspec" | "vpnv6-flowspec" => ("00", "0b RD 0381KK"),
        "bgp-ls" => (v4, "0063 0002 abKK"),
        "ipv4-sr-policy" => (v4, "60 000000KK 00000064 c0000209"),
        "ipv6-sr-policy" => (v4, "c0 000000KK 00000064 20010db8 00000000 00000000 00000001"),
        "ipv4-mvpn" | "ipv6-mvpn" => (v4, "010c RD c00002KK"),
        "vpls" => (v4, "0011 RD 00KK 0001 0008 02LLe1"),
        "rt-constrain" => (v4, "60 0000fde8 0002fde8 000000KK"),
        other => panic!("{other} needs a sample"),
    }
}

/// A withdrawal if it has no community.
fn update(family: Family, community: Option<u8>, rng: &mut StdRng) -> Vec<u8> {
    let [key, label, path_id] = [8, 2, 2].map(|most| format!("{:02x}", rng.random_range(0..most)));
    let hex = |text: String| {
        let text = text
            .replace("RD", "0000fde800000001")
            .replace("KK", &key)
            .replace("LL", &label)
            .replace(' ', "");
        Vec::from_iter(
            (0..text.len() / 2).map(|at| u8::from_str_radix(&text[2 * at..][..2], 16).unwrap()),
        )
    };
    let (next_hop, nlri) = sample(family);
    let (code, head, others) = community.map_or((15, String::new(), String::new()), |it| {
        let tunnel = match family {
            Family::Ipv4SrPolicy | Family::Ipv6SrPolicy => {
                "c01008 0102c0000209 0000 c0170c 000f0008 0c06 0000 00000064"
            }
            _ => "",
        };
        (
            14,
            format!("{next_hop} 00"),
            format!("40010100 400200 40050400000064 c00804 000100{it:02x} {tunnel}"),
        )
    });
    let value = [
        &family.numbers()[..],
        &hex(format!("{head} 000000{path_id} {nlri}")),
    ]
    .concat();
    let attrs = [&[0x80, code, value.len() as u8][..], &value, &hex(others)].concat();
    let len = attrs.len() as u8;
    [&[0xff; 16][..], &[0, 23 + len, 2, 0, 0, 0, len], &attrs].concat()
}

/// Applies an UPDATE to one version of a table. Routes with the `rejected` community count as withdrawn.
fn apply(held: &mut Held, is_post_policy: bool, message: &[u8], rejected: Option<u8>) {
    let mut decoder = Decoder::default();
    let Ok(Message::Update(update)) = decoder.decode(message, &DIALECT) else {
        panic!("no UPDATE")
    };
    assert!(update.faults.is_empty(), "{:?}", update.faults);
    let mut take = |routes: WireRoutes<'_>, community: Option<u8>| {
        with_format!(routes.family(), F => for (route, wire) in routes.read::<F>() {
            let name = (is_post_policy, route.key.into(), route.path_id);
            match community.filter(|_| community != rejected) {
                Some(it) => held.insert(name, (wire.nlri.to_vec(), it)),
                None => held.remove(&name),
            };
        });
    };
    update.withdrawn().for_each(|it| take(it, None));
    for (attrs, routes) in update.received() {
        take(
            routes,
            Some(bgp::Attributes::parse(attrs).unwrap().communities[0] as u8),
        );
    }
}

struct Bench {
    monitor: Monitor,
    importer: Importer,
    routes: AdjIn,
    source: Source,
    held: Held,
    ends_of_rib: usize,
    cut_reads: usize,
    routes_per_read: usize,
    longest_output: usize,
}

impl Bench {
    fn new() -> Bench {
        let families = Vec::from_iter(Families::ALL.iter().map(|it| it.to_string()));
        let text = format!(
            "router = {{ asn = 65000, router_id = '192.0.2.1', addresses = ['192.0.2.1'] }}
            bmp = [{{ address = '192.0.2.2:1790', tables = ['pre-policy', 'post-policy'] }}]
            policy.in = {{ default = 'accept', term = [{{ match.community = ['1:{REJECTED}'], then.action = 'reject' }}] }}
            group.all = {{ role = 'client', import = 'in', families = {families:?}, accept_flowspec = true, rt_constrain.send = 'memberships' }}
            peer = [{{ address = '10.0.0.1', group = 'all' }}]"
        );
        let config = Arc::new(Config::parse(&text).unwrap());
        let (router_id, asn) = ([10, 0, 0, 1].into(), 65000);
        Bench {
            monitor: Monitor::new(
                &config.collectors[0],
                (asn, config.router.router_id, Families::ALL),
                TIME,
            ),
            importer: Importer::new(&config, &Arc::default(), &Arc::default()),
            routes: AdjIn::default(),
            source: Source {
                session: SessionId(1),
                address: std::net::IpAddr::V4(router_id),
                router_id,
                asn,
                role: Role::Client,
            },
            held: Held::new(),
            ends_of_rib: 0,
            cut_reads: 0,
            routes_per_read: 3,
            longest_output: 0,
        }
    }

    fn receive(&mut self, message: &[u8]) {
        if let Ok(Message::Update(update)) = Decoder::default().decode(message, &DIALECT) {
            (update.withdrawn()).for_each(|it| self.routes.withdraw(it, |_, _| {}));
            (update.received()).for_each(|(attrs, it)| self.routes.announce(attrs, it, |_, _| {}));
        }
    }

    /// Notes the changes, and makes so many reads at most. Returns how many bytes that sends.
    fn round(&mut self, reads: usize, name: u64) -> usize {
        let (
            cursor,
            Source {
                address: peer,
                session,
                router_id,
                asn,
                ..
            },
        ) = (self.monitor.cursors().next(), self.source.clone());
        let up = cursor.is_none().then(|| PeerUp {
            local: ([192, 0, 2, 1], 179).into(),
            remote: (peer, 1024).into(),
            asn,
            router_id,
            opens: Vec::new(),
            families: Families::ALL,
            add_path: Families::ALL,
            since_s: None,
        });
        let changes = self
            .routes
            .changes(cursor.map(|it| it.1).unwrap_or_default(), name);
        self.monitor.handle_session(
            SessionNews {
                peer,
                session,
                up,
                changes,
                whole: Families::ALL,
            },
            TIME,
        );
        let mut output = self.monitor.take_output();
        for _ in 0..reads {
            let Some(read) = self.monitor.reads(1, |_| true).pop() else {
                break;
            };
            let window = Window {
                keys: Keys::After(read.shard..read.shard + 1, read.after.clone()),
                most_routes: self.routes_per_read,
                most_bytes: 1 << 20,
                most_bytes_of_a_key: 1 << 20,
            };
            let mut picker = Picker::of_buckets(window, read.buckets);
            self.routes.pick(self.source.clone(), &mut picker);
            let excerpt = picker.finish();
            self.cut_reads += usize::from(excerpt.cut_at.is_some());
            let mut comparison = Comparison::new(read, excerpt);
            let mut is_done = false;
            while !is_done {
                let state = (&mut comparison, &mut self.importer);
                is_done = self.monitor.compare(state, TIME, &|| true);
                let more = self.monitor.take_output();
                self.longest_output = self.longest_output.max(more.len());
                output.extend(more);
            }
        }
        let mut rest = &output[..];
        while let Some(&[3, a, b, c, d, kind, _, flags]) = rest.first_chunk() {
            let message = rest
                .split_off(..u32::from_be_bytes([a, b, c, d]) as usize)
                .unwrap();
            if kind == 0 {
                let update = &message[HEADERS_BYTES..];
                self.ends_of_rib +=
                    usize::from(Families::ALL.iter().any(|it| bgp::end_of_rib(it) == update));
                apply(&mut self.held, flags == 0x40, update, None);
            }
        }
        assert!(rest.is_empty());
        output.len()
    }
}

#[test]
fn a_collector_ends_up_with_every_family_before_and_after_policy_and_a_takeover_sends_nothing() {
    for seed in 0..4 {
        let (mut rng, mut bench, mut due) =
            (StdRng::seed_from_u64(seed), Bench::new(), Held::new());
        for round in 1..=200 {
            for _ in 0..[1, 5, 30, 100][rng.random_range(0..4)] {
                let family = Families::ALL.iter().choose(&mut rng).unwrap();
                let community = rng.random_bool(0.7).then(|| rng.random_range(1..=REJECTED));
                let message = update(family, community, &mut rng);
                apply(&mut due, false, &message, None);
                apply(&mut due, true, &message, Some(REJECTED));
                bench.receive(&message);
            }
            let catches_up = round % 10 == 0;
            bench.round(
                if catches_up {
                    usize::MAX
                } else {
                    rng.random_range(0..20)
                },
                rng.random(),
            );
            assert!(
                !catches_up || bench.held == due,
                "seed {seed}, round {round}"
            );
        }
        let families = BTreeSet::from_iter(due.keys().filter(|it| it.0).map(|it| it.1.family()));
        assert_eq!(
            (families.len(), bench.ends_of_rib),
            (Family::COUNT, 2 * Family::COUNT)
        );
        assert!(bench.cut_reads > 100);

        // This ends the log of changes, which a new owner lacks too.
        bench.routes.set_stale_below(ByFamily::all(1));
        bench.routes.set_stale_below(ByFamily::all(0));
        assert_eq!(bench.round(usize::MAX, rng.random()), 0);
        // As after a graceful restart in which the peer announced nothing again.
        bench.routes.set_stale_below(ByFamily::all(1));
        bench.round(usize::MAX, rng.random());
        assert_eq!(bench.held, Held::new());
    }
}

/// A /48 of one /32, with a further attribute of type 200.
fn with_attribute(number: u16, flags: u8, len: u16) -> Vec<u8> {
    let attrs = [
        &[0x80, 14, 32, 0, 2, 1, 16][..],
        &[0x20; 16],
        &[0, 0, 0, 0, 0, 48, 0x24, 0, 0, 1],
        &number.to_be_bytes(),
        b"\x40\x01\x01\0\x40\x02\0\x40\x05\x04\0\0\0\x64\xc0\x08\x04\0\x01\0\x01",
        &[flags | 0x10, 200],
        &len.to_be_bytes(),
        &vec![0; len.into()],
    ]
    .concat();
    let [whole, of_attrs] = [23, 0].map(|it| (it + attrs.len() as u16).to_be_bytes());
    [&[0xff; 16][..], &whole, &[2, 0, 0], &of_attrs, &attrs].concat()
}

#[test]
fn routes_that_each_fill_an_update_are_written_a_few_at_a_time() {
    let mut bench = Bench::new();
    bench.routes_per_read = 4096;
    (0..100).for_each(|it| bench.receive(&with_attribute(it, 0xc0, 65_436)));
    assert!(bench.round(usize::MAX, 1) > 6 << 20);
    assert_eq!(bench.held.len(), 200);
    assert!(bench.longest_output < 512 << 10, "{}", bench.longest_output);
}

#[test]
fn bug_1880_so_are_those_on_both_sides_of_4096_bytes() {
    for len in (3980..4030).step_by(3) {
        let mut bench = Bench::new();
        bench.routes_per_read = 4096;
        (0..300).for_each(|it| bench.receive(&with_attribute(it, 0xc0, len)));
        bench.round(usize::MAX, 1);
        assert_eq!(bench.held.len(), 600);
        assert!(
            bench.longest_output < 512 << 10,
            "{len}: {}",
            bench.longest_output
        );
    }
}

#[test]
fn the_list_of_dropped_attributes_is_not_sent() {
    let mut bench = Bench::new();
    bench.receive(&with_attribute(0, 0x80, 3));
    bench.round(usize::MAX, 1);
    assert_eq!(bench.held.len(), 2);
}
