//! Explanations, counts of routes and the effects of a change, laid out for a terminal.

use std::collections::BTreeMap;

use super::text::{heading, incomplete, or_dash, path, row, table};
use crate::api::model::{Candidate, Cause, Effect, Effects, Explanation, PolicyHits, RouteCounts};

/// More peers that fare differently are left to `--json`.
const LISTED_EFFECTS: usize = 40;

pub(super) fn explanation(explanation: &Explanation) -> String {
    let Explanation {
        prefix,
        to,
        decided_by,
        paths,
        other_matches,
        silent_nodes,
        ..
    } = explanation;
    let rows = paths.iter().map(|candidate| {
        let route = &candidate.route;
        let mut row = row![
            result(candidate),
            route.from,
            route.next_hop,
            or_dash(route.local_pref),
            or_dash(route.med),
            or_dash(candidate.igp_cost),
            super::text::age(route),
            path(route),
        ];
        row.extend(candidate.rpki.map(|it| it.to_string()));
        row
    });
    let mut heading = heading("RESULT, FROM, NEXT HOP, LOCPREF, MED, IGP, AGE, PATH");
    heading.extend(explanation.roas.is_some().then(|| "RPKI".to_owned()));
    let whence = to.map(|peer| format!(" from the location of {peer}"));
    let mut text = verdict(explanation).unwrap_or_default();
    text += &match (paths.is_empty(), silent_nodes.is_empty()) {
        (true, _) if to.is_some() => String::new(),
        (true, true) => format!("No peer has announced {prefix}.\n"),
        (true, false) => format!("No path to {prefix} was found.\n"),
        (false, _) => {
            format!(
                "{prefix}{}, decided by {decided_by}\n",
                whence.unwrap_or_default()
            ) + &table([heading].into_iter().chain(rows))
        }
    };
    text.extend(explanation.roas.as_deref().map(super::outside::roas));
    if !other_matches.is_empty() {
        text += &format!(
            "Other announced prefixes that cover it: {}\n",
            other_matches.join(", ")
        );
    }
    text + &incomplete(silent_nodes)
}

fn verdict(explanation: &Explanation) -> Option<String> {
    let (prefix, peer, fate) = (
        &explanation.prefix,
        explanation.to?,
        explanation.verdict.as_ref()?,
    );
    let answer = match fate.cause {
        Cause::Sent => format!("{prefix} is sent to {peer}"),
        Cause::NotYetSent => format!("{prefix} may not have reached {peer} yet"),
        Cause::Unknown => format!("Whether {prefix} is sent to {peer} is not known"),
        _ => format!("{prefix} is not sent to {peer}"),
    };
    Some(format!("{answer}: {}.\n", fate.reason))
}

/// Only a path that the peer is sent is called the best for it.
fn result(
    Candidate {
        lost_at,
        igp_cost,
        fate,
        ..
    }: &Candidate,
) -> String {
    let rank = lost_at
        .as_ref()
        .map_or("best".to_owned(), |step| format!("lost: {step}"));
    let Some(fate) = fate.as_ref().filter(|_| igp_cost.is_some()) else {
        return rank;
    };
    match (fate.cause, lost_at) {
        (Cause::Lost, _) | (Cause::Sent, None) => rank,
        (Cause::Sent, Some(_)) => rank + ", but sent",
        (Cause::NotYetSent, _) => "perhaps not sent yet".to_owned(),
        (Cause::Unknown, _) => "not known".to_owned(),
        _ => format!("not sent: {}", fate.reason),
    }
}

