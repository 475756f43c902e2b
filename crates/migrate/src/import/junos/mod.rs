//! Junos's `protocols bgp`.

mod as_path;
mod keys;
mod lines;
mod policy;

use std::collections::{BTreeMap, BTreeSet};

use bgp::Family;

use super::draft::{
    COUNTS_REJECTED, DECISION, Draft, NO_FAMILY, NO_INSTANCES, Neighbor, ONE_AS, as_number, range,
};
use super::note::{GROUP_IS_LISTED, LOGGED_LIMIT, NOT_BGP, OWN_BFD};
use super::policy::{Action, Term};
use super::unknown::{self, NO_GROUPS, OTHER_AUTHENTICATION, UNKNOWN};
use lines::Line;
use policy::Options;

/// Statements that ask for what Stratus always does, or that concern only Junos itself.
const NEEDLESS: [&str; 10] = [
    "multihop",
    "log-updown",
    "traceoptions",
    "mtu-discovery",
    "multipath",
    "precision-timers",
    "keep",
    "bgp-error-tolerance",
    "out-delay",
    "advertise-inactive",
];

/// How the statements begin that we cannot translate, but that neither filter nor change routes.
#[rustfmt::skip]
const HARMLESS: &[&str] = &[
    "routing-options bmp", "routing-options validation", "routing-options graceful-restart", "routing-options traceoptions",
    "routing-options route-distinguisher-id", "protocols bfd", "protocols igmp", "protocols mld", "protocols msdp", "protocols lacp",
    "protocols oam", "protocols sflow", "protocols router-advertisement", "access", "accounting-options", "applications",
    "authentication-algorithm", "bmp", "graceful-restart", "tcp-", "ttl", "local-interface", "description",
];

/// A line, and its words after the level that it is at.
type Setting<'a> = (&'a Line<'a>, &'a [&'a str]);

/// The settings of `bgp`, of each group and of each neighbor, under the names of the last two.
type Levels<'a> = BTreeMap<[Option<&'a str>; 2], Vec<Setting<'a>>>;

/// A neighbor while its settings are read.
struct Session<'a> {
    neighbor: Neighbor,
    is_external: Option<bool>,
    is_client: bool,
    has_ao: bool,
    /// The line that names its chain.
    key_chain: Option<(&'a Line<'a>, &'a str)>,
    /// Each with its limit.
    families: BTreeMap<Family, Option<u32>>,
    chains: BTreeMap<&'a str, Vec<Setting<'a>>>,
}

pub(super) fn read(text: &str) -> anyhow::Result<Draft> {
    let tokens = lines::split(text)?;
    let lines = lines::lines(&tokens);
    let (mut draft, mut options) = (Draft::default(), Options::default());
    let (mut levels, mut neighbors) = (Levels::new(), Vec::new());
    let (mut restarts, mut instances) = (false, BTreeSet::new());
    for line in &lines {
        let mut note = |reason| draft.note(line.number, &line.words.join(" "), reason);
        let (level, words) = match &line.words[..] {
            [
                "protocols",
                "bgp",
                "group",
                group,
                "neighbor" | "allow",
                name,
                words @ ..,
            ] => ([Some(*group), Some(*name)], words),
            ["protocols", "bgp", "group", group, words @ ..] => ([Some(*group), None], words),
            ["protocols", "bgp", words @ ..] => ([None, None], words),
            other => {
                match other {
                    ["groups", _, words @ ..] if is_unrelated(words) => note(NOT_BGP),
                    ["apply-groups", name]
                        if lines
                            .iter()
                            .any(|it| it.words.starts_with(&["groups", name])) =>
                    {
                        note(GROUP_IS_LISTED)
                    }
                    ["groups" | "apply-groups", ..] => note(NO_GROUPS),
                    [
                        kind @ ("routing-instances" | "logical-systems"),
                        name,
                        words @ ..,
                    ] => {
                        if !is_of_bgp(words) {
                            note(NOT_BGP)
                        } else if instances.insert((*kind, *name)) {
                            note(NO_INSTANCES)
                        }
                    }
                    ["routing-options", "graceful-restart"] => restarts = true,
                    ["routing-options", "router-id", id] if let Ok(id) = id.parse() => {
                        draft.router_id = Some(id)
                    }
                    ["routing-options", "autonomous-system", asn, options @ ..]
                        if let Some(asn) = as_number(asn) =>
                    {
                        if !matches!(options, [] | ["asdot-notation"]) {
                            note("only the number is imported");
                        }
                        draft.asn = Some(asn);
                    }
                    // These change what other statements mean. All else there counts only where it is named.
                    ["policy-options", "defaults" | "vsi-policy", ..] => note(unknown::UNKNOWN),
                    ["policy-options", kind, name, ..] => {
                        if *kind == "policy-statement" {
                            draft.define(line.number, kind, name);
                        }
                        options.add(line)
                    }
                    _ if is_unrelated(other) => _ = draft.unrelated.insert(line.number),
                    _ => note(unknown::reason(other, HARMLESS)),
                }
                continue;
            }
        };
        level[0]
            .into_iter()
            .for_each(|it| draft.define(line.number, "group", it));
        if let [Some(group), Some(name)] = level
            && !levels.contains_key(&level)
        {
            draft.mark_used("group", group);
            neighbors.push((line, group, name));
        }
        levels.entry(level).or_default().push((line, words));
    }
    for (line, group, name) in neighbors {
        let Some(range) = range(if name == "all" { "0.0.0.0/0" } else { name }) else {
            draft.note(
                line.number,
                name,
                "this peer is left out, as Stratus knows peers only by their addresses",
            );
            continue;
        };
        let mut session = Session::new(Neighbor::new(line.number, range, Some(group.to_owned())));
        for level in [[None, None], [Some(group), None], [Some(group), Some(name)]] {
            session.inherit(levels.get(&level).map_or(&[], |it| it), &mut draft);
        }
        session.neighbor.restarts = restarts;
        session.authenticate(&lines, &mut draft);
        session.finish(&options, &mut draft);
    }
    Ok(draft)
}

