//! A session's counters are those of the bytes on the wire, whichever nodes have owned it.
//!
//! The wire is counted with the decoder, and the nodes count by length fields.

use bgp::{Counts, Decoder, Dialect, Families, HEADER_LEN, Message};
use node::observe::MessageCounts;

use super::{Verdict, Violation, require};

/// One direction of a connection, as far as a node has reported on it.
#[derive(Default)]
pub(crate) struct Wire {
    counts: Counts,
    end: usize,
}

impl Wire {
    /// The first `delivered` bytes of `stream` have reached the other side.
    pub(crate) fn compare(
        &mut self,
        (stream, delivered): (&[u8], usize),
        dialect: &Dialect,
        reported: &MessageCounts,
    ) -> Verdict {
        let end = reported.bytes as usize;
        require!(
            end >= self.end,
            "counters",
            "they went back to {end} from {}",
            self.end
        );
        let uncounted = stream.get(end..delivered).unwrap_or_default();
        let is_behind = bgp::whole_messages(uncounted).next().is_some();
        require!(
            !is_behind,
            "counters",
            "they end at {end} of {delivered} bytes"
        );
        // The rest is on its way, and the next comparison includes it.
        let Some(new) = stream.get(self.end..end) else {
            return Ok(());
        };
        let mut decoder = Decoder::default();
        for bytes in bgp::whole_messages(new) {
            let message = decoder.decode(bytes, dialect);
            let message = message.map_err(|it| Violation::new("counters", it.to_string()))?;
            self.counts.messages[usize::from(bytes[HEADER_LEN - 1]) - 1] += 1;
            self.end += bytes.len();
            if let Message::Update(update) = message {
                self.count(update);
            }
        }
        let due = MessageCounts::new(&self.counts, self.end as u64);
        require!(
            *reported == due,
            "counters",
            "{reported:?}, but the wire had {due:?}"
        );
        Ok(())
    }

    fn count(&mut self, update: &bgp::Update) {
        let mut families = Families::from_iter(update.end_of_rib);
        let treated = update.treated_as_withdrawn().count();
        for routes in update
            .withdrawn()
            .take(update.withdrawn().count() - treated)
        {
            self.counts.family_mut(routes.family()).withdrawals += routes.len() as u64;
            families.insert(routes.family());
        }
        for routes in (update.announced().map(|it| it.1)).chain(update.treated_as_withdrawn()) {
            self.counts.family_mut(routes.family()).announcements += routes.len() as u64;
            families.insert(routes.family());
        }
        (families.iter()).for_each(|family| self.counts.family_mut(family).updates += 1);
    }
}
