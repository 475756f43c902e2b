//! FRR's `router bgp`.

mod implicit;
mod lines;
mod route_map;

use std::collections::{BTreeMap, BTreeSet};

use bgp::Family;

use super::condition::Condition;
use super::draft::{
    COUNTS_REJECTED, DECISION, Draft, FORWARDS_NOTHING, Neighbor, ORIGINATES, USUAL_RESTART_TIME,
    as_number, identifier, range,
};
use super::local_as::LocalAs;
use super::note::{NO_REMOTE_AS, OWN_BFD};
use super::policy::{Action, Term};
use super::unknown::LATE_DEFAULT;
use lines::{Line, Sorted};

/// Statements of `router bgp` that ask for what Stratus always does, or that concern only FRR itself.
const NEEDLESS: [&str; 16] = [
    "bgp disable-ebgp-connected-route-check",
    "bgp log-neighbor-changes",
    "bgp deterministic-med",
    "bgp bestpath compare-routerid",
    "bgp bestpath as-path multipath-relax",
    "bgp default show-",
    "bgp listen limit",
    "no bgp network import-check",
    "no bgp suppress-duplicates",
    "bgp graceful-restart preserve-fw-state",
    "bgp no-rib",
    "no bgp hard-administrative-reset",
    "no bgp graceful-restart",
    "maximum-paths",
    "coalesce-time",
    "frr ",
];

/// The same, for a neighbor.
const NEEDLESS_FOR_NEIGHBOR: [&str; 9] = [
    "peer-group",
    "soft-reconfiguration",
    "send-community",
    "ebgp-multihop",
    "disable-connected-check",
    "advertisement-interval",
    "capability extended-nexthop",
    "timers connect",
    "update-source",
];

const NO_DEFAULT: &str = "Stratus forwards no traffic, so it must not be the next hop; name a router in `default_originate.next_hops`";

/// What `router bgp` says for all neighbors.
struct Global {
    hold_time: u16,
    activates_ipv4: bool,
    requires_policy: bool,
    enforces_first_as: bool,
    edits_reflected_routes: bool,
    helps_restarts: bool,
    reflects_between_clients: bool,
    /// It asks its neighbors to keep its own routes, for `restart_time`.
    restarts: bool,
    restart_time: u32,
}

/// What a neighbor has in one family.
#[derive(Default)]
struct Channel<'a> {
    is_active: Option<bool>,
    is_client: bool,
    limit: Option<u32>,
    /// The name of each, by direction and kind.
    filters: BTreeMap<(&'a str, &'a str), &'a str>,
}

/// A neighbor while its statements are read.
struct Session<'a> {
    neighbor: Neighbor,
    has_asn: bool,
    is_external: bool,
    local_as: LocalAs,
    channels: BTreeMap<Family, Channel<'a>>,
}

pub(super) fn read(text: &str) -> anyhow::Result<Draft> {
    let mut draft = Draft::default();
    let sorted = lines::sort(text, &mut draft)?;
    let global = global(&sorted.bgp, &mut draft);
    let mut by_name = BTreeMap::<&str, Vec<&Line>>::new();
    for line in &sorted.bgp {
        if let ["neighbor", name, ..] | ["no", "neighbor", name, ..] = line.words[..] {
            if line.words[2..] == ["peer-group"] {
                draft.define(line.number, "peer-group", name);
            }
            by_name.entry(name).or_default().push(line);
        }
    }
    let mut sessions = Vec::new();
    for (first, name, group) in neighbors(&sorted.bgp) {
        let Some(range) = range(name) else {
            first.note(
                &mut draft,
                "this peer is left out, as Stratus knows peers only by their addresses",
            );
            continue;
        };
        let mut session = Session::new(
            Neighbor::new(first.number, range, group.map(str::to_owned)),
            &global,
        );
        for line in group
            .into_iter()
            .chain([name])
            .flat_map(|it| by_name.get(it))
            .flatten()
        {
            session.statement(line, &mut draft);
        }
        session.is_external &= session
            .neighbor
            .asn
            .is_none_or(|it| Some(it) != session.local_as.asn.or(draft.asn));
        draft.mark_used("peer-group", group.unwrap_or_default());
        match session.has_asn {
            true => sessions.push(session),
            false => first.note(&mut draft, NO_REMOTE_AS),
        }
    }
    let external = from_external_peers(&sessions);
    for session in sessions {
        session.finish(&global, &external, &sorted, &mut draft);
    }
    Ok(draft)
}

