//! Taking private AS numbers (RFC 6996) out of the paths that leave our AS.

use bgp::AsPath;
use serde::Serialize;

use crate::check::{Checked, require};
use crate::file::Removal;
use crate::{Role, file};

/// The rule for one peer, or for a group of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct PrivateAs {
    removal: Removal,
    /// The peer's AS, if that is private. It stays in paths, or the peer could not see a loop.
    spared: Option<u32>,
}

impl PrivateAs {
    pub(crate) fn of(group: &file::Group, peer: Option<&file::Peer>) -> Checked<Option<PrivateAs>> {
        let Some(removal) = group
            .remove_private_as
            .as_ref()
            .filter(|it| ***it != Removal::Keep)
        else {
            return Ok(None);
        };
        let remedy = "remove it, or use the role \"ebgp\"";
        require(
            group.role == Role::Ebgp,
            removal,
            "AS paths do not change on iBGP",
            remedy,
        )?;
        if let Some(peer) = peer {
            let problem = "`remove_private_as` could hide a loop from a peer whose AS is not known";
            require(peer.asn.is_some(), &peer.address, problem, "give it `asn`")?;
        }
        let asn = peer.and_then(|it| it.asn.as_deref().copied());
        Ok(Some(PrivateAs {
            removal: **removal,
            spared: asn.filter(|&it| is_private(it)),
        }))
    }

    /// Edits a path whose first `prepended` numbers the export policy has put there. Those stay, also if our AS is private.
    pub fn apply(self, path: &mut AsPath, prepended: usize, own_asn: u32) {
        if self.removal == Removal::IfAllPrivate && !path.asns().skip(prepended).all(is_private) {
            return;
        }
        let mut seen = 0;
        for segment in &mut path.segments {
            segment.asns.retain_mut(|asn| {
                seen += 1;
                let goes = seen > prepended && is_private(*asn) && Some(*asn) != self.spared;
                if goes {
                    *asn = own_asn;
                }
                !goes || self.removal == Removal::Replace
            });
        }
        path.segments.retain(|segment| !segment.asns.is_empty());
    }
}

fn is_private(asn: u32) -> bool {
    matches!(asn, 64512..=65534 | 4_200_000_000..=4_294_967_294)
}
