//! Making a new copy of a slot while its sessions run.
//!
//! The joiner gets the sessions without their routes, and follows the journal from then on. The
//! routes come after, one shard at a time and as they are at that moment. They are never older
//! than the input that the joiner has, so parsing that input over them ends in the right state.

use cluster::{Holder, Request};
use rib::{SHARDS, SessionId, ShardId};

use super::feeding::Stage;
use super::owner::Owner;
use crate::journal::{Links, Order};
use crate::view::View;

/// Routes are sent only while the link has less than this under way, as commits wait behind them.
const BACKLOG_BYTES: usize = 128 << 10;

pub(super) struct CatchUp {
    joiner: Holder,
    /// The sessions whose routes are still to be sent, and the next shard of the last of them.
    sessions: Vec<SessionId>,
    shard: u16,
    last_frame: u64,
}

impl Owner {
    pub(super) fn catch_up(
        &mut self,
        links: &mut Links,
        view: &View,
        requests: &mut impl Extend<Request>,
    ) {
        if self.stage != Stage::Serving {
            return;
        }
        for &joiner in &view.slot(self.id()).joiners {
            if !self.followers.contains(joiner) {
                self.admit(joiner, links);
            }
        }
        let mut catch_ups = std::mem::take(&mut self.catch_ups);
        catch_ups.retain_mut(|catch_up| {
            let joiner = catch_up.joiner;
            if !self.followers.contains(joiner) {
                return false;
            }
            self.send_routes(catch_up, links);
            let done = catch_up.sessions.is_empty()
                && links.mesh.acked(joiner.node) >= catch_up.last_frame;
            let (slot, epoch) = (self.id(), self.followers.epoch);
            requests.extend(done.then_some(Request::Synced {
                slot,
                epoch,
                joiner,
            }));
            !done
        });
        self.catch_ups = catch_ups;
    }

    fn admit(&mut self, joiner: Holder, links: &mut Links) {
        let replicas = || self.sessions.iter().map(|session| &session.replica);
        let base = replicas().flat_map(|r| r.to_records().map(|record| (r.id, record)));
        let last_frame = self
            .followers
            .admit(joiner, &base.collect(), &self.journal, links);
        let with_routes = replicas().filter(|replica| !replica.routes.is_empty());
        let sessions = with_routes.map(|replica| replica.source()).collect();
        self.catch_ups.push(CatchUp {
            joiner,
            sessions,
            shard: 0,
            last_frame,
        });
    }

    fn send_routes(&self, catch_up: &mut CatchUp, links: &mut Links) {
        let to = catch_up.joiner.node;
        while links.mesh.backlog_bytes(to) < BACKLOG_BYTES
            && let Some(&id) = catch_up.sessions.last()
        {
            let session = self
                .sessions
                .iter()
                .find(|session| session.replica.source() == id);
            let Some(session) = session.filter(|_| usize::from(catch_up.shard) < SHARDS) else {
                catch_up.sessions.pop();
                catch_up.shard = 0;
                continue;
            };
            let shard = ShardId(catch_up.shard);
            let replica = &session.replica;
            let order = Order::Routes {
                session: id,
                shard,
                routes: replica.routes.copy_shard(shard, replica.staleness.swept),
            };
            catch_up.last_frame = self.followers.send(to, order, links);
            catch_up.shard += 1;
        }
    }
}