/// A range may have neighbors of the other kind inside it, and the longest match counts.
fn from_external_peers(sessions: &[Session]) -> Condition {
    let mut all = Vec::from_iter(
        sessions
            .iter()
            .map(|it| (it.is_external, it.neighbor.range)),
    );
    let mut wide = all.clone();
    wide.retain(|(is_external, range)| *is_external && range.prefix_len() < range.max_prefix_len());
    all.retain(|(is_external, range)| *is_external || wide.iter().any(|it| it.1.contains(range)));
    all.sort_by_key(|(is_external, range)| {
        (range.max_prefix_len() - range.prefix_len(), *is_external)
    });
    let peers = |run: &[(bool, ipnet::IpNet)]| {
        (
            run[0].0,
            Condition::list("peer", run.iter().map(|it| it.1.to_string())),
        )
    };
    Condition::first_match(all.chunk_by(|a, b| a.0 == b.0).map(peers))
}

/// The first line, the name and the peer group of each neighbor and range.
fn neighbors<'a>(lines: &'a [Line<'a>]) -> Vec<(&'a Line<'a>, &'a str, Option<&'a str>)> {
    let (mut groups, mut found) = (BTreeSet::new(), BTreeMap::new());
    for line in lines {
        let (name, group) = match line.words[..] {
            ["neighbor", name, "peer-group"] => {
                groups.insert(name);
                continue;
            }
            ["neighbor", name, .., "peer-group", group] if line.words[2] != "description" => {
                (name, Some(group))
            }
            ["bgp", "listen", "range", name, "peer-group", group] => (name, Some(group)),
            ["neighbor", name, ..] => (name, None),
            _ => continue,
        };
        let entry = found.entry(name).or_insert((line, name, None));
        entry.2 = entry.2.or(group);
    }
    let mut all = Vec::from_iter(found.into_values().filter(|it| !groups.contains(it.1)));
    all.sort_by_key(|(line, ..)| line.number);
    all
}

fn global(lines: &[Line], draft: &mut Draft) -> Global {
    let mut global = Global {
        hold_time: 180,
        activates_ipv4: true,
        requires_policy: true,
        enforces_first_as: false,
        edits_reflected_routes: false,
        helps_restarts: true,
        reflects_between_clients: true,
        restarts: false,
        restart_time: USUAL_RESTART_TIME,
    };
    let mut has_neighbors = false;
    for line in lines {
        let is_on = line.words[0] != "no";
        match line.words[usize::from(!is_on)..] {
            ["neighbor", ..] | ["bgp", "listen", "range", ..] => has_neighbors = true,
            ["frr", "defaults", "datacenter"] => {
                if has_neighbors {
                    line.note(draft, LATE_DEFAULT);
                }
                (global.hold_time, global.requires_policy) = (9, false)
            }
            ["frr", "version", version] => {
                let numbers = version
                    .split(|it: char| !it.is_ascii_digit())
                    .map_while(|it| it.parse().ok());
                let numbers = Vec::<u32>::from_iter(numbers);
                global.enforces_first_as = numbers[..] >= [10][..];
                global.requires_policy &= numbers.is_empty() || numbers[..] >= [7, 4][..];
            }
            ["bgp", "router-id", id] if let Ok(id) = id.parse() => draft.router_id = Some(id),
            ["bgp", "cluster-id", id] if let Some(id) = identifier(id) => {
                _ = draft.add_cluster_id(id)
            }
            ["timers", "bgp", _, hold] if let Ok(hold) = hold.parse() => global.hold_time = hold,
            ["bgp", "default", "ipv4-unicast"] => {
                if has_neighbors && global.activates_ipv4 != is_on {
                    line.note(draft, LATE_DEFAULT);
                }
                global.activates_ipv4 = is_on
            }
            ["bgp", "ebgp-requires-policy"] => global.requires_policy = is_on,
            ["bgp", "enforce-first-as"] => global.enforces_first_as = is_on,
            ["bgp", "client-to-client", "reflection"] => global.reflects_between_clients = is_on,
            ["bgp", "graceful-restart"] => global.restarts = is_on,
            ["bgp", "graceful-restart", "restart-time", time] if let Ok(time) = time.parse() => {
                global.restart_time = time
            }
            ["bgp", "graceful-restart-disable"] => global.helps_restarts = !is_on,
            ["bgp", "route-reflector", "allow-outbound-policy"] => {
                global.edits_reflected_routes = is_on
            }
            _ if NEEDLESS
                .iter()
                .any(|it| line.words.join(" ").starts_with(it)) => {}
            // That is `summary-only` or `suppress-map`, however they are abbreviated.
            ["aggregate-address", ref options @ ..]
                if options.iter().any(|it| {
                    ["summary-only", "suppress-map"]
                        .iter()
                        .any(|whole| whole.starts_with(it))
                }) =>
            {
                line.note_unknown(draft)
            }
            ["network" | "redistribute" | "aggregate-address", ..] => line.note(draft, ORIGINATES),
            ["bgp", "bestpath" | "always-compare-med", ..] => line.note(draft, DECISION),
            _ => line.note_unknown(draft),
        }
    }
    global
}

