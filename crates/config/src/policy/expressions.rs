//! The AS-path expressions of one file. Each is checked and compiled once, however many terms have it.

use std::collections::{BTreeMap, btree_map};

use super::Age;
use super::as_path::Expression;
use super::as_ranges::{self, Unclear};
use crate::check::{Checked, require};
use crate::error::Mistake;
use crate::file::At;

/// So many expressions of a configuration may try for a large table.
const SPARE_TABLES: usize = 16;

pub(super) const TOO_MANY_CASES: [&str; 2] = [
    "this AS-path expression, alone or with those before it, has too many cases to be matched in \
     bounded time",
    "give each alternative a term of its own, or count fewer repeats with `{}`",
];

pub(super) struct Expressions {
    age: Age,
    pub(super) bytes: usize,
    spare_tables: usize,
    known: BTreeMap<String, Expression>,
}

impl Expressions {
    pub(super) fn new(age: Age) -> Expressions {
        Expressions {
            age,
            bytes: 0,
            spare_tables: SPARE_TABLES,
            known: BTreeMap::new(),
        }
    }

    pub(super) fn get(&mut self, text: &At<String>) -> Checked<Expression> {
        let expanded = match (as_ranges::expand(text), self.age) {
            (Ok(expanded), _) => expanded,
            (Err(_), Age::Saved) => text.as_str().into(),
            (Err(unclear), Age::New) => return Err(unclear_expression(text, unclear)),
        };
        require(
            self.age == Age::Saved || !Expression::is_outsized(&expanded),
            text,
            "this AS-path expression cannot be compiled in bounded time",
            "count fewer repeats with `{}`, and leave the flag `u` out",
        )?;
        let expression = match self.known.entry(text.to_string()) {
            btree_map::Entry::Occupied(known) => known.into_mut(),
            btree_map::Entry::Vacant(place) => {
                let new = Expression::with_spares(&expanded, &mut self.spare_tables);
                let new = new.or_else(|why| match self.age {
                    // It was accepted before ranges were read.
                    Age::Saved => Expression::with_spares(text, &mut self.spare_tables),
                    Age::New => Err(why),
                });
                let new = new.map_err(|why| {
                    let remedy =
                        "write a regular expression such as \"^64500_\" or \"_6450[0-9]$\"";
                    text.mistake(format!("this AS-path expression is wrong: {why}"), remedy)
                })?;
                self.bytes += new.bytes() + text.len();
                place.insert(new)
            }
        };
        require(
            self.age == Age::Saved || !expression.is_ambiguous(),
            text,
            "routers read the `?` after a repeat in this AS-path expression differently",
            "leave the `?` out, or put the repeat in parentheses to make it optional",
        )?;
        require(
            self.age == Age::Saved || expression.can_match(),
            text,
            "no AS path can match this, as a path has only digits, spaces, commas and braces",
            "write plain AS numbers, as in \"_174_\" or \"_64512-65534_\"",
        )?;
        let is_bounded = expression.automaton().is_bounded() || self.age == Age::Saved;
        require(is_bounded, text, TOO_MANY_CASES[0], TOO_MANY_CASES[1])?;
        Ok(expression.clone())
    }
}

fn unclear_expression(text: &At<String>, unclear: Unclear) -> Mistake {
    match unclear {
        Unclear::Bounds => text.mistake(
            "this AS-path expression has a range that holds no AS numbers",
            "write it like 64512-65534, with the lower number first and none over 4294967295",
        ),
        Unclear::Dialect => text.mistake(
            "this AS-path expression matches other paths on Junos than on FRR and IOS",
            "mark the edges of numbers with `_`: \"_174_\" is anywhere in the path, \"^174_\" first \
             and \"_174$\" last; a range such as 64512-65534 may stand for the number",
        ),
    }
}
