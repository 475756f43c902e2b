//! Sorts FRR's statements by what they belong to. Indentation means nothing to FRR, so a section
//! ends where a statement can only be another's.

use std::collections::{BTreeMap, BTreeSet};

use bgp::Family;

use crate::import::draft::{Draft, NO_FAMILY, NO_INSTANCES, Spellings, as_number};
use crate::import::unknown::{self, MIXED_NUMBERS};

/// How the statements and sections begin that have nothing to do with BGP. The last two head `show running-config`.
#[rustfmt::skip]
const UNRELATED: [&str; 23] = [
    "router", "interface", "line", "vrf", "exit-vrf", "access-list", "log", "ip", "ipv6", "bfd", "segment-routing", "mpls",
    "hostname", "domainname", "service", "password", "enable", "debug", "agentx", "banner", "dump", "Building", "Current",
];

/// How the statements begin that we cannot translate, but that neither filter nor change routes.
#[rustfmt::skip]
const HARMLESS: &[&str] = &[
    "rpki", "bmp", "key", "accept-lifetime", "send-lifetime", "cryptographic-algorithm", "username", "terminal", "zebra", "fpm",
    "nexthop", "router-id", "segment-routing srv6", "table-map", "distance", "update-delay", "read-quanta", "write-quanta",
    "bgp update-delay", "bgp route-map delay-timer", "bgp graceful-restart",
    "bgp fast-external-failover", "bgp fast-convergence", "bgp hard-administrative-reset", "bgp minimum-holdtime",
    "bgp tcp-keepalive", "bgp session-dscp", "bgp input-queue-limit", "bgp output-queue-limit", "bgp network import-check",
    "bgp suppress-duplicates", "bgp default subgroup-pkt-queue-max", "bgp default show-",
];

/// The same, for a neighbor.
#[rustfmt::skip]
const HARMLESS_FOR_NEIGHBOR: &[&str] = &[
    "capability dynamic", "capability fqdn", "capability software-version", "capability extended-nexthop",
    "dont-capability-negotiate", "strict-capability-match", "extended-optional-parameters", "timers", "port", "interface", "solo",
];

/// The settings of a neighbor that no address family has.
#[rustfmt::skip]
const OF_THE_SESSION: &[&str] = &[
    "remote-as", "description", "shutdown", "password", "passive", "timers", "ttl-security", "tcp-mss", "bfd", "local-as",
    "update-source", "ebgp-multihop", "disable-connected-check", "advertisement-interval", "dont-capability-negotiate",
    "strict-capability-match", "extended-optional-parameters", "port", "interface", "solo", "enforce-first-as", "local-role",
    "graceful-restart", "graceful-restart-helper", "graceful-restart-disable",
];

/// The lists that `ip` or `ipv6` can begin.
const LISTS: [&str; 3] = ["prefix-list", "as-path", "community-list"];

#[derive(Clone)]
pub(super) struct Line<'a> {
    pub(super) number: usize,
    pub(super) text: &'a str,
    pub(super) words: Vec<&'a str>,
    /// That of the `address-family` that it is in, or else IPv4.
    pub(super) family: Family,
}

impl Line<'_> {
    pub(super) fn note(&self, draft: &mut Draft, reason: &str) {
        draft.note(self.number, self.text, reason);
    }

    pub(super) fn note_unknown(&self, draft: &mut Draft) {
        let reason = match &self.words[..] {
            ["neighbor", _, words @ ..] | ["no", "neighbor", _, words @ ..] => {
                unknown::reason(words, HARMLESS_FOR_NEIGHBOR)
            }
            words => unknown::reason(words, HARMLESS),
        };
        self.note(draft, reason);
    }

    pub(super) fn note_gap(&self, draft: &mut Draft, reason: &str) {
        draft.note_gap(self.number, self.text, reason);
    }
}

/// One entry of a prefix list, a community list or an AS-path list.
pub(super) struct Entry<'a> {
    pub(super) permits: bool,
    pub(super) is_expression: bool,
    /// Its words are those after `permit` or `deny`.
    pub(super) line: Line<'a>,
}

/// By sequence number.
pub(super) type List<'a> = BTreeMap<u32, Entry<'a>>;

#[derive(Default)]
pub(super) struct Sorted<'a> {
    /// The statements of `router bgp`, and `frr` ones.
    pub(super) bgp: Vec<Line<'a>>,
    /// By their kind, such as `ipv6` or `as-path`, and their name.
    pub(super) lists: BTreeMap<(&'a str, &'a str), List<'a>>,
    /// Those of them with an entry that has no sequence number.
    unnumbered: BTreeSet<(&'a str, &'a str)>,
    /// By name and sequence number: whether it permits, and its statements.
    pub(super) route_maps: BTreeMap<&'a str, BTreeMap<u32, (bool, Vec<Line<'a>>)>>,
}

