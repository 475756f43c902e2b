//! What all of a group's windows admit together: no more than it acknowledges in a fraction of a second.
//!
//! Each window follows its own peer's pace, but thousands of them add up to seconds of input. The peers take
//! that wait for a round trip, their retransmission timeouts grow to match (RFC 6298), and one lost segment
//! then outlasts a hold time. Input that waits behind a closed window costs its peer nothing.
//!
//! A window cannot be taken back. So in a large group a quiet peer has only a small *standing* one. Peers that
//! fill theirs share the *intake*, and take turns if a share would be less than two segments.

use std::time::{Duration, Instant};

use super::session::Session;

/// How long input may wait for its ACK, beside two round trips to the standbys.
const WAIT: Duration = Duration::from_millis(200);
/// The narrowest link carries this much to two standbys in about that time.
const LEAST_BYTES: u64 = 256 << 10;
/// All standing windows of a group, unless each is down to two segments.
const STANDING_BYTES: u64 = 2 << 20;
/// So few windows are left to their own paces.
const FEW_SESSIONS: usize = 128;
/// A turn is two segments.
const TURN_BYTES: u64 = 3 << 10;
/// Input can wait for other things than the journal. So this much is given out at each tick whatever waits (I11).
const LEAST_BYTES_PER_TICK: u64 = 4 * TURN_BYTES;

#[derive(Default)]
pub(super) struct Intake {
    /// What has committed in about the last wait, as of that time.
    committed: Option<(f64, Instant)>,
    /// Counts the calls of [`Self::share`].
    turn: u64,
}

/// What the window of a quiet peer admits, in a group with so many sessions.
pub(super) fn standing_bytes(sessions: usize) -> u64 {
    match sessions {
        ..=FEW_SESSIONS => u64::MAX,
        _ => STANDING_BYTES / sessions as u64,
    }
}

impl Intake {
    /// Shares it out until the next tick. `awake` are those of the group's `sessions` that have done anything.
    pub(super) fn share<'a>(
        &mut self,
        awake: impl Iterator<Item = &'a mut Session>,
        (sessions, distance): (usize, Duration),
        now: Instant,
    ) {
        let (mut senders, mut committed_bytes, mut waiting_bytes) = (Vec::new(), 0, 0);
        for session in awake {
            let input = session.review_input(now);
            committed_bytes += input.committed_bytes;
            waiting_bytes += input.waiting_bytes;
            session.set_standing_window(standing_bytes(sessions));
            match input.wants_share && sessions > FEW_SESSIONS {
                true => senders.push(session),
                false => _ = session.share_intake(None),
            }
        }
        let most_bytes = self.follow_commits(committed_bytes, WAIT + 2 * distance, now);
        match most_bytes / senders.len().max(1) as u64 {
            share @ TURN_BYTES.. => {
                (senders.into_iter()).for_each(|it| _ = it.share_intake(Some(share)))
            }
            _ => self.give_turns(senders, most_bytes.saturating_sub(waiting_bytes)),
        }
    }

    /// Returns how much commits in `wait`, at the pace of late.
    fn follow_commits(&mut self, bytes: u64, wait: Duration, now: Instant) -> u64 {
        let (before, at) = self.committed.unwrap_or((0.0, now));
        let waits = now.saturating_duration_since(at).div_duration_f64(wait);
        // A late tick brings the commits of several waits.
        let committed = (before + bytes as f64) / (1.0 + waits);
        self.committed = Some((committed, now));
        (committed as u64).max(LEAST_BYTES)
    }

    /// Whoever has waited longest goes first. One whose window stays shut for another reason keeps its place.
    fn give_turns(&mut self, mut senders: Vec<&mut Session>, free_bytes: u64) {
        self.turn += 1;
        senders.sort_by_key(|it| it.transport.window.last_turn);
        let mut free_bytes = free_bytes.max(LEAST_BYTES_PER_TICK);
        for session in senders {
            let opened_bytes = match free_bytes {
                0 => 0,
                _ => session.share_intake(Some(TURN_BYTES)),
            };
            free_bytes = free_bytes.saturating_sub(opened_bytes);
            match opened_bytes {
                0 => _ = session.share_intake(Some(0)),
                _ => session.transport.window.last_turn = self.turn,
            }
        }
    }
}
