//! Encoded messages that sessions share.

use std::{
    fmt,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use bgp::{Counts, Families};
use bytes::Bytes;

use super::chunk_index::ChunkIndex;

/// Whole BGP messages that never change. Clones share the bytes, and have the same address.
#[derive(Clone)]
pub struct Chunk(Arc<Shared>);

struct Shared {
    bytes: Bytes,
    /// The first session to count a slice makes it for all others of this node.
    index: OnceLock<Option<Box<ChunkIndex>>>,
}

impl Chunk {
    /// A chunk with an identity of its own.
    pub fn new(bytes: Bytes) -> Chunk {
        let index = OnceLock::new();
        Chunk(Arc::new(Shared { bytes, index }))
    }

    /// Its messages.
    pub fn bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    /// Its identity. No other chunk gets it while a clone or a [`WeakChunk`] of this one is left.
    pub fn address(&self) -> usize {
        Arc::as_ptr(&self.0).addr()
    }

    /// A handle that does not keep the bytes.
    pub fn downgrade(&self) -> WeakChunk {
        WeakChunk(Arc::downgrade(&self.0))
    }
}

impl fmt::Debug for Chunk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Chunk({} bytes)", self.bytes().len())
    }
}

/// Makes chunks, and counts their bytes for as long as a cache, a journal or TCP holds any of them.
#[derive(Clone, Default)]
pub(super) struct ChunkMeter(Arc<AtomicUsize>);

impl ChunkMeter {
    pub(super) fn chunk(&self, bytes: Bytes) -> Chunk {
        self.0.fetch_add(bytes.len(), Relaxed);
        let meter = self.clone();
        Chunk::new(Bytes::from_owner(Metered { bytes, meter }))
    }

    pub(super) fn live_bytes(&self) -> usize {
        self.0.load(Relaxed)
    }
}

struct Metered {
    bytes: Bytes,
    meter: ChunkMeter,
}

impl AsRef<[u8]> for Metered {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Metered {
    fn drop(&mut self) {
        self.meter.0.fetch_sub(self.bytes.len(), Relaxed);
    }
}

/// Tells whether a chunk is still in use.
#[derive(Clone, Debug)]
pub struct WeakChunk(Weak<Shared>);

impl WeakChunk {
    /// Whether any clone of the chunk is left.
    pub fn is_alive(&self) -> bool {
        self.0.strong_count() > 0
    }

    /// The chunk, if any clone of it is left.
    pub fn upgrade(&self) -> Option<Chunk> {
        self.0.upgrade().map(Chunk)
    }
}

/// Some whole messages of a chunk.
#[derive(Clone, Debug)]
pub struct Slice {
    /// Where they are.
    pub chunk: Chunk,
    /// The offset of the first byte.
    pub start: u32,
    /// The offset after the last byte.
    pub end: u32,
}

impl Slice {
    /// The messages. Nothing is copied.
    pub fn bytes(&self) -> Bytes {
        (self.chunk.bytes()).slice(self.start as usize..self.end as usize)
    }

    /// Adds its messages to `counts`. All sessions that take slices of one chunk read it with the same `path_ids`.
    #[inline]
    pub fn count(&self, path_ids: Option<Families>, counts: &mut Counts) {
        let Shared { bytes, index } = &*self.chunk.0;
        let is_shared = || Arc::strong_count(&self.chunk.0) > 1;
        let index = index.get().or_else(|| {
            let path_ids = path_ids.filter(|_| is_shared())?;
            Some(index.get_or_init(|| ChunkIndex::of(bytes, path_ids).map(Box::new)))
        });
        let own = self.start as usize..self.end as usize;
        match index {
            Some(Some(index)) => index.count(self.start..self.end, counts),
            _ => _ = counts.add_messages(&bytes[own], path_ids),
        }
    }
}

impl From<Chunk> for Slice {
    fn from(chunk: Chunk) -> Slice {
        let end = chunk.bytes().len() as u32;
        Slice {
            chunk,
            start: 0,
            end,
        }
    }
}
