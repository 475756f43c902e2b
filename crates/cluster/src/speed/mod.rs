//! What to propose, and when. A wrong guess here costs time or a move, and never a promise.

pub(crate) mod audience;
pub(crate) mod detector;
pub(crate) mod election;
pub(crate) mod placement;
