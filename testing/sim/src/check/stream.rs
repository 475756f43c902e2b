//! I2: whichever node sends a sequence number, and whenever, it carries the same byte.

use std::collections::BTreeMap;

use super::{Sent, Verdict, require};

/// No window reaches this far beyond what has been sent.
const FARTHEST: usize = 1 << 24;

#[derive(Default)]
struct Stream {
    bytes: Vec<u8>,
    is_sent: Vec<bool>,
    fin: Option<usize>,
}

#[derive(Default)]
pub(super) struct Streams(BTreeMap<usize, Stream>);

impl Streams {
    pub(super) fn sent(&mut self, sent: &Sent) -> Verdict {
        let (
            Sent {
                node, peer, packet, ..
            },
            payload,
        ) = (sent, &sent.packet.payload);
        let stream = self.0.entry(*peer).or_default();
        let start = usize::try_from(sent.start).ok();
        // Anything else belongs to an earlier connection between the same ports.
        let Some(start) = start.filter(|&start| start < stream.bytes.len() + FARTHEST) else {
            return Ok(());
        };
        let end = start + payload.len();
        if !payload.is_empty() && end > stream.bytes.len() {
            stream.bytes.resize(end, 0);
            stream.is_sent.resize(end, false);
        }
        if !payload.is_empty() {
            let (bytes, is_sent) = (
                &mut stream.bytes[start..end],
                &mut stream.is_sent[start..end],
            );
            // Most segments are new, or repeat the same bytes, and need no look at each byte.
            if is_sent.iter().fold(false, |any, &it| any | it) && *bytes != payload[..] {
                for (at, (&first, &byte)) in bytes.iter().zip(payload).enumerate() {
                    require!(
                        first == byte || !is_sent[at],
                        "I2",
                        "n{node} sends p{peer} {byte:#04x} at {}, where {first:#04x} was sent",
                        start + at
                    );
                }
            }
            bytes.copy_from_slice(payload);
            is_sent.fill(true);
        }
        if packet.fin {
            stream.fin.get_or_insert(end);
        }
        if let Some(fin) = stream.fin {
            let agrees = stream.bytes.len() <= fin && (!packet.fin || end == fin);
            require!(
                agrees,
                "I2",
                "n{node} disagrees that the stream to p{peer} ends at {fin}"
            );
        }
        Ok(())
    }

    pub(super) fn forget(&mut self, peer: usize) {
        self.0.remove(&peer);
    }
}
