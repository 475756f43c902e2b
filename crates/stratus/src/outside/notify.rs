//! Taking Serial Notify PDUs out of a cache's stream. One may come at any time (RFC 8210 section 5.2),
//! but the RTR client that we use expects none between its query and the End of Data.

use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, BufReader, ReadBuf};

const BUFFER_BYTES: usize = 16 << 10;
const HEADER_BYTES: usize = 8;
const NOTIFY_BYTES: usize = 12;
const SERIAL_NOTIFY: u8 = 0;

pub(super) enum Next {
    SerialNotify,
    Other,
}

pub(super) struct WithoutNotify<S> {
    socket: BufReader<S>,
    /// The start of the present PDU, and how much of it has come.
    head: [u8; NOTIFY_BYTES],
    filled: usize,
    /// How many bytes of that PDU the reader has had.
    passed: usize,
    /// The serial number in the last Serial Notify.
    pub(super) notified: Option<u32>,
}

impl<S: AsyncRead + Unpin> WithoutNotify<S> {
    pub(super) fn new(socket: S) -> Self {
        WithoutNotify {
            socket: BufReader::with_capacity(BUFFER_BYTES, socket),
            head: [0; NOTIFY_BYTES],
            filled: 0,
            passed: 0,
            notified: None,
        }
    }

    /// That of the last PDU.
    pub(super) fn version(&self) -> u8 {
        self.head[0]
    }

    fn word(&self, number: usize) -> u32 {
        u32::from_be_bytes(self.head.as_chunks().0[number])
    }

    fn pdu_bytes(&self) -> usize {
        HEADER_BYTES.max(self.word(1) as usize)
    }

    fn poll_head(&mut self, context: &mut Context<'_>, bytes: usize) -> Poll<io::Result<()>> {
        while self.filled < bytes {
            let mut rest = ReadBuf::new(&mut self.head[self.filled..bytes]);
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut rest))?;
            if rest.filled().is_empty() {
                return Poll::Ready(Err(ErrorKind::UnexpectedEof.into()));
            }
            self.filled += rest.filled().len();
        }
        Poll::Ready(Ok(()))
    }

    /// Waits for a PDU to begin, and takes it out if it is a Serial Notify.
    pub(super) fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Next>> {
        guard::progress();
        ready!(self.poll_head(context, HEADER_BYTES))?;
        if (self.head[1], self.pdu_bytes()) != (SERIAL_NOTIFY, NOTIFY_BYTES) {
            return Poll::Ready(Ok(Next::Other));
        }
        ready!(self.poll_head(context, NOTIFY_BYTES))?;
        (self.notified, self.filled) = (Some(self.word(2)), 0);
        Poll::Ready(Ok(Next::SerialNotify))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for WithoutNotify<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let it = self.get_mut();
        while let Next::SerialNotify = ready!(it.poll_next(context))? {}
        let (left, is_in_header) = (it.pdu_bytes() - it.passed, it.passed < HEADER_BYTES);
        let bytes = match is_in_header {
            true => &it.head[it.passed..HEADER_BYTES],
            false => ready!(Pin::new(&mut it.socket).poll_fill_buf(context))?,
        };
        let count = bytes.len().min(left).min(out.remaining());
        out.put_slice(&bytes[..count]);
        if !is_in_header {
            Pin::new(&mut it.socket).consume(count);
        }
        it.passed += count;
        if count == left {
            (it.filled, it.passed) = (0, 0);
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for WithoutNotify<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
