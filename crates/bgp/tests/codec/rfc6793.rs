//! Peers with two-byte AS numbers.

use super::*;

/// 1, AS_TRANS, 2.
const SHORT_PATH: &str = "400208 0203 0001 5ba0 0002";
/// 65536, 2.
const AS4_PATH: &str = "c0110a 0202 00010000 00000002";
const AS4_AGGREGATOR: &str = "c01208 00010000 0a000002";

fn from_old_peer(attributes: &[&str]) -> Attributes {
    hear(
        &update("", &[&[ORIGIN, NEXT_HOP], attributes].concat(), NLRI),
        &TWO_BYTE,
    )
    .unwrap()
    .attributes()
}

#[test]
fn as4_path_replaces_the_tail() {
    assert_eq!(
        from_old_peer(&[SHORT_PATH, AS4_PATH]).as_path,
        AsPath::sequence([1, 65536, 2])
    );
    let with_set = "40020c 0102 0007 0008 0202 5ba0 0002";
    assert_eq!(
        from_old_peer(&[with_set, AS4_PATH]).as_path.to_string(),
        "{7,8} 65536 2"
    );
}

#[test]
fn an_as4_path_that_is_longer_or_malformed_is_ignored() {
    assert_eq!(
        from_old_peer(&["400204 0201 5ba0", AS4_PATH])
            .as_path
            .to_string(),
        "23456"
    );
    for bad in ["c01106 0202 00010000", "c01106 0201 00000000", "c01100"] {
        assert_eq!(
            from_old_peer(&[SHORT_PATH, bad]).as_path.to_string(),
            "1 23456 2"
        );
    }
}

#[test]
fn confederation_segments_of_as4_path_are_skipped() {
    let as4_path = "c01110 0301 00000009 0202 00010000 00000002";
    assert_eq!(
        from_old_peer(&[SHORT_PATH, as4_path]).as_path.to_string(),
        "1 65536 2"
    );
}

#[test]
fn an_old_aggregator_voids_the_four_byte_attributes() {
    let heard = |aggregator| {
        let attrs = from_old_peer(&[SHORT_PATH, aggregator, AS4_PATH, AS4_AGGREGATOR]);
        (attrs.as_path.to_string(), attrs.others)
    };
    assert_eq!(
        heard("c00706 5ba0 0a000001"),
        ("1 65536 2".into(), hex("c00708 00010000 0a000002"))
    );
    assert_eq!(
        heard("c00706 0005 0a000001"),
        ("1 23456 2".into(), hex("c00708 00000005 0a000001"))
    );
}

#[test]
fn a_new_peer_sends_no_four_byte_attributes() {
    let heard = |extra| {
        hear(
            &update("", &[ORIGIN, AS_PATH, NEXT_HOP, extra], NLRI),
            &INTERNAL,
        )
        .unwrap()
        .announced
    };
    assert_eq!(heard(AS4_PATH), heard(""));
    assert_eq!(heard(AS4_AGGREGATOR), heard(""));
}

#[test]
fn an_old_peer_gets_them_only_when_needed_and_in_order() {
    let sent = |attrs: &str| {
        announce(
            &hex(&format!("04c0000201 {ORIGIN} {attrs}")),
            &[route("10.1.2.0/24")],
            &TWO_BYTE,
        )
    };
    assert_eq!(
        sent(AS_PATH),
        Ok(update("", &[ORIGIN, "400204 0201 fbf4", NEXT_HOP], NLRI))
    );
    let expected = [
        ORIGIN,
        "400206 0202 5ba0 0002",
        NEXT_HOP,
        "c00706 5ba0 0a000002",
        AS4_PATH,
        AS4_AGGREGATOR,
        "e0c800",
    ];
    assert_eq!(
        sent("40020a 0202 00010000 00000002 c00708 00010000 0a000002 e0c800"),
        Ok(update("", &expected, NLRI))
    );
}

#[test]
fn a_path_that_is_too_long_to_widen_leaves_no_trace_in_the_decoder() {
    let dialect = Dialect {
        max_message: MAX_EXTENDED_MESSAGE,
        ..TWO_BYTE
    };
    let segment = format!("02ff {}", "0001".repeat(255));
    let too_long = format!("5002 8200 {}", segment.repeat(65));
    let reach = format!("800e18 000201 10 {IPV6_NEXT_HOP} 00 10 2001");
    for (next_hop, nlri) in [(NEXT_HOP, NLRI), (&reach, "")] {
        let with = |path| update("", &[ORIGIN, path, next_hop], nlri);
        let stream = [SHORT_PATH, &too_long, SHORT_PATH].map(with).concat();
        let heard = hear(&stream, &dialect).unwrap();
        assert_eq!((heard.announced.len(), heard.withdrawn.len()), (2, 1));
        assert_eq!(heard.announced[0], heard.announced[1]);
    }
}
