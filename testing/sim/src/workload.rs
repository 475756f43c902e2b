//! What peers do of their own accord: announce, withdraw, flap, hand a prefix from one to another,
//! stall, ask for a refresh, and leave.

use std::time::Duration;

use bgp::{Family, Prefix};
use tracing::info;

use crate::{
    check::{Verdict, Violation},
    ledger::draw_attributes,
    peer::Farewell,
    time::{micros, millis, seconds},
    world::World,
};

/// Most changes touch these first prefixes, so that they run into each other.
const HOT_PREFIXES: usize = 8;
/// The ids of a source that speaks ADD-PATH. The first is the only one of any other.
pub(crate) const PATH_IDS: [u32; 3] = [0, 7, u32::MAX];
const IDLE: Duration = millis(50);

#[derive(Default)]
pub(crate) struct Workload {
    /// The longest pause between two changes, or none while peers are quiet.
    pub(crate) pace: Option<Duration>,
    /// Peers neither leave nor stall, so that the script knows who is a burden.
    pub(crate) spares_sessions: bool,
    /// As soon as this source's path is saved, all others withdraw theirs.
    handover: Option<(usize, Prefix)>,
}

impl Workload {
    pub(crate) fn stop(&mut self) {
        *self = Self::default();
    }
}

impl World {
    pub(crate) fn sources(&self) -> Vec<usize> {
        (0..self.peers.len())
            .filter(|&p| self.peers[p].profile.source)
            .collect()
    }

    /// Makes one change, and says how long to wait until the next.
    pub(crate) fn churn(&mut self) -> Result<Duration, Violation> {
        let Some(pace) = self.workload.pace else {
            return Ok(IDLE);
        };
        let sources = self.sources();
        let (source, anybody) = (
            self.dice.pick(&sources),
            self.dice.within(0..self.peers.len()),
        );
        if self.plan.backbone {
            self.backbone_churn(source, anybody)?;
        }
        if let Some(kept) = self.plan.peers[anybody].extras.memberships
            && self.dice.percent(15)
        {
            self.act(anybody, |peer, at| peer.toggle_membership(kept, at))?;
        }
        let prefixes = self.draw_prefixes();
        match self.dice.within(0..400) {
            0..2 => self.leave(anybody)?,
            2..5 => self.stall(anybody)?,
            5..7 => {
                let family = self.draw_family(anybody);
                self.act(anybody, |peer, at| peer.ask_for_refresh(family, at))?;
            }
            7..12 => self.flap(source)?,
            12..100 => {
                self.workload.handover = Some((source, prefixes[0]));
                self.announce(source, &prefixes[..1])?;
            }
            100..220 => {
                let path_id = self.draw_path_id(source);
                self.act(source, |peer, at| peer.withdraw(&prefixes, &[path_id], at))?;
            }
            _ => self.announce(source, &prefixes)?,
        }
        Ok(self.dice.duration(pace / 8..pace).max(micros(1)))
    }

    pub(crate) fn draw_family(&mut self, peer: usize) -> Family {
        let families = self.plan.peers[peer].extras.families();
        self.dice.pick(&Vec::from_iter(families.iter()))
    }

    fn draw_prefixes(&mut self) -> Vec<Prefix> {
        let all = &self.plan.prefixes;
        let among = self.dice.pick(&[HOT_PREFIXES, HOT_PREFIXES, all.len()]);
        let first = self.dice.within(0..among);
        all[first..]
            .iter()
            .take(self.dice.pick(&[1, 1, 2, 12]))
            .copied()
            .collect()
    }

    fn draw_path_id(&mut self, source: usize) -> u32 {
        let add_path = self.peers[source].profile.add_path;
        add_path.map_or(0, |_| self.dice.pick(&PATH_IDS))
    }

    pub(crate) fn announce(&mut self, source: usize, prefixes: &[Prefix]) -> Verdict {
        let path_id = self.draw_path_id(source);
        self.act(source, |peer, at| {
            for family in Family::UNICAST {
                let mut prefixes = prefixes.to_vec();
                prefixes.retain(|prefix| prefix.family() == family);
                if !prefixes.is_empty() {
                    peer.announce(
                        draw_attributes(&peer.profile, family, at.dice),
                        path_id,
                        &prefixes,
                        at,
                    );
                }
            }
        })
    }

    /// Gives every source paths to most prefixes.
    pub(crate) fn fill_tables(&mut self) -> Verdict {
        for source in self.sources() {
            let mut prefixes = self.plan.prefixes.clone();
            prefixes.retain(|_| self.dice.percent(70));
            self.dice.shuffle(&mut prefixes);
            for some in prefixes.chunks(7) {
                self.announce(source, some)?;
            }
        }
        Ok(())
    }

    pub(crate) fn withdraw_all(&mut self, source: usize) -> Verdict {
        self.act(source, |peer, at| {
            let prefixes: Vec<Prefix> = peer.routes.keys().map(|nlri| nlri.prefix).collect();
            peer.withdraw(&prefixes, &PATH_IDS, at);
        })
    }

    pub(crate) fn flap(&mut self, source: usize) -> Verdict {
        info!("p{source} flaps");
        let routes = self.peers[source].routes.clone();
        self.withdraw_all(source)?;
        self.act(source, |peer, at| peer.repeat(&routes, at))
    }

    pub(crate) fn leave(&mut self, peer: usize) -> Verdict {
        if self.workload.spares_sessions {
            return Ok(());
        }
        let farewell =
            self.dice
                .pick(&[Farewell::Notification, Farewell::Reset, Farewell::Silence]);
        self.act(peer, |peer, at| peer.leave(farewell, at))
    }

    pub(crate) fn stall(&mut self, peer: usize) -> Verdict {
        // One stall after another could outlast its send hold time.
        let must_read = self.plan.peers[peer].extras.must_read
            && self.peers[peer].stalled_until + seconds(1) > self.now;
        if must_read || self.workload.spares_sessions {
            return Ok(());
        }
        let duration = self.dice.duration(millis(100)..seconds(13));
        info!("p{peer} stops reading for {duration:?}");
        self.act(peer, |peer, at| {
            peer.stalled_until = peer.stalled_until.max(at.now + duration)
        })
    }

    /// Called when some of this peer's bytes have just been ACKed.
    pub(crate) fn finish_handover(&mut self, acked: usize) -> Verdict {
        let saved = |&mut (to, prefix): &mut _| to == acked && self.checks.gap.is_saved(to, prefix);
        if let Some((to, prefix)) = self.workload.handover.take_if(saved) {
            for from in self.sources().into_iter().filter(|&from| from != to) {
                self.act(from, |peer, at| peer.withdraw(&[prefix], &PATH_IDS, at))?;
            }
        }
        Ok(())
    }
}
