//! What a change of configuration would do to routes, found by trying it on all that peers have sent.
//!
//! The node that is asked fetches the routes from the sessions' owners, and runs both configurations on
//! them. So no other node has to read a file that may never come into force.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use bgp::{Dialect, Families, Family};
use config::Config;
use control::resets::dropped_key;
use node::observe::{PeerInfo, SessionInfo};
use rib::SHARDS;
use rib::inspect::{Counts, Findings, Kind, Preview};
use tokio::time::Instant;

use super::parsing::aside;
use crate::api::model::{Effect, Effects, Example, PeerEffect};
use crate::api::questions::Question;
use crate::api::routes::tables::{TAKEOVER_TIME, Table, Whose, in_slices};
use crate::api::routes::walk::Walk;
use crate::api::{Api, Failure, peers};

/// A change is refused if the table or some peer would lose more of its prefixes, unless that is allowed.
pub(crate) const MOST_LOSS_PERCENT: u8 = 10;
/// So few are no large loss, unless they are all.
const SMALL_LOSS: u64 = 10;
/// After this, a dry run shows the shards that have been tried. They are drawn by a hash of the prefix.
pub(super) const SAMPLE_TIME: Duration = Duration::from_secs(15);
/// A change is tried on the whole table, or else refused. It holds up nothing urgent beyond [`SAMPLE_TIME`].
pub(crate) const LONGEST_PREVIEW: Duration = Duration::from_secs(300);
/// So many of each kind are shown.
const EXAMPLES: usize = 9;

/// How much of the table a preview must cover.
pub(crate) enum Extent {
    /// No other route can change.
    Route(bgp::Key),
    Sample,
    Whole,
}

impl Extent {
    /// How long a preview may run that has tried so many shards. One that is too slow to finish so ends early.
    fn time(&self, tried_shards: usize) -> Duration {
        match self {
            Extent::Route(_) | Extent::Sample => SAMPLE_TIME,
            Extent::Whole => {
                SAMPLE_TIME + (LONGEST_PREVIEW - SAMPLE_TIME) * tried_shards as u32 / SHARDS as u32
            }
        }
    }
}

impl Api {
    /// None if the two configurations alone show that no route can change.
    pub(crate) async fn preview(
        &self,
        [old, new]: [&Arc<Config>; 2],
        most_loss_percent: u8,
        extent: Extent,
    ) -> Result<Option<Effects>, Failure> {
        let both = (old.clone(), new.clone());
        let is_needed =
            move || Preview::is_needed(&both.0, &both.1) || Config::may_end_any(&both.0, &both.1);
        if !aside(is_needed).await? {
            return Ok(None);
        }
        let (mut sessions, mut leaving) = (Vec::<(IpAddr, [Dialect; 2])>::new(), BTreeSet::new());
        let (all, mut filters) = (self.all_peers(TAKEOVER_TIME).await?, BTreeMap::new());
        let map = self.view_again().await?.map;
        let (mut has_routes, mut returning) = (false, Vec::new());
        for peer in all {
            let Some(session) = &peer.session else {
                continue;
            };
            has_routes |= session.routes > 0;
            let after = match fate([old, new], &peer, session) {
                Fate::Stays => peer.dialect,
                Fate::Returns(dialect) => {
                    returning.push(peer.address);
                    Some(dialect)
                }
                Fate::Leaves => {
                    leaving.insert(peer.address);
                    // Unless it is removed or disabled, it is meant to have the routes that it loses.
                    let families = Families::NONE;
                    new.peer(peer.address)
                        .and(peer.dialect)
                        .map(|it| Dialect { families, ..it })
                }
            };
            sessions.extend((peer.dialect.zip(after)).map(|it| (peer.address, it.into())));
            if session.constrained {
                let (owner, question) = (
                    peers::owner(&map, peer.address)?,
                    Question::Peer(peer.address),
                );
                let info: PeerInfo = self.ask(&map, owner, question).await?;
                filters.extend(info.filter.map(|it| (peer.address, it)));
            }
        }
        let (both, quarantine) = ([old.clone(), new.clone()], map.quarantine.clone());
        let roas_and_costs = self.outside_roas_and_costs().await?;
        let missing = Preview::missing_input([old, new], &roas_and_costs).map(str::to_owned);
        let missing = missing.or_else(|| sessions.iter().find_map(missing_memberships));
        let missing = missing.or_else(|| {
            full_range(
                new,
                sessions
                    .iter()
                    .map(|it| it.0)
                    .filter(|it| !leaving.contains(it)),
                &returning,
            )
        });
        if let Some(why) = missing.filter(|_| has_routes) {
            return Err(Failure::conflict(why));
        }
        let begin = move || {
            Preview::new(
                both.each_ref(),
                (&quarantine, &roas_and_costs),
                &sessions,
                filters,
                leaving,
            )
        };
        let (mut preview, mut tried) = (aside(begin).await?, 0);
        let (began, mut gives_way) = (Instant::now(), false);
        let walk = match &extent {
            Extent::Route(key) => Walk::of_one(key.clone()),
            Extent::Sample | Extent::Whole => Walk::new(),
        };
        let mut pieces = self.pieces_of(walk, Table::Received(Whose::All), &map);
        while let Some((mut piece, shards)) = pieces.recv().await.transpose()? {
            (piece.excerpts).extend(piece.keys.map(|keys| preview.own_routes(&keys)));
            let batch = preview.batch(piece.excerpts, piece.last.as_ref());
            let (deadline, mut is_over) = (began + extent.time(tried), false);
            (preview, _) = in_slices((preview, batch), |(preview, batch), pause| {
                gives_way =
                    began.elapsed() >= SAMPLE_TIME && self.reading.lanes.has_urgent_waiter();
                is_over = gives_way || Instant::now() >= deadline;
                is_over || preview.step(batch, pause)
            })
            .await?;
            if is_over {
                break;
            }
            tried = shards;
        }
        if gives_way && matches!(extent, Extent::Whole) {
            return Err(Failure::conflict(
                "another command could wait no longer for the preview; try again",
            ));
        }
        if tried == 0 {
            return Err(Failure::unavailable(
                "the policies are too slow for any part of the table to be tried in time",
            ));
        }
        if tried < SHARDS && matches!(extent, Extent::Whole) {
            return Err(Failure::conflict(format!(
                "{}% of the table took {} s, and all of it must be tried within {} s",
                100 * tried / SHARDS,
                began.elapsed().as_secs(),
                LONGEST_PREVIEW.as_secs()
            )));
        }
        let findings = preview.finish();
        if findings.changes_topology && new.learns_igp() && new.kernel_table().is_none() {
            return Err(Failure::conflict(
                "BGP-LS routes would change, and the IGP costs that follow are known only once they have",
            ));
        }
        let mut effects = effects(&findings, tried, old);
        effects.too_much_loss = too_much_loss(&effects, most_loss_percent);
        Ok(Some(effects))
    }

