//! Commands against real members that have no workers. Their time passes only when a test says so, or
//! while a change is awaited.

use ::cluster::{Member, Output, Setup};
use axum::extract::State;
use serde_json::json;

use super::*;
use crate::reactor::Reactor;
use crate::threads::{admin, control};

/// The API is that of the first member.
struct Bench {
    members: Vec<Member>,
    now: Instant,
    is_disk_full: bool,
    outcome: Option<Result<(), Refusal>>,
    control: Reactor<control::Letter>,
    admin: Reactor<admin::Letter>,
    /// What other nodes were asked. They refuse everything.
    questions: Vec<questions::Question>,
}

fn file(nodes: usize) -> String {
    let node = |n| {
        format!(
            "[[node]]\nname = 'n{n}'\naddress = '10.0.0.{}:7179'\n",
            n + 1
        )
    };
    "router = { asn = 65000, router_id = '192.0.2.1', addresses = ['192.0.2.1'] }\n\
     steering.interface = 'eth0'\n"
        .to_owned()
        + &String::from_iter((0..nodes).map(node))
}

fn id(n: usize) -> NodeId {
    NodeId::of(&format!("n{n}"))
}

impl Bench {
    fn new(configured: usize, running: usize) -> (Bench, Api) {
        let (now, config) = (
            Instant::now(),
            config::Config::parse(&file(configured)).unwrap(),
        );
        let setup = |n| Setup {
            name: format!("n{n}"),
            mac: [2, 0, 0, 0, 0, n as u8],
            seed: 1,
            settings: node::settings(&config),
            disk: None,
        };
        let mut bench = Bench {
            members: (0..running).map(|n| Member::new(setup(n), now)).collect(),
            now,
            is_disk_full: false,
            outcome: None,
            control: Reactor::new("control").unwrap(),
            admin: Reactor::new("admin").unwrap(),
            questions: Vec::new(),
        };
        (0..500).for_each(|_| bench.tick());
        let handle = Handle {
            name: "n0".into(),
            control: bench.control.mailbox(),
            threads: node::Threads::new(1),
            workers: Vec::new(),
            admin: bench.admin.mailbox(),
            stop: Arc::default(),
        };
        let api = Api {
            handle,
            running: Arc::default(),
            events: Arc::default(),
            listing: Arc::default(),
            changing: Arc::default(),
        };
        (bench, api)
    }

    fn tick(&mut self) {
        self.now += Duration::from_millis(10);
        for from in 0..self.members.len() {
            self.members[from].step(self.now);
            while let Some(output) = self.members[from].poll_output() {
                match output {
                    Output::Send { to, lane, bytes } => {
                        if let Some(to) = (0..self.members.len()).find(|&n| id(n) == to) {
                            self.members[to].handle_message(id(from), lane, bytes, self.now);
                        }
                    }
                    Output::Save { ticket, .. } => {
                        self.members[from].handle_saved(ticket, !self.is_disk_full, self.now)
                    }
                    Output::Done { result, .. } => self.outcome = Some(result),
                    Output::Event(_) => {}
                }
            }
        }
    }

    fn read_letters(&mut self) {
        let (mut orders, mut questions) = (Vec::new(), Vec::new());
        self.control.wait(Instant::now(), &mut orders).unwrap();
        for letter in orders {
            match letter {
                control::Letter::Call(call) => call(&mut self.members[0], self.now),
                control::Letter::Submit { change, reply, .. } => {
                    self.members[0].submit(change, self.now);
                    while self.outcome.is_none() {
                        self.tick();
                    }
                    _ = reply.send(self.outcome.take().unwrap());
                }
                _ => {}
            }
        }
        self.admin.wait(Instant::now(), &mut questions).unwrap();
        for letter in questions {
            if let admin::Letter::Ask(_, question, reply) = letter {
                self.questions
                    .push(postcard::from_bytes(&question).unwrap());
                let refusal = Some(Refusal::Unsafe("n2 is running".into()));
                _ = reply.send(postcard::to_stdvec(&refusal).unwrap().into());
            }
        }
    }

    async fn serve<T>(&mut self, command: impl Future<Output = T>) -> T {
        let serve = async {
            loop {
                self.read_letters();
                tokio::task::yield_now().await;
            }
        };
        tokio::select! {
            biased;
            answer = command => answer,
            never = serve => never,
        }
    }

    async fn apply(&mut self, api: &Api, text: &str, within: Option<u64>) -> StatusCode {
        let asked = json!({"source": {"text": text}, "force": true, "confirm_within_s": within});
        let asked = Json(serde_json::from_value(asked).unwrap());
        let answer = self
            .serve(settings::propose(State(api.clone()), asked))
            .await;
        answer.map_or_else(|failure| failure.0, |_| StatusCode::OK)
    }
}

#[tokio::test]
async fn an_apply_that_changes_nothing_succeeds_only_if_its_file_will_last() {
    let (mut bench, api) = Bench::new(1, 1);
    assert_eq!(bench.apply(&api, &file(1), None).await, StatusCode::OK);
    bench.is_disk_full = true;
    let unsaved = bench.apply(&api, &file(1), None).await;
    assert_eq!(unsaved, StatusCode::INSUFFICIENT_STORAGE);
    bench.is_disk_full = false;
    let on_trial = file(1) + "[policy.p]\n";
    assert_eq!(bench.apply(&api, &on_trial, Some(60)).await, StatusCode::OK);
    assert_eq!(
        bench.apply(&api, &on_trial, None).await,
        StatusCode::CONFLICT
    );
}

#[tokio::test]
async fn a_recovery_that_a_survivor_refuses_was_ordered_nowhere() {
    let (mut bench, api) = Bench::new(5, 2);
    let asked = json!({"without": ["n2", "n3", "n4"], "force": true});
    let asked = Json(serde_json::from_value(asked).unwrap());
    let answer = bench.serve(last_resort::recover(State(api), asked)).await;
    assert!(answer.is_err_and(|it| it.1.starts_with("n1 refuses")));
    assert!(matches!(
        bench.questions[..],
        [questions::Question::CheckAbandon(_)]
    ));
    (0..1000).for_each(|_| bench.tick());
    assert!(bench.members[0].status(bench.now).map.is_none());
}
