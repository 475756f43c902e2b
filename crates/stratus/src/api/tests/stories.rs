//! Random commands, two at a time, with a fault half-way and a loss of power as they return. What a
//! command confirmed must last, and what it refused must never take effect.

use ::cluster::NodeState;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::super::model::ShutdownMessage;
use super::*;

const TRIAL_S: u64 = 15;

#[derive(Clone, Copy, Debug)]
enum Command {
    Apply(u8),
    Try {
        mark: u8,
        confirms: bool,
    },
    ApplyAndRollBack(u8),
    Disable(u8),
    Drain(usize, bool),
    Member(usize, bool),
    /// Adds or removes two peers, which go together.
    Peers(u8, bool),
}

/// Something that is so or not, and that only one command of a step alters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fact {
    Marked(u8),
    Drained(usize),
    Configured(usize),
    HasPeers(u8),
}

impl Fact {
    fn holds(self, map: &Map) -> bool {
        match self {
            Fact::Marked(mark) => map.settings.text.contains(&format!("mark{mark}x")),
            Fact::Drained(n) => map.state(id(n)) == NodeState::Drained,
            Fact::HasPeers(writer) => {
                let [first, second] = peers_of(writer).map(|it| map.settings.text.contains(&it));
                assert_eq!(first, second, "half an edit");
                first
            }
            Fact::Configured(n) => map.settings.node_ids().any(|it| it == id(n)),
        }
    }
}

fn peers_of(writer: u8) -> [String; 2] {
    [format!("10.2.{writer}.1"), format!("10.3.{writer}.0/24")]
}

/// Whether the command took effect, if its answer says.
fn verdict<T>(answer: &Reply<T>) -> Option<bool> {
    match answer {
        Ok(_) => Some(true),
        Err(Failure(_, error)) if error.contains("nothing was changed") => Some(false),
        Err(Failure(status, _)) => status.is_client_error().then_some(false),
    }
}

async fn propose(api: &State<Api>, asked: serde_json::Value) -> Reply<Outcome> {
    configuration::propose(api.clone(), Json(from_value(asked).unwrap())).await
}

async fn mark(api: &State<Api>, mark: u8, within: Option<u64>) -> Reply<Outcome> {
    let map = api.view().await?.map;
    let text = format!("{}\n[policy.mark{mark}x]\n", map.settings.text);
    let version = map.settings_version;
    let asked =
        json!({"source": {"text": text}, "if_version": version, "confirm_within_s": within});
    propose(api, asked).await
}

impl Command {
    fn fact(self) -> Fact {
        match self {
            Command::Apply(mark)
            | Command::Try { mark, .. }
            | Command::ApplyAndRollBack(mark)
            | Command::Disable(mark) => Fact::Marked(mark),
            Command::Drain(n, _) => Fact::Drained(n),
            Command::Member(n, _) => Fact::Configured(n),
            Command::Peers(writer, _) => Fact::HasPeers(writer),
        }
    }

