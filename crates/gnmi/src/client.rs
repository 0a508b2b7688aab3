//! Keeps a subscription open for each topic of each switch.
//!
//! Each has a connection of its own. One path that a switch lacks fails a whole subscription, and
//! SONiC by default keeps one stream for each connection.

use std::convert::Infallible;
use std::error::Error;
use std::future::ready;
use std::io;
use std::time::Duration;

use futures_util::future::{join, join_all};
use futures_util::{StreamExt, stream};
use http::uri::PathAndQuery;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tonic::client::Grpc;
use tonic::metadata::MetadataMap;
use tonic::{Extensions, Request, Streaming};
use tonic_prost::ProstCodec;

use crate::credentials::explain;
use crate::messages::{
    ONCE, Path, PathElem, SAMPLE, STREAM, SubscribeRequest, SubscribeResponse, Subscription,
    SubscriptionList,
};
use crate::{Batch, Leaf, Settings, lldp};

/// For a connection to be made, and for a login.
const PATIENCE: Duration = Duration::from_secs(20);
/// Retries back off from one interval to this.
const LONGEST_WAIT: Duration = Duration::from_secs(60);
/// A stream that has missed so many samples is opened again.
const MISSED_SAMPLES: u32 = 10;
/// So many recounts may wait. They are made one at a time, since each costs the switch a login.
const WAITING_RECOUNTS: usize = 8;
const SILENT: &str = "it sends no samples";

/// A part of a switch's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Topic {
    /// Frames, discards and errors. Nothing is judged without it.
    Counters,
    /// Where some switches keep their count of corrupt frames.
    Ethernet,
    /// What is plugged into each port.
    Lldp,
}

/// What became of a subscription.
#[derive(Debug)]
pub enum Event {
    /// Every value has been sent once.
    Synced,
    /// Values have come.
    Batch(Batch),
    /// It has failed for this reason, which is not that of the last attempt. It will be retried.
    Failed(String),
}

impl Topic {
    /// Its path in OpenConfig's models.
    pub fn path(self) -> &'static str {
        match self {
            Self::Counters => "interfaces/interface/state/counters",
            Self::Ethernet => "interfaces/interface/ethernet/state/counters",
            Self::Lldp => "lldp",
        }
    }

    fn request(self, port: &str, mode: i32, interval: Duration) -> SubscribeRequest {
        let elem = self.path().split('/').map(|name| {
            let key = (name == "interface").then(|| ("name".into(), port.into()));
            PathElem { name: name.into(), key: key.into_iter().collect() }
        });
        let path = Some(Path { origin: String::new(), elem: elem.collect() });
        let sample_interval = interval.as_nanos() as u64;
        let subscription = vec![Subscription { path, mode: SAMPLE, sample_interval }];
        let prefix = Some(Path { origin: "openconfig".into(), elem: Vec::new() });
        SubscribeRequest { subscribe: Some(SubscriptionList { prefix, subscription, mode }) }
    }
}

/// A request for one port's counts, between two samples.
pub struct Recount {
    /// The switch's place in the settings.
    pub switch: usize,
    /// The port's name.
    pub port: String,
    /// Gets whatever the switch has said within an interval, which may be nothing.
    pub answer: Box<dyn FnOnce(Vec<Leaf>) + Send>,
}

impl Recount {
    async fn make(self, settings: &Settings) {
        let mut leaves = Vec::new();
        let mut read = async |topic: Topic| -> Result<(), Box<dyn Error>> {
            let request = topic.request(&self.port, ONCE, settings.interval);
            let headers = settings.credentials.headers()?;
            let mut responses = open(settings, self.switch, headers, request, PATIENCE).await?;
            while let Some(response) = responses.message().await?.filter(|it| !it.sync_response) {
                leaves.extend(response.update.iter().flat_map(|it| Batch::of(it).leaves));
            }
            Ok(())
        };
        let both = async {
            read(Topic::Counters).await?;
            read(Topic::Ethernet).await
        };
        // The streams report what is wrong with a switch, and their next sample does as well.
        let _ = timeout(settings.interval, both).await;
        (self.answer)(leaves);
    }
}

