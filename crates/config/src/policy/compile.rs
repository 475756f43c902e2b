//! From a term as it is written to one that runs.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;

use bgp::Family;

use super::community::{CommunitySet, Kind};
use super::expressions::Expressions;
use super::numbers::{Adjustment, AsSet, Range};
use super::prefix_set::{Entry, PrefixSet};
use super::sets::{self, Sets, Shared};
use super::term::{Condition, Edit, Place, Quantity, Scope, Term};
use super::written::{self, Match};
use super::{Age, Strictness, variables};
use crate::check::{Checked, require, resolve};
use crate::file::{At, Texts, Word};
use crate::{Validity, Verdict};

const SIGNS: &str = "write a number to set it, or \"+10\" or \"-10\", in quotes, to change it";

/// Compiles the terms of one file.
pub(super) struct Compiler<'a> {
    pub(super) sets: Sets<'a>,
    pub(super) expressions: Expressions,
    pub(super) strictness: Strictness,
    /// The whole file.
    text: &'a str,
    /// The value of each variable of the term in hand.
    values: BTreeMap<String, String>,
}

/// The conditions of one table, all of which must hold.
#[derive(Default)]
struct Conjunction {
    scopes: Vec<Scope>,
    conditions: Vec<Condition>,
}

impl Conjunction {
    fn into_conditions(self) -> Vec<Condition> {
        let scopes = self.scopes.into_iter().map(Condition::Scope);
        scopes.chain(self.conditions).collect()
    }
}

