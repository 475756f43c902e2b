//! The API's answers, laid out for a terminal.

use std::fmt::Display;

use node::observe::{SessionCounters, SessionInfo, Stats};

use crate::api::model::{
    Event, Node, Outcome, Peer, Peers, Quarantined, Revision, Route, Summary, tolerance,
};

/// The cells of a row, from values of any types.
macro_rules! row {
    ($($cell:expr),* $(,)?) => { vec![$($cell.to_string()),*] };
}
pub(super) use row;

/// Each column is as wide as its widest cell.
pub(super) fn table(rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let rows: Vec<_> = rows.into_iter().collect();
    let mut widths = vec![0; rows.iter().map(Vec::len).max().unwrap_or(0)];
    for (column, cell) in rows.iter().flat_map(|row| row.iter().enumerate()) {
        widths[column] = cell.len().max(widths[column]);
    }
    // The formatter's own padding panics beyond 65,535 characters, and a route can be longer.
    let line = |row: &Vec<String>| {
        let cells = row
            .iter()
            .zip(&widths)
            .map(|(cell, width)| cell.clone() + &" ".repeat(width + 2 - cell.len()));
        format!("{}\n", cells.collect::<String>().trim_end())
    };
    rows.iter().map(line).collect()
}

pub(super) fn heading(names: &str) -> Vec<String> {
    names.split(", ").map(str::to_owned).collect()
}

pub(super) fn or_dash(value: Option<impl Display>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string())
}

fn duration(seconds: u64) -> String {
    let (minutes, hours) = (seconds / 60, seconds / 3600);
    match hours {
        24.. => format!("{}d{:02}h", hours / 24, hours % 24),
        _ => format!("{hours:02}:{:02}:{:02}", minutes % 60, seconds % 60),
    }
}

pub(super) fn date(unix_ms: u64) -> String {
    let time = std::time::UNIX_EPOCH + std::time::Duration::from_millis(unix_ms);
    humantime::format_rfc3339_millis(time).to_string()
}

pub(super) fn summary(summary: &Summary) -> String {
    let Summary {
        asn,
        router_id,
        sessions,
        prefixes,
        paths,
        cluster,
        ..
    } = summary;
    let up = cluster
        .nodes
        .iter()
        .filter(|node| node.takes_work())
        .count();
    let mut text = format!(
        "Router {router_id}, AS {asn}, configuration version {}\n\
         {up} of {} nodes up, led by {}, {}, and {}\n\
         {sessions} sessions, {prefixes} prefixes, {paths} paths\n",
        cluster.config_version,
        cluster.nodes.len(),
        or_dash(cluster.leader.as_ref()),
        match (cluster.degraded, cluster.settled) {
            (false, true) => "settled",
            (false, false) => "not settled",
            (true, true) => "degraded",
            (true, false) => "degraded, still mending",
        },
        tolerance(cluster.failures_tolerated),
    );
    for node in &cluster.nodes {
        let remedy = (node.remedy.as_ref()).map_or(String::new(), |it| format!("; {it}"));
        for (label, finding) in [("Faulty", &node.fault), ("Suspected", &node.suspicion)] {
            text.extend(
                finding
                    .iter()
                    .map(|it| format!("{label}: {}, because {it}{remedy}\n", node.name)),
            );
        }
    }
    text.extend(
        cluster
            .wrong_addresses
            .iter()
            .map(|it| format!("Wrong address: {it}\n")),
    );
    text.extend(cluster.doubts.iter().map(|it| format!("Unknown: {it}\n")));
    text.extend(cluster.nodes.iter().map(broken_data_paths));
    for node in cluster.nodes.iter().filter(|node| node.leaving) {
        let reason = node.needed.as_deref().unwrap_or("it is draining");
        text += &format!(
            "Waiting: {} has been told to stop, but {reason}\n",
            node.name
        );
    }
    for node in &cluster.last_resorts {
        text += &format!(
            "Last resort: {node} is drained, but works until another node is known to reach the peers as well\n"
        );
    }
    for node in &cluster.non_voters {
        text += &format!(
            "No voter: {node} counts towards no majority, and takes no work, until it has saved the \
             configuration, and the first node's file no longer says `standalone = true`\n"
        );
    }
    for file in &summary.kept_files {
        let (node, path) = (&file.node, &file.path);
        text += &format!(
            "Kept: {node} could not read its saved configuration; if `stratus config history` \
             lacks no change, delete {path} there\n"
        );
    }
    text += &incomplete(&summary.silent_nodes);
    if summary.quarantined_peers > 0 {
        let count = summary.quarantined_peers;
        text += &format!(
            "Quarantined: input from {count} of the peers; see `stratus show quarantine`\n"
        );
    }
    if let Some(seconds) = summary.rollback_in_s {
        text += &format!("Unconfirmed: the configuration is rolled back in {seconds} s\n");
    }
    text
}

