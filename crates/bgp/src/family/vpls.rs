//! VPLS (RFC 4761), with the pseudowires of RFC 6624, and the auto-discovery of RFC 6074.
//!
//! ```text
//! NLRI: | length: 2 | route distinguisher | edge: 2 | block offset: 2 | block size: 2 | label base: 3 | TLVs |
//!   or: | length: 2 | route distinguisher | PE's address |
//! key:  | route distinguisher | which of the two | the four bytes after it |
//! ```

use super::{
    Codec, Field, Flaw, Framing, Spec,
    parts::{self, Kind::*, Part},
};
use crate::{OpaquePayload, Reader, nlri::NextHop};

pub(super) const VPLS: Spec = Spec {
    name: "vpls",
    afi: 25,
    safi: 65,
    next_hop: NextHop::EITHER,
    codec: Some(&Vpls),
};

const DISCOVERY: u8 = 0;
const BLOCK: u8 = 1;
static KEYS: [&[Part]; 2] = [
    &[("rd", Rd), ("pe", LastAddress)],
    &[("rd", Rd), ("edge", Number(2)), ("offset", Number(2))],
];
/// The size and the base of a withdrawn block, if they are no longer known.
const NO_BLOCK: [u8; 5] = [0; 5];

/// The fields of an NLRI after its length.
fn pieces<'a>(key: &'a [u8], payload: &'a [u8]) -> [&'a [u8]; 3] {
    match key.split_at_checked(8) {
        Some((rd, [BLOCK, rest @ ..])) if payload.is_empty() => [rd, rest, &NO_BLOCK],
        Some((rd, [_, rest @ ..])) => [rd, rest, payload],
        _ => [&[]; 3],
    }
}

struct Vpls;

impl Codec for Vpls {
    fn framing(&self) -> Framing {
        Framing::Wide
    }

    fn read(
        &self,
        reader: &mut Reader<'_>,
        field: Field<'_>,
        key: &mut Vec<u8>,
    ) -> Result<OpaquePayload, Flaw> {
        let len = reader.u16().ok_or(Flaw::Unbounded)?;
        let body = reader.bytes(len.into()).ok_or(Flaw::Unbounded)?;
        let form = match len {
            12 => DISCOVERY,
            17.. => BLOCK,
            _ => return Err(Flaw::BadKey),
        };
        key.extend_from_slice(&body[..8]);
        key.push(form);
        key.extend_from_slice(&body[8..12]);
        if field.is_withdrawal {
            let names_block = field.has_block_in_key && !body[12..].starts_with(&NO_BLOCK);
            return Ok(self.in_withdrawal(if names_block { &body[12..] } else { &[] }));
        }
        OpaquePayload::new(&body[12..]).ok_or(Flaw::BadPayload)
    }

    fn write(&self, key: &[u8], payload: &[u8], out: &mut Vec<u8>) {
        out.extend((self.wire_len(key, payload) as u16 - 2).to_be_bytes());
        (pieces(key, payload).iter()).for_each(|it| out.extend_from_slice(it));
    }

    fn wire_len(&self, key: &[u8], payload: &[u8]) -> usize {
        2 + pieces(key, payload)
            .iter()
            .map(|it| it.len())
            .sum::<usize>()
    }

    /// GoBGP tells routes apart by the block's size and base too. The TLVs change with the circuits' state.
    fn in_withdrawal(&self, payload: &[u8]) -> OpaquePayload {
        (payload.get(..NO_BLOCK.len()).and_then(OpaquePayload::new)).unwrap_or_default()
    }

    fn show(&self, key: &[u8]) -> Option<String> {
        let all = KEYS.get(usize::from(*key.get(8)?))?;
        parts::show(all, &pieces(key, &[])[..2].concat())
    }

    fn parse(&self, text: &str) -> Option<Vec<u8>> {
        [DISCOVERY, BLOCK].into_iter().find_map(|form| {
            let mut key = parts::parse(KEYS[usize::from(form)], text)?;
            key.insert(8, form);
            Some(key)
        })
    }

    fn example(&self) -> &'static str {
        "rd=65000:1,edge=1,offset=1"
    }

    fn has_rd(&self) -> bool {
        true
    }

    /// Auto-discovery (RFC 6074) came after label blocks.
    fn packing_class(&self, key: &[u8]) -> u8 {
        (key.get(8) == Some(&DISCOVERY)).into()
    }

    fn fields(&self, _: &[u8], payload: &[u8]) -> Option<String> {
        let (block, tlvs) = payload.split_at_checked(NO_BLOCK.len())?;
        let mut text = format!("size={}", parts::number(&block[..2]));
        if !tlvs.is_empty() {
            text += ",tlvs=";
            text.extend(tlvs.iter().map(|it| format!("{it:02x}")));
        }
        Some(text)
    }

    fn labels(&self, _: &[u8], payload: &[u8]) -> Vec<u32> {
        Vec::from_iter(
            payload
                .get(2..5)
                .map(|base| parts::number(base) as u32 >> 4),
        )
    }
}
