"""The trials of `test_guest.py`. Its NFS clients cache for ten minutes, and C also has `nocto`."""

import itertools
import os
import random
import shutil
import tempfile
from pathlib import Path

import conftest
import guest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from conftest import Job
from test_checkpoint_folders import has_returned, latest, save
from test_checkpoints import BOTH, DISK, MEMORY, Site, by_one
from training import init

from graywire.torch import Run, train
from graywire.torch.checkpoint import Reader, Writer, _disk, _rescue, kept

ROOT = Path.cwd()
EXPORT, SHARED = ROOT / "export", ROOT / "shared"
CLIENTS = {"A": "actimeo=600", "B": "actimeo=600", "C": "actimeo=600,nocto"}
MIB = 2**20


class Cluster(Site):
    """Each host has the export at the same path, through its own client."""

    def __init__(self):
        super().__init__(Path(tempfile.mkdtemp()))
        self.folder = SHARED / self.path.name / "run" / "latest"

    def of(self, host):
        return ROOT / host / self.folder.relative_to(SHARED)

    def run(self, hosts, script):
        def on_host():
            guest.bind(ROOT / self.memory.name, SHARED)
            return script()

        return super().run(hosts, on_host, "gloo")


def xs1_the_first_save_to_a_folder_that_every_host_has_found_missing():
    site = Cluster()
    assert not any(site.of(it).exists() for it in CLIENTS)
    assert site.run("ABC", lambda: (site.load(), site.saves(1, 2)())) == (None, [BOTH, MEMORY])


def xs4_a_listing_while_another_host_writes():
    def script():
        def in_two_parts(path, data):
            write(path, data[:1])
            by_one(lambda: [it.stat() for it in site.folder.iterdir()])
            _disk.write = write
            write(path, data[1:], "ab")

        write, _disk.write = _disk.write, in_two_parts
        return site.save(1, disk=True)

    site = Cluster()
    (EXPORT / site.folder.relative_to(SHARED)).mkdir(parents=True)
    assert site.run("CA", script) == BOTH


def xs9_a_checkpoint_that_another_host_has_put_in_place():
    def script():
        def restore(step):
            site.save(step, folder=(other := site.folder.with_name(str(step))))
            found.append(site.load())
            dist.barrier()
            if dist.get_rank() == 1:
                site.folder.exists() and site.folder.rename(other.with_suffix(".aside"))
                other.rename(site.folder) if step < 3 else site.folder.symlink_to(other.name)
            dist.barrier()

        found = []
        for step in 1, 2, 3, 4:
            restore(step)
        return [it and it[0] for it in [*found, site.load()]]

    site = Cluster()
    assert site.run("ABC", script) == [None, 1, 2, 3, 4]


def a_save_that_hosts_have_written_out_is_loaded_and_joined_by_others():
    def leave(host):
        for root in (site.path / host).iterdir():
            for copies in _rescue.copies_in(root).values():
                _rescue.write_out(site.of(host), copies)
        shutil.rmtree(site.path / host)

    (site := Cluster()).run("AB", site.saves(1, 2))
    pieces = _disk.look(site.of("C")).pieces()
    assert not any((site.of("C") / _rescue.PIECES / it).exists() for it in pieces)
    leave("A"), leave("B")
    assert site.run("CA", site.load) == (2, "disk")
    assert _rescue.join(site.of("C"), "run", may_interrupt=False)
    assert site.run("BA", site.load) == (2, "disk")


def kb7_a_save_that_is_paused_at_any_line_harms_none_of_another_hosts():
    def other_job():
        has_met.append(True), save(second, "c", chance.random() < 0.5)

    chance = random.Random(0)
    for lines in itertools.count(0, 2):
        first, second, has_met = *(ROOT / it / f"{lines}" for it in chance.sample("ABC", 2)), []
        first.mkdir(), save(first, "a", True)
        for host in CLIENTS:
            _disk.look(ROOT / host / first.name), os.listdir(ROOT / host / first.name)
        returned = has_returned(first, "b", chance.random() < 0.5, lines, other_job)
        if not has_met:
            break
        (found,) = {latest(it / first.name) for it in (EXPORT, *(ROOT / x for x in CLIENTS))}
        # The first may have been paused before it began, and then comes last.
        assert found == "c" or (found == "b" and returned and lines < 40), (lines, found)
    assert returned and lines > 50


