//! Following all nodes' sessions and tables for one connection, as fast as its collector reads.
//!
//! A node that does not answer is asked again in the next round, or its successor is. Nothing is lost by
//! that, as a part of a table counts as read only once it has been compared.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::ensure;
use bmp::{Comparison, Ending, Monitor, Read, SessionNews, Table};
use cluster::{Map, NodeId, SlotId};
use futures_util::future::join_all;
use node::Threads;
use rib::inspect::{Excerpt, Importer, Keys, destination};
use rib::{RoasAndCosts, SessionId, ShardId};
use tokio::sync::mpsc;

use super::connection::Output;
use super::{Ask, Terms};
use crate::api::questions::{Question, owns};
use crate::api::routes::tables::{in_slices, window};
use crate::api::{Api, unix_time};

/// Changes within one round are merged.
const ROUND: Duration = Duration::from_millis(100);
const READS_PER_QUESTION: usize = 256;
/// All mirrors together may take one part in so many of the memory budget, which is half of its slack.
const SHARE_OF_BUDGET: usize = 16;

pub(super) struct Follower<'a> {
    api: &'a Api,
    terms: &'a Terms,
    /// It is lent to a guard for each comparison, and lost if that meets a bug.
    monitor: Option<Monitor>,
    outlet: mpsc::Sender<Output>,
}

impl<'a> Follower<'a> {
    pub(super) fn new(api: &'a Api, terms: &'a Terms, outlet: mpsc::Sender<Output>) -> Self {
        let monitor = Some(Monitor::new(&terms.collector, terms.router, unix_time()));
        Follower {
            api,
            terms,
            monitor,
            outlet,
        }
    }

    fn monitor(&mut self) -> &mut Monitor {
        self.monitor.as_mut().expect("a bug ends the connection")
    }

    pub(super) async fn run(&mut self) -> anyhow::Result<Infallible> {
        let (mut imported_by, mut reported_at) = (None, Instant::now());
        let mut last_roas_and_costs = std::sync::Arc::default();
        loop {
            let began = Instant::now();
            if let Ok(view) = self.api.view_again().await
                && let Ok(roas_and_costs) = self.api.outside_roas_and_costs().await
            {
                let (map, config) = (&view.map, &self.api.running(&view.map)?.config);
                let import_terms = Some((map.settings_version, map.quarantine.clone()));
                let former = std::mem::replace(&mut last_roas_and_costs, roas_and_costs.clone());
                if std::mem::replace(&mut imported_by, import_terms) != imported_by
                    || roas_and_costs.differs_in_waiting(&former)
                {
                    self.monitor().handle_new_import();
                } else if roas_and_costs.may_differ_in_roas(&former) {
                    self.follow_roas(&former, &roas_and_costs).await;
                }
                let has_heard_all = self.ask_for_sessions(map).await & self.ask_for_loc_rib().await;
                self.flush().await?;
                let mut importer = Importer::new(config, &map.quarantine, &roas_and_costs);
                let until = Instant::now() + ROUND;
                while Instant::now() < until
                    && let Some(answers) = self.read(map).await
                {
                    importer = self.compare(answers, importer).await?;
                    self.check_memory(config.collectors.len())?;
                }
                if has_heard_all && self.monitor().reads(1, |_| true).is_empty() {
                    self.outlet.send(Output::CurrentAt(began)).await?;
                }
                if (self.terms.collector.statistics_interval)
                    .is_some_and(|it| began >= reported_at + it)
                {
                    reported_at = began;
                    self.monitor().write_statistics(unix_time());
                }
            }
            tokio::time::sleep_until((began + ROUND).into()).await;
        }
    }

    pub(super) async fn terminate(self) {
        _ = self
            .outlet
            .send(Output::Bytes(bmp::termination().into()))
            .await;
    }

    /// ROAs change every minute or so, which is too often to read all tables again.
    async fn follow_roas(&mut self, former: &RoasAndCosts, roas_and_costs: &RoasAndCosts) {
        let Some(changes) = roas_and_costs.roa_changes_since(former) else {
            return self.monitor().handle_new_import();
        };
        for ShardId(shard) in ShardId::all() {
            (self.monitor()).import_again(shard, |key| changes.cover(destination(key)));
            tokio::task::yield_now().await;
        }
    }

    /// This is where a slow collector holds its follower up.
    async fn flush(&mut self) -> anyhow::Result<()> {
        self.note_sizes();
        let bytes = self.monitor().take_output();
        if !bytes.is_empty() {
            self.outlet.send(Output::Bytes(bytes.into())).await?;
            // No more is written until there is room for it.
            self.outlet.reserve().await?;
        }
        Ok(())
    }

