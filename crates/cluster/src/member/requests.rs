//! What this node wants in the log, kept until the log shows it.
//!
//! The leader promises nothing: it may die, or a link may break, with a request half-way. So
//! everything unsettled is sent again to each new leader, on each new connection, and after a long
//! wait. Applying the log ignores what comes twice.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use ids::{MapVersion, NodeId, Tenure};

use crate::api::Output;
use crate::change::{Change, Refusal, Ticket};
use crate::load::Load;
use crate::local::Local;
use crate::message::Message;
use crate::raft::state::{CaughtUp, Declaration, Piece, Proposal, State, Submission};
use crate::settings::{PIECE_BYTES, Settings, Stamp};
use crate::timing::RETRY_AFTER;
use crate::timing::clock::Moment;

const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(5);
/// Even a slow disk saves a configuration at this rate, and is given the time for it.
const SAVED_BYTES_PER_S: usize = 4 << 20;
/// The configuration, the joint record, and its end.
const SAVES_OF_A_REMOVAL: usize = 3;
/// The pieces of a configuration that may be on their way to the log.
const PIECES_IN_FLIGHT: usize = 3;

#[derive(Default)]
pub(crate) struct Requests {
    /// The worker keeps only a few in flight. The first `proposals_sent` are with the leader.
    proposals: VecDeque<(Proposal, Bytes)>,
    proposals_sent: usize,
    /// Whether each has been sent. There is at most one for each joiner in the map.
    synced: BTreeMap<CaughtUp, bool>,
    /// Likewise, with at most one for each slot and content.
    declarations: BTreeMap<Declaration, bool>,
    /// Sent once, as the worker soon says it again.
    pub(crate) load: Option<Load>,
    /// Sent one at a time, so that they take effect in order. Each expires.
    submissions: VecDeque<PendingSubmission>,
    /// The term of the leader that has what was sent.
    term: u64,
    /// Put off for as long as proposals keep getting through.
    resend_at: Moment,
    /// The same for the rest, which a steady flow of proposals says nothing about.
    remind_at: Moment,
}

struct PendingSubmission {
    submission: Submission,
    /// It expires this long after it was given, or after it or one before it last got further.
    timeout: Duration,
    expires: Moment,
    stage: Stage,
    upload: Option<Upload>,
}

/// A long configuration, whose texts go ahead of its submission.
struct Upload {
    settings: Settings,
    sent_bytes: usize,
    logged_bytes: usize,
}

impl PendingSubmission {
    /// A backup may be taken on any node that is up, as soon as a change is confirmed.
    fn awaits_a_disk(&self, state: &State, local: &Local) -> bool {
        let stamp = match (&self.stage, &self.submission.change) {
            // Peers may be waiting for a step of an upgrade.
            (_, Change::CheckDisks | Change::ClusterMode(..)) => return false,
            (&Stage::Saving(stamp), _) => stamp,
            _ => state.stamp,
        };
        let is_saving = |node| !local.has_saved(node, stamp) && !local.has_faulty_disk(node);
        state.map.in_service().any(is_saving)
    }

    /// What is known of a submission that has waited too long.
    fn failure(&self) -> Refusal {
        match (&self.stage, &self.submission.change) {
            (Stage::Saving(..), Change::CheckDisks) => Refusal::CannotSave,
            (
                Stage::Saving(..),
                Change::Drain(_) | Change::Undrain(_) | Change::ClusterMode(..),
            ) => Refusal::DrainNotSaved,
            (Stage::Saving(..), Change::Release(_)) => Refusal::ReleaseNotSaved,
            (Stage::Saving(..) | Stage::Removing, _) => Refusal::NotSaved,
            (Stage::Unsent | Stage::Sent, _) => Refusal::NoMajority,
        }
    }
}

enum Stage {
    Unsent,
    Sent,
    /// In force with this stamp, and waiting for the voters' disks.
    Saving(Stamp),
    /// The same for a removal. The removed nodes' disks may be wiped once it is confirmed, so it
    /// waits until the others have saved that they alone are the voters.
    Removing,
}

impl Stage {
    fn is_saved(&self, state: &State, local: &Local) -> bool {
        match *self {
            Stage::Unsent | Stage::Sent => false,
            Stage::Saving(stamp) => local.is_saved(state, stamp),
            Stage::Removing => !state.is_relisting() && local.is_saved(state, state.last_change()),
        }
    }
}

