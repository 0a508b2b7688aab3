"""One rank's copy of the training state, and how it catches up with the others'."""

import logging
import weakref
from collections import Counter
from collections.abc import Callable, Sequence
from typing import Literal

import torch
import torch.distributed as dist
from torch.nn import Module
from torch.nn.parallel import DistributedDataParallel
from torch.optim import Optimizer

from graywire import Buffer, Communicator, GraywireError
from graywire.torch import _state
from graywire.torch._attributes import Attributes
from graywire.torch._job import communicator
from graywire.torch._progress import Progress, Standing, decide
from graywire.torch._snapshot import Snapshot
from graywire.torch._state import Stateful, digest
from graywire.torch._undone import Undone

_log = logging.getLogger("graywire")

_OUT_OF_REACH = "what `backward` does to the model must depend only on state that `train` holds"


class _History:
    """What a rank remembers from one call of ``train`` to the next."""

    def __init__(self, model: Module, optimizer: Optimizer, also: Sequence[Stateful]) -> None:
        self.model, self.optimizer = weakref.ref(model), weakref.ref(optimizer)
        self.outline = _outline(optimizer, also)
        self.has_trained = self.may_be_ahead = False
        #: Whether it has skipped a call, to whose optimizer a later one may go back.
        self.has_skipped = False
        #: The optimizers and `also` of those calls, by identity, until they have been compared.
        self.missed: dict[int, Stateful] = {}
        self.calls, self.steps = 0, -1
        self.is_numbered = self.has_one_model = self.has_one_optimizer = True
        self.origin = digest(list(model.parameters()))
        #: Digests of each module's buffers, from when ``train`` was first given it.
        self._first_buffers = weakref.WeakKeyDictionary[Module, dict[str, int]]()
        #: The model's buffers that DDP gives every rank.
        self.shared_buffers: set[str] = set()
        self.attributes = Attributes()

    def note(self, module: Module) -> None:
        if module not in self._first_buffers:
            buffers = _state.buffers_of(module)
            self._first_buffers[module] = {name: digest(it) for name, it in buffers.items()}

    def constants(self, module: Module) -> set[str]:
        """The buffers that are in no checkpoint, and are as they were at first."""
        first, buffers = self._first_buffers[module], _state.buffers_of(module)
        return {name for name, it in buffers.items() if not it[1] and digest(it) == first.get(name)}


