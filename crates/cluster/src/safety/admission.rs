//! Which nodes this one may talk to.
//!
//! A certificate says that a machine once was a member, and the configuration says whether it still
//! is. Nothing is read from any other, nor sent to it, so a removed node learns nothing that was
//! decided after it left.
//!
//! A disk may be so old that the nodes which it names have all been replaced. If its file has since
//! been given other nodes in their place, a node that finds no cluster takes those as *guests*. It greets
//! them, and hears nothing from them but which nodes they take for the members. A file may still name a
//! removed node, so that counts only once most of the file's other nodes say the same. Any cluster that
//! runs without this node, or waits only for it, has so many. And each must show the disk's newest saved
//! [secret](super::secrets), which no node has that was removed before it was drawn.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ids::{MapVersion, NodeId};

use crate::safety::disk::Record;
use crate::safety::state::State;
use crate::settings::Stamp;

/// The nodes with which a node keeps links.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Admitted {
    /// Any that has a certificate. A cluster of one has never removed a node, and must hear of it
    /// if it was given the wrong file and belongs to a larger one.
    #[default]
    All,
    /// The members.
    Only(Arc<BTreeSet<NodeId>>),
}

impl Admitted {
    /// Whether `node` is among them.
    pub fn contains(&self, node: NodeId) -> bool {
        match self {
            Admitted::All => true,
            Admitted::Only(nodes) => nodes.contains(&node),
        }
    }
}

#[derive(Default)]
pub(crate) struct Admission {
    pub(crate) admitted: Admitted,
    /// The nodes of a configuration that a member has told us of. A node that was cut off while
    /// the present leader was added could not hear that leader otherwise.
    reported: Option<(Stamp, Vec<NodeId>)>,
    /// Those that are admitted, but for the guests.
    pub(crate) trusted: Admitted,
    /// Those that are admitted only because the file names them.
    guests: BTreeSet<NodeId>,
    /// What each of them has last reported.
    claims: BTreeMap<NodeId, (Stamp, Vec<NodeId>)>,
    /// One of them has lately shown the wrong secret.
    pub(crate) has_disbelieved: bool,
    /// What `admitted` was worked out from.
    basis: Option<Basis>,
}

type Basis = (Stamp, Option<(MapVersion, usize)>, bool);

impl Admission {
    pub(crate) fn is_guest(&self, node: NodeId) -> bool {
        self.guests.contains(&node)
    }

    pub(crate) fn guests(&self) -> &BTreeSet<NodeId> {
        &self.guests
    }

    /// Takes a guest's report. The file names so many nodes, this one among them.
    pub(crate) fn handle_claim(
        &mut self,
        guest: NodeId,
        claim: (Stamp, Vec<NodeId>),
        in_file: usize,
    ) {
        self.claims.insert(guest, claim.clone());
        let agreeing = self.claims.values().filter(|it| **it == claim).count();
        if agreeing * 2 >= in_file {
            self.handle_report(claim.0, claim.1);
        }
    }

    pub(crate) fn handle_report(&mut self, stamp: Stamp, nodes: Vec<NodeId>) {
        if self.reported.as_ref().is_none_or(|(last, _)| *last < stamp) {
            (self.reported, self.basis) = (Some((stamp, nodes)), None);
        }
    }

    /// A node that is being removed stays admitted until it has neither work nor a vote.
    pub(crate) fn follow(
        &mut self,
        known: &Record,
        state: Option<&State>,
        invited: Option<&BTreeSet<NodeId>>,
    ) {
        let members = state.map(|state| (state.map.version, state.roster.all().count()));
        let basis = (known.stamp, members, invited.is_some());
        if self.basis.replace(basis) == Some(basis) {
            return;
        }
        let mut nodes: BTreeSet<NodeId> = known.settings.node_ids().collect();
        if let Some(state) = state {
            nodes.extend(state.map.nodes.keys());
            nodes.extend(state.roster.all().map(|(node, _)| node));
        }
        self.reported.take_if(|(stamp, _)| *stamp <= known.stamp);
        nodes.extend(self.reported.iter().flat_map(|(_, nodes)| nodes));
        self.guests = invited.map_or_else(BTreeSet::new, |invited| invited - &nodes);
        self.claims.retain(|node, _| self.guests.contains(node));
        let only = |nodes| match known.settings.is_lone() {
            true => Admitted::All,
            false => Admitted::Only(Arc::new(nodes)),
        };
        (self.admitted, self.trusted) = (only(&nodes | &self.guests), only(nodes));
    }
}
