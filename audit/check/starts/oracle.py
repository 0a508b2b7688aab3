"""The state that each script must have after each step, whatever was lost on the way."""
import functools, random, zlib

import numpy as np

import oracle
from recovery.oracle import given

LIFE = 1_000_000  # Is added to a process's id in the record, each time that it calls `init` again.


@functools.lru_cache(None)
def weights(seed, size, count, steps):
    """The digest of script.py's weights before each step."""
    values, digests = np.zeros(count - 1, "<i8"), []
    for step in range(steps + 1):
        digests.append(zlib.crc32(values))
        for rank in range(size):
            values -= given(seed, ["step", step], rank, "all_reduce", count, size)[1:]
    return digests


@functools.lru_cache(None)
def learnt(seed, size, shards, steps):
    """For each step and rank of learner.py: the digest of its shard of the weights, its buffer's count, and its random number."""
    values, velocity, states = np.zeros(oracle.WEIGHTS), 0, []
    length, dice = -(-oracle.WEIGHTS // shards), [random.Random(f"{seed} {rank}") for rank in range(size)]
    for step in range(steps):
        velocity = velocity / 2 + sum(oracle.gradient(seed, step, rank) for rank in range(size)) / size
        values -= velocity
        states.append([[zlib.crc32(values[rank % shards * length:][:length]), step + 1, dice[rank].random()] for rank in range(size)])
    return states