pub(super) fn removes(old: &Settings, new: &Settings) -> bool {
    old.node_ids().any(|it| !new.has_node(it))
}

fn take_unsent<T: Copy>(requests: &mut BTreeMap<T, bool>) -> Vec<T> {
    let unsent =
        |(&request, sent): (&T, &mut bool)| (!std::mem::replace(sent, true)).then_some(request);
    requests.iter_mut().filter_map(unsent).collect()
}

impl Requests {
    pub(crate) fn propose(
        &mut self,
        node: NodeId,
        tenure: Tenure,
        seen: MapVersion,
        batch: Bytes,
        state: &State,
    ) {
        if let Some(first) = state.next_proposal(node, tenure) {
            let number = self
                .proposals
                .back()
                .map_or(first, |(last, _)| last.number + 1);
            self.proposals.push_back((
                Proposal {
                    node,
                    tenure,
                    number,
                    seen,
                },
                batch,
            ));
        }
    }

    pub(crate) fn synced(&mut self, synced: CaughtUp, state: &State) {
        if synced.applies_to(&state.map) {
            self.synced.entry(synced).or_insert(false);
        }
    }

    pub(crate) fn declare(&mut self, declaration: Declaration, state: &State) {
        if declaration.applies_to(&state.map) {
            self.declarations.entry(declaration).or_insert(false);
        }
    }

    pub(crate) fn submission(
        &mut self,
        ticket: Ticket,
        mut change: Change,
        forced: bool,
        local: &Local,
    ) {
        let saved_bytes = match &change {
            Change::Configure { settings, .. } => settings.text_bytes(),
            Change::CheckDisks
            | Change::Drain(_)
            | Change::Undrain(_)
            | Change::Release(_)
            | Change::ClusterMode(..) => local.disk.known().settings.text_bytes(),
            _ => 0,
        };
        let saves = match &change {
            Change::Configure { settings, .. }
                if removes(&local.disk.known().settings, settings) =>
            {
                SAVES_OF_A_REMOVAL
            }
            _ => 1,
        };
        let saving = Duration::from_secs((saves * saved_bytes / SAVED_BYTES_PER_S) as u64);
        let timeout = SUBMISSION_TIMEOUT + saving;
        let upload = match &mut change {
            Change::Configure { settings, .. } if settings.is_long() => Some(Upload {
                settings: std::mem::replace(settings, settings.without_texts()),
                sent_bytes: 0,
                logged_bytes: 0,
            }),
            _ => None,
        };
        let submission = Submission {
            node: local.node,
            incarnation: local.incarnation,
            ticket,
            change,
            forced,
            drafted_bytes: upload.as_ref().map_or(0, |it| it.settings.text_bytes()),
        };
        self.submissions.push_back(PendingSubmission {
            submission,
            timeout,
            expires: local.now() + timeout,
            stage: Stage::Unsent,
            upload,
        });
    }

    /// Forgets what `state` shows to be done, or to be impossible.
    pub(crate) fn settle(&mut self, state: &State, now: Moment) {
        let is_settled = |(proposal, _): &mut (Proposal, Bytes)| {
            state
                .next_proposal(proposal.node, proposal.tenure)
                .is_none_or(|next| next > proposal.number)
        };
        while self.proposals.pop_front_if(is_settled).is_some() {
            self.proposals_sent = self.proposals_sent.saturating_sub(1);
            self.resend_at = now + RETRY_AFTER;
        }
        self.synced
            .retain(|synced, _| synced.applies_to(&state.map));
        (self.declarations).retain(|declaration, _| declaration.applies_to(&state.map));
        if let Some(PendingSubmission {
            submission,
            upload: Some(upload),
            ..
        }) = self.submissions.front_mut()
            && let logged = state.drafted_bytes(submission.node, submission.ticket)
            && logged > upload.logged_bytes
        {
            (upload.logged_bytes, upload.sent_bytes) = (logged, upload.sent_bytes.max(logged));
            self.remind_at = now + RETRY_AFTER;
            (self.submissions.iter_mut()).for_each(|it| it.expires = now + it.timeout);
        }
    }

