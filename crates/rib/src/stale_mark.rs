//! Long-lived stale routes (RFC 9494) are stored as they came, and get their mark as they are read.

use bgp::Attributes;

/// The attributes of a long-lived stale route, unless it must not be kept.
#[cold]
pub(crate) fn marked(attrs: &[u8]) -> Option<Vec<u8>> {
    let mut attrs = Attributes::parse(attrs).ok()?;
    attrs.mark_stale();
    (!attrs.communities.contains(&bgp::NO_LLGR)).then(|| attrs.to_bytes())
}
