//! The proof that an offer's record will wait for no chunk (I12).

use std::sync::{Arc, Weak};

use cluster::{Holder, NodeId};

/// The replicas that have been sent the chunks of an offer. They keep those for as long as this lasts.
#[derive(Default)]
pub(crate) struct SentAhead(Option<Arc<[Holder]>>);

impl SentAhead {
    pub(crate) fn to(holders: impl Iterator<Item = Holder>) -> SentAhead {
        SentAhead(Some(holders.collect()))
    }

    fn holders(&self) -> &[Holder] {
        self.0.as_deref().unwrap_or_default()
    }

    pub(crate) fn includes(&self, holder: Holder) -> bool {
        self.holders().contains(&holder)
    }

    pub(crate) fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.holders().iter().map(|holder| holder.node)
    }

    pub(crate) fn downgrade(&self) -> WeakSentAhead {
        WeakSentAhead(self.0.as_ref().map(Arc::downgrade))
    }
}

/// Tells replication when an offer has been recorded or dropped, wherever that happens.
pub(crate) struct WeakSentAhead(Option<Weak<[Holder]>>);

impl WeakSentAhead {
    pub(crate) fn is_alive(&self) -> bool {
        self.0.as_ref().is_some_and(|it| it.strong_count() > 0)
    }
}
