//! All that one stage can say to another. Routes and records go forward, and room comes back.

pub(crate) mod changes;
pub(crate) mod copy_message;
pub(crate) mod early_end;
pub(crate) mod encoded_order;
pub(crate) mod feed;
mod sent_ahead;
pub(crate) mod stream;

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Instant;

use bgp::Dialect;
use bytes::Bytes;
use cluster::{Epoch, Holder, Lane, LogIndex, MapVersion, NodeId, PeerPaths, SlotId, Tenure};
use rib::{AdjRibOut, Chunk, LocRib, Pin, PolicyVersion, SessionId, Slice, Weight};
use serde::{Deserialize, Serialize};
use wire::{GatewayState, Mac};

use crate::directory::{Allowance, Listing};
use crate::flow::ack_pause::Held;
use crate::flow::export_debt::Samples;
use crate::flow::pacing::{ByWork, PacingToken, Passed, Work};
use crate::messages::copy_message::CopyMessage;
use crate::messages::early_end::EarlyEnd;
pub(crate) use crate::messages::encoded_order::EncodedOrder;
use crate::messages::feed::{Feed, Read};
pub(crate) use crate::messages::sent_ahead::{SentAhead, WeakSentAhead};
use crate::messages::stream::{News, Place};
use crate::peer_bfd::{BfdPacket, Listening};
use crate::segments::{Silence, Via};

/// Up to this size, a slice of output costs less to send to a standby than to name and later forget.
pub(crate) const INLINE_BYTES: u32 = 64;

/// A session with no more than this left to send wants more. Until then its changes merge.
pub(crate) const IDLE_BYTES: u64 = 32 << 10;

/// How a peer takes our output.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Reading {
    #[default]
    Prompt,
    /// It reads each offer in time, but its own window or link keeps the next one waiting.
    Steady,
    /// It goes on reading, but was offered more than it reads in time.
    Late,
    /// It is behind, but its TCP does not answer either, so the fault may be the network's.
    Unheard,
    Slow,
}

pub(crate) enum ToSteering {
    /// A frame that no group of sessions has claimed.
    Frame(Bytes, Via),
    /// A frame of a stalled session, for this standby to send, with the tenure in which it was made.
    Relay(NodeId, Tenure, Bytes),
    /// The session of this peer has stalled.
    Stalled(IpAddr),
    Silent(Silence),
    /// Something has come from this peer again.
    Answered(IpAddr),
    /// In each IP version, when a peer behind the gateway last acknowledged bytes from our own port.
    Delivered([Option<Instant>; 2]),
    RackPeers(Vec<crate::rack_peers::Arrival>),
    /// By IP version: segments of this node's own sessions have followed the steering hook's route.
    Arrivals([bool; 2]),
    /// A BFD packet for this standby to send.
    BfdBy(NodeId, BfdPacket),
    /// Asks for [`ToSessions::Listening`].
    BfdOverdue(crate::peer_bfd::Scope),
    Listing(Listed),
    Allowance(Allowance),
    Lease(Instant),
}

pub(crate) enum ToSessions {
    /// From steering: a frame that it has admitted, for a slot of this node.
    Frame(Bytes),
    DataPaths(DataPaths),
    /// A peer on the link itself is at this MAC.
    Neighbour(IpAddr, Mac),
    /// The fabric has found its way to this node again.
    OutageEnd,
    Bfd(BfdPacket),
    /// It may be out of order, so it changes no state, and only excuses a silence.
    LateAdminDown(BfdPacket, std::time::Duration),
    Listening(Listening),

    /// From replication: an order is any message between two nodes that hold the same slot.
    Order {
        from: NodeId,
        order: EncodedOrder,
        /// Its body, and the chunks that no earlier order has named.
        bytes: usize,
    },
    Receipt(Receipt),
    Offer(Box<Offer>),
    /// Of a stream of this node, with the ticket of its path to the standbys, or of another's.
    Stream(News, Option<Ticket>),
    /// A standby holds all passes up to this ticket that it was sent.
    PassesHeld(NodeId, Ticket),