_histories: weakref.WeakKeyDictionary[Communicator, _History] = weakref.WeakKeyDictionary()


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
            _histories[self._world] = _History(model, optimizer, also)
        self._history = history = _histories[self._world]
        for module in _modules(self._holders):
            history.note(module)
        self._roots, self._attributes = _modules(self._holders), history.attributes
        self._attributes.begin_call(self._roots)
        history.has_one_model &= history.model() is model
        history.has_one_optimizer &= history.optimizer() is optimizer
        history.has_one_optimizer &= history.outline == _outline(optimizer, also)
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
        self._undone = Undone()
        self._snapshot = Snapshot(self._holders)

    @property
    def is_newcomer(self) -> bool:
        return self._standing == Standing.NEWCOMER

    def catch_up(self, most_retries: int) -> Literal["train", "leave", "again"]:
        """Gives all ranks the state of the one that has come furthest, and says what this one does next.

        A rank leaves a call that the job has left, and the others meet it again in its next.
        """
        ranks = [Progress(*row) for row in _gather(self._progress(), "of train's progress")]
        (source, takers, late, early), rank = decide(ranks), self._world.rank
        job = ranks[source]
        trained = [at for at, it in enumerate(ranks) if it.standing == Standing.WHOLE]
        keepers = [at for at in trained if at not in takers]
        if all(it.standing == Standing.NEWCOMER for it in ranks):
            _log.warning("every rank was replaced, so training begins again at step %d", job.done)
        # A rank that skips a call takes all that the calls share, lest its script save a blank state.
        holders = self._holders[:1] if late and not job.has_one_optimizer else self._holders
        if takers:
            tables = self._attributes.gather_tables(_modules(holders))
            saved = _broadcast(self._save(holders) if rank == source else b"", source)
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
        if early:
            return "again" if rank in early else "leave"
        return "train"

    def wrap(self, wrap: Callable[[Module], DistributedDataParallel]) -> DistributedDataParallel:
        """Nothing but the buffers' versions says which of them DDP has handed out once."""
        versions = _state.buffer_versions(self._model)
        with self._attributes.wrapping(self._roots):
            wrapped = wrap(self._model)
        written = {
            name for name, _ in _state.buffer_versions(self._model).items() - versions.items()
        }
        if self._has_wrapped:
            # DDP may begin by handing out rank 0's buffers, which a run with no fault has once only.
            self._snapshot.restore_buffers()
        self._renew_snapshot()
        self._undone.watch(wrapped, self._snapshot)
        self._attributes.doubts.watch()
        names = set(_state.buffers_of(self._model)) - set(wrapped.parameters_to_ignore)
        self._history.shared_buffers = names if wrapped.broadcast_buffers else written
        self._standing = Standing.WHOLE
        self._has_wrapped = self._history.has_trained = self._is_stepping = True
        return wrapped

    def record(self) -> None:
        """Before a step, and after the last: from here, what an update has done outlives this rank."""
        self._attributes.exchange(self._roots, has_run=False)

    def commit(self) -> bool:
        """After the two passes, whether the update may follow. If not, all ranks run the step again.

        Raises if the passes have shown that a recovery has missed some state.
        """
        undone = self._undone.settle(self._snapshot, self._optimizer.param_groups)
        complaint = (
            undone and f"a failed step changed {undone}, and its retry did not: {_OUT_OF_REACH}"
        )
        if self._has_handed_over:
            ignored = getattr(self._model, "_ddp_params_and_buffers_to_ignore", ())
            shared = [it for name, it in self._model.named_parameters() if name not in ignored]
            own = torch.tensor([digest(shared)], device="cpu")
            # It goes through the group, in which the caller may have calls that are held back.
            dist.all_gather(digests := [own.clone() for _ in range(dist.get_world_size())], own)
            if any(it != own for it in digests):
                raise GraywireError(
                    f"the ranks' weights have parted in the step after a hand-over: {_OUT_OF_REACH}"
                )
        remade = self._attributes.exchange(self._roots, has_run=True, complaint=complaint)
        if remade is not None:
            for module, name in remade:
                self._snapshot.adopt(module, name)
            # What it has done for want of them need not be done again.
            self._is_stepping = not remade
            return False
        self._has_handed_over = self._has_taken = False
        self._undone.clear()
        # From here the step cannot be undone, and so must never be run again on this state.
        self._standing = Standing.TORN
        return True

    def note_unwrapped(self) -> None:
        self._undone.unwatch()

    def end_update(self) -> None:
        self._renew_snapshot()
        self.done, self._standing = self.done + 1, Standing.WHOLE
        self._skippers.clear()

    def roll_back(self) -> None:
        """The forward pass that is to be run again has already moved running statistics, or weights."""
        self._has_failed = True
        self._attributes.doubts.roll_back()
        if self._is_stepping:
            self._undone.undo(self._snapshot)
        else:
            self._snapshot.restore()
        self._is_stepping = False

    def leave(self) -> None:
        history = self._history
        history.calls += 1
        history.steps, history.is_numbered = self._steps, self._is_numbered
        history.may_be_ahead = self._may_be_ahead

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
        self._snapshot = Snapshot(self._holders)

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
        return _state.save((states, buffers, attributes, loose, gradients, self._has_wrapped))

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
            states, buffers, attributes, loose, gradients, self._has_wrapped = _state.load(saved)
            put_attributes = self._attributes.take(_modules(holders), attributes, tables, source)
            for module, (given, constants) in zip(_modules(holders), buffers, strict=True):
                # One that neither rank has changed, and that DDP leaves alone, may be each rank's own.
                own = self._history.constants(module).intersection(constants)
                _state.load_buffers(
                    module, {name: given[name] for name in given if name not in own}
                )
            _state.load_tensors(_state.loose_parameters(holders), loose)
            for parameter, gradient in zip(_state.never_zeroed(holders), gradients, strict=True):
                parameter.grad = gradient
            for index, (holder, state) in enumerate(zip(holders, states, strict=True)):
                expected = digest(state)
                _state.load_exactly(holder, state)
                self._inexact[index] = digest(holder.state_dict()) != expected
            put_attributes()
        except Exception:
            self._inexact[0] = True
            if not is_compared:
                raise
            _log.exception("this rank could not load its peer's state")
        self._renew_snapshot()

    def _compare(
        self, ranks: Sequence[Progress], source: int, keepers: list[int], takers: list[int]
    ) -> None:
        """Raises on every rank if they would now train different models."""
        has_taken = bool(takers) or any(it.has_taken for it in ranks)
        has_recovered = has_taken or any(it.has_failed for it in ranks)
        skippers = [rank for rank in keepers if ranks[rank].has_skipped]
        model, optimizer, *also = self._holders
        # What DDP is told to ignore may be each rank's own, so long as no rank has had to take it.
        own = () if has_taken else getattr(model, "_ddp_params_and_buffers_to_ignore", ())
        parameters = {name: it for name, it in self._model.named_parameters() if name not in own}
        loose = _state.loose_parameters(self._holders[:2]) if has_taken else []
        present = [parameters, None if own else (optimizer.state_dict(), loose)]
        present += [holder.state_dict() for holder in also]
        missed = [id(it) in self._history.missed for it in self._holders]
        firsts = [0, 0, *self._first_also]
        told = zip(map(digest, present), firsts, self._inexact, missed, strict=True)
        rows = _gather([number for it in told for number in it], "of train's digests")
        for index, holder in enumerate(self._holders):
            now, first, inexact, misses = ([row[4 * index + at] for row in rows] for at in range(4))
            odd = [rank for rank, it in enumerate(inexact) if it]
            if index == 0 and not has_recovered:
                # The script may have made new weights, and DDP is about to give all ranks rank 0's.
                if len(skippers) < len(keepers) and 0 in _strays(now, skippers, keepers):
                    odd.append(0)
            elif index < 2:
                odd += [rank for rank in keepers + takers if now[rank] != now[source]]
            elif _is_own(now, first, keepers):
                odd = []
            if suspects := [rank for rank in keepers if misses[rank]]:
                odd += _strays(now, suspects, keepers)
            elif index >= 2 and len(keepers) - len(skippers) > 1:
                # It may be a new object around an earlier call's state.
                odd += _strays(now, skippers, keepers)
            if odd:
                peer = f"that on rank {source}" if odd[0] != source else "the job's"
                raise GraywireError(
                    f"after a recovery, the state of {type(holder).__name__} on rank {odd[0]} is not "
                    f"{peer}: it must be alike on all ranks, and must load exactly"
                )
        if self._world.rank in keepers + takers:
            self._has_skipped = False
            for holder in self._holders:
                self._history.missed.pop(id(holder), None)
        self._has_failed = False
        self._inexact = [False] * len(self._holders)


