//! The congestion window: Reno (RFC 5681), counting bytes.
//!
//! BGP is silent for long stretches and then has a burst that must arrive at once. So the window
//! starts at one full frame and is kept across idle time; in return it grows only while it is what
//! holds us back.

const INITIAL_BYTES: u64 = 64 << 10;
const MAX_BYTES: u64 = 8 << 20;

#[derive(Debug)]
pub(super) struct Congestion {
    window: u64,
    slow_start_below: u64,
    /// Bytes acknowledged since the window last grew in congestion avoidance.
    credit: u64,
    /// The end of the last flight that used at least half of the window.
    busy_until: u64,
}

impl Congestion {
    pub(super) fn new() -> Self {
        Self {
            window: INITIAL_BYTES,
            slow_start_below: MAX_BYTES,
            credit: 0,
            busy_until: 0,
        }
    }

    pub(super) fn window(&self) -> u64 {
        self.window
    }

    pub(super) fn on_sent(&mut self, end: u64, in_flight: u64) {
        if in_flight * 2 >= self.window {
            self.busy_until = self.busy_until.max(end);
        }
    }

    /// The peer acknowledged `bytes` from the offset `from` on.
    pub(super) fn on_acked(&mut self, from: u64, bytes: u64, mss: u64) {
        if from >= self.busy_until {
            return;
        }
        if self.window < self.slow_start_below {
            self.window = (self.window + bytes).min(self.slow_start_below);
            return;
        }
        self.credit += bytes;
        if self.credit >= self.window {
            self.credit = 0;
            self.window = (self.window + mss).min(MAX_BYTES);
        }
    }

    /// Call once for each flight that lost something.
    pub(super) fn on_loss(&mut self, mss: u64) {
        self.window = (self.window / 2).max(2 * mss);
        self.slow_start_below = self.window;
        self.credit = 0;
    }

    pub(super) fn on_timeout(&mut self, mss: u64) {
        self.window = mss;
    }
}
