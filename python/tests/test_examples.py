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


def launch(scenario: Path, script: str) -> str:
    return output_of("-m", "graywire", "launch", scenario, "--", sys.executable, EXAMPLES / script)


def test_a_gray_link_a_dead_link_and_a_killed_rank_change_no_bit_of_the_weights(tmp_path):
    faults, calm = EXAMPLES / "faults.toml", tmp_path / "calm.toml"
    calm.write_text(faults.read_text().split("[[event]]")[0])
    output = launch(faults, "resilient.py")
    assert re.search(r"recovering: .*step 2\d failed", output), output
    assert weights_in(output, ranks=4) == weights_in(launch(calm, "ddp.py"), ranks=4)


def test_a_loop_of_its_own_goes_on_from_its_checkpoint(tmp_path):
    def run(steps, folder):
        launcher = "-m", "graywire.run", "--standalone", "--nproc-per-node=2"
        script = EXAMPLES / "own_loop.py", f"--steps={steps}", f"--folder={tmp_path / folder}"
        return output_of(*launcher, *script)

    run(3, "a")
    assert "goes on from step 3" in (output := run(6, "a"))
    assert weights_in(output, ranks=2) == weights_in(run(6, "b"), ranks=2)