    /// Notes that the log has applied one of this node's submissions.
    pub(crate) fn note_applied(
        &mut self,
        ticket: Ticket,
        result: Result<(), Refusal>,
        stamp: Stamp,
        removes: bool,
        local: &mut Local,
    ) {
        let Some(first) = self
            .submissions
            .front_mut()
            .filter(|first| first.submission.ticket == ticket)
        else {
            return;
        };
        let saves = matches!(
            first.submission.change,
            Change::Configure { .. }
                | Change::CheckDisks
                | Change::Drain(_)
                | Change::Undrain(_)
                | Change::Release(_)
        ) || matches!(&first.submission.change, Change::ClusterMode(_, step) if step.is_saved());
        if result.is_ok() && saves {
            first.stage = match removes {
                true => Stage::Removing,
                false => Stage::Saving(stamp),
            };
        } else {
            self.submissions.pop_front();
            local.output.push_back(Output::Done { ticket, result });
        }
    }

    /// Answers the submissions that are confirmed, or have waited too long.
    pub(crate) fn conclude_submissions(&mut self, state: Option<&State>, local: &mut Local) {
        while let Some(first) = self.submissions.front_mut() {
            let has_expired = local.now() >= first.expires;
            let result = match state.filter(|it| first.stage.is_saved(it, local)) {
                Some(state) if has_expired || !first.awaits_a_disk(state, local) => Ok(()),
                None if has_expired => Err(first.failure()),
                _ => return,
            };
            local.output.push_back(Output::Done {
                ticket: first.submission.ticket,
                result,
            });
            self.submissions.pop_front();
        }
    }

    pub(crate) fn abandon(self, local: &mut Local) {
        for pending in self.submissions {
            local.output.push_back(Output::Done {
                ticket: pending.submission.ticket,
                result: Err(Refusal::NoMajority),
            });
        }
    }

    pub(crate) fn send_again(&mut self) {
        self.proposals_sent = 0;
        self.remind();
    }

    pub(crate) fn put_off_repeats(&mut self, now: Moment) {
        (self.resend_at, self.remind_at) = (now + RETRY_AFTER, now + RETRY_AFTER);
    }

    fn remind(&mut self) {
        let all = self
            .synced
            .values_mut()
            .chain(self.declarations.values_mut());
        all.for_each(|sent| *sent = false);
        if let Some(first) = self
            .submissions
            .front_mut()
            .filter(|first| matches!(first.stage, Stage::Sent))
        {
            first.stage = Stage::Unsent;
        }
        if let Some(upload) = self
            .submissions
            .front_mut()
            .and_then(|it| it.upload.as_mut())
        {
            upload.sent_bytes = upload.logged_bytes;
        }
    }

    /// The next message for the leader of `term`, and its payload.
    pub(crate) fn poll(&mut self, term: u64, now: Moment) -> Option<(Message, Bytes)> {
        if term != self.term || now >= self.resend_at {
            (self.term, self.resend_at) = (term, now + RETRY_AFTER);
            self.send_again();
        }
        if now >= self.remind_at {
            self.remind_at = now + RETRY_AFTER;
            self.remind();
        }
        if let Some((proposal, batch)) = self.proposals.get(self.proposals_sent) {
            if self.proposals_sent == 0 {
                self.resend_at = now + RETRY_AFTER;
            }
            self.proposals_sent += 1;
            return Some((Message::Proposal(*proposal), batch.clone()));
        }
        let unsent = take_unsent(&mut self.declarations);
        if !unsent.is_empty() {
            return Some((Message::Declare(unsent), Bytes::new()));
        }
        let unsent = take_unsent(&mut self.synced);
        if !unsent.is_empty() {
            return Some((Message::Synced(unsent), Bytes::new()));
        }
        if let Some(load) = self.load.take() {
            return Some((Message::Load(load), Bytes::new()));
        }
        let first = self
            .submissions
            .front_mut()
            .filter(|first| matches!(first.stage, Stage::Unsent))?;
        if let Some(upload) = &mut first.upload
            && upload.logged_bytes < upload.settings.text_bytes()
        {
            if upload.sent_bytes >= upload.logged_bytes + PIECES_IN_FLIGHT * PIECE_BYTES {
                return None;
            }
            let piece = Piece::of(&first.submission, &upload.settings, upload.sent_bytes)?;
            upload.sent_bytes += piece.text.len();
            return Some((Message::Piece(piece), Bytes::new()));
        }
        first.stage = Stage::Sent;
        Some((Message::Submission(first.submission.clone()), Bytes::new()))
    }
}
