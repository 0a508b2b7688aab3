//! What a rank with a post in the [tree](crate::tree) does for the ranks below it.
//!
//! A caller's connection lasts no longer than the relay's own. So one connection still means one
//! store, and each rank checks every new one against its own history, as it would with no relay.

use std::cell::RefCell;
use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::ops::ControlFlow::Continue;
use std::rc::Rc;

use futures_util::StreamExt;
use futures_util::future::{AbortHandle, abortable, pending};
use futures_util::stream::FuturesUnordered;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::sync::{OnceCell, watch};

use crate::audience::{EVERYONE, Readers};
use crate::backend::Backend;
use crate::embedded::{ChannelReader, ChannelWriter, Host, PostSlot, WireReply, WireRequest};
use crate::route::Route;
use crate::session::Session;

/// The most callers that may have yet to prove the key. The descriptors are a user's process's.
const MOST_UNPROVED: usize = 128;

pub struct Relay<B: Backend> {
    session: Rc<Session<B>>,
    /// Each caller holds a receiver.
    callers: watch::Sender<()>,
}

/// One caller's connection.
struct Conversation<'a, B: Backend> {
    session: &'a Session<B>,
    /// The first request waits for a route, and all the others use the same.
    route: OnceCell<Rc<Route<B>>>,
    readers: RefCell<Readers>,
    replies: UnboundedSender<(u64, WireReply)>,
}

impl<B: Backend> Relay<B> {
    pub fn new(session: Rc<Session<B>>) -> Rc<Self> {
        Rc::new(Self { session, callers: watch::Sender::new(()) })
    }

    /// Takes calls at whichever posts this process comes to hold.
    pub async fn run(self: &Rc<Self>) -> Infallible {
        let Some(tree) = &self.session.tree else { return pending().await };
        tokio::join!(self.attend(&tree.doors.post), self.attend(&tree.seats.post)).0
    }

    pub async fn until_idle(&self) {
        self.callers.closed().await;
    }

    async fn attend(self: &Rc<Self>, slot: &PostSlot) -> Infallible {
        let mut posts = slot.subscribe();
        loop {
            let post = posts.borrow_and_update().clone();
            let accept = async {
                let Some(post) = post else { return pending().await };
                post.accept(self, MOST_UNPROVED).await
            };
            tokio::select! {
                _ = posts.changed() => {}
                never = accept => return never,
            }
        }
    }
}

impl<B: Backend> Host for Relay<B> {
    async fn serve(&self, reader: ChannelReader, writer: ChannelWriter) {
        let (_counted, (replies, queued)) = (self.callers.subscribe(), unbounded_channel());
        let (route, readers) = (OnceCell::new(), RefCell::new(EVERYONE));
        let conversation = Conversation { session: &self.session, route, readers, replies };
        tokio::select! {
            biased;
            () = async { self.session.until_replaced(conversation.route().await).await } => {}
            Err(error) = conversation.listen(reader) => tracing::debug!(%error, "a caller has gone"),
            _ = writer.send_all(queued) => {}
        }
    }

    /// Those who get no answer take the post.
    fn handle_shortage(&self, _: u64) {}
}

impl<B: Backend> Conversation<'_, B> {
    async fn route(&self) -> &Rc<Route<B>> {
        self.route.get_or_init(|| self.session.trusted_route()).await
    }

    async fn listen(&self, mut reader: ChannelReader) -> io::Result<Infallible> {
        let (mut open, mut handles) = (FuturesUnordered::new(), HashMap::new());
        loop {
            tokio::select! {
                filled = reader.fill() => filled.map(drop)?,
                Some(ended) = open.next() => if let Ok(answered) = ended {
                    handles.remove(&answered?);
                },
            }
            while let Some((number, request)) = reader.take::<(u64, WireRequest)>()? {
                match request {
                    WireRequest::Narrow(readers) => drop(self.readers.replace(readers)),
                    WireRequest::Cancel => {
                        handles.remove(&number).inspect(AbortHandle::abort);
                    }
                    request => {
                        let (answer, handle) = abortable(self.answer(number, request));
                        handles.insert(number, handle);
                        open.push(answer);
                    }
                }
            }
        }
    }

    /// Returns the `number`.
    async fn answer(&self, number: u64, request: WireRequest) -> io::Result<u64> {
        let route = self.route().await;
        let reply = |it| drop(self.replies.send((number, it)));
        if !matches!(request, WireRequest::Ping) {
            self.session.expect_answer();
        }
        match request {
            WireRequest::Ping => reply(WireReply::Pong(self.session.status().await)),
            WireRequest::TagOf(key) => reply(WireReply::Tag(route.link.tag_of(&key).await?)),
            WireRequest::Put(entry, purpose) => {
                reply(WireReply::Stored(route.link.put(&entry, purpose).await?))
            }
            WireRequest::PutAll(entries, purpose) => {
                let mut rest = &entries[..];
                while !rest.is_empty() {
                    rest = &rest[route.put_some(rest, purpose).await?..];
                }
                reply(WireReply::StoredAll)
            }
            WireRequest::Watch { prefix, after } => {
                let readers = self.readers.borrow().clone();
                if !route.covers(&readers) {
                    return Err(io::Error::other("this process is no longer the caller's head"));
                }
                let watch = route.watch((&prefix, &readers), after, |batch| {
                    WireReply::parts_of(batch).for_each(reply);
                    Continue(())
                });
                watch.await?
            }
            WireRequest::Cancel | WireRequest::Narrow(_) => {}
        }
        Ok(number)
    }
}
