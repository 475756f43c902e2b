//! What the peers of a backbone do besides the usual workload, and what is done to them.

use std::time::Duration;

use bgp::Prefix;

use crate::{
    check::{Verdict, require},
    ledger::Version,
    time::{millis, seconds},
    world::World,
};

impl World {
    /// Now and then: a restart or a refresh that leaves some routes out, or a forged reset.
    pub(crate) fn backbone_churn(&mut self, source: usize, anybody: usize) -> Verdict {
        let chance = self.dice.within(0..100);
        if chance >= 8 {
            return Ok(());
        }
        let mut forgotten = self.plan.prefixes.clone();
        forgotten.retain(|_| self.dice.percent(15));
        match chance {
            0..3 => self.restart(source, &forgotten, millis(1)..seconds(3)),
            3..6 => self.refresh(source, &forgotten),
            _ => self.act(anybody, |peer, at| peer.suffer_forgery(at)),
        }
    }

    /// While input is quiet, a restart or refresh that changes nothing must be sent to nobody else.
    pub(crate) fn repeat_quietly(&mut self) -> Verdict {
        let source = self.dice.pick(&self.sources());
        if self.dice.percent(30) {
            return self.refresh(source, &[]);
        }
        self.restart(source, &[], millis(1)..seconds(6))?;
        // Any other has not restarted, and so has no table to get.
        self.checks.quiet.restarted = self.plan.peers[source].extras.restarts().then_some(source);
        Ok(())
    }

    pub(crate) fn restart(
        &mut self,
        source: usize,
        forgotten: &[Prefix],
        away: std::ops::Range<Duration>,
    ) -> Verdict {
        let away = self.dice.duration(away);
        self.act(source, |peer, at| peer.restart(forgotten, away, at))
    }

    fn refresh(&mut self, source: usize, forgotten: &[Prefix]) -> Verdict {
        let family = self.draw_family(source);
        self.act(source, |peer, at| peer.refresh(family, forgotten, at))
    }

    /// No peer holds a route of `source`.
    pub(crate) fn has_expired(&self, source: usize) -> Verdict {
        let held = self.peers.iter().flat_map(|peer| peer.table.values());
        let mut versions = held.filter_map(|attributes| Version::of(attributes));
        require!(
            versions.all(|version| self.checks.ledger[version].source != source),
            "restart time",
            "routes of p{source} are still held"
        );
        Ok(())
    }
}
