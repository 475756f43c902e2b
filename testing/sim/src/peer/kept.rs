//! A peer through an outage. It keeps the cluster's routes until End-of-RIB (RFC 4724 section 4.2, RFC 8538
//! and RFC 9494), and if it has restarted itself, it sends its own table only then (RFC 4724 section 4.1).
//!
//! The times that the cluster offers outlast every outage, so kept routes never expire here.

use bgp::{Families, Family, GracefulRestart, Prefix};
use tracing::info;

use super::{Farewell, Peer, Surroundings};
use crate::{check::Verdict, vpn::family_of};

impl Peer {
    /// Call it as a session is lost.
    pub(super) fn keep_routes(&mut self) {
        let Some(session) = self.session.as_ref().filter(|_| self.heard().is_some()) else {
            return;
        };
        let families = session.markers.kept_families;
        (self.kept).extend(self.table.keys().map(|nlri| nlri.prefix));
        (self.kept).retain(|&prefix| families.contains(family_of(prefix)));
    }

    /// Takes in the capability of the cluster's OPEN.
    pub(super) fn take_offer(
        &mut self,
        offer: Option<GracefulRestart>,
        at: &mut Surroundings,
    ) -> Verdict {
        let offer = offer.filter(|_| self.profile.extras.keeps_routes);
        let offer = offer.unwrap_or_default();
        if let Some(session) = &mut self.session {
            session.markers.kept_families = offer.kept_families();
        }
        if let Some(kept) = &mut at.checks.kept {
            kept.open_read(self.number, at.now);
        }
        self.drop_kept(|family| !offer.forwarding.contains(family), at)
    }

    pub(super) fn take_end_of_rib(&mut self, family: Family, at: &mut Surroundings) -> Verdict {
        if self.profile.extras.keeps_routes {
            info!("p{} reads End-of-RIB for {family}", self.number);
        }
        self.drop_kept(|it| it == family, at)?;
        let Some(markers) = self.session.as_mut().map(|it| &mut it.markers) else {
            return Ok(());
        };
        markers.ended_families = markers.ended_families.union(Families::from_iter([family]));
        let (ended, families) = (markers.ended_families, self.profile.extras.families());
        if self.is_restarting && families.iter().all(|it| ended.contains(it)) {
            self.is_restarting = false;
            self.send_table(at);
        }
        Ok(())
    }

    fn drop_kept(&mut self, is_dropped: impl Fn(Family) -> bool, at: &mut Surroundings) -> Verdict {
        let dropped = self.kept.extract_if(.., |&it| is_dropped(family_of(it)));
        let dropped: Vec<Prefix> = dropped.collect();
        let Some(check) = &at.checks.kept else {
            return Ok(());
        };
        (dropped.into_iter())
            .try_for_each(|prefix| check.kept_prefix_dropped(self.number, prefix, at.now))
    }

    /// Its control plane restarts while its link is down. It goes on forwarding by the routes that it has.
    pub(crate) fn restart_unseen(&mut self, at: &mut Surroundings) {
        info!("p{} restarts", self.number);
        self.keep_routes();
        self.leave(Farewell::Silence, at);
        self.is_restarting = true;
        if let Some(kept) = &mut at.checks.kept {
            kept.restarted(self.number);
        }
    }
}
