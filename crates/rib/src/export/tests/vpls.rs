//! Some peers tell VPLS routes apart by their label blocks, so a withdrawal repeats the block that the peer holds.

use bgp::{Families, Family, Opaque, OpaqueKey, OpaquePayload, Route, message_len};
use config::LocationId;

use super::bench::*;
use crate::{
    BatchWriter, Decision, DecisionWriter, Pace, Path, Pulled, Recipient,
    selection::{Pick, Ranking},
};

const FIRST: [u8; 5] = [0, 8, 2, 0x9c, 0xe1];
const SECOND: [u8; 5] = [0, 8, 3, 0x11, 0x11];

fn key() -> OpaqueKey {
    OpaqueKey::example(Family::Vpls).unwrap()
}

fn announce(bench: &mut Bench, source: u8, payload: &[u8]) {
    let (path, mut batch) = (path(source, 0, 0), BatchWriter::default());
    let (payload, attrs) = (OpaquePayload::new(payload).unwrap(), path.attrs.to_bytes());
    let only = Path {
        source: path.source,
        role: path.role,
        attrs: &attrs,
    };
    let picks = [Pick { id: 1, path: 0 }].into_iter().collect();
    let rankings = [Ranking::of(LocationId::OWN, picks)];
    let mut writer = DecisionWriter::new(1);
    let [before, after] = (writer.ranked(&rankings, |_| (only, payload)).decision).around_version();
    let bytes = [before, &bench.version.0.to_be_bytes(), after].concat();
    let route = Route::<Opaque> {
        key: key(),
        payload,
        path_id: 0,
    };
    let decision = Decision::from_bytes(&bytes).unwrap();
    (batch.announce_route(route.to_wire(&mut Vec::new()), decision)).unwrap();
    bench.apply(batch);
}

fn withdraw(bench: &mut Bench) {
    let mut batch = BatchWriter::default();
    batch.withdraw(bgp::Key::from(key()));
    bench.apply(batch);
    bench.confirm();
}

fn vpls_peer(number: u8) -> Peer {
    let mut peer = Peer::new(number);
    peer.dialect.families = Families::only(Family::Vpls);
    peer
}

#[derive(Debug, PartialEq)]
enum Sent {
    Announce(Vec<u8>),
    Withdraw(Vec<u8>),
    Cease,
}

/// The payloads that a peer is sent. They are cut from the bytes, as the decoder drops that of a withdrawal.
fn sent(bench: &mut Bench, peer: &mut Peer) -> Vec<Sent> {
    let groups = bench.rules.groups(peer.address, &peer.dialect).unwrap();
    let mut out = Vec::new();
    let last = (0..10_000).find_map(|_| {
        bench.exporter.begin_step();
        while bench.exporter.work(&bench.table) {}
        bench.exporter.expect(&groups, &peer.adj_rib_out);
        let to = Recipient {
            address: peer.address,
            dialect: &peer.dialect,
            groups: &groups,
        };
        let (table, rules) = (&bench.table, &bench.rules);
        let pulled = (bench.exporter).pull(
            table,
            rules,
            to,
            &mut peer.adj_rib_out,
            Pace::AT_ONCE,
            &mut out,
        );
        matches!(pulled, Pulled::UpToDate | Pulled::Unknown).then_some(pulled)
    });
    assert!(last.is_some(), "it never comes to rest");
    let bytes = Vec::from_iter(out.iter().flat_map(|it| it.bytes().to_vec()));
    let (mut rest, mut all) = (&bytes[..], Vec::new());
    while !rest.is_empty() {
        let len = message_len(rest, peer.dialect.max_message)
            .unwrap()
            .unwrap();
        let [_, code, len, value @ ..] = &rest.split_off(..len).unwrap()[bgp::HEADER_LEN + 4..]
        else {
            panic!("an UPDATE without attributes");
        };
        // The payload follows the family, the next hop if there is one, and 14 bytes of the NLRI.
        match (code, &value[..usize::from(*len)]) {
            (15, [_, _, _]) => {}
            (15, value) => all.push(Sent::Withdraw(value[3 + 14..].to_vec())),
            (_, value) => all.push(Sent::Announce(value[9 + 14..].to_vec())),
        }
    }
    all.extend((last == Some(Pulled::Unknown)).then_some(Sent::Cease));
    all
}

#[test]
fn bug_524_a_label_block_is_withdrawn_as_it_was_sent_and_replaced_without_a_gap() {
    let (mut bench, mut peer, mut slow) = (Bench::loaded(0), vpls_peer(1), vpls_peer(2));
    announce(&mut bench, SOURCE, &FIRST);
    for peer in [&mut peer, &mut slow] {
        assert_eq!(sent(&mut bench, peer), [Sent::Announce(FIRST.into())]);
    }
    announce(&mut bench, SOURCE, &SECOND);
    let replaced = [Sent::Announce(SECOND.into())];
    assert_eq!(sent(&mut bench, &mut peer), replaced);
    withdraw(&mut bench);
    assert_eq!(sent(&mut bench, &mut peer), [Sent::Withdraw(SECOND.into())]);
    assert_eq!(sent(&mut bench, &mut slow), [Sent::Withdraw(FIRST.into())]);
}

