//! The route changes that one session has parsed, sorted by the nodes that hold their shards.
//!
//! This is a plain buffer: a session fills it, and the feed empties it. It knows how much room each
//! node's channel has left, so that a session can stop before it parses more than can be sent.

use bgp::{Family, WireRoute};
use bytes::Bytes;
use cluster::{Map, NodeId};
use rib::{RefreshEpoch, RouteWriter, RunLabel, ShardId};

use crate::mesh::FRAME_BYTES;

/// A list is cut within a step only at this size, which the withdrawals of no UPDATE reach.
const LONGEST_STEP_BYTES: usize = 96 << 10;

pub(crate) struct Changes {
    /// For the changes that are added next.
    pub(crate) label: RunLabel,
    /// One for each node in service.
    lists: Vec<List>,
    /// The positions in `lists` of each shard's holders: its owner, its standby and its joiner.
    lists_of_shard: Vec<[Option<u16>; 3]>,
    /// Lists that have reached the size of a frame.
    frames: Vec<(NodeId, Bytes)>,
    last_shard: Option<ShardId>,
    is_full: bool,
}

struct List {
    node: NodeId,
    writer: RouteWriter,
    room_bytes: usize,
    /// The length of the attribute set that was added last.
    attrs_bytes: usize,
}

impl Changes {
    pub(crate) fn new() -> Changes {
        Changes {
            label: RunLabel::default(),
            lists: Vec::new(),
            lists_of_shard: vec![[None; 3]; rib::SHARDS],
            frames: Vec::new(),
            last_shard: None,
            is_full: false,
        }
    }

    pub(crate) fn set_map(&mut self, map: &Map) {
        let list = |node| List {
            node,
            writer: RouteWriter::default(),
            room_bytes: usize::MAX,
            attrs_bytes: 0,
        };
        self.lists = map.in_service().map(list).collect();
        let positions = |shard: &cluster::Shard| {
            let mut all = shard.holders().filter_map(|it| self.position(it.node));
            std::array::from_fn(|_| all.next().map(|at| at as u16))
        };
        self.lists_of_shard = map.shards.iter().map(positions).collect();
    }

    fn position(&self, node: NodeId) -> Option<usize> {
        self.lists.iter().position(|list| list.node == node)
    }

    /// Says how many more bytes each node's channel may take.
    pub(crate) fn set_room(&mut self, room_bytes: impl Fn(NodeId) -> usize) {
        (self.lists.iter_mut()).for_each(|list| list.room_bytes = room_bytes(list.node));
        self.is_full = self.lists.iter().any(|list| list.room_bytes == 0);
    }

    /// Says that one channel has taken more, and has `room_bytes` left.
    pub(crate) fn lower_room(&mut self, node: NodeId, room_bytes: usize) {
        if let Some(at) = self.position(node) {
            self.lists[at].room_bytes = room_bytes;
            self.is_full |= room_bytes == 0;
        }
    }

    /// Whether every channel has room. One UPDATE can have routes for all of them.
    pub(crate) fn has_room(&self) -> bool {
        !self.is_full
    }

    /// Adds a change, with its attributes unless it is a withdrawal. [`Self::end_step`] must follow.
    pub(crate) fn push(&mut self, shard: ShardId, route: WireRoute<'_>, attrs: Option<&[u8]>) {
        self.last_shard = Some(shard);
        // A shard without an owner in service will be read in full by its next one.
        for at in self.lists_of_shard[shard.index()].into_iter().flatten() {
            let list = &mut self.lists[usize::from(at)];
            list.writer.set_label(self.label);
            match attrs {
                Some(attrs) => list.writer.announce(attrs, route),
                None => list.writer.withdraw(route),
            }
            list.attrs_bytes = attrs.map_or(0, <[u8]>::len);
            self.cut(at.into(), LONGEST_STEP_BYTES);
        }
    }

    /// Tells every node that the routes of `family` from epochs `below` this have ended.
    pub(crate) fn end_stale(&mut self, family: Family, below: RefreshEpoch) {
        (self.lists.iter_mut()).for_each(|list| list.writer.end_stale(family, below));
        self.end_step();
    }

    /// Ends the changes of one message, or of one prefix in a refeed. Shards decide between frames, so
    /// only here may a frame end.
    pub(crate) fn end_step(&mut self) {
        (0..self.lists.len()).for_each(|at| self.cut(at, FRAME_BYTES));
    }

    #[inline]
    fn cut(&mut self, at: usize, least_bytes: usize) {
        let list = &mut self.lists[at];
        // A list that holds little but one long attribute set is not cut, or each route repeats it.
        if list.writer.len() >= least_bytes + list.attrs_bytes {
            let frame = list.writer.take();
            list.room_bytes = list.room_bytes.saturating_sub(frame.len());
            self.is_full |= list.room_bytes == 0;
            let _whole = guard::whole();
            self.frames.push((list.node, frame));
        }
    }

    /// Forgets the unfinished lists, which a bug may have cut in mid-route. Their session must end.
    pub(crate) fn discard(&mut self, bug: &guard::Bug) {
        (self.lists.iter_mut()).for_each(|list| bug.renew(&mut list.writer));
    }

    /// Takes out all lists, each with its node, and the shard of the last change.
    pub(crate) fn take(&mut self) -> (Vec<(NodeId, Bytes)>, Option<ShardId>) {
        let begun = self.lists.iter_mut().filter(|it| !it.writer.is_empty());
        (self.frames).extend(begun.map(|list| (list.node, list.writer.take())));
        (std::mem::take(&mut self.frames), self.last_shard.take())
    }
}
