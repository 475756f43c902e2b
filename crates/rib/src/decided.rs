//! A copy of one route of the Loc-RIB.

use bgp::{Format, Key, Payload, Reader, with_format};

use crate::{Decision, decision::Choice, family::typed};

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

    /// The labels of its best path.
    pub fn labels(&self) -> Vec<u32> {
        with_format!(self.key.family(), F => {
            let best = self.choice::<<F as Format>::Payload>().best_from(config::LocationId::OWN);
            best.map_or_else(Vec::new, |(_, payload)| F::labels(&typed::<F>(&self.key), payload))
        })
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
