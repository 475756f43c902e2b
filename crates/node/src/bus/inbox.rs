//! A stage's queue, which keeps a message back until the stage has the view that it was written under.

use std::collections::VecDeque;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use super::{ViewNumber, kept_room};
use crate::view::View;

pub(crate) enum Input<M> {
    Follow(Box<View>),
    Leave,
    Message(M),
}

impl<M> From<Option<&View>> for Input<M> {
    fn from(view: Option<&View>) -> Input<M> {
        view.map_or(Input::Leave, |view| Input::Follow(Box::new(view.clone())))
    }
}

pub(crate) struct Inbox<M> {
    /// That of the last input that was given out.
    pub(crate) view: ViewNumber,
    /// What was written before the stage last left is about things that it has forgotten.
    left_at: ViewNumber,
    /// Each with its bytes.
    queue: VecDeque<(ViewNumber, usize, Input<M>)>,
    early: VecDeque<(ViewNumber, usize, Input<M>)>,
}

impl<M> Default for Inbox<M> {
    fn default() -> Self {
        Inbox {
            view: ViewNumber::default(),
            left_at: ViewNumber::default(),
            queue: VecDeque::new(),
            early: VecDeque::new(),
        }
    }
}

impl<M> Inbox<M> {
    pub(crate) fn push(&mut self, written_under: ViewNumber, bytes: usize, input: Input<M>) {
        self.queue.push_back((written_under, bytes, input));
    }

    pub(crate) fn shrink(&mut self) {
        for queue in [&mut self.queue, &mut self.early] {
            queue.shrink_to(kept_room(queue.len()));
        }
    }

    pub(crate) fn has_input(&self) -> bool {
        !self.queue.is_empty()
    }

    /// The next input that is due. It no longer counts as `queued`.
    pub(crate) fn pop(&mut self, queued: &AtomicUsize) -> Option<Input<M>> {
        loop {
            let (written_under, bytes, input) = self.queue.pop_front()?;
            if let Input::Message(_) = input {
                if written_under > self.view {
                    self.early.push_back((written_under, bytes, input));
                    continue;
                }
            } else {
                self.view = written_under;
                while let Some(waiting) = self.early.pop_back() {
                    self.queue.push_front(waiting);
                }
            }
            if let Input::Leave = input {
                self.left_at = written_under;
            }
            queued.fetch_sub(bytes, Relaxed);
            if written_under >= self.left_at {
                return Some(input);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sessions::session::tests::CONFIG;

    /// Each input is a view number, and a message or else a change of view. Returns what is given out.
    fn deliver(inputs: &[(u64, char)]) -> String {
        let (mut inbox, queued) = (Inbox::default(), AtomicUsize::new(inputs.len()));
        let view = View::lone(config::Config::parse(CONFIG).unwrap());
        for &(number, name) in inputs {
            let input = match name {
                '+' => Some(&view).into(),
                '-' => Input::Leave,
                _ => Input::Message(name),
            };
            inbox.push(ViewNumber(number), 1, input);
        }
        let given = std::iter::from_fn(|| inbox.pop(&queued)).map(|input| match input {
            Input::Follow(_) => '+',
            Input::Leave => '-',
            Input::Message(name) => name,
        });
        let given = given.collect();
        assert_eq!(queued.into_inner(), inbox.early.len());
        given
    }

    #[test]
    fn a_message_waits_for_its_view_and_keeps_its_place_among_its_senders() {
        let inputs = [
            (1, 'a'),
            (2, 'b'),
            (1, '+'),
            (1, 'x'),
            (2, 'c'),
            (2, '+'),
            (2, 'd'),
            (3, 'e'),
        ];
        assert_eq!(deliver(&inputs), "+ax+bcd");
    }

    #[test]
    fn what_was_written_before_the_stage_left_is_dropped() {
        let inputs = [(1, '+'), (3, 'b'), (2, '-'), (1, 'x'), (3, '+'), (1, 'y')];
        assert_eq!(deliver(&inputs), "+-+b");
    }
}