impl<'a> Session<'a> {
    fn new(mut neighbor: Neighbor, global: &Global) -> Session<'a> {
        neighbor.set("hold_time", u32::from(global.hold_time));
        neighbor.received_paths = Family::ALL.into();
        neighbor.set("graceful_restart", global.helps_restarts);
        (neighbor.restarts, neighbor.restart_time) = (global.restarts, global.restart_time);
        neighbor.set("enforce_first_as", global.enforces_first_as);
        if !global.reflects_between_clients {
            neighbor.set("client_to_client", false);
        }
        let ipv4 = Channel {
            is_active: global.activates_ipv4.then_some(true),
            ..Channel::default()
        };
        Session {
            neighbor,
            has_asn: false,
            is_external: false,
            local_as: LocalAs::default(),
            channels: BTreeMap::from([(Family::Ipv4, ipv4)]),
        }
    }

    fn statement(&mut self, line: &Line<'a>, draft: &mut Draft) {
        let is_on = line.words[0] != "no";
        let words = &line.words[2 + usize::from(!is_on)..];
        let channel = self.channels.entry(line.family).or_default();
        match *words {
            ["activate"] => channel.is_active = Some(is_on),
            ["route-reflector-client"] => channel.is_client = is_on,
            ["enforce-first-as"] => self.neighbor.set("enforce_first_as", is_on),
            _ if !is_on => line.note_unknown(draft),
            [
                kind @ ("prefix-list" | "filter-list" | "route-map"),
                name,
                direction @ ("in" | "out"),
            ] => {
                channel.filters.insert((direction, kind), name);
            }
            ["maximum-prefix", limit, ref options @ ..]
                if let Ok(limit) = limit.parse()
                    && options.iter().all(|it| {
                        ["restart", "force"].contains(it) || it.parse::<u32>().is_ok()
                    }) =>
            {
                channel.limit = Some(limit);
                if !words.contains(&"force") {
                    line.note(draft, COUNTS_REJECTED);
                }
            }
            ["addpath-tx-all-paths"] => {
                _ = self.neighbor.sent_paths.insert(line.family, "all".into())
            }
            ["disable-addpath-rx"] => _ = self.neighbor.received_paths.remove(&line.family),
            ["bfd", ref options @ ..] => {
                self.neighbor.set("bfd.enabled", true);
                if !options.is_empty() {
                    line.note(draft, OWN_BFD);
                }
            }
            ["weight", _] => line.note(draft, DECISION),
            ["local-as", asn, ref options @ ..]
                if as_number(asn).is_some()
                    && ["no-prepend", "replace-as", "dual-as"].starts_with(options) =>
            {
                let [no_prepend, replace_as, dual_as] = [0, 1, 2].map(|at| at < options.len());
                self.local_as = LocalAs {
                    asn: as_number(asn),
                    no_prepend,
                    replace_as,
                    dual_as,
                };
            }
            ["remote-as", asn]
                if as_number(asn).is_some() || ["internal", "external"].contains(&asn) =>
            {
                (self.neighbor.asn, self.has_asn) = (as_number(asn), true);
                self.is_external = asn != "internal";
            }
            ["update-source", address] if let Ok(address) = address.parse() => {
                self.neighbor.local_address = Some(address)
            }
            ["next-hop-self", ..] => line.note(draft, FORWARDS_NOTHING),
            ["default-originate", ..] => line.note(draft, NO_DEFAULT),
            _ if setting(words, &mut self.neighbor).is_some() => {}
            _ if NEEDLESS_FOR_NEIGHBOR
                .iter()
                .any(|it| words.join(" ").starts_with(it)) => {}
            _ => line.note_unknown(draft),
        }
    }

    /// `external` holds for routes from eBGP peers.
    fn finish(mut self, global: &Global, external: &Condition, sorted: &Sorted, draft: &mut Draft) {
        self.channels.retain(|_, it| it.is_active == Some(true));
        let (neighbor, channels) = (&mut self.neighbor, || self.channels.values());
        let is_client = channels().any(|it| it.is_client);
        if is_client && !channels().all(|it| it.is_client) {
            let reason = "this peer is a client in some families only, and becomes one in all";
            draft.note(neighbor.line, &neighbor.range.addr().to_string(), reason);
        }
        neighbor.set_role(self.is_external, is_client);
        draft.set_families(
            neighbor,
            &self
                .channels
                .iter()
                .map(|(&family, it)| (family, it.limit))
                .collect(),
        );
        for (key, direction) in [("import", "in"), ("export", "out")] {
            // Unless it is told to, FRR does not let a route map change what it reflects.
            let spares_reflected =
                direction == "out" && !self.is_external && !global.edits_reflected_routes;
            let editable = if spares_reflected {
                external
            } else {
                &Condition::ALWAYS
            };
            let mut each = Vec::new();
            for (&family, channel) in &self.channels {
                let mut chain =
                    channel.chain(direction, (family, neighbor), editable, sorted, draft);
                let is_shut = chain.is_empty() && self.is_external && global.requires_policy;
                chain.push(draft.constant(if is_shut {
                    Action::Reject
                } else {
                    Action::Accept
                }));
                match (self.is_external, direction) {
                    (true, "in") => implicit::heed_well_known(neighbor, &mut chain, draft),
                    (true, _) => implicit::note_removals(neighbor, &chain, draft),
                    (false, _) => {}
                }
                each.push((family, chain));
            }
            draft.set_chain(neighbor, key, each);
        }
        self.local_as.apply(neighbor, draft);
        draft.add(self.neighbor);
    }
}

