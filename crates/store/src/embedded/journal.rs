//! The embedded store's write-ahead log, which is its only file: a title, then its entries in order.
//!
//! ```text
//! record:  length: u32 | body | tag of the record's offset and body
//! ```
//!
//! A crash can leave the last batch in any state, so recovery keeps the records up to the first bad one and
//! cuts off the rest. But a good record after a bad one is taken for damage, and the file is refused.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::unix::fs::FileExt;

use graywire_wire::Key;
use serde::Serialize;

use crate::backend::StoreEntry;
use crate::{Error, MAX_ENTRY_BYTES};

/// Its tag shows whose file it is.
const TITLE: &str = "a graywire store";
/// A record's length and tag.
const FRAME_BYTES: usize = 4 + 8;

pub struct Journal {
    file: File,
    key: Key,
    /// How much of the file is known to be good.
    length: u64,
    /// The records that are to follow that.
    unwritten: Vec<u8>,
    syncs: bool,
}

impl Journal {
    /// Reads what `file` holds, or begins it if it is empty.
    pub fn recover(
        mut file: File,
        key: Key,
        syncs: bool,
    ) -> Result<(Self, Vec<StoreEntry>), Error> {
        let mut bytes = Vec::new();
        if file.metadata()?.len() > 0 {
            file.rewind()?;
            file.read_to_end(&mut bytes)?;
        }
        let (mut length, mut entries) = (0, Vec::new());
        while let Some(body) = record_at(key, &bytes, length) {
            if length > 0 {
                entries.push(postcard::from_bytes(body).map_err(|_| Error::BadFile("is damaged"))?);
            }
            length += FRAME_BYTES + body.len();
        }
        if (length..bytes.len()).any(|offset| record_at(key, &bytes, offset).is_some()) {
            return Err(Error::BadFile("is damaged: it has a good record after a bad one"));
        } else if length == 0 && bytes.len() > FRAME_BYTES + 1 + TITLE.len() {
            return Err(Error::BadFile("belongs to another job, or is not a store's"));
        }
        file.set_len(length as u64)?;
        let mut journal = Self { file, key, length: length as u64, unwritten: Vec::new(), syncs };
        if length == 0 {
            journal.push(&TITLE)?;
        }
        Ok((journal, entries))
    }

    /// Adds a record to those that the next [`flush`](Self::flush) writes.
    pub fn push(&mut self, record: &impl Serialize) -> io::Result<()> {
        let body = postcard::to_stdvec(record).map_err(io::Error::other)?;
        let tag = tag(self.key, self.length + self.unwritten.len() as u64, &body);
        self.unwritten.extend([&(body.len() as u32).to_le_bytes()[..], &body, &tag].concat());
        Ok(())
    }

    /// Writes the new records, and if it syncs, waits until they would survive a loss of power. After a
    /// failure, the next call writes them all again.
    pub fn flush(&mut self) -> io::Result<()> {
        self.file.write_all_at(&self.unwritten, self.length)?;
        if self.syncs {
            self.file.sync_data()?;
        }
        self.length += std::mem::take(&mut self.unwritten).len() as u64;
        Ok(())
    }
}

/// The body of the record at `offset`, if there is a good one.
fn record_at(key: Key, file: &[u8], offset: usize) -> Option<&[u8]> {
    let (length, rest) = file.get(offset..)?.split_first_chunk()?;
    let length = Some(u32::from_le_bytes(*length) as usize).filter(|&it| it < 2 * MAX_ENTRY_BYTES);
    let (body, rest) = rest.split_at_checked(length?)?;
    (*rest.first_chunk()? == tag(key, offset as u64, body)).then_some(body)
}

fn tag(key: Key, offset: u64, body: &[u8]) -> [u8; 8] {
    key.tag("store record", &[&offset.to_le_bytes(), body]).to_le_bytes()
}
