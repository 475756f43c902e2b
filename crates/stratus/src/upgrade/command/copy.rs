//! Keeping the new cluster's Adj-RIBs-In those of the old.

use std::collections::{BTreeMap, btree_map::Entry};

use handover::{Message, Mirror, Peer, Peers, Piece, Result, Tap, failed, request::Question};

use super::side::Side;

#[derive(Default)]
pub(super) struct Copy {
    /// How many pieces each stream has had, as the old cluster last said.
    pub(super) streams: BTreeMap<u64, u64>,
    sessions: BTreeMap<u64, Tapped>,
    /// The streams that the new cluster does not have whole.
    restart: Vec<u64>,
    /// The new cluster's, when it last took routes.
    pub(super) placement: Option<u64>,
    /// One peer of each class, and the place of each class by what the two clusters call it.
    pub(super) classes: Vec<Peer>,
    places: BTreeMap<[u64; 2], u32>,
    pub(super) bytes: usize,
}

pub(super) struct Tapped {
    pub(super) peer: Peer,
    /// Its owner in the new cluster, and its class. None until both have been asked.
    pub(super) place: Option<(String, u32)>,
}

impl Copy {
    pub(super) fn sessions(&self) -> impl Iterator<Item = &Tapped> {
        self.sessions.values()
    }

    pub(super) fn place(&self, stream: u64) -> Option<&(String, u32)> {
        self.sessions.get(&stream)?.place.as_ref()
    }

    /// Fetches the routes that have changed. Returns them, and whether more wait.
    pub(super) async fn tap(
        &mut self,
        old: &mut Side,
        drain: Option<u32>,
    ) -> Result<(Vec<Piece>, bool)> {
        let replies = old
            .ask_all(Question::Tap(Tap {
                restart: self.restart.clone(),
                drain,
            }))
            .await?;
        old.placement(&replies)?;
        self.restart.clear();
        self.streams = (replies
            .iter()
            .flat_map(|it| &it.streams)
            .map(|it| (it.stream, it.pieces)))
        .collect();
        let has_more = replies.iter().any(|it| it.has_more);
        let pieces = Vec::from_iter(replies.into_iter().flat_map(|it| it.pieces));
        for piece in pieces.iter().filter(|it| it.number == 0) {
            let agreement = handover::Session::decode(piece.session.clone())?.agreement;
            let peer = Peer {
                address: piece.peer.clone(),
                agreement,
            };
            self.sessions
                .insert(piece.stream, Tapped { peer, place: None });
        }
        self.sessions
            .retain(|stream, _| self.streams.contains_key(stream));
        self.bytes += pieces.iter().map(|it| it.routes.len()).sum::<usize>();
        Ok((pieces, has_more))
    }

    /// Finds the owners and classes of new streams.
    pub(super) async fn locate(&mut self, old: &mut Side, new: &mut Side) -> Result<()> {
        let unplaced = Vec::from_iter(self.sessions.values_mut().filter(|it| it.place.is_none()));
        if unplaced.is_empty() {
            return Ok(());
        }
        let question = Question::Locate(Peers {
            peers: unplaced.iter().map(|it| it.peer.clone()).collect(),
            ..Peers::default()
        });
        let (theirs, ours) = tokio::join!(old.ask_one(question.clone()), new.ask_one(question));
        for (session, (theirs, ours)) in unplaced
            .into_iter()
            .zip(theirs?.locations.into_iter().zip(ours?.locations))
        {
            let class = match self.places.entry([theirs.class, ours.class]) {
                Entry::Occupied(known) => *known.get(),
                Entry::Vacant(place) => {
                    (old.is_watched, new.is_watched) = (false, false);
                    self.classes.push(session.peer.clone());
                    *place.insert(self.classes.len() as u32 - 1)
                }
            };
            session.place = Some((ours.node, class));
        }
        Ok(())
    }

    /// Fails unless the new cluster's shards then have every stream, as far as it has been tapped.
    pub(super) async fn mirror(&mut self, new: &mut Side, pieces: Vec<Piece>) -> Result<()> {
        let (live, mut by_node) = (
            Vec::from_iter(self.streams.keys().copied()),
            BTreeMap::<&str, Vec<Piece>>::new(),
        );
        for piece in pieces {
            if let Some((node, _)) = self.place(piece.stream) {
                by_node.entry(node).or_default().push(piece);
            }
        }
        let question = |_, node: &str| {
            let pieces = by_node.remove(node).unwrap_or_default();
            Some(Question::Mirror(Mirror {
                pieces,
                live: live.clone(),
            }))
        };
        let replies = new.ask(question).await?;
        let whole = BTreeMap::from_iter(
            replies
                .iter()
                .flat_map(|it| &it.streams)
                .map(|it| (it.stream, it.pieces)),
        );
        self.restart = Vec::from_iter(
            live.into_iter()
                .filter(|it| whole.get(it) != self.streams.get(it)),
        );
        self.placement = Some(new.placement(&replies)?);
        match self.restart.len() {
            0 => Ok(()),
            count => Err(failed(format!(
                "the routes of {count} peers are copied again"
            ))),
        }
    }
}
