//! What a probe holds, and how its receiver knows that a node has sent it.
//!
//! Each process has a secret key, which it gives to the others over their authenticated links. A probe
//! begins with a *mark* from its receiver's key, so that the kernel can drop a flood of forgeries
//! before it crowds out the real ones. A mark that a stranger has seen is no use, so a flood that has it
//! gets the key changed.

use std::time::{Duration, Instant};

use cluster::{NodeId, Tenure};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;

const WORDS: usize = 3;
/// Fewer than are read from a full queue in one turn.
const FLOOD_PER_TICK: usize = 32;
/// Time for the kernel and the other nodes to learn the new key.
const AFTER_FLOOD: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Key(pub(super) [u8; 16]);

#[derive(Clone, Copy)]
pub(super) struct Stamp {
    pub(super) from: NodeId,
    pub(super) data_path: usize,
    pub(super) number: u64,
}

/// This node's key, and what it knows of floods of copied probes.
pub(super) struct Keeper {
    pub(super) key: Key,
    rng: StdRng,
    /// Since the last tick: probes that were forged or repeated, and whether any had the present mark.
    useless: (usize, bool),
    flooded_until: Option<Instant>,
}

impl Keeper {
    pub(super) fn new(seed: u64) -> Keeper {
        let mut rng = StdRng::seed_from_u64(!seed);
        Keeper {
            key: Key(rng.random()),
            rng,
            useless: (0, false),
            flooded_until: None,
        }
    }

    pub(super) fn note_useless(&mut self, body: &[u8]) {
        self.useless.0 += 1;
        self.useless.1 |= body.starts_with(&self.key.mark().to_be_bytes());
    }

    /// Returns whether the key has changed.
    pub(super) fn tick(&mut self, now: Instant) -> bool {
        let (count, has_mark) = std::mem::take(&mut self.useless);
        if count < FLOOD_PER_TICK {
            return false;
        }
        self.flooded_until = Some(now + AFTER_FLOOD);
        if has_mark {
            self.key = Key(self.rng.random());
        }
        has_mark
    }

    /// Whether a probe may have been lost in our own queue, or for a key that has changed.
    pub(super) fn is_flooded(&self, now: Instant) -> bool {
        self.flooded_until > Some(now)
    }
}

impl Key {
    pub(super) fn mark(self) -> u32 {
        SipHasher24::new_with_key(&self.0).hash(&[]) as u32
    }

    /// Numbers begin anew with each of the sender's tenures, so the signature covers that.
    pub(super) fn sign(self, stamp: Stamp, tenure: Tenure) -> Vec<u8> {
        let words = [stamp.from.0, stamp.data_path as u64, stamp.number].map(u64::to_be_bytes);
        let signed = [words.as_flattened(), &tenure.0.to_be_bytes()].concat();
        let signature = SipHasher24::new_with_key(&self.0).hash(&signed);
        let mark = self.mark().to_be_bytes();
        [&mark, words.as_flattened(), &signature.to_be_bytes()].concat()
    }

    pub(super) fn verify(
        self,
        body: &[u8],
        tenure_of: impl Fn(NodeId) -> Option<Tenure>,
    ) -> Option<Stamp> {
        let words = body.get(size_of::<u32>()..)?.as_chunks().0;
        let [from, data_path, number] = words.first_chunk::<WORDS>()?.map(u64::from_be_bytes);
        let stamp = Stamp {
            from: NodeId(from),
            data_path: data_path.try_into().ok()?,
            number,
        };
        body.starts_with(&self.sign(stamp, tenure_of(stamp.from)?))
            .then_some(stamp)
    }
}
