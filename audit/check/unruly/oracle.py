"""Inputs that say whose they are. A call's head has a slot for each member, which names its process and its call. The body follows from those."""
import functools, zlib

import numpy as np


@functools.cache
def pattern(count):
    return np.random.default_rng(0).integers(1, 1 << 20, count)


def factor(pid, number):
    return 1 + zlib.crc32(f"{pid} {number}".encode()) % (1 << 24)


def body(job, member, size, pid, number):
    """In floats, every other element of the first and last member's is huge, and the two cancel."""
    values = (pattern(job["count"]) * factor(pid, number)).astype(job["dtype"])
    if job["dtype"] == "float64" and member in (0, size - 1):
        values[::2] = -2.0 ** 200 if member else 2.0 ** 200
    return values


@functools.cache
def total(count, dtype, factors):
    values = pattern(count) * sum(factors)
    if dtype == "float64":
        values[::2] = pattern(count)[::2] * sum(factors[1:-1])
    return zlib.crc32(values.astype(dtype))


def message(pid, serial):
    return np.concatenate([[pid, serial], pattern(3000) * factor(pid, serial)])