/// A line for each broken way to a node, one for its sessions that a standby sends for, and one if it lacks its pins.
fn broken_data_paths(node: &Node) -> String {
    let Some(stats) = &node.stats else {
        return String::new();
    };
    let mut text = String::new();
    for way in &stats.broken_data_paths {
        let (by, remedy) = match way.through_router {
            true => ("through the router to an ingress address of", ""),
            false => ("to", "; peers' packets take the nodes' own link instead"),
        };
        let (from, to, ip, time) = (&way.from, &way.to, way.ip_version, duration(way.for_s));
        text += &format!("Broken: IPv{ip} from {from} {by} {to}, for {time}{remedy}\n");
    }
    if stats.awaited_peers > 0 {
        let (count, name) = (stats.awaited_peers, &node.name);
        text += &format!("Restarting: {name} awaits the tables of {count} known peers\n");
    }
    if stats.relayed_sessions > 0 {
        let (count, name) = (stats.relayed_sessions, &node.name);
        text +=
            &format!("Detoured: {count} of the sessions of {name} stalled, and go by a standby\n");
    }
    if stats.has_unpinned_gateways {
        text += &format!(
            "Unprotected: {} cannot pin its gateways in the kernel, so forged ARP can end its uplinks; it needs CAP_NET_ADMIN\n",
            node.name
        );
    }
    text
}

pub(super) fn collectors(all: &[crate::api::model::Collector]) -> String {
    if all.is_empty() {
        return "No BMP collector is configured.\n".to_owned();
    }
    let rows = all.iter().map(|it| {
        let (state, lag) = (
            format!("{:?}", it.state).to_lowercase(),
            format!("{:.1} s", it.lag_s),
        );
        let error = it.last_error.as_deref().unwrap_or_default();
        row![
            it.address, state, it.speaker, it.peers, it.routes, lag, error
        ]
    });
    let heading = heading("COLLECTOR, STATE, SPEAKER, PEERS, ROUTES, LAG, LAST ERROR");
    table([heading].into_iter().chain(rows))
}

pub(super) fn quarantine(all: &[Quarantined]) -> String {
    if all.is_empty() {
        return "Nothing is quarantined.\n".to_owned();
    }
    let rows = all.iter().map(|case| {
        let what = match (case.whole_peer, case.attribute_sets) {
            (true, _) => "the whole peer".to_owned(),
            (false, 1) => "1 attribute set".to_owned(),
            (false, sets) => format!("{sets} attribute sets"),
        };
        row![
            case.peer,
            what,
            or_dash(case.prefix.as_ref()),
            case.stage,
            case.cause
        ]
    });
    let heading = heading("PEER, QUARANTINED, FIRST PREFIX, STAGE, CAUSE");
    table([heading].into_iter().chain(rows))
}

