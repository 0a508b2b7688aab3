"""Trains under each framework on Gloo and on Graywire. `scripts/test-frameworks` runs this.

Every sum here is of two numbers, which Gloo too rounds only once, so the weights must agree in every bit.
"""

import contextlib
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

HERE = Path(__file__).parent
PATIENCE_S = 600
VARIABLES = {
    "OMP_NUM_THREADS": "1",
    "DS_ACCELERATOR": "cpu",
    "HF_HUB_OFFLINE": "1",
    "HF_DATASETS_CACHE": "datasets-cache",
    "GLOO_SOCKET_IFNAME": "lo",
    # DeepSpeed looks for `ninja` there.
    "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
}


@contextlib.contextmanager
def started(ranks: int, program: str, *words: object, cwd: Path, **variables: str):
    """With no `ranks`, the program starts its own."""
    torchrun = ["-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"]
    launcher = [*torchrun, f"--nproc-per-node={ranks}"] if ranks else []
    cwd.mkdir(exist_ok=True)
    log = tempfile.NamedTemporaryFile(dir=cwd, suffix=".log")  # noqa: SIM115
    with (
        log,
        subprocess.Popen(
            [sys.executable, *launcher, HERE / program, *map(str, words)],
            cwd=cwd,
            env=os.environ | VARIABLES | variables,
            stdout=log,
            stderr=subprocess.STDOUT,
        ) as process,
    ):
        try:
            yield process, Path(log.name)
        finally:
            process.terminate()


def weights(job: tuple[subprocess.Popen, Path], backend: str, ranks: int) -> list[str]:
    process, log = job
    process.wait(PATIENCE_S)
    output = log.read_text()
    lines = sorted(set(re.findall(r"rank (\d+) weights (\w+) calls (\d+)", output)))
    assert len(lines) == ranks, output
    # Gloo's threads sometimes abort the process as the interpreter goes down.
    assert process.returncode == 0 or backend == "gloo", output
    assert all((calls != "0") == (backend == "graywire") for *_, calls in lines), output
    return [digest for _, digest, _ in lines]


@pytest.mark.parametrize(
    ("ranks", "command"),
    [
        (2, "lightning"),
        (2, "accelerate"),
        (2, "trainer"),
        *((2, f"deepspeed {stage}") for stage in (1, 2, 3)),
        (2, "ray"),
        *((4, f"torchtitan {kind}") for kind in ("hsdp", "tensor")),
        *((4, f"pytorch {kind}") for kind in ("tensor", "hsdp", "checkpoint", "pipeline")),
    ],
)
def test_the_weights_are_gloos(ranks, command, tmp_path):
    name, *words = command.split()

    def train(backend):
        launched, cwd = 0 if name == "ray" else ranks, tmp_path / backend
        with started(launched, f"with_{name}.py", backend, *words, cwd=cwd) as job:
            return weights(job, backend, ranks)

    expected = train("gloo")
    assert train("graywire") == expected
    assert len(set(expected)) == (ranks if "pipeline" in words else 1)


@contextlib.contextmanager
def torchft_job(backend: str, ranks: int, steps: int, cwd: Path):
    """Gives a function that starts a replica."""
    from torchft.coordination import LighthouseServer

    lighthouse = LighthouseServer(bind="127.0.0.1:0", min_replicas=2, join_timeout_ms=2000)
    address = f"http://127.0.0.1:{lighthouse.address().rsplit(':', 1)[1]}"
    with contextlib.ExitStack() as stack:
        stack.callback(lighthouse.shutdown)
        yield lambda replica: stack.enter_context(
            started(
                ranks,
                "with_torchft.py",
                backend,
                replica,
                steps,
                cwd=cwd,
                TORCHFT_LIGHTHOUSE=address,
            )
        )


@pytest.mark.parametrize("ranks", [1, 2], ids=["ddp", "hsdp"])
def test_under_torchft_the_weights_are_gloos(ranks, tmp_path):
    def train(backend):
        with torchft_job(backend, ranks, 6, tmp_path / backend) as start:
            return [weights(replica, backend, ranks) for replica in [start(0), start(1)]]

    expected = train("gloo")
    assert train("graywire") == expected == [expected[0][:1] * ranks] * 2


@pytest.mark.parametrize("ranks", [1, 2], ids=["ddp", "hsdp"])
def test_under_torchft_a_job_grows_and_loses_its_first_replica(ranks, tmp_path):
    def await_step(job, among):
        (process, log), give_up = job, time.monotonic() + PATIENCE_S
        while True:
            steps = re.findall(r"step (\d+) of (\d+)\n", log.read_text())
            if steps and int(steps[-1][1]) == among:
                return int(steps[-1][0])
            assert process.poll() is None and time.monotonic() < give_up, log.read_text()
            time.sleep(0.1)

    with torchft_job("graywire", ranks, 5000, tmp_path) as start:
        first, second = start(0), start(1)
        await_step(second, among=2)
        third = start(2)
        await_step(second, among=3)
        children = Path(f"/proc/{first[0].pid}/task/{first[0].pid}/children").read_text()
        for worker in children.split():
            os.kill(int(worker), signal.SIGKILL)
        (tmp_path / "next").write_text(str(await_step(second, among=2) + 100))
        (tmp_path / "next").rename(tmp_path / "last")
        digests = weights(second, "graywire", ranks) + weights(third, "graywire", ranks)
    assert len(set(digests)) == 1
