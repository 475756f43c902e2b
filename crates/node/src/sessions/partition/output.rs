//! What the slots give out to the other stages and to the observer. Their group empties it in every step.

use std::net::IpAddr;

use cluster::{Request, SlotId};

use crate::messages::{Listed, ToExporting};
use crate::segments::Outbound;
use crate::sessions::journal::Record;
use crate::sessions::session::{Event, Session};

#[derive(Default)]
pub(crate) struct Output {
    pub(crate) packets: Vec<Outbound>,
    pub(crate) exports: Vec<ToExporting>,
    pub(crate) listings: Vec<Listed>,
    pub(crate) requests: Vec<Request>,
    pub(crate) taken_over: Vec<SlotId>,
    pub(crate) events: Vec<(IpAddr, Event)>,
    /// The BGP bytes that have committed, in each direction.
    pub(crate) received_bytes: u64,
    pub(crate) sent_bytes: u64,
    pub(crate) records: u64,
    /// Some session has sent more of the Loc-RIB.
    pub(super) has_exported: bool,
}

impl Output {
    pub(super) fn count(&mut self, committed: &Record) {
        self.records += 1;
        match committed {
            Record::Input(bytes) => self.received_bytes += bytes.len() as u64,
            Record::Output { pieces, .. } => {
                let lengths = pieces.iter().map(|it| u64::from(it.end - it.start));
                self.sent_bytes += lengths.sum::<u64>();
            }
            _ => {}
        }
    }

    pub(super) fn take_events(&mut self, session: &mut Session) {
        while let Some(event) = session.poll_event() {
            self.events.push((session.address(), event));
        }
    }
}