def kb7_nor_do_it_and_pytorchs_writer_leave_a_mix():
    def script():
        def finish_late(*arguments, **named):
            Writer.finish = finish
            state = {"step": 3}
            dcp.save(state, checkpoint_id=site.of("C"), no_dist=True)
            finish(*arguments, **named)

        site.save(1)
        finish, Writer.finish = Writer.finish, finish_late
        try:
            site.save(2)
        except dcp.CheckpointException as error:
            dcp.load(state := {"step": 0}, storage_reader=Reader(site.folder, memory=site.memory))
            return "another job has saved" in str(error), state

    site = Cluster()
    assert site.run("AB", script) == (True, {"step": 3})


def in_groups(size, script):
    """Two ranks, each on a host that has this many MiB."""

    def main():
        (groups[rank := int(os.environ["RANK"])] / "cgroup.procs").write_text("0")
        os.environ |= {"GRAYWIRE_SERVER": str(rank), "LOCAL_RANK": "0", "GRAYWIRE_RUN": "run"}
        return script(init(), path, path / str(rank))

    path, job = Path(tempfile.mkdtemp()), Job()
    groups, job.size = [guest.limited(f"{path.name}{it}", size * MIB) for it in range(2)], 2
    job.variables["GRAYWIRE_DEADLINE"] = "300"
    try:
        first, second = job.run(main)
    finally:
        job.end(), shutil.rmtree(path)
    assert first == second
    return first


def xs2_a_save_that_would_outgrow_its_control_group_goes_to_disk():
    def script(rank, path, memory):
        folder, found = ROOT / "AB"[rank] / path.name, []
        torch.manual_seed(rank)
        for count in 1, 1, 20, 20:
            state = {f"{rank} {it}": torch.rand(MIB) for it in range(count)}
            writer = Writer(folder, disk=False, memory=memory)
            found.append(tuple(kept(dcp.save(state, storage_writer=writer))))
        return found

    found = in_groups(360, script)
    assert found == [BOTH, MEMORY, DISK, DISK], found


def xs2_and_train_is_refused():
    def script(rank, path, memory):
        def build():
            torch.manual_seed(rank)
            own = torch.rand(20 * MIB)
            return Run(lambda _: own.add_(1), dict(own=own))

        try:
            train(build, 10, every=1, memory=memory)
        except Exception as error:
            return "snapshots do not fit" in str(error) or str(error)

    found = in_groups(360, script)
    assert found is True, found


TRIALS = [
    xs1_the_first_save_to_a_folder_that_every_host_has_found_missing,
    xs4_a_listing_while_another_host_writes,
    xs9_a_checkpoint_that_another_host_has_put_in_place,
    a_save_that_hosts_have_written_out_is_loaded_and_joined_by_others,
    kb7_a_save_that_is_paused_at_any_line_harms_none_of_another_hosts,
    kb7_nor_do_it_and_pytorchs_writer_leave_a_mix,
    xs2_a_save_that_would_outgrow_its_control_group_goes_to_disk,
    xs2_and_train_is_refused,
]

if __name__ == "__main__":
    import torch._dynamo

    # Every host shares the guest's one core, which may be busy outside too.
    conftest.PATIENCE_S = 400
    guest.serve_nfs(EXPORT), SHARED.mkdir()
    mounts = enumerate(CLIENTS.items(), 1)
    holders = [guest.mount_nfs(at, ROOT / host, options) for at, (host, options) in mounts]
    guest.run_all(TRIALS)
    os._exit(0)
