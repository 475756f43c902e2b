//! The time and the memory that a term takes.

use std::sync::Arc;

use super::community::Community;
use super::term::{Condition, Edit, Scope, Term};

/// The counts in front of whatever an `Arc` holds.
const ARC_BYTES: usize = 16;

impl Term {
    fn sum_of_conditions(&self, of: impl Fn(&Condition) -> usize) -> usize {
        let mut sum = 0;
        Condition::visit(&self.conditions, &mut |it| sum += of(it));
        sum
    }

    fn sum_of_scopes(&self, of: impl Fn(&Scope) -> usize) -> usize {
        let mut sum = 0;
        for scopes in [&self.scopes, &self.inner_scopes] {
            Scope::visit(scopes, &mut |it| sum += of(it));
        }
        sum
    }

    /// How often it goes through a route's attributes, at worst.
    pub(super) fn readings(&self) -> usize {
        self.sum_of_conditions(|condition| match condition {
            Condition::Community(sets) => sets.iter().map(|it| it.set.steps().div_ceil(4)).sum(),
            Condition::As(_, sets) => sets.len(),
            // The path's text is three times as long.
            Condition::AsPath(expression) => 4 * expression.automaton().cost_of_character(),
            Condition::Attribute { .. } => 1,
            _ => 0,
        })
    }

    /// For how many plain terms it counts, apart from its readings. A plain one has a few lookups.
    pub(super) fn weight(&self) -> usize {
        let lookups = self.sum_of_scopes(|scope| match scope {
            Scope::Prefixes(sets) => sets.len(),
            Scope::Rd(it) => it.set.steps().div_ceil(4),
            _ => 1,
        });
        (lookups + self.sum_of_conditions(|_| 1)).div_ceil(4).max(1)
    }

    /// The steps for each character of a path: of its own expression, and of those under `not`, `any` or `all`.
    pub(super) fn expression_steps(&self) -> (usize, usize) {
        let own = (self.expression()).map_or(0, |it| it.automaton().cost_of_character());
        let all = self.sum_of_conditions(|condition| match condition {
            Condition::AsPath(expression) => expression.automaton().cost_of_character(),
            _ => 0,
        });
        (own, all - own)
    }

    /// Without its expressions and its named sets, which others may share.
    pub(super) fn bytes(&self) -> usize {
        // The set of an inner scope is held twice.
        let holders = 1 + usize::from(!self.inner_scopes.is_empty());
        let of_scopes = self.sum_of_scopes(|scope| {
            size_of::<Scope>()
                + match scope {
                    Scope::Prefixes(sets) => (sets.iter())
                        .map(|it| unless_shared(it, holders, it.bytes()))
                        .sum(),
                    Scope::Rd(it) => it.set.bytes(),
                    Scope::RouteTypes(types) => size_of_val(&types[..]),
                    _ => 0,
                }
        });
        let of_conditions = self.sum_of_conditions(|condition| {
            size_of::<Condition>()
                + match condition {
                    Condition::Peer(set) | Condition::NextHop(set) => set.bytes(),
                    Condition::Community(sets) => (sets.iter())
                        .map(|it| unless_shared(&it.set, 1, it.set.bytes()))
                        .sum(),
                    Condition::As(_, sets) => (sets.iter())
                        .map(|it| unless_shared(&it.set, 1, it.set.bytes()))
                        .sum(),
                    Condition::Attribute { codes, .. } => codes.capacity(),
                    _ => 0,
                }
        });
        let of_edit = |edit: &Edit| {
            size_of::<Edit>()
                + match edit {
                    Edit::AddCommunities(all) => all.capacity() * size_of::<Community>(),
                    Edit::RemoveCommunities(it) => unless_shared(&it.set, 1, it.set.bytes()),
                    _ => 0,
                }
        };
        ARC_BYTES
            + size_of::<Term>()
            + self.name.as_deref().map_or(0, str::len)
            + of_scopes
            + of_conditions
            + self.edits.iter().map(of_edit).sum::<usize>()
    }
}

fn unless_shared<T>(set: &Arc<T>, own_holders: usize, bytes: usize) -> usize {
    let is_own = Arc::strong_count(set) <= own_holders;
    ARC_BYTES + if is_own { ARC_BYTES + bytes } else { 0 }
}
