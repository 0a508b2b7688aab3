//! What one client knows of the store's past: a replica of the log, and the directory entries that it relies on.
//!
//! A store may come back with less than it had confirmed. So each new connection is compared with this
//! replica before anything is written to it, and the store is given what it lacks, in order. All clients then
//! go on reading one log, unless somebody who had missed the lost entries wrote first. The log has then *forked*,
//! and the branches are merged: every client gets every entry, but not all in the same order.

use std::collections::{HashMap, HashSet, VecDeque};
use std::num::NonZeroU64;

use crate::backend::{Batch, Cursor, StoreEntry};
use crate::seal::{Keyspace, tag_of};

const OTHER_RUN: &str = "it now serves another run of the job, so no rank of this one can be replaced; if that run \
                         has ended, start the store again with an empty disk";

/// What a client that [keeps](crate::Client::keep) the store's history is told, in order with the log's entries.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notice {
    /// The store had lost this many entries, and has been given them back.
    Refilled(usize),
    /// The entries that follow come from this one process, which cannot forget while it runs. Each comes after all
    /// that are before it in that process's log. A store of several servers, like etcd, never says this.
    Instance(NonZeroU64),
    /// Something is wrong with the store, which may yet mend.
    Impaired(String),
    /// A running job has set aside the history that this client had read, and has not taken it in.
    Outdated,
    /// The client's thread has panicked, and nothing more will be read.
    Died,
}

/// What a [`History`] has for the client's owner.
#[derive(Debug, PartialEq, Eq)]
pub enum Output {
    Entry(Vec<u8>),
    Notice(Notice),
}

/// What a client does about a store that has lost something.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It does not know yet which job it belongs to, so it gives up its history.
    Guest,
    /// It gives back what was lost.
    Keeper,
    /// Its job may be over, and the store the next one's, so it stays away.
    Retired,
}

/// How far one connection after another has confirmed the replica.
#[derive(Default)]
pub struct Reader {
    pub cursor: Cursor,
    /// The places in the replica of the entries that the store has shown.
    confirmed: Vec<bool>,
    /// Whether it has met a damaged entry, and so waits for another disk or another member.
    is_stuck: bool,
}

/// This client must stay away from the store that it has reached.
#[derive(Debug, PartialEq, Eq)]
pub struct Distrusted;

pub struct History {
    keyspace: Keyspace,
    pub role: Role,
    log: Vec<StoreEntry>,
    places: HashMap<String, usize>,
    /// The new keys of entries that have been passed on already, and whose names were then taken in a fork.
    aliases: HashSet<String>,
    /// Appends stay here until they have been read, since the store may lose one that it has confirmed.
    outbox: VecDeque<StoreEntry>,
    /// The entries that tell this job from another with the same key.
    pub charter: Vec<StoreEntry>,
    /// The entries that stood when this client claimed their names.
    pub claims: Vec<StoreEntry>,
    instance: Option<NonZeroU64>,
    /// Whether the store lost something while this client was a guest.
    pub has_lapsed: bool,
    has_met_other_job: bool,
    outputs: VecDeque<Output>,
}

impl History {
    pub fn new(keyspace: Keyspace) -> Self {
        let (log, places, aliases, outbox, charter, claims, outputs) = Default::default();
        Self {
            keyspace,
            role: Role::Guest,
            log,
            places,
            aliases,
            outbox,
            charter,
            claims,
            instance: None,
            has_lapsed: false,
            has_met_other_job: false,
            outputs,
        }
    }

    /// Becomes a keeper, whose notices begin here.
    pub fn keep(&mut self, charter: Vec<StoreEntry>) {
        (self.role, self.charter) = (Role::Keeper, charter);
        self.tell_instance();
    }

    pub fn length(&self) -> usize {
        self.log.len()
    }

    pub fn log(&self) -> &[StoreEntry] {
        &self.log
    }

    /// The charter comes first, and then the latest claim, so that nobody takes this process's claims
    /// for those of a job that has yet to begin.
    pub fn directory(&self) -> Vec<StoreEntry> {
        self.charter.iter().chain(self.claims.iter().rev()).cloned().collect()
    }

    pub fn is_logged(&self, entry: &StoreEntry) -> bool {
        self.places.contains_key(&entry.key)
    }

    pub fn outbox(&self) -> impl Iterator<Item = &StoreEntry> {
        self.outbox.iter()
    }

    pub fn append(&mut self, entry: StoreEntry) {
        // When thousands of ranks report the same thing, most see it logged before they send it.
        if !self.is_logged(&entry) {
            self.outbox.push_back(entry);
        }
    }

    /// The replica's entries that the store has not shown, among the first `count`.
    pub fn unconfirmed(&self, reader: &Reader, count: usize) -> Vec<StoreEntry> {
        let is_missing =
            |place: &usize| self.follows(reader) && reader.confirmed.get(*place) != Some(&true);
        (0..count).filter(is_missing).map(|place| self.log[place].clone()).collect()
    }

