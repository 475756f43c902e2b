//! What a scenario may demand of every phase, beyond the promises.

use serde::Deserialize;

use crate::report::{Report, Violation};

#[derive(Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Limits {
    depositions: Option<f64>,
    sessions_moved_percent: Option<f64>,
    pub(crate) policies_per_node: Option<f64>,
    silence_s: Option<f64>,
    /// The longest delay of an UPDATE, which in an outage counts from its end.
    delay_s: Option<f64>,
    p99_ms: Option<f64>,
    behind_p99_ms: Option<f64>,
    settled_s: Option<f64>,
    /// In a join, the last client's time over the median one's.
    last_over_median: Option<f64>,
}

impl Limits {
    pub(crate) fn check(&self, report: &Report) -> Vec<Violation> {
        let mut violations = Vec::new();
        for phase in &report.phases {
            let spread = (phase.median_client_s).map_or(1.0, |median| phase.converged_s / median);
            let delay_ms = (phase.propagation.as_ref())
                .map_or(0.0, |it| it.max_after_outage_ms.unwrap_or(it.max_ms));
            let p99_ms = phase.propagation.as_ref().map_or(0.0, |it| it.p99_ms);
            let behind = (phase.propagation.as_ref()).and_then(|times| times.behind.as_ref());
            let behind_ms = behind.map_or(0.0, |behind| behind.behind_p99_ms);
            let moved = phase.sessions_moved_percent.unwrap_or(0.0);
            let policies = phase.policies_per_node.unwrap_or(0) as f64;
            for (name, value, limit) in [
                ("delay_s", delay_ms / 1e3, self.delay_s),
                ("p99_ms", p99_ms, self.p99_ms),
                ("behind_p99_ms", behind_ms, self.behind_p99_ms),
                ("settled_s", phase.settled_s.unwrap_or(0.0), self.settled_s),
                ("depositions", phase.depositions as f64, self.depositions),
                ("sessions_moved_percent", moved, self.sessions_moved_percent),
                ("policies_per_node", policies, self.policies_per_node),
                ("silence_s", phase.longest_silence_s, self.silence_s),
                ("last_over_median", spread, self.last_over_median),
            ] {
                if let Some(limit) = limit.filter(|&limit| value > limit) {
                    let detail = format!("in `{}`, {name} is {value:.2}, over {limit}", phase.name);
                    violations.push(Violation::new("I9", detail));
                }
            }
        }
        violations
    }
}
