//! What a route is at one index: a decision, and its fallbacks.
//!
//! Until a decision has passed the withdraw barrier, its route keeps what it had before as a *fallback*,
//! and so on back to the last decision that was proven. A peer is due the newest of those *levels* that it
//! may see. So a withdrawal waits for its confirmation (I8), and export need not know of confirmations.

use bgp::Payload;
use ids::LogIndex;

use super::store::{DecisionId, Store};

/// Names a decision with its fallbacks, for as long as something holds it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct ValueId(u32);

enum Kind {
    Absent,
    Shed,
    Alone(DecisionId),
    /// The offset of a [`Link`].
    Linked(usize),
}

impl ValueId {
    const SHED: ValueId = ValueId(1);

    #[inline]
    fn alone(id: DecisionId) -> ValueId {
        ValueId((id.index() as u32 + 1) << 1)
    }

    #[inline]
    fn linked(offset: usize) -> ValueId {
        ValueId((offset as u32 + 1) << 1 | 1)
    }

    #[inline]
    fn kind(self) -> Kind {
        match ((self.0 as usize >> 1).checked_sub(1), self.0 & 1) {
            (None, 0) => Kind::Absent,
            (None, _) => Kind::Shed,
            (Some(offset), 0) => Kind::Alone(DecisionId::at(offset)),
            (Some(offset), _) => Kind::Linked(offset),
        }
    }
}

/// What a route is at one index. The default one is absent. Unequal ones may still have equal levels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Value<P> {
    pub(crate) id: ValueId,
    /// That of its newest level.
    pub(crate) payload: P,
}

impl<P: Payload> Value<P> {
    /// A decision with no fallback.
    #[inline]
    pub(super) fn alone(decision: DecisionId, payload: P) -> Self {
        let id = ValueId::alone(decision);
        Value { id, payload }
    }

    pub(super) fn shed() -> Self {
        let (id, payload) = (ValueId::SHED, P::default());
        Value { id, payload }
    }

    #[inline]
    pub(crate) fn is_absent(&self) -> bool {
        self.id == ValueId::default()
    }

    /// It was dropped for want of memory, so a peer may hold anything by it, or nothing.
    #[inline]
    pub(crate) fn is_shed(&self) -> bool {
        self.id == ValueId::SHED
    }
}

/// An unproven decision, and what it has replaced. Routes that changed alike in one batch share it.
#[derive(Clone, Copy)]
pub(super) struct Link<P> {
    pub(super) decision: DecisionId,
    pub(super) fallback: Value<P>,
    pub(super) decided_at: LogIndex,
    holders: u32,
}

/// Counts the holders of values: rows, undo entries and links.
#[derive(Clone, Default)]
pub(super) struct Values<P> {
    pub(super) decisions: Store,
    links: Vec<Link<P>>,
    vacant: Vec<u32>,
    /// Holds of decisions that have ended. The store is told of many at once, which is quicker.
    released: Vec<DecisionId>,
}

impl<P: Payload> Values<P> {
    #[inline]
    pub(super) fn link_of(&self, value: &Value<P>) -> Option<&Link<P>> {
        match value.id.kind() {
            Kind::Linked(offset) => Some(&self.links[offset]),
            _ => None,
        }
    }

    /// The links of a value, the newest first.
    pub(super) fn links_of(&self, value: &Value<P>) -> impl Iterator<Item = &Link<P>> {
        std::iter::successors(self.link_of(value), |it| self.link_of(&it.fallback))
    }

    /// The decision of its newest level.
    #[inline]
    pub(super) fn newest(&self, value: &Value<P>) -> Option<DecisionId> {
        match value.id.kind() {
            Kind::Absent | Kind::Shed => None,
            Kind::Alone(id) => Some(id),
            Kind::Linked(offset) => Some(self.links[offset].decision),
        }
    }

