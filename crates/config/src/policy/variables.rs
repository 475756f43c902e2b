//! `${NAME}` in a term, which lets peers with different numbers and lists share one policy.

use std::collections::{BTreeMap, BTreeSet};

use super::written::{Match, Term};
use crate::check::{Checked, require};
use crate::file::{self, At, Word};

const LONGEST_VALUE: usize = 256;
const PEER_AS: &str = "peer_as";

/// The values of one peer's variables.
pub(crate) struct Vars<'a> {
    written: &'a BTreeMap<String, At<Word>>,
    peer: &'a file::Peer,
}

impl<'a> Vars<'a> {
    pub(crate) fn new(group: &'a file::Group, peer: &'a file::Peer) -> Vars<'a> {
        Vars {
            written: &group.vars,
            peer,
        }
    }

    pub(super) fn written(&self, name: &str) -> Option<&At<Word>> {
        self.written.get(name)
    }

    pub(super) fn get(&self, name: &str, policy: &str) -> Checked<String> {
        let (value, key) = match name {
            PEER_AS => (
                self.peer.asn.as_ref().map(|it| it.to_string()),
                "asn".into(),
            ),
            _ => (
                self.written(name).map(|it| it.to_string()),
                format!("vars.{name}"),
            ),
        };
        let address = &self.peer.address;
        let value = value.ok_or_else(|| {
            let problem = format!("policy {policy} uses ${{{name}}}, which has no value");
            address.mistake(problem, format!("give the peer `{key}`"))
        })?;
        let problem = format!("`{key}` is longer than {LONGEST_VALUE} bytes");
        let remedy = "put long lists in a named set, and give its name";
        require(value.len() <= LONGEST_VALUE, address, &problem, remedy)?;
        Ok(value)
    }
}

/// The names of a term's variables. What `is_a_set` by its very spelling has none.
pub(super) fn of(term: &Term, is_a_set: &dyn Fn(&str) -> bool) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    let mut see = |text: &str| {
        if text.contains("${") && !is_a_set(text) {
            names.extend(names_in(text).map(str::to_owned));
        }
    };
    let then = &term.then;
    (then.local_pref.iter().chain(&then.med)).for_each(|it| see(&it.to_string()));
    (then.add_community.iter().chain(&then.remove_community)).for_each(|it| see(it));
    term.conditions.iter().for_each(|it| visit(it, &mut see));
    names
}

/// Shows `see` every text that may have a variable.
fn visit(table: &Match, see: &mut dyn FnMut(&str)) {
    #[rustfmt::skip]
    let Match {
        prefix, rd, route_target, community, large_community, extended_community, next_hop, peer,
        prefix_length, community_count, large_community_count, extended_community_count,
        as_path_length, med, local_pref, route_type, as_path_contains, first_as, origin_as,
        prefix_set, as_path, not, any, all,
        family: _, origin: _, rpki: _, attribute: _, attribute_longer_than: _,
    } = table;
    let sets = &prefix_set.as_ref().map(|it| it.each());
    #[rustfmt::skip]
    let (texts, words, numbers) = (
        [prefix, rd, route_target, community, large_community, extended_community, next_hop, peer, sets],
        [route_type, as_path_contains, first_as, origin_as],
        [prefix_length, community_count, large_community_count, extended_community_count, as_path_length, med, local_pref],
    );
    let texts = texts.into_iter().flatten().flat_map(|it| it.iter());
    texts.chain(as_path).for_each(|it| see(it));
    let words = words.into_iter().flatten().flat_map(|it| it.iter());
    (words.chain(numbers.into_iter().flatten())).for_each(|it| see(&it.to_string()));
    not.iter().for_each(|it| visit(it, see));
    (any.iter().chain(all).flat_map(|it| it.iter())).for_each(|it| visit(it, see));
}

/// A name begins with a letter, so `${2}` stays part of an AS-path expression.
fn names_in(text: &str) -> impl Iterator<Item = &str> {
    let is_name = |name: &&str| {
        name.starts_with(char::is_alphabetic)
            && name
                .chars()
                .all(|c| c.is_alphanumeric() || "_-".contains(c))
    };
    let names = (text.split("${").skip(1)).filter_map(|rest| Some(rest.split_once('}')?.0));
    names.filter(is_name)
}

/// What the `values` hold is not searched for more variables.
pub(super) fn fill(text: &str, values: &BTreeMap<String, String>) -> String {
    let mut pieces = text.split("${");
    let mut filled = pieces.next().unwrap_or_default().to_owned();
    for piece in pieces {
        let known = |(name, rest)| Some([values.get(name)?.as_str(), rest]);
        filled.extend((piece.split_once('}').and_then(known)).unwrap_or(["${", piece]));
    }
    filled
}
