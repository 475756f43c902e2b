//! A set of any size in a program of a fixed size: a Bloom filter whose bits for one key all lie
//! in one word. It never misses a member, and takes a few others for members too.

use libc::{BPF_AND, BPF_LSH, BPF_MOD, BPF_MUL, BPF_OR, BPF_RSH, BPF_XOR};

use super::code::*;

/// The same code computes tags.
const MULTIPLIER: u32 = node::TagKey::MULTIPLIER;
/// Where the numbers of a key's bits lie in its hash, once that has been mixed again.
const BIT_FIELDS: [u32; 4] = [27, 22, 17, 12];

/// The cells that this module overwrites.
const HASH: u32 = 14;
const BITS: u32 = 15;

pub(super) fn hash(seed: u32, words: impl IntoIterator<Item = u32>) -> u32 {
    words.into_iter().fold(seed, |hash, word| {
        let product = (hash ^ word).wrapping_mul(MULTIPLIER);
        product ^ product >> 15
    })
}

/// Leaves [`hash`] in A, of the words that the pieces load.
pub(super) fn hash_code(seed: u32, words: impl IntoIterator<Item = Code>) -> Code {
    [constant(seed), mix_code(words)].concat()
}

/// Goes on with the hash in A.
pub(super) fn mix_code(words: impl IntoIterator<Item = Code>) -> Code {
    let mix = |word| {
        let product = [
            store(HASH),
            word,
            alu_cell(BPF_XOR, HASH),
            alu(BPF_MUL, MULTIPLIER),
        ];
        [
            product.concat(),
            copy_to_x(),
            alu(BPF_RSH, 15),
            alu_x(BPF_XOR),
        ]
        .concat()
    };
    words.into_iter().flat_map(mix).collect()
}

/// Runs `otherwise` unless the hash in A is one of `members`. They get so many words.
pub(super) fn unless_member(members: &[u32], words: usize, otherwise: Code) -> Code {
    let mut absent = vec![u32::MAX; words];
    for hash in members {
        for field in BIT_FIELDS {
            absent[*hash as usize % words] &= !(1 << (hash.wrapping_mul(MULTIPLIER) >> field & 31));
        }
    }
    let add_bit = |field| {
        let number = [
            recall(HASH),
            alu(BPF_MUL, MULTIPLIER),
            alu(BPF_RSH, field),
            alu(BPF_AND, 31),
        ];
        let bit = [copy_to_x(), constant(1), alu_x(BPF_LSH)];
        [
            number.concat(),
            bit.concat(),
            alu_cell(BPF_OR, BITS),
            store(BITS),
        ]
        .concat()
    };
    [
        [store(HASH), constant(0), store(BITS)].concat(),
        BIT_FIELDS.map(add_bit).concat(),
        [recall(HASH), alu(BPF_MOD, words as u32), look_up(&absent)].concat(),
        [recall(BITS), alu_x(BPF_AND), unless_is(0, otherwise)].concat(),
    ]
    .concat()
}
