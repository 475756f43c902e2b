//! AS paths: the editable form, and a walk over the wire form.
//!
//! Stratus is never part of a confederation, so a path holds only sequences and sets.

use std::fmt;

use super::wire::words;
use crate::Reader;

/// The most AS numbers in one segment on the wire.
pub(crate) const MAX_SEGMENT: usize = 255;

/// Whether a segment is ordered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SegmentKind {
    /// AS_SET, left by aggregation.
    Set = 1,
    /// AS_SEQUENCE.
    Sequence = 2,
}

/// One segment of an AS path.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Segment {
    /// Whether it is ordered.
    pub kind: SegmentKind,
    /// Its AS numbers, nearest first.
    pub asns: Vec<u32>,
}

/// An AS path. It is displayed as `64500 64501 {64502,64503}`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct AsPath {
    /// Its segments, nearest first.
    pub segments: Vec<Segment>,
}

impl AsPath {
    /// A path that is one sequence.
    pub fn sequence(asns: impl IntoIterator<Item = u32>) -> AsPath {
        let segment = Segment {
            kind: SegmentKind::Sequence,
            asns: asns.into_iter().collect(),
        };
        let segments = if segment.asns.is_empty() {
            Vec::new()
        } else {
            vec![segment]
        };
        AsPath { segments }
    }

    /// Puts `asn` in front (RFC 4271 section 5.1.2).
    pub fn prepend(&mut self, asn: u32) {
        match self.segments.first_mut() {
            Some(Segment {
                kind: SegmentKind::Sequence,
                asns,
            }) if asns.len() < MAX_SEGMENT => {
                asns.insert(0, asn);
            }
            _ => self.segments.insert(
                0,
                Segment {
                    kind: SegmentKind::Sequence,
                    asns: vec![asn],
                },
            ),
        }
    }

    /// Every AS number, nearest first.
    pub fn asns(&self) -> impl Iterator<Item = u32> {
        self.segments
            .iter()
            .flat_map(|segment| segment.asns.iter().copied())
    }

    /// Replaces it by the path in `value`, reusing the memory of its segments.
    #[inline]
    pub(super) fn read(&mut self, value: &[u8]) -> Option<()> {
        let (mut reader, mut count) = (Reader::new(value), 0);
        while !reader.is_empty() {
            let raw = RawSegment::read(&mut reader, 4)?;
            let kind = raw.kind()?;
            if count == self.segments.len() {
                let asns = Vec::new();
                self.segments.push(Segment { kind, asns });
            }
            let segment = &mut self.segments[count];
            segment.kind = kind;
            segment.asns.clear();
            segment.asns.extend(words(raw.asns));
            count += 1;
        }
        self.segments.truncate(count);
        Some(())
    }

    #[inline]
    pub(super) fn wire_len(&self) -> usize {
        let lens = self.segments.iter().map(|it| it.asns.len());
        lens.map(|len| 2 * len.div_ceil(MAX_SEGMENT) + 4 * len)
            .sum()
    }

    #[inline]
    pub(super) fn write(&self, out: &mut Vec<u8>) {
        for segment in &self.segments {
            for asns in segment.asns.chunks(MAX_SEGMENT) {
                out.extend_from_slice(&[segment.kind as u8, asns.len() as u8]);
                (asns.iter()).for_each(|asn| out.extend_from_slice(&asn.to_be_bytes()));
            }
        }
    }
}

impl fmt::Display for AsPath {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (position, segment) in self.segments.iter().enumerate() {
            let (open, between, close) = match segment.kind {
                SegmentKind::Set => ("{", ",", "}"),
                SegmentKind::Sequence => ("", " ", ""),
            };
            write!(f, "{}{open}", if position == 0 { "" } else { " " })?;
            for (position, asn) in segment.asns.iter().enumerate() {
                write!(f, "{}{asn}", if position == 0 { "" } else { between })?;
            }
            f.write_str(close)?;
        }
        Ok(())
    }
}

/// One segment as it is on the wire.
#[derive(Clone, Copy)]
pub(crate) struct RawSegment<'a> {
    pub(crate) code: u8,
    pub(crate) count: u8,
    pub(crate) asns: &'a [u8],
}

impl<'a> RawSegment<'a> {
    /// Reads a segment whose AS numbers take `width` bytes each.
    #[inline]
    pub(crate) fn read(reader: &mut Reader<'a>, width: usize) -> Option<RawSegment<'a>> {
        let [code, count] = reader.array()?;
        let asns = reader.bytes(usize::from(count) * width)?;
        Some(RawSegment { code, count, asns })
    }

    #[inline]
    pub(crate) fn kind(&self) -> Option<SegmentKind> {
        match self.code {
            1 => Some(SegmentKind::Set),
            2 => Some(SegmentKind::Sequence),
            _ => None,
        }
    }

    /// What the segment adds to the path's length (RFC 4271 section 9.1.2.2, step a).
    #[inline]
    pub(crate) fn hops(&self) -> usize {
        match self.kind() {
            Some(SegmentKind::Set) => 1,
            Some(SegmentKind::Sequence) => self.count.into(),
            None => 0,
        }
    }
}

/// The segments in `value`, up to the first that is cut short.
#[inline]
pub(crate) fn segments(value: &[u8], width: usize) -> impl Iterator<Item = RawSegment<'_>> + Clone {
    let mut reader = Reader::new(value);
    std::iter::from_fn(move || RawSegment::read(&mut reader, width))
}
