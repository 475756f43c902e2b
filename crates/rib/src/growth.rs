//! Growing the long-lived lists of routes, which are most of a node's memory.
//!
//! Doubling would leave a third of them unused. A fixed smaller factor wastes twice: the list has room to spare, and the
//! allocator rounds that up again. Both are resident, as blocks are reused. So a list takes all of an allocator's block.

/// Allocators have so many sizes of block between two powers of two.
const SIZES_PER_DOUBLING: usize = 4;
/// A larger block has pages of its own, and the allocator takes some bytes of those. Without room for them it adds more pages.
const LARGE_BLOCK_BYTES: usize = 80 << 10;
const HEADER_BYTES: usize = 8 << 10;

/// Makes room for `more` items, and for as many besides as fit into the same block.
#[inline]
pub(crate) fn reserve<T>(list: &mut Vec<T>, more: usize) {
    if list.capacity() - list.len() < more {
        list.reserve_exact(
            block_bytes((list.len() + more) * size_of::<T>()) / size_of::<T>() - list.len(),
        );
    }
}

/// What can be used of the smallest block that has so many bytes.
fn block_bytes(least_bytes: usize) -> usize {
    let header_bytes = HEADER_BYTES * usize::from(least_bytes > LARGE_BLOCK_BYTES);
    let whole_bytes = least_bytes + header_bytes;
    let step_bytes = (1 << whole_bytes.ilog2()) / SIZES_PER_DOUBLING;
    whole_bytes.next_multiple_of(step_bytes.max(1)) - header_bytes
}

#[test]
fn a_list_fills_its_block_and_seldom_moves() {
    let (mut list, mut moves) = (Vec::<[u8; 60]>::new(), 0);
    for len in 1..100_000 {
        moves += usize::from(list.len() == list.capacity());
        reserve(&mut list, 1);
        list.push([0; _]);
        let bytes = 60 * list.capacity();
        assert!(list.capacity() <= len + len / 3 && block_bytes(bytes) - bytes < 60);
    }
    assert!(moves <= 17 * SIZES_PER_DOUBLING, "{moves}");
}
