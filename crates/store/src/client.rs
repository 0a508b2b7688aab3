//! The blocking interface, and the thread behind it.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use graywire_wire::Key;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::Instant;

use crate::backend::Backend;
use crate::backoff::Crowd;
use crate::command::{Answer, Command, Entries, Question, obey};
use crate::dial::{Dialer, Spare};
use crate::embedded::Caller;
use crate::history::Notice;
use crate::relay::Relay;
use crate::replica::{OnEntry, OnNotice, Replica, Screen};
use crate::resolver::{Resolver, Sources};
use crate::seal::{Keyspace, derive};
use crate::session::Session;
use crate::shelf::Shelved;
use crate::silence::IdleTimer;
use crate::tree::{Branch, MOST_DIRECT, Plan, Tree};
use crate::worker::Worker;
use crate::{Address, Credentials, Error, embedded, etcd};

/// How long an append goes unread before it is sent by the second connection too.
const HEDGE: Duration = Duration::from_millis(20);
/// How much longer than its patience a call waits for the client's thread, which may be stuck.
const SLACK: Duration = Duration::from_secs(1);

type Answered = std::sync::mpsc::Receiver<Result<Entries, Error>>;

/// Which part of a store a client is to use, and what lets it in.
#[derive(Clone)]
pub struct Access {
    /// The job's secret.
    pub key: Key,
    /// Clients that differ in this see nothing of each other's but the [common](Client::claim_common) directory.
    pub attempt: Option<String>,
    /// Where an embedded store is, if it is not at its address. It must have been [told](Client::stand_in_for) so.
    pub spare_address: Option<String>,
    /// For etcd.
    pub credentials: Credentials,
    /// Whether it only looks. A store that ends with its job does not stay for it.
    pub is_visitor: bool,
    /// How many clients may dial the store together. The more there are, the longer each waits.
    pub clients: usize,
    /// If they are more than 64 and have this, they reach the store through one another.
    pub branch: Option<Branch>,
}

/// How a client reaches the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Position {
    /// By itself, as all do.
    Alone,
    /// By itself, as one of the few that relay for the rest.
    Head,
    /// Through other ranks.
    Relayed,
}

impl Access {
    /// That of a rank, with etcd's credentials from the environment.
    pub fn new(key: Key) -> Self {
        let credentials = Credentials::from_env();
        Self {
            key,
            attempt: None,
            spare_address: None,
            credentials,
            is_visitor: false,
            clients: 1,
            branch: None,
        }
    }
}

/// One process's connection to one job's part of the store. It reconnects by itself.
///
/// Everything in the store is written once. Values are authenticated with the job's key, and those
/// that are not authentic are never returned.
pub struct Client {
    key: Key,
    /// The directory of the clients that have no attempt.
    common: Keyspace,
    commands: UnboundedSender<Command>,
    /// One for each connection.
    silences: Vec<Arc<IdleTimer>>,
    is_head: Option<Arc<AtomicBool>>,
    /// Last, so that the channel is closed by the time that it is waited for.
    _worker: Worker,
}

impl Client {
    /// Connects in the background. `on_entry` is given every entry of the log, from the first, in
    /// order and once, on the client's thread. It must not block, nor call a method here that does.
    pub fn connect(address: &str, key: Key, on_entry: OnEntry) -> Result<Self, Error> {
        Self::connect_with(address, key, Credentials::from_env(), on_entry)
    }

    /// Like [`connect`](Self::connect), which takes etcd's credentials from the environment.
    pub fn connect_with(
        address: &str,
        key: Key,
        credentials: Credentials,
        on_entry: OnEntry,
    ) -> Result<Self, Error> {
        let access = Access { credentials, ..Access::new(key) };
        Self::connect_from(address, access, Arc::new(|_| Vec::new()), on_entry)
    }

