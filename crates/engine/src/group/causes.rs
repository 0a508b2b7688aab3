//! Which epoch's end failed which calls.
//!
//! Members make the same call at different times: one before an epoch ends, and another several epochs later.
//! So the cause that a call is given depends only on its place in the count of calls, and on the log.

use crate::Cause;

/// For each epoch that has ended, how many calls came before it, and why it ended.
#[derive(Default)]
pub(super) struct Causes(Vec<(u64, Cause)>);

impl Causes {
    /// An epoch whose join nobody logged as committed was a recovery that did not finish, and changes no cause.
    pub fn add(&mut self, earlier_calls: Option<u64>, cause: Cause) {
        let earlier_calls = earlier_calls.or(self.0.is_empty().then_some(0));
        self.0.extend(earlier_calls.map(|calls| (calls, cause)));
    }

    /// Why the call that came after this many others failed.
    pub fn of(&self, calls: u64) -> Cause {
        let epoch = self.0.iter().rfind(|&&(earlier_calls, _)| earlier_calls <= calls);
        epoch.or(self.0.first()).map_or(Cause::Deadline, |(_, cause)| cause.clone())
    }
}
