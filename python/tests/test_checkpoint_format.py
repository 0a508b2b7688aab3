"""A `Writer`'s folder and the hosts' memory, as an earlier release left them, open whole.

`python test_checkpoint_format.py VERSION`, with that release installed, makes a file of `stored/`.
Version 2's is from b3ef519f and PyTorch 2.8. It has step 1 on disk, and step 2 only in memory.
The one called 2b is the same, from c39960d5 and PyTorch 2.16.
"""

import shutil
import sys
import tempfile
from pathlib import Path

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from test_checkpoints import Site, step_of
from test_snapshot_format import STORED, unpack

from graywire.torch.checkpoint import Reader, Writer, _rescue
from graywire.torch.checkpoint._host import lineage_of


def state_at(step):
    return {f"rank {dist.get_rank()}": torch.arange(100) * step + dist.get_rank(), "step": step}


def site_in(path):
    (site := Site(path)).name = "stored"
    return site


@pytest.mark.parametrize(
    ("hosts", "found"), [("AB", (2, "memory")), ("CB", (2, "memory")), ("CD", (1, "disk"))]
)
@pytest.mark.parametrize("version", ["2", "2b"])
def test_a_stored_checkpoint_opens_whole(tmp_path, version, hosts, found):
    def load():
        reader = Reader(site.folder, memory=site.memory)
        dcp.load(state := state_at(0), storage_reader=reader)
        return step_of(state, state_at), reader.source

    site = site_in(tmp_path)
    unpack(STORED / f"checkpoint-{version}.tar.xz", tmp_path)
    # The copies are named after their folder, which has moved.
    for copies in list(tmp_path.glob("*/*/call.*")):
        (copies / "of").symlink_to(site.folder)
        call, _, *rest = copies.name.split(".")
        copies.rename(copies.with_name(".".join([call, lineage_of(site.folder), *rest])))
    assert site.run(hosts, load) == found
    for root in tmp_path.glob("[AB]/*"):
        _rescue.main(str(root))
    assert site.run("EF", load) == (2, "disk")


def store(site):
    def save():
        for step in 1, 2:
            writer = Writer(site.folder, disk=step == 1, memory=site.memory)
            dcp.save(state_at(step), storage_writer=writer)

    site.run("AB", save)
    for it in [*site.path.glob("*/*/*/of"), *filter(Path.is_file, site.path.iterdir())]:
        it.unlink()
    shutil.make_archive(str(STORED / f"checkpoint-{sys.argv[1]}"), "xztar", site.path)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        store(site_in(Path(scratch)))