pub(super) fn cluster(all: &Summary) -> String {
    let rows = all.cluster.nodes.iter().map(|node| {
        let stat = |pick: fn(&Stats) -> u64| or_dash(node.stats.as_ref().map(pick));
        row![
            node.name,
            node.state,
            or_dash(node.zone.as_ref()),
            stat(|stats| stats.sessions),
            stat(|stats| stats.copied_sessions),
            node.slots,
            node.shards,
            stat(|stats| stats.paths),
            node.vips,
            or_dash(node.link.map(|it| format!("{:.1}%", it.loss_percent))),
            or_dash(node.link.map(|it| format!("{:.1}ms", it.round_trip_ms))),
            or_dash(node.stats.as_ref().map(memory)),
            or_dash(node.stats.as_ref().map(|stats| &stats.release)),
            or_dash(node.stats.as_ref().map(|stats| &stats.commit)),
        ]
    });
    let heading = heading(
        "NODE, STATE, ZONE, SESSIONS, COPIES, PARTITIONS, SHARDS, PATHS, INGRESS, LOSS, RTT, MEMORY, RELEASE, COMMIT",
    );
    summary(all)
        + &format!(
            "Cluster id: {}\nMode: {}\n\n",
            all.cluster.id, all.cluster.cluster_mode
        )
        + &table([heading].into_iter().chain(rows))
}

/// What a node takes of its budget, and how full the share for routes is.
fn memory(Stats { memory, .. }: &Stats) -> String {
    let (resident, budget) = (memory.resident_bytes >> 20, memory.budget_bytes >> 20);
    let percent = 100 * memory.routes_bytes() / memory.routes_budget_bytes.max(1);
    format!("{resident}/{budget}MiB,routes:{percent}%")
}

fn hold_down(peer: &Peer) -> Option<String> {
    let hold = peer.hold_down.as_ref()?;
    Some(format!(
        "for {} more: {}",
        duration(hold.left_s),
        hold.reason
    ))
}

fn dropped(peer: &Peer) -> Option<String> {
    Some(format!(
        "its SYN is refused: {}",
        peer.refused_connection.as_ref()?
    ))
}

fn prefix_warning(peer: &Peer) -> Option<String> {
    let session = peer.session.as_ref().filter(|it| it.near_max_prefixes)?;
    let most = session.max_prefixes?;
    Some(format!("it nears its `max_prefixes` of {most}"))
}

pub(super) fn peers(all: &Peers) -> String {
    let rows = all.peers.iter().map(|peer| {
        let session = peer.session.as_ref();
        let counters = session.and_then(|session| session.counters.as_ref());
        let trouble = peer
            .last_error
            .as_ref()
            .filter(|_| peer.state != "established");
        row![
            peer.address,
            or_dash(session.and_then(|session| session.asn)),
            or_dash(peer.group.as_ref()),
            peer.shown_state(),
            or_dash(session.and_then(|session| session.uptime_s).map(duration)),
            or_dash(session.map(|session| session.routes)),
            or_dash(session.map(|session| format!("{:.1}s", session.lag_s))),
            peer.owner,
            peer.flaps,
            or_dash(counters.map(|it| it.received.messages)),
            or_dash(counters.map(|it| it.sent.messages)),
            or_dash(counters.map(|it| it.churn_per_minute)),
            (hold_down(peer)
                .or_else(|| dropped(peer))
                .or(trouble.cloned()))
            .or_else(|| prefix_warning(peer))
            .or_else(|| peer.description.clone())
            .unwrap_or_default(),
        ]
    });
    let heading = heading(
        "PEER, AS, GROUP, STATE, UP, ROUTES, LAG, OWNER, FLAPS, MSG-IN, MSG-OUT, CHURN/MIN, NOTE",
    );
    table([heading].into_iter().chain(rows)) + &incomplete(&all.silent_nodes)
}

pub(super) fn incomplete(silent_nodes: &[String]) -> String {
    match silent_nodes.join(", ") {
        none if none.is_empty() => none,
        names => format!("Incomplete: some sessions or paths of {names} are not accounted for\n"),
    }
}

