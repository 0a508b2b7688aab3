"""One host's trouble with its memory costs the run no snapshot, and nor does a new layout."""

import contextlib
import os
import resource
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from datetime import timedelta

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S
from hosts import Hosts, whole_steps
from training import init

import graywire.torch
from graywire import GraywireError, _lease
from graywire.torch import Run, train
from graywire.torch._train.placement import Placement
from graywire.torch._train.transfers import Transfers

needs_root = pytest.mark.skipif(os.getuid() != 0, reason="it needs root")

#: Another program fills a real file system from step 10 to step 20.
FILLED = """
import contextlib, glob, os, pickle, sys, torch, torch.distributed as dist, graywire.torch
memory = sys.argv[1]
dist.init_process_group("graywire", store=dist.HashStore(), rank=0, world_size=1)

def build():
    notes = {"grows": torch.zeros(1)}
    def step(n):
        notes["grows"] = torch.rand(100_000 + 10_000 * n)
        if n == 10:
            with contextlib.suppress(OSError), open(f"{memory}/batches", "wb", 0) as file:
                while file.write(bytes(4096)):
                    pass
        if n in (20, 29):
            for name in glob.glob(f"{memory}/*/*/record-*"):
                with open(name, "rb") as file:
                    print(pickle.load(file)["step"])
        if n == 20:
            os.remove(f"{memory}/batches")
    return graywire.torch.Run(step, {"notes": notes})

graywire.torch.train(build, 30, every=4, memory=memory)
"""


@pytest.fixture
def hosts(tmp_path):
    yield (made := Hosts(tmp_path))
    made.stop()


def reach(hosts, step):
    ranks = range(len(hosts.places))
    hosts.until(lambda: all(step in hosts.steps_since(0, it) for it in ranks))


@pytest.mark.parametrize("harm", ["emptied", "deleted", "damaged", "cut short"])
def test_copies_that_are_harmed_under_a_living_job_are_made_again(hosts, tmp_path, harm):
    hosts.hold(8), hosts.hold(11)
    hosts.start("AB")
    reach(hosts, 8)
    for file in (tmp_path / "B").glob("*/*/*"):
        with open(file, "r+b") as opened:
            file.unlink() if harm == "deleted" else opened.write(b"junk")
            harm == "cut short" and opened.truncate()
    harm == "emptied" and shutil.rmtree(tmp_path / "B")
    hosts.let_go(8)
    reach(hosts, 11)
    assert whole_steps([tmp_path / "A"]) == whole_steps([tmp_path / "B"]) == {9}
    assert not hosts.warnings("recovering")


@needs_root
def test_a_full_file_system_skips_snapshots_and_keeps_the_last(tmp_path):
    (tmp_path / "script.py").write_text(FILLED)
    shell = 'mkdir memory && mount -t tmpfs -o size=8m none memory && exec "$0" script.py memory'
    command = "unshare", "--mount", "sh", "-c", shell, sys.executable
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=PATIENCE_S)
    assert (done.returncode, done.stdout.split()) == (0, ["8", "28"]), done.stderr
    assert "step 12 is skipped, and step 8's stays" in done.stderr


def test_other_hosts_keep_the_copies_of_a_spare_that_is_full(hosts, tmp_path):
    hosts.run_for("ABC", 12)
    hosts.set_full("D", True)
    hosts.hold(20)
    hosts.start("ABD")
    reach(hosts, 20)
    assert whole_steps([tmp_path / "A"]) == whole_steps([tmp_path / "B"]) == {18}


@pytest.mark.parametrize("places", ["ABCD", "CCCB", "BBBB"])
def test_a_restart_on_other_hosts_reads_all_of_their_folders(hosts, places):
    hosts.run_for("AABB", 12)
    assert hosts.run_for(places, 0) == 9


