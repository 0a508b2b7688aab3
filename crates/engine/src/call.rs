//! What the application asks for, and what it gets back.

use std::fmt;
use std::time::Duration;

use graywire_datapath::{Buffers, GroupId, Ticket};
use graywire_plan::{Collective, Member};
use graywire_sum::{Dtype, Op, SumMode};
use graywire_wire::Rank;
use serde::{Deserialize, Serialize};

/// One collective call. Every member must make the same one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Call {
    /// What moves where.
    pub collective: Collective,
    /// The count of elements, as [`Collective`] defines it.
    pub elements: usize,
    /// Their type.
    pub dtype: Dtype,
    /// The operation, for collectives that reduce.
    pub op: Op,
    /// How floats are added.
    pub sum: SumMode,
    /// The caller's label for errors; by default, how many calls came before, whether or not they succeeded.
    pub step: Option<u64>,
}

/// Something for a communicator to do.
pub enum Request {
    /// Waits until every member has asked the same. It must come first, and again after any
    /// [`Error::Failed`] or [`Error::Fenced`]; until it succeeds, other requests repeat that error.
    ///
    /// Each member's n-th collective runs with every other's n-th, whether or not earlier ones failed. So
    /// if a member has made fewer than another when they join, its next ones fail until it has made as many.
    /// A replacement has no such count, so once one has joined they end as [`Error::ResyncNeeded`].
    Join,
    /// Waits until every member has asked the same, and counts them all as having made as many collectives. It is
    /// for callers that go on from one place whatever each had reached.
    ///
    /// All get [`Error::ResyncNeeded`] unless they must have been stopped by the same call: none has
    /// a fenced call that may have committed, or has used messages or another communicator since
    /// the job's last resync.
    ///
    /// If the communicator is whole, its calls that are under way fail, as do those of members that only join.
    ///
    /// It discards the messages that were sent before it.
    Resync,
    /// A `Resync` in which each caller says at which step it is. Only this lets collectives run
    /// after a replacement has joined. If the steps differ it ends as [`Error::StepMismatch`].
    ResyncAt(u64),
    /// Leaves the communicator, and joins another of these `ranks`, which goes on with its count of calls. Of
    /// requests for different ranks, one succeeds at most, and the others' end as [`Error::LeftOut`].
    Shrink {
        /// The communicator that this one was shrunk from, however many times; otherwise itself.
        origin: GroupId,
        /// The job's ranks that remain.
        ranks: Vec<Rank>,
    },
    /// A collective, with one outcome for all members. One that does not pass [`Call::check`] is counted
    /// like any other, and fails on them all.
    Collective(Call, Box<dyn Buffers>),
    /// Sends the input to one member. It completes once the input is copied, which waits while that
    /// member has 256 MiB of this one's messages yet to receive.
    Send {
        /// The receiver.
        to: Member,
        /// Matched against the receiver's.
        tag: u32,
        /// The message.
        buffers: Box<dyn Buffers>,
    },
    /// Like `Send`, but it completes only once the message is whole in the receiver's process, even if the communicator
    /// fails meanwhile. So this process may then end in any way. If it times out or is abandoned, its message may still
    /// be received, and its stream is broken.
    Deliver {
        /// The receiver.
        to: Member,
        /// Matched against the receiver's.
        tag: u32,
        /// The message.
        buffers: Box<dyn Buffers>,
    },
    /// Fills the output with the oldest message that matches. One of another size is left for the next receive.
    Receive {
        /// The sender, or `None` for anyone.
        from: Option<Member>,
        /// Matched against the sender's.
        tag: u32,
        /// Room for exactly the message.
        buffers: Box<dyn Buffers>,
    },
}

/// One end of the messages of a tag between two processes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamEnd {
    /// Those to this member, with this tag.
    To(Member, u32),
    /// Those from this member, or from anyone, with this tag.
    From(Option<Member>, u32),
}

impl Request {
    /// The stream of a send or a receive.
    pub fn stream(&self) -> Option<StreamEnd> {
        match *self {
            Self::Send { to, tag, .. } | Self::Deliver { to, tag, .. } => {
                Some(StreamEnd::To(to, tag))
            }
            Self::Receive { from, tag, .. } => Some(StreamEnd::From(from, tag)),
            Self::Join
            | Self::Resync
            | Self::ResyncAt(_)
            | Self::Shrink { .. }
            | Self::Collective(..) => None,
        }
    }

