//! What a [`Client`](crate::Client) asks of its thread, and how that carries it out.

use std::collections::BTreeMap;
use std::ops::ControlFlow::{Break, Continue};
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::select_all;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::spawn_local;
use tokio::time::timeout;

use crate::Error;
use crate::backend::{Backend, Cursor, Purpose, StoreEntry};
use crate::history::{History, Role};
use crate::relay::Relay;
use crate::replica::{OnNotice, Replica, Screen};
use crate::route::Route;
use crate::seal::Keyspace;
use crate::session::Session;

/// How long a client that is dropped goes on trying to deliver its appends. A relay waits as long
/// for its callers, or at a job's end each would take its post, and then leave too.
const LINGER: Duration = Duration::from_millis(250);

pub type Entries = Vec<(String, Vec<u8>)>;
pub type Answer = std::sync::mpsc::Sender<Result<Entries, Error>>;

pub enum Command {
    Append(StoreEntry),
    Ask { name: String, question: Question, patience: Duration, answer: Answer },
    Keep { charter: Vec<StoreEntry>, on_notice: OnNotice, answer: Answer },
    Screen(Screen),
    Check(Answer),
    Retire,
}

pub enum Question {
    Claim(Keyspace, StoreEntry),
    /// Answered by the first of these prefixes to have its count of entries.
    Wait(Keyspace, Vec<(String, usize)>),
}

/// Carries out commands until the client is dropped, and then lingers over the last appends.
pub async fn obey<B: Backend>(
    session: &Rc<Session<B>>,
    replica: &Rc<Replica>,
    relay: &Relay<B>,
    mut queued: UnboundedReceiver<Command>,
) {
    let check = |it: &History| if it.has_lapsed { Err(Error::Lapsed) } else { Ok(Vec::new()) };
    while let Some(command) = queued.recv().await {
        match command {
            Command::Append(entry) => replica.update(|history| history.append(entry)),
            Command::Retire => replica.update(|history| history.role = Role::Retired),
            Command::Keep { charter, on_notice, answer } => {
                let _ = replica.on_notice.replace(on_notice);
                let _ = answer.send(
                    replica.update(|history| check(history).inspect(|_| history.keep(charter))),
                );
            }
            Command::Screen(screen) => replica.screen.set(Some(screen)),
            Command::Check(answer) => drop(answer.send(replica.update(|history| check(history)))),
            Command::Ask { name, question, patience, answer } => {
                let (session, replica) = (session.clone(), replica.clone());
                spawn_local(async move {
                    // One that has claimed nothing is only looking, and can go on doing so.
                    let has_lapsed = |it: &History| it.has_lapsed && !it.claims.is_empty();
                    let _ = answer.send(tokio::select! {
                        biased;
                        () = replica.until(has_lapsed) => Err(Error::Lapsed),
                        it = ask(&session, &replica, &name, question, patience) => it,
                    });
                });
            }
        }
    }
    let delivered = replica.until(|history| history.outbox().next().is_none());
    let _ = timeout(LINGER, async { tokio::join!(delivered, relay.until_idle()) }).await;
}

async fn ask<B: Backend>(
    session: &Session<B>,
    replica: &Replica,
    name: &str,
    question: Question,
    patience: Duration,
) -> Result<Entries, Error> {
    let otherwise = match question {
        Question::Claim(directory, entry) => {
            let put = session.retry(async |backend| backend.link.put(&entry, Purpose::New).await);
            if let Ok(value) = timeout(patience, put).await {
                let standing = directory.open(name, &value)?;
                replica.update(|history| history.claims.push(StoreEntry { value, ..entry }));
                return Ok(vec![(name.into(), standing)]);
            }
            if let Some(complaint) = session.complaint.borrow().clone() {
                return Err(Error::Impaired(complaint));
            }
            format!("claiming {name:?}")
        }
        Question::Wait(keyspace, wanted) => {
            let mut found = vec![BTreeMap::new(); wanted.len()];
            let waits = wanted.iter().zip(&mut found).map(|((prefix, count), found)| {
                Box::pin(gather(session, keyspace, prefix, *count, found))
            });
            let first =
                timeout(patience, select_all(waits)).await.map(|(it, index, _)| (it, index));
            if let Ok((gathered, index)) = first {
                return gathered.map(|()| found.swap_remove(index).into_iter().collect());
            }
            format!("{name:?}: {} of {} entries have been written", found[0].len(), wanted[0].1)
        }
    };
    Err(Error::Unreachable(session.trouble().map_or(otherwise, |it| format!("{name:?}: {it}"))))
}

/// Collects the entries under `prefix` until there are `count`.
async fn gather<B: Backend>(
    session: &Session<B>,
    keyspace: Keyspace,
    prefix: &str,
    count: usize,
    found: &mut BTreeMap<String, Vec<u8>>,
) -> Result<(), Error> {
    let attempt = async |backend: &Route<B>| {
        let mut result = Ok(());
        let watch = backend.watch((prefix, session.readers()), Cursor::default(), |batch| {
            if batch.is_from_start {
                found.clear();
            }
            result = batch.entries.iter().try_for_each(|entry| {
                if let Some(name) = keyspace.name(&entry.key) {
                    found.insert(name.into(), keyspace.open(name, &entry.value)?);
                }
                Ok(())
            });
            if result.is_ok() && found.len() < count { Continue(()) } else { Break(()) }
        });
        watch.await.map(|()| result)
    };
    session.retry(attempt).await
}
