"""The buffers of every collective, for every type and operation, before it and after. Values are bit patterns, dealt from one row as in ../oracle.py."""
import functools, math, operator, zlib
from fractions import Fraction

import numpy as np

import oracle
from oracle import FLOATS, ROW, deal, noise

VIEWS = {"f64": "<f8", "f32": "<f4", "f16": "<f2", "bf16": "<u2", "i64": "<i8", "i32": "<i4", "i16": "<i2", "i8": "i1", "u8": "u1", "u16": "<u2", "u32": "<u4", "u64": "<u8"}
REDUCING = ["all_reduce", "reduce", "reduce_scatter"]


def ops(dtype):
    ranked = ["avg", "min", "max"] * (dtype not in ("u16", "u32", "u64"))
    return ["sum", "product"] + ranked + (["sum", "avg"] if dtype in FLOATS else ["and", "or", "xor"])


def bits(dtype):
    return f"<u{np.dtype(VIEWS[dtype]).itemsize}"


@functools.lru_cache(64)
def rows(seed, size, meant, dtype, op):
    """Floats that are added are as hard as the first oracle's. A product's are powers of two, exact in any order; and the rest are never zero or NaN, which nothing orders."""
    raw = noise(size * ROW, seed, "variety", *meant).reshape(size, ROW)
    if dtype not in FLOATS:
        return (raw | np.uint64(op == "product")).astype(bits(dtype))
    if op in ("sum", "avg"):
        return oracle.rows(seed, max(size, 2), meant, dtype)[:size]
    (e_bits, m_bits), raw = FLOATS[dtype], (raw >> np.uint64(1)).astype(object)
    e, m = (2 ** (e_bits - 1) - 2 + (raw >> 53) % 3, 0) if op == "product" else ((raw >> 52) % (2 ** e_bits - 1), raw % 2 ** m_bits | 1)
    return ((raw >> 1 & 1) << e_bits + m_bits | e << m_bits | m).astype(bits(dtype))


def value(pattern, e_bits, m_bits):
    """Of a finite float, in units of the least subnormal."""
    size = pattern & (1 << e_bits + m_bits) - 1
    e = size >> m_bits
    return (size - (e - 1 << m_bits) << e - 1 if e else size) * (-1 if pattern >> e_bits + m_bits else 1)


def rounded(number, e_bits, m_bits):
    shift = max(int(abs(number)).bit_length() - m_bits - 1, 0)
    return (shift << m_bits) + round(abs(number) / Fraction(1 << shift)) | (number < 0) << e_bits + m_bits


def combine(column, dtype, op):
    if dtype in FLOATS:
        e_bits, m_bits = shape = FLOATS[dtype]
        values = [value(each, *shape) for each in column]
        if op == "sum" or op == "avg" and (sum(values) == 0 or any(~each >> m_bits & 2 ** e_bits - 1 == 0 for each in column)):
            return oracle.float_sum(column, *shape)
        one = value(2 ** (e_bits - 1) - 1 << m_bits, *shape)
        return rounded({"avg": lambda: Fraction(sum(values), len(values)), "product": lambda: Fraction(math.prod(values), one ** (len(values) - 1)),
                        "min": lambda: min(values), "max": lambda: max(values)}[op](), *shape)
    width = 8 * np.dtype(VIEWS[dtype]).itemsize
    signed = lambda n: n % 2 ** width - (n >> width - 1 & dtype.startswith("i")) * 2 ** width
    fold = {"sum": operator.add, "avg": operator.add, "product": operator.mul, "min": min, "max": max, "and": operator.and_, "or": operator.or_, "xor": operator.xor}[op]
    total = functools.reduce(fold, map(signed, column))
    return int(Fraction(total, len(column) if op == "avg" else 1)) % 2 ** width


def splits(seed, meant, count, size):
    """How much each member sends to each in an uneven `all_to_all`. A quarter of the runs are empty."""
    return (noise(size * size, seed, "splits", *meant) % np.uint64(4)).astype(int).reshape(size, size) * (count // 2 + 1)


def buffers(seed, meant, member, size, kind, count, dtype, op):
    """One member's input, and the room for its output."""
    given, taken = {"gather": (1, size), "all_gather": (1, size), "scatter": (size, 1), "reduce_scatter": (size, 1)}.get(kind, (1, 0))
    given, taken = given * count, taken * count
    if kind == "all_to_all":
        runs = splits(seed, meant, count, size)
        given, taken = runs[member].sum(), runs[:, member].sum()
    return deal(rows(seed, size, meant, dtype, op)[member], int(given)), np.full(taken, 0x5A, bits(dtype))


def digest(array, out):
    return zlib.crc32(out, zlib.crc32(array))


@functools.lru_cache(None)
def digests(seed, size, meant, kind, root, count, dtype, op, skip):
    """For each member, the digests of its buffers if they are untouched, and if they hold the result. The first `skip` words are left out."""
    inputs, outs = zip(*(buffers(seed, meant, member, size, kind, count, dtype, op) for member in range(size)))
    if kind in REDUCING:
        total = deal(np.array([combine(column, dtype, op) for column in rows(seed, size, meant, dtype, op).T.tolist()], bits(dtype)), len(inputs[0]))
    edges, both = np.cumsum(np.pad(splits(seed, meant, count, size), [(0, 0), (1, 0)]), 1), []
    for me, (mine, empty) in enumerate(zip(inputs, outs)):
        block = slice(me * count, (me + 1) * count)
        array, out = {"all_reduce": lambda: (total, empty), "reduce": lambda: (total if me == root else mine, empty), "broadcast": lambda: (inputs[root], empty), "barrier": lambda: (mine, empty),
                      "gather": lambda: (mine, np.concatenate(inputs) if me == root else empty), "all_gather": lambda: (mine, np.concatenate(inputs)),
                      "scatter": lambda: (mine, inputs[root][block]), "reduce_scatter": lambda: (mine, total[block]),
                      "all_to_all": lambda: (mine, np.concatenate([each[edge[me]:edge[me + 1]] for each, edge in zip(inputs, edges)]))}[kind]()
        both.append((digest(mine[skip:], empty), digest(array[skip:], out)))
    return both


def is_ordered(job, act):
    """Whether its result is one that no oracle knows."""
    return job.get("ordered") and act["kind"] in REDUCING and act["dtype"] in FLOATS and act["op"] in ("sum", "avg")