    /// Returns what its fact must be in the end, if the answers say.
    async fn run(self, api: State<Api>, was: bool) -> Option<bool> {
        let (name, force) = (|n| Path(format!("n{n}")), Query(Force { force: false }));
        let verdict = match self {
            Command::Apply(it) => verdict(&mark(&api, it, None).await),
            Command::Try { mark: it, confirms } => match mark(&api, it, Some(TRIAL_S)).await {
                Ok(tried) if confirms => verdict(&confirm(api, tried.version).await),
                _ => Some(false),
            },
            Command::ApplyAndRollBack(it) => {
                let version = mark(&api, it, None).await.ok()?.version;
                let asked = json!({"source": {"version": null}, "if_version": version});
                let undone = propose(&api, asked).await;
                let is_unsaved = undone.as_ref().is_ok_and(|it| it.unsaved);
                return verdict(&undone).filter(|_| !is_unsaved).map(|it| !it);
            }
            Command::Disable(it) => {
                let message = Query(ShutdownMessage {
                    message: format!("mark{it}x"),
                });
                verdict(
                    &configuration::edits::disable(api, Path([10, 1, 0, it].into()), message).await,
                )
            }
            Command::Drain(n, true) => verdict(&drain(api, n).await),
            Command::Drain(n, false) => verdict(&nodes::undrain(api, name(n), force).await),
            Command::Member(n, true) => {
                let node = json!({"name": name(n).0, "address": format!("10.0.0.{n}:7179")});
                verdict(
                    &configuration::edits::add_node(
                        api,
                        Query(Force { force: false }),
                        Json(from_value(node).unwrap()),
                    )
                    .await,
                )
            }
            Command::Peers(writer, true) => {
                let entry = |it| json!({"address": it, "group": "g", "password": "secret"});
                verdict(&change(api, "put /v1/peers", json!(peers_of(writer).map(entry))).await)
            }
            Command::Peers(writer, false) => {
                verdict(&change(api, "delete /v1/peers", json!(peers_of(writer))).await)
            }
            Command::Member(n, false) => {
                verdict(&configuration::edits::remove_node(api, name(n), force).await)
            }
        };
        verdict.map(|is_done| is_done != was)
    }
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill(usize),
    Restart(usize),
    Isolate(usize),
    Cut(usize, usize),
    FillDisks(u8),
    LosePower,
}

impl Fault {
    fn strike(self, bench: &mut Bench) {
        let nodes = 0..bench.machines.len();
        match self {
            Fault::Kill(n) => bench.kill(n),
            Fault::Restart(n) => bench.start(n),
            Fault::Isolate(n) => bench.isolate(n),
            Fault::Cut(a, b) => bench.cut(a, b),
            Fault::FillDisks(set) => {
                nodes.for_each(|n| bench.machines[n].is_disk_full = set >> n & 1 == 1)
            }
            Fault::LosePower => {
                nodes.clone().for_each(|n| bench.kill(n));
                nodes.for_each(|n| bench.start(n));
            }
        }
    }
}

fn draw_command(rng: &mut StdRng, map: &Map, nodes: usize, mark: u8) -> Command {
    let n = rng.random_range(0..nodes);
    match rng.random_range(0..8) {
        0 => Command::Apply(mark),
        1 | 2 => Command::Try {
            mark,
            confirms: rng.random(),
        },
        3 => Command::ApplyAndRollBack(mark),
        4 => Command::Disable(mark),
        5 | 6 => Command::Drain(n, !Fact::Drained(n).holds(map)),
        _ => Command::Member(n, !Fact::Configured(n).holds(map)),
    }
}

