"""Turns a fork into the process that torchrun would have started: ``python -u SCRIPT``."""

import argparse
import builtins
import importlib.machinery
import io
import os
import pkgutil
import runpy
import signal
import sys
import types
from typing import Any, NoReturn

import torch
from torch.distributed.elastic.utils import macros

from graywire import _lease
from graywire._plugin import REPORTS_JOINS
from graywire.run import preload


def run(options: argparse.Namespace) -> NoReturn:
    script = options.training_script
    sys.argv = [script, *macros.substitute(options.training_script_args, os.environ["LOCAL_RANK"])]
    python = os.environ.get("PYTHON_EXEC", sys.executable)
    sys.orig_argv = [python, "-u", *["-m"] * options.module, *sys.argv]
    if options.no_python or python != sys.executable:
        _execute(sys.argv if options.no_python else sys.orig_argv)
    preload.reseed()
    # PyTorch makes its pool anew at the first use after a fork, and aborts if two threads do so.
    torch.set_num_threads(torch.get_num_threads())
    _unbuffer()
    _lease.report_joins()
    # `runpy`'s public functions put the launcher's module back before threads and exit handlers
    # have run, and leave the script's open files to the collector, which does not flush them.
    main = sys.modules["__main__"] = types.ModuleType("__main__")
    vars(main).update(__builtins__=builtins, __annotations__={})
    path = os.path.join(os.getcwd(), script)
    if options.module:
        runpy._run_module_as_main(script)  # type: ignore[attr-defined]
    elif pkgutil.get_importer(path):
        sys.path[0] = path
        runpy._run_module_as_main("__main__", alter_argv=False)  # type: ignore[attr-defined]
    else:
        _run_file(path, vars(main))
    sys.exit()


def _execute(command: list[str]) -> NoReturn:
    # Python ignores these, and a program would inherit that.
    for number in signal.SIGPIPE, signal.SIGXFSZ:
        signal.signal(number, signal.SIG_DFL)
    os.environ[REPORTS_JOINS] = "1"
    os.execvp(command[0], command)


def _run_file(path: str, names: dict[str, Any]) -> None:
    if not (sys.flags.isolated or getattr(sys.flags, "safe_path", False)):
        sys.path[0] = os.path.dirname(os.path.realpath(path))
    loader = importlib.machinery.SourceFileLoader("__main__", path)
    names.update(__file__=path, __cached__=None, __loader__=loader)
    source = loader.get_data(path)
    exec(pkgutil.read_code(io.BytesIO(source)) or loader.source_to_code(source, path), names)


def _unbuffer() -> None:
    """So that a killed rank's last words are not lost."""
    for number, name in (1, "stdout"), (2, "stderr"):
        old, file = getattr(sys, name), io.FileIO(number, "w", closefd=False)
        file.name = f"<{name}>"
        new = io.TextIOWrapper(file, old.encoding, old.errors, write_through=True)
        vars(new)["mode"] = "w"
        vars(sys).update({name: new, f"__{name}__": new})