    /// From exporting.
    Served(Box<Served>),
    /// The node has all that the sessions of this new copy name.
    PastKnown(NewCopy),

    /// From the feed: the connections of a slot of another group or node.
    Listing(Listed),
    Allowance(Allowance),
    /// A read of `slot`, which comes with the epoch that is meant.
    Read {
        slot: (SlotId, Epoch),
        read: Read,
    },
    /// A withdraw barrier waits until all input that has committed is in the feed.
    Drain,
    /// The routes of these peers may not be recorded, and so acknowledged, for now.
    Held(Held),
    /// That node's disk names this peer as a source.
    SourceSaved(std::net::IpAddr, NodeId),
    /// These peers may keep routes whose sources an outage has taken away.
    CutOffPeers(std::sync::Arc<std::collections::BTreeSet<std::net::IpAddr>>),
    /// The shards have taken in all that the group had fed when it began its checkpoint.
    CheckpointReached,
    /// Every node has exported what the group had fed before this pacing token, as far as such work waits for that.
    Passed(Work, Passed),
    /// The round trip to the farthest node has changed to this.
    Distance(std::time::Duration),
    /// Routes take so much too long through this node, so [copies](crate::flow::copying) pause.
    Lateness(std::time::Duration),
    /// A pacing token waits until the group has sent the Loc-RIB up to here.
    AwaitExport(LogIndex),
    /// Deciding measures the export debt.
    SampleBacklogs,
    /// The nodes whose feed takes no more.
    FullFeeds(Vec<NodeId>),
    Probed {
        number: u64,
        index: Option<LogIndex>,
    },
    /// A peer costs too much, and is to be closed and refused for a while.
    HoldDown {
        peer: IpAddr,
        reason: String,
    },

    /// From applying.
    Lease(Instant),
    /// The proof that the group asked for at that moment has succeeded.
    Proved(Instant),
    /// The Loc-RIB's newest change at that moment, from which a session's lag is told.
    Changed(LogIndex, Instant),
}

pub(crate) enum ToReplication {
    Ship(Shipment),
    /// From exporting, or back from a session whose slot has a replica that lacks its chunks.
    Offer(Box<Offer>),
    /// From sessions: the records of these offers have been shipped.
    Recorded(Vec<SentAhead>),
    /// From sessions: commits are about to wait for this joiner, so it is sent its slot's chunks ahead too.
    SendAheadTo(SlotId, Holder),
    /// From exporting: for our own sessions, and for the standbys of the slots that have members.
    Stream {
        news: News,
        slots: Arc<[SlotId]>,
    },
    /// From sessions: this joiner is about to become a standby, so it is sent its slot's passes too.
    SendPassesTo(SlotId, Holder),
    /// From exporting: the session has ended, so nobody waits for its offer.
    Ended(SlotId, SessionId),
}

pub(crate) enum ToDeciding {
    /// From sessions: a message for one node's feed, or for all, written under the map `seen`.
    Feed {
        to: Option<NodeId>,
        seen: MapVersion,
        message: Feed,
    },
    Drained,
    Ended(EarlyEnd),
    Checkpoint {
        group: usize,
    },
    PacingToken {
        group: usize,
        pacing_token: PacingToken,
    },
    Samples {
        group: usize,
        samples: Samples,
    },
    Exported {
        group: usize,
        indexes: ByWork<LogIndex>,
    },
    Usage {
        group: usize,
        usage: Box<Usage>,
    },

    /// From exporting: whether floods must wait for lagging peers' old values to be freed.
    Overflow(bool),

    /// From applying: the Loc-RIB has moved on, by so many of our own proposals.
    Applied {
        proposals: usize,
    },
    /// A part of the copying of a Loc-RIB or of its old values, which shares the feed's lane.
    LocRibCopy(CopyMessage),
    /// As in [`ToApplying::Spare`].
    Spare(Option<usize>),
}

