//! Telling the cluster log whether a slot has sessions, and routes, before it acknowledges any.
//!
//! If all copies of a slot go out of reach, the others cannot ask what it held. They go by the map:
//! only a slot with routes is waited for by decisions, and one without sessions is not waited for at all.

use std::time::{Duration, Instant};

use cluster::{Content, Declaration, LogIndex};

use super::owner::Owner;
use crate::sessions::session::Session;
use crate::view::View;

/// Each declaration gives every node a new map, so a peer that flaps must not cause them at will.
const LOWER_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Declared {
    /// What the map allows, whichever of our declarations is still to take effect.
    pub(super) allowed: Content,
    /// The map's `content_since`, and what was last declared in its place.
    last: Option<(LogIndex, Content)>,
    /// Since when the slot has held less than is allowed.
    emptier_since: Option<Instant>,
    /// A tick has come since it last looked.
    pub(super) is_due: bool,
}

impl Owner {
    /// What the log should be told, if that is new.
    pub(super) fn declare(&mut self, view: &View, now: Instant) -> Option<Declaration> {
        let (slot, epoch) = (self.id(), self.followers.epoch);
        let (placement, declared) = (view.slot(slot), &mut self.declared);
        let replaces = placement.content_since;
        let (_, last) = match declared.last {
            Some(last) if last.0 == replaces => last,
            _ => {
                declared.allowed = placement.content;
                *declared.last.insert((replaces, placement.content))
            }
        };
        let summary = &mut self.sessions.summary;
        let may_need_less = std::mem::take(&mut declared.is_due)
            && (!std::mem::replace(&mut summary.is_content_declared, true)
                || declared.emptier_since.is_some());
        // Only a session that is ready can need more.
        let needs_more = |it: &Session| it.content() > declared.allowed;
        if !may_need_less && !self.sessions.ready().any(needs_more) {
            return None;
        }
        let contents = self.sessions.iter().map(Session::content);
        let content = contents.max().unwrap_or_default();
        if content < self.declared.allowed && self.lacks_routes() {
            return None;
        }
        let declared = &mut self.declared;
        if content >= declared.allowed {
            declared.emptier_since = None;
        } else if now < *declared.emptier_since.get_or_insert(now) + LOWER_AFTER {
            return None;
        }
        // Whichever declaration takes effect voids the others, and we then look again.
        if content == last || content == declared.allowed {
            return None;
        }
        declared.allowed = declared.allowed.min(content);
        declared.last = Some((replaces, content));
        Some(Declaration {
            slot,
            epoch,
            replaces,
            content,
        })
    }
}
