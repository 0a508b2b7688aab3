//! Buffers that callers lend, so that NICs can move messages with no copy.

use std::collections::BTreeMap;
use std::io::{Error, ErrorKind, Result};
use std::sync::Arc;
use std::time::Duration;

use graywire_os::fork::ProcessLocal;
use graywire_os::tuning::SEND_RETRY;
use graywire_rdma::rendezvous::{Loan, Memory};
use graywire_verbs::VerbsNic;

use super::stopwatch::Stopwatch;
use crate::now;

/// Of a longer gap between a caller's polls, only this part of the deadline counts.
const GAPS_A_DEADLINE: u32 = 4;

/// The thread's side of all loans.
pub(super) type Rendezvous = graywire_rdma::rendezvous::Rendezvous<VerbsNic>;

/// Memory that is [registered](super::Node::register) with a node's RDMA NICs until this is dropped.
pub struct Region(pub(super) ProcessLocal<Arc<graywire_verbs::Region>>);

/// A message, or the room for one.
#[derive(Clone, Debug)]
pub struct Buffer {
    pub(super) memory: Memory,
    /// Whether its reader acts on bytes as they land, as a GPU does under NCCL's protocols LL and
    /// LL128. Unless the fabric is trusted, such a buffer is given only bytes that have been checked.
    pub is_polled: bool,
}

impl Buffer {
    /// So many `bytes` at `data`. Outside a `region` they must be the host's, and are copied.
    pub fn new(data: *mut u8, bytes: usize, region: Option<&Region>) -> Self {
        // An empty message may have no address.
        let address = data.expose_provenance().max(1);
        let memory = match region.filter(|it| !it.0.is_inherited()) {
            Some(region) => region.0.memory(address, bytes),
            None => Memory { address, bytes, keys: Vec::new(), is_host: true },
        };
        Self { memory, is_polled: false }
    }

    /// As much of it as the processor can reach, which is all or none.
    pub(super) fn reachable(&self) -> *mut [u8] {
        let Memory { address, bytes, is_host, .. } = self.memory;
        let start = std::ptr::with_exposed_provenance_mut(address);
        std::ptr::slice_from_raw_parts_mut(start, if is_host { bytes } else { 0 })
    }
}

/// The loans that one end of a connection has made, by their messages' marks. Each has the time for
/// which its return has been awaited.
#[derive(Default)]
pub(super) struct Loans(BTreeMap<u64, (Arc<Loan>, Stopwatch)>);

impl Loans {
    pub fn add(&mut self, mark: u64, loan: Arc<Loan>) {
        self.0.insert(mark, (loan, Stopwatch::default()));
    }

    pub fn first_mark(&self) -> Option<u64> {
        self.0.keys().next().copied()
    }

    pub fn is_filled(&self, mark: u64) -> bool {
        self.0.get(&mark).is_some_and(|(loan, _)| loan.is_filled())
    }

    /// Whether the loan of this mark, if there is one, has been returned. One that is to be `filled`
    /// counts only if it has been, and gives its message's length. The `deadline` runs once both ends
    /// have lent their buffers.
    pub fn settle(
        &mut self,
        mark: u64,
        filled: Option<&mut usize>,
        deadline: Duration,
    ) -> Result<bool> {
        let Some((loan, waited)) = self.0.get_mut(&mark) else { return Ok(true) };
        match (Loan::outcome(loan), filled) {
            (Some(true), Some(filled)) => *filled = loan.length(),
            (Some(_), None) => {}
            (Some(false), Some(_)) if loan.length() > loan.room() => {
                return Err(too_long(loan.room()));
            }
            _ => return check_deadline(loan, waited, deadline).map(|()| false),
        }
        self.0.remove(&mark);
        Ok(true)
    }

    /// Fails if the loan of this mark has waited for the network for the whole `deadline`.
    pub fn check(&mut self, mark: u64, deadline: Duration) -> Result<()> {
        self.0
            .get_mut(&mark)
            .map_or(Ok(()), |(loan, waited)| check_deadline(loan, waited, deadline))
    }

    /// Follows a close. Waits for the fences, which only a broken NIC keeps until the `deadline`.
    pub fn recall(&mut self, deadline: Duration) {
        let mut waited = Stopwatch::default();
        for (loan, _) in self.0.values_mut() {
            while Loan::outcome(loan).is_none() && !is_overdue(&mut waited, deadline) {
                std::thread::sleep(SEND_RETRY);
            }
            loan.recall();
        }
    }
}

fn is_overdue(waited: &mut Stopwatch, deadline: Duration) -> bool {
    waited.read(now(), deadline / GAPS_A_DEADLINE) > deadline
}

fn check_deadline(loan: &Loan, waited: &mut Stopwatch, deadline: Duration) -> Result<()> {
    let problem = "the NICs have not finished with a message within the deadline";
    match loan.is_matched() && is_overdue(waited, deadline) {
        true => Err(Error::new(ErrorKind::TimedOut, problem)),
        false => Ok(()),
    }
}

pub(super) fn too_long(room: usize) -> Error {
    let problem = format!("a message is longer than the {room} bytes posted for it");
    Error::new(ErrorKind::InvalidData, problem)
}

#[cfg(test)]
#[allow(unsafe_code)]
mod tests;
