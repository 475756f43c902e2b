//! Which nodes this one may talk to.
//!
//! A certificate says that a machine once was a member, and the configuration says whether it still
//! is. Nothing is read from any other, nor sent to it, so a removed node learns nothing that was
//! decided after it left.
//!
//! A disk may be empty, or so old that the nodes which it names have all been replaced. So a node without
//! a leader takes the call of any node of its cluster. It reads only the hellos of one that it does not
//! list, unless they show a newer record than its own, and its [secret](crate::storage::secrets).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ids::{MapVersion, NodeId};

use crate::raft::state::State;
use crate::settings::Stamp;
use crate::storage::record::Record;
use crate::storage::secrets::Secret;

/// The nodes with which a node keeps links.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Admitted {
    /// Any node of this cluster that has a certificate.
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
    /// The members, who alone are sent a record, and have links on the workers' lanes.
    pub(crate) trusted: Admitted,
    /// Other callers, for as long as their record is the newer one, and the secrets that they have shown.
    informants: BTreeMap<NodeId, (Stamp, Option<Secret>)>,
    required: Option<Secret>,
    /// What the lists were worked out from.
    basis: Option<Basis>,
}

type Basis = (Stamp, Option<(MapVersion, usize)>, bool);

impl Admission {
    /// Whether all that `node` says is read.
    pub(crate) fn heeds(&self, node: NodeId) -> bool {
        self.trusted.contains(node) || self.has_shown_secret(node)
    }

    fn has_shown_secret(&self, node: NodeId) -> bool {
        (self.informants.get(&node))
            .is_some_and(|it| self.required.is_none() || it.1 == self.required)
    }

    /// The label of the secret that some informant has yet to show.
    pub(crate) fn wanted_secret(&self) -> Option<u64> {
        let is_wanted = self.informants().any(|it| !self.has_shown_secret(it));
        Some(self.required.filter(|_| is_wanted)?.label)
    }

    pub(crate) fn note_secret(&mut self, node: NodeId, secret: Secret) {
        self.informants
            .entry(node)
            .and_modify(|it| it.1 = Some(secret));
        self.basis = None;
    }

    pub(crate) fn is_outdated(&self, known: &Record) -> bool {
        self.basis.is_none_or(|it| it.0 != known.stamp)
    }

    pub(crate) fn informants(&self) -> impl Iterator<Item = NodeId> {
        self.informants.keys().copied()
    }

    /// Notes a hello that shows a newer record.
    pub(crate) fn note_newer(&mut self, node: NodeId, stamp: Stamp) {
        if !self.trusted.contains(node) {
            self.basis.take_if(|_| !self.informants.contains_key(&node));
            self.informants.entry(node).or_default().0 = stamp;
        }
    }

    /// A node that is being removed stays admitted until it has neither work nor a vote.
    pub(crate) fn follow(&mut self, known: &Record, state: Option<&State>, is_led: bool) {
        self.required = known.secrets.required();
        let members = state.map(|state| (state.map.version, state.roster.all().count()));
        let basis = (known.stamp, members, is_led);
        if self.basis.replace(basis) == Some(basis) {
            return;
        }
        let mut nodes: BTreeSet<NodeId> = known.node_ids().collect();
        if let Some(state) = state {
            nodes.extend(state.map.nodes.keys());
            nodes.extend(state.roster.all().map(|(node, _)| node));
        }
        self.informants.retain(|_, it| it.0 > known.stamp);
        let heeded = BTreeSet::from_iter(self.informants().filter(|&it| self.has_shown_secret(it)));
        // A cluster of one must hear of it, if it has an old file and disk, and has grown since.
        self.admitted = match is_led && !known.voters.is_lone() {
            true => Admitted::Only(Arc::new(&nodes | &heeded)),
            false => Admitted::All,
        };
        self.trusted = Admitted::Only(Arc::new(nodes));
    }
}
