//! The configuration in force, and which changes may replace it.
//!
//! A file, a rollback and a confirmation must name the revision that their author last saw, so that
//! they cannot quietly undo a change that came a moment, or a week, before.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cluster::Settings;
use config::{Change, Config, Location};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::authorship::{Authorship, File, Origin, Undone};
use crate::history::{Entry, History, Revision};

const LONGEST_COMMENT: usize = 200;
/// The version of the file that a cluster starts from.
const FIRST_VERSION: u64 = 1;
const CANNOT_PROMISE: &str = "a change of the nodes or of their addresses cannot be made with \
    --confirm-within, because its rollback would need nodes that may then be gone or out of reach; \
    nothing was changed, so make that change by itself, without the option";
const ALREADY_UNDONE: &str = "the last change was not confirmed in time, and has been rolled back \
    already; nothing was changed, and to go to another version, name it";

/// Why a change is not made.
#[derive(Debug, thiserror::Error)]
pub enum Refused {
    /// It does not fit the configuration in force.
    #[error("{0}")]
    Conflict(String),
    /// It names a version that is not kept.
    #[error("the history has no such earlier version; see `stratus config history`")]
    NoSuchVersion,
}

/// A change of configuration.
#[allow(missing_docs)]
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    pub source: Source,
    /// Only say what would change.
    #[serde(default)]
    pub dry_run: bool,
    /// Refuse the change if the configuration has changed since this version. Default: 1.
    pub if_version: Option<u64>,
    /// Refuse the change unless this `revision` is in force. Beside `if_version`, it only tells which change had that number.
    pub if_revision: Option<String>,
    /// The `time_s` that came with that version, as a number that a loss of power undid is used again.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub if_time_s: Option<u64>,
    /// The file that the text was read from. The text is then refused if it undoes a change that the file has never had.
    /// It comes in a header, as the author's name does.
    #[serde(skip)]
    pub file: Option<File>,
    /// Overwrite whatever has changed since, and remove keys that are in use. Disabled peers stay disabled.
    #[serde(default)]
    pub force: bool,
    /// Roll the change back unless it is confirmed within so many seconds.
    pub confirm_within_s: Option<u64>,
    /// Refuse a text with which the table or any peer would lose a greater share of its prefixes, and more
    /// than ten. Default: 10, or with `force` 100. With 100 it is not tried on the routes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub allow_loss_percent: Option<u8>,
    /// Allow the change to take nodes out of the cluster.
    #[serde(default)]
    pub remove_nodes: bool,
    /// All nodes that do not run will be started at the same moment.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub start_together: bool,
    /// For the history.
    pub comment: Option<String>,
}

impl Proposal {
    /// Whether it is a compare-and-swap, which any later revision fails.
    pub fn is_exact(&self) -> bool {
        self.if_revision.is_some() && self.if_version.is_none()
    }

    /// The file that must not undo others' changes.
    pub fn guarded_file(&self) -> Option<&File> {
        (self.file.as_ref())
            .filter(|it| !self.force && !it.may_undo && matches!(self.source, Source::Text(_)))
    }

    /// Whether it means something else after any further version.
    pub(crate) fn is_relative(&self) -> bool {
        matches!(self.source, Source::Version(None))
    }

    /// Where the change comes from.
    pub fn origin(&self) -> Origin {
        match self.source {
            Source::Text(_) => Origin::of_text(self.file.as_ref()),
            Source::Version(_) => Origin::Command,
        }
    }

    /// Has it refused only if the configuration is no longer what it was at `revision`.
    pub fn rely_on(&mut self, revision: String) {
        let version = revision.split('-').next().and_then(|it| it.parse().ok());
        (self.if_version, self.if_revision) = (version.or(Some(0)), Some(revision));
    }
}

/// Which change is confirmed.
#[derive(Serialize, Deserialize, JsonSchema)]
pub struct Confirmation {
    /// The version on trial. Without it, the request is refused with that version's number.
    pub if_version: Option<u64>,
    /// Or its `revision`, which is exact.
    pub if_revision: Option<String>,
    /// The `time_s` that came with that version.
    pub if_time_s: Option<u64>,
}

/// Where a new configuration comes from.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum Source {
    /// TOML that names no other file.
    Text(String),
    /// A version in the history, or null for the one before the last change.
    Version(Option<u64>),
}

