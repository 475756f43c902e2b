//! The result of trying one thing.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// One thing that was tried.
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
pub(crate) struct Check {
    /// The node that it is about, if it is not about all.
    pub(crate) node: Option<String>,
    pub(crate) result: Outcome,
    /// What was found, and unless that is well, what to do.
    pub(crate) text: String,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Outcome {
    Ok,
    /// It could not be shown either way.
    Unproven,
    Failed,
}

impl Check {
    pub(crate) fn new(node: &str, result: Outcome, text: String) -> Check {
        let node = (!node.is_empty()).then(|| node.to_owned());
        Check { node, result, text }
    }

    /// What was found if all is well, or else the fault.
    pub(crate) fn of(node: &str, finding: Result<String, String>) -> Check {
        match finding {
            Ok(text) => Check::new(node, Outcome::Ok, text),
            Err(text) => Check::new(node, Outcome::Failed, text),
        }
    }
}
