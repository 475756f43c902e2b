//! A peer's lag is the age of a decision, which each node knows from having seen it made.
//!
//! A node that was away has not, and may be given the session all the same. So it asks on its return.

use cluster::{LogIndex, NodeId};
use tokio::time::sleep;

use crate::api::Api;
use crate::api::questions::Question;
use crate::clock::POLL_INTERVAL;

pub(crate) async fn learn_on_return(api: Api) {
    let mut learned_in = None;
    loop {
        sleep(POLL_INTERVAL).await;
        let Some(map) = api.glance().await.map(|it| it.map) else {
            continue;
        };
        // Also as soon as it has joined, which is well before it owns a session.
        let now = (map.generation, map.tenure(NodeId::of(&api.handle.name)));
        if learned_in == Some(now) {
            continue;
        }
        let question = Question::DecisionAges(map.generation);
        let poll = api.ask_all::<Vec<(LogIndex, _)>>(&map, question).await;
        let has_others = poll.silent.is_empty() || poll.answers.len() > 1;
        let ages = Vec::from_iter(poll.answers.into_iter().flat_map(|(_, it)| it));
        let learn = move |worker: &mut node::Worker, at| worker.learn_ages(now.0, &ages, at);
        let learned = api.handle.on_workers(learn).await;
        if has_others && learned.is_ok_and(|it| !it.contains(&false)) {
            learned_in = Some(now);
        }
    }
}
