//! The chunks that the other end of one link keeps for us.
//!
//! Seventy-five sessions that send the same table name the same chunks. So a chunk's bytes cross a
//! link once, and the other end keeps it until we no longer have it ourselves, or our share of its
//! memory is full. The chunks of an offer are *pinned* there until its record has been queued.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use foldhash::fast::FixedState;
use hashbrown::HashMap;
use rib::{Chunk, WeakChunk};

use super::message::Message;
use crate::mesh::FRAME_BYTES;
use crate::messages::{SentAhead, WeakSentAhead};

/// Unused chunks are looked for at every tick, and whenever so much more has been named, and an eighth of what is kept.
const SWEEP_BYTES: usize = 128 << 10;

const HELD: &str = "a chunk is not forgotten while it waits or is pinned";

struct Named {
    name: u64,
    bytes: usize,
    sent_bytes: usize,
    is_ahead: bool,
    pins: u32,
    /// The count of namings when it was last named.
    named_at: u64,
    /// Keeps the address from being used again.
    chunk: WeakChunk,
}

impl Named {
    fn next_part(&mut self, chunk: &Chunk) -> Option<Part> {
        let rest = &chunk.bytes()[self.sent_bytes..];
        let len = Some(rest.len().min(FRAME_BYTES)).filter(|&len| len > 0)?;
        let (name, left) = (self.name, rest.len() - len);
        let part = chunk.bytes().slice_ref(&rest[..len]);
        self.sent_bytes += len;
        Some((Message::Chunk { name, left, part }, len))
    }
}

/// A part of a chunk that must now be sent, and its length.
pub(super) type Part = (Message<Bytes>, usize);

#[derive(Default)]
pub(super) struct Chunks {
    by_address: HashMap<usize, Named, FixedState>,
    namings: u64,
    /// Those that offers wait for. They take turns part by part, so a small one is soon through.
    ahead: VecDeque<usize>,
    /// One of them has left since this was last cleared.
    pub(super) has_sent_one: bool,
    /// The addresses that each offer has pinned.
    pins: Vec<(WeakSentAhead, Vec<usize>)>,
    pinned_bytes: usize,
    /// Pins have filled three quarters of the room. The rest is for offers that add next to nothing.
    is_full: bool,
    unswept_bytes: usize,
    /// What the other end kept for us at the last sweep.
    kept_bytes: usize,
    /// What the other end has room to keep for us.
    pub(super) most_kept_bytes: usize,
}

impl Chunks {
    /// Names a chunk, and returns how much of it has yet to cross.
    pub(super) fn name(&mut self, chunk: &Chunk) -> usize {
        let named = self.named(chunk);
        named.bytes - named.sent_bytes
    }

    fn named(&mut self, chunk: &Chunk) -> &mut Named {
        self.namings += 1;
        let named = self.by_address.entry(chunk.address()).or_insert_with(|| {
            self.unswept_bytes += chunk.bytes().len();
            Named {
                name: self.namings,
                named_at: 0,
                bytes: chunk.bytes().len(),
                sent_bytes: 0,
                is_ahead: false,
                pins: 0,
                chunk: chunk.downgrade(),
            }
        });
        named.named_at = self.namings;
        named
    }

    pub(super) fn name_of(&self, chunk: &Chunk) -> u64 {
        self.by_address[&chunk.address()].name
    }

    /// The next part of a chunk that a waiting order names, unless all has been sent.
    pub(super) fn next_part_of(&mut self, chunk: &Chunk) -> Option<Part> {
        let named = self.by_address.get_mut(&chunk.address()).expect(HELD);
        named.next_part(chunk)
    }

