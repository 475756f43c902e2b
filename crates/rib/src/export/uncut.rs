//! What a whole update group is sent in one pull, before any peer's slices are cut from it.
//!
//! Cutting depends only on this and on the peer's address. So every node that has it makes the same bytes (I2).

use std::{net::IpAddr, ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};

use super::{
    chunk::{Chunk, Slice},
    parcel::{Parcel, Part},
};

/// The parcels of one pull, in order.
#[derive(Clone, Default)]
pub struct Uncut(Vec<Parcel>);

/// All of an [`Uncut`] but its chunks, for another node.
#[derive(Serialize, Deserialize)]
pub struct Layout(Vec<Vec<PartLayout>>);

#[derive(Serialize, Deserialize)]
struct PartLayout {
    usual: Range<u32>,
    withdrawals_at: u32,
    exceptions: Box<[(IpAddr, Range<u32>)]>,
}

impl Uncut {
    /// Appends what `peer` is to be sent, and returns its length.
    #[inline]
    pub fn cut_for(&self, peer: IpAddr, out: &mut Vec<Slice>) -> usize {
        let cut = |parcel: &Parcel| parcel.cut_for(peer, Chunk::new, out);
        self.0.iter().map(cut).sum()
    }

    /// Its chunks, in the order in which [`Uncut::assemble`] takes them.
    pub fn chunks(&self) -> impl Iterator<Item = &Chunk> {
        self.parts().map(|part| &part.chunk)
    }

    /// About how much memory it keeps.
    pub fn bytes(&self) -> usize {
        self.parts().map(Part::bytes).sum()
    }

    /// How its chunks are cut.
    pub fn layout(&self) -> Layout {
        let of = |part: &Arc<Part>| PartLayout {
            usual: part.usual.clone(),
            withdrawals_at: part.withdrawals_at,
            exceptions: part.exceptions.clone(),
        };
        let parcels = self.0.iter().map(|it| it.0.iter().map(of).collect());
        Layout(parcels.collect())
    }

    /// Puts together what another node has taken apart.
    pub fn assemble(layout: Layout, mut chunks: impl Iterator<Item = Chunk>) -> Uncut {
        let part = |(layout, chunk): (PartLayout, Chunk)| {
            Arc::new(Part {
                chunk,
                usual: layout.usual,
                withdrawals_at: layout.withdrawals_at,
                exceptions: layout.exceptions,
                unsendable: 0,
                needless: 0,
                lacks_block: false,
            })
        };
        let parcel = |parts: Vec<_>| Parcel(parts.into_iter().zip(&mut chunks).map(part).collect());
        Uncut(layout.0.into_iter().map(parcel).collect())
    }

    /// Returns the length of the parcel's chunks.
    pub(super) fn add(&mut self, parcel: &Parcel) -> usize {
        self.0.push(parcel.clone());
        parcel.0.iter().map(|it| it.chunk.bytes().len()).sum()
    }

    fn parts(&self) -> impl Iterator<Item = &Part> {
        self.0.iter().flat_map(|it| it.0.iter().map(Arc::as_ref))
    }
}
