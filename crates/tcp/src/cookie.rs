//! SYN cookies (RFC 4987 section 3.6): answering a SYN without remembering it.
//!
//! Our initial sequence number holds what the SYN offered, and a keyed hash of that, the addresses
//! and the peer's own number. The peer's ACK brings it all back. Any node that has the key can
//! answer, so a flood need not be carried to the peer's owner.
//!
//! The first few bits of the hash are a *tag*, which is so simple to compute that a packet filter can
//! tell the peer's ACK from a blind flood.

use std::hash::Hasher;
use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use crate::handshake::{self, MAX_SCALE};
use crate::receive::Receiver;
use crate::state::LEAST_MSS;
use crate::{Flags, Opened, Options, Segment, Settings, Transmit};

/// The peer's MSS is rounded down to one of these. Nobody is sent less than the first.
const SIZES: [u16; 4] = [LEAST_MSS, 512, 1220, 1460];
const NO_SCALE: u32 = MAX_SCALE as u32 + 1;
/// Two bits for the MSS, four for the window scale, and one for SACK. The hash has the other 25.
const OFFER_MASK: u32 = 0x7f;
/// The part of a marked sequence number that is random. The rest is a hash of it.
const UNMARKED_MASK: u32 = 0xffff;

/// The secret behind tags. All slots have the same, as a filter has no room for more. Whoever has
/// seen a tag guesses a cookie 64 times as fast, so it must last no longer than a key for cookies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TagKey([u32; 2]);

impl TagKey {
    /// The bits of our initial sequence numbers that are their tag.
    pub const MASK: u32 = 0xfc00_0000;
    /// That of each round of [`Self::tag`].
    pub const MULTIPLIER: u32 = 0x9e37_79b1;

    /// What a tag's hash begins with, and the words that it takes in after the address and the ports.
    pub fn words(self) -> (u32, [u32; 4]) {
        let [first, second] = self.0;
        (first, [second, first, !second, !first])
    }

    /// The tag of the connection from `remote` to a port of ours.
    pub fn tag(self, remote: SocketAddr, local_port: u16) -> u32 {
        let (address, length) = match remote.ip() {
            IpAddr::V4(address) => (address.to_bits().into(), 1),
            IpAddr::V6(address) => (address.to_bits(), 4),
        };
        let address = (0..length).rev().map(|at| (address >> (32 * at)) as u32);
        let ports = u32::from(remote.port()) << 16 | u32::from(local_port);
        let (seed, last) = self.words();
        let round = |hash: u32, word: u32| {
            let product = (hash ^ word).wrapping_mul(Self::MULTIPLIER);
            product ^ product >> 15
        };
        address.chain([ports]).chain(last).fold(seed, round) & Self::MASK
    }
}

/// The secret behind cookies, which ends in that of tags. It must be replaced from time to time.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CookieKey(pub [u8; 16]);

impl CookieKey {
    /// The first half of this key, and `tags`.
    pub fn with_tags(mut self, tags: TagKey) -> CookieKey {
        self.0[8..].copy_from_slice(tags.0.map(u32::to_be_bytes).as_flattened());
        self
    }

    /// Its second half.
    pub fn tags(&self) -> TagKey {
        let bits = u128::from_be_bytes(self.0);
        TagKey([(bits >> 32) as u32, bits as u32])
    }

    /// The SYN-ACK for `syn`.
    pub fn answer(&self, syn: &Segment, settings: Settings) -> Transmit {
        let (offer, scaled) = handshake::negotiate(syn.dst, syn.src, 0, syn.seq, &syn.options);
        let size = SIZES.iter().rposition(|&size| size <= offer.remote_mss);
        let scale = if scaled {
            offer.remote_scale.into()
        } else {
            NO_SCALE
        };
        let bits = size.unwrap_or(0) as u32 | scale << 2 | u32::from(offer.sack) << 6;
        let isn = self.cookie(syn.dst, syn.src, syn.seq, bits);
        let window = Receiver::new().window();
        let offer = Some(&(offer, scaled));
        handshake::syn(syn.dst, syn.src, isn, offer, settings, window)
    }