pub(super) fn effects(effects: &Effects) -> String {
    let Effect {
        gained,
        lost,
        changed,
        ..
    } = effects.table;
    let sample = match effects.tried_percent {
        100 => String::new(),
        percent => format!(
            "There was time to try only {percent}% of the table, and this is about that share. `apply` tries all of it.\n"
        ),
    };
    if effects.peers.is_empty() && gained + lost + changed == 0 {
        return sample + "No route changes.\n";
    }
    // Peers of a group that fare alike, and lose the same percentage, share a line.
    let mut alike = BTreeMap::new();
    for peer in &effects.peers {
        let Effect {
            gained,
            lost,
            changed,
            ..
        } = peer.effect;
        let percent = 100 * lost / peer.effect.before.max(1);
        let key = (
            std::cmp::Reverse((percent, lost)),
            &peer.group,
            changed,
            gained,
        );
        alike.entry(key).or_insert((peer, 0)).1 += 1;
    }
    let line = |who: String, group: &str, it: Effect| {
        row![who, group, it.before, it.gained, it.lost, it.changed]
    };
    let peers = alike.values().take(LISTED_EFFECTS).map(|&(first, count)| {
        let more = (count > 1).then(|| format!(" and {} more", count - 1));
        line(
            format!("{}{}", first.address, more.unwrap_or_default()),
            &first.group,
            first.effect,
        )
    });
    let rows = [
        heading("PREFIXES OF, GROUP, NOW, GAINED, LOST, CHANGED"),
        line("the table".to_owned(), "", effects.table),
    ];
    let mut text = sample + &table(rows.into_iter().chain(peers));
    let unlisted: usize = alike.values().skip(LISTED_EFFECTS).map(|it| it.1).sum();
    if unlisted > 0 {
        text += &format!("{unlisted} more peers are affected; --json lists all.\n");
    }
    text += "For example:\n";
    text += &table(effects.examples.iter().map(|it| {
        let whose = it
            .peer
            .map_or("in the table".to_owned(), |peer| format!("for {peer}"));
        row!["", it.kind, it.prefix, whose, it.detail]
    }));
    text
}

pub(super) fn counts(counts: &RouteCounts) -> String {
    let rows =
        (counts.families.iter()).map(|it| row![it.family, it.received, it.accepted, it.sent]);
    let heading = heading("FAMILY, RECEIVED, ACCEPTED, SENT");
    table([heading].into_iter().chain(rows)) + &partly(counts.counted_percent)
}

pub(super) fn hits(hits: &PolicyHits) -> String {
    if hits.terms.is_empty() {
        return "No policy is in use.\n".to_owned();
    }
    let rows = hits.terms.iter().map(|it| {
        let term = it.term.as_deref().unwrap_or("(default)");
        row![it.group, it.direction, it.policy, term, it.routes]
    });
    let heading = heading("GROUP, DIRECTION, POLICY, TERM, ROUTES");
    table([heading].into_iter().chain(rows)) + &partly(hits.counted_percent)
}

fn partly(percent: usize) -> String {
    match percent {
        100 => String::new(),
        _ => format!("Incomplete: there was time to count only {percent}% of the table.\n"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_that_loses_all_shares_no_line_with_one_that_loses_little() {
        let effect = |before| serde_json::json!({"before": before, "gained": 0, "lost": 8, "lost_to_own": 0, "changed": 0});
        let peers = [("192.0.2.1", 1008), ("192.0.2.2", 8)].map(|(address, before)| {
            let mut peer = effect(before);
            (peer["address"], peer["group"]) = (address.into(), "edge".into());
            peer
        });
        let all = serde_json::json!({"tried_percent": 100, "table": effect(1008), "peers": peers, "examples": []});
        let text = effects(&serde_json::from_value(all).unwrap());
        let first = Vec::from_iter(text.lines().nth(2).unwrap().split_whitespace());
        assert_eq!(first, ["192.0.2.2", "edge", "8", "0", "8", "0"]);
    }

    #[test]
    fn the_longest_route_is_explained_with_all_its_attributes() {
        let route = serde_json::json!({
            "family": "ipv4", "prefix": "203.0.113.0/24", "from": "192.0.2.1", "next_hop": "192.0.2.1",
            "as_path": "64500", "origin": "igp", "communities": vec!["64500:10000"; 16_000],
            "originator_id": "192.0.2.9", "cluster_list": ["192.0.2.7", "192.0.2.8"],
            "other_attributes": [{ "code": 99, "flags": 0xe0, "value": "c0ffee" }],
        });
        let route: crate::api::model::Route = serde_json::from_value(route).unwrap();
        let text = explanation(&Explanation {
            roas: None,
            prefix: route.prefix.clone(),
            to: None,
            verdict: None,
            other_matches: Vec::new(),
            decided_by: "n0".to_owned(),
            silent_nodes: Vec::new(),
            paths: vec![Candidate {
                rpki: None,
                lost_at: None,
                igp_cost: None,
                fate: None,
                route,
            }],
        });
        let end = "originator=192.0.2.9 cluster-list=192.0.2.7,192.0.2.8 attribute(99,flags=0xe0)=0xc0ffee\n";
        assert!(text.ends_with(end));
    }
}
