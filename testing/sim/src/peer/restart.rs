//! A peer's graceful restarts (RFC 4724) and enhanced route refreshes (RFC 7313).

use std::{collections::BTreeSet, time::Duration};

use bgp::{Families, Family, Nlri, Prefix, Refresh, RefreshKind};
use tracing::info;

use super::{Farewell, Peer, Session, Surroundings};
use crate::{
    backbone::RESTART_TIME_S,
    time::{Time, millis, seconds},
    vpn::{self, family_of},
};

/// The checkers count on kept routes only this long, which leaves time to open a session.
const SURELY_KEPT: Duration = seconds(RESTART_TIME_S as u64 - 5);

/// What a session knows of restarts and refreshes.
#[derive(Default)]
pub(super) struct Markers {
    /// Where our End-of-RIB ends, and whether the cluster has shown that it is established too.
    pub(super) table_end: usize,
    pub(super) has_read_update: bool,
    /// The cluster had to keep our routes until this session.
    pub(super) resumes: bool,
    /// Where the first part of our table ends, and then all of it, until the cluster has acknowledged that.
    pub(super) undelivered: [Option<usize>; 2],
    /// When we send the rest of our table, from this prefix on.
    pub(super) table_rest: Option<(Time, Prefix)>,
    /// Those in which we keep the cluster's routes if this session is lost.
    pub(super) kept_families: Families,
    /// Those in which we have read End-of-RIB.
    pub(super) ended_families: Families,
    /// When we end the refresh that we have begun.
    ending: Option<(Time, Family)>,
    /// What the cluster has not sent again in its refresh.
    pub(super) stale: BTreeSet<Nlri>,
}

impl Peer {
    /// Loses its connection and the `forgotten` prefixes, and stays `away` for a while.
    pub(crate) fn restart(&mut self, forgotten: &[Prefix], away: Duration, at: &mut Surroundings) {
        let session = self.session.as_ref();
        let Some(session) = session.filter(|_| self.profile.extras.restarts()) else {
            return;
        };
        let farewell = at
            .dice
            .pick(&[Farewell::Fin, Farewell::Reset, Farewell::Silence]);
        // It cannot reset the forgotten connection, so until it opens another it is like a dead peer.
        let goes_unnoticed = matches!(farewell, Farewell::Silence)
            && self.profile.extras.has_ao()
            && (self.profile.listens || away >= seconds(self.profile.hold_time.into()));
        // Before its End-of-RIB, this is a consecutive restart, and old routes may go.
        let markers = &session.markers;
        if self.has_sent_table()
            && !goes_unnoticed
            && markers.has_read_update
            && session.tcp.has_delivered(markers.table_end)
        {
            self.kept_until = Some(at.now + SURELY_KEPT);
        }
        info!(
            "p{} restarts for {away:?}, kept until {:?}",
            self.number, self.kept_until
        );
        self.leave(farewell, at);
        self.forget_routes(forgotten, at);
        self.away_until = at.now + away;
    }

    fn forget_routes(&mut self, forgotten: &[Prefix], at: &mut Surroundings) {
        let gone = BTreeSet::from_iter(forgotten);
        let paths = (self.routes).extract_if(.., |nlri, _| gone.contains(&nlri.prefix));
        let paths: Vec<Nlri> = paths.map(|(nlri, _)| nlri).collect();
        at.checks
            .hidden
            .wrote(self.number, &paths, None, None, at.now);
        at.checks.gap.withdrawn(self.number, forgotten);
    }

    /// Sends a family again without the `forgotten` prefixes. The end marker follows later.
    pub(crate) fn refresh(&mut self, family: Family, forgotten: &[Prefix], at: &mut Surroundings) {
        let able = self.profile.extras.enhanced_refresh && self.has_sent_table();
        let Some(session) = self
            .session
            .as_mut()
            .filter(|s| able && s.markers.ending.is_none())
        else {
            return;
        };
        info!("p{} sends {family} again", self.number);
        let end = at.now + at.dice.duration(millis(1)..seconds(2));
        session.markers.ending = Some((end, family));
        self.write(&RefreshKind::Begin.encode(family));
        let mut forgotten = forgotten.to_vec();
        forgotten.retain(|&prefix| family_of(prefix) == family);
        self.forget_routes(&forgotten, at);
        self.resend(&[family], at);
    }

