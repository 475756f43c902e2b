//! A process reads one text at a time, and keeps each only once.
//!
//! Its workers, its API and its dialer all need the configuration. Were each to compile it for itself,
//! a change would take several times the [`Footprint`](crate::Footprint) that was checked beforehand.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use crate::{Config, Error};

static READING: Mutex<()> = Mutex::new(());
static HELD: Mutex<Vec<Weak<Config>>> = Mutex::new(Vec::new());

/// Leave to read a text.
pub(crate) type Turn = MutexGuard<'static, ()>;

pub(crate) fn turn() -> Turn {
    READING.lock().unwrap_or_else(PoisonError::into_inner)
}

fn held() -> MutexGuard<'static, Vec<Weak<Config>>> {
    HELD.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Config {
    /// Like [`Config::parse`], but if some thread holds this text already, it returns that at once.
    pub fn shared(text: &str) -> Result<Arc<Config>, Error> {
        Config::shared_within(text, usize::MAX)
    }

    /// The same, but it gives up once the compiled policies take more than `most_bytes`.
    pub fn shared_within(text: &str, most_bytes: usize) -> Result<Arc<Config>, Error> {
        if let Some(known) = Config::known(text) {
            return Ok(known);
        }
        let turn = turn();
        Config::known(text).map_or_else(
            || Ok(Config::parse_in(&turn, text, most_bytes)?.share()),
            Ok,
        )
    }

    /// What some thread holds of this text.
    pub fn known(text: &str) -> Option<Arc<Config>> {
        let all = Vec::from_iter(held().iter().filter_map(Weak::upgrade));
        all.into_iter().find(|it| it.text == text)
    }

    /// Lets other threads find it. It must be as it was parsed, and not come from [`Config::load`].
    pub fn share(self) -> Arc<Config> {
        Config::known(&self.text).unwrap_or_else(|| {
            let (new, mut held) = (Arc::new(self), held());
            held.retain(|it| it.strong_count() > 0);
            held.push(Arc::downgrade(&new));
            new
        })
    }
}

#[test]
fn a_text_is_compiled_once_while_anybody_holds_it() {
    let text = "router = { asn = 275, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }";
    let first = Config::parse_new(text).unwrap().share();
    // Another text that is being read holds nobody up.
    let _turn = turn();
    assert!(Arc::ptr_eq(&first, &Config::shared(text).unwrap()));
    drop(first);
    assert!(Config::known(text).is_none());
}