    /// Its memory, unless it is a join or a shrink.
    pub fn buffers_mut(&mut self) -> Option<&mut Box<dyn Buffers>> {
        match self {
            Self::Join | Self::Resync | Self::ResyncAt(_) | Self::Shrink { .. } => None,
            Self::Collective(_, buffers)
            | Self::Send { buffers, .. }
            | Self::Deliver { buffers, .. }
            | Self::Receive { buffers, .. } => Some(buffers),
        }
    }

    pub(crate) fn into_buffers(mut self) -> Option<Box<dyn Buffers>> {
        self.buffers_mut().map(|it| std::mem::replace(it, Box::new(Vec::new())))
    }
}

/// The end of a request.
pub struct Completion {
    /// Which request.
    pub ticket: Ticket,
    /// How it ended.
    pub result: Result<Done, Error>,
    /// The caller's memory, untouched after an error.
    pub buffers: Option<Box<dyn Buffers>>,
}

/// A request's success.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Done {
    /// The communicator is whole.
    Joined {
        /// How many times it has failed.
        epoch: u32,
        /// How many collectives it has committed in all.
        committed: u64,
    },
    /// The shrink has won, and its communicator can be opened by its [name](crate::shrunk_name).
    Shrunk {
        /// How many shrinks have won, this one included.
        generation: u32,
    },
    /// The collective committed, or the message was sent.
    Finished,
    /// A message came from this member.
    Received(Member),
}

/// A collective whose caller was told [`Error::Fenced`], or was interrupted, and how it ended for the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FencedCall {
    /// How many calls came before it.
    pub place: u64,
    /// Its label, or else its place.
    pub step: u64,
    /// Whether it committed, so that the others have gone on, or else failed on all. `None` while this rank
    /// cannot tell, which it can once it has recovered unless the evidence was lost.
    pub committed: Option<bool>,
}

/// How far a rank's messages have got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// Each that was sent OK has reached its receiver's process, or a resync has discarded it.
    Complete,
    /// A send has not ended, or a message still has time to arrive.
    UnderWay,
    /// This rank had not confirmed one when its deadline passed or its process ended.
    Failed(Rank),
}

