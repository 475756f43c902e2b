//! MD5 (RFC 1321) of many messages at once.
//!
//! Each step of MD5 needs the result of the last, so one message cannot be hurried. But a vector
//! has room for the same step of several messages, each in a *lane*. The one implementation here is
//! compiled for each instruction set, and `fearless_simd` picks the widest at run time.

use std::array;
use std::ops::Range;
use std::sync::LazyLock;

use fearless_simd::{Level, dispatch, prelude::*, u8x64, u32x16};
use md5::{Digest, Md5};

pub(crate) type Hash = [u8; 16];

const LANES: usize = 16;
const BLOCK_BYTES: usize = 64;
/// With fewer messages, the idle lanes cost more than the others gain.
const LEAST_MESSAGES: usize = 4;

const START: [u32; 4] = [0x6745_2301, 0xefcd_ab89, 0x98ba_dcfe, 0x1032_5476];
const ROTATIONS: [[u32; 4]; 4] = [
    [7, 12, 17, 22],
    [5, 9, 14, 20],
    [4, 11, 16, 23],
    [6, 10, 15, 21],
];
/// The first 32 bits of the fractions of |sin 1| to |sin 64|.
#[rustfmt::skip]
const SINES: [u32; 64] = [
    0xd76aa478, 0xe8c7b756, 0x242070db, 0xc1bdceee, 0xf57c0faf, 0x4787c62a, 0xa8304613, 0xfd469501,
    0x698098d8, 0x8b44f7af, 0xffff5bb1, 0x895cd7be, 0x6b901122, 0xfd987193, 0xa679438e, 0x49b40821,
    0xf61e2562, 0xc040b340, 0x265e5a51, 0xe9b6c7aa, 0xd62f105d, 0x02441453, 0xd8a1e681, 0xe7d3fbc8,
    0x21e1cde6, 0xc33707d6, 0xf4d50d87, 0x455a14ed, 0xa9e3e905, 0xfcefa3f8, 0x676f02d9, 0x8d2a4c8a,
    0xfffa3942, 0x8771f681, 0x6d9d6122, 0xfde5380c, 0xa4beea44, 0x4bdecfa9, 0xf6bb4b60, 0xbebfbc70,
    0x289b7ec6, 0xeaa127fa, 0xd4ef3085, 0x04881d05, 0xd9d4d039, 0xe6db99e5, 0x1fa27cf8, 0xc4ac5665,
    0xf4292244, 0x432aff97, 0xab9423a7, 0xfc93a039, 0x655b59c3, 0x8f0ccc92, 0xffeff47d, 0x85845dd1,
    0x6fa87e4f, 0xfe2ce6e0, 0xa3014314, 0x4e0811a1, 0xf7537e82, 0xbd3af235, 0x2ad7d2bb, 0xeb86d391,
];

/// One wrong signature stalls a session, and we cannot test every processor. So a process uses
/// vectors only if it has seen them agree with the `md5` crate on its own.
static LEVEL: LazyLock<Option<Level>> =
    LazyLock::new(|| Some(Level::new()).filter(|&level| agrees_with_plain_code(level)));

fn agrees_with_plain_code(level: Level) -> bool {
    let text: [u8; 200] = array::from_fn(|at| (at * 151) as u8);
    let mut messages = Messages::default();
    for start in 0..text.len() {
        messages.put(&text[start..]);
        messages.end_message();
    }
    messages.hash_with(Some(level)) == messages.hash_with(None)
}

/// Messages that wait to be hashed.
#[derive(Debug, Default)]
pub(crate) struct Messages {
    /// End to end, each padded to whole blocks.
    bytes: Vec<u8>,
    /// Without their padding.
    spans: Vec<Range<usize>>,
}

/// The padding is a one bit, zeros, and eight bytes of length.
fn padded(span: &Range<usize>) -> Range<usize> {
    span.start..(span.end + 9).next_multiple_of(BLOCK_BYTES)
}

impl Messages {
    /// Appends to the message that is being written.
    pub(crate) fn put(&mut self, part: &[u8]) {
        self.bytes.extend_from_slice(part);
    }

    pub(crate) fn end_message(&mut self) {
        let span = self.spans.last().map_or(0, |last| padded(last).end)..self.bytes.len();
        self.bytes.push(0x80);
        self.bytes.resize(padded(&span).end - 8, 0);
        self.put(&(8 * span.len() as u64).to_le_bytes());
        self.spans.push(span);
    }

    /// All that has been put, which stays in its place until [`Self::clear`].
    pub(crate) fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub(crate) fn clear(&mut self) {
        self.bytes.clear();
        self.spans.clear();
    }

    /// The hash of each message, in order.
    pub(crate) fn hash(&self) -> Vec<Hash> {
        self.hash_with(*LEVEL)
    }

    fn hash_with(&self, level: Option<Level>) -> Vec<Hash> {
        // A vector takes as long as its longest message, so like lengths go together.
        let mut order = Vec::from_iter(0..self.spans.len());
        order.sort_unstable_by_key(|&it| std::cmp::Reverse(self.spans[it].len()));
        let mut hashes = vec![Hash::default(); order.len()];
        for group in order.chunks(LANES) {
            let span = |lane: usize| &self.spans[group[lane % group.len()]];
            if let Some(level) = level.filter(|_| group.len() >= LEAST_MESSAGES) {
                let lanes = array::from_fn(|lane| self.bytes[padded(span(lane))].as_chunks().0);
                let found = dispatch!(level, simd => hash_lanes(simd, &lanes));
                (group.iter().zip(found)).for_each(|(&it, hash)| hashes[it] = hash);
            } else {
                for (lane, &it) in group.iter().enumerate() {
                    hashes[it] = Md5::digest(&self.bytes[span(lane).clone()]).into();
                }
            }
        }
        hashes
    }
}

