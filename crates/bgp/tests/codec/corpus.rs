//! Real UPDATEs from route collectors, read both by us and by `bgpkit-parser`.
//!
//! `STRATUS_CORPUS` names a folder of MRT dumps (RFC 6396) called `updates*.gz`.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{Read, Write},
    net::IpAddr,
};

use bgpkit_parser::{
    Elementor,
    models::{AsnLength, BgpElem, ElemType},
    parser::bgp::parse_bgp_message,
};

use super::*;

/// The BGP messages in a dump, and whether each has four-byte AS numbers.
fn messages(dump: &[u8]) -> Vec<(&[u8], bool)> {
    fn record<'a>(dump: &mut Reader<'a>) -> Option<(u16, u16, Reader<'a>)> {
        let (_time, kind, subtype, len) = (dump.u32()?, dump.u16()?, dump.u16()?, dump.u32()?);
        Some((kind, subtype, Reader::new(dump.bytes(len as usize)?)))
    }
    let (mut dump, mut messages) = (Reader::new(dump), Vec::new());
    while let Some((kind, subtype, mut body)) = record(&mut dump) {
        if matches!((kind, subtype), (16 | 17, 1 | 4)) {
            let (microseconds, as_numbers, interface) = (
                if kind == 17 { 4 } else { 0 },
                if subtype == 4 { 8 } else { 4 },
                2,
            );
            body.bytes(microseconds + as_numbers + interface).unwrap();
            let addresses = if body.u16() == Some(1) { 8 } else { 32 };
            body.bytes(addresses).unwrap();
            messages.push((body.rest(), subtype == 4));
        }
    }
    messages
}

fn their_reading(message: &[u8], four_byte_as: bool) -> Option<Vec<BgpElem>> {
    let width = if four_byte_as {
        AsnLength::Bits32
    } else {
        AsnLength::Bits16
    };
    let parsed =
        parse_bgp_message(&mut bytes::Bytes::copy_from_slice(message), false, &width).ok()?;
    Some(Elementor::bgp_to_elems(
        parsed,
        0.0,
        &IpAddr::from([0; 4]),
        &0.into(),
    ))
}

/// Their reader passes such a path on, and we treat it as withdrawn (RFC 7607).
fn has_as_zero(elem: &BgpElem) -> bool {
    elem.as_path
        .as_ref()
        .is_some_and(|path| path.to_string().split(' ').any(|asn| asn == "0"))
}

/// Both readings in the same words. Their reader cannot tell a missing MED from zero.
fn assert_same(ours: &Heard, theirs: &[BgpElem]) {
    let mut our_lines: BTreeSet<_> = ours
        .withdrawn
        .iter()
        .map(|route| format!("withdraw {}", route.prefix))
        .collect();
    for (route, attrs) in &ours.announced {
        let attrs = Attributes::parse(attrs).unwrap();
        let communities = attrs.communities.len()
            + attrs.extended_communities.len()
            + attrs.large_communities.len();
        let numbers = (
            attrs.med.unwrap_or(0),
            attrs.local_pref.unwrap_or(0),
            communities,
        );
        our_lines.insert(format!(
            "{} {} {} {} {numbers:?}",
            route.prefix, attrs.next_hop, attrs.as_path, attrs.origin
        ));
    }
    let their_line = |elem: &BgpElem| {
        let prefix = elem.prefix.prefix.trunc();
        if elem.elem_type == ElemType::WITHDRAW || has_as_zero(elem) {
            return format!("withdraw {prefix}");
        }
        let numbers = (
            elem.med.unwrap_or(0),
            elem.local_pref.unwrap_or(0),
            elem.communities.as_ref().map_or(0, Vec::len),
        );
        let origin = elem.origin.unwrap().to_string().to_lowercase();
        format!(
            "{prefix} {} {} {origin} {numbers:?}",
            elem.next_hop.unwrap(),
            elem.as_path.as_ref().unwrap()
        )
    };
    assert_eq!(our_lines, theirs.iter().map(their_line).collect());
}

/// Returns how many routes the message announces or withdraws.
fn check(message: &[u8], four_byte_as: bool) -> usize {
    let dialect = Dialect {
        four_byte_as,
        max_message: MAX_EXTENDED_MESSAGE,
        ..INTERNAL
    };
    let theirs = their_reading(message, four_byte_as).unwrap_or_default();
    let Ok(ours) = hear(message, &dialect) else {
        // One dump ends a message in the middle of a prefix. Neither reader may find a route in it.
        assert!(theirs.is_empty(), "{message:02x?}");
        return 0;
    };
    // AS 0 is all else that is wrong with real feeds. In AGGREGATOR it costs only that attribute.
    let zero_aggregator = theirs.iter().any(|elem| elem.aggr_asn == Some(0.into()));
    let faults = usize::from(zero_aggregator) + usize::from(theirs.iter().any(has_as_zero));
    assert_eq!(ours.faults.len(), faults, "{message:02x?}");
    assert_same(&ours, &theirs);
    for run in ours.announced.chunk_by(|a, b| a.1 == b.1) {
        let routes: Vec<_> = run.iter().map(|(route, _)| *route).collect();
        for four_byte_as in [true, false] {
            let dialect = Dialect {
                four_byte_as,
                ..dialect
            };
            let sent = announce(&run[0].1, &routes, &dialect).unwrap();
            let again = hear(&sent, &dialect).unwrap();
            assert_eq!(again.announced, run);
            assert_same(&again, &their_reading(&sent, four_byte_as).unwrap());
        }
    }
    ours.announced.len() + ours.withdrawn.len()
}

#[test]
fn real_updates_read_as_another_decoder_reads_them_and_survive_ours() {
    // Written past the test harness, which would hide what a passing test prints.
    let say = |text: String| writeln!(std::io::stderr(), "{text}").unwrap();
    let Some(folder) = std::env::var_os("STRATUS_CORPUS") else {
        return say("skipped: STRATUS_CORPUS is not set, so the codec saw no real dumps".into());
    };
    let mut total = 0;
    for file in std::fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let name = file.file_name().to_string_lossy().into_owned();
        if name.starts_with("updates") && name.ends_with(".gz") {
            let mut dump = Vec::new();
            flate2::read::MultiGzDecoder::new(File::open(file.path()).unwrap())
                .read_to_end(&mut dump)
                .unwrap();
            let routes: usize = messages(&dump)
                .into_iter()
                .map(|(message, wide)| check(message, wide))
                .sum();
            say(format!("{name}: {routes} routes agree"));
            total += routes;
        }
    }
    assert!(total > 0, "STRATUS_CORPUS holds no updates");
}
