//! A newer record in small datagrams, for a fresh node that the log's lane has not brought it to.
//!
//! Nobody bootstraps while it hears of a newer record, as that may be the last copy of a confirmed
//! change. So the record must be able to go wherever a hello does. Each part is asked for when the one
//! before has come, and again with each hello.

use bytes::{Buf, Bytes};
use ids::{Incarnation, NodeId};

use crate::local::Local;
use crate::message::{Envelope, Message, Part};
use crate::settings::Stamp;

/// With all its headers, a part fits the 576 bytes that every link carries.
const PART_BYTES: usize = 384;

#[derive(Default)]
pub(super) struct Handover {
    /// The node and the record that `bytes` are from. Its incarnation does not count: it tries to
    /// found every few seconds, and starts afresh each time.
    source: Option<(NodeId, (Stamp, u64))>,
    bytes: Vec<u8>,
}

impl Handover {
    /// Asks for the next part, if `node` has the newest record of all that are heard, and no leader.
    pub(super) fn ask(&self, node: NodeId, local: &mut Local) {
        let (neighbours, now) = (&local.neighbours, local.now());
        let stamp_of = |&it: &NodeId| neighbours.present(it, now).map(|(_, hello)| hello.known);
        if neighbours.present_seats(now).max_by_key(stamp_of) == Some(node)
            && let Some((other, hello)) = neighbours.present(node, now)
            && hello.known > local.disk.known().stamp
            && !hello.led
            && !(hello.known.is_first() && local.disk.has_refused())
        {
            let is_begun = self
                .source
                .is_some_and(|(from, of)| (from, of.0) == (node, hello.known));
            let offset = if is_begun { self.bytes.len() } else { 0 };
            local.send(other.incarnation, Message::WantsPart { offset }, &[]);
        }
    }

    pub(super) fn answer(to: Incarnation, offset: usize, local: &mut Local) {
        let record = local.disk.known().clone();
        let of = (record.stamp, record.version);
        let whole = Envelope {
            generation: None,
            from: Incarnation(0),
            to: None,
            message: Message::Record(record),
        };
        let empty: Box<dyn Buf> = Box::new(Bytes::new());
        let segments = whole.encode(&[]).into_iter();
        let mut rest = segments.fold(empty, |all, it| Box::new(all.chain(it)));
        rest.advance(offset.min(rest.remaining()));
        let bytes = rest.copy_to_bytes(PART_BYTES.min(rest.remaining()));
        let is_last = !rest.has_remaining();
        let part = Part {
            of,
            offset,
            is_last,
        };
        local.send(to, Message::Part(part), &[bytes]);
    }

    /// Returns whether the part was of use.
    pub(super) fn take(
        &mut self,
        from: NodeId,
        part: &Part,
        bytes: &[u8],
        local: &mut Local,
    ) -> bool {
        if self.source.replace((from, part.of)) != Some((from, part.of)) {
            self.bytes.clear();
        }
        if part.offset != self.bytes.len() {
            return false;
        }
        self.bytes.extend(bytes);
        if part.is_last
            && let Some((whole, _)) = Envelope::decode(&std::mem::take(self).bytes.into())
            && let Message::Record(record) = whole.message
        {
            local.disk.learn(record);
        }
        !part.is_last
    }
}
