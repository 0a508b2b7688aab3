//! A gRPC channel to one member of etcd, with TLS and a login if they are asked for.
//!
//! This is `tonic` on a connection that has already been dialled. `etcd-client` would add only the
//! messages, and cannot be built without `protoc`.

use std::fmt;
use std::future::ready;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use futures_util::{StreamExt, stream};
use hyper_util::rt::TokioIo;
use prost::Message;
use tokio::net::TcpStream;
use tokio::sync::{Notify, watch};
use tokio_util::io::InspectReader;
use tonic::client::Grpc;
use tonic::metadata::MetadataMap;
use tonic::transport::{Certificate, ClientTlsConfig, Endpoint, Identity};
use tonic::{Extensions, Request, Streaming};
use tonic_prost::ProstCodec;

use super::messages::{AuthenticateRequest, AuthenticateResponse};

/// A reply may hold the whole log.
const MAX_REPLY_BYTES: usize = 256 << 20;
/// Far more than a stream's, so that a stream which is not being read cannot stall the others.
const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;

/// How to reach an etcd that wants TLS or a login. Files are read for each connection, so they may be rotated.
///
/// They gain an etcd that strangers can neither read nor erase. Their cost was not measured. Both are off because
/// they need files and a user that only the operator has. Turn them on whenever others can reach etcd. See
/// `journal/store.md`.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Credentials {
    /// The authorities that may sign a member's certificate, as PEM. Naming them turns TLS on.
    pub ca: Option<PathBuf>,
    /// This client's certificate, as PEM.
    pub cert: Option<PathBuf>,
    /// That certificate's private key, as PEM.
    pub key: Option<PathBuf>,
    /// `NAME:PASSWORD`.
    pub user: Option<String>,
}

/// It shows no password.
impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Credentials").finish_non_exhaustive()
    }
}

impl Credentials {
    /// They mean what `etcdctl`'s flags do.
    const VARIABLES: [&str; 4] =
        ["GRAYWIRE_ETCD_CACERT", "GRAYWIRE_ETCD_CERT", "GRAYWIRE_ETCD_KEY", "GRAYWIRE_ETCD_USER"];

    /// Reads `GRAYWIRE_ETCD_CACERT`, `_CERT`, `_KEY` and `_USER`.
    pub fn from_env() -> Self {
        Self::from_lookup(|name| std::env::var(name).ok()).unwrap_or_default()
    }

    /// Reads those from `lookup`, if it has any of them, even empty.
    pub fn from_lookup(lookup: impl Fn(&str) -> Option<String>) -> Option<Self> {
        let values =
            Some(Self::VARIABLES.map(lookup)).filter(|it| it.iter().any(Option::is_some))?;
        let [ca, cert, key, user] = values.map(|it| it.filter(|it| !it.is_empty()));
        let [ca, cert, key] = [ca, cert, key].map(|path| path.map(PathBuf::from));
        Some(Self { ca, cert, key, user })
    }

    /// The variables that give these again.
    pub fn to_env(&self) -> impl Iterator<Item = (String, String)> {
        let [ca, cert, key] =
            [&self.ca, &self.cert, &self.key].map(|it| Some(it.as_ref()?.display().to_string()));
        let values = [ca, cert, key, self.user.clone()].map(Option::unwrap_or_default);
        Self::VARIABLES.map(String::from).into_iter().zip(values)
    }

    pub(super) fn tls(&self) -> io::Result<Option<ClientTlsConfig>> {
        let read = |path: &PathBuf| {
            std::fs::read(path).map_err(|error| io::Error::other(format!("{path:?}: {error}")))
        };
        let trusting = |ca| ClientTlsConfig::new().ca_certificate(Certificate::from_pem(ca));
        match (&self.ca, &self.cert, &self.key) {
            (None, None, None) => Ok(None),
            (Some(ca), None, None) => Ok(Some(trusting(read(ca)?))),
            (Some(ca), Some(cert), Some(key)) => {
                Ok(Some(trusting(read(ca)?).identity(Identity::from_pem(read(cert)?, read(key)?))))
            }
            _ => Err(io::Error::other("GRAYWIRE_ETCD_CACERT, _CERT and _KEY go together")),
        }
    }
}

