//! Model checks: every interleaving of a very small cluster.
//!
//! But for what we add to it (`commit`), Raft is taken on trust, as a log that every node applies at
//! its own pace. The entries are applied
//! by the real [`State`]; journals and processes are sketches. The leader is an adversary that may
//! commit any command at any time, so nothing shown here depends on failure detection or planning.
//! Each model is also run with one rule broken at a time, and must then find a counter-example.

mod commit;
mod generations;
mod identity;
mod takeover;
mod upgrade;

use ids::{Incarnation, NodeId};

use crate::raft::state::{Newcomer, State};
use crate::settings::{NodeSettings, Settings};
use crate::storage::record::Record;

const NAMES: [&str; 3] = ["a", "b", "c"];
const NODES: std::ops::Range<usize> = 0..NAMES.len();

fn id(number: usize) -> NodeId {
    NodeId::of(NAMES[number])
}

/// The process of a node after so many restarts.
fn process(number: usize, restarts: u8) -> Newcomer {
    let incarnation = Incarnation(1 + number as u64 + 10 * u64::from(restarts));
    Newcomer {
        node: id(number),
        incarnation,
        mac: [0; 6],
    }
}

/// A first state with one slot.
fn genesis(bootstrap_nodes: &[Newcomer]) -> State {
    let nodes = NAMES.map(|name| NodeSettings {
        name: name.into(),
        zone: None,
    });
    let settings = Settings {
        text: String::new(),
        history: String::new(),
        nodes: nodes.into(),
        vips: 0,
        timing: Default::default(),
        import_fingerprint: 0,
    };
    let record = Record::from_file(settings);
    State::genesis(0, (&record, Default::default()), bootstrap_nodes, 1, 0)
}