pub(super) fn peer(peer: &Peer) -> String {
    let standbys = Some(peer.standbys.join(", ")).filter(|names| !names.is_empty());
    let mut rows = vec![
        row!["Peer", peer.address],
        row!["Description", or_dash(peer.description.as_ref())],
        row!["Group", or_dash(peer.group.as_ref())],
        row!["Role", or_dash(peer.role)],
        row!["State", peer.shown_state()],
        row!["Owner", peer.owner],
        row!["Standbys", or_dash(standbys)],
    ];
    rows.extend(peer.session.iter().flat_map(session));
    rows.extend(prefix_warning(peer).map(|text| row!["Warning", text]));
    rows.extend(hold_down(peer).map(|text| row!["Held down", text]));
    rows.push(row!["Flaps", peer.flaps]);
    rows.push(row!["Last error", or_dash(peer.last_error.as_ref())]);
    rows.extend((peer.last_error_time_ms).map(|time| row!["Last error at", date(time)]));
    rows.extend((peer.refused_connection.as_ref()).map(|why| row!["Refused SYN", why]));
    let counted = peer.session.as_ref().and_then(|it| it.counters.as_ref());
    table(rows) + &counted.map(counters).unwrap_or_default()
}

fn counters(counters: &SessionCounters) -> String {
    let SessionCounters { received, sent, .. } = counters;
    let mut rows = vec![
        heading("COUNTED, IN, OUT"),
        row!["Messages", received.messages, sent.messages],
    ];
    let types = received.by_type().into_iter().zip(sent.by_type());
    rows.extend(
        types.map(|((name, received), (_, sent))| row![format!("  {name}"), received, sent]),
    );
    for family in bgp::Family::ALL.map(|family| family.to_string()) {
        let both = [received, sent].map(|all| all.families.iter().find(|it| it.family == family));
        if both.iter().any(Option::is_some) {
            let [from, to] = both.map(|counts| counts.cloned().unwrap_or_default());
            rows.extend([
                row![format!("UPDATEs in {family}"), from.updates, to.updates],
                row!["  announcements", from.announcements, to.announcements],
                row!["  withdrawals", from.withdrawals, to.withdrawals],
            ]);
        }
    }
    let note = match counters.begin_at_hand_over {
        true => "These begin at the hand-over, as the release before did not count.\n",
        false => "",
    };
    format!("\n{}{note}", table(rows))
}

fn constraint(session: &SessionInfo) -> Option<String> {
    let notes = [
        (!session.constrained, ", which ask for all routes"),
        (session.awaits_memberships, "; its End-of-RIB is awaited"),
    ];
    let notes = String::from_iter(
        notes
            .into_iter()
            .filter_map(|(is_so, it)| is_so.then_some(it)),
    );
    Some(format!("{} memberships{notes}", session.memberships?))
}

/// The families that only one side has offered.
fn unagreed(session: &SessionInfo) -> Option<String> {
    let ours = (session.families_only_we_offer.iter()).map(|it| format!("{it} (only we offer it)"));
    let theirs = session.families_only_it_offers.iter();
    let theirs =
        theirs.map(|it| format!("{it} (only the peer offers it; see its group's `families`)"));
    Some(Vec::from_iter(ours.chain(theirs)).join(", ")).filter(|it| !it.is_empty())
}

fn session(session: &SessionInfo) -> Vec<Vec<String>> {
    let SessionInfo {
        routes,
        received_bytes,
        sent_bytes,
        backlog_bytes,
        lag_s,
        ..
    } = session;
    let churn = (session.counters.as_ref())
        .map(|it| format!("{} routes in the last minute", it.churn_per_minute));
    vec![
        row!["Up", or_dash(session.uptime_s.map(duration))],
        row!["Moves", session.moves],
        row!["AS", or_dash(session.asn)],
        row!["Local AS", or_dash(session.conduct.local_as)],
        row!["Router id", or_dash(session.router_id)],
        row!["Hold time", or_dash(session.hold_time_s)],
        row!["Signed with", or_dash(session.key.as_ref())],
        row!["Families", session.families.join(", ")],
        row!["Not agreed", or_dash(unagreed(session))],
        row![
            "Capabilities",
            or_dash(Some(session.capabilities.join(", ")).filter(|it| !it.is_empty()))
        ],
        row![
            "Received",
            format!("{routes} routes, {received_bytes} bytes")
        ],
        row!["RT-constrain", or_dash(constraint(session))],
        row!["Adj-RIB-In", format!("{} bytes", session.adj_rib_in_bytes)],
        row!["Sent", format!("{sent_bytes} bytes")],
        row![
            "Lag",
            format!("{lag_s:.1} s, {backlog_bytes} bytes waiting")
        ],
        row!["Churn", or_dash(churn)],
        row!["Faulty UPDATEs", session.faulty_updates],
    ]
    .into_iter()
    .chain(restart(session))
    .chain(session.bfd.iter().map(bfd))
    .collect()
}

