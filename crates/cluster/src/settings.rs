//! The configuration, as far as the cluster must understand it.

use ids::{ClusterId, NodeId};
use serde::{Deserialize, Serialize};

use crate::timing::Timing;

/// The most of a configuration that one entry of the log carries.
pub(crate) const PIECE_BYTES: usize = 256 << 10;

/// The configuration, and the little of it that the cluster itself must understand.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Settings {
    /// The whole configuration, opaque here.
    pub text: String,
    /// The nodes.
    pub nodes: Vec<NodeSettings>,
    /// How many VIPs there are.
    pub vips: usize,
    /// How quickly failures are detected.
    pub timing: Timing,
    /// When this changes, the shards' owners read their paths again.
    pub import_fingerprint: u64,
    /// Earlier configurations and a pending rollback, opaque here. Empty if read from a file.
    pub history: String,
}

impl Settings {
    /// The same number for all nodes that are configured with the same zone.
    pub(crate) fn zone(&self, node: NodeId) -> Option<usize> {
        let own = self.nodes.iter().find(|it| NodeId::of(&it.name) == node)?;
        let zone = own.zone.as_ref()?;
        (self.nodes.iter()).position(|it| it.zone.as_ref() == Some(zone))
    }

    /// None for a node without a zone.
    pub(crate) fn nodes_in_zone_of(&self, node: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        let zone = self
            .zone(node)
            .and_then(|first| self.nodes[first].zone.as_ref());
        let is_there = move |it: &&NodeSettings| zone.is_some() && it.zone.as_ref() == zone;
        (self.nodes.iter().filter(is_there)).map(|it| NodeId::of(&it.name))
    }

    /// The ids of the nodes.
    pub fn node_ids(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.nodes.iter().map(|it| NodeId::of(&it.name))
    }

    pub(crate) fn has_node(&self, node: NodeId) -> bool {
        self.node_ids().any(|it| it == node)
    }

    /// The length of its two texts, of which nearly all of it consists.
    pub fn text_bytes(&self) -> usize {
        self.text.len() + self.history.len()
    }

    /// Whether it is too long for one entry of the log, or to be sent unasked.
    pub(crate) fn is_long(&self) -> bool {
        self.text_bytes() > PIECE_BYTES
    }

    pub(crate) fn without_texts(&self) -> Settings {
        Settings {
            text: String::new(),
            history: String::new(),
            nodes: self.nodes.clone(),
            ..*self
        }
    }
}

/// A configured node.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeSettings {
    /// Its name.
    pub name: String,
    /// Its failure zone.
    pub zone: Option<String>,
}

/// A record of some cluster. Those of formats 1 to 4 have no id.
pub(crate) type Position = (Option<ClusterId>, Stamp);

/// Orders the records of one cluster. Versions cannot: two generations may each have a version 5, only one confirmed.
///
/// A generation takes a number above all that its bootstrap nodes know, and first saves just that, with the
/// rank of the record that it inherited. Its number ranks records only once a majority has saved it,
/// for then every later generation gets a higher one.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(crate) struct Stamp {
    /// One more than the changes of the voters that are complete. It ranks first, so that no record of
    /// former voters outranks the cluster's, whatever they have done among themselves.
    pub(crate) lists: u64,
    /// The number of the generation that made the last edit. Zero until a new cluster is established.
    pub(crate) generations: u64,
    /// Rises with each edit.
    pub(crate) edits: u64,
    /// The number of the generation that wrote the record. Zero if `stratus cluster create` did.
    #[serde(rename = "founded")]
    pub(crate) bootstrapped: u64,
}

impl Stamp {
    /// That of a cluster's first record. The default stands for no record, and is below it.
    pub(crate) const CREATED: Stamp = Stamp {
        lists: 1,
        generations: 0,
        edits: 0,
        bootstrapped: 0,
    };

    /// The first stamp of a generation whose bootstrap nodes know numbers up to `highest`.
    pub(crate) fn inherited(self, highest: u64) -> Stamp {
        Stamp {
            bootstrapped: self.bootstrapped.max(highest).saturating_add(1),
            ..self
        }
    }

    /// The next stamp. The voters must have saved one of this generation.
    pub(crate) fn edited(self) -> Stamp {
        Stamp {
            generations: self.bootstrapped,
            edits: self.edits.saturating_add(1),
            ..self
        }
    }

    /// The stamp that ends a joint record.
    pub(crate) fn relisted(self) -> Stamp {
        Stamp {
            lists: self.lists.saturating_add(1),
            ..self.edited()
        }
    }

    /// Whether no generation of its cluster had been established.
    pub(crate) fn is_first(self) -> bool {
        self.generations == 0
    }

    /// Whether it outranks all that earlier generations may have left on any disk.
    pub(crate) fn is_established(self) -> bool {
        self.generations == self.bootstrapped && !self.is_first()
    }

    /// Whether its record may have a change that the other lacks. A generation's number alone is none.
    pub(crate) fn outranks(self, other: Stamp) -> bool {
        let rank = |it: Stamp| (it.lists, it.generations, it.edits);
        rank(self) > rank(other)
    }
}
