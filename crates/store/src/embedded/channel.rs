//! An authenticated stream of messages over TCP: a mutual challenge and response under a pre-shared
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

use std::io;

use bytes::{Buf, BytesMut};
use graywire_wire::Key;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

use super::{invalid, random};
use crate::MAX_ENTRY_BYTES;

/// Entries are added to a message until it holds this much.
pub const FULL_BYTES: usize = 64 << 10;
const MAX_MESSAGE_BYTES: usize = MAX_ENTRY_BYTES + 2 * FULL_BYTES;

/// Proves the key to a server, which must prove it first.
pub async fn greet(mut stream: TcpStream, key: Key) -> io::Result<(ChannelReader, ChannelWriter)> {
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
pub async fn admit(mut stream: TcpStream, key: Key) -> io::Result<(ChannelReader, ChannelWriter)> {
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
    stream: TcpStream,
    incoming: CipherState,
    outgoing: CipherState,
) -> (ChannelReader, ChannelWriter) {
    let (read, write) = stream.into_split();
    let reader = ChannelReader { stream: read, direction: incoming, buffer: BytesMut::new() };
    (reader, ChannelWriter { stream: write, direction: outgoing, buffer: Vec::new() })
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
    stream: OwnedReadHalf,
    direction: CipherState,
    buffer: BytesMut,
}

impl ChannelReader {
    /// Waits for more bytes. It loses none if cancelled.
    pub async fn fill(&mut self) -> io::Result<()> {
        self.buffer.reserve(1024);
        match self.stream.read_buf(&mut self.buffer).await? {
            0 => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the connection was closed")),
            _ => Ok(()),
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
    stream: OwnedWriteHalf,
    direction: CipherState,
    buffer: Vec<u8>,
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

    pub async fn flush(&mut self) -> io::Result<()> {
        self.stream.write_all(&std::mem::take(&mut self.buffer)).await
    }
}
