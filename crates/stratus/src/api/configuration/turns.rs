//! Changes that are asked of several nodes at once are made one after another, and none is refused for that.
//!
//! A change waits for its caller's earlier ones, then for its [`Lane`] on this node, and then for the leader's
//! turn. So however much one token asks, it has only one request ahead of another's.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::http::StatusCode;
use cluster::NodeId;
use control::Running;
use control::writers::{Lane, PLACE_LASTS, Writer};
use tokio::sync::{Mutex, MutexGuard, OwnedMutexGuard, RwLock};
use tokio::time::{Instant, sleep, timeout_at};

use crate::api::questions::Question;
use crate::api::{Api, Failure, audit, lock};
use crate::handle::CHANGE_TIMEOUT;

/// A change that has not had its turn by then is refused, while its caller still listens.
const LONGEST_WAIT: Duration = CHANGE_TIMEOUT;
/// A repair then goes ahead without the leader's turn, as the change that has it may hang on the very trouble.
const REPAIR_WAIT: Duration = Duration::from_secs(5);
const TURN_POLL: Duration = Duration::from_millis(5);

type Callers = BTreeMap<(Option<String>, Lane), Weak<Mutex<()>>>;

/// Who works on the configuration on this node.
#[derive(Default)]
pub(crate) struct Lanes {
    callers: std::sync::Mutex<Callers>,
    lanes: [Mutex<()>; 4],
    /// Read by each command that waits for the usual lane, or to preview a rollback.
    waiting: [RwLock<()>; 2],
    has_preview_in_lane: AtomicBool,
}

/// Held from before a command looks at the configuration until the log has answered it.
pub(crate) struct Place<'a> {
    _lane: MutexGuard<'a, ()>,
    _caller: OwnedMutexGuard<()>,
    previews: Option<&'a AtomicBool>,
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        (self.previews).inspect(|it| it.store(false, Ordering::Relaxed));
    }
}

impl Lanes {
    pub(crate) async fn enter(&self, lane: Lane) -> Place<'_> {
        let caller = {
            let (mut callers, key) = (lock(&self.callers), (audit::account(), lane));
            callers.retain(|_, it| it.strong_count() > 0);
            let caller = (callers.get(&key).and_then(Weak::upgrade)).unwrap_or_default();
            callers.insert(key, Arc::downgrade(&caller));
            caller
        };
        let _counted = self.waiting[0]
            .try_read()
            .ok()
            .filter(|_| lane == Lane::Usual);
        Place {
            _caller: caller.lock_owned().await,
            _lane: self.lanes[lane as usize].lock().await,
            previews: None,
        }
    }

    /// Notes that this place is held through a preview, which must then not keep others waiting for long.
    pub(crate) fn preview_in<'a>(&'a self, place: &mut Place<'a>) {
        self.has_preview_in_lane.store(true, Ordering::Relaxed);
        place.previews = Some(&self.has_preview_in_lane);
    }

    /// Waits for something that a long preview may hold, and has that preview end early.
    pub(crate) async fn urgently<T>(&self, waiting: impl Future<Output = T>) -> T {
        let _counted = self.waiting[1].read().await;
        waiting.await
    }

    /// Whether a command waits that the preview holds up.
    pub(crate) fn has_urgent_waiter(&self) -> bool {
        let [for_lane, for_preview] = self.waiting.each_ref().map(|it| it.try_write().is_err());
        for_preview || for_lane && self.has_preview_in_lane.load(Ordering::Relaxed)
    }
}

fn too_late() -> Failure {
    Failure::unavailable(
        "nothing was changed, as too many other changes came first; try again, and name many peers \
         in one request",
    )
}

impl Api {
    /// Makes `attempt` on the configuration in force, and again on any that has come between.
    pub(super) async fn edit_in_turn<T, F>(
        &self,
        lane: Lane,
        mut attempt: impl FnMut(Arc<Running>) -> F,
    ) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let began = Instant::now();
        let place = timeout_at(began + LONGEST_WAIT, self.reading.lanes.enter(lane)).await;
        let _place = place.map_err(|_| too_late())?;
        let attempt = |old: Arc<Running>| {
            let attempt = old.require_confirmed().map(|()| attempt(old));
            async { attempt?.await }
        };
        self.in_leaders_turn(lane, began, attempt).await
    }

    /// The same for a change that has had its place in the `lane` since it `began`.
    pub(super) async fn in_leaders_turn<T, F>(
        &self,
        lane: Lane,
        began: Instant,
        mut attempt: impl FnMut(Arc<Running>) -> F,
    ) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let deadline = began + LONGEST_WAIT;
        let edit = async {
            let mut old = self.in_force().await?;
            loop {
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
        let wait = async {
            while self.tell_leader(Question::MayEdit, lane).await == Some(false) {
                sleep(TURN_POLL).await;
            }
        };
        match lane {
            Lane::Repair => _ = timeout_at(began + REPAIR_WAIT, wait).await,
            _ => timeout_at(deadline, wait).await.map_err(|_| too_late())?,
        }
        let keep_place = async {
            loop {
                sleep(PLACE_LASTS / 8).await;
                self.tell_leader(Question::MayEdit, lane).await;
            }
        };
        let result = tokio::select! {
            biased;
            result = edit => result,
            never = keep_place => never,
        };
        self.tell_leader(Question::HasEdited, lane).await;
        result
    }

    /// None if no leader answers. An edit then goes ahead without a turn.
    async fn tell_leader(&self, question: fn(Writer) -> Question, lane: Lane) -> Option<bool> {
        let leader = self.handle.status().await.ok()?.leader?;
        (self.try_to_ask(leader, question((NodeId::of(&self.handle.name), lane)))).await
    }
}
