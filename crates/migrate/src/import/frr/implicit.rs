//! What FRR does to routes before and after a route map, without being told to.

use crate::import::condition::Condition;
use crate::import::draft::{Draft, Neighbor};
use crate::import::policy::{Action, Term};

const LAST_PRIVATE_AS: &str = "FRR counts AS 65535 as private, and Stratus only those of RFC 6996";

/// FRR keeps what an eBGP peer blackholes inside the AS (RFC 7999), and gives LOCAL_PREF 0 to what
/// it is shutting down (RFC 8326). Our terms for that must come before those that accept.
pub(super) fn heed_well_known(neighbor: &Neighbor, chain: &mut Vec<String>, draft: &mut Draft) {
    if !draft
        .terms(chain)
        .any(|it| it.action == Some(Action::Accept))
    {
        return;
    }
    let interferes = |term: &Term| {
        let names = |list: &toml::Value| {
            let is_well_known = |it: &str| {
                !it.contains(':') || matches!(it.rsplit_once(':'), Some(("65535" | "*", _)))
            };
            (list.as_array().into_iter().flatten()).any(|it| it.as_str().is_some_and(is_well_known))
        };
        let can_tell = |key: &str, value: &toml::Value| match key {
            "community" | "add_community" | "remove_community" => names(value),
            _ => matches!(key, "local_pref" | "community_count"),
        };
        term.edits.iter().any(|(key, value)| can_tell(key, value))
            || term.condition.tests(&can_tell)
    };
    if draft.terms(chain).any(interferes) {
        draft.note_peer(neighbor, "FRR acts on BLACKHOLE and GRACEFUL_SHUTDOWN after its route map, and the policy frr-defaults does so before; check that the map does not undo that");
    }
    let term = |community, key, value: toml::Value| {
        let mut term = Term::new(Condition::community(community), None);
        term.set(key, value);
        term
    };
    let terms = vec![
        term("blackhole", "add_community", vec!["no-export"].into()),
        term("graceful-shutdown", "local_pref", 0.into()),
    ];
    chain.insert(0, draft.policy("frr-defaults", terms));
}

/// Towards eBGP, FRR removes the MED and private AS numbers before the route map, and Stratus afterwards.
pub(super) fn note_removals(neighbor: &Neighbor, chain: &[String], draft: &mut Draft) {
    let tests = |term: &Term, key: &str| term.condition.reads(&|it| it == key);
    let reads_med =
        |it: &Term| tests(it, "med") || it.edits.get("med").is_some_and(toml::Value::is_str);
    if draft.terms(chain).any(reads_med) {
        draft.note_peer(neighbor, "its outbound map tests or adds to the MED, which FRR has removed by then, and Stratus has not; check it");
    }
    let uses_path = |it: &Term| tests(it, "as_path") || it.edits.contains_key("prepend");
    if !neighbor.settings.contains_key("remove_private_as") {
        return;
    }
    draft.note_peer(neighbor, LAST_PRIVATE_AS);
    if draft.terms(chain).any(uses_path) {
        draft.note_peer(neighbor, "its outbound filter tests or changes the AS path, from which Stratus removes private numbers only afterwards; check it");
    }
}

/// The terms of a route map that changes only the routes that are `editable`. Its first use is at `line`.
pub(super) fn sparing(
    terms: Vec<Term>,
    editable: &Condition,
    (name, line): (&str, usize),
    draft: &mut Draft,
) -> Vec<Term> {
    if *editable == Condition::ALWAYS {
        return terms;
    }
    let is_seen = |(at, term): (usize, &Term)| {
        terms[at + 1..]
            .iter()
            .any(|it| term.disturbs(&it.condition))
    };
    if terms
        .iter()
        .enumerate()
        .filter(|it| it.1.action.is_none())
        .any(is_seen)
    {
        draft.note_gap(line, name, "its later entries test what earlier ones change, and Stratus makes no such change to the routes that it reflects");
    }
    let split = |term: Term| match term.edits.is_empty() {
        true => vec![term],
        false => {
            let plain = Term {
                edits: Default::default(),
                ..term.clone()
            };
            vec![term.only_if(editable.clone()), plain]
        }
    };
    terms.into_iter().flat_map(split).collect()
}