impl<'a> Compiler<'a> {
    pub(super) fn new(sets: Sets<'a>, text: &'a str, strictness: Strictness) -> Compiler<'a> {
        Compiler {
            sets,
            expressions: Expressions::new(strictness.age),
            strictness,
            text,
            values: BTreeMap::new(),
        }
    }

    pub(super) fn term(
        &mut self,
        written: &written::Term,
        values: BTreeMap<String, String>,
    ) -> Checked<Term> {
        self.values = values;
        let all = written.conditions.as_ref().map(|it| self.conjunction(it));
        let Conjunction { scopes, conditions } = all.transpose()?.unwrap_or_default();
        let (name, edits) = (
            written.name.as_ref().map(|it| it.as_str()),
            self.edits(&written.then)?,
        );
        Ok(Term::new(
            name,
            (scopes, conditions),
            edits,
            written.then.action,
        ))
    }

    fn fill(&self, value: &At<impl Display>) -> At<String> {
        value.with(variables::fill(&value.to_string(), &self.values))
    }

    fn list(&self, list: &At<Vec<At<impl Display>>>) -> Checked<Texts> {
        Ok(items(list)?.iter().map(|it| self.fill(it)).collect())
    }

    fn conjunction(&mut self, written: &Match) -> Checked<Conjunction> {
        let mut all = Conjunction {
            scopes: self.scopes(written)?,
            conditions: self.conditions(written)?,
        };
        for table in (written.all.as_ref().map(items).transpose()?).unwrap_or_default() {
            let mut inner = self.conjunction(table)?;
            all.scopes.append(&mut inner.scopes);
            // Only a term's own expression is looked up in the index, so others stay nested.
            let has_any = !inner.conditions.is_empty();
            (all.conditions).extend(has_any.then(|| Condition::Any(vec![inner.conditions])));
        }
        if let Some(table) = &written.not {
            match self.conjunction(table)? {
                it if it.conditions.is_empty() && it.scopes.is_empty() => {
                    return Err(
                        table.mistake("an empty `not` matches nothing", "fill it, or leave it out")
                    );
                }
                it if it.conditions.is_empty() => all.scopes.push(Scope::Not(it.scopes)),
                it => all.conditions.push(Condition::Not(it.into_conditions())),
            }
        }
        if let Some(tables) = &written.any {
            let each = items(tables)?.iter().map(|table| self.conjunction(table));
            let each = each.collect::<Checked<Vec<_>>>()?;
            if each.iter().all(|it| it.conditions.is_empty()) {
                let scopes = each.into_iter().map(|it| it.scopes);
                all.scopes.push(Scope::Any(scopes.collect()));
            } else {
                let conditions = each.into_iter().map(Conjunction::into_conditions);
                all.conditions.push(Condition::Any(conditions.collect()));
            }
        }
        Ok(all)
    }

    fn scopes(&self, written: &Match) -> Checked<Vec<Scope>> {
        let mut all = Vec::new();
        if let Some(list) = &written.family {
            all.push(Scope::Families(items(list)?.iter().copied().collect()));
        }
        if let Some(lengths) = &written.prefix_length {
            all.push(Scope::Length(self.range(lengths)?));
        }
        if let Some(list) = &written.rpki {
            let (problem, remedy) = ("no cache gives ROAs", "add `caches` under [rpki]");
            require(self.strictness.has_caches, list, problem, remedy)?;
            let has = |state| list.contains(&state);
            items(list)?;
            let states = [Validity::Valid, Validity::Invalid, Validity::NotFound];
            all.push(Scope::Validity(states.map(has)));
        }
        if let Some(list) = &written.route_type {
            let each = self.list(list)?.into_iter().map(|it| route_types(&it));
            all.push(Scope::RouteTypes(
                each.collect::<Checked<Vec<_>>>()?.concat(),
            ));
        }
        if let Some(list) = &written.rd {
            let each = self
                .list(list)?
                .into_iter()
                .map(|it| as_target(it, "route distinguisher"));
            let set = sets::communities(&each.collect::<Checked<Texts>>()?, &[Kind::Extended])?;
            all.push(Scope::Rd(Shared::new(set)));
        }
        if let Some(list) = &written.prefix {
            let set = self.prefixes(list, sets::entry)?;
            all.push(Scope::Prefixes(vec![Arc::new(set)]));
        }
        if let Some(names) = &written.prefix_set {
            let named = |name| resolve("prefix_set", &name, &self.sets.prefixes);
            let sets = self.list(&names.each())?.into_iter().map(named);
            all.push(Scope::Prefixes(sets.collect::<Checked<_>>()?));
        }
        Ok(all)
    }

    fn conditions(&mut self, written: &Match) -> Checked<Vec<Condition>> {
        let mut all = Vec::from_iter(written.origin.map(Condition::Origin));
        for (range, quantity) in [
            (&written.med, Quantity::Med),
            (&written.local_pref, Quantity::LocalPref),
            (&written.as_path_length, Quantity::PathLength),
            (&written.community_count, Quantity::Communities),
            (&written.large_community_count, Quantity::LargeCommunities),
            (
                &written.extended_community_count,
                Quantity::ExtendedCommunities,
            ),
        ] {
            let Some(range) = range else { continue };
            all.push(Condition::Number(quantity, self.range(range)?));
        }
        if let Some(list) = &written.peer {
            all.push(Condition::Peer(self.prefixes(list, sets::hosts)?));
        }
        if let Some(list) = &written.next_hop {
            all.push(Condition::NextHop(self.prefixes(list, sets::hosts)?));
        }
        for (list, place) in [
            (&written.first_as, Place::First),
            (&written.origin_as, Place::Last),
            (&written.as_path_contains, Place::Anywhere),
        ] {
            let Some(list) = list else { continue };
            all.push(Condition::As(place, self.asns(self.list(list)?)?));
        }
        for (list, kind) in [
            (&written.community, Kind::Standard),
            (&written.large_community, Kind::Large),
            (&written.extended_community, Kind::Extended),
        ] {
            let Some(list) = list else { continue };
            all.push(Condition::Community(
                self.communities(self.list(list)?, &[kind])?,
            ));
        }
        if let Some(list) = &written.route_target {
            let each = self
                .list(list)?
                .into_iter()
                .map(|it| match sets::is_name(&it) {
                    true => Ok(it),
                    false => as_target(it, "route target"),
                });
            let targets = each.collect::<Checked<_>>()?;
            all.push(Condition::Community(
                self.communities(targets, &[Kind::Extended])?,
            ));
        }
        if written.attribute.is_some() || written.attribute_longer_than.is_some() {
            let codes = written.attribute.as_ref().map(items).transpose()?;
            let longest = written.attribute_longer_than.map(usize::from);
            all.push(Condition::Attribute {
                codes: self.strictness.matchable(codes.unwrap_or_default())?,
                least_bytes: longest.map_or(0, |bytes| bytes + 1),
            });
        }
        if let Some(text) = &written.as_path {
            let text = self.fill(text);
            all.push(Condition::AsPath(self.expressions.get(&text)?));
        }
        Ok(all)
    }

    fn range(&self, word: &At<Word>) -> Checked<Range> {
        let text = self.fill(word);
        Range::bounded(&text).ok_or_else(|| {
            let remedy = "write it like 24, \"ge 25\", \"le 7\" or \"ge 8 le 24\"";
            text.mistake(format!("`{}` is not a number or a range", *text), remedy)
        })
    }

    fn prefixes(
        &self,
        list: &At<Texts>,
        read: fn(&At<String>) -> Checked<Entry>,
    ) -> Checked<PrefixSet> {
        let entries = self.list(list)?.iter().map(read).collect::<Checked<_>>()?;
        Ok(PrefixSet::new(entries))
    }

    fn asns(&self, items: Texts) -> Checked<Vec<Shared<AsSet>>> {
        named_and_own(items, "as_set", &self.sets.asns, |own| {
            Ok(AsSet::new(
                own.iter().map(sets::asns).collect::<Checked<_>>()?,
            ))
        })
    }

    fn communities(&self, items: Texts, kinds: &[Kind]) -> Checked<Vec<Shared<CommunitySet>>> {
        named_and_own(items, "community_set", &self.sets.communities, |own| {
            sets::communities(own, kinds)
        })
    }

    /// Refuses a number that begins with one of these signs. To TOML, +10 is 10.
    pub(super) fn require_quotes(&self, word: &At<Word>, signs: &[char]) -> Checked<()> {
        let is_clear = !self.text[word.span()].starts_with(signs);
        let is_saved = self.strictness.age == Age::Saved;
        require(is_clear || is_saved, word, "a sign needs quotes", SIGNS)
    }

    fn adjustment(&self, word: &At<Word>) -> Checked<Adjustment> {
        self.require_quotes(word, &['+', '-'])?;
        let text = self.fill(word);
        let problem = || format!("`{}` is not a number from 0 to {}", *text, u32::MAX);
        Adjustment::parse(&text).ok_or_else(|| text.mistake(problem(), SIGNS))
    }

    fn edits(&self, then: &At<written::Then>) -> Checked<Vec<Edit>> {
        let removed = self.strictness.removable(&then.remove_attribute)?;
        // Routers end their sessions over a bad one, so a saved text is read as if it set none.
        let next_hop = then.next_hop.filter(|&address| bgp::is_host(address));
        require(
            next_hop == then.next_hop || self.strictness.age == Age::Saved,
            then,
            "no router can forward to this `next_hop`, and some end the session that sends it",
            "use a unicast address; to drop traffic, one that your routers discard, such as 192.0.2.1",
        )?;

        let adjustment = |word: &Option<_>| word.as_ref().map(|it| self.adjustment(it)).transpose();
        let simple = [
            (!removed.is_empty()).then_some(Edit::RemoveAttributes(removed)),
            adjustment(&then.local_pref)?.map(Edit::LocalPref),
            adjustment(&then.med)?.map(Edit::Med),
            then.origin.map(Edit::Origin),
            next_hop.map(Edit::NextHop),
            (then.prepend > 0).then_some(Edit::Prepend(then.prepend)),
        ];
        let mut all: Vec<Edit> = simple.into_iter().flatten().collect();
        let unwanted = then.remove_community.iter().map(|it| self.fill(it));
        let unwanted = self.communities(unwanted.collect(), &Kind::ALL)?;
        all.extend(unwanted.into_iter().map(Edit::RemoveCommunities));
        let exact = |text: &At<String>| {
            let exact = sets::patterns(&self.fill(text), &Kind::ALL)?;
            let exact = exact[0].exact().filter(|_| exact.len() == 1);
            let remedy = "put a number for `*` or the range";
            exact.ok_or_else(|| text.mistake("a pattern cannot be added to a route", remedy))
        };
        if !then.add_community.is_empty() {
            let added = then.add_community.iter().map(exact);
            all.push(Edit::AddCommunities(added.collect::<Checked<_>>()?));
        }
        require(
            all.is_empty() || then.action != Some(Verdict::Reject),
            then,
            "this term changes a route that it rejects",
            "drop the changes, or accept the route",
        )?;
        Ok(all)
    }
}

