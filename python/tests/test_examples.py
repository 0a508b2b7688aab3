"""The examples, started as a user would start them."""

import re
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import PATIENCE_S

EXAMPLES = Path(__file__).parents[2] / "examples"


def output_of(*command) -> str:
    done = subprocess.run(
        [sys.executable, *command], capture_output=True, text=True, timeout=3 * PATIENCE_S
    )
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout + done.stderr


def weights_in(output: str, ranks: int) -> str:
    digests = re.findall(r"rank \d+ weights (\w+)", output)
    assert len(digests) == ranks and len(set(digests)) == 1, output
    return digests[0]


@pytest.mark.parametrize("script", ["ddp.py", "fsdp2.py"])
def test_a_transformer_learns_under_plain_torchrun(script):
    output = output_of(
        "-m", "torch.distributed.run", "--standalone", "--nproc-per-node=2", EXAMPLES / script
    )
    weights_in(output, ranks=2)
    losses = [float(loss) for loss in re.findall(r"loss (\S+)", output)]
    assert len(losses) == 30 and losses[-1] < losses[0] * 0.75
