//! The admin thread carries the API's questions to other nodes, and their answers back.
//!
//! It is apart from the other two so that a long listing delays neither a heartbeat nor a route,
//! and its messages go through [`Pipes`] so that they fill no link either.
//! A message is its body, then a byte that says which of the two it is, then the question's number.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    time::Instant,
};

use bytes::Bytes;
use cluster::{Admitted, Lane, NodeId, Parcel, Pipes};
use tokio::sync::{mpsc, oneshot};

use crate::{
    links::{Established, Links, News},
    pulse,
    reactor::{Mailbox, Reactor},
    spawn,
};

/// Questions beyond these are dropped, and their askers time out.
const QUEUED_QUESTIONS: usize = 256;
const QUESTION: u8 = 0;
const ANSWER: u8 = 1;

pub(crate) enum Letter {
    Link(Established),
    Admit(Admitted),
    Ask(NodeId, Bytes, oneshot::Sender<Bytes>),
    Answer(NodeId, Bytes),
}

/// A question from another node.
pub(crate) struct Question {
    pub(crate) body: Bytes,
    from: NodeId,
    number: u64,
    admin: Mailbox<Letter>,
}

impl Question {
    pub(crate) fn answer(self, body: &[u8]) {
        let message = encode(body, ANSWER, self.number);
        self.admin.send(Letter::Answer(self.from, message));
    }
}

fn encode(body: &[u8], kind: u8, number: u64) -> Bytes {
    [body, &[kind], &number.to_be_bytes()].concat().into()
}

fn decode(message: &Bytes) -> Option<(Bytes, u8, u64)> {
    let (rest, number) = message.split_last_chunk()?;
    let (kind, body) = rest.split_last()?;
    Some((message.slice_ref(body), *kind, u64::from_be_bytes(*number)))
}

pub(crate) fn start(reactor: Reactor<Letter>) -> io::Result<mpsc::Receiver<Question>> {
    let (asked, questions) = mpsc::channel(QUEUED_QUESTIONS);
    spawn("admin", move || run(reactor, &asked))?;
    Ok(questions)
}

fn run(mut reactor: Reactor<Letter>, asked: &mpsc::Sender<Question>) -> anyhow::Result<()> {
    let (mut links, mut inbox) = (Links::new(), Vec::new());
    let (mut pipes, mut linked) = (Pipes::default(), BTreeSet::new());
    let mut waiting = BTreeMap::<(NodeId, u64), oneshot::Sender<Bytes>>::new();
    loop {
        let deadline = pulse::ADMIN.beat(links.has_work().then(Instant::now));
        reactor.wait(deadline, &mut inbox)?;
        reactor.events().for_each(|event| links.note(event));
        for letter in inbox.drain(..) {
            match letter {
                Letter::Link(link) => links.adopt(link, reactor.registry()),
                Letter::Admit(admitted) => links.admit(&admitted),
                Letter::Answer(to, message) => _ = pipes.send(to, Parcel::new([message])),
                Letter::Ask(to, body, reply) => {
                    // Random, so that an answer meant for an earlier process matches nothing.
                    let number = rand::random();
                    let question = Parcel::new([body, encode(&[], QUESTION, number)]);
                    if linked.contains(&to) && pipes.send(to, question) {
                        waiting.insert((to, number), reply);
                    }
                }
            }
        }
        let now = Instant::now();
        links.receive(|from, _, news| match news {
            News::Message(part) => {
                match pipes.receive(from, &part, now).as_ref().and_then(decode) {
                    Some((body, QUESTION, number)) => drop(asked.try_send(Question {
                        body,
                        from,
                        number,
                        admin: reactor.mailbox(),
                    })),
                    Some((body, ANSWER, number)) => {
                        if let Some(reply) = waiting.remove(&(from, number)) {
                            drop(reply.send(body));
                        }
                    }
                    _ => {}
                }
            }
            News::Down => {
                waiting.retain(|&(node, _), _| node != from);
                pipes.handle_link(from, now);
                linked.remove(&from);
            }
            News::Up => {
                pipes.handle_link(from, now);
                linked.insert(from);
            }
        });
        waiting.retain(|_, reply| !reply.is_closed());
        pipes.flush(now, |to, part| _ = links.send(to, Lane::Admin, part));
        links.flush();
    }
}
