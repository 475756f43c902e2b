//! Policies on their way into a file.

use toml::{Table, Value};

use super::condition::Condition;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Action {
    Accept,
    Reject,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Term {
    pub(super) name: Option<String>,
    pub(super) condition: Condition,
    /// The keys of `then`, but for the action.
    pub(super) edits: Table,
    pub(super) action: Option<Action>,
}

impl Term {
    pub(super) fn new(condition: Condition, action: Option<Action>) -> Term {
        Term {
            name: None,
            condition,
            edits: Table::new(),
            action,
        }
    }

    pub(super) fn always(action: Action) -> Term {
        Term::new(Condition::ALWAYS, Some(action))
    }

    pub(super) fn only_if(self, guard: Condition) -> Term {
        Term {
            condition: guard.and(self.condition),
            ..self
        }
    }

    pub(super) fn set(&mut self, key: &str, value: impl Into<Value>) {
        self.edits.insert(key.to_owned(), value.into());
    }

    /// Adds to `add_community` or `remove_community`, as if the term made its changes in this order.
    /// Fails if it cannot, since Stratus removes first.
    pub(super) fn edit_communities(&mut self, key: &str, items: Vec<String>) -> Option<()> {
        let added = self.edits.get("add_community").and_then(Value::as_array);
        let added = Vec::from_iter(added.into_iter().flatten().filter_map(Value::as_str));
        let undoes = |item: &String| added.iter().any(|it| may_match(item, it));
        (key == "add_community" || !items.iter().any(undoes)).then_some(())?;
        let list = self.edits.entry(key).or_insert(Value::Array(Vec::new()));
        list.as_array_mut()?
            .extend(items.into_iter().map(Value::from));
        Some(())
    }

    pub(super) fn decides_everything(&self) -> bool {
        self.action.is_some() && self.condition == Condition::ALWAYS
    }

    /// Whether a route that has passed this term may fare differently under `condition` than before.
    pub(super) fn disturbs(&self, condition: &Condition) -> bool {
        let has = |key: &str| self.edits.contains_key(key);
        let is_changed = |key: &str| match key {
            _ if key.contains("community") => has("add_community") || has("remove_community"),
            _ if key.starts_with("as_path") || key.ends_with("_as") => has("prepend"),
            "attribute" => has("med"),
            _ => has(key),
        };
        self.action.is_none() && condition.reads(&is_changed)
    }
}

fn may_match(pattern: &str, community: &str) -> bool {
    let fits = |(ours, theirs): (&str, &str)| ours == theirs || ours.contains(['*', '-']);
    let is_named = !pattern.contains(':') || !community.contains(':');
    is_named
        || pattern.matches(':').count() == community.matches(':').count()
            && pattern.split(':').zip(community.split(':')).all(fits)
}

/// Without the terms that do nothing, or that no route reaches.
pub(super) fn pruned(mut terms: Vec<Term>) -> Vec<Term> {
    terms.retain(|it| {
        it.condition != Condition::NEVER && (it.action.is_some() || !it.edits.is_empty())
    });
    if let Some(last) = terms.iter().position(Term::decides_everything) {
        terms.truncate(last + 1);
    }
    let rejecting = terms
        .iter_mut()
        .filter(|it| it.action == Some(Action::Reject));
    rejecting.for_each(|it| it.edits.clear());
    terms
}

/// How often a list of AS numbers has ours, if it has no other.
pub(super) fn prepends<'a>(
    asns: impl IntoIterator<Item = &'a str>,
    ours: Option<u32>,
) -> Option<u8> {
    let count = |count: u8, asn: &str| count.checked_add(1).filter(|_| asn.parse().ok() == ours);
    asns.into_iter().try_fold(0, count)
}
