//! Edits that are asked of several nodes at once are made one after another, and none is refused for that.

use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use cluster::NodeId;
use control::Running;
use control::writers::PLACE_LASTS;
use tokio::time::{Instant, sleep, timeout_at};

use crate::api::questions::Question;
use crate::api::{Api, Failure};
use crate::handle::CHANGE_TIMEOUT;

/// An edit that has not had its turn by then is refused, while its caller still listens.
const LONGEST_WAIT: Duration = CHANGE_TIMEOUT;
const TURN_POLL: Duration = Duration::from_millis(5);

impl Api {
    /// Makes `attempt` on the configuration in force, and again on any that has come between.
    /// Unless the edit `is_usual`, it waits for no other.
    pub(super) async fn edit_in_turn<T, F>(
        &self,
        is_usual: bool,
        mut attempt: impl FnMut(Arc<Running>) -> F,
    ) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let deadline = Instant::now() + LONGEST_WAIT;
        let late = |_| {
            Failure::unavailable(
                "nothing was changed, as too many other changes came first; try again, and name \
                 many peers in one request",
            )
        };
        let _own = (timeout_at(deadline, self.reading.turn(is_usual)).await).map_err(late)?;
        let edit = async {
            let mut old = self.in_force().await?;
            loop {
                old.require_confirmed()?;
                let (version, result) = (old.version, attempt(old).await);
                // After a conflict it is certain that nothing was changed.
                if !matches!(result, Err(Failure(StatusCode::CONFLICT, _))) {
                    return result;
                }
                match self.in_force().await {
                    Ok(next) if next.version != version && Instant::now() < deadline => old = next,
                    _ => return result,
                }
            }
        };
        if !is_usual {
            return edit.await;
        }
        let wait = async {
            while self.tell_leader(Question::MayEdit).await == Some(false) {
                sleep(TURN_POLL).await;
            }
        };
        timeout_at(deadline, wait).await.map_err(late)?;
        let keep_place = async {
            loop {
                sleep(PLACE_LASTS / 8).await;
                self.tell_leader(Question::MayEdit).await;
            }
        };
        let result = tokio::select! {
            biased;
            result = edit => result,
            never = keep_place => never,
        };
        self.tell_leader(Question::HasEdited).await;
        result
    }

    /// None if no leader answers. An edit then goes ahead without a turn.
    async fn tell_leader(&self, question: fn(NodeId) -> Question) -> Option<bool> {
        let leader = self.handle.status().await.ok()?.leader?;
        (self.try_to_ask(leader, question(NodeId::of(&self.handle.name)))).await
    }
}
