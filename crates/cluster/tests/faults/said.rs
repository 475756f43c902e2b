//! What the members of this thread's world have logged.

use std::cell::RefCell;
use std::fmt::{Debug, Write};
use std::sync::Once;

use tracing::span::{Attributes, Id, Record};
use tracing::subscriber::Interest;
use tracing::{Event, Metadata, Subscriber, field::Field};

thread_local!(static SAID: RefCell<Option<String>> = const { RefCell::new(None) });

/// Comes before any member runs, as a line that first finds no listener may never look for one again.
pub(crate) fn listen() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| tracing::subscriber::set_global_default(Listener).unwrap());
}

pub(crate) fn during(action: impl FnOnce()) -> String {
    SAID.set(Some(String::new()));
    action();
    SAID.take().unwrap()
}

struct Listener;

impl Subscriber for Listener {
    fn register_callsite(&self, _: &Metadata<'_>) -> Interest {
        Interest::sometimes()
    }

    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.is_event() && SAID.with_borrow(Option::is_some)
    }

    fn event(&self, event: &Event<'_>) {
        event.record(&mut |_: &Field, value: &dyn Debug| {
            SAID.with_borrow_mut(|said| writeln!(said.as_mut().unwrap(), "{value:?}").unwrap())
        });
    }

    fn new_span(&self, _: &Attributes<'_>) -> Id {
        Id::from_u64(1)
    }
    fn record(&self, _: &Id, _: &Record<'_>) {}
    fn record_follows_from(&self, _: &Id, _: &Id) {}
    fn enter(&self, _: &Id) {}
    fn exit(&self, _: &Id) {}
}