/// Each is what a stage has found at its tick, but for `LocRibCopy`.
pub(crate) enum ToApplying {
    LocRibCopy(CopyMessage),
    Alive {
        thread: usize,
    },
    /// The nodes that have left a lane's frames unanswered for too long.
    Overdue(Lane, Vec<NodeId>),
    /// The advertisement interval.
    Interval(std::time::Duration),
    /// Whether a lane to a node is now connected.
    Link(NodeId, Lane, bool),
    /// With whether probes pass the router, and whether an ingress failover has lately helped.
    PeerPaths(PeerPaths, [Option<bool>; 2], [bool; 2]),
    /// By IP version: the service address's route may not have crossed the fabric yet. With whether a hook moves it.
    NewRoutes([bool; 2], bool),
    /// How much a returning node may have on its way, if the standbys' journals are short of the NIC.
    Spare(Option<usize>),
    Sessions {
        group: usize,
        /// In seconds.
        longest_hold_time: u16,
        /// By IP version, if it has peers beyond a router: when one last acknowledged bytes that took no relay.
        delivered_at: [Option<Option<Instant>>; 2],
        answers: [cluster::Answers; 2],
        census: cluster::PeerCensus,
    },
}

pub(crate) enum ToExporting {
    Want(Box<Want>),
    /// The session is no longer established.
    Ended(SlotId, SessionId),
    /// From replication: the slots with a standby for which more passes wait than its link has credit for, in rising order.
    Congested(Vec<SlotId>),
    Changed,
    /// The Loc-RIB is being copied afresh. The last one comes with it, if sessions may still need it.
    Replaced(Option<Box<LocRib>>),
    PinnedViews(usize, Box<PinnedViews>),
    /// What routes take of the node's memory, without the sessions' output.
    RoutesBytes(usize),
    /// Whether the first load is being decided, and sessions wait for that.
    HoldBack(bool),
    /// A joiner's question about old values, or a donor's answer.
    Past(CopyMessage),
}

/// How far export has got, from which owners tell their slots' low watermarks.
#[derive(Default)]
pub(crate) struct Served {
    /// Indexes begin again in each.
    pub(crate) generation: u64,
    /// No later offer has an older view.
    pub(crate) changed: LogIndex,
    /// The views of the offers that may still be on their way, by the numbers of their wants.
    pub(crate) offers: BTreeMap<(SlotId, SessionId, u64), LogIndex>,
}

/// What the sessions of a group name, those that it copies included.
#[derive(Default)]
pub(crate) struct PinnedViews {
    pub(crate) generation: u64,
    /// They will name no new view below this.
    pub(crate) low_watermark: LogIndex,
    /// The same for the slots whose journals stand still, as this node or their owner is out of service.
    pub(crate) unserved_low_watermark: Option<LogIndex>,
    /// By slot. None stands for what journals that stand still have yet to apply.
    pub(crate) pins: BTreeMap<Option<SlotId>, NamedPins>,
    pub(crate) versions: BTreeSet<PolicyVersion>,
    pub(crate) joining: Vec<Joining>,
}

/// In order, each once, with how the promptest of its peers reads. Reports share it until a session's ranges change.
pub(crate) type NamedPins = Arc<[(Pin, Reading)]>;

/// One spell of getting a copy of a slot.
pub(crate) type NewCopy = (SlotId, Epoch, Holder);

/// A new copy, whose sessions may name what the node has never had or has forgotten.
pub(crate) struct Joining {
    pub(crate) copy: NewCopy,
    pub(crate) low_watermark: LogIndex,
    pub(crate) pins: BTreeSet<Pin>,
    pub(crate) versions: BTreeSet<PolicyVersion>,
}

/// The connections of a slot. They count only while `owner` has the slot.
#[derive(Clone)]
pub(crate) struct Listed {
    pub(crate) owner: NodeId,
    pub(crate) slot: SlotId,
    pub(crate) listing: Arc<Listing>,
}