#[rustfmt::skip]
fn is_unrelated(words: &[&str]) -> bool {
    matches!(
        words,
        ["version" | "system" | "chassis" | "interfaces" | "snmp" | "firewall" | "security" | "services", ..]
            | ["forwarding-options" | "class-of-service" | "event-options", ..]
            | ["protocols", "isis" | "ospf" | "ospf3" | "ldp" | "mpls" | "rsvp" | "lldp" | "pim", ..]
            | ["routing-options", "static" | "forwarding-table" | "nonstop-routing" | "resolution", ..]
    )
}

/// Whether a statement of an instance gives it peers, or routes that BGP carries.
fn is_of_bgp(words: &[&str]) -> bool {
    let is_sign = |it: &&str| {
        ["bgp", "route-distinguisher", "apply-groups"].contains(it) || it.starts_with("vrf-")
    };
    words.iter().any(is_sign)
}

/// The family that some words begin with, and the rest of them. `any` is unicast, and multicast besides.
fn family<'w>(words: &'w [&'w str]) -> Option<(Family, &'w [&'w str])> {
    let (name, len) = match words {
        ["inet", "unicast" | "any", ..] => ("ipv4", 2),
        ["inet6", "unicast" | "any", ..] => ("ipv6", 2),
        ["inet", "labeled-unicast", ..] => ("ipv4-labelled", 2),
        ["inet6", "labeled-unicast", ..] => ("ipv6-labelled", 2),
        ["inet", "flow", ..] => ("ipv4-flowspec", 2),
        ["inet6", "flow", ..] => ("ipv6-flowspec", 2),
        ["inet", "segment-routing-te", ..] => ("ipv4-sr-policy", 2),
        ["inet6", "segment-routing-te", ..] => ("ipv6-sr-policy", 2),
        ["inet-vpn", "unicast" | "any", ..] => ("vpnv4", 2),
        ["inet6-vpn", "unicast" | "any", ..] => ("vpnv6", 2),
        ["inet-vpn", "flow", ..] => ("vpnv4-flowspec", 2),
        ["inet6-vpn", "flow", ..] => ("vpnv6-flowspec", 2),
        ["inet-mvpn", "signaling", ..] => ("ipv4-mvpn", 2),
        ["inet6-mvpn", "signaling", ..] => ("ipv6-mvpn", 2),
        ["evpn", "signaling", ..] => ("evpn", 2),
        ["l2vpn", "signaling", ..] => ("vpls", 2),
        ["traffic-engineering", "unicast", ..] => ("bgp-ls", 2),
        ["route-target", ..] => ("rt-constrain", 1),
        _ => return None,
    };
    Some((Family::from_name(name)?, &words[len..]))
}

impl<'a> Session<'a> {
    fn new(mut neighbor: Neighbor) -> Session<'a> {
        neighbor.set("hold_time", 90);
        neighbor.set("graceful_restart", true);
        neighbor.set("enforce_first_as", false);
        neighbor.validates_flowspec = true;
        let own = Family::of(neighbor.range.addr());
        Session {
            neighbor,
            is_external: None,
            is_client: false,
            has_ao: false,
            key_chain: None,
            families: BTreeMap::from([(own, None)]),
            chains: BTreeMap::new(),
        }
    }

    /// A level's families and chains replace those of the level above.
    fn inherit(&mut self, settings: &[Setting<'a>], draft: &mut Draft) {
        let has = |key: &str| {
            settings
                .iter()
                .any(|(_, words)| words.first() == Some(&key))
        };
        self.chains.retain(|key, _| !has(key));
        self.has_ao &= !has("authentication-algorithm");
        self.key_chain.take_if(|_| has("authentication-key"));
        if has("family") {
            self.families.clear();
            self.neighbor.sent_paths.clear();
            self.neighbor.received_paths.clear();
            self.neighbor.settings.remove("allowas_in");
        }
        for &(line, words) in settings {
            if matches!(words, ["family", _, "any", ..]) && family(&words[1..]).is_some() {
                let reason = "unicast is imported, but `any` has multicast too, which Stratus does not carry";
                draft.note(line.number, &words[..3].join(" "), reason);
            }
            let reason = match *words {
                [key @ ("import" | "export"), _, ..] => {
                    self.chains
                        .entry(key)
                        .or_default()
                        .push((line, &words[1..]));
                    continue;
                }
                ["authentication-key", key] if key.starts_with("$9$") || key.starts_with("$8$") => {
                    "the key is encrypted; put it in the peer's or the group's `password_file`"
                }
                ["authentication-key", key] if key.contains('\\') => {
                    "the key has an escaped character; put it in the peer's or the group's `password_file`"
                }
                ["authentication-key"] => {
                    "the key has been taken out; put it in the peer's or the group's `password_file`"
                }
                ["authentication-key-chain", name] => {
                    self.key_chain = Some((line, name));
                    continue;
                }
                ["authentication-algorithm", "ao"] => {
                    self.has_ao = true;
                    continue;
                }
                ["authentication-key-chain" | "ipsec-sa", ..] => OTHER_AUTHENTICATION,
                ["graceful-restart", "long-lived", ..] => UNKNOWN,
                ["family", ..] => match self.family(words, settings) {
                    Ok(()) => continue,
                    Err(reason) => reason,
                },
                ["path-selection", ..] => DECISION,
                _ if self.setting(words, line.number, draft).is_some() => continue,
                ["bfd-liveness-detection", ..] => {
                    self.neighbor.set("bfd.enabled", true);
                    OWN_BFD
                }
                ["local-as", ..] => ONE_AS,
                _ => unknown::reason(words, HARMLESS),
            };
            draft.note(line.number, &line.words[2..].join(" "), reason);
        }
    }

    /// Reads one of the `settings` of a level.
    fn family(&mut self, words: &[&str], settings: &[Setting]) -> Result<(), &'static str> {
        let is_teardown = |(_, other): &Setting| {
            let limit = &words[..words.len() - 2];
            other.starts_with(limit) && other.get(limit.len()) == Some(&"teardown")
        };
        let (family, options) = family(&words[1..]).ok_or(NO_FAMILY)?;
        let limit = self.families.entry(family).or_default();
        let number = |text: &str| text.parse::<u32>().map_err(|_| UNKNOWN);
        match *options {
            [] | ["no-install"] | ["nexthop-resolution", ..] => {}
            ["prefix-limit" | "accepted-prefix-limit", "maximum", _]
                if !settings.iter().any(is_teardown) =>
            {
                return Err(LOGGED_LIMIT);
            }
            ["prefix-limit", "maximum", most] => *limit = Some(number(most)?),
            ["accepted-prefix-limit", "maximum", most] => {
                *limit = Some(number(most)?);
                return Err(COUNTS_REJECTED);
            }
            ["prefix-limit" | "accepted-prefix-limit", "teardown", ..] => {}
            ["add-path", "receive"] => _ = self.neighbor.received_paths.insert(family),
            ["add-path", "send", "path-count", count] => {
                self.neighbor
                    .sent_paths
                    .insert(family, number(count)?.into());
            }
            // Junos refuses a path that has our AS so often.
            ["loops", times] => self
                .neighbor
                .set("allowas_in", number(times)?.saturating_sub(1)),
            ["graceful-restart", "long-lived", ..] => return Err(UNKNOWN),
            _ => return Err(unknown::reason(options, HARMLESS)),
        }
        Ok(())
    }

    fn setting(&mut self, words: &[&str], line: usize, draft: &mut Draft) -> Option<()> {
        let (neighbor, number) = (&mut self.neighbor, |text: &str| text.parse::<u32>().ok());
        match *words {
            [] => {}
            ["type", kind @ ("internal" | "external")] => {
                self.is_external = Some(kind == "external")
            }
            ["cluster", id] => {
                draft.set_cluster_id(neighbor, id)?;
                self.is_client = true;
            }
            ["local-address", address] => draft.addresses.push((address.parse().ok()?, line)),
            ["peer-as", asn] => neighbor.asn = Some(as_number(asn)?),
            ["description", text] => neighbor.description = Some(text.to_owned()),
            ["shutdown", ..] | ["disable"] => neighbor.is_disabled = true,
            ["hold-time", seconds] => neighbor.set("hold_time", number(seconds)?),
            ["authentication-key", key] => neighbor.set("password", key),
            ["passive"] => neighbor.set("passive", true),
            ["tcp-mss", bytes] => neighbor.set("tcp_mss", number(bytes)?),
            ["enforce-first-as"] => neighbor.set("enforce_first_as", true),
            ["graceful-restart"] => neighbor.set("graceful_restart", true),
            ["graceful-restart", "disable"] => neighbor.set("graceful_restart", false),
            ["graceful-restart", "restart-time", seconds] => {
                neighbor.restart_time = number(seconds)?
            }
            ["multihop", "no-nexthop-change"] => {}
            ["remove-private", "all"] => neighbor.set("remove_private_as", "all"),
            ["remove-private", "all", "replace"] => neighbor.set("remove_private_as", "replace"),
            ["remove-private"] => {
                neighbor.set("remove_private_as", "if-all-private");
                let reason = "Junos also removes the private numbers before the first public one; Stratus now leaves such paths alone, or removes all with \"all\"";
                draft.note(line, "remove-private", reason);
            }
            ["local-as", asn] if as_number(asn) == draft.asn => {}
            [first, ..] => NEEDLESS.contains(&first).then_some(())?,
        }
        Some(())
    }

    /// A chain without TCP-AO goes into a TCP option that only Junos and IOS XR have.
    fn authenticate(&mut self, lines: &[Line<'a>], draft: &mut Draft) {
        let Some((line, name)) = self.key_chain else {
            return;
        };
        let read = keys::read(name, lines).filter(|_| self.has_ao);
        let outcome = read.ok_or(OTHER_AUTHENTICATION).and_then(|(keys, numbers)| {
            draft.set_key_chain(&mut self.neighbor, name, &keys)?;
            draft.unrelated.retain(|it| !numbers.contains(it));
            match keys.iter().all(|it| it.secret.is_some()) {
                true => Ok(()),
                false => Err("the chain is imported, but its secrets are encrypted; put each into its `password_file`"),
            }
        });
        outcome
            .unwrap_or_else(|reason| draft.note(line.number, &line.words[2..].join(" "), reason));
    }

    fn finish(mut self, options: &Options<'a>, draft: &mut Draft) {
        let neighbor = &mut self.neighbor;
        let is_external =
            (self.is_external).unwrap_or(neighbor.asn.is_some_and(|it| Some(it) != draft.asn));
        neighbor.set_role(is_external, self.is_client);
        draft.set_families(neighbor, &self.families);
        for key in ["import", "export"] {
            let mut chain = Vec::new();
            for (line, words) in self.chains.remove(key).unwrap_or_default() {
                match options.terms(words[0], draft) {
                    Some(terms) => chain.push(draft.policy(words[0], terms)),
                    None => {
                        let reason = "this is not the name of a policy-statement, so every route that comes to it is rejected";
                        draft.note_gap(line.number, &line.words[2..].join(" "), reason);
                        chain.push(draft.policy(words[0], vec![Term::always(Action::Reject)]));
                    }
                }
            }
            // Junos's default policy for BGP.
            chain.push(draft.constant(Action::Accept));
            let each = self.families.keys().map(|&family| (family, chain.clone()));
            draft.set_chain(neighbor, key, each.collect());
        }
        draft.add(self.neighbor);
    }
}