fn bfd(bfd: &node::BfdInfo) -> Vec<String> {
    let hops = if bfd.multihop == Some(true) {
        "multihop"
    } else {
        "single-hop"
    };
    let times = bfd
        .detection_ms
        .zip(bfd.peer_detection_ms)
        .map(|(ours, theirs)| {
            format!(", {hops}; we wait {ours} ms for the peer, and it waits {theirs} ms for us")
        });
    let doubt = if bfd.suspended {
        "; the peer is silent, but detection is suspended, as the fault may be ours"
    } else {
        ""
    };
    row![
        "BFD",
        bfd.state.clone() + &times.unwrap_or_default() + doubt
    ]
}

fn restart(session: &SessionInfo) -> impl Iterator<Item = Vec<String>> {
    let stale = session.stale_left_s.map(|left_s| {
        let mut text = format!("kept for another {}", duration(left_s.into()));
        if !session.long_lived_stale.is_empty() {
            text += &format!("; long-lived in {}", session.long_lived_stale.join(", "));
        }
        row!["Stale routes", text]
    });
    let deferred = row![
        "First table",
        "its End-of-RIB waits until the known peers have sent theirs"
    ];
    stale
        .into_iter()
        .chain(session.deferred.then_some(deferred))
}

/// A listing streams, so its columns cannot wait for the widest cell.
fn route_line([prefix, next_hop, from, preference, med, age, path]: [&str; 7]) -> String {
    format!("{prefix:<19} {next_hop:<15} {from:<15} {preference:>7} {med:>6} {age:>8}  {path}\n")
}

pub(super) fn route_heading() -> String {
    route_line([
        "PREFIX", "NEXT HOP", "FROM", "LOCPREF", "MED", "AGE", "PATH",
    ])
}

pub(super) fn route(route: &Route) -> String {
    route_line([
        &route.prefix,
        &route.next_hop.to_string(),
        &route.from.to_string(),
        &or_dash(route.local_pref),
        &or_dash(route.med),
        &age(route),
        &(route.reason.as_ref())
            .map_or_else(|| path(route), |why| format!("{}  # {why}", path(route))),
    ])
}

/// By the clock of the machine that asks.
pub(super) fn age(route: &Route) -> String {
    let now_s = crate::clock::unix_time().as_secs();
    or_dash((route.since_s).map(|since_s| duration(now_s.saturating_sub(since_s.into()))))
}

/// The AS path, the origin's letter, and all the attributes that have no column.
pub(super) fn path(route: &Route) -> String {
    if let Some(bug) = &route.unreadable {
        return format!("unreadable: {bug}");
    }
    let origin = match route.origin.as_str() {
        "igp" => "i",
        "egp" => "e",
        _ => "?",
    };
    let mut rest = Vec::from_iter(route.labels.iter().map(|label| format!("label={label}")));
    rest.extend_from_slice(&route.communities);
    rest.extend(route.originator_id.map(|id| format!("originator={id}")));
    if !route.cluster_list.is_empty() {
        let ids = route.cluster_list.iter().map(ToString::to_string);
        rest.push(format!("cluster-list={}", Vec::from_iter(ids).join(",")));
    }
    rest.extend(route.other_attributes.iter().map(|other| {
        let name = other.name.as_deref().unwrap_or("attribute");
        let (code, flags, value) = (other.code, other.flags, &other.value);
        format!("{name}({code},flags={flags:#04x})=0x{value}")
    }));
    let dropped = route.dropped_attributes.iter();
    rest.extend(dropped.map(|it| format!("dropped-attribute({},bytes={})", it.code, it.bytes)));
    let path = format!("{} {origin}  {}", route.as_path, rest.join(" "));
    path.trim().to_owned()
}

