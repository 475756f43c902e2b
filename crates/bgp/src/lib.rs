//! BGP messages, attributes and error verdicts.
//!
//! An UPDATE is checked once, on its way in. What comes out is a list of withdrawals and
//! *attribute sets* in one canonical form, whatever dialect the peer spoke. Those bytes are
//! what the rest of Stratus stores, compares and hashes, and what the encoder turns back into
//! UPDATEs for each peer's dialect.

mod attributes;
mod dialect;
mod family;
mod prefix;
mod reader;

pub use attributes::{
    AsPath, AttrView, Attributes, BadAttributes, NO_ADVERTISE, NO_EXPORT, NO_EXPORT_SUBCONFED,
    Origin, Segment, SegmentKind,
};
pub use dialect::{Dialect, MAX_EXTENDED_MESSAGE, MAX_MESSAGE};
pub use family::{Families, Family};
pub use prefix::{BadPrefix, Nlri, Prefix};
pub use reader::Reader;