    /// Fails unless `new` is known to lose no more than so much.
    pub(crate) async fn require_little_loss(
        &self,
        configs: [&Arc<Config>; 2],
        most_percent: u8,
    ) -> Result<Option<Effects>, Failure> {
        let effects = self.preview(configs, most_percent, Extent::Whole).await.map_err(|Failure(status, why)| {
            let error = format!(
                "nothing was changed, as the change could not be tried on the routes: {why}. To go \
                 ahead without that, add --allow-loss"
            );
            Failure(status, error)
        })?;
        let Some(Effects {
            too_much_loss: Some(loss),
            examples,
            ..
        }) = &effects
        else {
            return Ok(effects);
        };
        let example = examples.iter().find(|it| it.kind == "lost");
        let example = example.map(|it| format!(" For example {}, {}.", it.prefix, it.detail));
        Err(Failure::conflict(format!(
            "nothing was changed: {loss}.{} `stratus config diff` shows more; if this is meant, add \
             --allow-loss",
            example.unwrap_or_default()
        )))
    }
}

/// What a change does to a session.
enum Fate {
    Stays,
    /// It is reset, and the peer is taken to come back with the same OPEN and the same routes.
    Returns(Dialect),
    Leaves,
}

fn fate([old, new]: [&Config; 2], peer: &PeerInfo, session: &SessionInfo) -> Fate {
    let address = peer.address;
    let is_cut_off = old.reaches(address.into()) && !new.reaches(address.into());
    if is_cut_off || new.why_unfit(address, &session.conduct).is_some() {
        Fate::Leaves
    } else if !Config::changes_terms(old, new, address) && dropped_key(old, new, peer).is_none() {
        Fate::Stays
    } else {
        // A peer that is away has no OPEN, and the reset ends its stale routes.
        node::dialect_on_return(new, address, &peer.open).map_or(Fate::Leaves, Fate::Returns)
    }
}

fn missing_memberships((peer, dialects): &(IpAddr, [Dialect; 2])) -> Option<String> {
    let [had, has] = dialects.map(|it| it.families.contains(Family::RtConstrain));
    (has && !had).then(|| {
        format!("{peer} would agree to RT-constrain, and has yet to say which targets it wants")
    })
}

/// Which of the `returning` peers find room in a full range depends on who is first.
fn full_range(
    new: &Config,
    all: impl Iterator<Item = IpAddr>,
    returning: &[IpAddr],
) -> Option<String> {
    let mut counts = BTreeMap::<_, u32>::new();
    for peer in all.filter_map(|it| new.peer(it)) {
        *counts.entry(peer.range).or_default() += 1;
    }
    returning
        .iter()
        .filter_map(|&it| new.peer(it))
        .find_map(|peer| {
            let count = counts
                .get(&peer.range)
                .filter(|&&it| it > peer.max_sessions)?;
            Some(format!(
                "peers of {} are reset, and its `max_sessions` has no room for all {count}",
                peer.range
            ))
        })
}

