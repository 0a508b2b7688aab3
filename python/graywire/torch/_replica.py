"""One rank's copy of the training state, and how it catches up with the others'."""

import logging
import weakref
from collections import Counter
from collections.abc import Callable, Sequence
from typing import Any, Literal

from torch.nn import Module
from torch.nn.parallel import DistributedDataParallel
from torch.optim import Optimizer

from graywire import Communicator, GraywireError
from graywire.torch import _state
from graywire.torch._comparison import OUT_OF_REACH, Facts, check_weights, compare
from graywire.torch._history import History, outline
from graywire.torch._job import communicator
from graywire.torch._progress import Progress, Standing, decide
from graywire.torch._record import broadcast_bytes, gather_numbers
from graywire.torch._snapshot import Snapshot
from graywire.torch._state import Stateful, digest
from graywire.torch._undone import Undone
from graywire.torch._wrapping import Wrap, Wrapping

_log = logging.getLogger("graywire")

#: After a recovery the weights are compared again after so many steps, and when the call ends.
_CHECKED = (1, 2, 16, 256)


_histories: weakref.WeakKeyDictionary[Communicator, History] = weakref.WeakKeyDictionary()


class Replica:
    """For one call of ``train``."""

    def __init__(
        self, model: Module, optimizer: Optimizer, also: Sequence[Stateful], start: int, steps: int
    ) -> None:
        self._model, self._optimizer = model, optimizer
        self._holders: list[Stateful] = [model, optimizer, *also]
        self._check_loadable()
        self._world = communicator()
        if self._world not in _histories:
            _histories[self._world] = History(model, optimizer, also)
        self._history = history = _histories[self._world]
        for holder in self._holders:
            history.note(holder)
        self._roots, self._attributes = _modules(self._holders), history.attributes
        self._attributes.begin_call(self._roots)
        history.has_one_model &= history.model() is model
        history.has_one_optimizer &= history.optimizer() is optimizer
        history.has_one_optimizer &= history.outline == outline(optimizer, also)
        self._is_numbered = history.is_numbered and steps > history.steps
        self.done, self._steps = start, steps
        first = Standing.NEWCOMER if self._world.is_replacement else Standing.INITIAL
        self._standing = Standing.WHOLE if history.has_trained else first
        self._first_also = [digest(holder.state_dict()) for holder in also]
        self._has_skipped = history.has_skipped
        self._has_failed = self._has_taken = self._has_wrapped = self._may_be_ahead = False
        #: For each holder, whether its state differs from that which it was last given to load.
        self._inexact = [False] * len(self._holders)
        #: For each rank, how many of its processes have begun to skip calls since the last step.
        self._skippers = Counter[int]()
        self._is_stepping = self._has_handed_over = False
        #: How many steps have passed since the ranks last compared their states in this call.
        self._since_compared: int | None = None
        #: Whether it is known to be in no call that the job has left.
        self._is_placed = False
        #: As the history's, but it ends with this call.
        self._loss = ""
        self._undone, self._wrapping = Undone(), Wrapping()
        self._snapshot = Snapshot(self._holders)

    @property
    def is_newcomer(self) -> bool:
        return self._standing == Standing.NEWCOMER

    @property
    def may_lack_groups(self) -> bool:
        """The script may make some after a call that this rank is about to skip."""
        return self.is_newcomer and not self._is_placed

    def catch_up(self, most_retries: int, has_groups: bool) -> Literal["train", "leave", "again"]:
        """Gives all ranks the state of the one that has come furthest, and says what this one does next.

        A rank leaves a call that the job has left, and the others meet it again in its next. Only
        that is decided unless it ``has_groups``, which a recovery may have left for later.
        """
        ranks = [Progress(*row) for row in gather_numbers(self._progress(), "of train's progress")]
        (source, takers, late, early), rank = decide(ranks), self._world.rank
        job, self._is_placed = ranks[source], not late
        if not (late or has_groups):
            return "again"
        trained = [at for at, it in enumerate(ranks) if it.standing == Standing.WHOLE]
        keepers = [at for at in trained if at not in takers]
        if all(it.standing == Standing.NEWCOMER for it in ranks):
            _log.warning("every rank was replaced, so training begins again at step %d", job.done)
        # A rank that skips a call takes all that the calls share, lest its script save a blank state.
        holders = self._holders[:1] if late and not job.has_one_optimizer else self._holders
        if not late and any(it.has_skipped for it in ranks):
            self._make_up([at for at in keepers if at not in early])
        if takers:
            tables = self._attributes.gather_tables(_modules(holders), holders[2:])
            saved = broadcast_bytes(self._save(holders) if rank == source else b"", source)
            if rank in takers:
                _log.warning("taking the state after %d steps from rank %d", job.done, source)
                kept = {at: tables[at] for at in [source, *keepers]}
                self._load(saved, holders, kept, source, is_compared=not late)
        if late:
            if rank in takers:
                self._history.has_skipped = True
                self._history.missed |= {id(it): it for it in self._holders[1:]}
            self._count_skippers([it for it in takers if not ranks[it].call], most_retries)
            return "leave" if rank in late else "again"
        if rank in takers:
            self._follow(job)
        has_taken = bool(takers) or any(it.has_taken for it in ranks)
        self._has_handed_over = has_taken or any(it.has_skipped for it in ranks)
        if self._has_handed_over or any(it.has_failed for it in ranks):
            self._compare(ranks, source, keepers, takers)
            self._since_compared = 0
        if early:
            return "again" if rank in early else "leave"
        return "train"

    def wrap(self, wrap: Wrap) -> DistributedDataParallel:
        """Nothing but the buffers' versions says which of them DDP has handed out once."""
        versions = _state.buffer_versions(self._model)
        with self._attributes.wrapping(self._roots):
            wrapped = self._wrapping.wrap(self._model, wrap)
        written = {
            name for name, _ in _state.buffer_versions(self._model).items() - versions.items()
        }
        if self._has_wrapped:
            # DDP may begin by handing out rank 0's buffers, which a run with no fault has once only.
            self._snapshot.restore_buffers()
        self._renew_snapshot()
        self._watch(wrapped)
        names = set(_state.buffers_of(self._model)) - set(wrapped.parameters_to_ignore)
        self._history.shared_buffers = names if wrapped.broadcast_buffers else written
        self._history.shares_each_step = bool(wrapped.broadcast_buffers)
        self._standing = Standing.WHOLE
        self._has_wrapped = self._history.has_trained = self._is_stepping = True
        return wrapped

    def practise(
        self, wrapped: DistributedDataParallel, backward: Callable[[Module, int], object]
    ) -> None:
        """Where that matters, brings a new wrapper to where the last one was, by a try that is undone."""
        if self._wrapping.needs_practice() and self.done < self._steps:
            self._optimizer.zero_grad()
            backward(wrapped, self.done)
            self._undone.unwatch()
            self._undo()
            if self._standing == Standing.TORN:
                raise GraywireError("`backward` has stepped the optimizer, which cannot be undone")
            self._renew_snapshot()
            vars(wrapped).update(self._wrapping.switches)
            self._watch(wrapped)

    def record(self) -> None:
        """Before a step, and after the last: from here, what an update has done outlives this rank."""
        is_last, also = self.done >= self._steps, self._holders[2:]
        if self._since_compared is not None and (is_last or self._since_compared in _CHECKED):
            check_weights(self._model, "the steps after a recovery")
        complaint = "" if is_last else self._loss or self._history.loss
        self._attributes.exchange(self._roots, also, has_run=False, complaint=complaint)

    def commit(self) -> bool:
        """After the two passes, whether the update may follow. If not, all ranks run the step again.

        Raises if the passes have shown that a recovery has missed some state.
        """
        undone = self._undone.settle(self._snapshot, self._optimizer.param_groups)
        complaint = (
            undone and f"a failed step changed {undone}, and its retry did not: {OUT_OF_REACH}"
        )
        if self._has_handed_over:
            check_weights(self._model, "the step after a hand-over")
        also = self._holders[2:]
        remade = self._attributes.exchange(self._roots, also, has_run=True, complaint=complaint)
        if remade is not None:
            for module, name in remade:
                self._snapshot.adopt(module, name)
            # What it has done for want of them need not be done again.
            self._is_stepping = not remade
            return False
        self._has_handed_over = self._has_taken = False
        self._undone.clear()
        self._history.moves_moments |= not self._snapshot.is_enough()
        # From here the step cannot be undone, and so must never be run again on this state.
        self._standing = Standing.TORN
        return True

    def note_unwrapped(self) -> None:
        self._undone.unwatch()

    def end_update(self, wrapped: DistributedDataParallel) -> None:
        self._wrapping.note_step(wrapped)
        self._renew_snapshot()
        self.done, self._standing = self.done + 1, Standing.WHOLE
        self._skippers.clear()
        if self._since_compared is not None:
            self._since_compared += 1

    def roll_back(self) -> None:
        """The forward pass that is to be run again has already moved running statistics, or weights."""
        self._has_failed = True
        self._loss = self._wrapping.discard() or self._loss
        self._undo()
        self._is_stepping = False

    def leave(self) -> None:
        history = self._history
        history.calls += 1
        history.steps, history.is_numbered = self._steps, self._is_numbered
        history.may_be_ahead = self._may_be_ahead
        also = self._holders[2:]
        history.own = history.own - set(map(id, also)) | set(
            map(id, self._attributes.differing(also))
        )

    def _undo(self) -> None:
        self._attributes.doubts.roll_back()
        if not self._is_stepping:
            self._snapshot.restore()
            return
        if not self._snapshot.is_enough():
            self._standing = Standing.TORN
        self._undone.undo(self._snapshot)

    def _watch(self, wrapped: DistributedDataParallel) -> None:
        self._undone.watch(wrapped, self._snapshot)
        self._attributes.doubts.watch()

    def _make_up(self, keepers: list[int]) -> None:
        """Hands over an optimizer or the like that was last used in a call that some rank skipped."""
        missed, rank = self._history.missed, self._world.rank
        for holder in self._holders[1:]:
            if isinstance(holder, Module):
                continue
            told = (
                id(holder) in missed,
                digest(holder.state_dict()),
                id(holder) in self._history.own,
            )
            rows = gather_numbers(told, "of states")
            takers = [at for at in keepers if rows[at][0]]
            givers = [at for at in keepers if at not in takers]
            if takers and (
                len({rows[at][1] for at in givers}) > 1 or any(rows[at][2] for at in givers)
            ):
                raise GraywireError(_own_is_lost(holder, takers[0]))
            if takers and givers:
                loose = _state.loose_parameters([*self._roots, holder])
                given = holder.state_dict(), self._history.counts(holder), [it.data for it in loose]
                saved = broadcast_bytes(_state.save(given) if rank == givers[0] else b"", givers[0])
                if rank in takers:
                    state, counts, values = _state.load(saved)
                    _state.load_tensors(loose, values)
                    _state.load_exactly(holder, state)
                    _set(holder, counts)
                    self._renew_snapshot()

    def _count_skippers(self, ranks: list[int], most_retries: int) -> None:
        """Those that die between the calls fail no step, and would be replaced for ever."""
        self._skippers.update(ranks)
        if lost := [rank for rank in ranks if self._skippers[rank] > most_retries + 1]:
            raise GraywireError(
                f"the replacements of rank {lost[0]} keep ending between the calls of train() that "
                "they skip; a collective call there fails, and belongs in after_step"
            )

    def _renew_snapshot(self) -> None:
        # The last one goes first, or the weights would be held three times.
        self._snapshot = Snapshot([])
        self._snapshot = Snapshot(self._holders, self._history.moves_moments)

    def _progress(self) -> Progress:
        history = self._history
        return Progress(
            standing=self._standing,
            call=history.calls,
            done=self.done,
            steps=self._steps,
            is_numbered=self._is_numbered,
            has_one_model=history.has_one_model,
            has_one_optimizer=history.has_one_optimizer,
            origin=history.origin,
            may_be_ahead=history.may_be_ahead,
            has_failed=self._has_failed,
            has_taken=self._has_taken,
            has_skipped=self._has_skipped,
        )

    def _follow(self, job: Progress) -> None:
        history = self._history
        self.done, self._is_numbered, self._has_taken = job.done, bool(job.is_numbered), True
        history.calls, history.has_one_model = job.call, bool(job.has_one_model)
        history.has_one_optimizer = bool(job.has_one_optimizer)
        if self.is_newcomer and history.origin != job.origin:
            # One call does not show whether `steps` will tell it from the next.
            self._may_be_ahead = job.call == 0 and job.done + 1 >= job.steps
        # Its own may be a checkpoint's, from which the next replacement would count its calls wrongly.
        history.origin = job.origin
        if job.standing == Standing.WHOLE:
            self._standing, history.has_trained = Standing.WHOLE, True

    def _check_loadable(self) -> None:
        """What no replacement could load must be refused now, and not at the first fault."""
        for holder in self._holders:
            try:
                _state.try_handing_over(holder.state_dict())
            except Exception as error:
                raise TypeError(
                    f"the state of {type(holder).__name__} could not be handed to another rank"
                ) from error

    def _save(self, holders: Sequence[Stateful]) -> bytes:
        history, states = self._history, [holder.state_dict() for holder in holders]
        buffers = []
        for module in _modules(holders):
            shared = history.shared_buffers if module is self._model else set()
            buffers.append((_state.buffers_of(module), list(history.constants(module) - shared)))
        loose = [it.detach() for it in _state.loose_parameters(holders)]
        gradients = [it.grad for it in _state.never_zeroed(holders)]
        attributes = self._attributes.give(_modules(holders))
        flags = [(_state.trainable(it), history.counts(it)) for it in holders]
        switches = self._wrapping.switches
        will_share = history.shares_each_step and switches.get("require_forward_param_sync", True)
        coming = list(history.shared_buffers) if will_share else []
        wrapping = self._has_wrapped, self._wrapping.trainable, switches, coming
        return _state.save((states, buffers, attributes, loose, gradients, flags, wrapping))

    def _load(
        self,
        saved: bytes | bytearray,
        holders: Sequence[Stateful],
        tables: dict[int, bytes],
        source: int,
        *,
        is_compared: bool,
    ) -> None:
        """If a comparison follows, an error is kept for that, in which every rank raises."""
        self._inexact = [True] * len(self._holders)
        self._undone.clear()
        try:
            states, buffers, attributes, loose, gradients, flags, wrapping = _state.load(saved)
            self._has_wrapped, self._wrapping.trainable, self._wrapping.switches, coming = wrapping
            # In a call that it skips, the script must find the attributes as it has left them.
            if is_compared:
                put_attributes, awaited = self._attributes.take(
                    self._roots, attributes, tables, source
                )
            for index, module in enumerate(_modules(holders)):
                given, constants = buffers[index]
                # One that neither rank has changed, and that DDP leaves alone, may be each rank's own.
                own = self._history.constants(module).intersection(constants)
                if is_compared:
                    own -= {f"{it[1]}.{it[2]}".lstrip(".") for it in awaited if it[0] == index}
                else:
                    paths = self._attributes.changed_modules(attributes, index)
                    own |= _state.resized_caches(module, given, paths)
                _state.load_buffers(
                    module, {name: given[name] for name in given if name not in own}
                )
            _state.load_tensors(_state.loose_parameters(holders), loose)
            for parameter, gradient in zip(_state.never_zeroed(holders), gradients, strict=True):
                parameter.grad = gradient
            if is_compared:
                states[2:] = self._own_states(states[2:], tables, source)
                for holder, (trainable, _) in zip(holders, flags, strict=True):
                    _state.load_trainable(holder, trainable)
            for index, (holder, state) in enumerate(zip(holders, states, strict=True)):
                _set(holder, flags[index][1])
                expected = digest(state)
                _state.load_exactly(holder, state)
                self._inexact[index] = digest(holder.state_dict()) != expected
            if is_compared:
                put_attributes(coming if self._world.rank else [])
        except Exception:
            self._inexact[0] = True
            if not is_compared:
                raise
            _log.exception("this rank could not load its peer's state")
        self._renew_snapshot()

    def _own_states(self, given: list[Any], tables: dict[int, bytes], source: int) -> list[Any]:
        also = self._holders[2:]
        own = self._attributes.own_states(also, given, tables, source)
        for index, holder in enumerate(also):
            if own[index] is None and given[index] is not None:
                own[index] = given[index]
                self._history.loss = _own_is_lost(holder, self._world.rank)
        return own

    def _compare(
        self, ranks: Sequence[Progress], source: int, keepers: list[int], takers: list[int]
    ) -> None:
        """Raises on every rank if they would now train different models."""
        firsts = [0, 0, *self._first_also]
        missed = [id(it) in self._history.missed for it in self._holders]
        facts = list(map(Facts, firsts, self._inexact, missed))
        compare(self._model, self._holders, facts, ranks, source, keepers, takers)
        if self._world.rank in keepers + takers:
            self._has_skipped = False
            for holder in self._holders:
                self._history.missed.pop(id(holder), None)
        self._has_failed = False
        self._inexact = [False] * len(self._holders)


def _modules(holders: Sequence[Stateful]) -> list[Module]:
    return [it for it in holders if isinstance(it, Module)]


def _own_is_lost(holder: Stateful, rank: int) -> str:
    return (
        f"the state of {type(holder).__name__} is each rank's own, and that of rank {rank} was lost: "
        "it was too large, or it changed in an update or a call that the rank missed"
    )


def _set(holder: Stateful, values: dict[str, Any]) -> None:
    for name, value in values.items():
        setattr(holder, name, value)
