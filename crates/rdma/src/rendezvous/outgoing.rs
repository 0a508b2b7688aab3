//! The messages that one peer has yet to say that it has.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeBounds;
use std::sync::Arc;

use super::loan::Loan;
use super::notes::Transfer;

#[derive(Default)]
pub(super) struct Outgoing {
    loans: BTreeMap<Transfer, Arc<Loan>>,
    /// Those that the peer wants announced, which may not be here yet.
    asked: BTreeSet<Transfer>,
    /// Those that have just come, or have just been granted or asked for.
    due: VecDeque<Transfer>,
}

impl Outgoing {
    pub fn add(&mut self, transfer: Transfer, loan: Arc<Loan>) {
        self.loans.insert(transfer, loan);
        self.due.push_back(transfer);
    }

    pub fn get(&self, transfer: Transfer) -> Option<&Arc<Loan>> {
        self.loans.get(&transfer)
    }

    pub fn note_granted(&mut self, transfer: Transfer) {
        self.due.push_back(transfer);
    }

    pub fn handle_ask(&mut self, transfer: Transfer) {
        self.asked.insert(transfer);
        self.due.push_back(transfer);
    }

    /// The next message that a lane may have a grant for, and whether it is to be announced.
    pub fn poll_due(&mut self) -> Option<(Transfer, &Arc<Loan>, bool)> {
        loop {
            let transfer = self.due.pop_front()?;
            if let Some(loan) = self.loans.get(&transfer) {
                let is_asked = self.asked.remove(&transfer);
                is_asked.then(|| loan.note_matched());
                return Some((transfer, loan, is_asked));
            }
        }
    }

    /// Learns that the peer has these messages.
    pub fn settle(&mut self, transfers: impl RangeBounds<Transfer>) {
        self.loans.extract_if(transfers, |_, _| true).for_each(|(_, loan)| loan.note_filled());
    }

    pub fn withdraw(&mut self, stream: u32) {
        self.loans.retain(|transfer, _| transfer.0 != stream);
        self.asked.retain(|transfer| transfer.0 != stream);
    }
}
