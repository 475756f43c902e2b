//! Which of two clusters speaks for the router, while one hands its sessions to the other.
//!
//! The old cluster's log decides: `Release` commits, and whatever else ends the pause aborts. The new
//! cluster has saved whom to ask before that, and speaks only once a majority of the old has saved its release.
//!
//! ```text
//! old:  Speaking ◄──► Offered ◄──► Paused ──► Released
//! new:  Shadow or Released ──► Following ──► Speaking
//! ```

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

/// Names one run of `stratus upgrade`. It is drawn at random, and is never zero.
pub type Attempt = u64;

/// What a cluster is to its peers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ClusterMode {
    /// It is the router.
    #[default]
    Speaking,
    /// The same, while another cluster copies its routes. The number counts the pauses that are over.
    Offered(Attempt, u32),
    /// It acknowledges no input, and may have sealed its sessions.
    Paused {
        /// For whom.
        attempt: Attempt,
        /// The pauses before this one.
        round: u32,
        /// Any of its nodes ends the pause after this long.
        longest_ms: u32,
    },
    /// It has given its sessions up, and is silent.
    Released(Attempt),
    /// It is silent.
    Shadow,
    /// It is silent until the cluster with these nodes has released its sessions to this attempt.
    Following(Attempt, Vec<(String, SocketAddr)>),
}

/// A change of cluster mode, for some attempt.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ClusterModeStep {
    /// Ends any other attempt, if this is still the [last offer](crate::Map::last_offer). So an attempt that has
    /// ended never begins again. Repeating it shows that the disks still work.
    Offer(Attempt),
    /// Begins a pause.
    Pause {
        /// The pauses before it.
        round: u32,
        /// Its limit.
        longest_ms: u32,
        /// The configuration that the other cluster has copied.
        settings_version: u64,
    },
    /// Ends this round, also if its pause has yet to begin.
    Resume(u32),
    /// The commit.
    Release(u32),
    /// Waits until a release is saved. Only its success shows that no loss of power can undo that.
    Confirm,
    /// Frees the sessions that were released.
    Forget,
    /// Makes sure that nothing is ever released to this attempt.
    Withdraw,
    /// Drops all sessions, to mirror those of another cluster.
    Follow {
        /// This cluster's attempt from before the other made its offer. An earlier command's step so cannot displace a later one's.
        last: Attempt,
        /// The other's nodes.
        nodes: Vec<(String, SocketAddr)>,
        /// Its [`Map::bfd_key`](crate::Map::bfd_key).
        bfd_key: u64,
        /// The version of its configuration, from which this cluster counts on.
        settings_version: u64,
    },
    /// Follows the other's `Withdraw`.
    Abandon,
    /// Follows the other's `Release`, once that is saved.
    Activate,
    /// Speaks without sessions. The operator vouches that no other cluster does.
    Force,
}

impl ClusterMode {
    /// Whether its nodes may send anything to peers.
    #[inline]
    pub fn speaks(&self) -> bool {
        matches!(
            self,
            ClusterMode::Speaking | ClusterMode::Offered(..) | ClusterMode::Paused { .. }
        )
    }

    /// What operators are shown.
    pub fn name(&self) -> &'static str {
        match self {
            ClusterMode::Speaking => "speaking",
            ClusterMode::Offered(..) => "offered",
            ClusterMode::Paused { .. } => "paused",
            ClusterMode::Released(_) => "released",
            ClusterMode::Shadow => "shadow",
            ClusterMode::Following(..) => "following",
        }
    }

    /// The attempt that it takes part in, or zero.
    pub fn attempt(&self) -> Attempt {
        match *self {
            ClusterMode::Speaking | ClusterMode::Shadow => 0,
            ClusterMode::Offered(attempt, _)
            | ClusterMode::Paused { attempt, .. }
            | ClusterMode::Released(attempt)
            | ClusterMode::Following(attempt, _) => attempt,
        }
    }

    /// The attempt and round of its pause.
    #[inline]
    pub fn pause(&self) -> Option<(Attempt, u32)> {
        match *self {
            ClusterMode::Paused { attempt, round, .. } => Some((attempt, round)),
            _ => None,
        }
    }

    /// What the next generation starts with. That has no sessions, so it has none to offer.
    pub(crate) fn on_disk(&self) -> ClusterMode {
        match self.speaks() {
            true => ClusterMode::Speaking,
            false => self.clone(),
        }
    }

    /// Ends a pause, as what was sealed in it may change.
    pub(crate) fn interrupt(&mut self) {
        if let Some((attempt, round)) = self.pause() {
            *self = ClusterMode::Offered(attempt, round + 1);
        }
    }

    /// None if the step does not apply.
    pub(crate) fn after(
        &self,
        attempt: Attempt,
        step: &ClusterModeStep,
        last_offer: &mut Attempt,
    ) -> Option<ClusterMode> {
        let is_ours = attempt != 0 && self.attempt() == attempt;
        Some(match (self, step) {
            (ClusterMode::Offered(..), ClusterModeStep::Offer(_)) if is_ours => self.clone(),
            (_, ClusterModeStep::Offer(last)) if self.speaks() && last == last_offer => {
                *last_offer = attempt;
                ClusterMode::Offered(attempt, 0)
            }
            (
                &ClusterMode::Offered(_, next),
                &ClusterModeStep::Pause {
                    round, longest_ms, ..
                },
            ) if is_ours && round == next => ClusterMode::Paused {
                attempt,
                round,
                longest_ms,
            },
            (
                &(ClusterMode::Offered(_, round) | ClusterMode::Paused { round, .. }),
                &ClusterModeStep::Resume(named),
            ) if is_ours && round == named => ClusterMode::Offered(attempt, round + 1),
            // That round is over already.
            (_, ClusterModeStep::Resume(_))
                if !(is_ours && matches!(self, ClusterMode::Released(_))) =>
            {
                self.clone()
            }
            (_, &ClusterModeStep::Release(round)) if self.pause() == Some((attempt, round)) => {
                ClusterMode::Released(attempt)
            }
            (ClusterMode::Released(_), ClusterModeStep::Confirm | ClusterModeStep::Forget)
                if is_ours =>
            {
                self.clone()
            }
            (_, ClusterModeStep::Withdraw) if self.speaks() && is_ours => ClusterMode::Speaking,
            (_, ClusterModeStep::Withdraw) if !is_ours => self.clone(),
            (_, ClusterModeStep::Follow { last, nodes, .. })
                if !self.speaks() && self.attempt() == *last =>
            {
                ClusterMode::Following(attempt, nodes.clone())
            }
            (ClusterMode::Following(..), ClusterModeStep::Abandon) if is_ours => {
                ClusterMode::Shadow
            }
            (ClusterMode::Following(..), ClusterModeStep::Activate) if is_ours => {
                ClusterMode::Speaking
            }
            // A repeat has it saved.
            (_, ClusterModeStep::Activate) if self.speaks() => self.clone(),
            (_, ClusterModeStep::Force) if !self.speaks() => ClusterMode::Speaking,
            _ => return None,
        })
    }
}

impl ClusterModeStep {
    /// Whether it is done only once a majority has it on disk.
    pub(crate) fn is_saved(&self) -> bool {
        !matches!(
            self,
            ClusterModeStep::Pause { .. } | ClusterModeStep::Resume(_) | ClusterModeStep::Forget
        )
    }
}
