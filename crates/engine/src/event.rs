//! What an engine tells observers: a stream of events, and a snapshot on request.

use graywire_datapath::NicCounters;
use graywire_multipath::NicLoad;
use graywire_plan::DegradedServer;
use graywire_transport::Counters;
use graywire_wire::{Rank, Time, Verdict};
use serde::{Deserialize, Serialize};

use crate::{Cause, GroupId};

/// Something that happened in one engine. Logs, metrics, traces and reports are all made from these.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
#[allow(missing_docs, reason = "the fields are the same throughout")]
pub enum Event {
    /// The caller made a collective call; `seq` counts the communicator's collectives.
    Called { group: GroupId, seq: u64, step: u64, bytes: u64 },
    /// This rank has its whole result, which it may not expose yet.
    Held { group: GroupId, seq: u64 },
    /// The result is in the caller's buffer.
    Returned { group: GroupId, seq: u64 },
    /// An epoch ended with `committed` collectives in all.
    Failed { group: GroupId, epoch: u32, committed: u64, cause: Cause },
    /// This rank gave up on learning an outcome.
    Fenced { group: GroupId, epoch: u32 },
    /// Every member is there.
    Joined { group: GroupId, epoch: u32 },
    /// Collectives from `seq` on spare these servers, which have the job's numbers.
    Replanned {
        group: GroupId,
        seq: u64,
        #[serde(rename = "weak")]
        degraded: Vec<DegradedServer>,
    },
    /// Collectives from `seq` on leave these servers no sums but their own, since their processors
    /// hold the others back. No link is avoided.
    Spared { group: GroupId, seq: u64, servers: Vec<u32> },
    /// A new verdict, `firsthand` if this rank's own detector or leaf gave it.
    Verdict { verdict: Verdict, firsthand: bool },
    /// This rank sends nothing more over the link.
    Excluded { link: Rank },
    /// This rank uses the link again.
    Restored { link: Rank },
    /// The server has no clean link left, and goes on over its least faulty ones.
    NoCleanPath { server: u32 },
    /// A send or a receive has timed out here. Nobody votes on those, so ranks may differ on why.
    TimedOut { cause: Cause },
    /// In the call at this `place`, this rank's sums met a NaN or an infinity in the inputs of these `senders`.
    NotFinite { group: GroupId, place: u64, senders: RankRuns },
}

/// One engine's state, for an operator.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// Each open communicator.
    pub groups: Vec<GroupSnapshot>,
    /// The verdicts that hold a link faulty, each with when this rank first knew of the fault.
    #[serde(rename = "sick")]
    pub faulty: Vec<(Verdict, Time)>,
    /// The links that this rank avoids.
    pub excluded: Vec<Rank>,
    /// The ranks that have exited and not been replaced.
    pub exited: Vec<Rank>,
    /// How its traffic is spread over its NICs.
    pub nics: Vec<NicLoad>,
    /// The counters of each of those.
    #[serde(default)]
    pub nic_counters: Vec<NicCounters>,
    /// The totals of this rank's NICs.
    pub transport: Counters,
    /// Bytes that this NIC sent for other ranks.
    pub bytes_relayed: u64,
    /// Bytes that it sent again by a second path.
    pub bytes_duplicated: u64,
    /// Frames that were corrupt, truncated or for someone else.
    pub frames_invalid: u64,
    /// Frames that reached the host and found no room.
    pub frames_missed: u64,
    /// Whole messages that were duplicates, or of an epoch that has ended.
    pub messages_stale: u64,
    /// The members of each subgroup that has not been joined. Those that have yet to open it cannot
    /// tell an operator that they belong to it.
    #[serde(default)]
    pub unjoined: Vec<(GroupId, RankRuns)>,
    /// Whether ranks have closed in good order, and nothing else has befallen the job.
    #[serde(default)]
    pub is_ending: bool,
}

/// Ranks as evenly spaced runs, so that a mesh's group takes a few bytes however large it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankRuns(Vec<(Rank, Rank, u32)>);

impl RankRuns {
    /// Each of them, in order.
    pub fn iter(&self) -> impl Iterator<Item = Rank> {
        self.0.iter().flat_map(|&(first, last, stride)| (first..=last).step_by(stride.max(1) as _))
    }

    /// Whether `rank` is one of them.
    pub fn contains(&self, rank: Rank) -> bool {
        self.0.iter().any(|&(first, last, stride)| {
            (first..=last).contains(&rank) && (rank - first).is_multiple_of(stride)
        })
    }
}

impl FromIterator<Rank> for RankRuns {
    fn from_iter<I: IntoIterator<Item = Rank>>(ranks: I) -> Self {
        let mut runs = Vec::new();
        for rank in std::collections::BTreeSet::from_iter(ranks) {
            match runs.last_mut() {
                Some((first, last, stride)) if first == last || rank - *last == *stride => {
                    (*stride, *last) = (rank - *last, rank)
                }
                _ => runs.push((rank, rank, 1)),
            }
        }
        Self(runs)
    }
}

impl Snapshot {
    /// Adds one thread's counters, which are in the order of the rank's NICs.
    pub fn count(&mut self, added: &[NicCounters]) {
        self.nic_counters.resize(self.nics.len(), NicCounters::default());
        for (own, added) in self.nic_counters.iter_mut().zip(added) {
            own.transport = [own.transport, added.transport].into_iter().sum();
            own.frames_invalid += added.frames_invalid;
            own.frames_missed += added.frames_missed;
        }
        self.transport = self.nic_counters.iter().map(|it| it.transport).sum();
        self.frames_invalid = self.nic_counters.iter().map(|it| it.frames_invalid).sum();
        self.frames_missed = self.nic_counters.iter().map(|it| it.frames_missed).sum();
    }
}

/// One communicator's state at one rank.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupSnapshot {
    /// Which.
    pub group: GroupId,
    /// How many times it has failed.
    pub epoch: u32,
    /// Whether it takes calls.
    pub joined: bool,
    /// Whether it has passed on its vote for this epoch's join, with those of the members below it.
    #[serde(default)]
    pub voted: bool,
    /// Collectives called here.
    pub called: u64,
    /// Collectives known here to have committed.
    pub committed: u64,
    /// The label of the latest call.
    pub step: Option<u64>,
    /// When the oldest unfinished call was made.
    pub waiting_since: Option<Time>,
    /// The peer of the oldest send or receive that the caller waits for, and since when.
    #[serde(default)]
    pub awaited_peer: Option<(Rank, Time)>,
}

#[test]
fn runs_hold_their_ranks_and_no_others() {
    for mask in 0..1_u32 << 10 {
        let is_in = |rank: &Rank| mask >> rank & 1 == 1;
        let runs = RankRuns::from_iter((0..10).rev().filter(is_in));
        assert!((0..12).all(|rank| runs.contains(rank) == is_in(&rank)), "{runs:?}");
    }
    assert_eq!(RankRuns::from_iter((3..4096).step_by(8)).0.len(), 1);
}
