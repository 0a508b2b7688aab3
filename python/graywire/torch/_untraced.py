"""Keeps ``torch.compile`` out of the backend.

Dynamo takes every Python frame below a graph break for more of the model. ``torch.compiler.disable``
would stop that, but it imports all of Dynamo, which takes seconds, and adds a frame to each call.
"""

import inspect
from typing import Any, TypeVar

import torch

T = TypeVar("T")


def untraced(it: T) -> T:
    """Marks a function, or the methods of a class, and with them all that they call."""
    frames: Any = torch._C._dynamo.eval_frame
    skip = frames._FrameAction.SKIP
    members: Any = vars(it).values() if inspect.isclass(it) else [it]
    for member in members:
        function: Any = member.fget if isinstance(member, property) else member
        function = getattr(function, "__func__", function)
        if inspect.isfunction(function):
            frames.set_code_exec_strategy(function.__code__, frames._FrameExecStrategy(skip, skip))
    return it