    /// Whether an offer may pin these. The last one that is let in may exceed the room.
    pub(super) fn have_room_for<'a>(&self, mut chunks: impl Iterator<Item = &'a Chunk>) -> bool {
        let spare_bytes = FRAME_BYTES * usize::from(self.pinned_bytes < self.most_kept_bytes);
        let take = |spare_bytes: usize, chunk: &Chunk| match self.by_address.get(&chunk.address()) {
            Some(named) if named.pins > 0 || named.sent_bytes == named.bytes => Some(spare_bytes),
            _ => spare_bytes.checked_sub(chunk.bytes().len()),
        };
        !self.is_full || chunks.try_fold(spare_bytes, take).is_some()
    }

    /// Pins the chunks of an offer for as long as `sent_ahead` lasts, and queues those that have not crossed.
    pub(super) fn pin<'a>(
        &mut self,
        chunks: impl Iterator<Item = &'a Chunk>,
        sent_ahead: &SentAhead,
    ) {
        let pin = |chunk: &Chunk| {
            let named = self.named(chunk);
            named.pins += 1;
            let added_bytes = if named.pins == 1 { named.bytes } else { 0 };
            if named.sent_bytes < named.bytes && !std::mem::replace(&mut named.is_ahead, true) {
                self.ahead.push_back(chunk.address());
            }
            self.pinned_bytes += added_bytes;
            chunk.address()
        };
        let addresses = Vec::from_iter(chunks.map(pin));
        if !addresses.is_empty() {
            self.pins.push((sent_ahead.downgrade(), addresses));
            self.is_full |= self.pinned_bytes >= self.most_kept_bytes / 4 * 3;
        }
    }

    /// Lets go of the chunks whose offers have been recorded or dropped.
    pub(super) fn unpin(&mut self) {
        for (_, addresses) in self.pins.extract_if(.., |it| !it.0.is_alive()) {
            for address in addresses {
                let named = self.by_address.get_mut(&address).expect(HELD);
                named.pins -= 1;
                self.pinned_bytes -= if named.pins == 0 { named.bytes } else { 0 };
            }
        }
    }

    /// Returns whether it was full, and now takes offers again, as pins fill no more than so many quarters of the room.
    pub(super) fn reopen_at(&mut self, quarters: usize) -> bool {
        let reopens = self.is_full && self.pinned_bytes <= self.most_kept_bytes / 4 * quarters;
        self.is_full &= !reopens;
        reopens
    }

    /// Whether a chunk that was sent ahead still waits.
    pub(super) fn is_ahead(&self, chunk: &Chunk) -> bool {
        (self.by_address.get(&chunk.address())).is_some_and(|named| named.is_ahead)
    }

    pub(super) fn have_any_ahead(&self) -> bool {
        !self.ahead.is_empty()
    }

    /// A chunk that no offer waits for any longer is not sent.
    pub(super) fn next_part_ahead(&mut self) -> Option<Part> {
        let address = self.ahead.pop_front()?;
        let named = self.by_address.get_mut(&address).expect(HELD);
        let chunk = named.chunk.upgrade().filter(|_| named.pins > 0);
        let part = chunk.and_then(|chunk| named.next_part(&chunk));
        named.is_ahead = part.is_some() && named.sent_bytes < named.bytes;
        match named.is_ahead {
            true => self.ahead.push_back(address),
            false => self.has_sent_one = true,
        }
        part
    }

    pub(super) fn is_sweep_due(&self) -> bool {
        self.unswept_bytes >= SWEEP_BYTES.max(self.kept_bytes / 8)
    }

    /// Returns the names of those that are gone here, or that the other end has no room for. One that
    /// is named again crosses again. Waiting orders name the `needed` ones.
    pub(super) fn sweep<'a>(&mut self, needed: impl Iterator<Item = &'a Chunk>) -> Vec<u64> {
        self.unswept_bytes = 0;
        self.unpin();
        self.ahead.retain(|address| {
            let named = self.by_address.get_mut(address).expect(HELD);
            named.is_ahead = named.pins > 0;
            named.is_ahead
        });
        let unused = (self.by_address).extract_if(|_, it| it.pins == 0 && !it.chunk.is_alive());
        let mut names: Vec<u64> = unused.map(|(_, named)| named.name).collect();
        names.extend(self.forget_oldest(needed));
        // Addresses differ from run to run, and a simulated run must repeat exactly.
        names.sort_unstable();
        names
    }

    fn forget_oldest<'a>(&mut self, needed: impl Iterator<Item = &'a Chunk>) -> Vec<u64> {
        self.kept_bytes = self.by_address.values().map(|it| it.sent_bytes).sum();
        let ahead = self.ahead.iter().map(|address| &self.by_address[address]);
        let coming_bytes: usize = ahead.map(|it| it.bytes - it.sent_bytes).sum();
        let excess_bytes = (self.kept_bytes + coming_bytes).checked_sub(self.most_kept_bytes);
        let Some(mut excess_bytes) = excess_bytes else {
            return Vec::new();
        };
        let needed = BTreeSet::from_iter(needed.map(Chunk::address));
        let spare =
            (self.by_address.iter()).filter(|(at, it)| it.pins == 0 && !needed.contains(at));
        let spare = BTreeMap::from_iter(spare.map(|(&address, it)| (it.named_at, address)));
        let forget = |address| {
            let named = (excess_bytes > 0).then(|| self.by_address.remove(&address))??;
            excess_bytes = excess_bytes.saturating_sub(named.sent_bytes);
            Some(named.name)
        };
        spare.into_values().map_while(forget).collect()
    }
}
