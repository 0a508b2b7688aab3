"""A spare runs the very kernels that the lost host had compiled."""

import os
import shutil

import pytest
import torch
import torch._inductor.config
from plain_loop import Trial, assert_alike

from graywire.torch import Run

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("caches", [True, False])
def test_ld21_a_kernel_stays_tuned_for_the_size_that_it_first_met(tmp_path, monkeypatch, caches):
    """Inductor shares a sum out among threads only if that size is large."""
    monkeypatch.setenv("TORCHINDUCTOR_CACHE_DIR", f"{tmp_path}/cache")
    monkeypatch.setenv("TORCHINDUCTOR_COMPILE_THREADS", "1")

    options = {"fx_graph_cache": caches, "cpp.threads": 2, "cpp.min_chunk_size": 512}

    def script(_):
        torch._inductor.config.load_config(dict(options))
        total, add = torch.zeros(()), torch.compile(lambda x: x.sin().sum(), dynamic=True)
        sizes = [3000] + [900] * 13
        return Run(lambda n: n == 8 or total.copy_(add(torch.rand(sizes[n]))), {"total": total})

    trial = Trial(tmp_path, script, size=1)
    assert trial.run("plain") == trial.run("harmed", stop=9) == [None]
    for it in "fxgraph", "aotautograd":
        shutil.rmtree(os.path.join(tmp_path, "cache", it), ignore_errors=True)
    assert trial.run("harmed") == [None]
    assert_alike(dict.fromkeys(trial.log("harmed")[0]), trial.log("plain")[0])
