//! Copying the configuration, its history and the quarantine.

use cluster::{Change, ClusterMode};
use guard::{Bug, Case, Cause, Cost, Incident, Quarantine, Stage};
use handover::{Configuration, Quarantined, Reply, Result, failed, parse, refused};

use super::{Service, cluster_mode::submit};

const STAGES: [(Stage, &str); 4] = [
    (Stage::Parse, "parse"),
    (Stage::Import, "import"),
    (Stage::Choose, "choose"),
    (Stage::Encode, "encode"),
];

impl Service {
    pub(super) async fn configuration(&self) -> Result<Reply> {
        let (_, map) = self.proved().await?;
        let configuration = Some(Configuration {
            text: map.settings.text.clone(),
            history: map.settings.history.clone(),
            version: map.settings_version,
            quarantine: map.quarantine.cases().map(write_case).collect(),
        });
        Ok(Reply {
            configuration,
            ..Reply::default()
        })
    }

    pub(super) async fn configure(&self, theirs: Configuration, by: String) -> Result<Reply> {
        let (_, map) = self.proved().await?;
        if !matches!(map.cluster_mode, ClusterMode::Following(attempt, _) if attempt == self.attempt)
        {
            return Err(failed("another upgrade has begun"));
        }
        let entry =
            crate::clock::history_entry(format!("taken over by release {}", crate::VERSION));
        let settings =
            control::history::taken_over(&map.settings, map.settings_version, &theirs, entry, by);
        let settings = settings.map_err(|error| refused(format!("{error:#}")))?;
        submit(
            &self.handle,
            Change::Configure {
                slots: node::first_slots(&settings.text),
                settings,
                replaces_version: map.settings_version,
            },
        )
        .await?;
        let mut quarantine = Quarantine::default();
        theirs
            .quarantine
            .iter()
            .try_for_each(|it| read_case(it, &mut quarantine))?;
        for peer in map.quarantine.cases().map(|it| it.first.peer) {
            if quarantine.case(peer).is_none() {
                submit(&self.handle, Change::Release(peer)).await?;
            }
        }
        submit(&self.handle, Change::Quarantine(quarantine)).await?;
        let configuration = Some(Configuration {
            version: map.settings_version + 1,
            ..Configuration::default()
        });
        Ok(Reply {
            configuration,
            ..Reply::default()
        })
    }
}

fn write_case(case: &Case) -> Quarantined {
    let Incident {
        peer,
        prefix,
        stage,
        bug,
        ..
    } = &case.first;
    Quarantined {
        peer: peer.to_string(),
        sets: case.digests().collect(),
        prefix: prefix.clone(),
        stage: (STAGES.iter().find(|it| it.0 == *stage))
            .map_or("", |it| it.1)
            .to_owned(),
        bug: String::from(match bug {
            Bug::Panic(text) => text.as_str(),
            Bug::Interrupted(Cause::Hang) => "hang",
            Bug::Interrupted(Cause::Abort) => "abort",
            Bug::Interrupted(Cause::Crash) => "crash",
        }),
    }
}

fn read_case(it: &Quarantined, all: &mut Quarantine) -> Result<()> {
    let mut incident = Incident {
        peer: parse(&it.peer)?,
        prefix: it.prefix.clone(),
        stage: (STAGES.iter().find(|known| known.1 == it.stage)).map_or(Stage::Parse, |it| it.0),
        bug: match it.bug.as_str() {
            "hang" => Bug::Interrupted(Cause::Hang),
            "abort" => Bug::Interrupted(Cause::Abort),
            "crash" => Bug::Interrupted(Cause::Crash),
            text => Bug::Panic(text.to_owned()),
        },
        cost: Cost::QuarantinedPeer,
    };
    if it.sets.is_empty() {
        all.add(&incident);
    }
    for &digest in &it.sets {
        incident.cost = Cost::QuarantinedRoutes(digest);
        all.add(&incident);
    }
    Ok(())
}

#[test]
fn the_quarantine_holds_the_same_routes_and_peers_after_its_journey() {
    let (mut old, mut new) = (Quarantine::default(), Quarantine::default());
    let costs = [
        (1, Cost::QuarantinedRoutes(7)),
        (1, Cost::QuarantinedRoutes(9)),
        (2, Cost::QuarantinedPeer),
    ];
    for (host, cost) in costs {
        let (peer, bug) = (
            [10, 0, 0, host].into(),
            Bug::Panic("index out of bounds".into()),
        );
        old.add(&Incident {
            peer,
            prefix: Some("10.0.0.0/8".into()),
            stage: Stage::Encode,
            bug,
            cost,
        });
    }
    old.cases()
        .for_each(|it| read_case(&write_case(it), &mut new).unwrap());
    assert_eq!(old, new);
}