    /// Its decision and then its fallbacks, the newest first.
    #[inline]
    pub(super) fn levels<'a>(
        &'a self,
        value: &'a Value<P>,
    ) -> impl Iterator<Item = (DecisionId, &'a P)> {
        let each = std::iter::successors(Some(value), |it| Some(&self.link_of(it)?.fallback));
        each.map_while(|it| Some((self.newest(it)?, &it.payload)))
    }

    /// The same value without its fallbacks. The caller does not hold it yet.
    #[inline]
    pub(super) fn proven(&self, value: Value<P>) -> Value<P> {
        (self.link_of(&value)).map_or(value, |it| Value::alone(it.decision, value.payload))
    }

    /// A value that the caller holds, which has this decision before the levels of `fallback`.
    #[inline]
    pub(super) fn link(
        &mut self,
        (decision, payload): (DecisionId, P),
        fallback: Value<P>,
        decided_at: LogIndex,
    ) -> Value<P> {
        self.decisions.hold(decision);
        let link = Link {
            decision,
            fallback: self.hold(fallback),
            decided_at,
            holders: 1,
        };
        let offset = self.vacant.pop().map_or(self.links.len(), |it| it as usize);
        match self.links.get_mut(offset) {
            Some(vacant) => *vacant = link,
            None => self.links.push(link),
        }
        let id = ValueId::linked(offset);
        Value { id, payload }
    }

    #[inline]
    pub(super) fn hold(&mut self, value: Value<P>) -> Value<P> {
        match value.id.kind() {
            Kind::Absent | Kind::Shed => {}
            Kind::Alone(id) => self.decisions.hold(id),
            Kind::Linked(offset) => self.links[offset].holders += 1,
        }
        value
    }

    /// Ends a hold. Decisions are freed by [`Values::free_released`].
    #[inline]
    pub(super) fn release(&mut self, mut value: Value<P>) {
        loop {
            let offset = match value.id.kind() {
                Kind::Absent | Kind::Shed => return,
                Kind::Alone(id) => return self.released.push(id),
                Kind::Linked(offset) => offset,
            };
            let link = &mut self.links[offset];
            link.holders -= 1;
            if link.holders > 0 {
                return;
            }
            self.released.push(link.decision);
            self.vacant.push(offset as u32);
            value = link.fallback;
        }
    }

    pub(super) fn free_released(&mut self) {
        for run in std::mem::take(&mut self.released).chunks(super::store::WARM_RUN) {
            self.decisions.release(run.iter().copied());
        }
        if self.links.len() > crate::limits::SLICE && self.vacant.len() == self.links.len() {
            (self.links, self.vacant) = Default::default();
        }
    }

    /// What would be freed with one hold of a value, if each holder had an equal part.
    pub(super) fn share_bytes(&self, value: &Value<P>) -> usize {
        match value.id.kind() {
            Kind::Absent | Kind::Shed => 0,
            Kind::Alone(id) => self.decisions.share_bytes(id),
            Kind::Linked(offset) => {
                let link = &self.links[offset];
                let own = size_of::<Link<P>>() + self.decisions.share_bytes(link.decision);
                (own + self.share_bytes(&link.fallback)) / link.holders as usize
            }
        }
    }

    /// What the links take, and the decisions that no route has as its newest.
    pub(super) fn replaced_bytes(&self) -> usize {
        let links = self.links.len() - self.vacant.len();
        links * size_of::<Link<P>>() + self.decisions.replaced_bytes()
    }

    /// Packs the decisions. The caller must pass every value that it holds to the function that this returns.
    pub(super) fn pack(&mut self) -> impl Fn(&mut Value<P>) + use<P> {
        self.free_released();
        let moved = self.decisions.pack();
        let rename = move |value: &mut Value<P>| {
            if let Kind::Alone(id) = value.id.kind() {
                value.id = ValueId::alone(moved(id));
            }
        };
        for link in self.links.iter_mut().filter(|it| it.holders > 0) {
            let mut newest = Value::alone(link.decision, P::default());
            rename(&mut newest);
            if let Kind::Alone(id) = newest.id.kind() {
                link.decision = id;
            }
            rename(&mut link.fallback);
        }
        rename
    }
}
