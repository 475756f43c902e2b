//! Stale routes and their timers, to and from the hand-over format.

use bgp::{Families, Family};
use handover::{Deadline, Result, StaleFamily, stale_family};

use super::{EndMarker, Overtaken, Staleness, Wait};
use crate::upgrade::terms;

impl Staleness {
    pub(crate) fn write(&self, overtaken: &Overtaken, families: Families) -> Vec<StaleFamily> {
        let Staleness {
            awaited,
            begun,
            dead_below,
            left_s,
            beyond_s,
            then_s,
            long_lived_below,
            counted_s,
            // These go with the session's state, or are numbered afresh.
            source: _,
            base: _,
            handled: _,
            swept: _,
            lost: _,
            whole: _,
            second: _,
            // Without it, End-of-RIB only waits for the new memberships.
            memberships_kept_from: _,
        } = *self;
        let deadline = |it: &Wait| Deadline {
            below: it.begun,
            left_s: it.due_s - counted_s,
            then_s: it.then_s,
        };
        let one = |family: Family| StaleFamily {
            family: terms::number(family),
            awaited: i32::from(match awaited[family] {
                None => stale_family::Marker::None,
                Some(EndMarker::EndOfRib) => stale_family::Marker::EndOfRib,
                Some(EndMarker::EndOfRefresh) => stale_family::Marker::EndOfRefresh,
            }),
            stale_below: begun[family],
            long_lived_below: long_lived_below[family],
            dead_below: dead_below[family],
            left_s: left_s[family],
            beyond_s: beyond_s[family],
            then_s: then_s[family],
            overtaken: Vec::from_iter(
                overtaken
                    .0
                    .iter()
                    .filter(|it| it.family == family)
                    .map(deadline),
            ),
        };
        families
            .iter()
            .filter(|&it| begun[it] > 0)
            .map(one)
            .collect()
    }

    pub(crate) fn read(session: &handover::Session) -> Result<(Staleness, Overtaken)> {
        let last = session
            .stale
            .iter()
            .map(|it| it.stale_below)
            .max()
            .unwrap_or(0);
        let mut state = Staleness {
            base: last,
            handled: last,
            lost: session.state() == handover::session::State::Restarting,
            whole: terms::known(&session.received_end_of_rib),
            ..Staleness::default()
        };
        // The peer's next connection counts on from any family's.
        if state.lost {
            state.begun.fill(last);
            (state.dead_below, state.swept) = (state.begun, state.begun);
        }
        let mut overtaken = Vec::new();
        for it in &session.stale {
            let family = terms::family(it.family)?;
            state.awaited[family] = match it.awaited() {
                stale_family::Marker::None => None,
                stale_family::Marker::EndOfRib => Some(EndMarker::EndOfRib),
                stale_family::Marker::EndOfRefresh => Some(EndMarker::EndOfRefresh),
            };
            (state.begun[family], state.long_lived_below[family]) =
                (it.stale_below, it.long_lived_below);
            // No dead route has been copied.
            (state.dead_below[family], state.swept[family]) = (it.dead_below, it.dead_below);
            (state.left_s[family], state.then_s[family]) = (it.left_s, it.then_s);
            state.beyond_s[family] = it.beyond_s;
            overtaken.extend(it.overtaken.iter().map(|it| Wait {
                family,
                begun: it.below,
                due_s: it.left_s,
                then_s: it.then_s,
            }));
        }
        Ok((state, Overtaken(overtaken)))
    }
}
