//! Keeps a subscription open for each topic of each switch.
//!
//! Each has a connection of its own. One path that a switch lacks fails a whole subscription, and
//! SONiC by default keeps one stream for each connection.

use std::convert::Infallible;
use std::error::Error;
use std::future::ready;
use std::io;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use http::uri::PathAndQuery;
use tokio::time::{sleep, timeout};
use tonic::client::Grpc;
use tonic::metadata::MetadataMap;
use tonic::{Extensions, Request};
use tonic_prost::ProstCodec;

use crate::credentials::explain;
use crate::messages::{
    Path, PathElem, SAMPLE, SubscribeRequest, SubscribeResponse, Subscription, SubscriptionList,
};
use crate::{Batch, Settings, lldp};

/// For a connection to be made, and for a login.
const PATIENCE: Duration = Duration::from_secs(20);
/// Retries back off from one interval to this.
const LONGEST_WAIT: Duration = Duration::from_secs(60);
/// A stream that has missed so many samples is opened again.
const MISSED_SAMPLES: u32 = 10;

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

    fn request(self, interval: Duration) -> SubscribeRequest {
        let elem = self.path().split('/').map(|name| {
            let all = (name == "interface").then(|| ("name".into(), "*".into()));
            PathElem { name: name.into(), key: all.into_iter().collect() }
        });
        let path = Some(Path { origin: String::new(), elem: elem.collect() });
        let sample_interval = interval.as_nanos() as u64;
        let subscription = vec![Subscription { path, mode: SAMPLE, sample_interval }];
        let prefix = Some(Path { origin: "openconfig".into(), elem: Vec::new() });
        SubscribeRequest { subscribe: Some(SubscriptionList { prefix, subscription }) }
    }
}

/// Starts a thread that follows every switch for as long as the process lives. `tell` gets the
/// switch's place in the settings.
pub fn subscribe(
    settings: Settings,
    tell: impl Fn(usize, Topic, Event) + Send + 'static,
) -> io::Result<()> {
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
        runtime.block_on(join_all(streams.map(Stream::keep_open)));
    };
    std::thread::Builder::new().name("gnmi".into()).spawn(serve).map(drop)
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
        let Settings { switches, credentials, interval, .. } = self.settings;
        let interval = if self.topic == Topic::Lldp { lldp::INTERVAL } else { *interval };
        let endpoint = credentials.endpoint(&switches[self.switch].address)?;
        let channel = timeout(PATIENCE, endpoint.connect()).await.map_err(|_| "no answer")??;
        let mut grpc = Grpc::new(channel);
        grpc.ready().await?;
        let requests = stream::once(ready(self.topic.request(interval))).chain(stream::pending());
        let request = Request::from_parts(headers, Extensions::new(), requests);
        let method = PathAndQuery::from_static("/gnmi.gNMI/Subscribe");
        let (silence, is_silent) = (MISSED_SAMPLES * interval, |_| "it sends no samples");
        let call = grpc.streaming(request, method, ProstCodec::default());
        let mut responses =
            timeout(PATIENCE + silence, call).await.map_err(is_silent)??.into_inner();
        loop {
            let response = timeout(silence, responses.message()).await.map_err(is_silent)??;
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
