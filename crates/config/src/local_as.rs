//! Peering in another AS than the router's, while an AS is being migrated (RFC 7705).

use crate::Role;
use crate::check::{Checked, as_number, require};
use crate::file::{self, At};

/// The AS numbers that stand for us towards a group's peers. Without `local_as`, each is the router's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LocalAs {
    /// Those that our OPEN may have, the preferred first. They differ only with `dual_as`.
    pub in_open: [u32; 2],
    /// The one that an export policy prepends, and that eBGP then puts in front of each path.
    pub in_paths: u32,
    /// The one that goes in front of that, if it is not the one of the session.
    pub outermost: Option<u32>,
}

impl LocalAs {
    pub(crate) fn of(group: &file::Group, router_asn: u32) -> Checked<LocalAs> {
        let is_external = group.role == Role::Ebgp;
        let flags = [
            (&group.no_prepend, true),
            (&group.replace_as, true),
            (&group.dual_as, false),
        ];
        for (flag, is_for_ebgp) in flags {
            let Some(flag) = flag.as_ref().filter(|it| ***it) else {
                continue;
            };
            require(
                group.local_as.is_some(),
                flag,
                "there is no `local_as`",
                "set that too",
            )?;
            let problem = match is_for_ebgp {
                true => "AS paths do not change on iBGP",
                false => "an eBGP peer's OPEN does not tell which AS it expects",
            };
            require(is_for_ebgp == is_external, flag, problem, "remove it")?;
        }
        let local = group.local_as.as_ref().map_or(Ok(router_asn), as_number)?;
        let in_paths = if is_set(&group.replace_as) {
            local
        } else {
            router_asn
        };
        Ok(LocalAs {
            in_open: [
                if is_set(&group.dual_as) {
                    router_asn
                } else {
                    local
                },
                local,
            ],
            in_paths,
            outermost: Some(local).filter(|&it| is_external && it != in_paths),
        })
    }

    /// Whether a session may have this AS in our OPEN.
    pub fn answers_to(&self, asn: u32) -> bool {
        self.in_open.contains(&asn)
    }

    /// Whether our OPEN follows the peer's, whose AS it takes.
    pub fn is_dual(&self) -> bool {
        self.in_open[0] != self.in_open[1]
    }

    /// The one that an eBGP peer knows us by.
    pub fn of_session(&self) -> u32 {
        self.outermost.unwrap_or(self.in_paths)
    }

    /// Adds us to a path that goes to an eBGP peer.
    #[inline]
    pub fn prepend_to(&self, path: &mut bgp::AsPath) {
        path.prepend(self.in_paths);
        self.outermost.into_iter().for_each(|it| path.prepend(it));
    }
}

/// What `local_as` means for the paths from eBGP peers.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize)]
pub(crate) struct Inbound {
    /// A path that has it is a loop.
    pub(crate) asn: u32,
    /// It is put in front of each path, before the import policy sees that.
    pub(crate) prepends: bool,
}

impl Inbound {
    pub(crate) fn of(group: &file::Group, router_asn: u32) -> Option<Inbound> {
        let asn = *group.local_as.as_deref()?;
        let prepends = !is_set(&group.no_prepend);
        (group.role == Role::Ebgp && asn != router_asn).then_some(Inbound { asn, prepends })
    }
}

fn is_set(flag: &Option<At<bool>>) -> bool {
    flag.as_deref() == Some(&true)
}