impl Channel<'_> {
    /// Its lists and its route map. That changes only the routes that are `editable`.
    fn chain(
        &self,
        direction: &str,
        (family, neighbor): (Family, &Neighbor),
        editable: &Condition,
        sorted: &Sorted,
        draft: &mut Draft,
    ) -> Vec<String> {
        let named = |kind| {
            self.filters
                .iter()
                .find(|it| *it.0 == (direction, kind))
                .map(|it| *it.1)
        };
        let prefixes = if family.to_string().contains("v6") {
            "ipv6"
        } else {
            "ip"
        };
        let mut chain = Vec::new();
        for (statement, kind) in [("prefix-list", prefixes), ("filter-list", "as-path")] {
            let Some(name) = named(statement) else {
                continue;
            };
            let permitted = route_map::list(kind, name, sorted, draft).unwrap_or_else(|| {
                draft.note_gap(
                    neighbor.line,
                    name,
                    "this peer's list cannot be read, and so permits nothing",
                );
                Condition::NEVER
            });
            let term = Term::new(permitted.negated(), Some(Action::Reject));
            chain.push(draft.policy(&format!("only-{name}"), vec![term]));
        }
        if let Some(name) = named("route-map") {
            let terms = route_map::terms(name, direction, neighbor.is_external(), sorted, draft);
            let terms = implicit::sparing(terms, editable, (name, neighbor.line), draft);
            chain.push(draft.policy(name, terms));
        }
        chain
    }
}

fn setting(words: &[&str], neighbor: &mut Neighbor) -> Option<()> {
    let number = |text: &str| text.parse::<u32>().ok();
    match *words {
        ["description", ref text @ ..] => {
            neighbor.description = Some(text.join(" ").trim_matches('"').to_owned())
        }
        ["shutdown"] | ["shutdown", "message", ..] => neighbor.is_disabled = true,
        ["password", password] => neighbor.set("password", password),
        ["passive"] => neighbor.set("passive", true),
        ["timers", keepalive, hold] => {
            neighbor.set("hold_time", number(keepalive).and(number(hold))?)
        }
        ["ttl-security", "hops", hops] => neighbor.set("ttl_security", number(hops)?),
        ["tcp-mss", bytes] => neighbor.set("tcp_mss", number(bytes)?),
        ["allowas-in"] => neighbor.set("allowas_in", 3),
        ["allowas-in", times] => neighbor.set("allowas_in", number(times)?),
        [mode @ ("graceful-restart" | "graceful-restart-helper")] => {
            neighbor.set("graceful_restart", true);
            neighbor.restarts = mode == "graceful-restart";
        }
        ["graceful-restart-disable"] => neighbor.set("graceful_restart", false),
        ["attribute-unchanged", "next-hop"] => {}
        ["remove-private-AS"] => neighbor.set("remove_private_as", "if-all-private"),
        ["remove-private-AS", "all"] => neighbor.set("remove_private_as", "all"),
        ["remove-private-AS", "all", "replace-AS"] => neighbor.set("remove_private_as", "replace"),
        ["local-role", role, ref strict @ ..] => {
            neighbor.set(
                "local_role",
                role.replace("rs-server", "route-server")
                    .replace("rs-", "route-server-"),
            );
            neighbor.set("require_role", !strict.is_empty());
        }
        _ => return None,
    }
    Some(())
}
