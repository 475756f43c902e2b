//! One of the two clusters, as the command sees it.

use std::{net::SocketAddr, path::Path, time::Duration};

use anyhow::Context;
use futures_util::future::join_all;
use handover::{Error, Reply, Result, Status, Step, parse, request::Question, step::Kind};
use tokio::time::Instant;

use crate::{
    links::{Tls, resolve},
    upgrade::channel::{Client, addresses_of},
};

/// Earlier releases drop what they cannot read of the history, such as a pending rollback.
const OLDEST_PROTOCOL: u32 = 19;

/// Longer than a node waits for anything.
const LONGEST_ANSWER: Duration = Duration::from_secs(20);

pub(super) struct Side {
    /// "old" or "new".
    word: &'static str,
    tls: Tls,
    addresses: Vec<(String, SocketAddr)>,
    pub(super) attempt: u64,
    pub(super) status: Status,
    /// As the command first found it.
    pub(super) last_offer: u64,
    /// Its number for the configuration that both share.
    pub(super) version: u64,
    /// One for each node in service.
    clients: Vec<Client>,
    /// In a pause, no answer is of use after this.
    pub(super) deadline: Option<Instant>,
    /// Its nodes are listing their changes on these connections, and no list has been lost.
    pub(super) is_watched: bool,
}

impl Side {
    pub(super) fn new(
        word: &'static str,
        file: &Path,
        node: &str,
        attempt: u64,
    ) -> anyhow::Result<Side> {
        let config = config::Config::load_old(file, usize::MAX)?;
        let unknown = || format!("{} has no [[node]] named {node:?}", file.display());
        config.node(node).with_context(unknown)?;
        // One node is enough, as it tells where the others are.
        let (mut addresses, mut failure) = (Vec::new(), None);
        for node in &config.nodes {
            let first = resolve(&node.address).map_err(|error| failure = Some(error));
            let both = first.into_iter().flatten().chain(node.second_address);
            addresses.extend(both.map(|it| (node.name.clone(), it)));
        }
        if let Some(error) = failure.filter(|_| addresses.is_empty()) {
            return Err(error.context(format!("cannot find the {word} cluster")));
        }
        Ok(Side {
            word,
            tls: Tls::load(&config.certificates, node)?,
            addresses,
            attempt,
            status: Status::default(),
            last_offer: 0,
            version: 0,
            clients: Vec::new(),
            deadline: None,
            is_watched: false,
        })
    }

    pub(super) fn blame(&self, error: Error) -> Error {
        let say = |why| format!("the {} cluster: {why}", self.word);
        match error {
            Error::Refused(why) => Error::Refused(say(why)),
            Error::Failed(why) => Error::Failed(say(why)),
        }
    }

    /// Learns how the cluster is now. Returns a connection to the node that has told.
    async fn look(&mut self) -> Result<Client> {
        let (client, status) =
            (Client::any_of(&self.tls, &self.addresses).await).map_err(|it| self.blame(it))?;
        handover::require(&status.requires)?;
        if status.cluster.is_empty() {
            return Err(self.blame(handover::refused(crate::upgrade::NO_MEMBER)));
        }
        if status.protocol < OLDEST_PROTOCOL {
            return Err(self.blame(handover::refused(format!(
                "its protocol {} is too old for this release; go by way of release 0.3.0, as its changelog says",
                status.protocol
            ))));
        }
        (self.addresses, self.status) = (addresses_of(&status.nodes)?, status);
        Ok(client)
    }

    /// The same, and it connects anew unless it has a connection to just the nodes in service.
    pub(super) async fn refresh(&mut self) -> Result<()> {
        self.look().await?;
        let serving = self.status.nodes.iter().filter(|it| it.is_in_service);
        let connected = self
            .clients
            .iter()
            .map(|it| (!it.is_broken()).then_some(&it.name));
        if !serving.clone().map(|it| Some(&it.name)).eq(connected) {
            (self.clients, self.is_watched) = (Vec::new(), false);
            let connect = async |it: &handover::Node| {
                Client::connect(&self.tls, &(it.name.clone(), parse(&it.address)?)).await
            };
            let all = join_all(serving.map(connect)).await;
            self.clients = all
                .into_iter()
                .collect::<Result<_>>()
                .map_err(|it| self.blame(it))?;
        }
        match self.clients.is_empty() {
            true => Err(self.blame(handover::failed("no node is in service"))),
            false => Ok(()),
        }
    }

    pub(super) fn nodes(&self) -> usize {
        self.clients.len()
    }

    fn limit(&self) -> Duration {
        (self.deadline).map_or(LONGEST_ANSWER, |it| {
            it.saturating_duration_since(Instant::now())
        })
    }

    /// Asks each node what `question` makes of its place and name, if anything.
    pub(super) async fn ask(
        &mut self,
        mut question: impl FnMut(usize, &str) -> Option<Question>,
    ) -> Result<Vec<Reply>> {
        let (attempt, limit) = (self.attempt, self.limit());
        let each = self.clients.iter_mut().enumerate();
        let asked = each.filter_map(|(at, it)| {
            question(at, &it.name).map(|asked| it.ask(attempt, asked, limit))
        });
        let replies: Result<_> = join_all(asked).await.into_iter().collect();
        replies.map_err(|it| self.blame(it))
    }

    pub(super) async fn ask_all(&mut self, question: Question) -> Result<Vec<Reply>> {
        self.ask(|_, _| Some(question.clone())).await
    }

    pub(super) async fn ask_one(&mut self, question: Question) -> Result<Reply> {
        let mut question = Some(question);
        let reply = self.ask(|_, _| question.take()).await?.pop();
        reply.ok_or_else(|| self.blame(handover::failed("no node is connected")))
    }

    /// The placement for which these replies are the whole cluster's.
    pub(super) fn placement(&self, replies: &[Reply]) -> Result<u64> {
        handover::placement_of(replies).map_err(|it| self.blame(it))
    }

    pub(super) fn step_of(&self, kind: Kind) -> Step {
        Step {
            kind: kind.into(),
            round: self.status.round,
            last_offer: self.last_offer,
            ..Step::default()
        }
    }

    pub(super) async fn step(&mut self, kind: Kind) -> Result<()> {
        self.ask_one(Question::Step(self.step_of(kind)))
            .await
            .map(drop)
    }

    /// The same through whichever node answers, for when one may just have died.
    pub(super) async fn step_anywhere(&mut self, kind: Kind) -> Result<()> {
        let step = Question::Step(self.step_of(kind));
        let reply = self
            .look()
            .await?
            .ask(self.attempt, step, LONGEST_ANSWER)
            .await;
        reply.map(drop).map_err(|it| self.blame(it))
    }
}
