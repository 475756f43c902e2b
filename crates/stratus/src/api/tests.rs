//! Commands against whole nodes, while those fail.

mod addresses;
mod answers;
mod auditing;
mod authors;
mod current;
mod disks;
mod drains;
mod identity;
mod listings;
mod loss_guard;
mod orders;
mod peer_edits;
mod room;
mod route_history;
mod showing;
mod stories;
mod tokens;
mod upgrade;
mod waiting;

use axum::body::{Body, to_bytes};
use axum::extract::{Path, Query, Request, State};
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use serde_json::{from_value, json};

use super::bench::{Bench, file, id};
use super::model::{Force, Outcome};
use super::questions::Question;
use super::*;

pub(super) async fn apply(api: State<Api>, text: &str, within: Option<u64>) -> Reply<Outcome> {
    let asked = json!({"source": {"text": text}, "force": true, "allow_loss_percent": 100, "confirm_within_s": within});
    configuration::propose(api, Json(from_value(asked).unwrap())).await
}

/// Goes through the router, and is audited.
async fn request(api: State<Api>, method: &str, path: &str, body: String) -> (StatusCode, String) {
    let request = (Request::builder().method(&*method.to_uppercase()).uri(path))
        .header("content-type", "application/json")
        .extension(audit::Caller::Local(None))
        .body(Body::from(body));
    let record = axum::middleware::from_fn_with_state(api.0.clone(), audit::record);
    let router = operations::router().route_layer(record).with_state(api.0);
    let response = TowerToHyperService::new(router).call(request.unwrap());
    let (head, body) = response.await.unwrap().into_parts();
    let body = to_bytes(body, usize::MAX).await.unwrap();
    (head.status, String::from_utf8_lossy(&body).into_owned())
}

/// A request whose answer is an [`Outcome`].
async fn change(api: State<Api>, line: &str, body: serde_json::Value) -> Reply<Outcome> {
    let (method, path) = line.split_once(' ').unwrap();
    match request(api, method, path, body.to_string()).await {
        (StatusCode::OK, body) => Ok(Json(serde_json::from_str(&body).unwrap())),
        (status, body) => Err(Failure(status, body)),
    }
}

async fn confirm(api: State<Api>, version: u64) -> Reply<Outcome> {
    configuration::confirm(
        api,
        Query(from_value(json!({"if_version": version})).unwrap()),
    )
    .await
}

async fn drain(api: State<Api>, n: usize) -> Reply<model::Cluster> {
    nodes::drain(api, Path(format!("n{n}")), Query(Force { force: false })).await
}

fn error<T>(answer: Reply<T>) -> String {
    answer.err().expect("a failure").1
}

#[tokio::test(start_paused = true)]
async fn an_apply_that_changes_nothing_succeeds_only_if_its_file_will_last() {
    let mut bench = Bench::running(1).await;
    let status = async |bench: &mut Bench, text: &str, within| {
        let answer = bench.serve(apply(bench.api(0), text, within)).await;
        answer.map_or_else(|failure| failure.0, |_| StatusCode::OK)
    };
    assert_eq!(status(&mut bench, &file(1), None).await, StatusCode::OK);
    bench.machines[0].is_disk_full = true;
    let unsaved = status(&mut bench, &file(1), None).await;
    assert_eq!(unsaved, StatusCode::INSUFFICIENT_STORAGE);
    bench.machines[0].is_disk_full = false;
    let on_trial = file(1) + "[policy.p]\n";
    let first = status(&mut bench, &on_trial, Some(60)).await;
    let second = status(&mut bench, &on_trial, None).await;
    assert_eq!((first, second), (StatusCode::OK, StatusCode::CONFLICT));
}

#[tokio::test(start_paused = true)]
async fn a_version_whose_number_was_used_again_has_not_been_seen() {
    let mut bench = Bench::running(1).await;
    let propose = async |bench: &mut Bench, asked| {
        let answer = configuration::propose(bench.api(0), Json(from_value(asked).unwrap()));
        bench.serve(answer).await
    };
    let forced = |more: &str| json!({"source": {"text": file(1) + more}, "force": true});
    let after = |seen: &Outcome| {
        let source = json!({"text": file(1) + "[policy.mine]\n"});
        json!({"source": source, "if_version": seen.version, "if_time_s": seen.time_s})
    };
    let made = propose(&mut bench, forced("[policy.p]\n")).await.unwrap();
    bench.machines[0].is_disk_full = true;
    let rollback = json!({"source": {"version": null}, "if_version": made.version});
    let undone = propose(&mut bench, rollback).await.unwrap();
    bench.start(0);
    bench.machines[0].is_disk_full = false;
    bench.settle().await;
    // The time of day is not paused.
    std::thread::sleep(std::time::Duration::from_secs(1));
    let other = propose(&mut bench, forced("[policy.q]\n")).await.unwrap();
    assert_eq!(other.version, undone.version);
    let back = |seen: &Outcome| json!({"source": {"version": 1}, "if_revision": seen.revision});
    assert!(error(propose(&mut bench, back(&undone)).await).contains("could undo"));
    assert!(error(propose(&mut bench, after(&undone)).await).contains("could undo"));
    let mine = propose(&mut bench, after(&other)).await.unwrap();
    assert!(mine.applied && propose(&mut bench, back(&mine)).await.unwrap().applied);
}

