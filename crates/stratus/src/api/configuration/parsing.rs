//! Reading a new configuration within every node's memory, and away from its worker (O17, O20).
//!
//! All nodes compile a change at once, so one that is too large would end them all. Whatever the command,
//! its [`Footprint`] is held against the node with the least room: before the text is read, while it is
//! compiled, and afterwards. That room is for one change, so changes take turns.

use std::sync::{Arc, Weak};
use std::time::Duration;

use config::{Config, Footprint};
use control::forecast::{SMALL_CHANGE_BYTES, room_for_a_change, why_too_large};
use node::Threads;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::api::questions::Question;
use crate::api::{Api, Failure, name_of};
use crate::clock::POLL_INTERVAL;
use crate::handle::NoAnswer;

/// A large configuration that a node has read for the log bars any other for so long, unless it comes.
const AWAITED_FOR: Duration = Duration::from_secs(10);
/// A budget's slack carries a few that keep less.
const LARGE_BYTES: usize = 4 << 20;
/// A node that is slow to read is asked so many times.
const TRIES: usize = 3;
const BUSY: &str = "another change of this large configuration is under way, and the nodes have \
    room for one; nothing was changed, so try again in ten seconds";

#[derive(Default)]
pub(crate) struct Reading {
    pub(super) lanes: super::turns::Lanes,
    /// The large configuration that was last read for the log, and when. It is locked while one is read.
    awaited: Mutex<Option<(Weak<Config>, Instant)>>,
}

/// The API goes on answering meanwhile.
pub(crate) async fn aside<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Failure> {
    let no_thread =
        || Failure::unavailable("this node can start no thread; try again, or ask another");
    crate::runtime::aside(work).await.ok_or_else(no_thread)
}

pub(crate) async fn read_aside(
    text: &str,
    read: impl FnOnce(&str) -> Result<Arc<Config>, config::Error> + Send + 'static,
) -> Result<Arc<Config>, Failure> {
    let text = text.to_owned();
    Ok(aside(move || read(&text)).await??)
}

/// Reads a text that is not in force yet, and whose hidden secrets are those of `old`.
pub(crate) fn read_new(
    old: &Arc<Config>,
) -> impl FnOnce(&str, usize) -> Result<Arc<Config>, config::Error> + use<> {
    let old = old.clone();
    move |text, most_bytes| {
        Config::parse_within(&old.fill_in_secrets(text)?, most_bytes).map(Config::share)
    }
}

impl Api {
    /// `read` is told how much the compiled policies may take.
    pub(crate) async fn read_if_it_fits(
        &self,
        old: &Config,
        text: &str,
        read: impl FnOnce(&str, usize) -> Result<Arc<Config>, config::Error> + Send + 'static,
    ) -> Result<Arc<Config>, Failure> {
        let known = Footprint::of_text(text);
        // One that is hardly larger must be read first, to see whether it raises the budget.
        let allowed = old.footprint.change_bytes() + SMALL_CHANGE_BYTES / 64;
        let (room, budget_bytes) = self.room(None).await?;
        let room = room.max(allowed).max(SMALL_CHANGE_BYTES);
        if let Some(why) = why_too_large(known, (room, budget_bytes)) {
            return Err(Failure::conflict(why));
        }
        let most_bytes = known.most_compiled_bytes(room);
        let new = read_aside(text, move |text| read(text, most_bytes)).await?;
        if new.text() != old.text() {
            self.require_room(new.footprint, Some(&new)).await?;
        }
        Ok(new)
    }

    /// With the budget of `new`, if that is known.
    pub(crate) async fn require_room(
        &self,
        footprint: Footprint,
        new: Option<&Config>,
    ) -> Result<(), Failure> {
        if footprint.change_bytes() <= SMALL_CHANGE_BYTES {
            return Ok(());
        }
        let why = why_too_large(footprint, self.room(new).await?);
        why.map_or(Ok(()), |why| Err(Failure::conflict(why)))
    }

    async fn room(&self, new: Option<&Config>) -> Result<(usize, usize), Failure> {
        let (_, nodes): (Vec<_>, Vec<_>) = self.all_stats().await?.into_iter().unzip();
        Ok(room_for_a_change(new, &nodes).unwrap_or((usize::MAX, usize::MAX)))
    }

    /// Has every node read `new`. One that had not would do so on its worker, and stall its sessions. And a node
    /// of an older release may refuse it, which is better now than once it is in the log.
    pub(crate) async fn prepare_all(&self, new: &Config, needs_all: bool) -> Result<(), Failure> {
        let mut silent = Vec::new();
        for _ in 0..TRIES {
            let map = self.view().await?.map;
            let question = Question::Prepare(new.text().to_owned());
            let poll = self.ask_all::<Option<String>>(&map, question).await;
            let mut refusals = poll.answers.into_iter();
            if let Some((node, reason)) = refusals.find_map(|(node, why)| Some((node, why?))) {
                return Err(Failure::conflict(match reason == BUSY {
                    true => reason,
                    false => format!(
                        "{} refuses this, and may need an upgrade: {reason}",
                        name_of(&map, node)
                    ),
                }));
            }
            silent = poll.silent;
            if silent.is_empty() || !needs_all || new.footprint.change_bytes() <= SMALL_CHANGE_BYTES
            {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
        Err(Failure::unavailable(format!(
            "{} did not finish reading this in time; nothing was changed, so try again",
            silent.join(" and ")
        )))
    }

    /// This node's part in that. The answer is the reason, if it refuses.
    pub(crate) async fn prepare(&self, text: String) -> Result<Option<String>, NoAnswer> {
        let mut awaited = self.reading.awaited.lock().await;
        // The last writer's change may be committed, and still on its way here.
        if awaited.is_some() {
            _ = self.view().await;
        }
        let newest = self.handle.status().await?.settings;
        if let Some((other, since)) = &*awaited
            && let Some(other) = other.upgrade()
            && ![&*text, &*newest.text].contains(&other.text())
        {
            if since.elapsed() < AWAITED_FOR {
                return Ok(Some(BUSY.to_owned()));
            }
            let forget = |worker: &mut node::Worker, _| worker.forget_prepared();
            self.handle.on_worker(Threads::LOG, forget).await?;
        }
        let read = crate::runtime::aside(move || Config::shared(&text));
        let config = match read.await.ok_or(NoAnswer)? {
            Ok(config) => config,
            Err(error) => return Ok(Some(error.to_string())),
        };
        let is_large = config.footprint.text_bytes + config.footprint.compiled_bytes > LARGE_BYTES;
        *awaited = is_large.then(|| (Arc::downgrade(&config), Instant::now()));
        let prepare = |worker: &mut node::Worker, _| worker.prepare(config);
        self.handle.on_worker(Threads::LOG, prepare).await?;
        Ok(None)
    }
}
