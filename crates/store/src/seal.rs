//! Names and values, each with a message authentication code (a *tag*), so that the store need not be
//! trusted with them.
//!
//! ```text
//! key:    keyspace / name # tag of the two, in hexadecimal
//! value:  value | tag of the key's tag and the value
//! ```
//!
//! The tag in the key keeps a stranger who can write to etcd from taking a name before its owner does.

use graywire_wire::Key;

use crate::audience::LOG;
use crate::backend::StoreEntry;
use crate::{Error, MAX_ENTRY_BYTES};

/// A key of its own for each `purpose` and `name`.
pub fn derive(key: Key, purpose: &str, name: &[u8]) -> Key {
    let half = |index| u128::from(key.tag(purpose, &[&[index], name]));
    Key((half(0) << 64 | half(1)).to_le_bytes())
}

/// The tag with which a sealed value ends, and which stands for all of it.
pub fn tag_of(sealed: &[u8]) -> u64 {
    sealed.last_chunk().copied().map_or(0, u64::from_le_bytes)
}

/// The log, or the directory, of one job.
#[derive(Clone, Copy)]
pub struct Keyspace {
    key: Key,
    path: &'static str,
}

impl Keyspace {
    pub fn log(key: Key) -> Self {
        Self { key, path: LOG }
    }

    pub fn directory(key: Key) -> Self {
        Self { key, path: "dir/" }
    }

    /// What the keys of all names that begin with `prefix` begin with.
    pub fn prefix(&self, prefix: &str) -> String {
        format!("{}{prefix}", self.path)
    }

    pub fn key(&self, name: &str) -> String {
        format!("{}{name}#{:016x}", self.path, self.name_tag(name))
    }

    pub fn seal(&self, name: &str, value: &[u8]) -> Result<StoreEntry, Error> {
        if name.len() + value.len() > MAX_ENTRY_BYTES {
            return Err(Error::TooLarge(name.into()));
        }
        let value = [value, &self.value_tag(name, value)].concat().into();
        Ok(StoreEntry { key: self.key(name), value })
    }

    /// The name in `key`, unless a stranger made it.
    pub fn name<'a>(&self, key: &'a str) -> Option<&'a str> {
        let (name, _) = key.strip_prefix(self.path)?.rsplit_once('#')?;
        (self.key(name) == key).then_some(name)
    }

    pub fn open(&self, name: &str, sealed: &[u8]) -> Result<Vec<u8>, Error> {
        match sealed.split_last_chunk() {
            Some((value, tag)) if *tag == self.value_tag(name, value) => Ok(value.to_vec()),
            _ => Err(Error::Tampered(name.into())),
        }
    }

    /// What an entry says, unless a stranger made or changed it.
    pub fn value(&self, entry: &StoreEntry) -> Option<Vec<u8>> {
        self.open(self.name(&entry.key)?, &entry.value).ok()
    }

    fn name_tag(&self, name: &str) -> u64 {
        self.key.tag("store name", &[self.path.as_bytes(), name.as_bytes()])
    }

    fn value_tag(&self, name: &str, value: &[u8]) -> [u8; 8] {
        self.key.tag("store value", &[&self.name_tag(name).to_le_bytes(), value]).to_le_bytes()
    }
}
