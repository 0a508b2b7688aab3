//! As much of gRPC as etcd needs: one request, and a stream of replies, over plain HTTP/2.

use std::io;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use h2::client::SendRequest;
use h2::{RecvStream, SendStream};
use http::HeaderMap;
use prost::Message;
use tokio::net::TcpStream;
use tokio::task::{JoinHandle, spawn_local};

/// A flag for compression, and a length.
const PREFIX_BYTES: usize = 5;
/// A reply may hold the whole log.
const MAX_REPLY_BYTES: usize = 256 << 20;
const STREAM_WINDOW_BYTES: u32 = 1 << 20;
/// Far more than a stream's, so that a stream which is not being read cannot stall the others.
const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;

pub struct Channel {
    origin: String,
    requests: SendRequest<Bytes>,
    driver: JoinHandle<Result<(), h2::Error>>,
}

impl Drop for Channel {
    fn drop(&mut self) {
        self.driver.abort();
    }
}

impl Channel {
    pub async fn open(stream: TcpStream) -> io::Result<Self> {
        let origin = format!("http://{}", stream.peer_addr()?);
        let handshake = h2::client::Builder::new()
            .initial_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .handshake(stream);
        let (requests, connection) = handshake.await.map_err(io::Error::other)?;
        Ok(Self { origin, requests, driver: spawn_local(connection) })
    }

    /// Calls a method that has one reply.
    pub async fn call<R: Message + Default>(
        &self,
        method: &str,
        request: &impl Message,
    ) -> io::Result<R> {
        let mut replies = self.start(method, request, true).await?;
        let reply = replies.next().await?;
        // Dropping the stream before its end would reset it, and servers limit resets.
        replies.body.trailers().await.map_err(io::Error::other)?;
        Ok(reply)
    }

    /// Calls a method that replies until the stream is dropped.
    pub async fn subscribe(&self, method: &str, request: &impl Message) -> io::Result<Replies> {
        self.start(method, request, false).await
    }

    async fn start(&self, method: &str, request: &impl Message, last: bool) -> io::Result<Replies> {
        let head = http::Request::post(format!("{}/etcdserverpb.{method}", self.origin))
            .header("content-type", "application/grpc")
            .header("te", "trailers")
            // A member that has lost its leader then says so, instead of staying silent.
            .header("hasleader", "true")
            .body(())
            .map_err(io::Error::other)?;
        let mut frame = BytesMut::new();
        frame.put_u8(0);
        frame.put_u32(request.encoded_len() as u32);
        request.encode(&mut frame)?;
        let exchange = async {
            let (response, mut sending) =
                self.requests.clone().ready().await?.send_request(head, false)?;
            sending.send_data(frame.freeze(), last)?;
            Ok::<_, h2::Error>((response.await?.into_parts(), sending))
        };
        let ((head, body), sending) = exchange.await.map_err(io::Error::other)?;
        Ok(Replies { headers: head.headers, body, buffer: BytesMut::new(), _sending: sending })
    }
}

pub struct Replies {
    headers: HeaderMap,
    body: RecvStream,
    buffer: BytesMut,
    _sending: SendStream<Bytes>,
}

impl Replies {
    pub async fn next<R: Message + Default>(&mut self) -> io::Result<R> {
        self.fill(PREFIX_BYTES).await?;
        let (compressed, length) = (self.buffer.get_u8(), self.buffer.get_u32() as usize);
        if compressed != 0 || length > MAX_REPLY_BYTES {
            return Err(io::Error::other("a reply is compressed or too long"));
        }
        self.fill(length).await?;
        Ok(R::decode(self.buffer.split_to(length).freeze())?)
    }

    async fn fill(&mut self, bytes: usize) -> io::Result<()> {
        while self.buffer.len() < bytes {
            let Some(data) = self.body.data().await else {
                return Err(self.refusal().await);
            };
            let data = data.map_err(io::Error::other)?;
            self.body.flow_control().release_capacity(data.len()).map_err(io::Error::other)?;
            self.buffer.put(data);
        }
        Ok(())
    }

    /// Why the replies ended.
    async fn refusal(&mut self) -> io::Error {
        let trailers = self.body.trailers().await.ok().flatten();
        let reason = trailers.as_ref().unwrap_or(&self.headers).get("grpc-message");
        io::Error::other(
            reason.and_then(|text| text.to_str().ok()).unwrap_or("no reply").to_owned(),
        )
    }
}