/// What kind of change is being made.
#[derive(Clone, Copy)]
pub enum Terms {
    /// It is made only if a majority of the nodes can save it.
    Usual {
        /// It is rolled back unless it is confirmed within so many seconds.
        confirm_within_s: Option<u64>,
        /// It goes back to an earlier version.
        is_rollback: bool,
        /// All nodes that do not run will be started at the same moment.
        start_together: bool,
    },
    /// The same, for a removal that may leave too few nodes, or an addition that may overfill one.
    Forced,
    /// It removes routes whose time is over, and does not depend on the disks either.
    Expiry,
    /// It undoes a change, and so must not depend on the disks.
    Rollback {
        /// The change was not confirmed in time.
        has_timed_out: bool,
    },
}

/// A change that needs no confirmation.
pub const USUAL: Terms = Terms::Usual {
    confirm_within_s: None,
    is_rollback: false,
    start_together: false,
};

/// The configuration in force, parsed once.
pub struct Running {
    /// Counts the changes, from 1.
    pub version: u64,
    /// As the log has them.
    pub settings: Arc<Settings>,
    /// Their text, parsed.
    pub config: Arc<Config>,
    /// The versions before it.
    pub history: History,
    /// A confirmation's time runs from here at the latest.
    first_seen: Instant,
}

impl Running {
    /// Parses the settings that the log has as `version`.
    pub fn new(
        version: u64,
        settings: Arc<Settings>,
        now: Instant,
    ) -> Result<Running, config::Error> {
        Ok(Running {
            version,
            config: Config::shared(&settings.text)?,
            history: History::at(version, &settings.history),
            settings,
            first_seen: now,
        })
    }

    /// The same with other tokens, which its successor then has.
    pub fn with_tokens(&self, tokens: crate::tokens::Tokens) -> Running {
        let mut history = self.history.clone();
        history.tokens = tokens;
        Running {
            settings: self.settings.clone(),
            config: self.config.clone(),
            history,
            ..*self
        }
    }

    /// How long until this configuration is rolled back, if it awaits confirmation.
    ///
    /// The nodes pass its `age` on to each other. Only if all have restarted at once is nothing left
    /// to go by but the time of day.
    pub fn time_left(
        &self,
        age: Option<Duration>,
        unix_time: Duration,
        now: Instant,
    ) -> Option<Duration> {
        let allowed = Duration::from_secs(self.history.confirm_within_s?);
        let age = age.unwrap_or_else(|| self.history.age(unix_time));
        Some(allowed.saturating_sub(age.max(now - self.first_seen)))
    }

    /// Whether it was applied with `--confirm-within`, and is not confirmed yet.
    pub fn awaits_confirmation(&self) -> bool {
        self.history.confirm_within_s.is_some()
    }

    /// Without a number, the version that undoes the last change.
    pub fn earlier(&self, version: Option<u64>) -> Result<(u64, &str), Refused> {
        if version.is_none() && self.history.has_timed_out {
            return Err(Refused::Conflict(ALREADY_UNDONE.into()));
        }
        let version = version.or_else(|| self.history.before_last_change(self.config.text()));
        let found = version
            .and_then(|version| Some((version, self.history.text(version, self.config.text())?)));
        found.ok_or(Refused::NoSuchVersion)
    }

    /// The text of any version that is kept, and when that was made.
    pub fn text(&self, version: u64) -> Result<(&str, Option<u64>), Refused> {
        let text = match self.history.current(self.version).has_number(version) {
            true => self.config.text(),
            false => self.earlier(Some(version))?.1,
        };
        let mut all = self.history.revisions(self.version).into_iter();
        Ok((
            text,
            all.find(|it| it.has_number(version))
                .and_then(|it| it.time_s),
        ))
    }

    /// The version that a request says its author saw. None if that was another change with the same number.
    fn seen(&self, revision: Option<&str>, version: u64, time_s: Option<u64>) -> Option<u64> {
        let mut all = self.history.revisions(self.version).into_iter();
        let found = all.find(|it| match revision {
            Some(revision) => it.revision == revision,
            None => it.has_number(version) && (time_s.is_none() || it.time_s == time_s),
        });
        found.map(|it| it.version)
    }

    /// What has changed since `seen`, the newest first. Unless `asked` is exact, a confirmation changes nothing,
    /// nor does a change that was rolled back, but for a rollback of "the last change", which it has then become.
    fn changes_since(&self, seen: Option<u64>, asked: &Proposal) -> Vec<Revision> {
        let all = self.history.revisions(self.version);
        let Some(seen) = seen else {
            return all;
        };
        let now = self.config.text();
        let is_as_now = |it: &Revision| self.text(it.version).is_ok_and(|it| it.0 == now);
        let (later, earlier) = all.split_at(all.iter().take_while(|it| it.version != seen).count());
        // A command that repeats an order keeps the text, and is the last change all the same.
        let is_no_change =
            |it: &Revision| is_as_now(it) && self.history.edits.of(&it.revision).is_none();
        if !asked.is_exact()
            && earlier.first().is_some_and(is_as_now)
            && (!asked.is_relative() || later.iter().all(is_no_change))
        {
            return Vec::new();
        }
        later.to_vec()
    }

