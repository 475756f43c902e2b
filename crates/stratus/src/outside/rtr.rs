//! One connection to an RPKI cache: the socket and the timer of an [RTR client](inputs::rtr).

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use inputs::rtr::{Client, EndOfData, Failure};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{timeout, timeout_at};

use super::relay::Stream;

const READ_BYTES: usize = 16 << 10;
/// Our PDUs are a few bytes, so only a cache that has long stopped reading makes them wait.
const WRITE_TIME: Duration = Duration::from_secs(10);

pub(super) struct Connection<S> {
    socket: S,
    pub(super) client: Client,
}

impl<S: Stream> Connection<S> {
    pub(super) fn new(socket: S, most_roas: usize, longest_refresh: Duration) -> Self {
        let client = Client::new(most_roas, longest_refresh, Instant::now());
        Connection { socket, client }
    }

    /// Returns when the client's table has next been brought up to date.
    pub(super) async fn next_refresh(&mut self) -> io::Result<EndOfData> {
        let mut input = vec![0; READ_BYTES];
        loop {
            let outcome = self.client.poll(Instant::now());
            let output = self.client.take_output();
            let written = timeout(WRITE_TIME, self.socket.write_all(&output)).await;
            let end = outcome.map_err(io_error)?;
            written??;
            if let Some(end) = end {
                return Ok(end);
            }
            let timer = self.client.next_timer().into();
            match timeout_at(timer, self.socket.read(&mut input)).await {
                Ok(Ok(0)) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(count) => self.client.receive(&input[..count?]),
                Err(_) => {}
            }
        }
    }
}

fn io_error(failure: Failure) -> io::Error {
    let kind = match failure {
        Failure::Timeout => ErrorKind::TimedOut,
        Failure::Unsolicited => ErrorKind::ConnectionAborted,
        _ => ErrorKind::Other,
    };
    io::Error::new(kind, failure)
}

/// Whether a cache that works could fail like this: as it restarts, or on a faulty path.
pub(super) fn may_be_transient(error: &io::Error) -> bool {
    error.kind() != ErrorKind::Other
}

/// What the operator is told.
pub(super) fn describe(error: &io::Error) -> String {
    match error.kind() {
        ErrorKind::TimedOut => Failure::Timeout.to_string(),
        ErrorKind::ConnectionRefused => "it refuses connections".to_owned(),
        ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset | ErrorKind::BrokenPipe => {
            "it closed the connection".to_owned()
        }
        _ => error.to_string(),
    }
}
