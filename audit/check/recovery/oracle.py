"""The buffers of every kind of collective, before it and after; and the words of every message. All are 64-bit integers, which wrap."""
import functools, zlib

import numpy as np

from oracle import ROW, noise

ROOTED = ["reduce", "broadcast", "gather", "scatter"]
KINDS = ROOTED + ["all_reduce", "all_gather", "reduce_scatter", "all_to_all", "barrier"]
WORDS = [4, 1021, 30_011, 400_009]  # In a message, by its tag.
SHORT_TAGS = 3  # The last is long enough for workers, and only one trial uses it.


def given(seed, meant, rank, kind, count, size):
    """A rank's input to the call that is meant as that step."""
    length = count * (size if kind in ("scatter", "reduce_scatter", "all_to_all") else 1)
    return np.resize(noise(ROW, seed, "given", *meant, rank).view("<i8"), length).copy()


def blank(kind, count, size):
    return np.full(count * {"gather": size, "all_gather": size, "all_to_all": size, "scatter": 1, "reduce_scatter": 1}.get(kind, 0), 0x5A, "<i8")


def digest(array, out):
    return zlib.crc32(out, zlib.crc32(array))


@functools.lru_cache(None)
def digests(seed, members, meant, kind, root, count, skip):
    """For each member, the digests of its buffers if they are untouched, and if they hold the result. The first `skip` words are left out."""
    size, both = len(members), []
    inputs = [given(seed, meant, rank, kind, count, size) for rank in members]
    total, joined, empty = np.sum(inputs, 0), np.concatenate(inputs), blank(kind, count, size)
    for me, mine in enumerate(inputs):
        block = slice(me * count, (me + 1) * count)
        array, out = {"all_reduce": (total, empty), "reduce": (total if me == root else mine, empty), "broadcast": (inputs[root], empty), "barrier": (mine, empty),
                      "gather": (mine, joined if me == root else empty), "all_gather": (mine, joined), "scatter": (mine, inputs[root][block]),
                      "reduce_scatter": (mine, total[block]), "all_to_all": (mine, np.concatenate([each[block] for each in inputs]))}[kind]
        both.append((digest(mine[skip:], empty), digest(array[skip:], out)))
    return both


def message(pid, serial, tag):
    body = np.resize(noise(ROW, "letter", pid, serial).view("<i8"), WORDS[tag]).copy()
    body[:2] = pid, serial
    return body