    /// Like [`connect`](Self::connect), for a machine with several NICs. If an address of the store does not
    /// answer, it is also dialled from each of the machine's own that `sources` lists for it.
    pub fn connect_from(
        address: &str,
        Access { key, attempt, spare_address, credentials, is_visitor, clients, branch }: Access,
        sources: Sources,
        on_entry: OnEntry,
    ) -> Result<Self, Error> {
        let seal = attempt.map_or(key, |name| derive(key, "attempt", name.as_bytes()));
        let keys = (seal, Keyspace::directory(key));
        let crowd = Crowd(clients.try_into().unwrap_or(u32::MAX));
        let plan = branch.filter(|_| crowd.0 > MOST_DIRECT).map(|branch| Plan {
            branch,
            size: crowd.0,
            key: seal,
            store: address.into(),
            is_head: Arc::default(),
        });
        match address.parse()? {
            Address::Etcd(members) => {
                if address.contains("https://") && credentials.ca.is_none() {
                    return Err(std::io::Error::other("https:// needs GRAYWIRE_ETCD_CACERT").into());
                }
                let root = etcd::Root::new(key, seal, credentials)?;
                Self::start::<etcd::EtcdConnection>(
                    (members, None),
                    (crowd, plan),
                    keys,
                    root,
                    sources,
                    on_entry,
                )
            }
            Address::Embedded(one) => {
                let sign = keys.1.key(&sign(one.rsplit(':').next().unwrap_or_default()));
                let spare = spare_address.map(|address| Spare { address, sign });
                let caller = Caller { key, is_visitor };
                Self::start::<embedded::EmbeddedConnection>(
                    (vec![one], spare),
                    (crowd, plan),
                    keys,
                    caller,
                    sources,
                    on_entry,
                )
            }
        }
    }

    /// Outside a tree, a store of several servers is followed at two, so
    /// that one may fall silent at no cost.
    fn start<B: Backend<Context: Send>>(
        (endpoints, spare): (Vec<String>, Option<Spare>),
        (crowd, plan): (Crowd, Option<Plan>),
        (key, common): (Key, Keyspace),
        context: B::Context,
        sources: Sources,
        on_entry: OnEntry,
    ) -> Result<Self, Error> {
        let (commands, queued) = unbounded_channel();
        let is_head = plan.as_ref().map(|it| it.is_head.clone());
        let followed = endpoints.iter().take(if plan.is_some() { 1 } else { 2 });
        let silences = Vec::from_iter(followed.map(|_| Arc::new(IdleTimer::new())));
        let names =
            Vec::from_iter(endpoints.iter().chain(spare.as_ref().map(|it| &it.address)).cloned());
        let (noted, resolver) = (silences.clone(), Resolver::start(&names, sources)?);
        let worker = Worker::start("graywire-store", async move |_| {
            let replica = Rc::new(Replica::new(key, on_entry));
            let _epitaph = Epitaph(&replica);
            let context = Rc::new((Rc::new(context), key));
            let dialer = Dialer::<Shelved<B>>::new(endpoints, crowd, resolver, context).or(spare);
            let backup = noted.get(1).map(|silence| {
                silence.begin(Instant::now());
                Session::new(dialer.backup(), silence.clone())
            });
            let primary =
                Rc::new(Session::new(dialer, noted[0].clone()).through(plan.map(Tree::new)));
            let relay = Relay::new(primary.clone());
            let run = async |(session, hedge): (&Session<Shelved<B>>, _)| {
                let on_trouble = |it| replica.update(|history| history.tell(Notice::Impaired(it)));
                tokio::join!(biased; session.maintain(on_trouble), replica.follow(session, hedge))
            };
            let sessions = [(&*primary, Duration::ZERO)].into_iter();
            tokio::select! {
                _ = join_all(sessions.chain(backup.iter().map(|it| (it, HEDGE))).map(run)) => {}
                _ = relay.run() => {}
                () = obey(&primary, &replica, &relay, queued) => {}
            }
        })?;
        Ok(Self { key, common, commands, silences, is_head, _worker: worker })
    }

