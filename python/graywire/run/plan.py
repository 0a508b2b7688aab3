"""What launchers say to each other: each host's report, and the plan that they all follow."""

from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

#: A launcher's port, the address that faces the endpoint, and the address of each of its rails. A
#: *way* is an index into those addresses, and stands for the same network on every host.
Contact = list[Any]


class Report(NamedTuple):
    """What a launcher says of its host."""

    name: str
    #: Where the host would serve PyTorch's store, and the place that it would like.
    port: int
    wish: int | None = None
    #: How many ranks it would run.
    size: int = 1
    #: When an earlier launcher last kept a snapshot of this run here, by the wall clock, and the
    #: furthest step of a first call's. Both are 0 if it kept none.
    kept_at: float = 0.0
    kept_step: int = 0
    #: How many ranks have made that snapshot.
    kept_ranks: int = 0
    #: The name under which it has looked for them.
    run: str = ""
    #: Whether it has had a place, so that ranks have searched its memory.
    has_served: bool = False
    #: Whether it has been told to drain, or to end.
    wants_drain: bool = False
    is_leaving: bool = False
    #: Whether its ranks have been asked to end, and still have time.
    is_stopping: bool = False
    #: Whether it may have pieces of an earlier job's save that the folder lacks.
    is_owing: bool = False
    #: How often its memory has been emptied.
    losses: int = 0
    #: Whether it may lead with only half of all the launchers.
    breaks_ties: bool = False
    #: The ways by which it reaches its leader, and those by which it no longer does.
    good_ways: tuple[int, ...] = ()
    lost_ways: tuple[int, ...] = ()
    #: The plan that it has followed, by its count of restarts and its job. All below is of that job.
    restarts: int = 0
    job: str = ""
    #: Why the job cannot go on, and whether a restart would meet the same.
    failure: str = ""
    is_refusal: bool = False
    #: The places of the ranks that, by this host's ranks, are holding the job up.
    suspects: tuple[int, ...] = ()
    is_done: bool = False
    #: Whether any rank has entered ``train``, has returned from it, or has exited with 0 inside it.
    is_training: bool = False
    has_returned: bool = False
    has_quit: bool = False
    #: Whether any rank waits for the others after a fault, or waits to be ended for a drain.
    is_recovering: bool = False
    is_parked: bool = False
    #: Whether a signal has stopped a rank.
    is_paused: bool = False
    #: Whether a rank has been forked again, and has yet to load its state.
    is_replacing: bool = False
    #: Whether a rank that has made no collective call yet waits for the others to join a group.
    is_joining: bool = False
    #: Which call of ``train`` has last committed a snapshot, and of which step.
    progress: tuple[int, ...] = ()
    #: In which of their calls of ``train`` ranks have last loaded, and whether ever from a snapshot.
    call: int = 0
    has_resumed: bool = False
    #: Whether a call has gone to ``start`` although it had found an earlier job's snapshot.
    has_missed: bool = False
    #: Whether a call has committed a snapshot beyond one that it loaded.
    has_advanced: bool = False
    #: Whether the last call that a rank has entered has returned.
    is_between_calls: bool = False
    #: The launchers whose hosts keep the other copies of this one's pieces, or none if any may. It
    #: is among them itself while some piece has no second copy.
    partners: tuple[str, ...] | None = None
    #: Whether ranks have saved or loaded by ``graywire.torch.checkpoint``.
    has_checkpoint: bool = False