    pub(super) fn send_table(&mut self, at: &mut Surroundings) {
        // A version stands for a path that has been there ever since.
        let resumes = self.session.as_ref().is_some_and(|s| s.markers.resumes);
        if resumes && !at.checks.sessions.may_be_lost {
            self.resend(&vpn::FAMILIES, at);
            return self.end_table();
        }
        let (mut routes, pause) = (self.routes.clone(), self.profile.extras.table_pause);
        let middle = routes.keys().nth(routes.len() / 2).map(|it| it.prefix);
        let Some(middle) = middle.filter(|_| !pause.is_zero()) else {
            self.repeat(&routes, at);
            return self.end_table();
        };
        routes.retain(|nlri, _| nlri.prefix < middle);
        self.repeat(&routes, at);
        if let Some(Session { markers, tcp, .. }) = &mut self.session {
            markers.undelivered[0] = Some(tcp.length());
            markers.table_rest = Some((at.now + pause, middle));
        }
    }

    fn end_table(&mut self) {
        let families = self.profile.extras.families().iter();
        let end = self.write(&Vec::from_iter(families.flat_map(bgp::end_of_rib)));
        if let Some((session, end)) = self.session.as_mut().zip(end) {
            (session.markers.table_end, session.markers.undelivered[1]) = (end, Some(end));
        }
    }

    /// Sends the rest of its table when that is due, and tells the checker what has been acknowledged.
    pub(super) fn continue_table(&mut self, at: &mut Surroundings) {
        let Some(Session { markers, tcp, .. }) = &mut self.session else {
            return;
        };
        for (end, is_whole) in markers.undelivered.iter_mut().zip([false, true]) {
            if end.take_if(|end| tcp.has_delivered(*end)).is_some()
                && let Some(kept) = &mut at.checks.kept
            {
                kept.table_delivered(self.number, is_whole, at.now);
            }
        }
        if let Some((_, middle)) = markers.table_rest.take_if(|it| it.0 <= at.now) {
            let mut routes = self.routes.clone();
            routes.retain(|nlri, _| nlri.prefix >= middle);
            self.repeat(&routes, at);
            self.end_table();
        }
    }

    /// Whether it has written all of its table.
    pub(crate) fn has_sent_table(&self) -> bool {
        (self.session.as_ref()).is_some_and(|it| it.markers.table_end > 0)
    }

    /// Sends its routes again as they are.
    pub(super) fn resend(&mut self, families: &[Family], at: &mut Surroundings) {
        if families.contains(&Family::RtConstrain) {
            self.send_memberships(self.profile.extras.memberships.unwrap_or(0), at);
        }
        let wanted = self
            .routes
            .iter()
            .filter(|(nlri, _)| families.contains(&family_of(nlri.prefix)));
        let mut routes: Vec<_> = wanted
            .map(|(nlri, &version)| (version, nlri.prefix))
            .collect();
        routes.sort();
        for alike in routes.chunk_by(|a, b| a.0 == b.0) {
            let prefixes: Vec<_> = alike.iter().map(|&(_, prefix)| prefix).collect();
            self.send_version(alike[0].0, &prefixes, at);
        }
    }

    pub(super) fn run_restart_timers(&mut self, at: &mut Surroundings) {
        if self.kept_until.take_if(|until| *until < at.now).is_some() {
            at.checks.routes_lost(self.number, at.now);
        }
        let markers = self.session.as_mut().map(|session| &mut session.markers);
        if let Some((_, family)) = markers.and_then(|m| m.ending.take_if(|end| end.0 <= at.now)) {
            self.write(&RefreshKind::End.encode(family));
        }
    }

    /// Drops at the end marker what did not come again. The tables then show if that was too much.
    pub(super) fn take_marker(&mut self, Refresh { family, kind }: Refresh) {
        let Some(session) = &mut self.session else {
            return;
        };
        let of_family = |nlri: &Nlri| Some(family_of(nlri.prefix)) == family;
        let stale = &mut session.markers.stale;
        if (kind, family) == (RefreshKind::Begin, Some(Family::Ipv4)) {
            self.bulk_held.clear();
        }
        match kind {
            RefreshKind::Begin => stale.extend(self.table.keys().copied().filter(of_family)),
            _ => (stale.extract_if(.., of_family)).for_each(|nlri| _ = self.table.remove(&nlri)),
        }
    }

    /// Somebody sends the very RST that would end its session, but unsigned or from too far.
    pub(crate) fn suffer_forgery(&mut self, at: &mut Surroundings) {
        let extras = self.profile.extras;
        if let Some(tcp) = self.tcp().filter(|_| extras.signs || extras.ttl_security) {
            let mut reset = tcp.header();
            reset.rst = true;
            match extras.signs && (!extras.ttl_security || at.dice.percent(50)) {
                true => reset.key = None,
                false => reset.ttl -= 1,
            }
            at.out.push(reset);
        }
    }
}