#[test]
fn a_change_of_a_circuits_state_withdraws_nothing() {
    let (mut bench, mut peer) = (Bench::loaded(0), vpls_peer(1));
    for state in [0, 0x80] {
        let payload = [&FIRST[..], &[1, 0, 8, state]].concat();
        announce(&mut bench, SOURCE, &payload);
        assert_eq!(sent(&mut bench, &mut peer), [Sent::Announce(payload)]);
    }
}

#[test]
fn the_source_of_a_new_block_loses_the_one_that_it_held() {
    let (mut bench, mut other, mut source) = (Bench::loaded(0), vpls_peer(1), vpls_peer(2));
    announce(&mut bench, SOURCE, &FIRST);
    for peer in [&mut other, &mut source] {
        sent(&mut bench, peer);
    }
    announce(&mut bench, 2, &SECOND);
    let replaced = [Sent::Announce(SECOND.into())];
    assert_eq!(sent(&mut bench, &mut other), replaced);
    assert_eq!(sent(&mut bench, &mut source), [], "it keeps its fallback");
    bench.confirm();
    assert_eq!(
        sent(&mut bench, &mut source),
        [Sent::Withdraw(FIRST.into())]
    );
    assert_eq!(sent(&mut bench, &mut other), []);
}

/// Peers with odd numbers have the setting, and the others do not.
fn bench_of_both_kinds() -> Bench {
    Bench::new(config("", &["", "vpls_block_in_key = true"].repeat(3)))
}

fn replacement(old: [u8; 5], new: [u8; 5]) -> [Sent; 2] {
    [Sent::Announce(new.into()), Sent::Withdraw(old.into())]
}

#[test]
fn bug_524_only_a_group_that_asks_has_a_replaced_block_withdrawn() {
    let (mut bench, mut asks, mut other) = (bench_of_both_kinds(), vpls_peer(1), vpls_peer(2));
    let with_state = [&FIRST[..], &[1, 0, 8, 0x80]].concat();
    for payload in [&FIRST[..], &with_state] {
        announce(&mut bench, SOURCE, payload);
        for peer in [&mut asks, &mut other] {
            assert_eq!(sent(&mut bench, peer), [Sent::Announce(payload.into())]);
        }
    }
    announce(&mut bench, SOURCE, &SECOND);
    assert_eq!(sent(&mut bench, &mut asks), replacement(FIRST, SECOND));
    assert_eq!(
        sent(&mut bench, &mut other),
        [Sent::Announce(SECOND.into())]
    );
}

#[test]
fn each_peer_has_the_block_withdrawn_that_it_holds_itself() {
    const THIRD: [u8; 5] = [0, 8, 4, 0x22, 0x21];
    let mut bench = bench_of_both_kinds();
    let [mut first, mut second, mut other] = [1, 3, 5].map(vpls_peer);
    announce(&mut bench, 1, &FIRST);
    sent(&mut bench, &mut first);
    announce(&mut bench, 3, &SECOND);
    for (peer, block) in [
        (&mut first, SECOND),
        (&mut second, FIRST),
        (&mut other, SECOND),
    ] {
        assert_eq!(sent(&mut bench, peer), [Sent::Announce(block.into())]);
    }
    announce(&mut bench, SOURCE, &THIRD);
    for (peer, block) in [
        (&mut first, SECOND),
        (&mut second, FIRST),
        (&mut other, SECOND),
    ] {
        assert_eq!(sent(&mut bench, peer), replacement(block, THIRD));
    }
}

#[test]
fn bug_524_a_peer_that_needs_a_forgotten_block_is_closed_and_no_other() {
    for is_replaced in [false, true] {
        let (mut bench, mut asks, mut other) = (bench_of_both_kinds(), vpls_peer(1), vpls_peer(2));
        announce(&mut bench, SOURCE, &FIRST);
        for peer in [&mut asks, &mut other] {
            sent(&mut bench, peer);
        }
        let due = if is_replaced {
            announce(&mut bench, SOURCE, &SECOND);
            Sent::Announce(SECOND.into())
        } else {
            withdraw(&mut bench);
            Sent::Withdraw(vec![0; 5])
        };
        bench.table.limit_history(0, usize::MAX / 4);
        bench.tidy(&[&asks, &other]);
        assert_eq!(sent(&mut bench, &mut asks), [Sent::Cease]);
        assert_eq!(sent(&mut bench, &mut other), [due]);
    }
}

/// A known issue: see journal/bugs/families/bug-524-vpls-withdrawal-lacks-its-block.md.
#[test]
#[should_panic = "bug 524"]
fn a_peer_that_matches_whole_blocks_keeps_no_replaced_one_without_the_setting() {
    let (mut bench, mut peer, mut held) = (Bench::loaded(0), vpls_peer(1), Vec::new());
    for block in [FIRST, SECOND] {
        announce(&mut bench, SOURCE, &block);
        for message in sent(&mut bench, &mut peer) {
            match message {
                Sent::Announce(block) => held.push(block),
                Sent::Withdraw(block) => held.retain(|it| *it != block),
                Sent::Cease => panic!("a Cease"),
            }
        }
    }
    assert_eq!(held, [SECOND], "bug 524");
}