pub struct Channel {
    grpc: Grpc<tonic::transport::Channel>,
    headers: MetadataMap,
    /// Wakes its waiters whenever bytes arrive.
    pub arrivals: Arc<Notify>,
    /// Its end is that of each subscription's requests, any of which would keep the connection open.
    life: watch::Sender<()>,
}

impl Channel {
    /// A login that expires fails a request, and the connection that replaces this one logs in again.
    pub async fn open(stream: TcpStream, member: &str, with: &Credentials) -> io::Result<Self> {
        let endpoint = match with.tls()? {
            None => Endpoint::from_shared(format!("http://{member}")),
            Some(tls) => {
                Endpoint::from_shared(format!("https://{member}")).and_then(|it| it.tls_config(tls))
            }
        };
        let endpoint = endpoint.map_err(explain)?;
        let endpoint = endpoint.initial_connection_window_size(CONNECTION_WINDOW_BYTES);
        let arrivals = Arc::<Notify>::default();
        let arrived = arrivals.clone();
        let stream = InspectReader::new(stream, move |_| arrived.notify_waiters());
        // To dial again is the session's job, since it may choose another member.
        let mut stream = Some(TokioIo::new(stream));
        let once = move |_| ready(stream.take().ok_or("the connection was lost"));
        let channel = endpoint.connect_with_connector(tower::service_fn(once)).await;
        let grpc = Grpc::new(channel.map_err(explain)?).max_decoding_message_size(MAX_REPLY_BYTES);
        let mut channel =
            Self { grpc, headers: MetadataMap::new(), arrivals, life: watch::Sender::new(()) };
        // A member that has lost its leader then says so, instead of staying silent.
        channel.headers.insert("hasleader", "true".parse().map_err(explain)?);
        if let Some(user) = &with.user {
            let (name, password) = user.split_once(':').unwrap_or((user, ""));
            let login = AuthenticateRequest { name: name.into(), password: password.into() };
            let AuthenticateResponse { token } = channel.call("Auth/Authenticate", login).await?;
            channel.headers.insert("token", token.parse().map_err(explain)?);
        }
        Ok(channel)
    }

    /// Calls a method that has one reply.
    pub async fn call<R: Message + Default + 'static>(
        &self,
        method: &str,
        request: impl Message + 'static,
    ) -> io::Result<R> {
        let (mut grpc, request, path) = self.prepare(method, request).await?;
        let reply = grpc.unary(request, path, ProstCodec::default()).await;
        Ok(reply.map_err(explain)?.into_inner())
    }

    /// Calls a method that replies until the stream is dropped.
    pub async fn subscribe<R: Message + Default + 'static>(
        &self,
        method: &str,
        request: impl Message + 'static,
    ) -> io::Result<Streaming<R>> {
        let mut life = self.life.subscribe();
        let end = async move { life.changed().await };
        let requests = stream::once(ready(request)).chain(stream::pending()).take_until(end);
        let (mut grpc, request, path) = self.prepare(method, requests).await?;
        let replies = grpc.streaming(request, path, ProstCodec::default()).await;
        Ok(replies.map_err(explain)?.into_inner())
    }

    async fn prepare<T>(
        &self,
        method: &str,
        body: T,
    ) -> io::Result<(Grpc<tonic::transport::Channel>, Request<T>, http::uri::PathAndQuery)> {
        let mut grpc = self.grpc.clone();
        grpc.ready().await.map_err(explain)?;
        let request = Request::from_parts(self.headers.clone(), Extensions::new(), body);
        Ok((grpc, request, format!("/etcdserverpb.{method}").parse().map_err(explain)?))
    }
}

/// The innermost cause, since the outer ones say only "transport error".
pub fn explain(error: impl std::error::Error + 'static) -> io::Error {
    let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |it| it.source());
    io::Error::other(causes.last().unwrap_or(&error).to_string())
}
