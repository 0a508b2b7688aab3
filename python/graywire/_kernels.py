"""Notes the Python kernels that PyTorch's dispatcher is given, since it cannot list them.

`graywire.torch.train` seals what they can reach. The notes begin while PyTorch is being imported.
"""

import functools
import sys
import traceback
import weakref
from typing import Any

import torch.library

#: These modules register kernels for their callers.
_AGENTS = ("torch.library", "torch._library", "torch._custom_op", "functools", __name__)

#: For each live library: its kernels, each with the name of the module that registered it.
noted: weakref.WeakKeyDictionary[Any, list[tuple[str, Any]]] = weakref.WeakKeyDictionary()
#: As it is under TORCH_DEVICE_BACKEND_AUTOLOAD=0.
_is_late = not getattr(torch.__spec__, "_initializing", False)
#: The operators that may have a Python kernel which is neither noted nor PyTorch's own.
missed = {"::".join(it.split("/")[:2]) for it in torch.library._impls if _is_late}


def _noting(register: Any) -> Any:
    @functools.wraps(register)
    def note(library: Any, *arguments: Any, **options: Any) -> None:
        register(library, *arguments, **options)
        callers = (
            str(it.f_globals.get("__name__")) for it, _ in traceback.walk_stack(sys._getframe())
        )
        caller = next((it for it in callers if not it.startswith(_AGENTS)), "")
        kernels = filter(callable, (*arguments, *options.values()))
        noted.setdefault(library, []).extend((caller, it) for it in kernels)

    return note


for _name in "impl", "fallback":
    setattr(torch.library.Library, _name, _noting(getattr(torch.library.Library, _name)))
