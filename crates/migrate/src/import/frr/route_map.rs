//! FRR's route maps, and the lists that they name.

use std::collections::BTreeMap;

use ipnet::IpNet;
use toml::Value;

use super::lines::{Entry, Line, Sorted};
use crate::import::condition::{self, Condition, prefix_entry};
use crate::import::draft::{Draft, MISREAD, NO_CHANGE, NO_CONDITION};
use crate::import::policy::{Action, Term, prepends};

const NO_PREFERENCE: &str = "in this map a route from eBGP has LOCAL_PREF 0 in FRR 8, and 100 in Stratus; set a value first";

/// A route map that is not defined denies every route, and so does the end of one.
pub(super) fn terms(
    name: &str,
    direction: &str,
    is_external: bool,
    sorted: &Sorted,
    draft: &mut Draft,
) -> Vec<Term> {
    draft.mark_used("route-map", name);
    let entries = Vec::from_iter(sorted.route_maps.get(name).into_iter().flatten());
    let (mut terms, mut may_lack_preference) = (Vec::new(), is_external);
    for (at, (sequence, (permits, lines))) in entries.iter().enumerate() {
        let action = if *permits {
            Action::Accept
        } else {
            Action::Reject
        };
        let mut term = Term::new(Condition::ALWAYS, Some(action));
        term.name = Some(format!("seq-{sequence}"));
        let next = entries.get(at + 1).map(|(sequence, _)| **sequence);
        let mut ipv4_next_hop = None;
        let mut ipv6_next_hop = None;
        for line in in_force(lines) {
            if may_lack_preference && reads_default_preference(&line.words) {
                line.note_gap(draft, NO_PREFERENCE);
            }
            // On the way out, FRR does not hold this against the route's sender.
            if direction == "out" && line.words.starts_with(&["match", "peer"]) {
                line.note_gap(draft, NO_CONDITION);
                term.condition = Condition::NEVER;
            }
            statement(line, &mut term, (**sequence, next), sorted, draft);
            match (term.edits.remove("next_hop"), line.words.get(1)) {
                (None, _) => {}
                (set, Some(&"ip")) => ipv4_next_hop = set,
                (set, _) => ipv6_next_hop = set,
            }
        }
        may_lack_preference &=
            term.condition != Condition::ALWAYS || !term.edits.contains_key("local_pref");
        terms.extend(with_next_hops(term, ipv4_next_hop, ipv6_next_hop));
    }
    terms.push(Term::always(Action::Reject));
    terms
}

/// Whether it matters to this statement if a missing LOCAL_PREF counts as 0 or as 100. FRR's releases differ in that.
fn reads_default_preference(words: &[&str]) -> bool {
    match words {
        ["match", "local-preference", value] => matches!(value.parse(), Ok(0_u32 | 100)),
        ["set", "local-preference", value] => value.starts_with(['+', '-']),
        _ => false,
    }
}

/// An entry has a next hop for each IP version, and a term has only one.
fn with_next_hops(term: Term, ipv4: Option<Value>, ipv6: Option<Value>) -> Vec<Term> {
    let with = |next_hop: Value| {
        let mut term = term.clone();
        term.set("next_hop", next_hop);
        term
    };
    let is_ipv4 = Condition::list("family", ["ipv4"]);
    match (ipv4, ipv6) {
        (None, None) => vec![term],
        (Some(only), None) | (None, Some(only)) => vec![with(only)],
        (Some(ipv4), Some(ipv6)) => vec![
            with(ipv4).only_if(is_ipv4.clone()),
            with(ipv6).only_if(is_ipv4.negated()),
        ],
    }
}

/// A statement replaces any earlier one of its kind in the entry.
fn in_force<'a>(lines: &'a [Line<'a>]) -> impl Iterator<Item = &'a Line<'a>> {
    let kind = |line: &'a Line| match line.words[..] {
        [_, "ip" | "ipv6", _, _, ..] => &line.words[..line.words.len() - 1],
        ["set", "as-path" | "extcommunity", _, ..] => &line.words[..3],
        ["match" | "set", _, ..] => &line.words[..2],
        _ => &line.words[..],
    };
    let last = BTreeMap::from_iter(lines.iter().map(|it| (kind(it), it.number)));
    lines.iter().filter(move |it| last[kind(it)] == it.number)
}

