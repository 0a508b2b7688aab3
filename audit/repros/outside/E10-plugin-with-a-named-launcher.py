"""Starts NCCL's plugin as NCCL does, in a task of srun's that names its launcher."""

import os
import subprocess
import sys

PYTHON = os.environ.get("PYTHON", sys.executable)
START = """
import ctypes, graywire
table = (ctypes.c_void_p * 2).in_dll(ctypes.CDLL(str(graywire.nccl_plugin())), "ncclNetPlugin_v10")
print(ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_void_p)(table[1])(None, None))
"""


def start(**more: str) -> str:
    variables = dict(SLURM_PROCID="0", SLURM_NTASKS="2", GRAYWIRE_INTERFACES="lo", **more)
    done = subprocess.run(
        [PYTHON, "-c", START], env=os.environ | variables, capture_output=True, text=True
    )
    print(more, "init returns", done.stdout.strip(), done.stderr.strip()[-200:])
    return done.stdout.strip()


if start() != "0":
    print("COULD NOT RUN: the control failed")
    sys.exit(2)
is_well = start(GRAYWIRE_LAUNCHER="slurm") == "0"
print(
    "OK: the plugin starts" if is_well else "BUG: GRAYWIRE_LAUNCHER keeps the plugin from starting"
)
sys.exit(0 if is_well else 1)
