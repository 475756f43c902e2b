//! Junos's `policy-options`.

use std::collections::BTreeMap;

use ipnet::IpNet;

use super::as_path;
use super::lines::Line;
use crate::import::condition::{self, Condition, prefix_entry};
use crate::import::draft::{Draft, FORWARDS_NOTHING, NO_CHANGE, NO_CONDITION, ORIGINATES};
use crate::import::policy::{Action, Term, prepends};

/// The lines of `policy-options`, by the kind and the name of what they define.
#[derive(Default)]
pub(super) struct Options<'a>(BTreeMap<(&'a str, &'a str), Vec<&'a Line<'a>>>);

/// A `route-filter`: its prefix, what it matches, and any action of its own.
type RouteFilter = (IpNet, Option<String>, Option<Action>);

/// A term while its lines are read.
struct Reading {
    term: Term,
    /// Conditions of one kind are alternatives.
    conditions: BTreeMap<String, Vec<Condition>>,
    route_filters: Vec<RouteFilter>,
    leaves_policy: bool,
}

impl<'a> Options<'a> {
    pub(super) fn add(&mut self, line: &'a Line<'a>) {
        if let [_, kind, name, ..] = line.words[..] {
            self.0.entry((kind, name)).or_default().push(line);
        }
    }

    /// The words after the name, in each line.
    fn of(&self, kind: &str, name: &str) -> Option<Vec<&'a [&'a str]>> {
        let (_, lines) = self.0.iter().find(|(key, _)| **key == (kind, name))?;
        Some(lines.iter().map(|it| &it.words[3..]).collect())
    }

    pub(super) fn terms(&self, name: &'a str, draft: &mut Draft) -> Option<Vec<Term>> {
        draft.mark_used("policy-statement", name);
        // A term without a name comes last.
        let (mut order, mut lines) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for &line in self.0.get(&("policy-statement", name))? {
            let (term, words) = match &line.words[3..] {
                ["term", term, words @ ..] => (Some(*term), words),
                words => (None, words),
            };
            order.extend(term.filter(|_| !lines.contains_key(&term)));
            lines.entry(term).or_default().push((line, words));
        }
        let (mut terms, mut remains) = (Vec::<Term>::new(), Condition::ALWAYS);
        for name in order.into_iter().map(Some).chain([None]) {
            let Some(lines) = lines.get(&name) else {
                continue;
            };
            let mut reading = Reading::new(name);
            lines
                .iter()
                .for_each(|(line, words)| self.statement(line, words, &mut reading, draft));
            if terms.iter().any(|it| it.disturbs(&remains)) {
                let (line, reason) = (
                    lines[0].0,
                    "an earlier `next policy` becomes a condition of this term, and tests what a term changes; check it",
                );
                draft.note_gap(line.number, &line.words.join(" "), reason);
            }
            let (leaves_policy, own) = (reading.leaves_policy, reading.finish());
            let left = own
                .last()
                .filter(|_| leaves_policy)
                .map(|it| it.condition.clone().negated());
            terms.extend(own.into_iter().map(|it| it.only_if(remains.clone())));
            remains = remains.and(left.unwrap_or(Condition::ALWAYS));
        }
        Some(terms)
    }

    fn statement(&self, line: &Line, words: &[&str], reading: &mut Reading, draft: &mut Draft) {
        let reason = match *words {
            [] => None,
            ["then", "accept" | "reject"] => {
                reading.term.action = action(&words[1..]);
                None
            }
            ["then", "next", target] => {
                reading.leaves_policy = target == "policy";
                None
            }
            ["then", "next-hop", "self"] => Some(FORWARDS_NOTHING),
            ["then", ref words @ ..] => self
                .edit(words, &mut reading.term, draft.asn)
                .is_none()
                .then_some(NO_CHANGE),
            ["from", "route-filter", ref words @ ..] if let Some(filter) = route_filter(words) => {
                reading.route_filters.push(filter);
                None
            }
            ["from", kind, ref rest @ ..] => {
                let condition = self.condition(kind, rest, draft);
                let reason = match (kind, &condition) {
                    (_, None) => Some(NO_CONDITION),
                    ("protocol", Some(it)) if *it == Condition::NEVER => Some(ORIGINATES),
                    _ => None,
                };
                let kind = match kind {
                    // A term is left out even if it has other conditions of this kind.
                    _ if condition.is_none() => "unknown".to_owned(),
                    "prefix-list" | "prefix-list-filter" => "prefix".to_owned(),
                    "community-count" | "as-path-calc-length" => words.join(" "),
                    _ => kind.to_owned(),
                };
                reading
                    .conditions
                    .entry(kind)
                    .or_default()
                    .extend(condition);
                reason
            }
            _ => {
                reading.conditions.entry("unknown".to_owned()).or_default();
                Some(NO_CONDITION)
            }
        };
        match reason {
            // Such a term matches no route from BGP, so the filter lacks nothing.
            Some(ORIGINATES) => draft.note(line.number, &line.words[1..].join(" "), ORIGINATES),
            Some(reason) => draft.note_gap(line.number, &line.words[1..].join(" "), reason),
            None => {}
        }
    }

    fn condition(&self, kind: &str, words: &[&str], draft: &mut Draft) -> Option<Condition> {
        let number = |key, text: &str| Some(Condition::key(key, text.parse::<u32>().ok()?));
        let address = |key, text: &str| {
            text.parse::<std::net::IpAddr>()
                .ok()
                .map(|_| Condition::list(key, [text]))
        };
        match (kind, words) {
            ("protocol", ["bgp"]) => Some(Condition::ALWAYS),
            ("protocol", [_]) => Some(Condition::NEVER),
            ("family", [name]) => {
                let kind = if *name == "evpn" {
                    "signaling"
                } else {
                    "unicast"
                };
                Some(Condition::list(
                    "family",
                    [super::family(&[name, kind])?.0.to_string()],
                ))
            }
            ("nlri-route-type", [number]) => {
                Some(Condition::list("route_type", [number.parse::<u8>().ok()?]))
            }
            ("prefix-list", [name]) => self.prefix_list(name, "exact", draft),
            ("prefix-list-filter", [name, lengths]) => self.prefix_list(name, lengths, draft),
            ("community", [name]) => {
                let members = Condition::all(
                    self.members(name)?
                        .iter()
                        .map(|it| Condition::community(it)),
                );
                let is_inverted = self.of("community", name)?.contains(&&["invert-match"][..]);
                Some(if is_inverted {
                    members.negated()
                } else {
                    members
                })
            }
            ("as-path" | "as-path-group", [name]) => {
                let each = self
                    .of(kind, name)?
                    .into_iter()
                    .map(|words| as_path::condition(words.last()?));
                Some(Condition::any(each.collect::<Option<Vec<_>>>()?))
            }
            ("community-count" | "as-path-calc-length", [count, bound]) => {
                let key = if kind == "community-count" {
                    "community_count"
                } else {
                    "as_path_length"
                };
                let count = count.parse().ok()?;
                let low = if *bound == "orlower" { 0 } else { count };
                Some(Condition::between(
                    key,
                    low,
                    if *bound == "orhigher" {
                        u32::MAX
                    } else {
                        count
                    },
                ))
            }
            ("metric", [metric]) => number("med", metric),
            ("local-preference", [preference]) => number("local_pref", preference),
            ("origin", [origin]) => Some(Condition::key("origin", *origin)),
            ("neighbor", [peer]) => address("peer", peer),
            ("next-hop", [next_hop]) => address("next_hop", next_hop),
            _ => None,
        }
    }

    fn prefix_list(&self, name: &str, lengths: &str, draft: &mut Draft) -> Option<Condition> {
        let lines = self
            .of("prefix-list", name)?
            .into_iter()
            .filter(|words| !words.is_empty());
        let entries = lines.map(|words| Some(route_filter(&[words[0], lengths])?.1));
        let entries = entries
            .collect::<Option<Vec<_>>>()?
            .into_iter()
            .flatten()
            .collect();
        let name = if lengths == "exact" {
            name.to_owned()
        } else {
            format!("{name}-{lengths}")
        };
        Some(draft.prefix_set(&name, entries))
    }

    fn members(&self, name: &str) -> Option<Vec<String>> {
        let plain = |text: &str| {
            let is_simple = text
                .split(':')
                .all(|it| it == "*" || it.parse::<u32>().is_ok());
            let anchored = if is_simple {
                format!("^{text}$")
            } else {
                text.to_owned()
            };
            condition::community(text).or_else(|| condition::community_pattern(&anchored))
        };
        let member = |text: &str| match text.split_once(':') {
            Some(("large", rest)) => plain(rest),
            Some(("target", rest)) => Some(format!("rt:{rest}")),
            Some(("origin", rest)) => Some(format!("ro:{rest}")),
            _ => plain(text),
        };
        let lines = self.of("community", name)?.into_iter();
        lines
            .filter(|words| words.first() == Some(&"members"))
            .map(|words| member(words.last()?))
            .collect()
    }

    fn edit(&self, words: &[&str], term: &mut Term, asn: Option<u32>) -> Option<()> {
        let metric = |words: &[&str]| match *words {
            [value] => value.parse::<u32>().ok().map(toml::Value::from),
            ["add", amount] => Some(format!("+{}", amount.parse::<u32>().ok()?).into()),
            ["subtract", amount] => Some(format!("-{}", amount.parse::<u32>().ok()?).into()),
            _ => None,
        };
        match *words {
            ["local-preference", ref value @ ..] => term.set("local_pref", metric(value)?),
            ["metric", ref value @ ..] => term.set("med", metric(value)?),
            ["origin", origin] => term.set("origin", origin),
            ["next-hop", address] => term.set(
                "next_hop",
                address.parse::<std::net::IpAddr>().ok()?.to_string(),
            ),
            ["as-path-prepend", asns] => {
                term.set("prepend", prepends(asns.split_whitespace(), asn)?)
            }
            ["community", "add", name] => {
                term.edit_communities("add_community", self.members(name)?)?
            }
            ["community", "delete", name]
                if self.of("community", name)?.iter().all(|it| it.len() == 2) =>
            {
                term.edit_communities("remove_community", self.members(name)?)?;
            }
            ["community", "set", name] => {
                let (members, all) = (self.members(name)?, ["*:*", "*:*:*", "rt:*:*", "ro:*:*"]);
                term.edits.remove("add_community");
                term.edit_communities("remove_community", all.map(str::to_owned).into())?;
                term.edit_communities("add_community", members)?;
            }
            _ => return None,
        }
        Some(())
    }
}