    /// What the handshake settled, if `ack` is the peer's first segment after one of our cookies.
    pub fn redeem(&self, ack: &Segment) -> Option<Opened> {
        let (isn, remote_isn) = (ack.ack.wrapping_sub(1), ack.seq.wrapping_sub(1));
        let bits = isn & OFFER_MASK;
        if ack.flags & (Flags::SYN | Flags::ACK | Flags::RST) != Flags::ACK
            || isn != self.cookie(ack.dst, ack.src, remote_isn, bits)
        {
            return None;
        }
        let scale = bits >> 2 & 0xf;
        let options = Options {
            mss: Some(SIZES[bits as usize & 3]),
            window_scale: (scale != NO_SCALE).then_some(scale as u8),
            sack_permitted: bits >> 6 == 1,
            ..Options::default()
        };
        Some(handshake::negotiate(ack.dst, ack.src, isn, remote_isn, &options).0)
    }

    /// An initial sequence number for a handshake that is remembered. It opens no connection by
    /// itself, but [`Self::expects`] knows the peer's answer to it.
    pub fn mark(&self, local: SocketAddr, remote: SocketAddr, random: u32) -> u32 {
        let random = random & UNMARKED_MASK;
        self.hash(local, remote, &[random]) & !UNMARKED_MASK | random
    }

    /// Whether a segment acknowledges a cookie or a marked number, as one forgery in 65,000 does.
    pub fn expects(&self, ack: &Segment) -> bool {
        let isn = ack.ack.wrapping_sub(1);
        isn == self.mark(ack.dst, ack.src, isn) || self.redeem(ack).is_some()
    }

    fn cookie(&self, local: SocketAddr, remote: SocketAddr, remote_isn: u32, bits: u32) -> u32 {
        self.hash(local, remote, &[remote_isn, bits]) & !OFFER_MASK | bits
    }

    fn hash(&self, local: SocketAddr, remote: SocketAddr, words: &[u32]) -> u32 {
        let mut hasher = SipHasher13::new_with_key(&self.0);
        for end in [local, remote] {
            match end.ip() {
                IpAddr::V4(address) => hasher.write(&address.octets()),
                IpAddr::V6(address) => hasher.write(&address.octets()),
            }
            hasher.write(&end.port().to_be_bytes());
        }
        (words.iter()).for_each(|word| hasher.write(&word.to_be_bytes()));
        hasher.finish() as u32 & !TagKey::MASK | self.tags().tag(remote, local.port())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SETTINGS: Settings = Settings {
        mtu: 1500,
        signed: false,
    };

    #[test]
    fn a_cookie_brings_the_offer_back_and_fits_nothing_else() {
        let key = CookieKey([7; 16]);
        for (mss, kept_mss, window_scale) in [
            (9000, 1460, Some(14)),
            (1300, 1220, Some(0)),
            (512, 512, None),
            (300, LEAST_MSS, None),
        ] {
            let syn = Segment {
                src: "192.0.2.1:5000".parse().unwrap(),
                dst: "192.0.2.2:179".parse().unwrap(),
                seq: u32::MAX,
                ack: 0,
                flags: Flags::SYN,
                window: 100,
                options: Options {
                    mss: Some(mss),
                    window_scale,
                    sack_permitted: window_scale.is_some(),
                    ..Options::default()
                },
                payload: &[],
            };
            let answer = key.answer(&syn, SETTINGS);
            assert_eq!(
                answer.options.window_scale.is_some(),
                window_scale.is_some()
            );
            let ack = Segment {
                seq: answer.ack,
                ack: answer.seq.wrapping_add(1),
                flags: Flags::ACK,
                ..syn.clone()
            };
            let (offered, _) =
                handshake::negotiate(syn.dst, syn.src, answer.seq, syn.seq, &syn.options);
            let expected = Opened {
                remote_mss: kept_mss,
                ..offered
            };
            assert_eq!(key.redeem(&ack), Some(expected));
            let marked = Segment {
                ack: key.mark(syn.dst, syn.src, 77).wrapping_add(1),
                ..ack.clone()
            };
            assert!(key.expects(&ack) && key.expects(&marked));
            assert_eq!(key.redeem(&marked), None);
            assert_eq!(CookieKey([8; 16]).redeem(&ack), None);
            let forgeries: [fn(&mut Segment); 4] = [
                |it| it.seq += 1,
                |it| it.ack ^= 4,
                |it| it.src.set_port(5001),
                |it| it.flags |= Flags::RST,
            ];
            for forge in forgeries {
                let mut forged = ack.clone();
                forge(&mut forged);
                assert!(key.redeem(&forged).is_none() && !key.expects(&forged));
            }
        }
    }
}