def _modules(holders: Sequence[Stateful]) -> list[Module]:
    return [it for it in holders if isinstance(it, Module)]


def _outline(optimizer: Optimizer, also: Sequence[Stateful]) -> tuple[list[int], list[int]]:
    """What must stay the same for one call's state to fit another's. It keeps nothing alive."""
    return [len(it["params"]) for it in optimizer.param_groups], list(map(id, also))


def _strays(now: list[int], suspects: list[int], keepers: list[int]) -> list[int]:
    """The suspects whose state the other keepers do not bear out, unless each of those has its own."""
    others = {now[rank] for rank in keepers if rank not in suspects}
    return [rank for rank in suspects if len(others) < 2 and now[rank] not in others]


def _is_own(now: list[int], first: list[int], keepers: list[int]) -> bool:
    """Whether a state differs among the ranks that kept theirs or, if only one did, differed at first."""
    return len({now[rank] for rank in keepers} if len(keepers) > 1 else set(first)) > 1


def _gather(numbers: Sequence[int], meaning: str) -> list[list[int]]:
    own = torch.tensor([int(it) for it in numbers], dtype=torch.int64, device="cpu")
    rows = own.new_empty(dist.get_world_size(), len(own))
    buffers = (Buffer.of(it.numpy())._replace(meaning=meaning) for it in (own, rows))
    communicator().start.all_gather(*buffers).wait()
    return rows.tolist()


def _broadcast(saved: bytes, source: int) -> bytes | bytearray:
    length = torch.tensor([len(saved)], device="cpu")
    dist.broadcast(length, source)
    state = saved if dist.get_rank() == source else bytearray(int(length))
    communicator().start.broadcast(state, source).wait()
    return state
