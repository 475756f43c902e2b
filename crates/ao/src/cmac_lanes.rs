//! AES-CMAC (RFC 4493) of several texts side by side.
//!
//! Each block of one text must wait for the block before it, which leaves most of the processor's AES units idle.
//! The `cmac` crate has no way round that. It still checks all input, and the tests hold this against it.

use aes::cipher::BlockCipherEncrypt;
use aes::{Aes128Enc, Block};

pub(crate) const LANES: usize = 8;

/// The MACs of at most [`LANES`] texts, which have one length and are not empty.
pub(crate) fn macs(cipher: &Aes128Enc, texts: &[&[u8]]) -> impl Iterator<Item = [u8; 16]> + use<> {
    let mut states = [Block::default(); LANES];
    let mut absorb = |block_of: &dyn Fn(&[u8]) -> u128| {
        for (state, text) in states.iter_mut().zip(texts) {
            state.0 = (u128::from_ne_bytes(state.0) ^ block_of(text)).to_ne_bytes();
        }
        cipher.encrypt_blocks(&mut states);
    };
    let last_at = (texts[0].len() - 1) / 16 * 16;
    for at in (0..last_at).step_by(16) {
        absorb(&|text| u128::from_ne_bytes(*text[at..].first_chunk().expect("a whole block")));
    }
    let subkey = subkey(cipher, texts[0].len() - last_at == 16);
    absorb(&|text| {
        let (mut padded, rest) = ([0; 17], &text[last_at..]);
        padded[..rest.len()].copy_from_slice(rest);
        padded[rest.len()] = 0x80;
        u128::from_ne_bytes(*padded.first_chunk().expect("a whole block")) ^ subkey
    });
    states.into_iter().take(texts.len()).map(|it| it.0)
}

/// K1 for a last block that is whole, or else K2 (section 2.3), in the byte order of a block.
fn subkey(cipher: &Aes128Enc, is_whole: bool) -> u128 {
    let mut zeros = Block::default();
    cipher.encrypt_block(&mut zeros);
    let doubled = |it: u128| (it << 1) ^ ((it >> 127) * 0x87);
    let first = doubled(u128::from_be_bytes(zeros.0));
    if is_whole { first } else { doubled(first) }.to_be()
}

#[test]
fn each_lane_agrees_with_the_cmac_crate() {
    use cmac::{Cmac, KeyInit, Mac};
    let bytes = Vec::from_iter((0..200_u32).map(|it| (it * 151) as u8));
    for len in 1..100 {
        let key = &bytes[len..][..16];
        let texts = Vec::from_iter((0..=len % LANES).map(|at| &bytes[at..][..len]));
        let plain = |text| {
            Cmac::<Aes128Enc>::new_from_slice(key)
                .unwrap()
                .chain_update(text)
        };
        let right = texts.iter().map(|it| plain(it).finalize().into_bytes().0);
        assert!(macs(&Aes128Enc::new_from_slice(key).unwrap(), &texts).eq(right));
    }
}
