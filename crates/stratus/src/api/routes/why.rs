//! What becomes of each path to a prefix on its way to one peer.

use std::net::IpAddr;
use std::sync::Arc;

use bgp::{Attributes, Key};
use config::Group;
use node::observe::{PeerInfo, RankedPath, RawRoute, SessionInfo};
use rib::inspect::{Keys, Outbound, Withheld};

use super::explain::Paths;
use super::tables;
use crate::api::model::{Cause, Fate, Peer};
use crate::api::peers::quarantine::show_guarded;
use crate::api::questions::Question;
use crate::api::{Api, Failure, View, peers};

/// A peer that keeps up has been sent a change well within this.
const LEAST_LAG_S: f64 = 1.0;

impl Fate {
    pub(crate) fn new(cause: Cause, reason: impl Into<String>) -> Fate {
        let reason = reason.into();
        Fate { cause, reason }
    }

    fn of_path(&self, from: IpAddr) -> Fate {
        Fate::new(self.cause, format!("the path from {from}: {}", self.reason))
    }
}

/// A peer, and the rules by which it is sent routes.
struct Recipient {
    peer: Peer,
    rules: Outbound,
    /// The version of the configuration, if some prefixes may still follow an earlier one.
    changing_to: Option<u64>,
}

impl Api {
    /// Whether the peer is sent the prefix, and the fate of each accepted path.
    pub(crate) async fn fates(
        &self,
        view: &View,
        (address, group): (IpAddr, &Arc<Group>),
        paths: &Paths,
    ) -> Result<(Fate, Vec<Fate>), Failure> {
        let (map, key, config) = (&view.map, &paths.key, &self.running(&view.map)?.config);
        self.await_table(view).await?;
        let is_settled = self.has_reached(map.policy_version).await;
        let piece = (self.decisions(tables::window(Keys::One(key.clone()), 1))).await?;
        // The peer is asked last, so that its lag covers that decision.
        let owner = peers::owner(map, address)?;
        let info: Option<PeerInfo> = self.try_to_ask(owner, Question::Peer(address)).await;
        let recipient = Recipient {
            rules: match info.as_ref().and_then(|it| it.dialect) {
                Some(dialect) => Outbound::new(config, group, &dialect)
                    .under(info.as_ref().and_then(|it| it.filter.clone())),
                None => Outbound::usual(config, group),
            },
            peer: peers::describe(self, map, config, address, info)?,
            changing_to: (!is_settled).then_some(map.settings_version),
        };

        let (excerpt, mut chosen) = (&piece.excerpts[0], Vec::new());
        for decided in excerpt.rows.iter().map(|row| excerpt.decided(row)) {
            for (path, nlri) in decided.ranking(recipient.rules.takes(key.family())) {
                let judge = || match recipient.rules.is_own(address, key, &path) {
                    true => Fate::new(Cause::OwnRoute, "a peer is not sent its own path"),
                    false => recipient.fate(key, recipient.rules.judge(key, &nlri, &path)),
                };
                let fate = show_guarded((key, path.source, path.attrs), judge);
                let route = RawRoute {
                    key: key.clone(),
                    labels: nlri.labels(key),
                    from: path.source,
                    attrs: path.attrs.to_vec(),
                };
                chosen.push((
                    route,
                    fate.unwrap_or_else(|bug| Fate::new(Cause::Unknown, bug)),
                ));
                tokio::task::yield_now().await;
            }
        }
        let verdict = recipient.verdict(paths, &chosen);
        let fate = |ranked: &RankedPath| {
            let RawRoute {
                from,
                attrs,
                labels,
                ..
            } = &ranked.route;
            let is_it = |(it, _): &(RawRoute, _)| {
                (&it.from, &it.attrs, &it.labels) == (from, attrs, labels)
            };
            match (chosen.iter().position(is_it), ranked.lost_at) {
                (Some(at), _) => chosen.remove(at).1,
                (None, Some(step)) => Fate::new(Cause::Lost, step.to_string()),
                (None, None) => Fate::new(Cause::NotYetSent, "it has only just become the best"),
            }
        };
        Ok((verdict, paths.accepted.iter().map(fate).collect()))
    }
}

impl Recipient {
    /// That of a path which was chosen for it, and of which export has made this.
    fn fate(&self, key: &Key, exported: Result<Vec<u8>, Withheld>) -> Fate {
        let attrs = match exported {
            Err(withheld) => {
                return Fate::new(
                    cause_of(withheld),
                    self.rules.describe(key.family(), withheld),
                );
            }
            Ok(attrs) => attrs,
        };
        let session = match self.session() {
            Ok(session) => session,
            Err(fate) => return fate,
        };
        let mut fate = match self.changing_to {
            Some(version) => changing(version),
            None => delivery(session),
        };
        fate.reason += &would_loop(session, &attrs).unwrap_or_default();
        fate
    }