/// Bug 801.
#[tokio::test(start_paused = true)]
async fn a_file_with_the_settings_in_force_lacks_no_version() {
    let mut bench = Bench::running(1).await;
    let text = file(1) + "[policy.p]\ndefault = 'accept'\n";
    _ = bench.serve(apply(bench.api(0), &text, None)).await.unwrap();
    for (text, lacks) in [(text + "# another layout", 0), (file(1), 1)] {
        let asked = json!({"source": {"text": text}, "dry_run": true});
        let answer = configuration::propose(bench.api(0), Json(from_value(asked).unwrap()));
        assert_eq!(bench.serve(answer).await.unwrap().overwrites.len(), lacks);
    }
}

#[tokio::test(start_paused = true)]
async fn no_rollback_or_confirmation_acts_on_a_change_that_its_author_has_not_seen() {
    let mut bench = Bench::running(1).await;
    let back = async |bench: &mut Bench, to: Option<u64>, seen: Option<u64>| {
        let asked = json!({"source": {"version": to}, "if_version": seen});
        let answer = configuration::propose(bench.api(0), Json(from_value(asked).unwrap()));
        bench.serve(answer).await
    };
    let add = async |bench: &mut Bench, name: &str, within| {
        let text = file(1) + &format!("[policy.{name}]\n");
        let answer = bench.serve(apply(bench.api(0), &text, within)).await;
        answer.unwrap().version
    };
    let mine = add(&mut bench, "mine", None).await;
    let theirs = add(&mut bench, "theirs", None).await;
    for (to, seen) in [None, Some(1)]
        .into_iter()
        .flat_map(|to| [(to, None), (to, Some(mine))])
    {
        assert!(error(back(&mut bench, to, seen).await).contains("could undo"));
    }
    // They undo theirs. To undo the last change would now bring it back.
    _ = back(&mut bench, None, Some(theirs)).await.unwrap();
    assert!(error(back(&mut bench, None, Some(mine)).await).contains("could undo"));
    assert!(back(&mut bench, Some(1), Some(mine)).await.unwrap().applied);
    let mine = add(&mut bench, "tried", Some(1)).await;
    bench.run(4).await;
    let theirs = add(&mut bench, "risky", Some(60)).await;
    assert!(error(bench.serve(confirm(bench.api(0), mine)).await).contains("on trial"));
    assert!(bench.serve(confirm(bench.api(0), theirs)).await.is_ok());
    assert!(back(&mut bench, None, Some(theirs)).await.unwrap().applied);
}

#[tokio::test(start_paused = true)]
async fn a_confirmation_leaves_the_way_back_also_from_a_long_configuration() {
    let mut bench = Bench::running(1).await;
    let long = |name: &str| file(1) + &format!("[policy.{name}]\n#{}", "-".repeat(2200 << 10));
    let (old, new) = (long("old"), long("new"));
    _ = bench.serve(apply(bench.api(0), &old, None)).await.unwrap();
    let tried = bench.serve(apply(bench.api(0), &new, Some(60))).await;
    let tried = tried.unwrap().version;
    _ = bench.serve(confirm(bench.api(0), tried)).await.unwrap();
    let asked = json!({"source": {"version": null}, "if_version": tried});
    let back = configuration::propose(bench.api(0), Json(from_value(asked).unwrap()));
    _ = bench.serve(back).await.unwrap();
    assert!(bench.status(0).settings.text == old);
}

#[tokio::test(start_paused = true)]
async fn a_trial_is_rolled_back_once_although_the_leader_does_not_do_it() {
    let mut bench = Bench::running(3).await;
    let leader = (0..3).find(|&n| bench.status(0).leader == Some(id(n)));
    bench.stop_tasks(leader.unwrap());
    let on_trial = file(3) + "[policy.p]\n";
    let tried = bench.serve(apply(bench.api(0), &on_trial, Some(2))).await;
    bench.run(12).await;
    let map = bench.status(0).map.unwrap();
    assert_eq!(map.settings.text, file(3));
    assert_eq!(map.settings_version, tried.unwrap().version + 1);
}

