//! The one place that says what a peer with graceful restart is not sent yet.
//!
//! End-of-RIB deletes the routes that the peer has kept and we have not sent again. So it waits while
//! sources of those may be missing: during a [restart](cluster::Restart), and after an outage that cut the peer off with others.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cluster::RestartStage;

use crate::sessions::session::{Session, Withheld};
use crate::view::View;

/// A router that has restarted may use and announce no route before our End-of-RIB, so an outage in part holds it no longer.
const RESTARTING_PEER_DEFERRAL: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Withholding {
    /// After an outage of the cluster: the number of the restart before it, and when to tell the log again.
    pub(super) outage: Option<(u32, Instant)>,
    pub(super) cut_off: Arc<BTreeSet<IpAddr>>,
}

impl Withholding {
    /// Whether all peers may have lost us.
    pub(super) fn concerns_all(&self, view: &View) -> bool {
        view.is_restarting() && !view.map.restart.is_partial || self.outage.is_some()
    }

    #[inline]
    pub(super) fn of(&self, view: &View, session: &Session, is_just_lost: bool) -> Withheld {
        let theirs = (session.fsm.established()).and_then(|it| it.graceful_restart.as_ref());
        let Some(theirs) = theirs.filter(|_| session.is_deferrable()) else {
            return Withheld::Nothing;
        };
        let was_cut_off = is_just_lost || self.cut_off.contains(&session.address());
        // Restart State does not show that it has kept nothing: FRR sets that for minutes after its start.
        let is_due = theirs.restarting && session.has_waited_for(RESTARTING_PEER_DEFERRAL);
        if !self.concerns_all(view) && (!was_cut_off || is_due) {
            return Withheld::Nothing;
        }
        let stage = match self.outage {
            Some(_) => RestartStage::DeferringRoutes,
            None if view.is_restarting() => view.map.restart.stage,
            None => RestartStage::AwaitingTables,
        };
        match (stage, theirs.restarting || session.has_paused_table()) {
            (RestartStage::DeferringRoutes, _) if !session.has_paused_table() => Withheld::Routes,
            (RestartStage::AwaitingRestartingPeers, true) => Withheld::Nothing,
            _ => Withheld::EndOfRib,
        }
    }
}
