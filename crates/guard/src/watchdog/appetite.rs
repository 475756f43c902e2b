//! What one unit of guarded work allocates.
//!
//! A loop that allocates takes hundreds of megabytes before the watchdog calls it a hang, and an
//! interruption runs no destructor. So a unit that has taken more than any sound one does is
//! interrupted at once. And once a unit has taken much, its further blocks are noted, and freed if it
//! is interrupted: they belong to its frames or its buffers, and nobody looks at those again. Whatever
//! outlives a stage is allocated in [`lasting`](crate::lasting), where blocks are only counted.
#![allow(unsafe_code)]

use std::{alloc::Layout, cell::Cell, sync::atomic::Ordering::Relaxed};

use crate::run::{self, VITALS};

/// Blocks are noted beyond this. Few sound units come so far.
const NOTED_FROM_BYTES: usize = 4 << 20;
const MOST_NOTED: usize = 16 << 10;
const MOST_BYTES: usize = 32 << 20;
/// A sound unit may grow a few tables of any size, so no call counts for more than this.
const MOST_IN_A_CALL_BYTES: usize = MOST_BYTES / 4;

type Block = (usize, Layout);

thread_local! {
    static APPETITE: Appetite = const {
        Appetite {
            unit: Cell::new(0),
            bytes: Cell::new(0),
            noted: Cell::new(0),
            blocks: Cell::new(&[]),
        }
    };
}

struct Appetite {
    unit: Cell<u64>,
    bytes: Cell<usize>,
    /// So many of the `blocks` are in use.
    noted: Cell<usize>,
    blocks: Cell<&'static [Cell<Block>]>,
}

pub(super) fn watch() {
    let blocks = vec![Cell::new((0, Layout::new::<u8>())); MOST_NOTED].leak();
    APPETITE.with(|it| it.blocks.set(blocks));
}

/// Calls `count` if the thread is in a stage.
#[inline]
fn in_stage<T>(count: impl FnOnce(&Appetite) -> T) -> Option<T> {
    let vitals = VITALS.get().filter(|it| it.pace.load(Relaxed) != 0)?;
    APPETITE.with(|it| {
        let unit = vitals.unit.load(Relaxed);
        if it.unit.replace(unit) != unit {
            it.bytes.set(0);
            it.noted.set(0);
        }
        Some(count(it))
    })
}

/// Counts so many more bytes, and returns whether the unit has had too much.
#[inline]
pub(super) fn is_sated_by(bytes: usize) -> bool {
    let count = |it: &Appetite| {
        it.bytes.update(|all| all + bytes.min(MOST_IN_A_CALL_BYTES));
        it.bytes.get() > MOST_BYTES || it.noted.get() == MOST_NOTED
    };
    in_stage(count) == Some(true)
}

#[inline]
pub(super) fn note(block: *mut u8, layout: Layout) {
    in_stage(|it| {
        if it.bytes.get() > NOTED_FROM_BYTES
            && !block.is_null()
            && !run::is_lasting()
            && let Some(free) = it.blocks.get().get(it.noted.get())
        {
            free.set((block.expose_provenance(), layout));
            it.noted.update(|noted| noted + 1);
        }
    });
}

/// The block is gone or has moved, which has given back so many bytes.
#[inline]
pub(super) fn forget(block: *mut u8, bytes: usize) {
    in_stage(|it| {
        (it.bytes).update(|all| all.saturating_sub(bytes.min(MOST_IN_A_CALL_BYTES)));
        let noted = &it.blocks.get()[..it.noted.get()];
        if let Some(found) = noted.iter().rfind(|it| it.get().0 == block.addr()) {
            found.set(noted[noted.len() - 1].get());
            it.noted.set(noted.len() - 1);
        }
    });
}

/// Frees the blocks that were noted for a unit.
///
/// # Safety
///
/// The unit must have been interrupted, and nothing allocated since.
pub(crate) unsafe fn free_blocks_of(unit: u64) {
    let (blocks, noted) = APPETITE.with(|it| {
        let noted = it.noted.take() * usize::from(it.unit.get() == unit);
        (it.blocks.get(), noted)
    });
    for (address, layout) in blocks[..noted].iter().map(Cell::get) {
        // SAFETY: the unit allocated the block so, and did not free it. Outside of `lasting`, a stage
        // changes only what its caller forgets after an interruption.
        unsafe { std::alloc::dealloc(std::ptr::with_exposed_provenance_mut(address), layout) }
    }
}
