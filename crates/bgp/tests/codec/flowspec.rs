//! Whatever terms a peer's flowspec rule has, it is sent on as RFC 8955 allows, and matches the same packets.

use super::services::{PE, reach, said, unreach};
use super::*;

const TCP_FLAGS: u8 = 9;
const DSCP: u8 = 11;
const FRAGMENT: u8 = 12;

/// The bytes and the bits of the packet's field, for each type from 3 on.
fn field(kind: u8, family: Family) -> (usize, u64) {
    match kind {
        3 | 7 | 8 => (1, 0xff),
        TCP_FLAGS => (2, 0xfff),
        DSCP => (1, 0x3f),
        FRAGMENT if family == Family::Ipv6Flowspec => (1, 0x0e),
        FRAGMENT => (1, 0x0f),
        13 => (4, 0xffff_ffff),
        _ => (2, 0xffff),
    }
}

/// Whether a packet with this in its field passes one term.
fn passes(kind: u8, bits: u64, (operator, value): (u8, u64), packet: u64) -> bool {
    let value = value
        & if matches!(kind, DSCP | FRAGMENT) {
            bits
        } else {
            u64::MAX
        };
    let has = |bit: u8| operator & bit != 0;
    match kind {
        TCP_FLAGS | FRAGMENT if has(1) => (packet & value == value) != has(2),
        TCP_FLAGS | FRAGMENT => (packet & value != 0) != has(2),
        _ => has(4) && packet < value || has(2) && packet > value || has(1) && packet == value,
    }
}

fn check(family: Family, kind: u8, operator: u8, value: u64) {
    let width = 1 << (operator >> 4 & 3);
    let digits = format!("{value:016x}");
    let nlri = format!(
        "{:02x} {kind:02x} {operator:02x} {}",
        2 + width,
        &digits[16 - 2 * width..]
    );
    let (message, (bytes, bits)) = (reach(family, &nlri), field(kind, family));
    let heard = said(&message).unwrap();
    let [route] = &heard.announced[..] else {
        let is_too_wide = width > bytes && matches!(kind, TCP_FLAGS | DSCP | FRAGMENT);
        assert!(value > bits || is_too_wide, "{nlri} is dropped");
        return assert!(!heard.faults.is_empty(), "{nlri} is dropped silently");
    };
    let [_, sent_operator, sent @ ..] = route.key.bytes() else {
        panic!("{nlri} has no term");
    };
    let sent_value = sent.iter().fold(0, |all, &it| all << 8 | u64::from(it));
    let reserved = if matches!(kind, TCP_FLAGS | FRAGMENT) {
        0x4c
    } else {
        0x48
    };
    assert_eq!(sent_operator & reserved, 0, "{nlri}");
    assert!(sent.len() <= bytes && sent_value & !bits == 0, "{nlri}");
    for packet in [
        0,
        1,
        value.wrapping_sub(1),
        value,
        value.wrapping_add(1),
        bits,
    ]
    .map(|it| it & bits)
    {
        let both = [(operator, value), (*sent_operator, sent_value)];
        let [came, went] = both.map(|term| passes(kind, bits, term, packet));
        assert_eq!(came, went, "{nlri} for {packet}");
    }
    assert_eq!(
        said(&unreach(family, &nlri)).unwrap().withdrawn,
        heard.announced
    );
    let is_changed = operator & reserved != 0 || width > bytes || value & !bits != 0;
    let mut decoder = Decoder::default();
    let Ok(Message::Update(update)) = decoder.decode(&message, &PE) else {
        panic!("not an UPDATE");
    };
    let respelling = update.most_respelt().map(|it| it.0);
    assert_eq!(
        respelling,
        is_changed.then_some(Respelling::Terms),
        "{nlri}"
    );
    assert_eq!(is_changed, route.key.bytes() != &hex(&nlri)[1..], "{nlri}");
}

/// Bugs 3144 and 3181.
#[test]
fn every_component_operator_and_width_is_sent_on_in_a_conforming_form() {
    let values = [
        0,
        1,
        17,
        0x41,
        0xf3,
        0x100,
        0xf002,
        70_000,
        1 << 32,
        u64::MAX,
    ];
    for (family, last) in [(Family::Ipv4Flowspec, 12), (Family::Ipv6Flowspec, 13)] {
        for (kind, operator) in (3..=last).flat_map(|kind| (0x80..=0xff).map(move |it| (kind, it)))
        {
            let most = u64::MAX >> (64 - (8 << (operator >> 4 & 3)));
            for value in values.into_iter().filter(|&it| it <= most) {
                check(family, kind, operator, value);
            }
        }
    }
}

#[test]
fn only_the_first_term_loses_its_and_bit() {
    let heard = said(&reach(Family::Ipv4Flowspec, "07 05 531f90 d522b8")).unwrap();
    assert_eq!(heard.announced[0].key.bytes(), hex("05 131f90 d522b8"));
}
