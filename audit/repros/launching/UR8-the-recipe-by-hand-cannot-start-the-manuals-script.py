"""UR8: the recipe by hand cannot start the manual's script.

Promise (docs/launching.md): "Graywire works under torchrun, Slurm, Open MPI or your own script", by
    the recipes there. docs/settings.md gives MASTER_ADDR and MASTER_PORT the defaults "Loopback,
    29500".

Trigger: the recipe under "By hand", as it is printed, with the manual's first.py for script.py.
Control: the same recipe, with the manual's loop.py, which has no PyTorch.
"""

import os
import re
from pathlib import Path

from rig import CONTROL, main, need


def trial(lab):
    recipe = re.search(
        r"## By hand\n.*?```sh\n(.*?)```", Path("docs/launching.md").read_text(), re.S
    )[1]
    name = "loop" if CONTROL else "first"
    script = re.search(
        rf"```python\n(# {name}\.py\n.*?)```", Path("docs/manual.md").read_text(), re.S
    )[1]
    (host,) = lab.make(1, "")
    (lab.folder / "script.py").write_text(script)
    python = f'python() {{ "{os.environ["PYTHON"]}" "$@"; }}\n'
    host.start(
        "-c",
        "import os, sys; os.execvp('bash', ['bash', '-c', sys.argv[1]])",
        python + recipe,
        module=None,
        GRAYWIRE_INTERFACES=None,
    )
    need(lab.have_ended, 150, "the end")
    return not lab.said("weights "), need(
        lambda: lab.said("weights ") or lab.said("Error:"), 0, "a result"
    )


main(trial)
