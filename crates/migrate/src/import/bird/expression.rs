//! The expressions of BIRD's filters, as far as they are conditions that Stratus has.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;

use crate::import::condition::{Condition, prefix_entry};
use crate::import::draft::{Draft, MISREAD};
use crate::import::tokens::{DEEPEST, Token, enclosed, statements, text};

const SETS_IN_MASKS: &str = "this is imported, but to BIRD an AS_SET can stand for several items or none, and to Stratus it is one";

pub(super) type Tokens<'a> = &'a [Token<'a>];

#[derive(Clone, Copy)]
pub(super) struct Function<'a> {
    pub(super) parameters: Tokens<'a>,
    pub(super) body: Tokens<'a>,
}

/// What names stand for, where an expression is.
#[derive(Clone, Default)]
pub(super) struct Scope<'a> {
    constants: BTreeMap<&'a str, Tokens<'a>>,
    /// The names that `define` has given.
    defined: BTreeSet<&'a str>,
    pub(super) functions: BTreeMap<&'a str, Function<'a>>,
    /// The names of local variables.
    pub(super) variables: BTreeSet<&'a str>,
    /// Those of them, and the parameters, of the filter and the functions that are being run.
    locals: BTreeSet<&'a str>,
    depth: usize,
}

/// Cuts at each `sign` that is outside all brackets.
pub(super) fn cut<'a>(tokens: Tokens<'a>, sign: &str) -> Vec<Tokens<'a>> {
    cut_at_any(tokens, &[sign])
}

fn cut_at_any<'a>(tokens: Tokens<'a>, signs: &[&str]) -> Vec<Tokens<'a>> {
    let mut depth = 0_isize;
    let parts = tokens.split(|it| {
        let is_any = |signs: &[&str]| signs.iter().any(|sign| it.is(sign));
        depth += isize::from(is_any(&["(", "[", "{", "[="]))
            - isize::from(is_any(&[")", "]", "}", "=]"]));
        depth == 0 && is_any(signs)
    });
    parts.collect()
}

/// To BIRD a missing MED equals no number, and is less than all.
pub(super) fn has_med() -> Condition {
    Condition::list("attribute", [4])
}

/// BIRD's NET_IP4 or NET_IP6. A single prefix equals or covers no route of another type.
fn net_ip(is_ipv4: bool) -> Condition {
    let name = if is_ipv4 { "ipv4" } else { "ipv6" };
    Condition::list("family", [name.to_owned(), format!("{name}-labelled")])
}

/// The routes inside a single prefix, up to that length.
fn within(prefix: &str, longest: impl Fn(&IpNet) -> u8) -> Option<Condition> {
    let prefix = prefix.parse().ok()?;
    let entry = prefix_entry(prefix, 0, longest(&prefix));
    Some(net_ip(prefix.addr().is_ipv4()).and(Condition::list("prefix", entry)))
}

/// How often `body` may assign to a name.
fn assignments(body: Tokens, name: &str) -> usize {
    let is_it = |pair: &Tokens| pair[0].is(name) && pair[1].is("=");
    body.windows(2).filter(is_it).count()
}

/// What is inside, if all of `tokens` is in one pair of these brackets.
pub(super) fn inside<'a>(tokens: Tokens<'a>, open: &str, close: &str) -> Option<Tokens<'a>> {
    let (inner, rest) = enclosed(tokens, open, close);
    (tokens.first()?.is(open) && rest.is_empty()).then_some(inner)
}

/// BIRD's `first` or `last` AS of a path is 0 where ours matches nothing.
fn end_of_path(key: &'static str, ranges: Vec<String>) -> Condition {
    let has_zero = ranges.iter().any(|it| it.split('-').next() == Some("0"));
    let has_none = has_zero.then(|| Condition::list(key, [format!("0-{}", u32::MAX)]).negated());
    Condition::any(has_none.into_iter().chain([Condition::list(key, ranges)]))
}

