//! The one place that says what a peer with graceful restart is not sent yet.
//!
//! End-of-RIB deletes the routes that the peer has kept and we have not sent again. So it waits while
//! sources of those may be missing: during a [restart](cluster::Restart), and after an outage that cut the peer off with others.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Instant;

use bgp::Families;
use cluster::RestartStage;

use crate::restart::senders::Unfinished;
use crate::sessions::session::{Session, Withheld};
use crate::view::View;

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
        if !session.is_deferrable() {
            return Withheld::Nothing;
        }
        if !self.concerns_all(view) {
            return match is_just_lost || self.cut_off.contains(&session.address()) {
                true => Withheld::EndOfRib,
                false => Withheld::Nothing,
            };
        }
        let stage = match self.outage {
            Some(_) => RestartStage::DeferringRoutes,
            None => view.map.restart.stage,
        };
        let has_paused = session.has_paused_table();
        match stage {
            RestartStage::DeferringRoutes if !has_paused => Withheld::Routes(Families::ALL),
            RestartStage::DeferringUnicast if !has_paused => Withheld::Routes(Families::UNICAST),
            RestartStage::AwaitingRestartingPeers
                if has_paused || session.unfinished() == Some(Unfinished::Restarting) =>
            {
                Withheld::Nothing
            }
            _ => Withheld::EndOfRib,
        }
    }
}