    /// A further change would be undone with the unconfirmed one, or confirm it by accident.
    pub fn require_confirmed(&self) -> Result<(), Refused> {
        match self.awaits_confirmation() {
            false => Ok(()),
            true => Err(Refused::Conflict(format!(
                "version {} awaits `stratus config confirm` or `stratus config rollback`",
                self.version
            ))),
        }
    }

    /// The changes that `asked` would overwrite without its author having seen them, the newest first.
    pub fn overwritten_by(&self, asked: &Proposal) -> Vec<Revision> {
        let seen = asked.if_version.unwrap_or(FIRST_VERSION);
        let seen = self.seen(asked.if_revision.as_deref(), seen, asked.if_time_s);
        let mut unseen = self.changes_since(seen, asked);
        unseen.retain(|_| !asked.force);
        unseen
    }

    /// Refuses a proposal that has [such changes](Self::overwritten_by).
    pub fn require_seen(&self, asked: &Proposal) -> Result<(), Refused> {
        if let Some(Revision {
            version, comment, ..
        }) = self.overwritten_by(asked).first()
        {
            let look = match asked.source {
                Source::Text(_) => "diff`, and apply".to_owned(),
                Source::Version(None) => "rollback --dry-run`, and roll back".to_owned(),
                Source::Version(Some(to)) => format!("rollback {to} --dry-run`, and roll back"),
            };
            return Err(Refused::Conflict(format!(
                "the configuration is now at version {version} ({comment}), and this could undo that; \
             look at `stratus config {look} again if you mean all that it shows, or name the \
             revision that you have seen with --if-revision"
            )));
        }
        Ok(())
    }

    /// Refuses a file that would undo these changes.
    pub fn require_none_undone(&self, undone: &[Undone]) -> Result<(), Refused> {
        if undone.is_empty() {
            return Ok(());
        }
        Err(Refused::Conflict(format!(
            "nothing was changed, as this file would undo what was changed elsewhere: {}. Copy that \
             into the file, or if you mean all that `stratus config diff` shows, add --if-revision {}",
            Vec::from_iter(undone.iter().map(Undone::to_string)).join("; "),
            self.history.current(self.version).revision
        )))
    }

    /// Checks a proposal that leads to `new`, and says what kind of change it is.
    pub fn terms(&self, asked: &Proposal, new: &Config) -> Result<Terms, Refused> {
        let from_file = matches!(asked.source, Source::Text(_));
        self.require_seen(asked)?;
        if from_file || asked.confirm_within_s.is_some() {
            self.require_confirmed()?;
        }
        let mut dropped = self
            .config
            .nodes
            .iter()
            .filter(|n| new.node(&n.name).is_none());
        if let Some(node) = dropped.next().filter(|_| !asked.remove_nodes) {
            return Err(Refused::Conflict(format!(
                "this would take {} out of the cluster; if that is meant, add --remove-nodes",
                node.name
            )));
        }
        if from_file && !asked.force {
            require_kept_costs(&self.config, new)?;
        }
        // Other zones give nodes other shares of the work, for which they may lack the memory.
        let is_due = match asked.source {
            Source::Version(to) if self.awaits_confirmation() => {
                self.earlier(to)?.0 == self.earlier(None)?.0
            }
            _ => false,
        };
        let needs_room = !asked.force && !is_due && zones(new) != zones(&self.config);
        if needs_room {
            self.require_confirmed()?;
        }
        let terms = match asked.confirm_within_s {
            Some(_) if membership(new) != membership(&self.config) => {
                return Err(Refused::Conflict(CANNOT_PROMISE.into()));
            }
            None if !from_file && !needs_room => Terms::Rollback {
                has_timed_out: false,
            },
            confirm_within_s => Terms::Usual {
                confirm_within_s,
                is_rollback: !from_file,
                start_together: asked.start_together,
            },
        };
        Ok(terms)
    }

    /// Only the change that awaits confirmation can be confirmed, and only by naming it.
    pub fn check_confirmation(&self, asked: &Confirmation) -> Result<(), Refused> {
        if !self.awaits_confirmation() {
            let error = "nothing awaits confirmation; `stratus config history` shows any rollback";
            return Err(Refused::Conflict(error.into()));
        }
        let version = asked.if_version.unwrap_or(FIRST_VERSION);
        if self.seen(asked.if_revision.as_deref(), version, asked.if_time_s) != Some(self.version) {
            return Err(Refused::Conflict(format!(
                "version {0} is on trial, and may be somebody else's; nothing was confirmed, so look at \
             `stratus config history` and confirm again, or add --if-version {0}",
                self.version
            )));
        }
        Ok(())
    }