#[derive(Clone, Copy)]
enum Section<'a> {
    Other,
    /// An interface, an IGP or the like.
    Unrelated,
    /// Its first line is listed for all of it.
    LeftOut,
    /// With no family while in one that Stratus lacks.
    Bgp(Option<Family>),
    /// A block of `router bgp` that is left out, and has an `exit` of its own.
    InsideBgp,
    RouteMap(&'a str, u32),
}

pub(super) fn sort<'a>(text: &'a str, draft: &mut Draft) -> anyhow::Result<Sorted<'a>> {
    let (mut sorted, mut section) = (Sorted::default(), Section::Other);
    let mut spellings = Spellings::default();
    for (number, text) in (1..).zip(text.lines()) {
        let (is_indented, text) = (text.starts_with(char::is_whitespace), text.trim());
        let mut line = Line {
            number,
            text,
            words: text.split_whitespace().collect(),
            family: Family::Ipv4,
        };
        if text.is_empty() || text.starts_with(['!', '#']) {
            continue;
        }
        anyhow::ensure!(
            !is_foreign(&line.words),
            "line {number} is that of IOS, IOS XR or EOS, whose defaults are not FRR's; only FRR, BIRD and Junos are understood"
        );
        if matches!(section, Section::Unrelated) && !is_indented && text != "exit" {
            section = Section::Other;
        }
        if matches!(section, Section::Bgp(family) if ends_a_family(&line.words, family)) {
            section = Section::Bgp(Some(Family::Ipv4));
        }
        if sorted.add_to_list(&line, draft).is_some() {
            section = Section::Other;
            continue;
        }
        match (next_section(&line, section, &mut sorted, draft), section) {
            (Some(Section::Unrelated), _) | (None, Section::Unrelated) => {
                section = Section::Unrelated;
                draft.unrelated.insert(number);
            }
            (Some(next), _) => section = next,
            (None, Section::Bgp(Some(family))) => {
                line.family = family;
                if let ["neighbor", name, ..] | ["no", "neighbor", name, ..] = &mut line.words[..] {
                    *name = spellings.first(name);
                }
                sorted.bgp.push(line);
            }
            (None, Section::RouteMap(name, sequence)) => {
                let entries = sorted.route_maps.entry(name).or_default();
                entries.entry(sequence).or_default().1.push(line);
            }
            (None, _) if line.words[0] == "frr" => sorted.bgp.push(line),
            (None, Section::InsideBgp) if matches!(line.words[0], "locator" | "bmp") => {}
            (None, Section::Other | Section::InsideBgp) => line.note_unknown(draft),
            (None, Section::LeftOut | Section::Bgp(None)) => {}
        }
    }
    Ok(sorted)
}

/// These routers also begin with `router bgp`.
fn is_foreign(words: &[&str]) -> bool {
    matches!(
        words,
        [
            "neighbor" | "neighbor-group" | "route-policy" | "version",
            _
        ] | ["template", "peer-session" | "peer-policy" | "peer", _]
            | ["neighbor", _, "peer", "group", ..]
            | ["boot-start-marker" | "feature", ..]
    )
}

/// Whether `router bgp` has this statement, and the family has not. FRR then goes back there, where filters are those of IPv4.
fn ends_a_family(words: &[&str], family: Option<Family>) -> bool {
    let is_ipv6 = family.is_some_and(|it| matches!(it.numbers(), [0, 2, _]));
    // EVPN, VPN and flowspec.
    let is_service = family.is_some_and(|it| matches!(it.numbers(), [_, _, 70 | 128 | 133]));
    match words.strip_prefix(&["no"]).unwrap_or(words) {
        [
            "maximum-paths" | "redistribute" | "aggregate-address" | "table-map" | "distance",
            ..,
        ] if is_service => true,
        ["network" | "aggregate-address", prefix, ..] => is_ipv6 && !prefix.contains(':'),
        ["neighbor", _, "peer-group"] => true,
        ["neighbor", _, "capability", kind, ..] => *kind != "orf",
        ["neighbor", _, setting, ..] => OF_THE_SESSION.contains(setting),
        ["bgp", setting, ..] => !["dampening", "retain", "nexthop"].contains(setting),
        [
            "timers" | "coalesce-time" | "update-delay" | "read-quanta" | "write-quanta",
            ..,
        ] => true,
        _ => false,
    }
}

fn family(words: &[&str]) -> Option<Family> {
    Family::from_name(&match *words {
        [afi] | [afi, "unicast"] => afi.to_owned(),
        [afi, "vpn"] => afi.replace("ip", "vpn"),
        [afi, "labeled-unicast"] => format!("{afi}-labelled"),
        [afi, "flowspec"] => format!("{afi}-flowspec"),
        ["l2vpn", "evpn"] => "evpn".to_owned(),
        _ => return None,
    })
}