pub(super) fn event(event: &Event) -> String {
    let subject = event.peer.map(|peer| format!("{peer} on {}: ", event.node));
    let (time, subject) = (date(event.time_ms), subject.unwrap_or_default());
    format!("{time}  {subject}{}\n", event.text)
}

pub(super) fn audit(all: &[crate::api::Action]) -> String {
    let rows = all.iter().map(|it| {
        let outcome = it.outcome.as_deref().unwrap_or("begun");
        row![date(it.time_ms), it.by, it.node, it.action, outcome]
    });
    table(
        [heading("TIME, BY, NODE, ACTION, OUTCOME")]
            .into_iter()
            .chain(rows),
    )
}

pub(super) fn history(revisions: &[Revision]) -> String {
    let rows = revisions.iter().map(|revision| {
        let time = revision
            .time_s
            .map(|seconds| date(seconds * 1000).replace(".000", ""));
        row![
            revision.version,
            revision.revision,
            or_dash(time),
            revision.comment,
            or_dash(revision.by.as_ref())
        ]
    });
    table(
        [heading("VERSION, REVISION, TIME, COMMENT, BY")]
            .into_iter()
            .chain(rows),
    )
}

pub(super) fn outcome(outcome: &Outcome) -> String {
    let (version, mut diff) = (outcome.version, outcome.diff.to_string());
    if !outcome.kept_addresses.is_empty() {
        let names = outcome.kept_addresses.join(", ");
        diff += &format!("That version has other addresses for {names}. The present ones stay.\n");
        diff += "With its IP address, a node keeps its own `zone`, `interface` and `gateways`.\n";
    }
    for unseen in outcome.overwrites.iter().rev() {
        let (version, comment) = (unseen.version, &unseen.comment);
        diff += &format!("This file may lack version {version}: {comment}\n");
    }
    for peer in &outcome.kept_disabled {
        diff += &format!("{peer} stays disabled until `stratus peer enable {peer}`.\n");
    }
    for order in &outcome.kept_orders {
        diff += &format!("`stratus {order}` stays in force, as only a command undoes it.\n");
    }
    for (peer, range) in &outcome.still_admitted {
        diff += &format!(
            "The range {range} still admits {peer}; `peer disable` keeps an address out.\n"
        );
    }
    if !outcome.also_ends.is_empty() {
        let peers = Vec::from_iter(outcome.also_ends.iter().map(|it| it.to_string())).join(", ");
        diff += &match outcome.applied {
            true => format!("Ends the sessions with {peers}.\n"),
            false => format!("This needs --force, as it ends the sessions with {peers}.\n"),
        };
    }
    for undone in &outcome.undoes {
        let revision = &outcome.revision;
        diff += &format!("`apply` needs --if-revision {revision}, as it would undo {undone}.\n");
    }
    diff.extend(outcome.effects.as_ref().map(super::answers::effects));
    if let Some(loss) = outcome
        .effects
        .as_ref()
        .and_then(|it| it.too_much_loss.as_ref())
    {
        diff += &format!("`apply` needs --allow-loss: {loss}.\n");
    }
    if let Some(why) = &outcome.not_tried {
        diff += &format!("What this does to routes is not known: {why}.\n");
    }
    let text = match outcome.applied {
        true if outcome.unsaved => format!(
            "{diff}Version {version} is in force, but a majority of the nodes has not saved it, so \
             a loss of power may undo it. Look for full disks.\n"
        ),
        true => format!("{diff}Version {version} is in force, and on a majority of the disks.\n"),
        false => format!("{diff}Compared with version {version}, which stays in force.\n"),
    };
    let receipt =
        |index| format!("`stratus wait --index {index}` waits until the clients have it.\n");
    let text = text + &outcome.index.map(receipt).unwrap_or_default();
    match outcome.underway {
        true => text + "Some prefixes may still follow an earlier version.\n",
        false => text,
    }
}