/// What this node knows of its paths to peers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct DataPaths {
    pub(crate) interface: wire::Interface,
    pub(crate) has_carrier: bool,
    pub(crate) gateways: Vec<GatewayState>,
    /// Its IPv4 subnet, under `routed` steering.
    pub(crate) subnet: Option<ipnet::IpNet>,
}

/// A session asks for whatever its peer lacks. It has one want out at a time, and a new one
/// replaces the last. The answer is one [`Offer`], as soon as there is anything to send.
pub(crate) struct Want {
    pub(crate) slot: SlotId,
    pub(crate) epoch: Epoch,
    pub(crate) session: SessionId,
    pub(crate) peer: IpAddr,
    pub(crate) dialect: Dialect,
    pub(crate) adj_rib_out: AdjRibOut,
    /// Counts the session's wants.
    pub(crate) number: u64,
    /// For how long its output has lately waited for the peer's window or link.
    pub(crate) backed_up_for: std::time::Duration,
}

pub(crate) struct Offer {
    pub(crate) slot: SlotId,
    pub(crate) epoch: Epoch,
    pub(crate) session: SessionId,
    /// That of the want.
    pub(crate) number: u64,
    pub(crate) slices: Vec<Slice>,
    /// What the peer holds once it has read them. None if it cannot be served, and must be closed.
    pub(crate) adj_rib_out: Option<AdjRibOut>,
    /// After these slices the session is level with a stream, whose passes go to its standbys from there on.
    pub(crate) invitation: Option<Place>,
    /// The session waits for milestones, or has caused its own backlog. So its lag says nothing of export's speed.
    pub(crate) is_for_slow_reader: bool,
    pub(crate) sent_ahead: SentAhead,
}

impl Offer {
    /// Those that its record will name. Some may come more than once.
    pub(crate) fn chunks(&self) -> impl Iterator<Item = &Chunk> {
        let mut last = None;
        let named = (self.slices.iter()).filter(|it| it.end - it.start > INLINE_BYTES);
        (named.map(|it| &it.chunk))
            .filter(move |it| last.replace(it.address()) != Some(it.address()))
    }
}

pub(crate) struct Shipment {
    pub(crate) to: NodeId,
    /// The map that it was written under.
    pub(crate) seen: MapVersion,
    pub(crate) order: EncodedOrder,
    /// None if nobody waits for it.
    pub(crate) ticket: Option<Ticket>,
    /// The input that is behind the order's own, and has found no room yet. An order that leaves any
    /// is a part of a flood, and needs the link's credit however small it is.
    pub(crate) left_bytes: usize,
    /// No commit waits for the other end.
    pub(crate) is_for_joiner: bool,
}

/// Numbers the orders that a group of sessions sends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket(pub(crate) u64);

/// How far orders for one node have got, and how much more its link can take.
pub(crate) struct Receipt {
    pub(crate) node: NodeId,
    pub(crate) credit_bytes: usize,
    pub(crate) free_bytes: usize,
    pub(crate) demand: Demand,
    pub(crate) slots: Vec<SlotReceipt>,
}

/// The slots of all groups that wait for their turn at a link, and how much they want to send.
#[derive(Clone, Copy, Default)]
pub(crate) struct Demand {
    pub(crate) slots: usize,
    pub(crate) bytes: usize,
}

#[derive(Clone, Copy)]
pub(crate) struct SlotReceipt {
    pub(crate) slot: SlotId,
    /// The last order that has left, and the last that the other node holds.
    pub(crate) sent: Ticket,
    pub(crate) held: Ticket,
}

/// The memory of a group's sessions, those that it copies included.
#[derive(Default)]
pub(crate) struct Usage {
    /// The Adj-RIB-In of each that has routes.
    pub(crate) routes: Vec<(IpAddr, Weight)>,
    pub(crate) input_bytes: usize,
    /// Their output, but for the chunks that other groups may hold too: those by address and length.
    pub(crate) output_bytes: usize,
    /// What slow readers hold of all output, with each chunk counted whole, and once.
    pub(crate) slow_output_bytes: usize,
    pub(crate) chunks: Vec<(usize, usize)>,
    /// What each slow reader has yet to read.
    pub(crate) unread: Vec<(usize, IpAddr)>,
    /// Those of them that may only be out of reach. They are not closed, and no other in their place.
    pub(crate) spared: BTreeSet<IpAddr>,
    /// How many slots it owns or copies.
    pub(crate) slots: usize,
    /// Those of which it has been getting copies since its last report.
    pub(crate) joined: BTreeSet<SlotId>,
    /// How many addresses each capped range has had.
    pub(crate) most_connected: BTreeMap<ipnet::IpNet, u32>,
}