    /// From now on, gives a store that has lost them the log, this client's claims, and the `charter`: the
    /// directory entries that tell this job from another with the same key. `on_notice` is called as `on_entry` is.
    ///
    /// Until then the client may have met the last job's store, and must not revive that job in the next one's.
    /// So a loss fails its later calls, and this one, with [`Error::Lapsed`].
    pub fn keep(&self, charter: &[(&str, &[u8])], on_notice: OnNotice) -> Result<(), Error> {
        let seal = |&(name, value): &(_, _)| Keyspace::directory(self.key).seal(name, value);
        let charter = charter.iter().map(seal).collect::<Result<_, _>>()?;
        self.call(|answer| Command::Keep { charter, on_notice, answer }, Duration::MAX).map(drop)
    }

    /// Says that this client's job has taken it in. From now on it sets aside any other history that the
    /// `screen` finds to be older, and gives the store its own in place of that.
    pub fn screen(&self, screen: Screen) {
        let _ = self.commands.send(Command::Screen(screen));
    }

    /// Whether it is too late to [`keep`](Self::keep).
    pub fn has_lapsed(&self) -> bool {
        matches!(self.call(Command::Check, Duration::MAX), Err(Error::Lapsed))
    }

    /// From now on, stays away from a store that has lost anything, since it may be the next job's.
    pub fn retire(&self) {
        let _ = self.commands.send(Command::Retire);
    }

    /// Adds an entry to the log unless one has this name. Returns at once, and retries until it has
    /// read it there; one client's entries keep their order. One that exceeds
    /// [`MAX_ENTRY_BYTES`](crate::MAX_ENTRY_BYTES) is reported and left out.
    pub fn append(&self, name: String, value: Vec<u8>) {
        match Keyspace::log(self.key).seal(&name, &value) {
            Ok(entry) => drop(self.commands.send(Command::Append(entry))),
            Err(error) => tracing::error!(%error, "an entry was left out of the log"),
        }
    }

    /// How long this client has been waiting for a sign of life from the store, if it is. Even an idle
    /// one asks for that every second.
    pub fn silent_for(&self) -> Option<Duration> {
        self.silences.iter().map(|silence| silence.length()).min().flatten()
    }

    /// It may change whenever a connection fails.
    pub fn position(&self) -> Position {
        match self.is_head.as_ref().map(|it| it.load(Relaxed)) {
            None => Position::Alone,
            Some(true) => Position::Head,
            Some(false) => Position::Relayed,
        }
    }

    /// Writes a directory entry unless there is one, and returns the value that stands.
    pub fn claim(&self, name: &str, value: &[u8], timeout: Duration) -> Result<Vec<u8>, Error> {
        self.claim_in(Keyspace::directory(self.key), name, value, timeout)
    }

    /// Like [`claim`](Self::claim), in the directory that is common to all of the key's [attempts](Access::attempt).
    pub fn claim_common(
        &self,
        name: &str,
        value: &[u8],
        timeout: Duration,
    ) -> Result<Vec<u8>, Error> {
        self.claim_in(self.common, name, value, timeout)
    }

    /// Lets clients take this store, at their spare address, for the one that they seek at `port`.
    pub fn stand_in_for(&self, port: u16, timeout: Duration) -> Result<(), Error> {
        self.claim_common(&sign(port), &[], timeout).map(drop)
    }

    /// The common directory's entries that begin with `prefix`, by name.
    pub fn read_common(&self, prefix: &str, timeout: Duration) -> Result<Entries, Error> {
        self.ask(
            prefix,
            Question::Wait(self.common, vec![(self.common.prefix(prefix), 0)]),
            timeout,
        )
    }

    fn claim_in(
        &self,
        directory: Keyspace,
        name: &str,
        value: &[u8],
        timeout: Duration,
    ) -> Result<Vec<u8>, Error> {
        let entry = directory.seal(name, value)?;
        self.ask(name, Question::Claim(directory, entry), timeout).map(only_value)
    }

