//! Which epoch's end failed which calls.
//!
//! Members make the same call at different times: one before an epoch ends, and another several epochs later.
//! So the cause that a call is given depends only on its place in the count of calls, and on the closes.

use crate::Cause;
use crate::entry::Close;

/// The close of each epoch that has ended.
#[derive(Default)]
pub(super) struct Causes(Vec<Close>);

impl Causes {
    pub fn add(&mut self, close: Close) {
        self.0.push(close);
    }

    pub fn close_of(&self, epoch: u32) -> Option<&Close> {
        self.0.get(epoch as usize)
    }

    /// Why the call that came after this many others failed. An epoch whose join nobody is known to have
    /// seen commit was a recovery that did not finish, and changes no cause.
    pub fn of(&self, calls: u64) -> Cause {
        let close = self.0.iter().rfind(|it| it.start.is_some_and(|it| it.calls <= calls));
        close.or(self.0.first()).map_or(Cause::Deadline, |it| it.cause.clone())
    }
}
