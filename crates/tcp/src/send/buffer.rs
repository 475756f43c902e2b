//! The bytes that the peer has not acknowledged, as slices of shared chunks.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use smallvec::SmallVec;

use crate::Transmit;

#[derive(Debug)]
pub(super) struct Buffer {
    /// Each piece with the offset of its first byte. The first may be partly acknowledged.
    pieces: VecDeque<(u64, Bytes)>,
    end: u64,
    /// The last byte of the last piece that was let go, kept for probes.
    last_released: Option<(u64, u8)>,
}

impl Buffer {
    pub(super) fn new(start: u64) -> Self {
        Self {
            pieces: VecDeque::new(),
            end: start,
            last_released: None,
        }
    }

    pub(super) fn end(&self) -> u64 {
        self.end
    }

    pub(super) fn push(&mut self, bytes: Bytes) {
        if !bytes.is_empty() {
            let start = self.end;
            self.end += bytes.len() as u64;
            self.pieces.push_back((start, bytes));
        }
    }

    /// Lets go of the pieces that lie wholly below `offset`.
    pub(super) fn release(&mut self, offset: u64) {
        while let Some((start, bytes)) = self.pieces.front()
            && start + bytes.len() as u64 <= offset
        {
            let last = bytes.len() - 1;
            self.last_released = Some((start + last as u64, bytes[last]));
            self.pieces.pop_front();
        }
    }

    /// As much of the front of `range` as one transmit has pieces for, and where that ends.
    pub(super) fn slices(&self, range: Range<u64>) -> (SmallVec<[Bytes; 4]>, u64) {
        let mut slices = SmallVec::new();
        let mut at = range.start;
        let first = self.first_from(at);
        for (start, bytes) in self.pieces.range(first..).take(Transmit::MAX_PIECES) {
            if at >= range.end {
                break;
            }
            let end = range.end.min(start + bytes.len() as u64);
            slices.push(bytes.slice((at - start) as usize..(end - start) as usize));
            at = end;
        }
        (slices, at)
    }

    /// The piece that covers `offset`, and where that lies in it.
    pub(super) fn piece_at(&self, offset: u64) -> Option<(&[u8], usize)> {
        let (start, bytes) = self.pieces.get(self.first_from(offset))?;
        Some((bytes, offset.checked_sub(*start)? as usize))
    }

    fn first_from(&self, offset: u64) -> usize {
        (self.pieces).partition_point(|(start, bytes)| start + bytes.len() as u64 <= offset)
    }

    /// The byte at `offset`, if we still know it.
    pub(super) fn byte_at(&self, offset: u64) -> Option<Bytes> {
        match self.last_released {
            Some((at, byte)) if at == offset => Some(Bytes::copy_from_slice(&[byte])),
            _ if self.pieces.front()?.0 <= offset => self.slices(offset..offset + 1).0.pop(),
            _ => None,
        }
    }
}
