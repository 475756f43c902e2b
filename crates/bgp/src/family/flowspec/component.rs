//! The components of a flow specification, and the terms of those that are no prefix (RFC 8955 section 4.2.1).

use crate::{Family, Reader, family::parts::number};

/// The components from type 1 on. The last is for IPv6 only.
pub(super) const NAMES: [&str; 13] = [
    "dst",
    "src",
    "proto",
    "port",
    "dport",
    "sport",
    "icmp-type",
    "icmp-code",
    "tcp-flags",
    "length",
    "dscp",
    "fragment",
    "flow-label",
];
pub(super) const DESTINATION: u8 = 1;
pub(super) const SOURCE: u8 = 2;
pub(super) const TCP_FLAGS: u8 = 9;
pub(super) const DSCP: u8 = 11;
pub(super) const FRAGMENT: u8 = 12;

const END: u8 = 0x80;
const AND: u8 = 0x40;
const WIDTH: u8 = 0x30;
/// In the operator of a bit mask: every bit must be set, and not just one.
const ALL: u8 = 0x01;
/// By the low bits of an operator: less, greater and equal, or in a bit mask, not and all.
const COMPARISONS: [&str; 8] = ["false:", "", ">", ">=", "<", "<=", "!=", "true:"];
const MASKS: [&str; 4] = ["", "all:", "!", "!all:"];

/// The operators and values of a component, up to the one that ends it.
pub(super) fn terms<'a>(reader: &mut Reader<'a>) -> Option<Vec<(u8, &'a [u8])>> {
    let mut terms = Vec::new();
    loop {
        let operator = reader.u8()?;
        terms.push((operator, reader.bytes(1 << ((operator & WIDTH) >> 4))?));
        if operator & END != 0 {
            return Some(terms);
        }
    }
}

fn least_width(value: u64) -> usize {
    (value.max(1).ilog2() as usize / 8 + 1).next_power_of_two()
}

fn operators(kind: u8) -> &'static [&'static str] {
    match kind {
        TCP_FLAGS | FRAGMENT => &MASKS,
        _ => &COMPARISONS,
    }
}

pub(super) fn show_terms(kind: u8, bytes: &[u8]) -> Option<String> {
    let mut text = String::new();
    for (operator, bytes) in terms(&mut Reader::new(bytes))? {
        if !text.is_empty() {
            text.push(if operator & AND == 0 { '|' } else { '&' });
        }
        text += operators(kind).get(usize::from(operator & 7))?;
        let value = number(bytes);
        text += &match kind {
            TCP_FLAGS | FRAGMENT => format!("{value:#04x}"),
            _ => value.to_string(),
        };
        if bytes.len() != least_width(value) {
            text += &format!("/{}", bytes.len());
        }
    }
    Some(text)
}

pub(super) fn parse_terms(kind: u8, text: &str, out: &mut Vec<u8>) -> Option<()> {
    let mut and = 0;
    for piece in text.split_inclusive(['&', '|']) {
        let term = piece.trim_end_matches(['&', '|']);
        let (name, value) = term.split_at(term.find(|it: char| it.is_ascii_digit())?);
        let (value, width) = value
            .split_once('/')
            .map_or((value, None), |it| (it.0, Some(it.1)));
        let value = match value.strip_prefix("0x") {
            Some(digits) => u64::from_str_radix(digits, 16).ok()?,
            None => value.parse().ok()?,
        };
        let width = width.map_or(Some(least_width(value)), |it| it.parse().ok())?;
        ([1, 2, 4, 8].contains(&width) && width >= least_width(value)).then_some(())?;
        let bits = operators(kind).iter().position(|&it| it == name)? as u8;
        let end = if term == piece { END } else { 0 };
        out.push(end | and | (width.ilog2() as u8) << 4 | bits);
        out.extend_from_slice(&value.to_be_bytes()[8 - width..]);
        and = if piece.ends_with('&') { AND } else { 0 };
    }
    Some(())
}

/// The highest value of the packet's field that a component tests.
pub(super) fn highest(kind: u8, version: Family) -> u64 {
    match NAMES[usize::from(kind) - 1] {
        "proto" | "icmp-type" | "icmp-code" => 0xff,
        "tcp-flags" => 0xfff,
        "dscp" => 0x3f,
        // IPv6 has no DF bit (RFC 8956 section 3.6).
        "fragment" if version == Family::Ipv6 => 0x0e,
        "fragment" => 0x0f,
        "flow-label" => 0xf_ffff,
        _ => 0xffff,
    }
}

/// Appends the terms as RFC 8955 has a sender write them: without the bits that a receiver must ignore, and no wider
/// than the packet's field. BIRD resets its session over anything else. `None` if that would change their meaning.
pub(super) fn push_conforming(
    out: &mut Vec<u8>,
    kind: u8,
    version: Family,
    bytes: &[u8],
) -> Option<()> {
    let highest = highest(kind, version);
    let tests = operators(kind).len() as u8 - 1;
    for (at, (operator, bytes)) in terms(&mut Reader::new(bytes))?.into_iter().enumerate() {
        let value = match (kind, number(bytes)) {
            // The data offset counts as zero, so a test for all of these bits never holds.
            (TCP_FLAGS, value) if value > highest && operator & ALL != 0 => return None,
            (TCP_FLAGS | DSCP | FRAGMENT, value) => value & highest,
            (_, value) => value,
        };
        let width = [bytes.len(), least_width(value)]
            .into_iter()
            .find(|&it| it <= least_width(highest))?;
        let kept = END | tests | if at == 0 { 0 } else { AND };
        out.push(operator & kept | (width.ilog2() as u8) << 4);
        out.extend_from_slice(&value.to_be_bytes()[8 - width..]);
    }
    Some(())
}