    /// Returns whether every slot was accounted for.
    async fn ask_for_sessions(&mut self, map: &Map) -> bool {
        let (api, known) = (self.api, BTreeMap::from_iter(self.monitor().cursors()));
        let nodes = Vec::from_iter(map.in_service());
        let asked = Vec::from_iter(nodes.iter().map(|&node| {
            let mut own = known.clone();
            own.retain(|&table, _| holder(api, map, table) == Some(node));
            api.try_to_ask::<(Vec<SessionNews>, BTreeSet<SlotId>)>(
                node,
                Question::Bmp(Ask::Sessions(own)),
            )
        }));
        let (mut sessions, mut accounted) = (BTreeMap::new(), BTreeSet::new());
        for (answer, node) in join_all(asked).await.into_iter().zip(nodes) {
            let (mut news, mut slots) = answer.unwrap_or_default();
            slots.retain(|&slot| owns(map, node, slot));
            news.retain(|it| slots.contains(&map.slot_of(it.peer)));
            sessions.extend(
                news.into_iter()
                    .map(|it| (Table::Peer(it.peer, it.session), it)),
            );
            accounted.extend(slots);
        }
        let ended = BTreeMap::from_iter(known.into_keys().filter_map(|table| match table {
            Table::Peer(peer, id)
                if accounted.contains(&map.slot_of(peer)) && !sessions.contains_key(&table) =>
            {
                Some((id, table))
            }
            _ => None,
        }));
        if !ended.is_empty() {
            let question = Question::Bmp(Ask::Endings(ended.keys().copied().collect()));
            let poll = api.ask_all::<Vec<(SessionId, Ending)>>(map, question).await;
            let mut endings = BTreeMap::from_iter(poll.answers.into_iter().flat_map(|it| it.1));
            for (id, table) in ended {
                self.monitor().handle_end(
                    table,
                    &endings.remove(&id).unwrap_or_default(),
                    unix_time(),
                );
            }
        }
        for news in sessions.into_values() {
            self.monitor().handle_session(news, unix_time());
        }
        accounted.len() == cluster::SLOTS
    }

    /// Returns false if it is wanted, and could not be asked.
    async fn ask_for_loc_rib(&mut self) -> bool {
        let Some((Table::LocRib, cursor)) = self.monitor().cursors().next() else {
            return true;
        };
        let name = rand::random();
        let asked = (self.api.handle)
            .on_worker(Threads::LOG, move |it, _| it.loc_rib_changes(cursor, name));
        let changes = asked.await.ok().flatten();
        changes
            .map(|it| self.monitor().handle_loc_rib(it, unix_time()))
            .is_some()
    }

    /// Asks each node for some of what is unread. None if that yields nothing.
    async fn read(&mut self, map: &Map) -> Option<Vec<(Read, Excerpt)>> {
        let (api, limits) = (
            self.api,
            window(Keys::After(0..0, None), map.in_service().count()),
        );
        let mut asked = Vec::new();
        for node in map.in_service() {
            let reads = self
                .monitor()
                .reads(READS_PER_QUESTION, |it| holder(api, map, it) == Some(node));
            let limits = limits.clone();
            asked.extend((!reads.is_empty()).then_some(async move {
                match node == NodeId::of(&api.handle.name) {
                    true => super::questions::read(&api.handle, reads, limits)
                        .await
                        .ok(),
                    false => {
                        api.try_to_ask(node, Question::Bmp(Ask::Reads(reads, limits)))
                            .await
                    }
                }
            }));
        }
        let answers = Vec::from_iter(join_all(asked).await.into_iter().flatten().flatten());
        (!answers.is_empty()).then_some(answers)
    }

    async fn compare(
        &mut self,
        answers: Vec<(Read, Excerpt)>,
        mut importer: Importer,
    ) -> anyhow::Result<Importer> {
        for (read, excerpt) in answers {
            let (mut comparison, mut is_done) = (Comparison::new(read, excerpt), false);
            let time = unix_time();
            while !is_done {
                let monitor = self.monitor.take().expect("a bug ends the connection");
                let state = (monitor, comparison, importer);
                let state = in_slices(state, |(monitor, comparison, importer), must_pause| {
                    is_done = monitor.compare((comparison, importer), time, must_pause);
                    is_done || monitor.has_output()
                });
                let state = state.await?;
                (self.monitor, comparison, importer) = (Some(state.0), state.1, state.2);
                self.flush().await?;
            }
        }
        Ok(importer)
    }

    fn check_memory(&mut self, collectors: usize) -> anyhow::Result<()> {
        let most_bytes = crate::heap::budget_bytes() / SHARE_OF_BUDGET / collectors.max(1);
        ensure!(
            self.monitor().bytes() <= most_bytes,
            "the record of its routes needs over {} MiB; raise `memory.budget_mib`, or send it fewer `tables`",
            most_bytes >> 20
        );
        Ok(())
    }

    fn note_sizes(&mut self) {
        let monitor = self.monitor();
        let sizes = (
            monitor.peers() as u64,
            monitor.routes(),
            monitor.bytes() as u64,
        );
        (self.api).note_of_collector(self.terms.collector.address, |it| {
            (it.peers, it.routes, it.memory_bytes) = sizes
        });
    }
}

/// The node to ask for a table.
fn holder(api: &Api, map: &Map, table: Table) -> Option<NodeId> {
    match table {
        Table::LocRib => Some(NodeId::of(&api.handle.name)),
        Table::Peer(peer, _) => Some(map.slot(map.slot_of(peer))?.owner),
    }
}