/// So many `writers` edit their own peers in each step too.
async fn tell(seed: u64, writers: u8) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let nodes = 1 + seed as usize % 5;
    let mut bench = Bench::running(nodes).await;
    if writers > 0 {
        let text = file(nodes)
            + "[group.g]\nrole = 'client'\n[[peer]]\naddress = '10.1.0.0/24'\ngroup = 'g'\n";
        _ = bench.serve(apply(bench.api(0), &text, None)).await.unwrap();
    }
    let mut facts = std::collections::BTreeMap::new();
    let mut old_disks = Vec::new();
    for step in 0..8 {
        let member = bench.settle().await;
        let (status, all) = (bench.status(member), Vec::from_iter(0..nodes));
        let map = status.map.unwrap();
        old_disks.push(Vec::from_iter(
            bench.machines.iter().map(|it| it.disk.clone()),
        ));
        let mut commands = Vec::from_iter((0..2).map(|it| {
            let command = draw_command(rng, &map, nodes, 2 * step + it);
            (*all.choose(rng).unwrap(), command)
        }));
        commands.dedup_by_key(|(_, command)| match command.fact() {
            Fact::Drained(n) => Fact::Configured(n),
            fact => fact,
        });
        for writer in 0..writers {
            let command = Command::Peers(writer, !Fact::HasPeers(writer).holds(&map));
            let place = rng.random_range(0..=commands.len());
            commands.insert(place, (*all.choose(rng).unwrap(), command));
        }
        let leader = (0..nodes).find(|&n| Some(id(n)) == status.leader).unwrap();
        let victim = *[leader, commands[0].0].choose(rng).unwrap();
        let faults = [
            Fault::Kill(victim),
            Fault::Restart(victim),
            Fault::Isolate(victim),
            Fault::Cut(leader, commands[0].0),
            Fault::FillDisks(rng.random()),
            Fault::LosePower,
        ];
        let (fault, mut ticks) = (
            *faults.choose(rng).unwrap(),
            rng.random_range(0..30 * (1 + i32::from(writers))),
        );
        let story = format!("seed {seed}, step {step}: {commands:?}, {fault:?} at {ticks}");
        let run = |&(n, it): &(usize, Command)| it.run(bench.api(n), it.fact().holds(&map));
        let answers = futures_util::future::join_all(Vec::from_iter(commands.iter().map(run)));
        let meddle = |bench: &mut Bench| {
            if ticks == 0 {
                fault.strike(bench);
            }
            ticks -= 1;
        };
        let answers = bench.serve_with(answers, meddle).await;
        if rng.random() {
            // One disk may be bad, if no other is.
            if nodes > 1 && !matches!(fault, Fault::FillDisks(_)) {
                let n = rng.random_range(0..nodes);
                let old = old_disks.choose(rng).unwrap()[n].clone();
                let bad = [None, Some("corrupt".into()), old];
                bench.machines[n].disk = bad.choose(rng).unwrap().clone();
            }
            Fault::LosePower.strike(&mut bench);
            // The others may be enough without the last to start.
            if nodes > 3 {
                bench.kill(rng.random_range(0..nodes));
                bench.run(7).await;
            }
        }
        Fault::FillDisks(0).strike(&mut bench);
        bench.heal();
        let dead = Vec::from_iter((0..nodes).filter(|&n| bench.alive().all(|it| it != n)));
        dead.into_iter().for_each(|n| bench.start(n));
        bench.settle().await;
        if (commands.iter()).any(|it| matches!(it.1, Command::Try { .. })) {
            bench.run(TRIAL_S + 2).await;
        }
        let member = bench.settle().await;
        let map = bench.status(member).map.unwrap();
        for ((_, command), answer) in commands.into_iter().zip(answers) {
            let fact = command.fact();
            facts.insert(fact, answer.unwrap_or(fact.holds(&map)));
            if let Fact::Configured(n) = fact {
                facts.remove(&Fact::Drained(n));
            }
        }
        for (fact, &is_so) in &facts {
            assert_eq!(fact.holds(&map), is_so, "{fact:?} in {story}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn what_a_command_confirms_lasts_and_what_it_refuses_never_happens() {
    for seed in 0..5 {
        tell(seed, 0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn also_while_several_writers_edit_peers() {
    // The first two have three nodes and four. Set the variable for a longer search.
    let count = std::env::var("STRATUS_STORIES").map_or(2, |it| it.parse().unwrap());
    for seed in 2..2 + count {
        tell(seed, 4).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_would_lack_a_gateway_is_refused() {
    let mut bench = Bench::running(3).await;
    let text = file(3).replace(
        "'eth0'",
        "'eth0'\nsteering.gateways = ['192.0.2.254', '2001:db8::fe']",
    ) + "[group.g]\nrole = 'client'\n[[peer]]\naddress = '2001:db8:1::1'\ngroup = 'g'\n";
    let text = text.replace("['192.0.2.1']", "['192.0.2.1', '2001:db8::1']");
    _ = bench.serve(apply(bench.api(0), &text, None)).await.unwrap();
    let slip = text.replace("name = 'n1'", "name = 'n1'\ngateways = ['192.0.2.254']");
    assert!(
        error(bench.serve(apply(bench.api(0), &slip, None)).await)
            .contains("n1 has no IPv6 gateway")
    );
    let node = json!({"name": "n3", "address": "10.0.0.3:7179", "gateways": ["192.0.2.254"]});
    let added = configuration::edits::add_node(
        bench.api(0),
        Query(Force { force: false }),
        Json(from_value(node).unwrap()),
    );
    assert!(error(bench.serve(added).await).contains("n3 has no IPv6 gateway"));
    assert_eq!(bench.status(0).map.unwrap().settings_version, 2);
}