/// Why a request did not succeed. Whatever the error, the caller's buffers are as they were.
///
/// The last five come from a driver, and never from the engine.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Error {
    /// The step failed, and succeeded on no rank. The communicator must recover, by joining again.
    #[error("step {step} failed: {cause}")]
    Failed {
        /// The call's label.
        step: u64,
        /// How many of the communicator's collectives committed; all later ones did not.
        committed: u64,
        /// Why, and who.
        cause: Cause,
    },
    /// This rank could not learn the outcome in time, or lacks a result that others have. It must
    /// join again. Its collectives are counted and end in this way until it has then acknowledged the
    /// [`FencedCall`]s, or resynced. If one of them committed, it must resync.
    #[error(
        "step {step} fenced: this rank was cut off, paused or interrupted, and the job may have gone on; \
         it must recover and acknowledge, or resync"
    )]
    Fenced {
        /// The call's label.
        step: u64,
    },
    /// The callers are not known to be at one place. Every member's calls end in this way,
    /// as does a resync with no step, until all have made a [`Request::ResyncAt`] with one step.
    #[error(
        "a rank has been replaced or has joined anew after an error, or the ranks may be at \
         different steps, so their next calls might not match; every member, replacements \
         included, must call `resync(step)` on each communicator, with the step that it will do \
         next (`graywire.torch.recover(step)` under PyTorch, `resync_at` in Rust). A program with \
         subgroups or messages needs that after any error, unless it repeats only the call that \
         failed, and says so with GRAYWIRE_RETRY_IN_PLACE=true"
    )]
    ResyncNeeded,
    /// The members gave different steps in a resync. All of them are told the same.
    #[error(
        "the ranks are at different steps, from {lowest} to {highest}; those that are behind, or were left out, must \
         take their state from member {leader}, or all go back to a checkpoint, and every member \
         must call `resync(step)` again with one step (`graywire.torch.recover(step)` under PyTorch)"
    )]
    StepMismatch {
        /// The lowest step that a member gave.
        lowest: u64,
        /// The highest.
        highest: u64,
        /// The first member that gave the highest.
        leader: Member,
    },
    /// Another process holds this rank now, or the others have been told that this one has exited. It can do
    /// nothing more.
    #[error(
        "another process has taken over this rank, or must, as the job holds this one to have exited"
    )]
    Superseded,
    /// Others have shrunk the communicator first, and this rank is not among them. It may only recover the
    /// communicator that they left, if they all come back to it. A join gets it too, in a shrunk communicator that a
    /// later one has taken the place of.
    #[error("the job has shrunk, and gone on without this rank")]
    LeftOut,
    /// The job may have shrunk, and committed steps without this rank, in processes that have all been replaced since.
    /// One join is refused so, and the next takes the job back to this rank's state.
    #[error(
        "the job may have shrunk and gone on without this rank, in processes that have since been replaced, so steps \
         may have committed that no running rank has; start the job again from its last checkpoint, or resync again \
         to go on from this rank's older state"
    )]
    Outlived,
    /// A join, a send or a receive found no partner in time.
    #[error("timed out after {0:?}")]
    TimedOut(Duration),
    /// An earlier send or receive of this tag between these members timed out, and this one would take its place.
    /// Or a resync did, which has yet taken effect.
    #[error(
        "a send or a receive with tag {tag} has timed out or been interrupted, or a resync has timed out, and later ones fail until a resync"
    )]
    StreamBroken {
        /// The tag.
        tag: u32,
    },
    /// The request made no sense, and was not started.
    #[error("invalid request: {0}")]
    Invalid(String),
    /// A setting is missing or malformed.
    #[error("bad settings: {0}")]
    Settings(String),
    /// The store, the network or the operating system did not let this rank start.
    #[error("could not start: {0}")]
    Start(String),
    /// The communicator was closed, or its engine broke down. The outcome of a call that was under
    /// way is unknown.
    #[error("the communicator has stopped: {0}")]
    Stopped(String),
    /// A process's first join timed out though every rank had started, so the network is the likely cause. Or it was a
    /// retry, and gave up with another rank's. Or any join or shrink timed out while replacements were barred, as the text says.
    /// Or a member's rank has gone to an [uninvited process](crate::Engine::handle_uninvited).
    #[error("{0}")]
    NotJoined(String),
    /// The communicator has been closed, but this rank had not confirmed a message that was sent OK.
    #[error(
        "a message to rank {0} was not confirmed by its deadline or that rank's exit, and may be lost"
    )]
    Undelivered(Rank),
}

/// A rank, as an error names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FailedRank {
    /// Its rank in the job.
    pub rank: Rank,
    /// Its server.
    pub server: u32,
}

impl fmt::Display for FailedRank {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "rank {} (server {})", self.rank, self.server)
    }
}

/// What else goes into a call's digest.
const UNSEEN: &str = "; one of them may have heard an error from before the last resync, and then \
    every member must call `resync(step)` again";

