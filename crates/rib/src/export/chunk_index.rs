//! How many routes lie before each UPDATE of a chunk, so that sessions count their slices without reading them.

use std::ops::Range;

use bgp::{Counts, Families, ListKind};
use smallvec::SmallVec;

pub(super) struct ChunkIndex {
    /// For each UPDATE and for the end: its offset, and the routes before that.
    marks: Box<[(u32, u32)]>,
    /// The numbers of UPDATEs in a row that have the same kind of list.
    runs: SmallVec<[(Range<u32>, ListKind); 2]>,
}

impl ChunkIndex {
    /// None unless all messages are UPDATEs with one list of routes, as export's are.
    pub(super) fn of(chunk: &[u8], path_ids: Families) -> Option<ChunkIndex> {
        let mut runs = SmallVec::<[(Range<u32>, ListKind); 2]>::new();
        let (mut marks, mut end, mut routes) = (vec![(0, 0)], 0, 0);
        for (number, message) in (0..).zip(bgp::whole_messages(chunk)) {
            let mut lists = 0;
            bgp::for_each_list(message, path_ids, |kind, count| {
                (lists, routes) = (lists + 1, routes + count);
                match runs.last_mut() {
                    Some((numbers, last)) if *last == kind => numbers.end += 1,
                    _ => runs.push((number..number + 1, kind)),
                }
            });
            (lists == 1).then_some(())?;
            end += message.len() as u32;
            marks.push((end, routes));
        }
        let marks = marks.into();
        Some(ChunkIndex { marks, runs })
    }

    /// Adds the UPDATEs between two offsets.
    #[inline]
    pub(super) fn count(&self, bytes: Range<u32>, counts: &mut Counts) {
        let (first, end) = (self.number_at(bytes.start), self.number_at(bytes.end));
        let skipped = self.runs.partition_point(|it| it.0.end <= first);
        for (numbers, kind) in self.runs[skipped..]
            .iter()
            .take_while(|it| it.0.start < end)
        {
            let (first, end) = (numbers.start.max(first), numbers.end.min(end));
            let routes = self.marks[end as usize].1 - self.marks[first as usize].1;
            counts.add_updates(*kind, (end - first).into(), routes.into());
        }
    }

    /// The number of the UPDATE that begins at `offset`.
    #[inline]
    fn number_at(&self, offset: u32) -> u32 {
        let last = self.marks.len() - 1;
        // Most slices are whole chunks.
        let number = match offset {
            0 => 0,
            _ if offset >= self.marks[last].0 => last,
            _ => self.marks.partition_point(|it| it.0 < offset),
        };
        number as u32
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
