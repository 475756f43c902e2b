//! A long configuration on its way through the log.
//!
//! In one entry it would hold up every decision behind it, and put some followers so far behind
//! that the log is compacted past them. So its texts go first, in pieces that take their turns with
//! decisions and wait for the slowest node as those do. The submission that follows has only the rest.

use ids::NodeId;
use serde::{Deserialize, Serialize};

use super::{Piece, State, Submission};
use crate::change::{Change, Ticket};
use crate::settings::{PIECE_BYTES, Settings};

/// Room is made beforehand for no more than this, whatever a piece claims.
const MOST_RESERVED_BYTES: usize = 1 << 28;

/// What has come of the pieces of a node's next submission.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Draft {
    ticket: Ticket,
    texts: [String; 2],
}

impl Piece {
    /// The piece of `settings` that begins at `offset`, unless they end there.
    pub(crate) fn of(submission: &Submission, settings: &Settings, offset: usize) -> Option<Piece> {
        let Settings { text, history, .. } = settings;
        let rest = match offset.checked_sub(text.len()) {
            None => text.get(offset..)?,
            Some(offset) => history.get(offset..)?,
        };
        (!rest.is_empty()).then(|| Piece {
            node: submission.node,
            incarnation: submission.incarnation,
            ticket: submission.ticket,
            lengths: [text.len(), history.len()],
            offset,
            text: rest[..rest.floor_char_boundary(PIECE_BYTES)].to_owned(),
        })
    }
}

impl State {
    /// How much has come of the pieces of this submission.
    pub(crate) fn drafted_bytes(&self, node: NodeId, ticket: Ticket) -> usize {
        let draft = self.details.get(&node).and_then(|it| it.draft.as_ref());
        let texts = draft.filter(|it| it.ticket == ticket).map(|it| &it.texts);
        texts.map_or(0, |[text, history]| text.len() + history.len())
    }

    /// Whether this is the next piece of a submission that may still come.
    pub(crate) fn is_next(&self, piece: &Piece) -> bool {
        let is_latest = |details: &super::NodeDetails| {
            details.last_submission < Some(piece.ticket)
                && (details.draft.as_ref()).is_none_or(|draft| draft.ticket <= piece.ticket)
        };
        self.is_current(piece.node, piece.incarnation)
            && self.details.get(&piece.node).is_some_and(is_latest)
            && self.drafted_bytes(piece.node, piece.ticket) == piece.offset
    }

    pub(super) fn add_piece(&mut self, piece: Piece) {
        if self.is_next(&piece)
            && let Some(details) = self.details.get_mut(&piece.node)
        {
            details.draft.take_if(|draft| draft.ticket != piece.ticket);
            let room = |bytes: usize| String::with_capacity(bytes.min(MOST_RESERVED_BYTES));
            let draft = details.draft.get_or_insert_with(|| Draft {
                ticket: piece.ticket,
                texts: piece.lengths.map(room),
            });
            draft.texts[usize::from(piece.offset >= piece.lengths[0])].push_str(&piece.text);
        }
    }

    /// Gives a submission the texts that went before it.
    pub(super) fn complete(&mut self, submission: &mut Submission) {
        let details = self.details.get_mut(&submission.node);
        let draft = details.and_then(|it| it.draft.take_if(|it| it.ticket <= submission.ticket));
        if let Some(Draft { ticket, texts }) = draft
            && let Change::Configure { settings, .. } = &mut submission.change
            && ticket == submission.ticket
        {
            [settings.text, settings.history] = texts;
        }
    }
}
