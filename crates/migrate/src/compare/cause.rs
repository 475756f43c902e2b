//! Why the two differ on a prefix, from what Stratus says of each path that it was sent.

use serde::{Deserialize, Serialize};

use super::{Difference, Route, route::NLRI_FIELDS};

/// One path to a prefix, as `stratus explain` has it.
#[derive(Deserialize)]
pub struct Candidate {
    /// The step at which it lost, or why it was refused. The best path has none.
    lost_at: Option<String>,
    /// One that was refused has none.
    igp_cost: Option<u32>,
    /// Whether the client is sent it.
    fate: Option<Fate>,
    route: Route,
}

#[derive(Deserialize)]
struct Fate {
    cause: String,
}

/// One difference, explained.
#[derive(Debug, Serialize)]
pub struct Finding {
    /// The prefix.
    pub prefix: String,
    /// What it has in common with others, and what to do about it.
    pub cause: String,
    /// What is the case for this one.
    pub detail: String,
}

impl Difference {
    /// Whether the client's RT-constrain keeps this prefix from it at both reflectors. Our own session has none.
    pub fn is_unasked(&self, candidates: &[Candidate]) -> bool {
        let is_unasked = |it: &&Candidate| {
            it.fate
                .as_ref()
                .is_some_and(|it| it.cause == "not-asked-for")
        };
        let unasked = Vec::from_iter(candidates.iter().filter(is_unasked));
        let is_unwanted = |target| {
            unasked
                .iter()
                .any(|it| it.route.targets().any(|it| it == target))
        };
        self.changed.is_empty()
            && self.only_ours.is_empty()
            && !unasked.is_empty()
            && self
                .only_theirs
                .iter()
                .flat_map(Route::targets)
                .all(is_unwanted)
    }

    /// `candidates` are all the paths to its prefix that peers have sent to Stratus.
    pub fn explain(&self, candidates: &[Candidate]) -> Vec<Finding> {
        let changed = self.changed.iter().map(|(ours, theirs)| {
            let (names, phrases): (Vec<_>, Vec<_>) = ours.differences(theirs).into_iter().unzip();
            let cause = format!(
                "A path differs in {}: compare the policies",
                names.join(" and ")
            );
            (
                cause,
                format!("both have {ours}, but {}", phrases.join(", and ")),
            )
        });
        let missing = self
            .only_theirs
            .iter()
            .map(|it| self.why_missing(it, candidates));
        // Beside a path that only they send, ours is the other half of the same difference.
        let extra =
            (self.only_ours.iter()).filter(|_| self.is_from_dump || self.only_theirs.is_empty());
        let extra = extra.map(|ours| {
            let cause = "Only Stratus has a path: the other's policy refuses it, its next hop is unreachable there, or its peer sends it only here";
            (cause.to_owned(), format!("only Stratus has {ours}"))
        });
        let finding = |(cause, detail)| Finding {
            prefix: self.key.to_string(),
            cause,
            detail,
        };
        changed.chain(missing).chain(extra).map(finding).collect()
    }

    fn why_missing(&self, theirs: &Route, candidates: &[Candidate]) -> (String, String) {
        let kin = candidates
            .iter()
            .filter_map(|it| Some((it.route.kinship(theirs)?, it)));
        let found = kin.max_by_key(|(kinship, _)| *kinship).map(|(_, it)| it);
        let (cause, mut detail) = match found.map(|it| (&it.lost_at, it.igp_cost)) {
            None => (
                "Stratus was never sent the other's path: its peer has no session here, or the other reflector originates it".to_owned(),
                "Stratus was never sent it".to_owned(),
            ),
            Some((Some(why), None)) => (format!("The other's path is not a candidate here: {why}"), format!("here it is no candidate: {why}")),
            Some((Some(step), Some(_))) => (
                format!("The other's path loses here, by {step}: {}", remedy(step)),
                format!("here it loses by {step}"),
            ),
            Some((None, _)) => (
                "The other's path is the best here too, but is not sent: compare the export policies and the roles".to_owned(),
                "Stratus has chosen it too, but does not send it".to_owned(),
            ),
        };
        if let Some(accepted) = found.filter(|it| it.igp_cost.is_some()) {
            detail.extend(
                accepted
                    .route
                    .differences(theirs)
                    .iter()
                    // `explain` does not give those.
                    .filter(|it| it.0 != NLRI_FIELDS)
                    .map(|it| format!(", and {}", it.1)),
            );
        }
        if let Some(ours) = self.only_ours.first().filter(|_| !self.is_from_dump) {
            detail += &format!("; Stratus sends {ours}");
        }
        (cause, format!("the other has {theirs}; {detail}"))
    }
}

fn remedy(step: &str) -> &'static str {
    match step {
        _ if step.contains("IGP") => "give Stratus the other's IGP costs in [igp]",
        _ if step.contains("MED") => "the other may compare MEDs in another way",
        _ if ["router id", "CLUSTER_LIST", "peer address"]
            .iter()
            .any(|it| step.contains(it)) =>
        {
            "the other knows IGP costs that [igp] lacks, or prefers the oldest path"
        }
        _ => {
            "compare the import policies, and see whether the other has both paths and a weight for one"
        }
    }
}
