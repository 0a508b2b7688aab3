"""What a gradient scaler and Transformers keep beside their `state_dict`."""

import functools
import json
import types
from typing import Any

import torch
from torch.nn.utils.spectral_norm import SpectralNorm
from torch.nn.utils.weight_norm import WeightNorm

from graywire.torch._train.packing import device_of

#: Transformers notes things in these as it runs, such as the class of a model that it has saved.
_NOTEBOOKS = {"PretrainedConfig", "PreTrainedConfig", "GenerationConfig"}
_NOTEBOOKS |= {"PreTrainedTokenizerBase", "DataCollatorMixin"}
_RECORDERS = "transformers.utils.output_capturing"
#: A larger table, such as a vocabulary, is no note.
_MOST_NOTES = 64
#: Transformers sets these in its native tokenizer.
_FOR_EACH_CALL = "padding", "truncation"


def is_scaler(it: Any) -> bool:
    return issubclass(type(it), torch.amp.GradScaler) and type(it).__module__.startswith("torch.")


def overflows(scaler: Any) -> dict[str, str]:
    """What it has found since its last `update`."""
    found = list(getattr(scaler, "_per_optimizer_states", {}).values())
    return {"<overflows>": repr(found)} if found else {}


def save_scaler(scaler: Any, known: list[Any]) -> Any:
    """It knows optimizers by their addresses."""
    optimizers, found = {id(it): it for it in known}, getattr(scaler, "_per_optimizer_states", {})
    scale = getattr(scaler, "_scale", None)
    device = None if scale is None else scale.device.type
    return device, [(optimizers.get(key), it) for key, it in found.items()]


def load_scaler(scaler: Any, device: str | None, found: list[Any], *, known: list[Any]) -> None:
    if device:
        if scaler._scale is None:
            scaler._lazy_init_scale_growth_tracker(device_of(device, known))
        scaler._per_optimizer_states.clear()
        scaler._per_optimizer_states.update((id(optimizer or it), it) for optimizer, it in found)


def is_compressor(it: Any) -> bool:
    return type(it).__name__ == "PowerSGDState" and type(it).__module__.startswith("torch.")


def save_compressor(compressor: Any) -> dict[str, Any]:
    return {it: getattr(compressor, it) for it in compressor.__slots__ if it != "process_group"}


def is_local_sgd(it: Any) -> bool:
    """Whether it is PyTorch's, around an optimizer that needs no code of its own to be saved."""
    if (type(it).__name__, type(it).__module__[:6]) != ("PostLocalSGDOptimizer", "torch."):
        return False
    return type(it.optim).state_dict is torch.optim.Optimizer.state_dict


class StepCount:
    """Saves a model averager."""

    def __init__(self, averager: Any) -> None:
        self.averager = averager

    def state_dict(self) -> int:
        return int(self.averager.step)

    def load_state_dict(self, step: int) -> None:
        self.averager.step = step


def derived(layer: torch.nn.Module) -> list[str]:
    """The weights that the old `weight_norm` and `spectral_norm` compute before each pass."""
    hooks = layer._forward_pre_hooks.values()
    return [it.name for it in hooks if isinstance(it, WeightNorm | SpectralNorm)]


def is_a_recorder(hook: Any) -> bool:
    """Transformers adds these to layers when their outputs are first asked for."""
    return type(hook) is types.FunctionType and hook.__module__ == _RECORDERS


def is_notebook(it: object) -> bool:
    kind: Any = type(it)
    return _keeps_notes(kind) or _is_tokenizer(it)


@functools.lru_cache(1024)
def _keeps_notes(kind: Any) -> bool:
    return any(
        it.__name__ in _NOTEBOOKS and it.__module__.startswith("transformers.")
        for it in kind.__mro__
    )


def notes_of(notebook: Any) -> dict[str, Any]:
    """These attributes are saved, declared or not."""
    if _is_tokenizer(notebook):
        return {it: getattr(notebook, it) for it in _FOR_EACH_CALL}
    return {key: it for key, it in vars(notebook).items() if _is_note(it)}


def steady_notes(notebook: Any) -> str:
    """Alike in any process, which Python's hash of a string is not."""
    return repr(sorted(it for it in notes_of(notebook).items() if it[0] != "_original_object_hash"))


def put_notes(notebook: Any, saved: dict[str, Any]) -> None:
    if _is_tokenizer(notebook):
        for name, options in saved.items():
            getattr(notebook, f"enable_{name}" if options else f"no_{name}")(**options or {})
        return
    now = notes_of(notebook)
    for key in now.keys() - saved.keys():
        del vars(notebook)[key]
    vars(notebook).update(
        {key: it for key, it in saved.items() if key not in now or repr(now[key]) != repr(it)}
    )


def _is_note(it: Any, depth: int = 4) -> bool:
    if type(it) in (dict, list, tuple):
        parts = (*it, *it.values()) if type(it) is dict and len(it) <= _MOST_NOTES else it
        return depth > 0 and len(it) <= _MOST_NOTES and all(_is_note(x, depth - 1) for x in parts)
    return it is None or type(it) in (bool, int, float, str, torch.dtype)


def lasting(it: Any) -> Any:
    """What is sealed of a native object: all but its notes."""
    if _is_tokenizer(it):
        return json.dumps(json.loads(it.to_str()) | dict.fromkeys(_FOR_EACH_CALL))
    return it


def _is_tokenizer(it: object) -> bool:
    return (type(it).__module__, type(it).__name__) == ("tokenizers", "Tokenizer")