/// BIRD searches a set as if no two of its items, which are in our spelling, had a member in common.
pub(super) fn note_overlap(set: Tokens, items: &[String], draft: &mut Draft) {
    let ends = |item: &'_ String| {
        let part = |it: &str| match it.split_once('-').unwrap_or((it, it)) {
            ("*", _) => (0, u64::MAX),
            (low, high) => low.parse().ok().zip(high.parse().ok()).unwrap_or_else(|| {
                // A type or an address is only told from others.
                let number = it
                    .bytes()
                    .fold(0_u64, |sum, byte| sum.rotate_left(5) ^ u64::from(byte));
                (number, number)
            }),
        };
        item.split(':').map(part).unzip::<_, _, Vec<_>, Vec<_>>()
    };
    let mut all = Vec::from_iter(items.iter().map(ends));
    // It makes one item of each first half of a pair, and those seldom meet.
    all.retain(|(low, high)| {
        low.len() != 2 || low[0] == high[0] || (low[1], high[1]) == (0, u64::MAX)
    });
    all.sort();
    all.dedup();
    if all.windows(2).any(|it| it[1].0 <= it[0].1) {
        draft.note(set[0].line, &text(set), MISREAD);
    }
}

impl<'a> Scope<'a> {
    pub(super) fn define(&mut self, name: &'a str, value: Tokens<'a>) {
        self.constants.insert(name, value);
        self.defined.insert(name);
    }

    /// The value of a constant, or else the tokens themselves.
    pub(super) fn value(&self, mut tokens: Tokens<'a>) -> Tokens<'a> {
        for _ in 0..DEEPEST {
            match tokens {
                [name] if !name.is_quoted && self.constants.contains_key(name.text) => {
                    tokens = self.constants[name.text]
                }
                _ => break,
            }
        }
        tokens
    }

    pub(super) fn word(&self, tokens: Tokens<'a>) -> Option<&'a str> {
        match self.value(tokens) {
            [only] => Some(only.text),
            _ => None,
        }
    }

    pub(super) fn number(&self, tokens: Tokens<'a>) -> Option<u32> {
        self.word(tokens)?.parse().ok()
    }

    /// The name in a statement that declares a variable or assigns to one, and any value.
    fn assignment(&self, statement: Tokens<'a>) -> Option<(&'a str, Option<Tokens<'a>>)> {
        const TYPES: [&str; 9] = [
            "int", "bool", "ip", "prefix", "pair", "ec", "lc", "bgpmask", "string",
        ];
        let sides = cut(statement, "=");
        let (name, kind) = sides[0].split_last()?;
        let is_variable = kind
            .first()
            .map_or(self.variables.contains(name.text), |it| {
                TYPES.contains(&it.text)
            });
        (is_variable && sides.len() <= 2).then(|| (name.text, sides.get(1).copied()))
    }

    /// Makes a constant of each variable that `body` sets once, to a constant, and under no condition.
    pub(super) fn entering(mut self, body: Tokens<'a>, parameters: &[&'a str]) -> Scope<'a> {
        self.variables.extend(parameters);
        self.locals.extend(parameters);
        for name in self.variables.iter().filter(|it| assignments(body, it) > 0) {
            self.constants.remove(name);
        }
        for statement in statements(body) {
            let Some((name, value)) = self.assignment(statement.head) else {
                continue;
            };
            self.variables.insert(name);
            self.locals.insert(name);
            self.constants.remove(name);
            let is_set_once = assignments(body, name) == 1 && !parameters.contains(&name);
            let is_literal = |value: &Tokens| {
                value
                    .first()
                    .is_some_and(|it| !it.text.starts_with(char::is_alphabetic))
            };
            if let Some(value) = value
                .map(|it| self.value(it))
                .filter(|it| is_set_once && is_literal(it))
            {
                self.constants.insert(name, value);
            }
        }
        self
    }

    /// Whether [`Scope::entering`] has dealt with a statement.
    pub(super) fn is_absorbed(&self, statement: Tokens<'a>) -> bool {
        self.assignment(statement).is_some_and(|(name, value)| {
            value.is_none() || self.locals.contains(name) && self.constants.contains_key(name)
        })
    }

