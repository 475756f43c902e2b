//! A group's settings for the family `rt-constrain` (RFC 4684).

use std::time::Duration;

use bgp::{Families, Family};

use crate::Role;
use crate::check::{Checked, require};
use crate::file::{self, Sent};

/// RFC 4684 section 6.
const DEFAULT_WAIT_S: u16 = 60;
/// The `max_prefixes_in` of the family: many times the VRFs of the largest PE.
pub(crate) const DEFAULT_MEMBERSHIPS: u32 = 50_000;

/// How a group's peers take part in RT-constrain.
#[derive(Clone, Copy, Debug)]
pub struct RtConstrain {
    /// They are sent other peers' memberships, and not the default target.
    pub sends_memberships: bool,
    /// How long our End-of-RIB waits for their first memberships.
    pub wait: Duration,
}

impl RtConstrain {
    pub(crate) fn of(
        group: &file::Group,
        listed: Families,
        offered: Families,
    ) -> Checked<RtConstrain> {
        let file::RtConstrainKeys { send, wait } = &group.rt_constrain;
        let has_family = listed.contains(Family::RtConstrain);
        let lack = "the group does not have the family rt-constrain";
        let remedy = "add it to the group's `families`, or remove this setting";
        if let Some(wait) = wait {
            require(has_family, wait, lack, remedy)?;
        }
        if let Some(send) = send {
            require(has_family, send, lack, remedy)?;
            let fits = **send == Sent::Default || group.role != Role::Ebgp;
            let problem = "eBGP peers are always asked for all their routes";
            require(fits, send, problem, "leave this setting out")?;
        }
        Ok(RtConstrain {
            sends_memberships: send.as_deref() == Some(&Sent::Memberships)
                && offered.contains(Family::RtConstrain),
            wait: Duration::from_secs((*wait.as_deref().unwrap_or(&DEFAULT_WAIT_S)).into()),
        })
    }
}
