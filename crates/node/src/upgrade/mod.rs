//! A node's part in an upgrade, in which a second cluster takes the live sessions over.
//!
//! | step | on the old cluster | on the new |
//! | --- | --- | --- |
//! | copy the Adj-RIBs-In | `sessions/partition/outgoing` | `sessions/partition/incoming` |
//! | compare what peers are sent | `comparison` | `comparison` |
//! | move the sessions | `sessions/partition/outgoing`, `exporting/backlog` | `sessions/partition/incoming` |
//!
//! `terms` and `sessions/session/portable` translate to and from the format. The runtime calls all this
//! between two steps of a worker, and does the waiting.

mod comparison;
pub(crate) mod terms;

use std::{net::IpAddr, sync::Arc};

use bgp::Dialect;
pub use comparison::{Comparer, Digester};
use rib::{AdjRibOut, OwnRouteUpdates, Slice, TargetFilter};

use crate::view::View;

/// A sealed session. Export has yet to add all that its peer lacks of the table.
pub struct Departure {
    pub(crate) peer: IpAddr,
    pub(crate) config: Arc<config::Config>,
    pub(crate) session: handover::Session,
    pub(crate) routes: Option<handover::Position>,
    pub(crate) output: Vec<Slice>,
    /// Set if it is established. The filter is that of all the memberships that it has sent.
    pub(crate) served: Option<(Dialect, AdjRibOut, Option<TargetFilter>)>,
}

impl Departure {
    /// Its peer.
    pub fn peer(&self) -> IpAddr {
        self.peer
    }

    /// Whether that lacks more than the last changes.
    pub fn is_behind(&self) -> bool {
        self.session.is_slow_reader || self.served.as_ref().is_some_and(|it| !it.1.is_level())
    }

    /// How much that has yet to acknowledge.
    pub fn output_bytes(&self) -> usize {
        self.output
            .iter()
            .map(|it| (it.end - it.start) as usize)
            .sum()
    }

    /// The session as the other cluster gets it.
    pub fn into_parcel(mut self) -> handover::Parcel {
        let mut output = Vec::from_iter(self.output.iter().map(Slice::bytes)).concat();
        let connection = self.session.connection.get_or_insert_default();
        if let Some((dialect, adj_rib_out, _)) = &self.served {
            [self.session.owed_end_of_rib, self.session.owed_refresh] =
                adj_rib_out.owed().map(terms::numbers);
            self.session.awaits_memberships = adj_rib_out.awaits_memberships();
            let own = OwnRouteUpdates::new(&self.config, self.peer, dialect, adj_rib_out.owed()[0]);
            connection.own_route_bytes = Some(own.to_portable.len() as u32);
            output.extend(own.to_portable);
        }
        connection.output = output.into();
        handover::Parcel {
            peer: self.peer.to_string(),
            session: handover::Message::encode_to_vec(&self.session).into(),
            routes: self.routes,
            class: None,
        }
    }
}

/// Says that an answer is for `part` of `whole` slots or shards, as this view places them.
pub(crate) fn share(view: &View, part: usize, whole: usize) -> handover::Share {
    let slots = view.map.slots.iter().map(|it| it.epoch);
    let epochs = slots.chain(view.map.shards.iter().map(|it| it.epoch));
    handover::Share {
        placement: epochs.max().map_or(0, |it| it.0),
        part: part as u32,
        whole: whole as u32,
    }
}
