//! Writing out all that a sealed session's peer lacks, so that no view has to cross to another release.

use handover::{Result, failed};
use rib::{LogIndex, Pace, Pulled, Recipient};

use super::Exporting;
use crate::upgrade::Departure;

impl Exporting {
    /// Does a step's work on them, in order. Returns how many then hold the table as of `index`, or else as it is.
    pub(crate) fn write_backlogs(
        &mut self,
        all: &mut [Departure],
        index: Option<LogIndex>,
    ) -> Result<usize> {
        const MOST_PULLS: usize = 512;
        let table = &*self.loc_rib.read();
        if index.is_some_and(|it| it != table.changed()) || self.former.is_some() {
            return Err(failed("the Loc-RIB has changed in the pause"));
        }
        let exporter = &mut self.encoders.all[0].exporter;
        exporter.begin_step();
        let mut done = 0;
        for _ in 0..MOST_PULLS {
            let Some(Departure {
                peer,
                output,
                served,
                ..
            }) = all.get_mut(done)
            else {
                break;
            };
            let Some((dialect, adj_rib_out, filter)) = served else {
                done += 1;
                continue;
            };
            let waits = || failed(format!("some routes cannot be sent to {peer} at present"));
            let groups = &*self.rules.groups(*peer, dialect).ok_or_else(waits)?;
            let to = Recipient {
                address: *peer,
                dialect,
                groups,
            };
            match exporter.pull(table, &self.rules, to, adj_rib_out, Pace::AT_ONCE, output) {
                Pulled::UpToDate => match filter.take() {
                    Some(filter) => adj_rib_out.set_filter(filter, false),
                    None => done += 1,
                },
                Pulled::Moved => {}
                Pulled::MovedInPart | Pulled::Spent => break,
                Pulled::Later | Pulled::Unknown | Pulled::Unencodable => return Err(waits()),
            }
        }
        Ok(done)
    }
}
