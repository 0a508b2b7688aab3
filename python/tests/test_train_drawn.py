"""Scripts that are drawn from seeds have a plain loop's bits after every step, and none is refused.

For a longer run: `TRAIN_SEEDS=0:200 pytest -n 4 python/tests/test_train_drawn.py`.
"""

import os

import pytest

pytest.importorskip("torchdata")

from drawn_scripts import draw, script_of
from plain_loop import Trial

pytestmark = pytest.mark.filterwarnings("ignore")


SEEDS = range(*map(int, os.environ.get("TRAIN_SEEDS", "0:6").split(":")))


# In 75, workers have used up a sampler that `start` has loaded.
@pytest.mark.parametrize("seed", sorted({*SEEDS, 75}))
def test_a_drawn_script_has_a_plain_loops_bits(tmp_path, seed):
    print(case := draw(seed))
    Trial(tmp_path, script_of(case), size=case.size).check()