fn effects(findings: &Findings, tried_shards: usize, old: &Config) -> Effects {
    let of_peer = |(address, counts): (IpAddr, Counts)| PeerEffect {
        address,
        group: (old.peer(address)).map_or(String::new(), |it| it.group.name.clone()),
        effect: effect(counts),
    };
    let is_affected = |it: &PeerEffect| it.effect.gained + it.effect.lost + it.effect.changed > 0;
    let of_kind = |(kind, name): (Kind, &str)| {
        // A prefix that the table loses is lost by every peer, for the same reason.
        let mut seen = BTreeSet::new();
        let all = findings
            .examples()
            .filter(|it| it.kind == kind && seen.insert(&it.key));
        Vec::from_iter(all.take(EXAMPLES).map(|it| Example {
            kind: name.to_owned(),
            prefix: it.key.to_string(),
            peer: it.peer,
            detail: it.detail.clone(),
        }))
    };
    let kinds = [
        (Kind::Lost, "lost"),
        (Kind::Changed, "changed"),
        (Kind::Gained, "gained"),
    ];
    Effects {
        tried_percent: (100 * tried_shards / SHARDS).max(1),
        table: effect(findings.table()),
        peers: findings.peers().map(of_peer).filter(is_affected).collect(),
        examples: kinds.into_iter().flat_map(of_kind).collect(),
        too_much_loss: None,
    }
}

fn effect(counts: Counts) -> Effect {
    Effect {
        before: counts.before as u64,
        gained: counts.gained as u64,
        lost: counts.lost as u64,
        lost_to_own: counts.lost_to_own as u64,
        changed: counts.changed as u64,
    }
}

fn too_much_loss(effects: &Effects, most_percent: u8) -> Option<String> {
    let is_over = |it: &Effect| {
        let lost = it.lost - it.lost_to_own;
        (lost > SMALL_LOSS || lost == it.before) && 100 * lost > u64::from(most_percent) * it.before
    };
    let over = effects.peers.iter().filter(|it| is_over(&it.effect));
    let (who, Effect { lost, before, .. }) = match over.max_by_key(|it| it.effect.lost) {
        _ if is_over(&effects.table) => ("the table".to_owned(), effects.table),
        Some(peer) => (peer.address.to_string(), peer.effect),
        None => return None,
    };
    let of_what = match effects.tried_percent {
        100 => format!("its {before} prefixes"),
        _ => format!("the {before} of its prefixes that were tried"),
    };
    Some(format!(
        "{who} would lose {lost} of {of_what}, which is over {most_percent}%"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bug_1275_a_reset_in_a_full_range_cannot_be_previewed() {
        let config = Config::parse(
            "router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }
            group.g.role = 'client'
            peer = [{ address = '10.0.0.0/24', group = 'g', max_sessions = 2 }]",
        )
        .unwrap();
        let peers = [1, 2, 3].map(|it| IpAddr::from([10, 0, 0, it]));
        let is_full = |all, reset| {
            full_range(&config, peers.into_iter().take(all), &peers[..reset]).is_some()
        };
        assert_eq!(
            [is_full(3, 1), is_full(3, 0), is_full(2, 2)],
            [true, false, false]
        );
    }

    #[test]
    fn a_change_is_tried_to_the_end_or_given_up_early() {
        let gives_up_at = |whole_s: u64| {
            let each = Duration::from_secs(whole_s) / SHARDS as u32;
            let is_late = |&tried: &usize| each * (tried as u32 + 1) > Extent::Whole.time(tried);
            (0..SHARDS)
                .find(is_late)
                .map(|it| Extent::Whole.time(it).as_secs())
        };
        assert_eq!([20, 290].map(gives_up_at), [None; 2]);
        assert!(gives_up_at(600).is_some_and(|it| it < 30));
    }

    #[test]
    fn too_much_loss_is_that_of_the_table_or_of_any_one_peer() {
        let losing = |lost: u64| Effect {
            before: 1000,
            gained: 500,
            lost: lost + 50,
            lost_to_own: 50,
            changed: 0,
        };
        let verdict = |table, of_peer, most| {
            let peer = PeerEffect {
                address: [192, 0, 2, 1].into(),
                group: String::new(),
                effect: losing(of_peer),
            };
            let effects = Effects {
                tried_percent: 100,
                table: losing(table),
                peers: vec![peer],
                examples: Vec::new(),
                too_much_loss: None,
            };
            too_much_loss(&effects, most).unwrap_or_default()
        };
        assert_eq!(verdict(100, 100, 10), "");
        assert_eq!(verdict(900, 900, 90), "");
        assert_eq!(verdict(10, 10, 0), "");
        assert_ne!(verdict(0, 11, 0), "");
        assert!(verdict(101, 101, 10).starts_with("the table"));
        assert!(verdict(0, 101, 10).starts_with("192.0.2.1 would lose 151 of"));
    }
}