/// `65000:1` as `rt:65000:1`. Routers write a target with that word in front, or with `target:`.
fn as_target(text: At<String>, what: &str) -> Checked<At<String>> {
    let bare = ["rt:", "target:"]
        .iter()
        .find_map(|it| text.strip_prefix(it));
    let target = text.with(format!("rt:{}", bare.unwrap_or(&text)));
    let problem = format!("`{}` is not a {what}", *text);
    let remedy = "write it like 65000:1 or 192.0.2.1:7; a part may be `*` or a range";
    require(
        sets::patterns(&target, &[Kind::Extended]).is_ok(),
        &text,
        &problem,
        remedy,
    )?;
    Ok(target)
}

/// A name is that of one family's type. A number stands for that type in every family that has it on the wire.
fn route_types(text: &At<String>) -> Checked<Vec<(Family, u8)>> {
    let of_family =
        |family: Family| (1..).map_while(move |it| Some((family, it, family.route_type_name(it)?)));
    let all = || Family::ALL.into_iter().flat_map(of_family);
    let meant = all().filter(|&(family, number, name)| {
        **text == name || text.parse() == Ok(number) && !family.is_flowspec()
    });
    let meant = Vec::from_iter(meant.map(|(family, number, _)| (family, number)));
    if meant.is_empty() {
        let names = std::collections::BTreeSet::from_iter(all().map(|it| it.2));
        let remedy = format!(
            "write its number, or one of: {}",
            Vec::from_iter(names).join(", ")
        );
        return Err(text.mistake(format!("`{}` is not a route type", **text), remedy));
    }
    Ok(meant)
}

fn items<T>(list: &At<Vec<T>>) -> Checked<&[T]> {
    let problem = "an empty list matches nothing";
    require(!list.is_empty(), list, problem, "fill it, or leave it out")?;
    Ok(list)
}

/// The sets that a list names, and one made of its other items.
fn named_and_own<T: serde::Serialize>(
    items: Texts,
    kind: &str,
    known: &BTreeMap<&str, Shared<T>>,
    own: impl FnOnce(&[At<String>]) -> Checked<T>,
) -> Checked<Vec<Shared<T>>> {
    let (names, others): (Texts, Texts) = items.into_iter().partition(|it| sets::is_name(it));
    let own = (!others.is_empty()).then(|| own(&others).map(Shared::new));
    let named = names.iter().map(|name| resolve(kind, name, known));
    own.into_iter().chain(named).collect()
}
