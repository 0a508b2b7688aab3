//! The kinds of job that a campaign draws.

/// Which job a seed stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Family {
    /// Deadlines of 300 ms at most. These are quick to run, but over before a faulty link's hold is.
    Short,
    /// Deadlines and faults eight times as long, which outlast holds and every timer of the engine's.
    Long,
    /// The short faults and deadlines, in a job that goes on stepping for seconds, while its links return to service.
    Leisurely,
    /// The same with deadlines eight times as long, so that a step outlasts its faults and keeps its epoch.
    Patient,
    /// The short faults, with callers that do as they please after an error. Only their calls are judged.
    Unruly,
    /// The same callers also resync, forget to acknowledge, and shrink to two sides that compete.
    Rejoining,
    /// The short faults, and the loss of the store with the first server. The store may also forget its latest
    /// entries whenever a fault begins or ends.
    Forgetful,
    /// Direct mode on plain switches, with or without a subnet for each rail. Hosts cannot always tell
    /// which link is at fault there, so their mistakes are listed apart from the violations.
    Direct,
    /// Large calls in direct mode, as the library runs them: dealt to workers and sent as trains, on
    /// servers of up to 8 ranks that share as many NICs.
    Large,
}
