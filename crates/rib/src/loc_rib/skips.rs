//! The views that have come through a part of the log which some node skipped.
//!
//! That node has not seen when keys moved meanwhile, or that they did. A node that followed the log has, so the two
//! disagree on which retired rows a peer has been sent the withdrawal of. Each is right for the peers that it has
//! served. So a session records a digest of the skips that it was served by, and no table with another may serve it.

use ids::LogIndex;
use serde::{Deserialize, Serialize};

use crate::position::{Span, hash};

/// A range as of one index, whose later moves were dated by a node that has not seen them.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Skip {
    pub(super) span: Span,
    pub(super) view: LogIndex,
    /// The last index that the node had applied before.
    pub(super) after: LogIndex,
    /// The date that it gave the moves.
    pub(super) until: LogIndex,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Skips(pub(super) Vec<Skip>);

impl Skips {
    /// Those of one view, cut to its range.
    #[inline]
    pub(super) fn of(&self, span: Span, view: LogIndex) -> impl Iterator<Item = Skip> {
        let own = self.0.iter().filter(move |it| it.view == view);
        own.filter_map(move |it| it.span.within(span).map(|span| Skip { span, ..*it }))
    }

    /// Stands for the skips that matter to a peer which holds this view, and has heard of the table up to `newest`.
    /// It is zero if none does. The digests of a range's parts, combined by XOR, give that of the whole.
    #[inline]
    pub(super) fn digest(&self, span: Span, view: LogIndex, newest: LogIndex) -> u64 {
        let heard_of = self.of(span, view).filter(|it| it.after < newest);
        heard_of.fold(0, |all, it| {
            let edge = |at| hash(&(view, it.after, it.until, at));
            all ^ edge(it.span.start) ^ edge(it.span.end)
        })
    }

    /// Whether two views have come through the same skips, of those that a peer has yet to hear of.
    pub(super) fn are_alike(&self, span: Span, views: [LogIndex; 2], newest: LogIndex) -> bool {
        let all = views.into_iter().flat_map(|view| self.of(span, view));
        // The edges between the parts of one recall cancel, and then those of two views that agree.
        let edges = (all.filter(|skip| skip.after >= newest)).flat_map(|skip| {
            [skip.span.start, skip.span.end].map(|at| hash(&(skip.after, skip.until, at)))
        });
        edges.fold(0, |all, edge| all ^ edge) == 0
    }
}
