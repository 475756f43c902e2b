//! What the configuration allows a session: when it must end, and the warning as it nears `max_prefixes`.

use bgp::{ByFamily, Cease, Family, Notification};
use config::{Conduct, Config, Peer, Unfit};
use rib::StaleBelow;

use super::reader::Core;
use super::{Event, Fsm, Replica};
use crate::sessions::journal::{HoldDown, Record};

/// What `config diff` judges a session by, and so what a change must judge it by too (P7).
pub(super) fn conduct(replica: &Replica, fsm: &Fsm, peer: Option<&Peer>) -> Conduct {
    let offer = (replica.origin.open.capabilities.graceful_restart)
        .and_then(|it| it.long_lived)
        .filter(|_| fsm.agreement().is_none_or(|it| it.dialect.takes_stale));
    Conduct {
        least_max_prefixes: replica.routes.least_max_prefixes() as u64,
        prefixes: ByFamily::from_fn(|it| replica.routes.live_len_of(it) as u64),
        ttl: replica.ttl.filter(|_| fsm.has_connection()),
        bfd_ttl: (replica.bfd.as_ref().map(|it| it.theirs.ttl)).filter(|_| fsm.has_connection()),
        key_id: (replica.origin.key.as_ref()).and_then(|key| peer?.group.keys.as_ref()?.id_of(key)),
        peer_key_id: None,
        stalled_s: stalled_s(replica),
        long_lived: offer.unwrap_or_default().families(),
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
    }
}

/// The Cease for a session that `config` would not have opened as it is.
pub(super) fn outdated_by(config: &Config, replica: &Replica) -> Option<Notification> {
    let address = replica.peer();
    let has_key = |it: &Peer| it.group.accepts_key(replica.origin.key.as_ref());
    match config.session_fingerprint(address) {
        Some(terms)
            if terms == replica.origin.terms && config.peer(address).is_some_and(has_key) =>
        {
            None
        }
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
    let is_lowered = at.peer.is_some_and(|now| {
        before.is_some_and(|before| now.group.allows_fewer_prefixes_than(&before.group))
    });
    let mut conduct = conduct(at.replica, at.fsm, at.peer);
    // After a move, the routes are judged only once the replay has made them whole.
    if !is_lowered {
        (conduct.least_max_prefixes, conduct.prefixes) = Default::default();
    }
    match config.why_unfit(at.replica.peer(), &conduct) {
        Some(unfit @ (Unfit::MaxPrefixes | Unfit::MaxPrefixesIn)) => {
            hold_down(at, unfit.to_string())
        }
        Some(Unfit::Ttl) => end_as_too_far(at.fsm),
        Some(unfit @ (Unfit::LongLived | Unfit::BfdTtl)) => {
            let cease = Notification::cease(Cease::ConfigurationChange);
            at.fsm.notify(&cease, Some(&unfit.to_string()));
        }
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

fn max_prefixes(at: &Core<'_>) -> Option<usize> {
    at.peer.map(|peer| peer.group.max_prefixes as usize)
}

fn passed_family_limit(at: &Core<'_>) -> Option<(Family, u32)> {
    (at.peer?.group).passed_limit(|family| at.replica.routes.live_len_of(family) as u64)
}

pub(super) fn is_past(at: &Core<'_>) -> bool {
    max_prefixes(at).is_some_and(|most| at.replica.routes.is_past_limits(most))
        || passed_family_limit(at).is_some()
}

/// Dead routes count towards the other limits, so a purge that is due comes before a verdict.
pub(super) fn awaits_purge(at: &Core<'_>) -> bool {
    let replica = &*at.replica;
    replica.is_purging()
        && replica.unparsed_bytes() == 0
        && max_prefixes(at).is_some_and(|most| replica.routes.live_len() <= most)
        && is_past(at)
}

/// So does one that is not due yet, as the shards have yet to confirm that the routes `dead_below` these have ended.
pub(super) fn awaits_checkpoint(at: &Core<'_>, dead_below: StaleBelow) -> bool {
    let Replica {
        routes, staleness, ..
    } = &*at.replica;
    dead_below != staleness.swept
        && routes.live_len() < routes.len()
        && max_prefixes(at).is_some_and(|most| !routes.has_too_many(most))
        && is_past(at)
}

/// Whether the peer's markers have outrun the purge, so that no more of its input is acknowledged (I9).
/// What has been is still parsed, as withdraw barriers wait for that.
pub(super) fn outruns_purge(replica: &Replica, peer: Option<&Peer>) -> bool {
    let dead = replica.routes.len() - replica.routes.live_len();
    let is_routing = replica.phase.routing().is_some();
    is_routing && peer.is_some_and(|it| dead > it.group.max_prefixes as usize)
}

/// The most credit for a peer that ends routes by markers. Input that has waited is acknowledged in one
/// piece, whose routes must not take the peer past the limit on dead ones, however short they are.
pub(super) fn most_credit_bytes(replica: &Replica, peer: &Peer) -> u64 {
    match replica.staleness.has_had_markers() {
        true => 4096 + 2 * u64::from(peer.group.max_prefixes),
        false => u64::MAX,
    }
}

/// Ends the session and holds the peer down if it is past a limit.
pub(super) fn enforce(at: &mut Core<'_>) {
    let Some(most) = max_prefixes(at).filter(|_| is_past(at)) else {
        return;
    };
    if let Some((family, most)) = passed_family_limit(at) {
        let reason = format!("it announced more than its `max_prefixes_in` of {most} for {family}");
        return hold_down(at, reason);
    }
    let reason = match at.replica.routes.live_len() > most {
        true => format!("it announced more than its `max_prefixes` of {most}"),
        false => format!(
            "its attributes, paths or stale routes are too much for a `max_prefixes` of {most}"
        ),
    };
    hold_down(at, reason);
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
        let (routes, max_prefixes) = (replica.routes.live_len(), peer.group.max_prefixes);
        let level = peer.group.warn_at_prefixes as usize;
        self.was_given &= routes + 1 + level / 16 >= level;
        let is_due = routes >= level && !std::mem::replace(&mut self.was_given, true);
        is_due.then_some(Event::NearMaxPrefixes {
            routes,
            max_prefixes,
        })
    }
}