#[tokio::test(start_paused = true)]
async fn a_version_stays_seen_across_a_confirmation_a_new_leader_and_a_restart_of_all() {
    let mut bench = Bench::running(3).await;
    let on_trial = file(3) + "[policy.p]\n";
    let seen = apply(bench.api(0), &on_trial, Some(60));
    let seen = bench.serve(seen).await.unwrap();
    // The time of day is not paused.
    std::thread::sleep(std::time::Duration::from_secs(1));
    _ = bench
        .serve(confirm(bench.api(1), seen.version))
        .await
        .unwrap();
    let propose = async |bench: &mut Bench, n, seen: &Outcome, dry_run: bool| {
        let text = file(3) + &format!("[policy.p{}]\n", seen.version);
        let asked = json!({
            "source": {"text": text}, "dry_run": dry_run,
            "if_version": seen.version, "if_time_s": seen.time_s.unwrap(),
        });
        let answer = configuration::propose(bench.api(n), Json(from_value(asked).unwrap()));
        bench.serve(answer).await.unwrap()
    };
    let seen = propose(&mut bench, 2, &seen, false).await;
    let leader = bench.settle().await;
    let seen = propose(&mut bench, leader, &seen, true).await;
    bench.kill(leader);
    bench.run(5).await;
    let seen = propose(&mut bench, (leader + 1) % 3, &seen, false).await;
    (0..3).for_each(|n| bench.start(n));
    bench.settle().await;
    assert!(propose(&mut bench, leader, &seen, false).await.applied);
}

#[tokio::test(start_paused = true)]
async fn a_drained_node_that_is_down_with_the_last_copies_is_not_to_be_stopped() {
    let mut bench = Bench::running(7).await;
    bench.connect_peer().await;
    bench.announce("203.0.113.0/24");
    bench.run(2).await;
    let copies = bench.copies();
    copies.iter().for_each(|&n| bench.isolate(n));
    bench.run(5).await;
    let other = (0..7).find(|n| !copies.contains(n)).unwrap();
    let (api, map) = (bench.api(other), bench.status(other).map.unwrap());
    // One that was taken out before the others has no copy that counts.
    let slot = map.slot(map.slot_of(super::bench::PEER)).unwrap();
    assert!(!slot.reserves.is_empty());
    for n in (0..7).filter(|&n| slot.involves(id(n))) {
        assert!(error(bench.serve(drain(api.clone(), n)).await).contains("last copies"));
        let forced = nodes::drain(
            api.clone(),
            Path(format!("n{n}")),
            Query(Force { force: true }),
        );
        let cluster = bench.serve(forced).await.unwrap();
        let node = &cluster.nodes[n];
        assert_eq!(node.state, "down");
        assert!(node.why_not_to_stop().unwrap().contains("last copies"));
    }
    bench.heal();
    bench.run(20).await;
    let peer = peers::one(api.clone(), Path(super::bench::PEER));
    assert_eq!(bench.serve(peer).await.unwrap().state, "established");
    let cluster = bench.serve(nodes::cluster(api)).await.unwrap();
    let mut drained = (0..7).filter(|&n| slot.involves(id(n)));
    assert!(drained.all(|n| cluster.nodes[n].why_not_to_stop().is_none()));
}