fn statement(
    line: &Line,
    term: &mut Term,
    (own, next): (u32, Option<u32>),
    sorted: &Sorted,
    draft: &mut Draft,
) {
    let is_next = |target: &str| {
        target
            .parse::<u32>()
            .ok()
            .is_some_and(|it| it > own && next.is_none_or(|next| it <= next))
    };
    match line.words[..] {
        ["description", ..] => {}
        ["match", ref words @ ..] => {
            let condition = condition(words, sorted, draft).unwrap_or_else(|| {
                line.note_gap(draft, NO_CONDITION);
                Condition::NEVER
            });
            term.condition = term.condition.clone().and(condition);
        }
        ["set", ref words @ ..] => {
            if edit(words, term, sorted, draft.asn).is_none() {
                line.note_gap(draft, NO_CHANGE);
            }
        }
        ["on-match", "next"] => go_on(term, next),
        ["on-match", "goto", target] | ["continue", target] if is_next(target) => go_on(term, next),
        _ => line.note_gap(
            draft,
            "Stratus's terms neither call nor skip others, and the term is imported without this",
        ),
    }
}

/// After the last entry, a route that it has permitted stays so.
fn go_on(term: &mut Term, next: Option<u32>) {
    term.action
        .take_if(|it| *it == Action::Accept && next.is_some());
}

fn condition(words: &[&str], sorted: &Sorted, draft: &mut Draft) -> Option<Condition> {
    let number = |key, text: &str| Some(Condition::key(key, text.parse::<u32>().ok()?));
    let address = |key, text: &str| {
        text.parse::<std::net::IpAddr>()
            .ok()
            .map(|_| Condition::list(key, [text]))
    };
    match *words {
        [kind @ ("ip" | "ipv6"), "address", "prefix-list", name] => list(kind, name, sorted, draft),
        ["ip" | "ipv6", "next-hop", "address", next_hop] => address("next_hop", next_hop),
        ["as-path", name] => list("as-path", name, sorted, draft),
        ["community", name] => list("community-list", name, sorted, draft),
        ["large-community", name] => list("large-community-list", name, sorted, draft),
        ["extcommunity", name] => list("extcommunity-list", name, sorted, draft),
        // FRR 8.4 drops this statement.
        ["metric", "0"] => None,
        ["metric", metric] => number("med", metric),
        ["local-preference", preference] => number("local_pref", preference),
        ["origin", origin] => Some(Condition::key("origin", origin)),
        ["peer", peer] => address("peer", peer),
        _ => None,
    }
}

/// What a list permits. One that is not defined permits nothing.
pub(super) fn list(
    kind: &str,
    name: &str,
    sorted: &Sorted,
    draft: &mut Draft,
) -> Option<Condition> {
    let key = format!("{kind} {name}");
    if !draft.lists.contains_key(&key) {
        let permitted = read_list(kind, name, sorted, draft);
        draft.lists.insert(key.clone(), permitted);
    }
    draft.lists[&key].clone()
}