    /// Takes note that the store has lost something, and says whether to give it back.
    pub fn handle_loss(&mut self) -> Result<bool, Distrusted> {
        match self.role {
            Role::Guest => {
                self.has_lapsed = true;
                Ok(false)
            }
            Role::Keeper => Ok(true),
            Role::Retired => Err(Distrusted),
        }
    }

    /// Takes note that the store holds another charter.
    pub fn handle_other_job(&mut self) -> Distrusted {
        if !std::mem::replace(&mut self.has_met_other_job, true) {
            self.tell(Notice::Impaired(OTHER_RUN.into()));
        }
        Distrusted
    }

    pub fn handle_batch(&mut self, reader: &mut Reader, batch: Batch) -> Result<(), Distrusted> {
        if batch.is_from_start {
            (reader.confirmed, reader.is_stuck) = Default::default();
        }
        if std::mem::replace(&mut self.instance, batch.instance) != batch.instance {
            self.tell_instance();
        }
        let read = batch.entries.into_iter().try_for_each(|entry| self.read(reader, entry));
        reader.cursor = if read.is_ok() { batch.reached } else { Cursor::default() };
        self.outbox.retain(|entry| !self.places.contains_key(&entry.key));
        read
    }

    pub fn tell(&mut self, notice: Notice) {
        self.outputs.push_back(Output::Notice(notice));
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn tell_instance(&mut self) {
        self.outputs.extend(self.instance.map(|it| Output::Notice(Notice::Instance(it))));
    }

    fn read(&mut self, reader: &mut Reader, entry: StoreEntry) -> Result<(), Distrusted> {
        let Some(name) = self.keyspace.name(&entry.key).filter(|_| self.follows(reader)) else {
            return Ok(());
        };
        let known = self.places.get(&entry.key).copied();
        let place = known.unwrap_or(self.log.len());
        match self.keyspace.open(name, &entry.value) {
            Ok(_) if self.log.get(place) == Some(&entry) => {}
            Ok(value) if known.is_none() => {
                self.outputs
                    .extend((!self.aliases.contains(&entry.key)).then_some(Output::Entry(value)));
                self.places.insert(entry.key.clone(), place);
                self.log.push(entry);
            }
            Ok(value) => {
                if self.handle_loss()? {
                    self.outputs.push_back(Output::Entry(value));
                    let displaced = std::mem::replace(&mut self.log[place], entry);
                    self.rename(&displaced);
                }
            }
            // It was read before it was tampered with.
            Err(_) if known.is_some() => {}
            // To skip it would leave this client with less than those who read it in time.
            Err(error) => self.stop(reader, error.to_string()),
        }
        reader.confirmed.resize(reader.confirmed.len().max(place + 1), false);
        reader.confirmed[place] = true;
        Ok(())
    }

    /// Appends an entry whose name has been taken under another, which is the same for all who hold it.
    fn rename(&mut self, entry: &StoreEntry) -> Option<()> {
        let name = self.keyspace.name(&entry.key)?;
        let value = self.keyspace.open(name, &entry.value).ok()?;
        let alias =
            self.keyspace.seal(&format!("{name}~{:x}", tag_of(&entry.value)), &value).ok()?;
        self.aliases.insert(alias.key.clone());
        self.append(alias);
        Some(())
    }

    fn follows(&self, reader: &Reader) -> bool {
        !self.has_lapsed && !reader.is_stuck
    }

    fn stop(&mut self, reader: &mut Reader, why: String) {
        reader.is_stuck = true;
        tracing::error!(why, "the log can be followed no further");
        self.tell(Notice::Impaired(format!("its log can be followed no further: {why}")));
    }
}

#[test]
fn a_client_that_has_met_a_damaged_entry_reads_on_once_the_store_has_a_sound_disk() {
    let keyspace = Keyspace::log(graywire_wire::Key([1; 16]));
    let (mut history, mut reader) = (History::new(keyspace), Reader::default());
    let mut read = |entries: [StoreEntry; 2]| {
        let (entries, reached) = (entries.into(), Cursor::default());
        let batch = Batch { entries, is_from_start: true, reached, instance: None };
        history.handle_batch(&mut reader, batch).unwrap();
        Vec::from_iter(std::iter::from_fn(|| history.poll_output()))
    };
    let [a, b] = ["a", "b"].map(|it| keyspace.seal(it, it.as_bytes()).unwrap());
    let damaged = StoreEntry { value: b.value.clone(), ..a.clone() };
    assert!(matches!(read([damaged, b.clone()])[..], [Output::Notice(Notice::Impaired(_))]));
    assert_eq!(read([a, b]), ["a", "b"].map(|it| Output::Entry(it.into())));
}