    /// The body of the function that `tokens` call, and the scope in which it runs.
    pub(super) fn call(&self, tokens: Tokens<'a>) -> Option<(Tokens<'a>, Scope<'a>)> {
        let (name, rest) = tokens.split_first()?;
        let function = *self.functions.get(name.text)?;
        let mut scope = self.clone();
        // So it cannot call itself.
        scope.functions.remove(name.text);
        scope.depth += 1;
        let declarations = function.parameters.split(|it| it.is(";") || it.is(","));
        let parameters = Vec::from_iter(declarations.filter_map(|it| Some(it.last()?.text)));
        // The function must not see its caller's names in place of those of the file.
        let is_shadowed = |it: &Token| {
            self.defined.contains(it.text)
                && self.locals.contains(it.text)
                && !parameters.contains(&it.text)
        };
        (!function.body.iter().any(is_shadowed)).then_some(())?;
        for (parameter, argument) in parameters.iter().zip(cut(inside(rest, "(", ")")?, ",")) {
            // The names in an argument are looked up inside the function, where its own would hide them.
            let is_hidden = |it: &Token| {
                parameters.contains(&it.text)
                    || it.text.starts_with(char::is_alphabetic)
                        && assignments(function.body, it.text) > 0
            };
            let argument = self.value(argument);
            match argument.iter().any(is_hidden) {
                true => scope.constants.remove(parameter),
                false => scope.constants.insert(parameter, argument),
            };
        }
        (scope.depth < DEEPEST).then(|| (function.body, scope.entering(function.body, &parameters)))
    }

    pub(super) fn condition(&self, tokens: Tokens<'a>, draft: &mut Draft) -> Option<Condition> {
        // `&&` and `||` have one rank, and are read from the left.
        if let [first, others @ ..] = &cut_at_any(tokens, &["&&", "||"])[..]
            && !others.is_empty()
        {
            let (mut whole, mut at) = (self.condition(first, draft)?, first.len());
            for part in others {
                let both = [whole, self.condition(part, draft)?];
                whole = if tokens[at].is("&&") {
                    Condition::all(both)
                } else {
                    Condition::any(both)
                };
                at += 1 + part.len();
                (whole.depth() <= DEEPEST).then_some(())?;
            }
            return Some(whole);
        }
        for sign in ["~", "!~", "=", "!=", "<", "<=", ">", ">="] {
            if let [left, right] = cut(tokens, sign)[..] {
                let holds = match sign {
                    "~" | "!~" => self.membership(left, right, draft)?,
                    _ => self.comparison(self.word(left)?, sign, right)?,
                };
                return Some(if sign.starts_with('!') {
                    holds.negated()
                } else {
                    holds
                });
            }
        }
        match tokens {
            [not, rest @ ..] if not.is("!") && !rest.first()?.is("!") => {
                Some(self.condition(rest, draft)?.negated())
            }
            [_] if self.word(tokens)? == "true" => Some(Condition::ALWAYS),
            [_] if self.word(tokens)? == "false" => Some(Condition::NEVER),
            _ if let Some(inner) = inside(tokens, "(", ")") => self.condition(inner, draft),
            _ => self
                .call(tokens)
                .and_then(|(body, scope)| scope.returned(body, draft)),
        }
    }

    /// A function made of `if ... then return ...;` and a last `return`.
    fn returned(&self, body: Tokens<'a>, draft: &mut Draft) -> Option<Condition> {
        let (mut cases, mut returns) = (Vec::new(), false);
        for statement in statements(body)
            .into_iter()
            .filter(|it| !self.is_absorbed(it.head))
        {
            let (guard, then) = match cut(statement.head, "then")[..] {
                [[first, guard @ ..], then] if first.is("if") => {
                    (self.condition(guard, draft)?, then)
                }
                _ => (Condition::ALWAYS, statement.head),
            };
            let then = statement
                .block
                .map_or(Some(then), |block| block.split_last().map(|it| it.1))?;
            let (_, value) = then.split_first().filter(|it| it.0.is("return"))?;
            returns |= guard == Condition::ALWAYS;
            cases.push((true, guard.clone().and(self.condition(value, draft)?)));
            if cases.last()?.1 != guard {
                cases.push((false, guard));
            }
        }
        // To run off the end is an error, at which BIRD rejects the route.
        returns.then(|| Condition::first_match(cases))
    }

