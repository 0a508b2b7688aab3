"""XS6: Python 3.14's annotations are taken for state.

Promise (README.md, docs/training.md): Python 3.10 or later will do, and `train` refuses only
    undeclared state.

Trigger: on Python 3.14, a step asks for `typing.get_type_hints` of one of the script's classes.
Control: the same step without that call.
It needs Python 3.14 with Graywire and PyTorch, in $PYTHON_3_14 or $PYTHON, and exits with 2 without
it.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

JOB = """
import sys, typing, torch, graywire.torch
assert sys.version_info >= (3, 14), "it needs Python 3.14"

class Settings:
    rate: float = 0.01

def build():
    torch.manual_seed(0)
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(8, 8))
    optimizer = torch.optim.SGD(model.parameters(), Settings.rate)
    def step(n):
        optimizer.zero_grad()
        model(torch.ones(2, 8)).sum().backward()
        optimizer.step()
        if n == 4 and "--control" not in sys.argv:
            print({it: getattr(Settings, it) for it in typing.get_type_hints(Settings)})
    return graywire.torch.Run(step, dict(model=model, optimizer=optimizer))

graywire.torch.init_process_group()
graywire.torch.train(build, steps=9, every=2, memory="memory")
"""

try:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "job.py").write_text(JOB)
        python = os.environ.get("PYTHON_3_14") or os.environ["PYTHON"]
        command = [
            python,
            "-m",
            "torch.distributed.run",
            "--standalone",
            "--local-addr=127.0.0.1",
            "--nproc-per-node=2",
        ]
        done = subprocess.run(
            [*command, "job.py", *sys.argv[1:]],
            cwd=folder,
            capture_output=True,
            text=True,
            timeout=150,
        )
except Exception as error:
    print(f"COULD NOT RUN: {error!r}")
    sys.exit(2)
if refusal := next(
    (it for it in done.stderr.splitlines() if "Refused: " in it and "__annotations_cache__" in it),
    "",
):
    print(f"BUG: {refusal.partition('Refused: ')[2][:110]}")
    sys.exit(1)
print("HELD: all 9 steps ran" if not done.returncode else f"{done.stderr[-1500:]}\nCOULD NOT RUN")
sys.exit(2 if done.returncode else 0)
