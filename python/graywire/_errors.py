"""What a call can raise. Whatever it is, the caller's arrays are as they were.

No error has a constructor written in Python: a signal handler could raise in it, and take its place.
"""

from typing import NamedTuple


class GraywireError(RuntimeError):
    """The base of Graywire's errors, raised itself when a rank cannot start or has stopped."""

    def __str__(self) -> str:
        return str(self.args[0])


class StepFailed(GraywireError):
    """The step failed, and succeeded on no rank."""

    args: tuple[str, int, int, int | None, int | None]

    @property
    def step(self) -> int:
        """The call's label; by default, how many calls came before it, those that raised included."""
        return self.args[1]

    @property
    def committed(self) -> int:
        """How many of the communicator's collectives committed. No later one did."""
        return self.args[2]

    @property
    def rank(self) -> int | None:
        """The job's rank that is to blame, if one is."""
        return self.args[3]

    @property
    def server(self) -> int | None:
        """That rank's server."""
        return self.args[4]


class Fenced(GraywireError):
    """This rank could not learn the outcome of ``step`` in time, and the job may have gone on.

    Its collectives are counted and raise this until it has called :meth:`Communicator.recover` and then
    :meth:`Communicator.acknowledge`, or else :meth:`Communicator.resync`.
    """

    args: tuple[str, int]

    @property
    def step(self) -> int:
        """The call's label, or else how many calls came before it."""
        return self.args[1]


class FencedCall(NamedTuple):
    """A collective that raised :class:`Fenced` or was interrupted, and how it ended for the others."""

    #: How many calls came before it.
    place: int
    #: Its label, or else its place.
    step: int
    #: Whether it committed, or else failed on every rank. ``None`` while this rank cannot tell.
    committed: bool | None


class ResyncNeeded(GraywireError):
    """A rank has been replaced, and nothing shows that its next call is the same as the others'.

    Collectives raise this on every member until all, replacements included, have called
    :meth:`Communicator.resync` with the same step. To retry the call does not help.
    """


class StepMismatch(ResyncNeeded):
    """The members gave different steps to a resync. All of them are told the same."""

    args: tuple[str, int, int, int]

    @property
    def lowest(self) -> int:
        """The lowest step that a member gave."""
        return self.args[1]

    @property
    def highest(self) -> int:
        """The highest step that a member gave."""
        return self.args[2]

    @property
    def leader(self) -> int:
        """The first member that gave the highest, from which the others can take their state."""
        return self.args[3]


class Superseded(GraywireError):
    """Another process holds this rank, or the job holds this one to have exited. It can do no more."""


class LeftOut(GraywireError):
    """Other ranks have shrunk the communicator first, and gone on without this one."""


class TimedOut(GraywireError):
    """A recovery, a send or a receive found no partner in time, or a wait reached its timeout.

    A send or a receive that times out breaks its stream: see :class:`StreamBroken`.
    """


class StreamBroken(TimedOut):
    """An earlier send or receive of this tag between these members timed out.

    This one would take its place, so all such fail until every member has called
    :meth:`Communicator.resync`, which discards the messages from before.
    """
