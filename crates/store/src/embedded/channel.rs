//! An authenticated stream of messages over a socket: a mutual challenge and response under a pre-shared
//! key, and then a message authentication code (a *tag*) on each message.
//!
//! ```text
//! client:  its nonce
//! server:  its nonce | tag of both nonces
//! client:  another tag of both
//! either:  length: u32 | message | tag of its direction, its number and itself      (repeated)
//! ```
//!
//! Every tag depends on both nonces, so nothing recorded can be played again, and a peer makes the
//! other allocate nothing until it has shown that it holds the key. Nothing is encrypted.

use std::convert::Infallible;
use std::io;

use bytes::{Buf, BytesMut};
use graywire_wire::Key;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, Join, join};
use tokio::net::{TcpStream, UnixStream};
use tokio::sync::mpsc::UnboundedReceiver;

use super::{invalid, random};
use crate::MAX_ENTRY_BYTES;

/// Entries are added to a message until it holds this much.
pub const FULL_BYTES: usize = 64 << 10;
const MAX_MESSAGE_BYTES: usize = MAX_ENTRY_BYTES + 2 * FULL_BYTES;

type ReadHalf = Box<dyn AsyncRead + Unpin>;
type WriteHalf = Box<dyn AsyncWrite + Unpin>;

/// Dropping it ends the connection, even if a forked child has a copy of the socket.
pub struct Stream(Join<ReadHalf, WriteHalf>);

impl From<TcpStream> for Stream {
    fn from(stream: TcpStream) -> Self {
        let (read, write) = stream.into_split();
        Self(join(Box::new(read), Box::new(write)))
    }
}

impl From<UnixStream> for Stream {
    fn from(stream: UnixStream) -> Self {
        let (read, write) = stream.into_split();
        Self(join(Box::new(read), Box::new(write)))
    }
}

/// Proves the key to a server, which must prove it first.
pub async fn greet(
    stream: impl Into<Stream>,
    key: Key,
) -> io::Result<(ChannelReader, ChannelWriter)> {
    let Stream(mut stream) = stream.into();
    let (ours, mut theirs) = (random()?, [0; 16]);
    stream.write_all(&ours).await?;
    stream.read_exact(&mut theirs).await?;
    let transcript = [ours, theirs].concat();
    let [up, down] = CipherState::both(key, &transcript);
    if stream.read_u64_le().await? != down.proof() {
        return Err(invalid("it is not this job's store: the keys differ"));
    }
    stream.write_u64_le(up.proof()).await?;
    Ok(split(stream, down, up))
}

/// Answers [`greet`].
pub async fn admit(
    stream: impl Into<Stream>,
    key: Key,
) -> io::Result<(ChannelReader, ChannelWriter)> {
    let Stream(mut stream) = stream.into();
    let (ours, mut theirs) = (random()?, [0; 16]);
    stream.read_exact(&mut theirs).await?;
    let transcript = [theirs, ours].concat();
    let [up, down] = CipherState::both(key, &transcript);
    stream.write_all(&[&ours[..], &down.proof().to_le_bytes()].concat()).await?;
    if stream.read_u64_le().await? != up.proof() {
        return Err(invalid("the client does not hold the job's key"));
    }
    Ok(split(stream, up, down))
}

fn split(
    stream: Join<ReadHalf, WriteHalf>,
    incoming: CipherState,
    outgoing: CipherState,
) -> (ChannelReader, ChannelWriter) {
    let (read, write) = stream.into_inner();
    let reader = ChannelReader { stream: read, direction: incoming, buffer: BytesMut::new() };
    (reader, ChannelWriter { stream: write, direction: outgoing, buffer: Vec::new(), bytes: 0 })
}

/// One direction of one connection, which has a key of its own.
struct CipherState {
    key: Key,
    messages: u64,
}

impl CipherState {
    /// Toward the server, and from it.
    fn both(key: Key, transcript: &[u8]) -> [Self; 2] {
        [0, 2].map(|first| {
            let half = |index: u8| u128::from(key.tag("store channel", &[&[index], transcript]));
            Self { key: Key((half(first) << 64 | half(first + 1)).to_le_bytes()), messages: 0 }
        })
    }

    fn proof(&self) -> u64 {
        self.key.tag("store proof", &[])
    }

    fn next_tag(&mut self, message: &[u8]) -> [u8; 8] {
        self.messages += 1;
        self.key.tag("store message", &[&self.messages.to_le_bytes(), message]).to_le_bytes()
    }
}

pub struct ChannelReader {
    stream: ReadHalf,
    direction: CipherState,
    buffer: BytesMut,
}

impl ChannelReader {
    /// Waits for more bytes, and says how many. It loses none if cancelled.
    pub async fn fill(&mut self) -> io::Result<usize> {
        self.buffer.reserve(1024);
        match self.stream.read_buf(&mut self.buffer).await? {
            0 => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the connection was closed")),
            count => Ok(count),
        }
    }

    /// The next message, if all of it has arrived.
    pub fn take<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        let Some((length, rest)) = self.buffer.split_first_chunk() else {
            return Ok(None);
        };
        let length = u32::from_le_bytes(*length) as usize;
        if length > MAX_MESSAGE_BYTES {
            return Err(invalid("a message is too long"));
        }
        let Some(tag) = rest.get(length..length + 8) else {
            return Ok(None);
        };
        if tag != self.direction.next_tag(&rest[..length]) {
            return Err(invalid("a message is not authentic"));
        }
        let message = postcard::from_bytes(&rest[..length]).map_err(io::Error::other)?;
        self.buffer.advance(4 + length + 8);
        Ok(Some(message))
    }
}

pub struct ChannelWriter {
    stream: WriteHalf,
    direction: CipherState,
    buffer: Vec<u8>,
    /// How much it has sent.
    pub bytes: usize,
}

impl ChannelWriter {
    /// Queues a message, and sends the queue if it is full.
    pub async fn push(&mut self, message: &impl Serialize) -> io::Result<()> {
        let message = postcard::to_stdvec(message).map_err(io::Error::other)?;
        self.buffer.extend((message.len() as u32).to_le_bytes());
        self.buffer.extend(&message);
        self.buffer.extend(self.direction.next_tag(&message));
        if self.buffer.len() >= FULL_BYTES { self.flush().await } else { Ok(()) }
    }

    /// Sends messages as they are `queued`.
    pub async fn send_all(
        mut self,
        mut queued: UnboundedReceiver<impl Serialize>,
    ) -> io::Result<Infallible> {
        loop {
            self.push(&queued.recv().await.ok_or(io::ErrorKind::ConnectionAborted)?).await?;
            if queued.is_empty() {
                self.flush().await?;
            }
        }
    }

    pub async fn flush(&mut self) -> io::Result<()> {
        self.bytes += self.buffer.len();
        self.stream.write_all(&std::mem::take(&mut self.buffer)).await
    }
}