    /// Waits until a directory entry exists.
    pub fn wait(&self, name: &str, timeout: Duration) -> Result<Vec<u8>, Error> {
        let keyspace = Keyspace::directory(self.key);
        self.ask(name, Question::Wait(keyspace, vec![(keyspace.key(name), 1)]), timeout)
            .map(only_value)
    }

    /// Each of these directory entries, if it exists. They are all asked for at once.
    pub fn read_each(
        &self,
        names: impl IntoIterator<Item = String>,
        patience: Duration,
    ) -> Result<Vec<Option<Vec<u8>>>, Error> {
        let keyspace = Keyspace::directory(self.key);
        let ask = |name: String| {
            let question = Question::Wait(keyspace, vec![(keyspace.key(&name), 0)]);
            self.send(|answer| Command::Ask { name, question, patience, answer })
        };
        let value = |answered| Ok(hear(answered, patience)?.pop().map(|(_, value)| value));
        Vec::from_iter(names.into_iter().map(ask)).into_iter().map(value).collect()
    }

    /// Waits until `count` directory entries begin with `prefix`, and returns all that do, by name.
    ///
    /// Every entry travels to every caller. In a large job, let one rank gather and publish.
    pub fn wait_all(
        &self,
        prefix: &str,
        count: usize,
        timeout: Duration,
    ) -> Result<Entries, Error> {
        let keyspace = Keyspace::directory(self.key);
        self.ask(prefix, Question::Wait(keyspace, vec![(keyspace.prefix(prefix), count)]), timeout)
    }

    /// Like [`wait_all`](Self::wait_all), but returns only the entry `name` if that comes first.
    pub fn wait_all_or(
        &self,
        prefix: &str,
        count: usize,
        name: &str,
        timeout: Duration,
    ) -> Result<Entries, Error> {
        let keyspace = Keyspace::directory(self.key);
        let wanted = vec![(keyspace.prefix(prefix), count), (keyspace.key(name), 1)];
        self.ask(prefix, Question::Wait(keyspace, wanted), timeout)
    }

    /// The log's entries whose names begin with `prefix`, by name.
    pub fn logged(&self, prefix: &str, timeout: Duration) -> Result<Entries, Error> {
        let keyspace = Keyspace::log(self.key);
        self.ask(prefix, Question::Wait(keyspace, vec![(keyspace.prefix(prefix), 0)]), timeout)
    }

    /// The thread times the question, since it can say what went wrong.
    fn ask(&self, name: &str, question: Question, patience: Duration) -> Result<Entries, Error> {
        self.call(|answer| Command::Ask { name: name.into(), question, patience, answer }, patience)
    }

    fn call(
        &self,
        command: impl FnOnce(Answer) -> Command,
        patience: Duration,
    ) -> Result<Entries, Error> {
        hear(self.send(command), patience)
    }

    fn send(&self, command: impl FnOnce(Answer) -> Command) -> Answered {
        let (answer, answered) = std::sync::mpsc::channel();
        let _ = self.commands.send(command(answer));
        answered
    }
}

fn sign(port: impl std::fmt::Display) -> String {
    format!("stands-in-for/{port}")
}

fn hear(answered: Answered, patience: Duration) -> Result<Entries, Error> {
    let answer = answered.recv_timeout(patience.saturating_add(SLACK));
    answer.map_err(|_| Error::Unreachable("the client's thread is not running".into()))?
}

fn only_value(mut entries: Entries) -> Vec<u8> {
    entries.pop().unwrap_or_default().1
}

/// Tells of a panic on the client's thread, after which the log would merely seem to be quiet.
struct Epitaph<'a>(&'a Replica);

impl Drop for Epitaph<'_> {
    fn drop(&mut self) {
        if std::thread::panicking()
            && let Ok(mut on_notice) = self.0.on_notice.try_borrow_mut()
        {
            on_notice(Notice::Died);
        }
    }
}