def test_a_restart_beside_paused_ranks_takes_their_copies(hosts, tmp_path):
    hosts.hold(11)
    hosts.start("AB")
    reach(hosts, 11)
    paused, hosts.job = hosts.job, None
    try:
        paused.signal(0, signal.SIGSTOP), paused.signal(1, signal.SIGSTOP)
        hosts.let_go(11)
        assert hosts.run_for("AB", 11) == 9
        assert whole_steps([tmp_path / "A"]) == {9, 18}
    finally:
        paused.end()
    assert hosts.run_for("CB", 0) == 18


def test_a_start_on_too_few_of_the_hosts_says_so_and_erases_nothing(hosts):
    hosts.run_for("ABC", 12)
    assert hosts.run_for("ADE", 5) == 0
    assert hosts.warnings("back to `start`, and not to the snapshot of step 9: every copy")
    assert hosts.run_for("ABF", 0) == 9


@needs_root
def test_another_user_cannot_take_the_directorys_name(hosts, tmp_path):
    hosts.run_for("AB", 12)
    (taken := tmp_path / "C" / next((tmp_path / "A").iterdir()).name).mkdir(parents=True)
    os.chown(taken, 65534, 65534)
    assert hosts.run_for("AC", 5) == 9 and not list(taken.iterdir())
    assert hosts.run_for("DC", 0) == 12


def test_pieces_take_no_descriptors(job, tmp_path):
    def build():
        state = {str(it): [dist.get_rank(), it, 0] for it in range(300)}
        return Run(lambda n: [it.append(n) for it in state.values()], state)

    def main():
        init()
        limit = len(os.listdir("/proc/self/fd")) + 150
        resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
        return train(build, 5, every=2, memory=tmp_path).state["7"][3:]

    job.size = 2
    assert job.run(main) == [[0, 1, 2, 3, 4]] * 2


def test_no_rank_gives_a_piece_to_two_replicas_at_once():
    servers = [it // 8 for it in range(512)]
    have, far = {3, 11}, 0
    rounds = list(Placement(servers).rounds({"a-1": [3, 11]}, {"a-1": list(range(512))}))
    for moves in rounds:
        givers = Counter(giver for _, giver, _ in moves)
        assert givers.keys() <= have and set(givers.values()) == {1}
        far += sum(servers[giver] != servers[taker] for _, giver, taker in moves)
        have |= {taker for _, _, taker in moves}
    assert (len(have), len(rounds), far) == (512, 8, 62)


def test_the_wait_for_a_piece_ends_with_the_groups_timeout(job, tmp_path):
    def build():
        own = torch.tensor([dist.get_rank()])
        return Run(lambda n: own.add_(1), {"own": own})

    def main():
        graywire.torch.init_process_group(timeout=timedelta(seconds=8))
        Transfers.give = lambda *_: None
        began = time.monotonic()
        with pytest.raises(GraywireError):
            train(build, 5, memory=tmp_path, most_retries=0)
        return time.monotonic() - began

    job.size = 2
    del job.variables["GRAYWIRE_DEADLINE"]
    job.variables["GRAYWIRE_JOIN_TIMEOUT"] = "8"
    assert max(job.run(main)) < 60


def test_no_snapshot_commits_on_a_lease_that_lapsed_while_the_state_was_saved(job, tmp_path):
    class Slow:
        count = 0

        def state_dict(self):
            self.count == 5 and open(f"{folder}/lapsed", "w").close()
            return {"count": self.count}

        def load_state_dict(self, saved):
            self.count = saved["count"]

    def build():
        (slow := Slow()).count = 0
        return Run(lambda n: setattr(slow, "count", n + 1), {"slow": slow})

    def main():
        init()
        _lease.hold = lambda: os.path.exists(f"{folder}/lapsed") and sys.exit()
        with contextlib.suppress(SystemExit):
            train(build, 9, every=4, memory=tmp_path / "memory")
        return whole_steps([tmp_path / "memory"])

    job.size, folder = 1, str(tmp_path)
    assert job.run(main) == [{2}]