/// Starts a thread that follows every switch for as long as the process lives. `tell` gets the
/// switch's place in the settings. Returns the way to ask for a recount.
pub fn subscribe(
    settings: Settings,
    tell: impl Fn(usize, Topic, Event) + Send + 'static,
) -> io::Result<impl Fn(Recount) + Send> {
    let (recounts, mut waiting) = mpsc::channel::<Recount>(WAITING_RECOUNTS);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let serve = move || {
        let (settings, tell) = (&settings, &tell);
        let streams = (0..settings.switches.len()).flat_map(|switch| {
            [Topic::Counters, Topic::Ethernet, Topic::Lldp].map(|topic| Stream {
                settings,
                switch,
                topic,
                tell,
                wait: settings.interval,
                failure: None,
            })
        });
        let recount = async {
            while let Some(recount) = waiting.recv().await {
                recount.make(settings).await;
            }
        };
        runtime.block_on(join(join_all(streams.map(Stream::keep_open)), recount));
    };
    std::thread::Builder::new().name("gnmi".into()).spawn(serve)?;
    Ok(move |recount| _ = recounts.try_send(recount))
}

/// Connects to a `switch`, and waits up to `patience` for it to take the `request`.
async fn open(
    settings: &Settings,
    switch: usize,
    headers: MetadataMap,
    request: SubscribeRequest,
    patience: Duration,
) -> Result<Streaming<SubscribeResponse>, Box<dyn Error>> {
    let endpoint = settings.credentials.endpoint(&settings.switches[switch].address)?;
    let channel = timeout(PATIENCE, endpoint.connect()).await.map_err(|_| "no answer")??;
    let mut grpc = Grpc::new(channel);
    grpc.ready().await?;
    let requests = stream::once(ready(request)).chain(stream::pending());
    let request = Request::from_parts(headers, Extensions::new(), requests);
    let method = PathAndQuery::from_static("/gnmi.gNMI/Subscribe");
    let call = grpc.streaming(request, method, ProstCodec::default());
    Ok(timeout(patience, call).await.map_err(|_| SILENT)??.into_inner())
}

struct Stream<'a> {
    settings: &'a Settings,
    switch: usize,
    topic: Topic,
    tell: &'a dyn Fn(usize, Topic, Event),
    wait: Duration,
    failure: Option<String>,
}

impl Stream<'_> {
    async fn keep_open(mut self) {
        loop {
            let Err(why) = self.attempt().await;
            if self.failure.replace(why.clone()).as_ref() != Some(&why) {
                (self.tell)(self.switch, self.topic, Event::Failed(why));
            }
            sleep(self.wait).await;
            self.wait = (2 * self.wait).min(LONGEST_WAIT);
        }
    }

    async fn attempt(&mut self) -> Result<Infallible, String> {
        let headers = self.settings.credentials.headers()?;
        let Err(error) = self.follow(headers.clone()).await;
        let mut why = explain(&*error);
        // A switch may quote the login that it refuses.
        let password = headers.get("password").and_then(|it| it.to_str().ok());
        if let Some(password) = password.filter(|it| !it.is_empty()) {
            why = why.replace(password, "...");
        }
        Err(why.replace(char::is_control, " "))
    }

    async fn follow(&mut self, headers: MetadataMap) -> Result<Infallible, Box<dyn Error>> {
        let Self { settings, switch, topic, .. } = *self;
        let interval = if topic == Topic::Lldp { lldp::INTERVAL } else { settings.interval };
        let (request, silence) = (topic.request("*", STREAM, interval), MISSED_SAMPLES * interval);
        let mut responses = open(settings, switch, headers, request, PATIENCE + silence).await?;
        loop {
            let response = timeout(silence, responses.message()).await.map_err(|_| SILENT)??;
            let SubscribeResponse { update, sync_response } = response.ok_or("it hung up")?;
            if let Some(notification) = update {
                (self.tell)(self.switch, self.topic, Event::Batch(Batch::of(&notification)));
            } else if sync_response {
                (self.wait, self.failure) = (self.settings.interval, None);
                (self.tell)(self.switch, self.topic, Event::Synced);
            }
        }
    }
}
