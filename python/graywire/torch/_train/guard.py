"""A script's `state_dict` may change what trains. That is undone, or else refused."""

import contextlib
from collections.abc import Iterator

from graywire.torch._train.packing import local, pack
from graywire.torch._train.pieces import name_of
from graywire.torch._train.state import State, Unsaved


class Guard:
    def __init__(self, state: State) -> None:
        self.state = state
        #: The tensors are digested the first time, and again if anything then wrote to them.
        self.is_wary = True

    @contextlib.contextmanager
    def around_saves(self) -> Iterator[None]:
        state = self.state
        # PyTorch's `get_state_dict` gives an optimizer that has no state a step with no gradient.
        optimizers = *state.optimizers, *state.named["inner optimizers"].values()
        unused = [it for it in optimizers if not it.state]
        modes, versions = [it.training for it in state.layers], self._versions()
        digests = self._digests() if self.is_wary and state.has_own_loads() else {}
        yield
        for it in unused:
            it.state.clear()
        for layer, mode in zip(state.layers, modes, strict=True):
            if layer.training != mode:
                layer.training = mode
        self.is_wary = versions != self._versions()
        if digests and (changed := digests.items() - self._digests().items()):
            name = min(changed)[0]
            raise Unsaved(f"a `state_dict` changes `{name}`, so a snapshot would change the run")

    def _versions(self) -> list[int]:
        return [it._version for it in self.state.tensors if not it.is_inference()]

    def _digests(self) -> dict[str, str]:
        tensors = self.state.named["shared"] | self.state.named["own"]
        return {name: name_of(pack(local(it).detach())) for name, it in tensors.items()}