fn read_list(kind: &str, name: &str, sorted: &Sorted, draft: &mut Draft) -> Option<Condition> {
    let list = sorted.lists.get(&(kind, name));
    // One with only a description permits all or nothing, by where it is used.
    list.is_none_or(|it| !it.is_empty()).then_some(())?;
    let entries = Vec::from_iter(list.into_iter().flat_map(|list| list.values()));
    for entry in entries.iter().filter(|it| is_misread(kind, it, sorted)) {
        entry.line.note(draft, MISREAD);
    }
    let mut runs = Vec::new();
    for run in entries.chunk_by(|a, b| a.permits == b.permits) {
        let each = run.iter().copied();
        let condition = match kind {
            "ip" | "ipv6" => {
                let prefixes = each.map(|it| prefix(kind, &it.line.words));
                let name = if run[0].permits {
                    name.to_owned()
                } else {
                    format!("{name}-denied")
                };
                let is_needless = !run[0].permits
                    && entries
                        .last()
                        .is_some_and(|it| std::ptr::eq(*it, run[run.len() - 1]));
                if is_needless {
                    break;
                }
                draft.prefix_set(&name, prefixes.collect::<Option<_>>()?)
            }
            "as-path" => {
                // One expression is one table, however many alternatives it has.
                let alternatives = Vec::from_iter(each.map(|it| it.line.words.join(" ")));
                (!alternatives.iter().any(|it| is_foreign(it))).then_some(())?;
                Condition::key("as_path", alternatives.join("|"))
            }
            _ => {
                let all = |it| {
                    Some(Condition::all(
                        communities(kind, it)?
                            .iter()
                            .map(|it| Condition::community(it)),
                    ))
                };
                Condition::any(each.map(all).collect::<Option<Vec<_>>>()?)
            }
        };
        runs.push((run[0].permits, condition));
    }
    Some(Condition::first_match(runs))
}

/// Whether Stratus reads an expression in another way. FRR has no intervals, and expands `_` inside brackets too.
fn is_foreign(expression: &str) -> bool {
    let mut pieces = expression
        .split(']')
        .map(|it| it.split_once('[').unwrap_or((it, "")));
    config::has_as_range(expression)
        || pieces.any(|(outside, inside)| outside.contains('-') || inside.contains('_'))
}

/// Whether FRR is known not to do what an entry says.
fn is_misread(kind: &str, entry: &Entry, sorted: &Sorted) -> bool {
    let words = &entry.line.words;
    let entries = sorted.route_maps.values().flat_map(BTreeMap::values);
    let mut statements = entries.flat_map(|it| &it.1);
    match kind {
        // The C library miscounts the repetitions of a group that has an anchor.
        "as-path" => words
            .iter()
            .any(|it| it.contains("_){") || it.contains("(_") && it.contains("){")),
        // It expects a route's communities to be sorted, which they are not after a change.
        "extcommunity-list" => {
            words.iter().filter(|it| it.contains(':')).count() > 1
                && statements.any(|it| it.words.starts_with(&["set", "extcommunity"]))
        }
        _ => false,
    }
}

fn prefix(kind: &str, words: &[&str]) -> Option<String> {
    let (prefix, bounds) = match *words {
        ["any"] => {
            return Some(
                if kind == "ip" {
                    "0.0.0.0/0 le 32"
                } else {
                    "::/0 le 128"
                }
                .to_owned(),
            );
        }
        [prefix, ref bounds @ ..] => (prefix.parse::<IpNet>().ok()?, bounds),
        [] => return None,
    };
    let (shortest, longest) = match *bounds {
        [] => (0, prefix.prefix_len()),
        ["ge", low] => (low.parse().ok()?, u8::MAX),
        ["le", high] => (0, high.parse().ok()?),
        ["ge", low, "le", high] | ["le", high, "ge", low] => {
            (low.parse().ok()?, high.parse().ok()?)
        }
        _ => return None,
    };
    // FRR refuses a `ge` below the length, and takes `ge 0` for no bound at all.
    let is_odd = bounds.contains(&"ge") && shortest < prefix.prefix_len() || bounds == ["ge", "0"];
    prefix_entry(prefix, shortest, longest).filter(|_| !is_odd)
}

/// Those of one entry, all of which a route must have.
fn communities(kind: &str, entry: &Entry) -> Option<Vec<String>> {
    match entry.line.words[..] {
        [expression] if entry.is_expression => {
            // FRR matches the whole list as one text, so its ends are not those of a community.
            let is_anchored = expression.contains(['^', '$']);
            // And a wildcard in the middle can reach from one community into another.
            let spans = |it: &String| it.contains(":*:") && !it.ends_with('*');
            Some(vec![
                pattern(kind, expression).filter(|it| !is_anchored && !spans(it))?,
            ])
        }
        _ if entry.is_expression => None,
        // This is `internet`, which matches every route in some releases of FRR, and not in others.
        ref words if words.contains(&"0:0") => None,
        ["rt" | "soo", ..] => extended(&entry.line.words),
        ref words => words.iter().map(|it| condition::community(it)).collect(),
    }
}