    /// What the log is to hold once `new`, with its `changes`, has replaced this. Also the new revision, and the last edit.
    pub fn successor(
        &self,
        (new, changes): (&Config, &[Change]),
        terms: Terms,
        entry: Entry,
        authorship: Authorship,
    ) -> (Settings, String, Option<String>) {
        let history = match terms {
            Terms::Expiry => self.history.after_expiry(new),
            _ => self.history_after((new, changes), terms, entry, authorship),
        };
        let revision = history.current(self.version + 1).revision;
        let last_edit = history.edits.last();
        let settings = Settings {
            history: history.encode(),
            ..node::settings_after(&self.settings, &self.config, new)
        };
        (settings, revision, last_edit)
    }

    fn history_after(
        &self,
        (new, mut changes): (&Config, &[Change]),
        terms: Terms,
        entry: Entry,
        authorship: Authorship,
    ) -> History {
        let text = self.config.text();
        let mut history = match text == new.text() {
            true => self.history.after_repeat(self.version, entry),
            false => self.history.after(self.version, text, entry),
        };
        history.note_nodes(&self.config, new);
        // Only a version that changes nothing stands for the rollback before it.
        history.is_rollback &= authorship.orders.is_empty() && authorship.added_peers.is_empty();
        match terms {
            Terms::Usual {
                confirm_within_s,
                is_rollback,
                ..
            } => {
                history.confirm_within_s = confirm_within_s;
                history.is_rollback |= is_rollback;
                let keeps_settings = !authorship.orders.is_empty()
                    || text == new.text() && authorship.added_peers.is_empty();
                if keeps_settings && !is_rollback && !self.awaits_confirmation() {
                    history.last_other_change = self.history.last_other_change;
                }
            }
            Terms::Rollback { has_timed_out } => {
                (history.has_timed_out, history.is_rollback) = (has_timed_out, true)
            }
            Terms::Expiry | Terms::Forced => {}
        }
        // Whoever asked for the timer may try the same file again.
        if history.has_timed_out {
            changes = &[];
        }
        history.note_author([&self.config, new], changes, authorship);
        history
    }
}

impl Terms {
    /// Whether it is refused when disks or nodes do not answer.
    pub fn can_wait(self) -> bool {
        matches!(self, Terms::Usual { .. } | Terms::Forced)
    }

    /// Whether the log takes the change without its safety checks.
    pub fn is_forced(self, old: &Config, new: &Config) -> bool {
        match self {
            Terms::Usual { .. } => false,
            Terms::Forced | Terms::Expiry => true,
            // That would also force a removal.
            Terms::Rollback { .. } => membership(new) == membership(old),
        }
    }
}

/// A comment as the history keeps it.
pub fn printable_comment(comment: &str) -> String {
    let printable = comment.chars().filter(|c| !c.is_control());
    printable.take(LONGEST_COMMENT).collect()
}

/// Sessions are placed on any node, so each must be able to send to every peer that another can.
pub fn require_gateways(old: &Config, new: &Config) -> Result<(), Refused> {
    match new.missing_gateways(Some(old)).first() {
        Some(lack) => Err(Refused::Conflict(format!("nothing was changed: {lack}"))),
        None => Ok(()),
    }
}

fn require_kept_costs(old: &Config, new: &Config) -> Result<(), Refused> {
    let drops = |is: &&Location| {
        old.locations
            .iter()
            .any(|it| is.drops_costs_for_routers(it))
    };
    let table = match new.locations.iter().find(drops) {
        None => return Ok(()),
        Some(it) if it.name.is_empty() => "igp".to_owned(),
        Some(it) => format!("igp.location.{}", it.name),
    };
    Err(Refused::Conflict(format!(
        "[{table}] needs its `costs` and `default_cost` until those of its first `routers` are learned; \
         add `routers` now, and change the others afterwards, or add --force"
    )))
}

fn membership(config: &Config) -> BTreeMap<&str, (&config::NodeAddress, Option<SocketAddr>)> {
    let nodes = config.nodes.iter();
    nodes
        .map(|it| (&*it.name, (&it.address, it.second_address)))
        .collect()
}

fn zones(config: &Config) -> BTreeMap<&str, &str> {
    let nodes = config.nodes.iter();
    nodes
        .filter_map(|it| Some((&*it.name, it.zone.as_deref()?)))
        .collect()
}

#[cfg(test)]
mod tests;
