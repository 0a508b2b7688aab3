"""Saves and loads plain data in place: dictionaries, lists, records, arrays and tensors."""

import dataclasses
import types
from typing import Any

import numpy as np
import torch


def is_container(it: Any) -> bool:
    is_plain = isinstance(it, dict | list | types.SimpleNamespace) or dataclasses.is_dataclass(it)
    return is_plain and not hasattr(it, "load_state_dict")


def state_of(it: Any) -> Any:
    match it:
        case dict():
            return list(it.items())
        case list():
            return list(it)
        case np.ndarray():
            return it.copy()
        case torch.Tensor():
            return it.detach()
        case _ if dataclasses.is_dataclass(it) and not hasattr(it, "__dict__"):
            return {x.name: getattr(it, x.name) for x in dataclasses.fields(it)}
        case _ if dataclasses.is_dataclass(it) or isinstance(it, types.SimpleNamespace):
            return vars(it)
    raise TypeError(f"a {type(it).__name__} has no `state_dict` and `load_state_dict`")


def put(it: Any, saved: Any) -> None:
    match it:
        case dict():
            it.clear()
            it.update(dict(saved))
        case list():
            it[:] = saved
        case np.ndarray():
            it[...] = saved
        case torch.Tensor():
            it.detach().copy_(saved)
        case _ if hasattr(it, "__dict__"):
            put(vars(it), saved)
        case _:
            for name, value in saved.items():
                object.__setattr__(it, name, value)


def attributes(it: Any) -> dict[str, Any]:
    """The numbers and words that a subclass of `list` or `dict` keeps beside its members."""
    own: Any = (
        getattr(it, "__dict__", it) if isinstance(it, dict | list) and is_container(it) else it
    )
    plain = type(None), bool, int, float, str
    return {} if own is it else {key: x for key, x in own.items() if type(x) in plain}
