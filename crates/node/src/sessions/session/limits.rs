//! What the configuration allows a session: when it must end, and the warning as it nears `max_prefixes`.

use bgp::{Cease, Notification};
use config::{Conduct, Config, Peer, Unfit};
use rib::{SHARDS, ShardId, StaleBelow, UpdateGroups};

use super::reader::Core;
use super::{Event, Fsm, Replica};
use crate::sessions::journal::{HoldDown, Record};

/// What `config diff` judges a session by, and so what a change must judge it by too (P7).
pub(super) fn conduct(replica: &Replica, fsm: &Fsm) -> Conduct {
    Conduct {
        least_max_prefixes: replica.routes.least_max_prefixes() as u64,
        ttl: replica.ttl.filter(|_| fsm.has_connection()),
        stalled_s: stalled_s(replica),
    }
}

fn stalled_s(replica: &Replica) -> u64 {
    let stalled = (replica.clocks.send_hold).filter(|_| !replica.phase.is_restarting());
    stalled.map_or(0, |(_, time)| time.counted.as_secs())
}

/// The reasons for which a session's timers would end it, some time after its routes have come under
/// new export rules. Those that a change brings about end it at once.
#[derive(Clone, Copy, Default)]
pub(super) struct Timeouts {
    is_cut_off: bool,
    is_stalled: bool,
}

impl Timeouts {
    fn under(config: &Config, replica: &Replica) -> Timeouts {
        let limit = config
            .peer(replica.peer())
            .map(|it| it.group.send_hold_time);
        Timeouts {
            is_cut_off: !config.reaches(replica.peer().into()),
            is_stalled: limit.is_some_and(|limit| stalled_s(replica) >= limit.into()),
        }
    }
}

impl Replica {
    /// Every copy notes a change for itself, as the owner may die before it has acted. A successor could
    /// not tell: its count of the send hold timer includes the outage.
    pub(crate) fn note_config(&mut self, old: &Config, new: &Config) {
        let (was, is) = (Timeouts::under(old, self), Timeouts::under(new, self));
        let noted = &mut self.brought_about;
        noted.is_cut_off = is.is_cut_off && (noted.is_cut_off || !was.is_cut_off);
        noted.is_stalled = is.is_stalled && (noted.is_stalled || !was.is_stalled);
        let groups = |config: &Config| {
            let (peer, agreed) = config.peer(self.peer()).zip(self.phase.established())?;
            Some(UpdateGroups::new(config, &peer.group, &agreed.dialect))
        };
        if let Some((was, is)) = groups(old).zip(groups(new))
            && was.fingerprint() != is.fingerprint()
        {
            self.former_groups.add(was, &self.cursor);
        }
    }
}

/// The Cease for a session that `config` would not have opened as it is.
pub(super) fn outdated_by(config: &Config, replica: &Replica) -> Option<Notification> {
    let address = replica.peer();
    match config.session_fingerprint(address) {
        Some(terms) if terms == replica.origin.terms => None,
        Some(_) => Some(Notification::cease(Cease::ConfigurationChange)),
        None => Some(match config.router.disabled_peers.get(&address) {
            Some(message) => Notification::shutdown(message),
            None => Notification::cease(Cease::Deconfigured),
        }),
    }
}

/// Ends the session at once if a new configuration does not allow what the peer has done. Otherwise
/// it would end at some later UPDATE, perhaps after the change was confirmed.
pub(super) fn handle_config(at: &mut Core<'_>, config: &Config, before: Option<&Peer>) {
    let most = |peer: Option<&Peer>| peer.map(|peer| peer.group.max_prefixes);
    let mut conduct = conduct(at.replica, at.fsm);
    // After a move, the routes are judged only once the replay has made them whole.
    if most(at.peer) >= most(before) {
        conduct.least_max_prefixes = 0;
    }
    match config.why_unfit(at.replica.peer(), &conduct) {
        Some(unfit @ Unfit::MaxPrefixes) => hold_down(at, unfit.to_string()),
        Some(Unfit::Ttl) => end_as_too_far(at.fsm),
        Some(Unfit::SendHold) if at.replica.brought_about.is_stalled => {
            (at.fsm).notify(&Notification::send_hold_timer_expired(), None);
        }
        Some(Unfit::SendHold) | None => {}
    }
    if at.replica.brought_about.is_cut_off {
        let cease = Notification::cease(Cease::ConfigurationChange);
        (at.fsm).notify(&cease, Some("no gateway leads to it any more"));
    }
}

