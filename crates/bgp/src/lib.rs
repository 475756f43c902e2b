//! BGP messages, attributes and error verdicts.
//!
//! An UPDATE is checked once, on its way in. What comes out is a list of withdrawals and
//! *attribute sets* in one canonical form, whatever dialect the peer spoke. Those bytes are
//! what the rest of Stratus stores, compares and hashes, and what the encoder turns back into
//! UPDATEs for each peer's dialect. Each family has a file in `family`, and one of three [`Format`]s.

mod attributes;
mod counts;
mod dialect;
mod family;
mod message;
mod nlri;
mod notification;
mod open;
mod prefix;
mod reader;
mod refresh;
mod update;

pub use attributes::{
    ACCEPT_OWN, AsPath, AttrView, Attributes, BadAttributes, ExtendedCommunity,
    INTERNAL_ATTRIBUTES, LLGR_STALE, NO_ADVERTISE, NO_EXPORT, NO_EXPORT_SUBCONFED, NO_LLGR, Origin,
    OtherAttribute, Segment, SegmentKind, is_of_a_route, is_removable,
};
pub use counts::{Counts, FamilyCounts, ListKind, for_each_list, whole_messages};
pub use dialect::{AmbiguousLabels, Dialect, MAX_EXTENDED_MESSAGE, MAX_MESSAGE};
pub use family::{ByFamily, Families, Family, Membership, Respelling};
pub use message::{Decoder, HEADER_LEN, KEEPALIVE, Message, may_hold_update, message_len};
pub use nlri::{
    BadKey, Format, Ipv4, Ipv4Prefix, Ipv6, Ipv6Prefix, Key, MOST_LABELS, Nlri, Opaque, OpaqueKey,
    OpaquePayload, Payload, Route, RouteBuffer, RouteDistinguisher, WireRoute, WireRoutes,
    write_announcements, write_withdrawals,
};
pub use notification::{Cease, Notification, OpenError};
pub use open::{
    Agreement, Capabilities, ExpectedAs, GracefulRestart, LongLived, Open, Relation, negotiate,
    we_win_collision,
};
pub use prefix::{BadPrefix, Prefix};
pub use reader::Reader;
pub use refresh::{Refresh, RefreshKind};
pub use update::{
    Fault, Problem, Unsendable, Update, UpdateSizer, Verdict, end_of_rib, first_key,
    has_compound_l3_service, has_tlv_beyond_mpls, has_unknown_service_part, is_host,
};
