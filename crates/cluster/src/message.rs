//! What members say to each other.
//!
//! A message is a postcard-encoded [`Envelope`], followed by raw payloads whose lengths it gives.
//! Batches of decisions travel as payloads, so a receiver slices them and never copies.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ids::{Incarnation, LogIndex, MapVersion, NodeId};
use serde::{Deserialize, Serialize};

use crate::change::Change;
use crate::faults::{LinkFault, LinkQuality, PathEvidence, PeerCensus, PeerPaths};
use crate::links::lane::Lane;
use crate::links::neighbours::Hello;
use crate::load::Load;
use crate::raft::lease::Grant;
use crate::raft::log::{Packet, Position};
use crate::raft::state::{CaughtUp, Declaration, Piece, Proposal, State, Submission};
use crate::settings::{Settings, Stamp};
use crate::storage::record::Record;
use crate::storage::secrets::Secret;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Envelope {
    /// None while the sender is fresh.
    pub(crate) generation: Option<u64>,
    pub(crate) from: Incarnation,
    /// None if any process of that node may read it, so that one encoding serves many.
    pub(crate) to: Option<Incarnation>,
    pub(crate) message: Message,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    Hello(Hello),
    /// Our configuration, for a fresh node whose hello showed an older one.
    Record(Record),
    Heartbeat(Heartbeat),
    Ack(Ack),
    /// "I have lost the leader. Have you?"
    PreVote,
    /// "So have I."
    PreVoteReply(PreVoteReply),
    /// "A quorum would vote for you in the term after this one."
    Nominate {
        term: u64,
    },
    Raft(Packet),
    Snapshot {
        term: u64,
        at: Position,
        state: Box<State>,
        /// The follower has the configuration's texts already, so they are left out.
        is_bare: bool,
    },
    /// The batch follows.
    Proposal(Proposal),
    Synced(Vec<CaughtUp>),
    Declare(Vec<Declaration>),
    Piece(Piece),
    Submission(Submission),
    /// From a fresh node that hears of a newer configuration, and has not been sent it.
    WantsPart {
        offset: usize,
    },
    Part(Part),
    Load(Load),
    /// From a node that must prove itself current, with the number of its poll.
    Poll(u64),
    ReadIndex(ReadIndex),
    /// From one follower to another: "I hold the log of this term's leader up to here."
    Holds(Position),
    /// To each of [`Heartbeat::suspects`].
    Ping,
    Pong,
    /// To a node that is no member: "This cluster was created from an earlier record than your disk has."
    Outdated,
    /// To a member whose hello asks for it.
    Secret(Secret),
}

/// The answer to a [`Message::Poll`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ReadIndex {
    pub(crate) poll: u64,
    pub(crate) term: u64,
    /// The end of its log, from a leader that has applied all that earlier ones committed.
    pub(crate) last: Option<LogIndex>,
    /// A quorum has answered a heartbeat that it sent after this poll first came.
    pub(crate) has_quorum: bool,
}

/// Goes before some bytes of an encoded [`Message::Record`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Part {
    /// The stamp and version of that record.
    pub(crate) of: (Stamp, u64),
    pub(crate) offset: usize,
    pub(crate) is_last: bool,
}

/// From the leader to each follower.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub(crate) term: u64,
    pub(crate) commit: LogIndex,
    /// The leader's uptime.
    pub(crate) sent: Duration,
    /// Its recent scheduling delay, however long.
    pub(crate) delay: Duration,
    /// How long the failure detector would let it be silent.
    pub(crate) tolerance: Duration,
    pub(crate) grant: Option<Grant>,
    /// The follower is out of service, which its own log may be unable to tell it.
    pub(crate) is_out: bool,
    /// It has been let go, too.
    pub(crate) may_exit: bool,
    /// The follower's links are thought to be faulty, so it should not be the next to lead.
    pub(crate) is_unfit: bool,
    /// Some link may be losing large packets, so every link is to be probed.
    pub(crate) wants_probes: bool,
    /// Decisions flow, so the leader should be replaced early if it falls silent.
    pub(crate) is_busy: bool,
    /// The version of the leader's map, unless some node in it may be about to lose its role.
    pub(crate) trusted_map: Option<MapVersion>,
    /// The nodes whose answers are overdue. The follower pings them, as only their links to the leader may have failed.
    pub(crate) suspects: Vec<Incarnation>,
}

