"""Each framework loses a host, goes on from the others' memory, and ends with a calm run's bits.

With `-s`, this prints the seconds from the silence to the new job's first step.
"""

import contextlib
import os
import signal
import socket
import subprocess
import sys
import time

import pytest
from test_frameworks import HERE, PATIENCE_S, VARIABLES

#: What the launchers import before they fork.
PRELOADS = {
    "accelerate": "accelerate",
    "trainer": "graywire.torch.checkpoint.transformers,transformers.models.gpt2.modeling_gpt2",
    "lightning": "graywire.torch.checkpoint.lightning",
    "torchtitan": "datasets",
}


def events_of(framework, lost_at, folder):
    folder.mkdir(), (events := folder / "events").touch()
    with socket.socket(type=socket.SOCK_DGRAM) as free:
        free.bind(("127.0.0.1", 0))
        endpoint = f"--rdzv-endpoint=127.0.0.1:{free.getsockname()[1]}"
    flags = "--nnodes=2", "--spares=1", endpoint, f"--preload={PRELOADS[framework]}"
    command = [sys.executable, "-m", "graywire.run", *flags, HERE / f"losing_{framework}.py"]
    with contextlib.ExitStack() as stack, open(folder / "log", "w") as log:
        options = dict(args=[*command, str(lost_at)], cwd=folder, stdout=log, stderr=log)
        machines = (os.environ | VARIABLES | {"GRAYWIRE_SERVER": it} for it in "ABC")
        launchers = [subprocess.Popen(env=it, **options) for it in machines]
        for it in launchers:
            stack.callback(it.wait), stack.callback(it.send_signal, signal.SIGKILL)
        give_up = time.monotonic() + PATIENCE_S
        while len(ends := [it.returncode for it in launchers if it.poll() is not None]) < 2:
            assert time.monotonic() < give_up, (folder / "log").read_text()
            time.sleep(0.1)
    assert not any(ends), (folder / "log").read_text()
    return [it.split() for it in events.read_text().splitlines()]


def weights_in(events):
    return sorted((rank, it) for _, _, rank, what, it in events if what == "weights")


@pytest.mark.parametrize(
    ("framework", "lost_at", "resumed"),
    [
        *((it, 7, 6) for it in PRELOADS),
        pytest.param("trainer", 5, 5, id="trainer's own is further"),
    ],
)
def test_it_goes_on_from_the_last_save(framework, lost_at, resumed, tmp_path):
    calm, lost = (events_of(framework, it, tmp_path / str(it)) for it in (-1, lost_at))
    (silence,) = (float(it[0]) for it in lost if it[3] == "silent")
    first = next(it for it in lost if it[1] != "0")
    print(f"\n{framework}: {float(first[0]) - silence:.1f} s")
    assert first[3:] == ["step", str(resumed)]
    assert len(weights_in(calm)) == 2 and weights_in(lost) == weights_in(calm)
