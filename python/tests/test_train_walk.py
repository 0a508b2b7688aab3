"""The seal's walk ends, in bounded time and memory, whatever a step can reach."""

import functools
import types

import pytest
import torch
from training import init

from graywire.torch import Refused, Run, train
from graywire.torch._train import paths


class Token(tuple):
    """As in Pygments, each holds its parent and its children."""


def tokens():
    parent, child = Token(), Token(["Text"])
    parent.child, child.parent, parent.end = child, parent, []
    return child, parent.end


def doubled_tuples():
    return functools.reduce(lambda it, _: (it, it), range(64), end := []), end


def linked_list():
    link = types.SimpleNamespace
    return functools.reduce(lambda it, _: link(successor=it), range(5000), end := []), end


def outcome(memory, data, change):
    def build():
        return Run(lambda n: data and change(n), {"weights": torch.zeros(4)}, ignore=[change])

    try:
        train(build, 3, memory=memory)
    except Refused as error:
        return str(error)
    return ""


@pytest.mark.parametrize("make", [tokens, doubled_tuples, linked_list])
def test_it_comes_to_the_far_end_and_seals_that(job, tmp_path, make):
    def main():
        init()
        data, end = make()
        return outcome(tmp_path, data, end.append)

    job.size = 1
    (refusal,) = job.run(main)
    assert refusal.startswith("by step 2") and "has changed" in refusal and len(refusal) < 1000


def test_every_rank_refuses_if_one_has_too_much_to_watch(job, tmp_path, monkeypatch):
    def main():
        return outcome(tmp_path, [[it] for it in range(20_000 * init())], lambda n: None)

    monkeypatch.setattr(paths, "_MOST_PARTS", 30_000)
    job.size = 2
    first, second = job.run(main)
    assert first == second and "rank 1" in first and "too many to watch. `data." in first