fn action(words: &[&str]) -> Option<Action> {
    match words {
        ["accept"] => Some(Action::Accept),
        ["reject"] => Some(Action::Reject),
        _ => None,
    }
}

fn route_filter(words: &[&str]) -> Option<RouteFilter> {
    let prefix = crate::import::draft::range(words.first()?)?.trunc();
    let length = |text: &str| text.strip_prefix('/')?.parse().ok();
    let own = prefix.prefix_len();
    let (low, high, rest) = match words[1..] {
        ["exact", ref rest @ ..] => (own, own, rest),
        ["orlonger", ref rest @ ..] => (own, u8::MAX, rest),
        ["longer", ref rest @ ..] => (own + 1, u8::MAX, rest),
        ["upto", high, ref rest @ ..] => (own, length(high)?, rest),
        ["prefix-length-range", range, ref rest @ ..] => {
            let (low, high) = range.split_once('-')?;
            (length(low)?, length(high)?, rest)
        }
        _ => return None,
    };
    let action = if rest.is_empty() {
        None
    } else {
        Some(action(rest)?)
    };
    Some((prefix, prefix_entry(prefix, low, high), action))
}

impl Reading {
    fn new(name: Option<&str>) -> Reading {
        Reading {
            term: Term {
                name: name.map(str::to_owned),
                ..Term::new(Condition::ALWAYS, None)
            },
            conditions: BTreeMap::new(),
            route_filters: Vec::new(),
            leaves_policy: false,
        }
    }

