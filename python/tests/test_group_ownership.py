"""A group belongs to the store that it was given. `GRAYWIRE_TEST_SEEDS=0..500` draws more programs."""

import os
import socket
import time

import drawn_groups
import pytest
import torch
import torch.distributed as dist
from drawn_groups import TIMEOUT, Drawn
from test_errors import total
from test_rendezvous import free_port
from torch.distributed import distributed_c10d as c10d

import graywire.torch

FIRST, END = map(int, os.environ.get("GRAYWIRE_TEST_SEEDS", "0..12").split(".."))


def compare_with_gloo(job, folder, steps, is_named=False):
    if not is_named:
        job.variables = {"GRAYWIRE_DEADLINE": "60"}
    job.variables["GLOO_SOCKET_IFNAME"] = "lo"

    def main():
        process, os.environ["GRAYWIRE_SERVER"] = int(os.environ["RANK"]), "0"
        return [drawn_groups.run(steps, process, it, folder / it) for it in ("gloo", "graywire")]

    print(*steps, sep="\n")
    for process, (gloos, ours) in enumerate(job.run(main)):
        assert ours == gloos == drawn_groups.expected(steps, process)


@pytest.mark.parametrize("seed", range(FIRST, END))
def test_groups_of_any_form_and_order_have_the_members_that_they_have_on_gloo(job, tmp_path, seed):
    is_named = seed % 3 == 0
    compare_with_gloo(job, tmp_path, drawn_groups.draw(seed, is_named), is_named)


def test_a_subgroup_stays_in_its_job_though_a_side_group_was_made_first(job, tmp_path):
    sides = [Drawn("side", f"side{it}", [it, it + 2], "file") for it in range(2)]
    jobs = [Drawn("default", f"default{it}", [it, it + 1], "address") for it in (0, 2)]
    subgroups = [Drawn("subgroup", f"subgroup{it.members[1]}", it.members, "", it) for it in jobs]
    steps = [("make", it) for it in sides + jobs + subgroups]
    steps += [(action, it) for action in ("use", "destroy") for it in subgroups + sides + jobs]
    compare_with_gloo(job, tmp_path, steps)


def side_group(store, rank, size=2, ranks=()):
    group, _ = c10d._new_process_group_helper(
        size, rank, list(ranks), "graywire", store, "side", timeout=TIMEOUT
    )
    c10d._world.pg_group_ranks[group] = {it: it for it in range(size)}
    return group


def test_a_recovery_finds_the_default_group_behind_an_older_side_group(job, tmp_path):
    job.size, job.variables = 3, dict(GRAYWIRE_DEADLINE="30", GRAYWIRE_JOIN_TIMEOUT="30")

    def main():
        rank, os.environ["GRAYWIRE_SERVER"] = int(os.environ["RANK"]), "0"
        side = side_group(dist.FileStore(f"{tmp_path}/side"), rank) if rank < 2 else None
        dist.init_process_group("graywire", f"file://{tmp_path}/own", TIMEOUT, 3, rank)
        subgroup = dist.new_group()
        with pytest.raises(graywire.StepFailed):
            dist.all_reduce(torch.ones(1 + rank))
        graywire.torch.recover(5)
        return total(1), total(1, subgroup), side and total(1, side)

    assert job.run(main) == [(3, 3, 2), (3, 3, 2), (3, 3, None)]


def test_a_subgroup_shares_the_default_groups_engine(job):
    def main():
        graywire.torch.init_process_group()
        pairs = [dist.new_group(it) for it in ([0, 2], [1, 3])]
        return graywire.torch.communicator(pairs[dist.get_rank() % 2]).members

    assert job.run(main) == [(0, 2), (1, 3)] * 2


def test_a_subgroup_whose_numbers_contradict_its_ranks_is_refused(job):
    job.size = 2

    def main():
        graywire.torch.init_process_group()
        with pytest.raises(ValueError, match=r"cannot be member \d of 2 in a group of the ranks"):
            side_group(c10d._get_default_store(), 1 - dist.get_rank(), ranks=[0, 1])
        return total(1)

    assert job.run(main) == [2, 2]


def test_a_destroyed_side_group_frees_its_stores_port(job):
    job.size, port = 2, free_port()

    def main():
        graywire.torch.init_process_group()
        rank = dist.get_rank()
        side = side_group(dist.TCPStore("127.0.0.1", port, 2, is_master=rank == 0), rank)
        assert total(1, side) == 2
        dist.destroy_process_group(side)
        del side
        dist.barrier()
        with pytest.raises(ConnectionError):
            # A thread that is ending may hold the store for a moment.
            for _ in range(100):
                socket.create_connection(("127.0.0.1", port)).close()
                time.sleep(0.1)

    job.run(main)
