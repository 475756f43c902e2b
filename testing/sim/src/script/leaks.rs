//! P6 under the least memory budget. A transit sends a table that fits, clients stop reading, a peer leaks
//! without end, and a node fails meanwhile. Only the leaking peer and the stalled clients may suffer.

use std::time::Duration;

use tracing::info;

use super::{PATIENCE, Script, outages::NEVER};
use crate::{
    check::{Verdict, memory::BUDGET_MIB, require},
    peer::{Block, Bulk, Farewell},
    plan::BULK_PEERS,
    time::{millis, seconds},
    world::World,
};

/// A leak that the cluster only slows down is stopped after this time.
const LONGEST_LEAK: Duration = seconds(20);
/// The least for a peer that was closed for memory.
const HOLD_DOWN: Duration = seconds(30);

impl Script {
    pub(super) fn leak(&mut self) -> Verdict {
        let [transit, leaker, reader, sleeper] = std::array::from_fn::<_, BULK_PEERS, _>(|part| {
            self.world.peers.len() - BULK_PEERS + part
        });
        let mut stalled = vec![sleeper];
        stalled.extend(self.dice.percent(30).then_some(reader));
        stalled.retain(|_| self.dice.percent(80));
        self.world.checks.health.settled = None;
        self.world.workload.spares_sessions = true;
        self.world.workload.pace = Some(millis(50));
        for &client in &stalled {
            info!("p{client} stops reading");
            self.world.peers[client].stalled_until = NEVER;
            self.world.checks.needless.stalled.insert(client);
        }

        // With a node down, this still leaves route memory under half full.
        let (prefixes_per_set, communities) = self.dice.pick(&[(1, 200), (4, 200), (10, 100)]);
        let mib = self.dice.pick(&[0, 15, 30]);
        self.send_bulk(
            transit,
            Bulk::new(Block::Transit, prefixes_per_set, communities, mib),
        )?;
        self.wait_until(|world| {
            let peer = &world.peers[transit];
            let is_sent = peer.tcp().is_some_and(|it| it.all_acked());
            require!(is_sent, "P6", "the table of p{transit} is not taken");
            holds_all_bulk(world, &[&stalled[..], &[leaker]].concat())
        })?;

        let at_risk = [&stalled[..], &[leaker]].concat();
        self.world.checks.sessions.at_risk.extend(&at_risk);
        let shapes = [(1, 900), (1, 200), (1, 200), (4, 200), (20, 100)];
        let (prefixes_per_set, communities) = self.dice.pick(&shapes);
        let endless = 2 * BUDGET_MIB as u32;
        self.send_bulk(
            leaker,
            Bulk::new(Block::Leak, prefixes_per_set, communities, endless),
        )?;
        let began = self.world.now;
        if self.dice.percent(60) {
            self.wait(millis(200)..seconds(3))?;
            self.node_fault()?;
        }
        while self.world.peers[leaker].bulk.is_some() && self.world.now < began + LONGEST_LEAK {
            self.world.run_for(millis(50))?;
        }
        self.world
            .act(leaker, |peer, at| peer.leave(Farewell::Notification, at))?;

        self.world.workload.stop();
        info!("input stops");
        self.wait_until(|world| {
            holds_all_bulk(world, &at_risk)?;
            world.compare_tables_except(&at_risk)
        })?;
        for &client in &stalled {
            (self.world).act(client, |peer, at| peer.stalled_until = at.now)?;
        }
        let woken = self.world.now;
        self.wait_at_most(HOLD_DOWN + PATIENCE, |world| {
            let is_back = |&it: &usize| world.peers[it].heard() > Some(woken + seconds(3));
            require!(
                at_risk.iter().all(is_back),
                "P3",
                "of {at_risk:?}, one is still out"
            );
            holds_all_bulk(world, &[])
        })?;
        self.converge()?;
        self.world.checks.needless.stalled.clear();
        self.world
            .act(transit, |peer, at| peer.leave(Farewell::Notification, at))?;
        self.converge()?;
        self.wait_until(|world| holds_all_bulk(world, &[]))
    }

    fn send_bulk(&mut self, peer: usize, bulk: Bulk) -> Verdict {
        info!("p{peer} sends {bulk:?}");
        self.world.act(peer, |peer, _| peer.bulk = Some(bulk))
    }
}

/// P3 for the large tables.
pub(super) fn holds_all_bulk(world: &World, except: &[usize]) -> Verdict {
    let judged = world.peers.iter().filter(|it| !except.contains(&it.number));
    for client in judged.filter(|it| !it.profile.extras.refuses_bulk) {
        let others = world.peers.iter().filter(|it| it.number != client.number);
        let sent: u32 = others.filter_map(|it| Some(it.bulk?.written)).sum();
        let held = client.bulk_held.len();
        require!(
            held == sent as usize,
            "P3",
            "p{} holds {held} prefixes of large tables, and not {sent}",
            client.number
        );
    }
    Ok(())
}