/// Our pattern for an expression in a list of this kind, if that matches the same single communities.
fn pattern(kind: &str, expression: &str) -> Option<String> {
    // Alone, a star repeats the colon before it.
    expression
        .split(':')
        .all(|it| it.trim_matches(['^', '_', '$']) != "*")
        .then_some(())?;
    let pattern = condition::community_pattern(expression)?;
    let takes_the_rest = expression.trim_end_matches(['_', '$']).ends_with(":.*");
    // FRR spells well-known communities as words, which no expression of numbers matches.
    let is_named = |high: &str, low: &str| {
        let has = |part: &str, number: u32| part == "*" || part.parse() == Ok(number);
        let mut well_known = (0..=8).chain([666]).chain(0xff01..=0xff04);
        has(high, 0) && has(low, 0) || has(high, 0xffff) && well_known.any(|it| has(low, it))
    };
    match (kind, &Vec::from_iter(pattern.split(':'))[..]) {
        ("community-list", [high, low]) if !is_named(high, low) => Some(pattern),
        ("community-list", [_]) | ("large-community-list", [_, _, _]) => Some(pattern),
        ("large-community-list", [_, _]) if takes_the_rest => Some(pattern + ":*"),
        _ => None,
    }
}

fn extended(words: &[&str]) -> Option<Vec<String>> {
    let (mut kind, mut all) = ("rt", Vec::new());
    for &word in words {
        match word {
            "rt" => kind = "rt",
            "soo" => kind = "ro",
            _ => all.push(word.contains(':').then(|| format!("{kind}:{word}"))?),
        }
    }
    Some(all)
}

fn edit(words: &[&str], term: &mut Term, sorted: &Sorted, asn: Option<u32>) -> Option<()> {
    let metric = |text: &str| match text.parse::<u32>() {
        Ok(number) if !text.starts_with('+') => Some(number.into()),
        _ => text.parse::<i64>().ok().map(|_| Value::from(text)),
    };
    match *words {
        ["local-preference", value] => term.set("local_pref", metric(value)?),
        ["metric", value] => term.set("med", metric(value)?),
        ["origin", origin] => term.set("origin", origin),
        ["ip", "next-hop", address] | ["ipv6", "next-hop", "global", address] => {
            address.parse::<std::net::IpAddr>().ok()?;
            term.set("next_hop", address);
        }
        ["as-path", "prepend", ref asns @ ..] => {
            term.set("prepend", prepends(asns.iter().copied(), asn)?)
        }
        [kind @ ("community" | "large-community"), ref words @ ..] => {
            let listed = words.iter().filter(|it| !["additive", "none"].contains(it));
            let added: Vec<_> = listed
                .map(|it| condition::community(it))
                .collect::<Option<_>>()?;
            if !words.contains(&"additive") {
                let all = if kind == "community" { "*:*" } else { "*:*:*" };
                term.edit_communities("remove_community", vec![all.to_owned()])?;
            }
            if !added.is_empty() {
                term.edit_communities("add_community", added)?;
            }
        }
        ["extcommunity", ref words @ ..] => {
            term.edit_communities("add_community", extended(words)?)?
        }
        [kind @ ("comm-list" | "large-comm-list"), name, "delete"] => {
            let kind = kind.replace("comm-", "community-");
            let (_, entries) = sorted
                .lists
                .iter()
                .find(|(key, _)| **key == (&kind, name))?;
            let each = entries.values().map(|it| match it.line.words[..] {
                _ if !it.permits => None,
                [expression] if it.is_expression => Some(vec![pattern(&kind, expression)?]),
                _ => communities(&kind, it),
            });
            term.edit_communities(
                "remove_community",
                each.collect::<Option<Vec<_>>>()?.concat(),
            )?;
        }
        _ => return None,
    }
    Some(())
}