#[tokio::test(start_paused = true)]
async fn the_removal_of_nodes_that_are_down_with_the_last_copies_ends_no_session() {
    let mut bench = Bench::running(7).await;
    bench.connect_peer().await;
    bench.announce("203.0.113.0/24");
    bench.run(2).await;
    let copies = bench.copies();
    copies.iter().for_each(|&n| bench.isolate(n));
    bench.run(5).await;
    let other = (0..7).find(|n| !copies.contains(n)).unwrap();
    let (api, map) = (bench.api(other), bench.status(other).map.unwrap());
    let slot = map.slot(map.slot_of(super::bench::PEER)).unwrap();
    let last = (0..7).filter(|&n| slot.involves(id(n)));
    let names = Vec::from_iter(last.map(|n| format!("n{n}")));
    let removal = api.remove_nodes(&names, String::new(), false);
    _ = bench.serve(removal).await.unwrap();
    bench.run(1).await;
    let listed = |bench: &Bench| bench.status(other).map.unwrap().nodes.len();
    assert_eq!(listed(&bench), 7);
    bench.heal();
    bench.run(20).await;
    assert_eq!(listed(&bench), 7 - names.len());
    let peer = peers::one(api, Path(super::bench::PEER));
    assert_eq!(bench.serve(peer).await.unwrap().state, "established");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_never_started_is_removed_although_only_half_serve() {
    let mut bench = Bench::running(3).await;
    bench.kill(2);
    bench.run(3).await;
    _ = (bench.serve(apply(bench.api(0), &file(4), None)).await).unwrap();
    let removal = configuration::edits::remove_node(
        bench.api(0),
        Path("n3".into()),
        Query(Force { force: true }),
    );
    _ = bench.serve(removal).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_stop_goes_on_if_the_operator_hangs_up() {
    let mut bench = Bench::running(3).await;
    let stop = nodes::stop::stop(bench.api(0), Query(Force { force: true }));
    let hung_up = tokio::time::timeout(Duration::from_millis(300), stop);
    assert!(bench.serve(hung_up).await.is_err());
    bench.run(2).await;
    for n in 0..3 {
        let stop = bench.api(n).handle.stop.clone();
        assert!(futures_util::FutureExt::now_or_never(stop.notified()).is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn a_stop_that_has_met_one_returning_node_waits_a_little_for_the_others() {
    let (mut bench, mut ticks) = (Bench::running(4).await, 0);
    bench.kill(3);
    bench.isolate(0);
    let stop = nodes::stop::stop(bench.api(0), Query(Force { force: true }));
    let heal_in_turn = |bench: &mut Bench| {
        ticks += 1;
        assert!(ticks < 1000, "it waits for the dead node");
        if ticks == 90 || ticks == 200 {
            bench.heal();
        }
        if ticks == 90 {
            bench.cut(0, 2);
        }
    };
    let answer = bench.serve_with(stop, heal_in_turn).await.unwrap();
    assert_eq!(answer.silent_nodes, ["n3"]);
}

/// The operator acts at each moment around the one at which the timer does.
#[tokio::test(start_paused = true)]
async fn a_late_confirmation_or_rollback_never_leaves_the_opposite_of_what_it_says() {
    let (mut bench, mut outcomes) = (Bench::running(3).await, std::collections::BTreeSet::new());
    for (step, confirms) in (0..12).flat_map(|step| [(step, false), (step, true)]) {
        let text = file(3) + &format!("[policy.tried{step}{confirms}]\n");
        let tried = (bench.serve(apply(bench.api(0), &text, Some(2))).await).unwrap();
        let api = bench.api(step % 3);
        let late = async {
            tokio::time::sleep(Duration::from_millis(1800 + 110 * step as u64)).await;
            let rollback = json!({"source": {"version": null}, "if_version": tried.version});
            match confirms {
                true => confirm(api, tried.version).await,
                false => configuration::propose(api, Json(from_value(rollback).unwrap())).await,
            }
        };
        let is_done = bench.serve(late).await.is_ok();
        bench.run(2).await;
        assert_eq!(bench.status(0).settings.text == text, confirms && is_done);
        outcomes.insert((confirms, is_done));
    }
    assert_eq!(outcomes.len(), 4);
}

#[tokio::test(start_paused = true)]
async fn restarts_and_drains_do_not_put_off_the_end_of_a_trial() {
    for nodes in [2, 4] {
        let (mut bench, text) = (
            Bench::running(nodes).await,
            file(nodes) + "[policy.tried]\n",
        );
        _ = (bench.serve(apply(bench.api(0), &text, Some(40))).await).unwrap();
        let began = Instant::now();
        for n in 0..nodes {
            let undrain = nodes::undrain(
                bench.api(n),
                Path("n0".into()),
                Query(Force { force: false }),
            );
            _ = bench.serve(undrain).await.unwrap();
            bench.start(n);
            bench.settle().await;
        }
        bench.run(39 - began.elapsed().as_secs() - 1).await;
        assert_eq!(bench.status(0).settings.text, text);
        bench.run(4).await;
        assert_eq!(bench.status(0).settings.text, file(nodes));
    }
}

#[tokio::test(start_paused = true)]
async fn a_release_that_is_confirmed_outlasts_a_cut_at_any_moment() {
    let (peer, mut outcomes) = ([10, 1, 0, 1].into(), std::collections::BTreeSet::new());
    for (cut_at, cut) in (1..9).flat_map(|tick| (0..3).map(move |n| (tick, n))) {
        let (mut bench, mut ticks) = (Bench::running(3).await, 0);
        let mut held = guard::Quarantine::default();
        held.add(&guard::Incident {
            peer,
            prefix: None,
            stage: guard::Stage::Encode,
            bug: guard::Bug::Panic(String::new()),
            cost: guard::Cost::quarantine_of(b"attributes"),
        });
        let (api, change) = (bench.api(0), ::cluster::Change::Quarantine(held));
        bench
            .serve(api.handle.submit(change))
            .await
            .unwrap()
            .unwrap();
        let cut_off = |bench: &mut Bench| {
            ticks += 1;
            if ticks == cut_at {
                bench.isolate(cut);
            }
        };
        let release = peers::quarantine::release(api, Path(peer));
        let is_done = bench.serve_with(release, cut_off).await.is_ok();
        bench.run(2).await;
        let map = bench.status((cut + 1) % 3).map.unwrap();
        assert!(!is_done || map.quarantine.case(peer).is_none());
        outcomes.insert(is_done);
    }
    assert_eq!(outcomes.len(), 2);
}
