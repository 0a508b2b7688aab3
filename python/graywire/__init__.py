"""Collectives that route around gray links and agree on every step's outcome.

    comm = graywire.init()
    while True:
        try:
            comm.all_reduce(gradients)
            break
        except graywire.StepFailed:
            pass  # It failed on every rank, and `gradients` is intact.

That mends a pause or a cut. Once a rank has been replaced it raises :class:`ResyncNeeded`, until
every rank has said where it is with ``comm.resync(step)``.

For PyTorch, pass ``"graywire"`` to ``init_process_group``; see :mod:`graywire.torch`.
"""

import os
import sys

from graywire import _native
from graywire._buffer import Buffer
from graywire._calls import Op
from graywire._command import describe_command
from graywire._communicator import Communicator, Handle
from graywire._errors import (
    Fenced,
    FencedCall,
    GraywireError,
    LeftOut,
    ResyncNeeded,
    StepFailed,
    StepMismatch,
    StreamBroken,
    Superseded,
    TimedOut,
)
from graywire._init import init

__version__ = _native.VERSION

#: Like ``python -P -m graywire``, which Python 3.10 lacks: nothing in the working directory can be
#: mistaken for this package.
_COMMAND = [
    sys.executable or "",
    "-c",
    "import sys; sys.path[:] = filter(None, sys.path); "
    "from graywire.__main__ import main; sys.exit(main())",
]
#: Every new job waits for its store, so this loads only the extension.
_STORE = (
    "import sys; sys.path[0] = sys.argv.pop(1); import _native; "
    "sys.exit(_native.main([], ['graywire', 'store', '--job', *sys.argv[1:]]))"
)
_native.set_store_command([_COMMAND[0], "-S", "-c", _STORE, os.path.dirname(_native.__file__)])
describe_command()

__all__ = [
    "Buffer",
    "Communicator",
    "Fenced",
    "FencedCall",
    "GraywireError",
    "Handle",
    "LeftOut",
    "Op",
    "ResyncNeeded",
    "StepFailed",
    "StepMismatch",
    "StreamBroken",
    "Superseded",
    "TimedOut",
    "init",
    "nccl_plugin",
]


def nccl_plugin() -> str:
    """The path to give NCCL as ``NCCL_NET_PLUGIN``. Only a Python process can load that file."""
    return os.path.abspath(_native.__file__)
