"""A rank that `graywire.run` forks is as a fresh process, whatever has been preloaded."""

import json
import os
import random
import subprocess
import sys

import pytest
from conftest import PATIENCE_S

#: Each module's `value` differs between fresh ranks, or else is what `SAME` says.
MODULES = {
    "own_generator": "import random\n_it = random.Random()\nvalue = _it.random",
    "seeded": "import random\n_it = random.Random()\n_it.seed(5)\nvalue = lambda: _it.randrange(9)",
    "copied": "import copy, random\nvalue = copy.deepcopy(random.Random(1)).random",
    "copied_unseeded": "import copy, random\nvalue = copy.deepcopy(random.Random()).random",
    "numpy_generator": "import numpy\nvalue = numpy.random.default_rng().random",
    "noise": "import torch\n_it = torch.rand(1, dtype=float).item()\nvalue = lambda: _it",
    "drawn": "import random\nvalue = random.Random(random.random()).random",
    "drawn_range": "from random import randrange\n_it = randrange(2**60)\nvalue = lambda: _it",
    "drawn_own": "import random\n_it = random.Random().gauss(0, 1)\nvalue = lambda: _it",
    "drawn_seeded": "import random\n_it = random.Random(1).random()\nvalue = lambda: _it",
    "secret": "import secrets\n_it = secrets.randbits(60)\nvalue = lambda: _it",
    "by_pid": "import numpy, os\n_it = numpy.random.default_rng(os.getpid())\nvalue = _it.random",
    "by_clock": "import random, time\nvalue = random.Random(time.time_ns()).random",
    "torchs": "import torch\n(_it := torch.Generator()).seed()\nvalue = lambda: _it.initial_seed()",
    "held": "import os, random\n_it = [{0: random.Random(os.urandom(8))}]\n"
    "value = lambda: _it[0][0].random()",
    "enclosed": "import numpy, time\n"
    "value = lambda it=numpy.random.RandomState(time.perf_counter_ns() % 2**32): it.rand()",
    "ranked": "import os\n_it = os.getenv('RANK', '0')\nvalue = lambda: _it",
    "importer": "from ranked import value",
    "by_name": "import importlib\nvalue = importlib.import_module('ranked').value",
    "all_variables": "import os\n_it = os.environ.copy().get('RANK')\nvalue = lambda: _it",
    "reader": "_it = open('job.py', 'rb', 0)\nvalue = lambda: _it.read(6).decode()",
    "scratch": "import tempfile\n_it = tempfile.mkdtemp(dir='.')\nvalue = lambda: _it",
    "threaded": "import threading as t\n(_it := t.Thread(target=t.Event().wait, daemon=True)).start()\n"
    "value = _it.is_alive",
    "tidy": "import tempfile\nwith tempfile.TemporaryFile():\n    import seeded\nvalue = lambda: 1",
}
SAME = {"seeded": 4, "reader": "import", "threaded": True, "tidy": 1}
SAME["copied"] = SAME["drawn_seeded"] = random.Random(1).random()

JOB = """import importlib, json, os, sys
names, preloaded = sys.argv[1].split(","), set(sys.modules)
values = {it: importlib.import_module(it).value() for it in names}
with open(os.environ["RANK"], "w") as file:
    json.dump([values, sorted(preloaded & set(names))], file)
"""


def launch(folder, script, *flags, arguments=(), before="", **variables):
    (folder / "job.py").write_text(script)
    (folder / "sitecustomize.py").write_text(before)
    command = sys.executable, "-m", "graywire.run", "--standalone", "--nproc-per-node=2"
    inherited = {name: it for name, it in os.environ.items() if name != "OMP_NUM_THREADS"}
    done = subprocess.run(
        [*command, *flags, "job.py", *arguments],
        cwd=folder,
        env=inherited | variables | {"PYTHONPATH": str(folder)},
        stderr=subprocess.PIPE,
        text=True,
        timeout=PATIENCE_S,
    )
    return done.returncode, done.stderr


def results(folder):
    return [json.loads((folder / rank).read_text()) for rank in "01"]


def test_what_forks_could_not_share_is_left_to_each_rank(tmp_path):
    for name, text in MODULES.items():
        (tmp_path / f"{name}.py").write_text(text)
    names = ",".join(MODULES)
    status, log = launch(tmp_path, JOB, f"--preload={names}", arguments=[names])
    assert status == 0, log
    (first, preloaded), (second, _) = results(tmp_path)
    assert {name: it for name, it in first.items() if it == second[name]} == SAME
    assert preloaded == ["copied", "drawn_seeded", "own_generator", "seeded", "tidy"]
    assert all(f"imports {it} for itself" in log for it in MODULES.keys() - set(preloaded))


def test_a_module_that_cannot_be_preloaded_is_named(tmp_path):
    status, log = launch(tmp_path, "", "--preload=absent")
    assert status == 1 and "No module named 'absent'" in log


OBSERVER = """import json, os, numpy
threads = len(os.listdir("/proc/self/task"))
numpy.ones((500, 500)) @ numpy.ones((500, 500))
port = ":%04X" % int(os.environ["MASTER_PORT"])
rows = [it.split() for name in ("tcp", "tcp6") for it in open(f"/proc/net/{name}")]
listeners = [it[1][:-5] for it in rows if it[1].endswith(port) and it[3] == "0A"]
with open(os.environ["RANK"], "w") as file:
    json.dump([len(os.listdir("/proc/self/task")) - threads, listeners], file)
"""


@pytest.fixture(scope="module")
def observed(tmp_path_factory):
    """Conda's Python lacks that function."""
    folder, join = tmp_path_factory.mktemp("run"), "torch.distributed.init_process_group('gloo')"
    script = f"import torch.distributed\n{join}\n{OBSERVER}"
    status, log = launch(folder, script, before="import os\ndel os.memfd_create")
    assert status == 0, log
    return results(folder)


def test_numpy_keeps_to_one_thread_in_each_of_several_ranks(observed):
    assert [new_threads for new_threads, _ in observed] == [0, 0]


def test_a_lone_launchers_store_listens_only_on_the_loopback(observed):
    assert [listeners for _, listeners in observed] == [["0100007F"]] * 2
