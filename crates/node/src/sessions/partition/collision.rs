//! Two connections to one peer (RFC 4271 section 6.8).

use std::time::Instant;

use bgp::{Agreement, Cease, Notification};

use super::sessions::Sessions;
use crate::sessions::session::{OPEN_TIME, Session};

/// Answers the acceptable OPEN that `sessions[newcomer]` has just received.
pub(super) fn settle(
    sessions: &mut Sessions<Session>,
    newcomer: usize,
    agreed: Agreement,
    now: Instant,
) {
    let address = sessions[newcomer].address();
    let origin = &sessions[newcomer].replica.origin;
    let (dialed, we_win) = (origin.dialed, bgp::we_win_collision(&origin.open, &agreed));
    let lost = Notification::cease(Cease::Collision);
    let is_rival = |session: &Session| session.fsm.peering().and(session.fsm.agreement()).is_some();
    if let Some(at) = sessions.find(address, is_rival) {
        let rival = &mut sessions[at];
        // Of two connections in the same direction, the peer has given up on the older.
        if rival.replica.origin.dialed == dialed && newcomer < at {
            return sessions[newcomer].fsm.notify(&lost, None);
        }
        // RFC 4724 section 4.2. Two calls that crossed look the same, unless the peer says so. It says
        // so in every OPEN of one restart, and one that crossed ours may come as late as any OPEN may.
        let has_restarted = |it: &Agreement| it.graceful_restart.is_some_and(|it| it.restarting);
        let is_same_restart =
            rival.fsm.agreement().is_some_and(has_restarted) && rival.age(now) < OPEN_TIME;
        let restarted = (has_restarted(&agreed) && !is_same_restart) || rival.has_failed_probe();
        let crossed = dialed || newcomer < at || (rival.replica.origin.dialed && !restarted);
        if !crossed && rival.fsm.begin_restart("the peer opened a new connection") {
            rival.fsm.note_ending(bmp::Ending::PeerClosed);
            return sessions[newcomer].accept_open(agreed);
        }
        let is_forgotten = rival.is_forgotten();
        if rival.fsm.established().is_some() && !is_forgotten {
            // Perhaps the peer has restarted. If so, its next try should find the way clear.
            rival.probe(now);
            return sessions[newcomer].fsm.notify(&lost, None);
        }
        if rival.replica.origin.dialed != dialed && dialed != we_win && !is_forgotten {
            return sessions[newcomer].fsm.notify(&lost, None);
        }
        rival.fsm.notify(&lost, None);
    }
    sessions[newcomer].accept_open(agreed);
}