/// The first message is the longest. All that this calls is inlined, or it would be compiled only
/// for the baseline instruction set.
#[inline(always)]
fn hash_lanes<S: Simd>(simd: S, lanes: &[&[[u8; BLOCK_BYTES]]; LANES]) -> [Hash; LANES] {
    let zero = u32x16::splat(simd, 0);
    let mut state = [
        zero + START[0],
        zero + START[1],
        zero + START[2],
        zero + START[3],
    ];
    let mut hashes = [Hash::default(); LANES];
    for at in 0..lanes[0].len() {
        let mut rows = [zero; LANES];
        for (row, blocks) in rows.iter_mut().zip(lanes) {
            if let Some(block) = blocks.get(at) {
                *row = u8x64::load_array_ref(simd, block).bitcast();
            }
        }
        // Four perfect shuffles transpose 16 by 16, so that each vector has one word of every block.
        let words = shuffle(shuffle(shuffle(shuffle(rows))));
        compress(&mut state, &words);
        for (lane, blocks) in lanes.iter().enumerate() {
            if blocks.len() == at + 1 {
                for (bytes, word) in hashes[lane].as_chunks_mut().0.iter_mut().zip(&state) {
                    *bytes = word.as_slice()[lane].to_le_bytes();
                }
            }
        }
    }
    hashes
}

#[inline(always)]
fn shuffle<S: Simd>(rows: [u32x16<S>; LANES]) -> [u32x16<S>; LANES] {
    let mut out = rows;
    for at in 0..LANES / 2 {
        (out[2 * at], out[2 * at + 1]) = rows[at].interleave(rows[at + LANES / 2]);
    }
    out
}

#[inline(always)]
fn compress<S: Simd>(state: &mut [u32x16<S>; 4], words: &[u32x16<S>; 16]) {
    let mut next = *state;
    // Written out, so that each step's rotation and word are constants.
    macro_rules! fours {
        ($($first:literal)*) => {$(
            next = step(next, words, $first);
            next = step(next, words, $first + 1);
            next = step(next, words, $first + 2);
            next = step(next, words, $first + 3);
        )*};
    }
    fours!(0 4 8 12 16 20 24 28 32 36 40 44 48 52 56 60);
    for (word, next) in state.iter_mut().zip(next) {
        *word += next;
    }
}

#[inline(always)]
fn step<S: Simd>(
    [a, b, c, d]: [u32x16<S>; 4],
    words: &[u32x16<S>; 16],
    number: usize,
) -> [u32x16<S>; 4] {
    let (mixed, word) = match number / 16 {
        0 => (d ^ (b & (c ^ d)), number),
        1 => (c ^ (d & (b ^ c)), 5 * number + 1),
        2 => (b ^ c ^ d, 3 * number + 5),
        _ => (c ^ (b | !d), 7 * number),
    };
    let sum = a + words[word % 16] + SINES[number] + mixed;
    let bits = ROTATIONS[number / 16][number % 4];
    [d, b + ((sum << bits) | (sum >> (32 - bits))), b, c]
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// Every instruction set that this processor has.
    fn levels() -> Vec<Level> {
        let best = Level::new();
        #[cfg(target_arch = "x86_64")]
        let lower = [
            best.as_avx2().map(Level::Avx2),
            best.as_sse4_2().map(Level::Sse4_2),
        ];
        #[cfg(not(target_arch = "x86_64"))]
        let lower = [None];
        let lower = lower.into_iter().flatten().chain([Level::baseline()]);
        [best].into_iter().chain(lower).collect()
    }

    #[test]
    fn this_processor_passes_the_check_at_start() {
        assert!(LEVEL.is_some() && levels().into_iter().all(agrees_with_plain_code));
    }

    proptest! {
        #[test]
        fn every_instruction_set_agrees_with_the_md5_crate(
            batches in vec(vec(vec(any::<u8>(), 0..300), 0..50), 2),
        ) {
            let mut messages = Messages::default();
            for batch in &batches {
                messages.clear();
                for message in batch {
                    message.chunks(70).for_each(|part| messages.put(part));
                    messages.end_message();
                }
                let right = Vec::from_iter(batch.iter().map(|it| Hash::from(Md5::digest(it))));
                for level in levels().into_iter().map(Some).chain([None]) {
                    prop_assert_eq!(&messages.hash_with(level), &right);
                }
            }
        }
    }

    /// `cargo test --release -p stratus-wire --lib speed -- --ignored --nocapture`
    #[test]
    #[ignore = "a benchmark"]
    fn speed() {
        let mut messages = Messages::default();
        for level in levels().into_iter().map(Some).chain([None]) {
            let ns = [(4, 1490), (16, 1490), (64, 1490), (64, 55)].map(|(count, bytes)| {
                let times = (0..2000).map(|_| {
                    let began = Instant::now();
                    messages.clear();
                    for _ in 0..count {
                        messages.put(&[7; 1490][..bytes]);
                        messages.end_message();
                    }
                    std::hint::black_box(messages.hash_with(level));
                    began.elapsed().as_nanos() / count
                });
                (count, bytes, times.min().unwrap())
            });
            println!("{level:?}, (segments, bytes, ns for each): {ns:?}");
        }
    }
}
