"""The limits on a process's memory, from drawn trees of control groups. `test_guest.py` has real ones."""

import math
import random

import pytest

from graywire.torch._train import headroom
from graywire.torch._train.headroom import Limit, limits

MACHINE = Limit(2**40, 2**39)


def put(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(f"{text}\n")


def draw(root, chance):
    """Returns the limits that it has set."""
    put(root / "proc/meminfo", f"MemTotal: {2**30} kB\nMemFree: 1 kB\nMemAvailable: {2**29} kB")
    is_old, names = chance.random() < 0.5, ["jobs", "job: 7", "step"][: chance.randrange(4)]
    own = "/".join(names)
    put(root / "proc/self/cgroup", f"5:cpu:/x\n4:memory:/{own}\n0::/" if is_old else f"0::/{own}")
    # A container may see its own group at the top.
    depths, found = range(1 if chance.random() < 0.3 else len(names) + 1), {MACHINE}
    for group in (root.joinpath("sys/fs/cgroup", "memory" * is_old, *names[:it]) for it in depths):
        total, used, cached = (chance.randrange(2**it, 2 ** (it + 1)) for it in (32, 30, 28))
        is_set = chance.random() < 0.6
        found |= {Limit(total, total - used + 2 * cached)} if is_set else set()
        stat = dict(active_file=cached, inactive_file=cached, shmem=99, file=2 * cached + 99)
        rows = (f"{'total_' * is_old}{name} {it}" for name, it in stat.items())
        put(group / "memory.stat", "\n".join(rows))
        put(group / ("memory.usage_in_bytes" if is_old else "memory.current"), used)
        if is_old:
            put(group / "memory.limit_in_bytes", total if is_set else 2**63 - 4096)
        else:
            bound, other = chance.sample(["memory.max", "memory.high"], 2)
            put(group / bound, total if is_set else "max"), put(group / other, "max")
    return found


@pytest.mark.parametrize("seed", range(30))
def test_xs2_every_enclosing_limit_is_found_and_caches_count_as_free(tmp_path, seed):
    assert draw(tmp_path, random.Random(seed)) == set(limits(tmp_path))


@pytest.mark.parametrize("seed", range(30))
def test_damaged_files_raise_nothing(tmp_path, seed):
    draw(tmp_path, chance := random.Random(seed))
    for path in filter(lambda it: it.is_file(), sorted(tmp_path.rglob("*"))):
        data = bytearray(path.read_bytes())
        for _ in range(chance.randrange(3)):
            data[chance.randrange(len(data))] = chance.choice(b" \n:/-9x\xff")
        path.write_bytes(data[: chance.choice([None, chance.randrange(len(data))])])
    assert all(type(it.free) is int for it in limits(tmp_path))


def test_xs2_the_tightest_limit_less_a_margin_bounds_only_files_in_memory(monkeypatch):
    monkeypatch.setattr(headroom, "limits", lambda: [MACHINE, Limit(1000, 400), Limit(500, 450)])
    assert (headroom.headroom("/dev/shm"), headroom.headroom("/proc")) == (300, math.inf)