class Plan(NamedTuple):
    #: The term and the leader that proposed it, and its serial number. Later plans are greater.
    number: tuple[int, str, int] = (0, "", 0)
    #: The run's name, from its first plan.
    run: str = ""
    roster: Mapping[str, Contact] = {}
    #: The job's name, which is its launch. It is empty between jobs.
    job: str = ""
    #: Each place's launcher, and those whose ranks have all ended well.
    places: tuple[str, ...] = ()
    done: tuple[str, ...] = ()
    #: How many ranks each place has.
    ranks: tuple[int, ...] = ()
    #: PyTorch's store, and the way to it.
    master: tuple[str, int] = ("", 0)
    way: int = 0
    #: The jobs that have ended so far, and how many have failed since the last new snapshot.
    restarts: int = 0
    failures: int = 0
    is_training: bool = False
    #: Of the jobs that have ended: the furthest snapshot, and whether ``train`` has ever returned.
    progress: tuple[int, ...] = ()
    has_returned: bool = False
    #: Whether the last job's ranks are killed, and not asked to end.
    is_urgent: bool = False
    #: Why the run is over, unless a host of the last job turns out to be lost.
    verdict: str = ""
    #: For each launcher whose host has copies of the last snapshot: its place, and its partners.
    keepers: Mapping[str, list[Any]] = {}
    #: Those that have left a place, and have yet to say that their saves are in the folders. And
    #: whether no host has any more to write, so that a piece which is not there by now is lost.
    owing: tuple[str, ...] = ()
    is_written: bool = False
    #: Changes whenever a host's copies are lost or out of reach, so that the others write theirs.
    losses: int = 0
    #: Whether some host's ranks have time to end, for which they need the quorum.
    is_stopping: bool = False
    #: Whether every launcher has been told to end, so that none will remember the run's name.
    is_deserted: bool = False
    #: The job and the call of ``train`` that those are known from, and whether a job has since begun
    #: an earlier call afresh, so that the snapshot has yet to be fetched.
    kept_by: str = ""
    call: int = 0
    is_behind: bool = False
    #: The silent ones that the next job waits for, as their copies are the last. A host of an
    #: earlier start has an empty name.
    awaited: tuple[str, ...] = ()
    #: Those that have a further snapshot than the last job had, and so are seated first.
    recalled: tuple[str, ...] = ()
    #: Who has been blamed for a job's end since the last new snapshot, and who gives way to a spare.
    blamed: tuple[str, ...] = ()
    benched: tuple[str, ...] = ()
    #: The one launcher whose drain is under way, and those that may now exit.
    draining: str = ""
    released: tuple[str, ...] = ()
    #: Once the run is over: the launchers' exit status, and why.
    end: tuple[int, str] | None = None
    #: How many hosts could take a lost one's place. Only an operator reads that.
    spares: int = 0
    #: Whether the run has ended well after its last call of ``train`` had returned.
    has_finished: bool = False


class Rules(NamedTuple):
    """From the command line."""

    #: The fewest that a job may have.
    hosts: int
    spares: int
    max_restarts: int | None
    join_timeout: float
    #: The seconds that ranks have to exit when they are asked to.
    grace: float
    #: How many more it may have.
    leeway: int = 0
    #: Whether this launcher may lead with only half of them all. At most one may.
    breaks_ties: bool = False

    @property
    def most(self) -> int:
        return self.hosts + self.leeway

    @property
    def size(self) -> int:
        return self.most + self.spares

    @property
    def may_swap(self) -> bool:
        """Whether a spare may take a lost host's place, or the job go on without it."""
        return self.size > self.hosts and self.max_restarts != 0

    @property
    def quorum(self) -> int:
        """The launchers that this one needs to lead, with itself."""
        return self.quorum_if(self.breaks_ties)

    def quorum_if(self, breaks_ties: bool) -> int:
        return max(self.hosts, self.size // 2 + 1 - breaks_ties)


class View(NamedTuple):
    """What the leader knows of the launchers."""

    leader: str
    #: Each one's last report, if it has followed this leader.
    reports: Mapping[str, Report]
    contacts: Mapping[str, Contact]
    silent: frozenset[str] = frozenset()
    #: Those of the silent that are not expected back: their ports are closed, or the time is up.
    dead: frozenset[str] = frozenset()
    #: Whether it has led for the whole join timeout.
    is_late: bool = False


def from_json(fields: Sequence[Any]) -> list[Any]:
    """The fields of a report or a plan, with the tuples that JSON has made lists of."""
    return [tuple(it) if isinstance(it, list) else it for it in fields]