    fn comparison(&self, name: &str, sign: &str, right: Tokens<'a>) -> Option<Condition> {
        let key = match name {
            "net.len" => "prefix_length",
            "bgp_path.len" => "as_path_length",
            "bgp_med" => "med",
            "bgp_local_pref" => "local_pref",
            "bgp_community.len" => "community_count",
            "bgp_large_community.len" => "large_community_count",
            "bgp_ext_community.len" => "extended_community_count",
            _ => {
                return self
                    .equality(name, self.word(right)?)
                    .filter(|_| matches!(sign, "=" | "!="));
            }
        };
        let number = self.number(right)?;
        let (low, high) = match sign {
            "<" => (0, number.checked_sub(1)?),
            "<=" => (0, number),
            ">" => (number.checked_add(1)?, u32::MAX),
            ">=" => (number, u32::MAX),
            _ => (number, number),
        };
        let needs_med = key == "med" && low == 0 && !sign.starts_with('<');
        Some(Condition::between(key, low, high).and(Condition::all(needs_med.then(has_med))))
    }

    fn equality(&self, name: &str, value: &str) -> Option<Condition> {
        let is_address = value.parse::<std::net::IpAddr>().is_ok();
        Some(match (name, value) {
            ("source", "RTS_BGP") => Condition::ALWAYS,
            ("source", _) if value.starts_with("RTS_") => Condition::NEVER,
            ("net.type", "NET_IP4") => net_ip(true),
            ("net.type", "NET_IP6") => net_ip(false),
            ("net.type", "NET_VPN4") => Condition::list("family", ["vpnv4"]),
            ("net", _) => within(value, IpNet::prefix_len)?,
            ("from", _) if is_address => Condition::list("peer", [value]),
            ("bgp_next_hop", _) if is_address => Condition::list("next_hop", [value]),
            ("bgp_path.first", _) => {
                end_of_path("first_as", vec![value.parse::<u32>().ok()?.to_string()])
            }
            ("bgp_path.last", _) => {
                end_of_path("origin_as", vec![value.parse::<u32>().ok()?.to_string()])
            }
            ("bgp_origin", _) => {
                Condition::key("origin", value.strip_prefix("ORIGIN_")?.to_lowercase())
            }
            _ => return None,
        })
    }

    fn membership(
        &self,
        left: Tokens<'a>,
        right: Tokens<'a>,
        draft: &mut Draft,
    ) -> Option<Condition> {
        let is_list = |tokens| {
            self.word(tokens)
                .is_some_and(|it| it.starts_with("bgp_") && it.ends_with("community"))
        };
        if is_list(left) || is_list(right) {
            let (list, set) = if is_list(left) {
                (left, right)
            } else {
                (right, left)
            };
            let communities = self.communities(self.word(list)?, set)?;
            note_overlap(set, &communities, draft);
            return Some(Condition::any(
                communities.iter().map(|it| Condition::community(it)),
            ));
        }
        if self.word(right) == Some("bgp_path") {
            return Some(Condition::list("as_path_contains", [self.number(left)?]));
        }
        let (name, value) = (self.word(left)?, self.value(right));
        if let Some(mask) = inside(value, "[=", "=]").filter(|_| name == "bgp_path") {
            if !matches!(mask, [before, _, after] if before.is("*") && after.is("*")) {
                draft.note(value[0].line, &text(value), SETS_IN_MASKS);
            }
            return Some(Condition::key("as_path", self.path_mask(mask)?));
        }
        let Some(items) = self.items(right) else {
            return within(self.word(right)?, IpNet::max_prefix_len).filter(|_| name == "net");
        };
        let mut ranges = || {
            let all = items
                .iter()
                .map(|it| self.range(it))
                .collect::<Option<Vec<_>>>()?;
            note_overlap(right, &all, draft);
            Some(all)
        };
        match name {
            "bgp_path" => Some(Condition::list("as_path_contains", ranges()?)),
            "bgp_path.first" => Some(end_of_path("first_as", ranges()?)),
            "bgp_path.last" => Some(end_of_path("origin_as", ranges()?)),
            "net" => {
                let entries = items
                    .iter()
                    .map(|it| self.prefixes(it))
                    .collect::<Option<Vec<_>>>()?
                    .concat();
                Some(match right {
                    [name] => draft.prefix_set(name.text, entries),
                    _ => Condition::list("prefix", entries),
                })
            }
            _ => {
                let each = items.iter().map(|it| self.equality(name, self.word(it)?));
                Some(Condition::any(each.collect::<Option<Vec<_>>>()?))
            }
        }
    }