impl ToSteering {
    /// The bytes that a message holds beyond itself, and whether it must wake its reader.
    pub(super) fn weight(&self) -> (usize, bool) {
        match self {
            ToSteering::Frame(frame, _) | ToSteering::Relay(.., frame) => (frame.len(), true),
            ToSteering::Stalled(_)
            | ToSteering::Silent(..)
            | ToSteering::Answered(_)
            | ToSteering::Delivered(_)
            | ToSteering::RackPeers(_)
            | ToSteering::Arrivals(_)
            | ToSteering::BfdBy(..)
            | ToSteering::BfdOverdue(_)
            | ToSteering::Listing(..)
            | ToSteering::Allowance(_)
            | ToSteering::Lease(_) => (0, true),
        }
    }
}

impl ToSessions {
    pub(super) fn weight(&self) -> (usize, bool) {
        match self {
            ToSessions::Frame(frame) => (frame.len(), true),
            // Replication has acknowledged it already.
            ToSessions::Order { bytes, .. } => (*bytes, false),
            // A pass is of use only once it is held, and an end only to our own members.
            ToSessions::Stream(news, ticket) => {
                (news.bytes(), news.pass.is_none() && ticket.is_some())
            }
            // A thread reads its messages before it sends anything.
            ToSessions::Lease(_)
            | ToSessions::Listing(..)
            | ToSessions::Changed(..)
            | ToSessions::Served(_) => (0, false),
            _ => (0, true),
        }
    }
}

impl ToReplication {
    pub(super) fn weight(&self) -> (usize, bool) {
        match self {
            ToReplication::Ship(shipment) => (shipment.order.body.len(), true),
            ToReplication::Offer(_)
            | ToReplication::Recorded(_)
            | ToReplication::SendAheadTo(..)
            | ToReplication::SendPassesTo(..) => (0, true),
            ToReplication::Stream { news, .. } => (news.bytes(), true),
            ToReplication::Ended(..) => (0, false),
        }
    }
}

impl ToDeciding {
    pub(super) fn weight(&self) -> (usize, bool) {
        match self {
            ToDeciding::Feed {
                message: Feed::Routes { routes, .. },
                ..
            } => (routes.len(), true),
            ToDeciding::LocRibCopy(message) => (message.bytes.len(), true),
            ToDeciding::Usage { .. } | ToDeciding::Spare(_) | ToDeciding::Overflow(_) => (0, false),
            ToDeciding::Applied { .. }
            | ToDeciding::Feed { .. }
            | ToDeciding::Drained
            | ToDeciding::Ended(_)
            | ToDeciding::PacingToken { .. }
            | ToDeciding::Exported { .. }
            | ToDeciding::Samples { .. }
            | ToDeciding::Checkpoint { .. } => (0, true),
        }
    }
}

impl ToExporting {
    pub(super) fn weight(&self) -> (usize, bool) {
        match self {
            ToExporting::Past(message) => (message.bytes.len(), true),
            ToExporting::PinnedViews(_, it) => {
                let pins: usize = it.pins.values().map(|pins| pins.len()).sum();
                (pins * size_of::<Pin>(), !it.joining.is_empty())
            }
            ToExporting::RoutesBytes(_) => (0, false),
            _ => (0, true),
        }
    }
}

impl ToApplying {
    pub(super) fn weight(&self) -> (usize, bool) {
        match self {
            ToApplying::LocRibCopy(message) => (message.bytes.len(), true),
            _ => (0, false),
        }
    }
}