/// The answer to a [`Heartbeat`]: evidence for the failure detector, and the request for the next lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Ack {
    pub(crate) term: u64,
    /// [`Heartbeat::sent`].
    pub(crate) echo: Duration,
    /// The follower's uptime.
    pub(crate) sent: Duration,
    /// Its recent scheduling delay, however long.
    pub(crate) delay: Duration,
    /// Its worker has dealt with the log up to here.
    pub(crate) taken: LogIndex,
    /// Its worker has reported lately.
    pub(crate) is_worker_running: bool,
    /// Its worker waits for this tenure to end.
    pub(crate) has_worker_halted: bool,
    pub(crate) table_complete: bool,
    pub(crate) peer_paths: PeerPaths,
    pub(crate) path_evidence: [PathEvidence; 2],
    pub(crate) peer_census: PeerCensus,
    /// Its worker's advertisement interval.
    pub(crate) interval: Duration,
    /// What is wrong with its links to other nodes just now.
    pub(crate) faulty_links: Vec<(NodeId, LinkFault)>,
    /// For how long those with a silent end have been faulty, which a new leader cannot know.
    pub(crate) silent_for: Vec<(NodeId, Duration)>,
    /// The loss and the round trip of those links.
    pub(crate) links: Vec<(NodeId, LinkQuality)>,
    /// It has heard every node in service in this term, and misses none now.
    pub(crate) has_heard_all: bool,
    /// The nodes from which anything has come within [`Timing::hello`](crate::Timing), and how long ago.
    pub(crate) hears: Vec<(NodeId, Duration)>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct PreVoteReply {
    pub(crate) term: u64,
    pub(crate) last: Position,
    /// The sender could lead: it knows that it has a vote.
    pub(crate) eligible: bool,
    /// Its links are in doubt, so it leaves the lead to others for now.
    pub(crate) is_reluctant: bool,
    /// The last leader has stepped down, and no cut ends at the sender.
    pub(crate) is_clear: bool,
}

impl Message {
    pub(crate) fn lane(&self) -> Lane {
        match self {
            Message::Raft(packet) if packet.is_vote() => Lane::Heartbeat,
            // A node is restarted when its log's lane is broken, and must be able to ask then.
            Message::Submission(it) if it.change == Change::Leave => Lane::Heartbeat,
            Message::Hello(_)
            | Message::WantsPart { .. }
            | Message::Part(_)
            | Message::Heartbeat(_)
            | Message::Ack(_)
            | Message::Poll(_)
            | Message::ReadIndex(_)
            | Message::Ping
            | Message::Pong
            | Message::Outdated
            | Message::Secret(_)
            | Message::PreVote
            | Message::PreVoteReply(_)
            | Message::Nominate { .. } => Lane::Heartbeat,
            _ => Lane::Log,
        }
    }

    /// Readers of the API and silent nodes cause bursts of these, which must not count in a link's loss.
    pub(crate) fn is_metered(&self) -> bool {
        !matches!(
            self,
            Message::Poll(_) | Message::ReadIndex(_) | Message::Ping | Message::Pong
        )
    }

    /// The configuration, in the messages that carry a whole one.
    fn settings_mut(&mut self) -> Option<&mut Arc<Settings>> {
        match self {
            Message::Record(record) => Some(&mut record.settings),
            Message::Snapshot { state, .. } => Some(&mut Arc::make_mut(&mut state.map).settings),
            _ => None,
        }
    }
}

/// Lets one of a configuration's texts be sent from where it lies.
struct Text(Arc<Settings>, fn(&Settings) -> &str);

impl AsRef<[u8]> for Text {
    fn as_ref(&self) -> &[u8] {
        self.1(&self.0).as_bytes()
    }
}

impl Envelope {
    /// The message is these joined. A configuration may be so long that copying it would make
    /// heartbeats late, so its texts become payloads.
    pub(crate) fn encode(mut self, payloads: &[Bytes]) -> Vec<Bytes> {
        let settings = self.message.settings_mut();
        let settings = settings.map(|it| std::mem::replace(it, Arc::new(it.without_texts())));
        let head = postcard::to_extend(&self, Vec::with_capacity(128));
        let mut head = head.expect("a message is plain data");
        let Some(settings) = settings else {
            return [&[head.into()], payloads].concat();
        };
        head.extend((settings.text.len() as u64).to_be_bytes());
        let text = Bytes::from_owner(Text(settings.clone(), |it| &it.text));
        let history = Bytes::from_owner(Text(settings, |it| &it.history));
        vec![head.into(), text, history]
    }

    /// The envelope, and the payloads after it.
    pub(crate) fn decode(bytes: &Bytes) -> Option<(Envelope, Bytes)> {
        let (mut envelope, rest): (Envelope, _) = postcard::take_from_bytes(bytes).ok()?;
        if let Some(settings) = envelope.message.settings_mut().map(Arc::make_mut) {
            let (length, texts) = rest.split_first_chunk()?;
            let (text, history) = texts.split_at_checked(u64::from_be_bytes(*length) as usize)?;
            settings.text = str::from_utf8(text).ok()?.to_owned();
            settings.history = str::from_utf8(history).ok()?.to_owned();
        }
        Some((envelope, bytes.slice_ref(rest)))
    }
}
