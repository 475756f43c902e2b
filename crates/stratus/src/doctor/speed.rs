//! Whether a node knows how fast it may send.

use std::num::NonZeroU32;

use super::check::{Check, Outcome};

pub(super) fn examine(
    node: &str,
    interface: &str,
    declared: Option<NonZeroU32>,
    of_nic: Option<NonZeroU32>,
) -> Check {
    let (outcome, text) = match (declared, of_nic) {
        (Some(declared), Some(of_nic)) if declared > of_nic => (
            Outcome::Failed,
            format!(
                "`link_mbit` is {declared}, but {interface} runs at {of_nic} Mbit/s, so changes wait behind tables; lower it, or check the cable"
            ),
        ),
        (Some(declared), Some(of_nic)) if declared < of_nic => (
            Outcome::Ok,
            format!(
                "it sends at most `link_mbit`, {declared} Mbit/s, of the {of_nic} of {interface}"
            ),
        ),
        (Some(declared), _) => (
            Outcome::Ok,
            format!("it sends at most `link_mbit`, {declared} Mbit/s"),
        ),
        (None, Some(of_nic)) => (
            Outcome::Ok,
            format!("it sends at most {of_nic} Mbit/s, the speed of {interface}"),
        ),
        (None, None) => (
            Outcome::Unproven,
            format!(
                "{interface} states no speed, so changes wait longer whenever its link is full; set `link_mbit` to what this machine may send"
            ),
        ),
    };
    Check::new(node, outcome, text)
}

#[test]
fn an_unknown_speed_is_unproven_and_one_above_the_nics_fails() {
    for (declared, of_nic, outcome) in [
        (0, 0, Outcome::Unproven),
        (10_000, 1000, Outcome::Failed),
        (500, 1000, Outcome::Ok),
        (500, 0, Outcome::Ok),
        (0, 1000, Outcome::Ok),
    ] {
        let [declared, of_nic] = [declared, of_nic].map(NonZeroU32::new);
        assert!(examine("n0", "eth1", declared, of_nic).result == outcome);
    }
}