    /// What the route filters with this action match. Junos asks only those with the longest prefix
    /// that covers a route, and those in their order. So each leaves out what lies under a longer one,
    /// and what an earlier one has decided otherwise.
    fn filtered(&self, action: Option<Action>) -> Condition {
        let mut prefixes = Vec::from_iter(self.route_filters.iter().map(|it| it.0));
        prefixes.sort_unstable();
        let (mut each, mut decided) = (Vec::new(), BTreeMap::<_, Vec<String>>::new());
        for (prefix, entry, own_action) in &self.route_filters {
            let decided = decided.entry(prefix).or_default();
            if *own_action != action {
                decided.extend(entry.clone());
                continue;
            }
            let later = prefixes[prefixes.partition_point(|it| it <= prefix)..].iter();
            let longer = later
                .take_while(|it| prefix.contains(*it))
                .filter_map(|it| prefix_entry(*it, 0, u8::MAX));
            let others = Condition::list("prefix", longer.chain(decided.iter().cloned()));
            each.push(Condition::list("prefix", entry.clone()).and(others.negated()));
        }
        Condition::any(each)
    }

    /// The terms for route filters that have actions of their own, and then the term itself.
    fn finish(mut self) -> Vec<Term> {
        let lists = self.conditions.remove("prefix");
        let prefixes = match lists.is_none() && self.route_filters.is_empty() {
            true => Condition::ALWAYS,
            false => Condition::any(lists.into_iter().flatten().chain([self.filtered(None)])),
        };
        let others = Condition::all(
            std::mem::take(&mut self.conditions)
                .into_values()
                .map(Condition::any),
        );
        let own =
            [Action::Reject, Action::Accept].map(|it| Term::new(self.filtered(Some(it)), Some(it)));
        let all = own.into_iter().chain([self.term.only_if(prefixes)]);
        all.map(|it| it.only_if(others.clone())).collect()
    }
}
