//! A copy of one route of the Loc-RIB.

use bgp::{Key, Payload, Reader};

use crate::{Decision, selection::Choice};

/// A route's decision, copied out of the Loc-RIB to be shown to an operator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Decided {
    /// The route.
    pub key: Key,
    pub(crate) decision: Vec<u8>,
    pub(crate) payload: Vec<u8>,
}

impl Decided {
    /// Its decision.
    pub fn decision(&self) -> Decision<'_> {
        Decision::from_bytes(&self.decision).expect("it was copied from a decision")
    }

    pub(crate) fn new<P: Payload>(key: Key, choice: Choice<'_, P>) -> Decided {
        let (decision, mut payload) = (choice.decision.bytes().to_vec(), Vec::new());
        choice.payload.write(&mut payload);
        Decided {
            key,
            decision,
            payload,
        }
    }

    pub(crate) fn choice<P: Payload>(&self) -> Choice<'_, P> {
        let payload = P::read(&mut Reader::new(&self.payload)).unwrap_or(P::WITHDRAWN);
        Choice {
            decision: self.decision(),
            payload,
        }
    }
}
