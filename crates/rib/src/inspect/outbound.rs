//! What export makes of a path, and why it withholds one.
//!
//! Whether a path is sent is always export's own verdict. Only the reason is worked out here.

use std::{borrow::Cow, net::IpAddr, sync::Arc};

use bgp::{
    AttrView, Attributes, Dialect, Family, Key, NO_ADVERTISE, NO_EXPORT, NO_EXPORT_SUBCONFED,
};
use config::{Config, Group, LocationId, Misses, Role, Verdict};

use super::{Nlri, destination, own_key};
use crate::{Path, TargetFilter, UpdateGroups, export::source_of_own, target_filter::hides};

/// The export rules of one session, under one configuration.
pub struct Outbound {
    groups: Arc<UpdateGroups>,
    /// The session's peer group.
    pub group: Arc<Group>,
    dialect: Dialect,
    /// The families in which LLGR_STALE counts.
    long_lived: bgp::Families,
    default_target: Option<Vec<u8>>,
    filter: Option<TargetFilter>,
}

/// Why a path that was chosen for a peer is not sent to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Withheld {
    /// The session does not carry its family.
    Family,
    /// The peer is sent a default route of our own in its place.
    OwnDefault,
    /// It is a membership, and the peer is sent only the default target.
    DefaultTarget,
    /// The peer has asked for none of its route targets (RFC 4684).
    NotAskedFor,
    /// Both ends are non-clients (RFC 4456 section 6).
    NonClients,
    /// It is from a client with which the peer is fully meshed.
    Clients,
    /// It has this well-known community (RFC 1997, RFC 9494).
    Community(&'static str),
    /// By the term of this number.
    Policy(usize),
    /// The software of the peer's group fails on this in it.
    Software(&'static str),
    /// By the roles of RFC 9234.
    Leak,
    /// The session cannot carry a next hop of its IP version.
    NextHop,
    /// The peer takes no stack of so many labels (RFC 8277).
    Labels,
    /// No UPDATE of the session can hold it.
    TooLong,
    /// By a rule that has no name here.
    Other,
}

impl Outbound {
    /// For a session of `group` that speaks `dialect`, as far as the group allows its families.
    pub fn new(config: &Config, group: &Arc<Group>, dialect: &Dialect) -> Outbound {
        let dialect = Dialect {
            families: dialect.families.intersection(group.families),
            ..*dialect
        };
        let groups = UpdateGroups::new(config, group, &dialect);
        Outbound {
            default_target: groups.default_target(),
            filter: None,
            groups,
            group: Arc::clone(group),
            dialect,
            long_lived: config.restart.long_lived,
        }
    }

    /// For a router that agrees to all that its group offers.
    pub fn usual(config: &Config, group: &Arc<Group>) -> Outbound {
        let dialect = Dialect {
            families: group.families,
            four_byte_as: true,
            add_path_out: group.add_path.offered()[1],
            max_message: if group.extended_messages {
                bgp::MAX_EXTENDED_MESSAGE
            } else {
                bgp::MAX_MESSAGE
            },
            extended_next_hop: group.families,
            external: group.role == Role::Ebgp,
            takes_stale: group
                .graceful_restart
                .is_some_and(|it| it.long_lived.is_some()),
            ..Dialect::default()
        };
        Outbound::new(config, group, &dialect)
    }

    /// The same under the session's filter of route targets.
    pub fn under(self, filter: Option<TargetFilter>) -> Outbound {
        Outbound { filter, ..self }
    }

    /// Equal for sessions that are sent the same, but for their filters.
    pub fn fingerprint(&self) -> u64 {
        self.groups.fingerprint()
    }

    /// Whether the session has this family.
    pub fn carries(&self, family: Family) -> bool {
        self.dialect.families.contains(family)
    }

    /// The location whose paths it is offered, and how many of them.
    pub fn takes(&self, family: Family) -> (LocationId, usize) {
        let send =
            (self.group.add_path.send).filter(|_| self.dialect.add_path_out.contains(family));
        (self.group.ranking_in(family), send.unwrap_or(1).into())
    }

    /// The attributes of the default route that we originate, if `key` is that route.
    pub fn own_default(&self, key: &Key) -> Option<&[u8]> {
        if key.family() == Family::RtConstrain {
            return (self.default_target.as_deref())
                .filter(|_| own_key(key.family()).as_ref() == Some(key));
        }
        let is_it = key.is_default_route() && self.carries(key.family());
        Some(self.group.default_route(key.family()).filter(|_| is_it)?)
    }

    /// The same if `peer` is sent it, as it is not its next hop.
    pub fn own_default_for(&self, peer: IpAddr, key: &Key) -> Option<&[u8]> {
        self.own_default(key).filter(|it| source_of_own(it) != peer)
    }

    /// Whether a path is kept from `peer` because it came from there.
    pub fn is_own(&self, peer: IpAddr, key: &Key, path: &Path<'_>) -> bool {
        path.source == peer && !self.groups.return_to_source(key, path)
    }

    /// Whether a path is not reflected because the peer has a session with its source (RFC 4456).
    pub(super) fn is_meshed_with(&self, family: Family, path: &Path<'_>) -> bool {
        self.carries(family)
            && ((path.role, self.group.role) == (Role::NonClient, Role::NonClient)
                || (self.group.meshed_cluster_in(family))
                    .is_some_and(|it| path.is_of_client_in(it)))
    }

    /// The attributes with which a path is sent, and the longest NLRI that fits beside them.
    pub(super) fn outgoing<'a>(
        &self,
        key: &Key,
        path: &Path<'a>,
        scratch: &mut Attributes,
    ) -> Option<(Cow<'a, [u8]>, usize)> {
        guard::progress();
        let is_hidden = hides(self.filter.as_ref(), key.family(), path.attrs);
        (self.own_default(key).is_none() && !is_hidden).then_some(())?;
        let attrs = self.groups.outgoing(destination(key), path, scratch)?;
        let room = self.groups.room(key.family(), &attrs);
        Some((attrs, room))
    }

    pub(super) fn sends(&self, key: &Key, nlri: &Nlri, path: &Path<'_>) -> bool {
        let outgoing = self.outgoing(key, path, &mut Attributes::default());
        outgoing.is_some_and(|(_, room)| self.fits(key, nlri, room))
    }

    /// Whether the session can carry an NLRI beside attributes that leave so much room.
    pub(super) fn fits(&self, key: &Key, nlri: &Nlri, room: usize) -> bool {
        usize::from(nlri.len) <= room && nlri.suits(key, &self.dialect)
    }

    /// The attributes with which a path is sent, unless the peer is its source.
    pub fn judge(&self, key: &Key, nlri: &Nlri, path: &Path<'_>) -> Result<Vec<u8>, Withheld> {
        let Some((attrs, room)) = self.outgoing(key, path, &mut Attributes::default()) else {
            return Err(self.trace(key, path, |_| {}).unwrap_or(Withheld::Other));
        };
        if self.fits(key, nlri, room) {
            return Ok(attrs.into_owned());
        }
        if !nlri.suits(key, &self.dialect) {
            return Err(Withheld::Labels);
        }
        let bare = AttrView::new(&attrs).map(|it| Attributes::new(it.next_hop()).to_bytes());
        Err(match bare.map(|it| self.groups.room(key.family(), &it)) {
            Ok(0) => Withheld::NextHop,
            _ => Withheld::TooLong,
        })
    }

    /// The first rule that withholds a path. It tells `matched` the terms that the path matches on the way.
    pub fn trace(
        &self,
        key: &Key,
        path: &Path<'_>,
        mut matched: impl FnMut(usize),
    ) -> Option<Withheld> {
        guard::progress();
        let (group, mut attrs) = (&self.group, Attributes::parse(path.attrs).ok()?);
        if !self.carries(key.family()) {
            return Some(Withheld::Family);
        }
        if key.family() == Family::RtConstrain && self.default_target.is_some() {
            return Some(Withheld::DefaultTarget);
        }
        if hides(self.filter.as_ref(), key.family(), path.attrs) {
            return Some(Withheld::NotAskedFor);
        }
        if self.own_default(key).is_some() {
            return Some(Withheld::OwnDefault);
        }
        if (path.role, group.role) == (Role::NonClient, Role::NonClient) {
            return Some(Withheld::NonClients);
        }
        if (group.meshed_cluster_in(key.family())).is_some_and(|it| path.is_of_client_in(it)) {
            return Some(Withheld::Clients);
        }
        let forbidding = attrs.communities.iter().find_map(|&it| match it {
            NO_ADVERTISE => Some("NO_ADVERTISE"),
            bgp::LLGR_STALE
                if self.long_lived.contains(key.family()) && !self.dialect.takes_stale =>
            {
                Some("LLGR_STALE")
            }
            NO_EXPORT if group.role == Role::Ebgp => Some("NO_EXPORT"),
            NO_EXPORT_SUBCONFED if group.role == Role::Ebgp => Some("NO_EXPORT_SUBCONFED"),
            _ => None,
        });
        if let Some(name) = forbidding {
            return Some(Withheld::Community(name));
        }
        let (mut last_term, known) = (0, (&[][..], &mut Misses::default()));
        let note = |term| {
            last_term = term;
            matched(term);
        };
        let to = destination(key);
        let (verdict, _) = (group.export).trace(
            known,
            to,
            path.source,
            &mut attrs,
            group.local_as.in_paths,
            note,
        );
        if verdict == Verdict::Reject {
            let defect = group.export.defect(last_term, to, &attrs);
            return Some(defect.map_or(Withheld::Policy(last_term), Withheld::Software));
        }
        let role = (group.local_role).filter(|_| bgp::Relation::applies_to(key.family()));
        (role.is_some_and(|it| !it.release(&mut attrs, group.local_as.of_session())))
            .then_some(Withheld::Leak)
    }

    /// Why it has withheld a path.
    pub fn describe(&self, family: Family, withheld: Withheld) -> String {
        let Group {
            name,
            export,
            software,
            ..
        } = &*self.group;
        match withheld {
            Withheld::Family if self.group.families.contains(family) => {
                format!("the session does not carry {family}, which the peer has not agreed to")
            }
            Withheld::Family if self.group.spared_families.contains(family) => {
                format!(
                    "{software} fails on {family}, so it is not offered (`software` of group {name})"
                )
            }
            Withheld::Family => format!("{family} is not among the `families` of group {name}"),
            Withheld::OwnDefault => format!(
                "our own default route takes its place (`default_originate` of group {name})"
            ),
            Withheld::DefaultTarget => format!(
                "the peer is sent only the default target (`rt_constrain.send` of group {name})"
            ),
            Withheld::NotAskedFor => {
                "the peer has asked for none of its route targets (RT-constrain)".to_owned()
            }
            Withheld::NonClients => {
                "a non-client's routes are not reflected to other non-clients".to_owned()
            }
            Withheld::Clients => format!(
                "it is from a client with the same cluster id (`client_to_client` of group {name})"
            ),
            Withheld::Community(community) => format!("it has the community {community}"),
            Withheld::Policy(term) => {
                format!("refused on export by {}", export.describe_term(term))
            }
            Withheld::Software(defect) => {
                format!("{software} fails on {defect} (`software` of group {name})")
            }
            Withheld::Leak => {
                format!("it would be a route leak (`local_role` of group {name}, RFC 9234)")
            }
            Withheld::NextHop => {
                "the session cannot carry a next hop of that IP version (RFC 8950)".to_owned()
            }
            Withheld::Labels => {
                "it has more labels than the peer has agreed to (RFC 8277)".to_owned()
            }
            Withheld::TooLong => format!(
                "it does not fit the session's longest UPDATE, of {} bytes",
                self.dialect.max_message
            ),
            Withheld::Other => format!("the export rules of group {name} withhold it"),
        }
    }
}
