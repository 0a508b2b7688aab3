"""What a call can raise. Whatever it is, the caller's arrays are as they were."""


class GraywireError(RuntimeError):
    """The base of Graywire's errors, raised itself when a rank cannot start or has stopped."""

    def __str__(self) -> str:
        return str(self.args[0])


class StepFailed(GraywireError):
    """The step failed, and succeeded on no rank.

    Attributes:
        step: The call's label; by default, how many calls came before it, those that raised included.
        committed: How many of the communicator's collectives committed. No later one did.
        rank: The job's rank that is to blame, if one is.
        server: That rank's server.
    """

    def __init__(
        self, message: str, step: int, committed: int, rank: int | None, server: int | None
    ) -> None:
        super().__init__(message, step, committed, rank, server)
        self.step = step
        self.committed = committed
        self.rank = rank
        self.server = server


class Fenced(GraywireError):
    """This rank could not learn the outcome of ``step`` in time, and the job may have gone on.

    It must call :meth:`Communicator.recover`, and then take its state from a peer.
    """

    def __init__(self, message: str, step: int) -> None:
        super().__init__(message, step)
        self.step = step


class Superseded(GraywireError):
    """Another process holds this rank now. This one can do nothing more."""


class TimedOut(GraywireError):
    """A recovery or a receive found no partner in time, or a wait reached its timeout."""
