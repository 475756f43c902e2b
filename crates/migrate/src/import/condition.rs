//! Conditions on a route, kept as simple as they can be, and written as a term's `match`.

use toml::{Table, Value};

/// The keys whose lists hold if any item does, so that two of them can be joined.
const LISTS: [&str; 11] = [
    "prefix",
    "prefix_set",
    "community",
    "large_community",
    "extended_community",
    "as_path_contains",
    "first_as",
    "origin_as",
    "next_hop",
    "peer",
    "family",
];

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Condition {
    Key(&'static str, Value),
    Not(Box<Condition>),
    All(Vec<Condition>),
    Any(Vec<Condition>),
}

impl Condition {
    pub(super) const ALWAYS: Condition = Condition::All(Vec::new());
    pub(super) const NEVER: Condition = Condition::Any(Vec::new());

    pub(super) fn key(key: &'static str, value: impl Into<Value>) -> Condition {
        Condition::Key(key, value.into())
    }

    pub(super) fn list<T: Into<Value>>(
        key: &'static str,
        items: impl IntoIterator<Item = T>,
    ) -> Condition {
        let items: Vec<Value> = items.into_iter().map(Into::into).collect();
        match items.is_empty() {
            true => Condition::NEVER,
            false => Condition::key(key, items),
        }
    }

    /// Of whichever kind its spelling says.
    pub(super) fn community(text: &str) -> Condition {
        let key = match text.matches(':').count() {
            2 if text.starts_with('r') => "extended_community",
            2 => "large_community",
            _ => "community",
        };
        Condition::list(key, [text])
    }

    /// A number from `low` to `high`.
    pub(super) fn between(key: &'static str, low: u32, high: u32) -> Condition {
        match (low, high) {
            _ if low > high => Condition::NEVER,
            _ if low == high => Condition::key(key, low),
            (_, u32::MAX) => Condition::key(key, format!("ge {low}")),
            (0, _) => Condition::key(key, format!("le {high}")),
            _ => Condition::key(key, format!("ge {low} le {high}")),
        }
    }

    pub(super) fn all(parts: impl IntoIterator<Item = Condition>) -> Condition {
        let mut all = Vec::new();
        for part in parts {
            match part {
                Condition::All(inner) => all.extend(inner),
                part if part == Condition::NEVER => return part,
                part => all.push(part),
            }
        }
        all.pop_if_single().unwrap_or(Condition::All(all))
    }

    pub(super) fn any(parts: impl IntoIterator<Item = Condition>) -> Condition {
        let mut any = Vec::new();
        for part in parts {
            match part {
                Condition::Any(inner) => inner.into_iter().for_each(|it| it.join(&mut any)),
                part if part == Condition::ALWAYS => return part,
                part => part.join(&mut any),
            }
        }
        any.pop_if_single().unwrap_or(Condition::Any(any))
    }

    fn join(self, alternatives: &mut Vec<Condition>) {
        for other in alternatives.iter_mut() {
            if let (
                Condition::Key(key, Value::Array(items)),
                Condition::Key(ours, Value::Array(more)),
            ) = (other, &self)
                && key == ours
                && LISTS.contains(key)
            {
                return items.extend(more.iter().cloned());
            }
        }
        alternatives.push(self);
    }

    pub(super) fn and(self, other: Condition) -> Condition {
        Condition::all([self, other])
    }

    pub(super) fn negated(self) -> Condition {
        match self {
            Condition::Not(inner) => *inner,
            it if it == Condition::ALWAYS => Condition::NEVER,
            it if it == Condition::NEVER => Condition::ALWAYS,
            it => Condition::Not(Box::new(it)),
        }
    }

    /// A list in which the first entry that matches permits or denies, and the end denies.
    pub(super) fn first_match(entries: impl IntoIterator<Item = (bool, Condition)>) -> Condition {
        let (mut permitted, mut denied) = (Vec::new(), Condition::NEVER);
        for (permits, entry) in entries {
            match permits {
                true => permitted.push(entry.and(denied.clone().negated())),
                false => denied = Condition::any([denied, entry]),
            }
        }
        Condition::any(permitted)
    }

    /// Whether it holds for the routes of a family, if that alone decides.
    pub(super) fn in_family(&self, family: &str) -> Option<bool> {
        let unless = |decisive: bool, parts: &[Condition]| {
            let each = Vec::from_iter(parts.iter().map(|it| it.in_family(family)));
            match each.contains(&Some(decisive)) {
                true => Some(decisive),
                false => (!each.contains(&None)).then_some(!decisive),
            }
        };
        match self {
            Condition::Key("family", list) => Some(list.as_array()?.contains(&family.into())),
            Condition::Key(..) => None,
            Condition::Not(inner) => inner.in_family(family).map(|it| !it),
            Condition::All(parts) => unless(false, parts),
            Condition::Any(parts) => unless(true, parts),
        }
    }

    pub(super) fn depth(&self) -> usize {
        1 + match self {
            Condition::Key(..) => 0,
            Condition::Not(inner) => inner.depth(),
            Condition::All(parts) | Condition::Any(parts) => {
                parts.iter().map(Self::depth).max().unwrap_or(0)
            }
        }
    }

    /// Whether it has a key that `is_it`.
    pub(super) fn reads(&self, is_it: &impl Fn(&str) -> bool) -> bool {
        self.tests(&|key, _| is_it(key))
    }

    /// The same, by its key and its value.
    pub(super) fn tests(&self, is_it: &impl Fn(&str, &Value) -> bool) -> bool {
        match self {
            Condition::Key(key, value) => is_it(key, value),
            Condition::Not(inner) => inner.tests(is_it),
            Condition::All(parts) | Condition::Any(parts) => parts.iter().any(|it| it.tests(is_it)),
        }
    }

    pub(super) fn to_table(&self) -> Table {
        let one = |key: &str, value| Table::from_iter([(key.to_owned(), value)]);
        match self {
            Condition::Key(key, value) => one(key, value.clone()),
            Condition::Not(inner) => one("not", inner.to_table().into()),
            Condition::Any(parts) => one(
                "any",
                Vec::from_iter(parts.iter().map(Self::to_table)).into(),
            ),
            Condition::All(parts) => {
                let (mut table, mut more) = (Table::new(), Vec::new());
                for part in parts.iter().map(Self::to_table) {
                    match part.keys().any(|key| table.contains_key(key)) {
                        true => more.push(part),
                        false => table.extend(part),
                    }
                }
                table.extend((!more.is_empty()).then(|| ("all".to_owned(), more.into())));
                table
            }
        }
    }
}

trait Single {
    fn pop_if_single(&mut self) -> Option<Condition>;
}

impl Single for Vec<Condition> {
    fn pop_if_single(&mut self) -> Option<Condition> {
        (self.len() == 1).then(|| self.remove(0))
    }
}

/// An entry of a prefix set: those inside `prefix` with these lengths. None if there are none.
pub(super) fn prefix_entry(prefix: ipnet::IpNet, shortest: u8, longest: u8) -> Option<String> {
    let (prefix, own) = (prefix.trunc(), prefix.prefix_len());
    let (shortest, longest) = (shortest.max(own), longest.min(prefix.max_prefix_len()));
    (shortest <= longest).then(|| match (shortest == own, longest == own) {
        (_, true) => prefix.to_string(),
        (true, false) => format!("{prefix} le {longest}"),
        (false, false) => format!("{prefix} ge {shortest} le {longest}"),
    })
}

/// Our spelling of a community that is written as a number or a well-known name.
pub(super) fn community(text: &str) -> Option<String> {
    let name = match text {
        "no-export"
        | "no-advertise"
        | "no-export-subconfed"
        | "graceful-shutdown"
        | "blackhole" => text,
        "local-AS" => "no-export-subconfed",
        _ => {
            let parts = text.split(':').map(|it| it.parse::<u32>().ok());
            let parts = parts.collect::<Option<Vec<_>>>()?;
            let is_standard = parts.len() == 2 && parts.iter().all(|&it| it <= 0xffff);
            (is_standard || parts.len() == 3).then_some(text)?
        }
    };
    Some(name.to_owned())
}

/// The same for a regular expression, if each of its parts is a number or stands for any.
pub(super) fn community_pattern(expression: &str) -> Option<String> {
    let inner = expression
        .trim_start_matches(['^', '_'])
        .trim_end_matches(['$', '_']);
    let is_wild = |part| matches!(part, "*" | ".*" | ".+" | "[0-9]+" | "[0-9]*");
    let parts = Vec::from_iter(
        inner
            .split(':')
            .map(|it| if is_wild(it) { "*" } else { it }),
    );
    // Without an anchor, a number would also match the end or the beginning of a longer one.
    let is_open = |part: &str, is_anchored: bool| part != "*" && !is_anchored;
    let is_loose = is_open(parts[0], expression.starts_with(['^', '_']))
        || is_open(parts[parts.len() - 1], expression.ends_with(['$', '_']));
    let pattern = parts.join(":");
    community(&pattern.replace('*', "0"))
        .filter(|_| !is_loose)
        .map(|_| pattern)
}
