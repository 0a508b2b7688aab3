//! Looks up names on a standing thread, so that a client can dial again while no new thread is to be had.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};

use tokio::sync::watch;

/// Lists this machine's addresses from which the given one may be reached.
pub type Sources = Arc<dyn Fn(IpAddr) -> Vec<IpAddr> + Send + Sync>;
type Answers = BTreeMap<String, Result<Vec<SocketAddr>, String>>;

/// Its thread ends when the last clone is dropped. A lookup cannot be cancelled, and is not worth waiting for.
#[derive(Clone)]
pub struct Resolver {
    refresh: SyncSender<()>,
    answers: watch::Receiver<Answers>,
    sources: Sources,
}

impl Resolver {
    pub fn start(endpoints: &[String], sources: Sources) -> io::Result<Self> {
        let mut names = endpoints.to_vec();
        names.retain(|it| it.parse::<SocketAddr>().is_err());
        let ((refresh, asked), (publish, answers)) =
            (sync_channel(1), watch::channel(Answers::new()));
        if !names.is_empty() {
            let serve = move || {
                for name in asked.iter().flat_map(|()| &names) {
                    let answer = name.to_socket_addrs().map(Vec::from_iter);
                    publish.send_modify(|answers| {
                        // While a name cannot be looked up, its last addresses are the best guess.
                        if answer.is_ok() || !matches!(answers.get(name), Some(Ok(_))) {
                            answers.insert(name.clone(), answer.map_err(|it| it.to_string()));
                        }
                    });
                }
            };
            std::thread::Builder::new().name("graywire-names".into()).spawn(serve)?;
        }
        Ok(Self { refresh, answers, sources })
    }

    pub fn sources(&self, address: IpAddr) -> Vec<IpAddr> {
        (self.sources)(address)
    }

    /// The addresses that `endpoint` was last seen to have. It is looked up again for the next caller.
    pub async fn lookup(&self, endpoint: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = endpoint.parse() {
            return Ok(vec![address]);
        }
        let _ = self.refresh.try_send(());
        let mut answers = self.answers.clone();
        let answers = answers.wait_for(|it| it.contains_key(endpoint)).await;
        answers.map_err(io::Error::other)?[endpoint].clone().map_err(io::Error::other)
    }
}
