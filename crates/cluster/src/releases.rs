//! The latest releases from the quarantine. They are saved, although the quarantine is not, so that
//! a process which outlives its generation can tell which of its cases have ended without its knowledge.

use std::net::IpAddr;

use guard::Quarantine;
use ids::LogIndex;
use serde::{Deserialize, Serialize};

/// A process that has missed more brings no case at all.
const MOST_KEPT: usize = 256;

/// The last release of each peer, with its generation and its entry, the oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Releases(pub(crate) Vec<(IpAddr, u64, LogIndex)>);

impl Releases {
    pub(crate) fn note(&mut self, peer: IpAddr, generation: u64, index: LogIndex) {
        self.0.retain(|it| it.0 != peer);
        self.0.push((peer, generation, index));
        self.0.drain(..self.0.len().saturating_sub(MOST_KEPT));
    }

    /// What is left of the quarantine of a process that has `seen` some releases.
    pub(crate) fn left_of(&self, mut quarantine: Quarantine, seen: &Releases) -> Quarantine {
        if self.0.len() == MOST_KEPT && !seen.0.contains(&self.0[0]) {
            return Quarantine::default();
        }
        let missed = self.0.iter().filter(|it| !seen.0.contains(it));
        missed.for_each(|it| quarantine.release(it.0));
        quarantine
    }
}

#[test]
fn no_release_is_undone_however_many_were_missed() {
    let peer = |number: usize| IpAddr::V4((number as u32).into());
    let mut quarantine = Quarantine::default();
    for number in 0..2 {
        quarantine.add(&guard::Incident {
            peer: peer(number),
            prefix: None,
            stage: guard::Stage::Parse,
            bug: guard::Bug::Panic(String::new()),
            cost: guard::Cost::QuarantinedPeer,
        });
    }
    let mut seen = Releases::default();
    seen.note(peer(0), 1, LogIndex(0));
    let mut all = seen.clone();
    for number in 1..2 * MOST_KEPT {
        all.note(peer(number), 1, LogIndex(number as u64));
        let left = all.left_of(quarantine.clone(), &seen);
        assert!(!left.holds_peer(peer(1)));
        assert_eq!(left.holds_peer(peer(0)), number < MOST_KEPT);
    }
}