fn next_section<'a>(
    line: &Line<'a>,
    section: Section<'a>,
    sorted: &mut Sorted<'a>,
    draft: &mut Draft,
) -> Option<Section<'a>> {
    let is_bgp = matches!(section, Section::Bgp(_) | Section::InsideBgp);
    Some(match line.words[..] {
        ["router", "bgp", asn]
        | ["router", "bgp", asn, "vrf", "default"]
        | ["router", "bgp", asn, "as-notation", _]
            if draft.asn.is_none_or(|it| Some(it) == as_number(asn)) =>
        {
            draft.asn = as_number(asn);
            Section::Bgp(Some(Family::Ipv4))
        }
        ["router", "bgp", _, "vrf" | "view", name, ..] if name != "default" => {
            line.note(draft, NO_INSTANCES);
            Section::LeftOut
        }
        // FRR takes abbreviations, and a bare `router bgp` for its only instance.
        ["router", protocol, ..] if "bgp".starts_with(protocol) => {
            line.note(draft, unknown::UNKNOWN);
            Section::LeftOut
        }
        ["address-family", ref name @ ..] if is_bgp => {
            match name {
                _ if family(name).is_some() => {}
                [_, "multicast" | "encap"] | ["encap" | "encapv6" | "link-state", ..] => {
                    line.note(draft, NO_FAMILY)
                }
                _ => line.note_unknown(draft),
            }
            Section::Bgp(family(name))
        }
        ["exit-address-family"] if is_bgp => Section::Bgp(Some(Family::Ipv4)),
        ["segment-routing", "srv6"] | ["bmp", "targets", _] if is_bgp => {
            line.note_unknown(draft);
            Section::InsideBgp
        }
        ["exit"] if matches!(section, Section::InsideBgp) => Section::Bgp(Some(Family::Ipv4)),
        ["route-map", name, action @ ("permit" | "deny"), sequence] => {
            draft.define(line.number, "route-map", name);
            let sequence = sequence.parse().ok()?;
            let entries = sorted.route_maps.entry(name).or_default();
            entries.entry(sequence).or_default().0 = action == "permit";
            Section::RouteMap(name, sequence)
        }
        ["exit"] if matches!(section, Section::Unrelated) => Section::Unrelated,
        ["bgp", "no-rib"] | [.., "send-extra-data", "zebra"] if !is_bgp => Section::Unrelated,
        ["exit" | "end"] => Section::Other,
        ["ip" | "ipv6", kind, ..] | ["no", "ip" | "ipv6", kind, ..]
            if LISTS.iter().any(|it| it.starts_with(kind)) =>
        {
            line.note_unknown(draft);
            Section::Other
        }
        ["rpki"] | ["route-map", ..] => {
            line.note_unknown(draft);
            Section::Other
        }
        ["no", first, ..] | [first, ..] if UNRELATED.contains(&first) => Section::Unrelated,
        _ => return None,
    })
}

impl<'a> Sorted<'a> {
    fn add_to_list(&mut self, line: &Line<'a>, draft: &mut Draft) -> Option<()> {
        let (kind, is_expression, name, rest) = match line.words[..] {
            [kind @ ("ip" | "ipv6"), "prefix-list", name, ref rest @ ..] => {
                (kind, false, name, rest)
            }
            ["bgp" | "ip", "as-path", "access-list", name, ref rest @ ..] => {
                ("as-path", true, name, rest)
            }
            [
                "bgp" | "ip",
                kind,
                style @ ("standard" | "expanded"),
                name,
                ref rest @ ..,
            ] => (kind, style == "expanded", name, rest),
            ["bgp" | "ip", kind, number, ref rest @ ..] if kind.ends_with("community-list") => {
                (kind, number.parse::<u32>().ok()? >= 100, number, rest)
            }
            _ => return None,
        };
        let list = self.lists.entry((kind, name)).or_default();
        let is_numbered = rest.first() == Some(&"seq");
        let (sequence, rest) = match rest {
            ["seq", sequence, rest @ ..] => (sequence.parse().ok()?, rest),
            _ => (
                list.keys().last().map_or(5, |it| it.saturating_add(5)),
                rest,
            ),
        };
        matches!(rest, ["permit" | "deny" | "description", ..]).then_some(())?;
        if let [action @ ("permit" | "deny"), words @ ..] = rest {
            // Except in prefix lists, FRR numbers entries in another way, which matters only to a later `seq`.
            if !is_numbered {
                self.unnumbered.insert((kind, name));
            } else if self.unnumbered.remove(&(kind, name)) && !["ip", "ipv6"].contains(&kind) {
                line.note(draft, MIXED_NUMBERS);
            }
            let line = Line {
                words: words.to_vec(),
                ..*line
            };
            list.insert(
                sequence,
                Entry {
                    permits: *action == "permit",
                    is_expression,
                    line,
                },
            );
        }
        Some(())
    }
}
