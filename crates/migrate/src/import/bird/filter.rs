//! From a filter, which is a program, to a list of terms.
//!
//! Each statement becomes a term, under the conditions of all the `if`s around it. That is exact
//! unless a term changes what the condition of a later one of the same `if` looks at.

use super::expression::{Scope, Tokens, cut, has_med, inside, note_overlap};
use crate::import::condition::Condition;
use crate::import::draft::{Draft, NO_CHANGE, NO_CONDITION};
use crate::import::policy::{Action, Term, pruned};
use crate::import::tokens::{DEEPEST, enclosed, text};

const WRAPS_AROUND: &str =
    "this is imported, but below 0 BIRD wraps around to the highest values, and Stratus stops at 0";

pub(super) fn terms<'a>(body: Tokens<'a>, scope: &Scope<'a>, draft: &mut Draft) -> Vec<Term> {
    let mut terms = Filter {
        scope: &scope.clone().entering(body, &[]),
        draft,
        depth: 0,
    }
    .block(body);
    terms.push(Term::always(Action::Reject));
    terms
}

struct Filter<'f, 'a> {
    scope: &'f Scope<'a>,
    draft: &'f mut Draft,
    depth: usize,
}

impl<'a> Filter<'_, 'a> {
    fn note(&mut self, tokens: Tokens, reason: &str) {
        (self.draft).note_gap(
            tokens.first().map_or(0, |it| it.line),
            &text(tokens),
            reason,
        );
    }

    fn block(&mut self, mut tokens: Tokens<'a>) -> Vec<Term> {
        let mut terms: Vec<Term> = Vec::new();
        while !tokens.is_empty() {
            for term in self.statement(&mut tokens) {
                let joined = terms.last().and_then(|last| joined(last, &term));
                terms.truncate(terms.len() - usize::from(joined.is_some()));
                terms.push(joined.unwrap_or(term));
            }
        }
        pruned(terms)
    }

    /// Takes one from the front of `tokens`.
    fn statement(&mut self, tokens: &mut Tokens<'a>) -> Vec<Term> {
        let (all, Some(first)) = (*tokens, tokens.first()) else {
            return Vec::new();
        };
        let until = |sign| all.iter().position(|it| it.is(sign)).unwrap_or(all.len());
        if self.depth > 2 * DEEPEST {
            self.note(
                std::mem::take(tokens),
                "this is nested too deeply, so the rest of the block is left out",
            );
            return Vec::new();
        }
        self.depth += 1;
        let terms = match first.text {
            "{" => {
                let (block, rest) = enclosed(all, "{", "}");
                *tokens = rest;
                self.block(block)
            }
            "if" => {
                *tokens = all.get(until("then") + 1..).unwrap_or_default();
                self.branches(&all[..until("then")], tokens)
            }
            "case" | "for" => {
                *tokens = enclosed(&all[until("{")..], "{", "}").1;
                self.note(
                    &all[..until("{")],
                    "all of this statement is left out; write it with `if`, and import again",
                );
                Vec::new()
            }
            _ => {
                *tokens = all.get(until(";") + 1..).unwrap_or_default();
                self.simple(&all[..until(";")])
            }
        };
        self.depth -= 1;
        terms
    }

    fn branches(&mut self, head: Tokens<'a>, tokens: &mut Tokens<'a>) -> Vec<Term> {
        let (then, mut otherwise) = (self.statement(tokens), Vec::new());
        if tokens.first().is_some_and(|it| it.is("else")) {
            *tokens = &tokens[1..];
            otherwise = self.statement(tokens);
        }
        let Some(condition) = self.scope.condition(&head[1..], self.draft) else {
            self.note(head, NO_CONDITION);
            return Vec::new();
        };
        let is_final = then.last().is_some_and(Term::decides_everything);
        let under = |terms: &[Term], guard: &Condition| {
            Vec::from_iter(terms.iter().map(|it| it.clone().only_if(guard.clone())))
        };
        let is_exact =
            |terms: &Vec<Term>| !terms.iter().rev().skip(1).any(|it| it.disturbs(&condition));
        let then = under(&then, &condition);
        if is_final && is_exact(&then) {
            return [then, otherwise].concat();
        }
        let otherwise = under(&otherwise, &condition.clone().negated());
        let (in_order, reversed) = ([&then[..], &otherwise].concat(), [otherwise, then].concat());
        [in_order.clone(), reversed].into_iter().find(is_exact).unwrap_or_else(|| {
            self.note(head, "its branches change what it tests, which Stratus tests again for each of their terms; check those");
            in_order
        })
    }

    fn simple(&mut self, tokens: Tokens<'a>) -> Vec<Term> {
        let action = match tokens.first().map(|it| it.text) {
            None | Some("print" | "printn") => return Vec::new(),
            Some("accept") => Some(Action::Accept),
            Some("reject") => Some(Action::Reject),
            Some(_) if self.scope.is_absorbed(tokens) => return Vec::new(),
            Some("return") => {
                self.note(
                    tokens,
                    "the rest of this function is imported as if it did not return here",
                );
                return Vec::new();
            }
            Some(_) => None,
        };
        if let Some((body, scope)) = self.scope.call(tokens) {
            let (scope, draft) = (&scope, &mut *self.draft);
            let depth = self.depth;
            let terms = Filter {
                scope,
                draft,
                depth,
            }
            .block(body);
            if tokens[1..].iter().any(|it| it.text.starts_with("bgp_"))
                && terms.iter().any(|it| it.action.is_none())
            {
                self.note(tokens, "the function is passed an attribute as it was before its changes, and Stratus tests it as it is");
            }
            return terms;
        }
        let mut term = Term::new(Condition::ALWAYS, action);
        if action.is_none() && self.edit(tokens, &mut term).is_none() {
            self.note(tokens, NO_CHANGE);
        }
        if term
            .edits
            .values()
            .any(|it| it.as_str().is_some_and(|it| it.starts_with('-')))
        {
            self.draft.note(tokens[0].line, &text(tokens), WRAPS_AROUND);
        }
        // Arithmetic on a missing MED is an error, at which BIRD rejects the route.
        let is_arithmetic = term.edits.get("med").is_some_and(toml::Value::is_str);
        let error = is_arithmetic.then(|| Term::new(has_med().negated(), Some(Action::Reject)));
        error.into_iter().chain([term]).collect()
    }

    fn edit(&mut self, tokens: Tokens<'a>, term: &mut Term) -> Option<()> {
        let (first, rest) = tokens.split_first()?;
        if let Some((name, method)) = first.text.split_once('.') {
            return self.method(name, method, inside(rest, "(", ")").unwrap_or(rest), term);
        }
        let (_, value) = rest.split_first().filter(|it| it.0.is("="))?;
        let metric = || match value {
            [same, sign, amount @ ..]
                if same.text == first.text && (sign.is("+") || sign.is("-")) =>
            {
                Some(format!("{}{}", sign.text, self.scope.number(amount)?).into())
            }
            _ => self.scope.number(value).map(toml::Value::from),
        };
        match first.text {
            "bgp_local_pref" => term.set("local_pref", metric()?),
            "bgp_med" => term.set("med", metric()?),
            "bgp_origin" => term.set(
                "origin",
                self.scope
                    .word(value)?
                    .strip_prefix("ORIGIN_")?
                    .to_lowercase(),
            ),
            "bgp_next_hop" => term.set(
                "next_hop",
                self.scope
                    .word(value)?
                    .parse::<std::net::IpAddr>()
                    .ok()?
                    .to_string(),
            ),
            // As in `bgp_community = add(bgp_community, (1, 2))`.
            name => match cut(inside(value.get(1..)?, "(", ")")?, ",")[..] {
                [[same], argument] if same.text == name => {
                    self.method(name, value[0].text, argument, term)?
                }
                _ => return None,
            },
        }
        Some(())
    }

    fn method(
        &mut self,
        name: &str,
        method: &str,
        argument: Tokens<'a>,
        term: &mut Term,
    ) -> Option<()> {
        let communities = self.scope.communities(name, argument);
        note_overlap(
            argument,
            communities.as_deref().unwrap_or_default(),
            self.draft,
        );
        match (name, method) {
            ("bgp_path", "prepend") => {
                (self.scope.number(argument) == self.draft.asn).then(|| term.set("prepend", 1))
            }
            ("bgp_community", "empty") => {
                term.edit_communities("remove_community", vec!["*:*".into()])
            }
            ("bgp_large_community", "empty") => {
                term.edit_communities("remove_community", vec!["*:*:*".into()])
            }
            (_, "add") if self.scope.items(argument).is_none() => {
                term.edit_communities("add_community", communities?)
            }
            (_, "delete") => term.edit_communities("remove_community", communities?),
            _ => None,
        }
    }
}

/// One term that does what these two do in turn, if there is one.
fn joined(first: &Term, second: &Term) -> Option<Term> {
    let is_plain = |term: &Term| term.condition == Condition::ALWAYS;
    (is_plain(first) && is_plain(second) && first.action.is_none()).then_some(())?;
    let mut both = Term {
        action: second.action,
        ..first.clone()
    };
    for key in ["remove_community", "add_community"] {
        if let Some(items) = second.edits.get(key) {
            both.edit_communities(key, items.clone().try_into().ok()?)?;
        }
    }
    for (key, value) in second
        .edits
        .iter()
        .filter(|(key, _)| !key.ends_with("community"))
    {
        match both.edits.get(key) {
            None => both.set(key, value.clone()),
            Some(before) if key == "prepend" => {
                both.set(key, before.as_integer()? + value.as_integer()?)
            }
            Some(_) => return None,
        }
    }
    Some(both)
}