    fn session(&self) -> Result<&SessionInfo, Fate> {
        let Peer {
            state,
            session,
            owner,
            ..
        } = &self.peer;
        match (state.as_str(), session) {
            ("established", Some(session)) => Ok(session),
            ("unknown", _) => Err(Fate::new(
                Cause::Unknown,
                format!("its session is moving, or {owner} does not answer; ask again"),
            )),
            _ => Err(Fate::new(
                Cause::NoSession,
                format!("it has no established session (state: {state})"),
            )),
        }
    }

    /// The answer for the prefix: a path that is sent, or else the one that has come furthest.
    fn verdict(&self, paths: &Paths, chosen: &[(RawRoute, Fate)]) -> Fate {
        let family = paths.key.family();
        let session = match self.session() {
            Ok(session) => session,
            Err(fate) => return fate,
        };
        if !self.rules.carries(family) {
            return Fate::new(Cause::Family, self.rules.describe(family, Withheld::Family));
        }
        if let Some(version) = self.changing_to {
            return changing(version);
        }
        if self.rules.own_default(&paths.key).is_some() {
            if self
                .rules
                .own_default_for(self.peer.address, &paths.key)
                .is_none()
            {
                return Fate::new(
                    Cause::OwnRoute,
                    "the peer is the next hop of `default_originate`",
                );
            }
            let Fate { cause, reason } = delivery(session);
            let setting = match paths.key.family() {
                bgp::Family::RtConstrain => "rt_constrain.send",
                _ => "default_originate",
            };
            return Fate::new(cause, format!("our own route (`{setting}`): {reason}"));
        }
        let is_sent =
            |it: &&(RawRoute, Fate)| matches!(it.1.cause, Cause::Sent | Cause::NotYetSent);
        if let Some((route, fate)) = chosen.iter().find(is_sent) {
            return fate.of_path(route.from);
        }
        let mut verdict = match chosen.first() {
            Some((route, fate)) => fate.of_path(route.from),
            None => why_none_is_chosen(paths),
        };
        if !chosen.is_empty() && paths.accepted.len() > chosen.len() {
            verdict.reason += "; paths that have lost to it are not tried in its place";
        }
        if session.lag_s >= LEAST_LAG_S {
            let lag_s = session.lag_s;
            verdict.reason +=
                &format!("; the peer is {lag_s:.1} s behind, and may hold an older route");
        }
        verdict
    }
}

fn why_none_is_chosen(paths: &Paths) -> Fate {
    let open = (paths.others.iter()).find(|(_, it)| it.cause != Cause::RefusedOnImport);
    if let Some(best) = paths.accepted.first() {
        Fate::new(Cause::NotYetSent, "it has only just become the best").of_path(best.route.from)
    } else if let Some((route, fate)) = open {
        fate.of_path(route.from)
    } else if let Some((route, fate)) = paths.others.first() {
        fate.of_path(route.from)
    } else if paths.silent_nodes.is_empty() {
        Fate::new(Cause::NeverReceived, "no peer announces it")
    } else {
        let reason = "no path was found, but some sessions are not accounted for; ask again";
        Fate::new(Cause::Unknown, reason)
    }
}

fn changing(version: u64) -> Fate {
    let reason =
        format!("version {version} of the configuration has not reached every prefix; ask again");
    Fate::new(Cause::Unknown, reason)
}

/// How far a path has come that export lets through.
fn delivery(session: &SessionInfo) -> Fate {
    let SessionInfo {
        lag_s,
        backlog_bytes,
        ..
    } = *session;
    match lag_s >= LEAST_LAG_S || backlog_bytes > 0 {
        false => Fate::new(Cause::Sent, "it is in the peer's Adj-RIB-Out"),
        true => Fate::new(
            Cause::NotYetSent,
            format!(
                "it is in the peer's Adj-RIB-Out, but the peer is {lag_s:.1} s behind, and \
                 {backlog_bytes} bytes wait for it to read"
            ),
        ),
    }
}

/// Says so if the peer is bound to discard a route that it is sent (RFC 4271 section 9.1.2, RFC 4456 section 8).
fn would_loop(session: &SessionInfo, attrs: &[u8]) -> Option<String> {
    let attrs = Attributes::parse(attrs).ok()?;
    if attrs.originator_id.is_some() && attrs.originator_id == session.router_id {
        return Some(
            "; its ORIGINATOR_ID is the peer's router id, so the peer discards it".to_owned(),
        );
    }
    let asn = attrs.as_path.asns().find(|&it| Some(it) == session.asn)?;
    Some(format!(
        "; its AS path has the peer's AS {asn}, so the peer may discard it as a loop"
    ))
}

fn cause_of(withheld: Withheld) -> Cause {
    match withheld {
        Withheld::Family => Cause::Family,
        Withheld::NonClients => Cause::NonClient,
        Withheld::NotAskedFor => Cause::NotAskedFor,
        Withheld::Community(_) => Cause::Community,
        Withheld::NextHop => Cause::NextHop,
        Withheld::TooLong | Withheld::Labels => Cause::TooLong,
        Withheld::Policy(_)
        | Withheld::Software(_)
        | Withheld::Leak
        | Withheld::Clients
        | Withheld::OwnDefault
        | Withheld::DefaultTarget
        | Withheld::Other => Cause::RefusedOnExport,
    }
}
