//! How many routes lie before each UPDATE of a chunk, so that sessions count their slices without reading them.

use std::ops::Range;

use bgp::{Counts, Families, ListKind};
use smallvec::SmallVec;

/// A filter's slice seldom has more UPDATEs than this, so its end is first sought that near its start.
const FEW_UPDATES: usize = 4;

pub(super) struct ChunkIndex {
    /// For each UPDATE and for the end.
    marks: Box<[Mark]>,
    /// UPDATEs in a row that have the same kind of list, with the number of the one that follows them.
    runs: SmallVec<[(ListKind, u32); 2]>,
}

#[derive(Clone, Copy, Default)]
struct Mark {
    offset: u32,
    routes_before: u32,
    run: u32,
}

impl ChunkIndex {
    /// None unless all messages are UPDATEs with one list of routes, as export's are.
    pub(super) fn of(chunk: &[u8], path_ids: Families) -> Option<ChunkIndex> {
        let mut runs = SmallVec::<[(ListKind, u32); 2]>::new();
        let (mut marks, mut next) = (Vec::new(), Mark::default());
        for (number, message) in (0..).zip(bgp::whole_messages(chunk)) {
            let (mut lists, mark) = (0, next);
            bgp::for_each_list(message, path_ids, |kind, count| {
                (lists, next.routes_before) = (lists + 1, next.routes_before + count);
                match runs.last_mut() {
                    Some((last, end)) if *last == kind => *end += 1,
                    _ => runs.push((kind, number + 1)),
                }
            });
            (lists == 1).then_some(())?;
            next.offset += message.len() as u32;
            let run = runs.len() as u32 - 1;
            marks.push(Mark { run, ..mark });
        }
        marks.push(next);
        let marks = marks.into();
        Some(ChunkIndex { marks, runs })
    }

    /// Adds the UPDATEs between two offsets.
    #[inline]
    pub(super) fn count(&self, bytes: Range<u32>, counts: &mut Counts) {
        let mut first = self.number_at(bytes.start, 0);
        let end = self.number_at(bytes.end, first);
        while first < end {
            let mark = self.marks[first];
            let (kind, run_end) = self.runs[mark.run as usize];
            let next = end.min(run_end as usize);
            let routes = self.marks[next].routes_before - mark.routes_before;
            counts.add_updates(kind, (next - first) as u64, routes.into());
            first = next;
        }
    }

    /// The number of the UPDATE that begins at `offset`, which is no lower than `least`.
    #[inline]
    fn number_at(&self, offset: u32, least: usize) -> usize {
        let (rest, last) = (&self.marks[least..], self.marks.len() - 1);
        let near = (rest.iter().take(FEW_UPDATES + 1)).position(|it| it.offset >= offset);
        match near {
            Some(skipped) => least + skipped,
            // Without filters, most slices are whole chunks.
            None if offset >= self.marks[last].offset => last,
            None => least + rest.partition_point(|it| it.offset < offset),
        }
    }
}

#[cfg(test)]
mod tests {
    use bgp::{Attributes, Dialect, Family, Nlri, Prefix};

    use super::*;
    use crate::{Chunk, Slice};

    #[test]
    fn every_slice_of_a_shared_chunk_counts_as_its_bytes_do() {
        let path_ids = Families::from_iter([Family::Ipv6]);
        let dialect = Dialect {
            add_path_out: path_ids,
            ..Dialect::default()
        };
        let (mut bytes, mut ends) = (Vec::new(), vec![0]);
        for number in 0..12_usize {
            let (text, next_hop) =
                [("10.0.0.0/24", "10.0.0.1"), ("1::/48", "1::1")][number / 3 % 2];
            let routes = vec![Nlri::from(text.parse::<Prefix>().unwrap()); number + 1];
            let attrs = Attributes::new(next_hop.parse().unwrap()).to_bytes();
            match number % 3 {
                2 => bgp::write_withdrawals(&mut bytes, &routes, &dialect),
                _ => bgp::write_announcements(&mut bytes, &attrs, &routes, &dialect).unwrap(),
            }
            ends.push(bytes.len() as u32);
        }
        assert!(ChunkIndex::of(&bytes, path_ids).is_some());
        let chunk = Chunk::new(bytes.into());
        for (first, &start) in ends.iter().enumerate() {
            for (after, &end) in ends.iter().enumerate().skip(first + 1) {
                let (chunk, mut counts) = (chunk.clone(), [Counts::default(), Counts::default()]);
                let slice = Slice { chunk, start, end };
                slice.count(Some(path_ids), &mut counts[0]);
                counts[1].add_messages(&slice.bytes(), Some(path_ids));
                assert_eq!(counts[0], counts[1]);
                assert_eq!(
                    counts[0].changes(),
                    (first as u64 + 1..=after as u64).sum::<u64>()
                );
            }
        }
    }
}
