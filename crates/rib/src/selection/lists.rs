//! The rankings of a ranked decision, and the index by which a location finds its own.
//!
//! A list has the best path first. The first list is for the reflector's own location, and for every location
//! that the index does not name. Locations keep their whole ids, as a decision outlives the configuration that made it.
//!
//! ```text
//! lists:  | count | location ..., rising | for each, the number of its list's first entry | entry ... |
//! entry:  | path id, with LAST at the end of a list | offset of the path |
//! ```
//!
//! Those numbers take one byte and the offsets two, unless the count has WIDE. Then both take four.

use config::LocationId;

const LAST: u8 = 0x80;
const WIDE: u32 = 1 << 23;
const COUNT_LEN: usize = 3;

/// The path ids and offsets of one ranking.
#[derive(Clone, Copy, Default)]
pub(super) struct List<'a> {
    /// With the entries of later lists. Empty after the last of this one.
    entries: &'a [u8],
    is_wide: bool,
}

impl<'a> List<'a> {
    pub(super) const ONLY_THE_FIRST: List<'static> = List {
        entries: &[1 | LAST, 0, 0],
        is_wide: false,
    };

    #[inline]
    pub(super) fn find(lists: &'a [u8], location: LocationId) -> Option<List<'a>> {
        let (&[high, middle, low], rest) = lists.split_first_chunk::<COUNT_LEN>()?;
        let head = u32::from_be_bytes([0, high, middle, low]);
        let (count, is_wide) = ((head & !WIDE) as usize, head & WIDE != 0);
        let (locations, rest) = rest.split_at_checked(4 * count)?;
        let (numbers, entries) = rest.split_at_checked(count * if is_wide { 4 } else { 1 })?;
        let found = (locations.as_chunks().0)
            .binary_search_by_key(&location.0, |&it| u32::from_be_bytes(it));
        let start = match (found, is_wide) {
            (Err(_), _) => 0,
            (Ok(at), false) => 3 * usize::from(numbers[at]),
            (Ok(at), true) => 5 * u32::from_be_bytes(numbers.as_chunks().0[at]) as usize,
        };
        let entries = entries.get(start..)?;
        Some(List { entries, is_wide })
    }

    /// Equal for the locations of one decision that share a list.
    pub(super) fn address(self) -> usize {
        self.entries.as_ptr().addr()
    }
}

impl Iterator for List<'_> {
    type Item = (u8, usize);

    #[inline]
    fn next(&mut self) -> Option<(u8, usize)> {
        let (id, offset, rest) = match (self.is_wide, self.entries) {
            (false, &[id, a, b, ref rest @ ..]) => (id, [0, 0, a, b], rest),
            (true, &[id, a, b, c, d, ref rest @ ..]) => (id, [a, b, c, d], rest),
            _ => return None,
        };
        self.entries = if id & LAST == 0 { rest } else { &[] };
        Some((id & !LAST, u32::from_be_bytes(offset) as usize))
    }
}

#[derive(Default)]
pub(super) struct ListWriter {
    /// A location in the high half, and the number of its list's first entry in the low.
    index: Vec<u64>,
    entries: Vec<(u8, u32)>,
}

impl ListWriter {
    pub(super) fn clear(&mut self) {
        self.index.clear();
        self.entries.clear();
    }

    /// Adds a list of at least one path id and offset.
    pub(super) fn add(&mut self, locations: &[LocationId], list: impl Iterator<Item = (u8, u32)>) {
        let first = self.entries.len();
        (self.index).extend((locations.iter()).map(|it| u64::from(it.0) << 32 | first as u64));
        self.entries.extend(list);
        self.entries[first..].last_mut().expect("it has a path").0 |= LAST;
    }

    pub(super) fn write(&mut self, out: &mut Vec<u8>) {
        self.index.sort_unstable();
        let is_wide = self.entries.len() > 1 << u8::BITS
            || self.entries.iter().any(|it| it.1 > u16::MAX.into());
        assert!(self.index.len() < WIDE as usize);
        let head = self.index.len() as u32 | if is_wide { WIDE } else { 0 };
        out.extend_from_slice(&head.to_be_bytes()[4 - COUNT_LEN..]);
        out.extend((self.index.iter()).flat_map(|it| ((it >> 32) as u32).to_be_bytes()));
        if is_wide {
            out.extend(self.index.iter().flat_map(|&it| (it as u32).to_be_bytes()));
        } else {
            out.extend(self.index.iter().map(|&it| it as u8));
        }
        for &(id, offset) in &self.entries {
            let [a, b, c, d] = offset.to_be_bytes();
            match is_wide {
                true => out.extend([id, a, b, c, d]),
                false => out.extend([id, c, d]),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn each_location_finds_its_list_and_a_stranger_the_first_at_either_width() {
        let (rng, mut writer) = (&mut StdRng::seed_from_u64(1), ListWriter::default());
        for lists in (1..300).step_by(3) {
            let most_offset = [0xffff, 0x1_0010][lists % 2];
            let make = |number: usize| {
                let entry = |id| (id, rng.random_range(0xff00..=most_offset));
                let list = Vec::from_iter((1..=1 + (number % 3) as u8).map(entry));
                let locations = (0..number.min(2)).map(|_| LocationId(rng.random()));
                (Vec::from_iter(locations), list)
            };
            let (all, mut bytes) = (Vec::from_iter((0..lists).map(make)), Vec::new());
            writer.clear();
            (all.iter()).for_each(|(locations, list)| writer.add(locations, list.iter().copied()));
            writer.write(&mut bytes);
            let found = |location| {
                let list = List::find(&bytes, location).unwrap();
                Vec::from_iter(list.map(|(id, offset)| (id, offset as u32)))
            };
            assert_eq!(found(LocationId::named("a stranger")), all[0].1);
            for (locations, list) in &all {
                assert!(locations.iter().all(|&it| found(it) == *list));
            }
        }
    }
}