pub(super) fn end_as_too_far(fsm: &mut Fsm) {
    let cease = Notification::cease(Cease::ConfigurationChange);
    fsm.notify(&cease, Some(&Unfit::Ttl.to_string()));
}

/// The dead routes that a new owner finds. The last one may have purged them and let others in, so they
/// do not count towards `max_prefixes`.
pub(super) struct Leftovers {
    below: StaleBelow,
    /// How many there are in the shards before `next`. They are counted only as far as the peer needs it.
    found: usize,
    next: u16,
    /// The peer is past its limits but for those that are still to be counted or purged. Its input waits meanwhile.
    pub(super) is_counting: bool,
}

impl Leftovers {
    pub(super) fn of(replica: &Replica, dead_below: StaleBelow) -> Option<Leftovers> {
        let leftovers = Leftovers {
            below: dead_below,
            found: 0,
            next: 0,
            is_counting: false,
        };
        Some(leftovers).filter(|it| !it.are_purged(replica))
    }

    pub(super) fn are_purged(&self, replica: &Replica) -> bool {
        replica.staleness.swept >= self.below && !replica.is_purging()
    }

    /// Counts on, while that may yet bring the peer within its limits. Returns the work done, which is
    /// at least `budget` if there is more to count.
    ///
    /// A count excuses neither bytes nor the paths to one prefix. For those, a purge that is due comes first.
    pub(super) fn count(&mut self, at: &mut Core<'_>, budget: usize) -> usize {
        let mut work = 0;
        loop {
            let (replica, is_counted) = (&*at.replica, usize::from(self.next) == SHARDS);
            let may_purge = replica.is_purging() && replica.unparsed_bytes() == 0;
            self.is_counting = max_prefixes(at).is_some_and(|most| {
                let (routes, most) = (&replica.routes, most + self.found);
                routes.is_past_limits(most) && (!is_counted || may_purge && routes.len() <= most)
            });
            if !self.is_counting || work >= budget {
                return work;
            }
            guard::progress();
            if is_counted {
                work += at.replica.purge(1);
            } else {
                let shard = ShardId(self.next);
                work += 1 + (replica.routes).find_below(shard, self.below, |_| self.found += 1);
                self.next += 1;
            }
        }
    }
}

fn max_prefixes(at: &Core<'_>) -> Option<usize> {
    at.peer.map(|peer| peer.group.max_prefixes as usize)
}

/// Ends the session and holds the peer down if it is past a limit. Returns whether it is.
pub(super) fn enforce(at: &mut Core<'_>, leftovers: Option<&Leftovers>) -> bool {
    let routes = &at.replica.routes;
    let Some(most) = max_prefixes(at).filter(|&most| routes.is_past_limits(most)) else {
        return false;
    };
    if leftovers.is_some_and(|it| it.is_counting || !routes.is_past_limits(most + it.found)) {
        return false;
    }
    let reason = match routes.len() > most {
        true => format!("it announced more than its `max_prefixes` of {most}"),
        false => format!("its attributes or paths are too much for a `max_prefixes` of {most}"),
    };
    hold_down(at, reason);
    true
}

fn hold_down(at: &mut Core<'_>, reason: String) {
    if let Some(peer) = at.peer
        && peer.group.hold_down > 0
        && !at.fsm.has_ended()
    {
        let hold = HoldDown::new(at.replica.peer(), &peer.group, reason.clone());
        hold.log();
        at.fsm.propose(Record::HoldDown(Box::new(hold)));
    }
    (at.fsm).notify(&Notification::cease(Cease::MaxPrefixes), Some(&reason));
}

/// Warns once for each time that a peer reaches its group's warning level. It must fall well below
/// before it is warned of again, or one route that flaps would fill the log.
#[derive(Default)]
pub(super) struct PrefixWarning {
    was_given: bool,
}

impl PrefixWarning {
    pub(super) fn review(&mut self, replica: &Replica, peer: &Peer) -> Option<Event> {
        let (routes, max_prefixes) = (replica.routes.len(), peer.group.max_prefixes);
        let level = peer.group.warn_at_prefixes as usize;
        self.was_given &= routes + 1 + level / 16 >= level;
        let is_due = routes >= level && !std::mem::replace(&mut self.was_given, true);
        is_due.then_some(Event::NearMaxPrefixes {
            routes,
            max_prefixes,
        })
    }
}