    pub(super) fn items(&self, set: Tokens<'a>) -> Option<Vec<Tokens<'a>>> {
        let mut items = cut(inside(self.value(set), "[", "]")?, ",");
        items.retain(|it| !it.is_empty());
        Some(items)
    }

    /// `7`, `100..199` or `*`, in our spelling.
    fn range(&self, tokens: Tokens<'a>) -> Option<String> {
        match cut(tokens, "..")[..] {
            [[any]] if any.is("*") => Some("*".to_owned()),
            [one] => Some(self.number(one)?.to_string()),
            [low, high] => Some(format!("{}-{}", self.number(low)?, self.number(high)?)),
            _ => None,
        }
    }

    /// One community or a set of them. Another kind than the `attribute` has is an error, at which BIRD rejects the route.
    pub(super) fn communities(&self, attribute: &str, tokens: Tokens<'a>) -> Option<Vec<String>> {
        let one = |tokens: Tokens<'a>| {
            let parts = cut(inside(self.value(tokens), "(", ")")?, ",");
            let is_extended = matches!(self.word(parts[0]), Some("rt" | "ro"));
            let part = |(at, part)| match self.word(part) {
                Some(word)
                    if is_extended && (at == 0 || word.parse::<std::net::Ipv4Addr>().is_ok()) =>
                {
                    Some(word.to_owned())
                }
                _ => self.range(part),
            };
            let parts = parts
                .into_iter()
                .enumerate()
                .map(part)
                .collect::<Option<Vec<_>>>()?;
            let fitting = match (parts.len(), is_extended) {
                (2, false) => "bgp_community",
                (3, false) => "bgp_large_community",
                (3, true) => "bgp_ext_community",
                _ => return None,
            };
            (attribute == fitting).then(|| parts.join(":"))
        };
        self.items(tokens)
            .unwrap_or(vec![tokens])
            .into_iter()
            .map(one)
            .collect()
    }

    /// A pattern of BIRD's also matches the shorter prefixes that cover it, if it has their lengths.
    fn prefixes(&self, tokens: Tokens<'a>) -> Option<Vec<String>> {
        let (first, lengths) = tokens.split_at_checked(1)?;
        let prefix = self.word(first)?.parse::<IpNet>().ok()?;
        let own = prefix.prefix_len();
        let (low, high) = match lengths {
            [] => (own, own),
            [sign] if sign.is("+") => (own, u8::MAX),
            [sign] if sign.is("-") => (0, own),
            [_, low, _, high, _] => (low.text.parse().ok()?, high.text.parse().ok()?),
            _ => return None,
        };
        let covering = |length| Some(IpNet::new(prefix.addr(), length).ok()?.trunc().to_string());
        let shorter = (low..own).filter(|it| *it <= high).filter_map(covering);
        Some(shorter.chain(prefix_entry(prefix, low, high)).collect())
    }

    fn path_mask(&self, mask: Tokens<'a>) -> Option<String> {
        // An AS_SET is one item, which each of its members matches.
        let piece = |token: &'a Token<'a>| match token.text {
            "*" => Some("((^| )[^ ]+)*".to_owned()),
            "?" => Some("((^| )[^ ]+)".to_owned()),
            "+" => Some("+".to_owned()),
            _ => {
                let asn = self.number(std::slice::from_ref(token))?;
                Some(format!("((^| )({asn}|[^ ]*[{{,]{asn}[,}}][^ ]*))"))
            }
        };
        Some(format!(
            "^{}$",
            mask.iter().map(piece).collect::<Option<String>>()?
        ))
    }
}