/// Why a step failed. Every rank is given the same.
#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error, Serialize, Deserialize)]
pub enum Cause {
    /// A process ended.
    #[error("{0} exited")]
    Exited(FailedRank),
    /// A new process took over a rank.
    #[error("{0} was restarted")]
    Restarted(FailedRank),
    /// A rank was paused or cut off, or its NIC reached nobody, for longer than any other held the step up.
    #[error("{0} stopped answering")]
    Silent(FailedRank),
    /// Two ranks could not hear each other, and the fault may lie with either's server. The first is the likelier.
    #[error("{0} lost touch with {1}; check the links and ranks of both servers")]
    #[serde(rename = "Apart")]
    Partitioned(FailedRank, FailedRank),
    /// A rank was alive, but did not make the call in time.
    #[error("{0} had not made the call by the deadline")]
    Late(FailedRank),
    /// Ranks made different calls.
    #[error("{odd} called {called}, but {other} called {expected}{}", if called == expected { UNSEEN } else { "" })]
    Mismatch {
        /// The rank that differs from most.
        odd: FailedRank,
        /// Its call.
        called: String,
        /// A rank of the majority.
        other: FailedRank,
        /// The majority's call.
        expected: String,
    },
    /// Ranks made like calls, but what one sent is not what another expected.
    #[error("what {0} sent or expected does not fit the other ranks' calls; check the splits")]
    #[serde(rename = "Misfit")]
    SizeMismatch(FailedRank),
    /// A rank's caller gave up.
    #[error("{0} abandoned the step")]
    Abandoned(FailedRank),
    /// Every rank answered, but the data did not get through in time, or the call before ended so much later on
    /// some ranks that they could not make this one in time.
    #[error(
        "the deadline passed with every rank answering, so the network is too slow or lossy, or was in the call before"
    )]
    Deadline,
    /// A rank's caller made the call when it had not recovered from an earlier one.
    #[error(
        "{0} made the call before it had recovered; if ranks have made different numbers of calls and \
         mean to start again together, they must resync with their step"
    )]
    OutOfStep(FailedRank),
    /// A rank's caller went on after [`Error::Fenced`] without having learnt how those calls ended.
    #[error("{0} made the call before it had acknowledged its fenced calls, or resynced")]
    Unacknowledged(FailedRank),
    /// A rank's call made no sense, and its caller may have made later ones before it could be told.
    #[error("{0} made an invalid call: {1}")]
    Invalid(FailedRank, String),
    /// A rank's caller is waiting for the others to resync.
    #[error("{0} has asked to resync, and no call runs until every rank has")]
    Resync(FailedRank),
    /// A rank took back its vote for a join, which may have committed at that very moment.
    /// It runs, and may only have waited for another that was cut off, so it is no culprit.
    #[error("{0} had stopped waiting for the others to join")]
    Withdrew(FailedRank),
    /// Two ranks made different calls, and there was no time to find out which was the odd one.
    #[error("{0} and {1} made calls that do not match, and either may be the odd one out")]
    Unlike(FailedRank, FailedRank),
    /// A rank was kept away by a send or a receive, and no rank is known to be at the end of that
    /// wait: it was for anyone, the waits made a circle, or either end may have been cut off.
    #[error(
        "a rank was kept waiting by a send or a receive, and no rank is known to be at fault; \
         check that sends and receives match, and the links between the servers"
    )]
    Waiting,
    /// A rank that is short of processor time, or whose peers are slow, brought the deadline forward by this much, so as to
    /// return in time, and no rank had stalled for as long. The step might have finished otherwise.
    #[error(
        "{0} ended the step {1:.0?} early, to allow for its waits for a core or for answers, or for copying results out, \
         and every rank is running; give the job more cores or a longer deadline"
    )]
    Shortened(FailedRank, Duration),
    /// A member needs a [step](Request::ResyncAt), for a reason that is no rank's fault now.
    #[error(
        "the ranks may be at different steps since an earlier error or resync; every member must \
         call `resync(step)` on this communicator too"
    )]
    Adrift,
    /// A rank waited so long for a core during the call, and no rank had stalled for as long.
    #[error(
        "{0} waited {1:.0?} for a core during the step, and every rank is running; give the job more \
         cores or a longer deadline"
    )]
    Crowded(FailedRank, Duration),
    /// Every rank answered, but several servers' data was long on its way to this one alone.
    #[error("{0} took in its data too slowly; check its links")]
    Slow(FailedRank),
    /// One of a rank's threads had work for nearly all of the call, and no rank had stalled.
    #[error(
        "{0} was busy summing, copying and sending for {1:.0?} of the step, and every rank is running; give the \
         job more cores or a longer deadline"
    )]
    Busy(FailedRank, Duration),
}

impl Cause {
    /// The rank to blame, if there is one.
    pub fn culprit(&self) -> Option<FailedRank> {
        match *self {
            Self::Exited(who)
            | Self::Restarted(who)
            | Self::Silent(who)
            | Self::Partitioned(who, _)
            | Self::Late(who)
            | Self::Slow(who)
            | Self::SizeMismatch(who)
            | Self::Abandoned(who)
            | Self::OutOfStep(who)
            | Self::Unacknowledged(who)
            | Self::Resync(who)
            | Self::Invalid(who, _)
            | Self::Mismatch { odd: who, .. } => Some(who),
            Self::Deadline
            | Self::Unlike(..)
            | Self::Waiting
            | Self::Shortened(..)
            | Self::Crowded(..)
            | Self::Busy(..)
            | Self::Withdrew(_)
            | Self::Adrift => None,
        }
    }
}
