"""What the ranks call, what they put in, and what they should get back.

A call's inputs follow from its seed. They are a small table, one row a rank and one hard case a column,
spread over the buffer by a random choice of column for each element. So the oracle adds only the table,
yet every element is checked, and a piece that lands in the wrong place or attempt shows.
"""

import hashlib
import random
from dataclasses import dataclass, replace

import numpy as np
import oracle

COLUMNS = 96
SIZES = [0, 1, 2, 3, 7, 255, 256, 257, 1023, 4099, 8191, 16384, 20011, 65537]
BULK_SIZES = [65537, 300_007, 1 << 19, 1 << 20, 1_500_001]
OTHERS = ["reduce", "reduce_scatter", "all_gather", "all_to_all", "broadcast", "gather", "scatter"]
ORDERED_CYCLE = (
    6  # With ordered sums the inputs repeat, so that bits can be compared across faults.
)


@dataclass(frozen=True)
class Call:
    kind: str
    dtype: str
    elements: int
    op: str
    flavour: str
    root: int
    seed: int
    members: tuple[int, ...]
    group: str = "world"


def subgroup_members(size: int) -> tuple[int, ...]:
    """Leaves out rank 0 and takes uneven shares of the servers, so its root is not the world's."""
    members = tuple(rank for rank in range(size) if rank % 3)
    return members if len(members) > 2 else tuple(range(1, size))  # A tie needs three addends.


def batch(job: dict, step: int, token: str, with_subgroup: bool) -> list[Call]:
    """One step's overlapping calls. The first is an all-reduce of f32, unless the job is `lent`."""
    world = tuple(range(job["size"]))
    draw = random.Random(
        f"{job['seed']} {step % ORDERED_CYCLE if job['sum'] == 'ordered' else token}"
    )
    if job.get("steady"):
        return [
            Call("all_reduce", "f32", job["steady"], "sum", "plain", 0, draw.getrandbits(60), world)
        ]

    def call(kind: str, dtype: str, members: tuple[int, ...] = world, group: str = "world") -> Call:
        elements = draw.choice(SIZES) if draw.random() < 0.97 else 300_007
        if job.get("bulk"):
            elements = draw.choice(BULK_SIZES)
        if kind not in ("all_reduce", "reduce", "broadcast"):
            elements //= len(members)
        op = "sum" if dtype in oracle.FLOATS else draw.choice(["sum", "sum", "min", "max"])
        flavour = draw.choice(["mixed", "mixed", "wide", "plain", "tame"])
        root = draw.randrange(len(members))
        return Call(kind, dtype, elements, op, flavour, root, draw.getrandbits(60), members, group)

    dtypes = list(oracle.BITS)
    if job.get("lent"):
        draw.seed(token)
        kinds = draw.choices(["all_reduce"] * 3 + OTHERS, k=draw.randint(1, 3))
        calls = [call(kind, draw.choice(dtypes)) for kind in kinds]
        # These inputs never repeat, so ordered sums must be of values that are exact in any order.
        return [replace(c, flavour="tame") if job["sum"] == "ordered" else c for c in calls]
    calls = [call("all_reduce", dtype) for dtype in ["f32", *draw.sample(dtypes, 3)]]
    calls.insert(draw.randint(1, 4), call(draw.choice([*OTHERS, "barrier"]), draw.choice(dtypes)))
    if with_subgroup:
        calls.append(
            call("all_reduce", draw.choice(dtypes), subgroup_members(len(world)), "subgroup")
        )
    return calls


def hard_floats(dtype: str, flavour: str, rows: int, rng: np.random.Generator) -> np.ndarray:
    exponent_bits, fraction_bits = oracle.FLOATS[dtype]
    top = (1 << exponent_bits) - 1
    bias, shape = top // 2, (rows, COLUMNS)
    sign, fraction = rng.integers(0, 2, shape), rng.integers(0, 1 << fraction_bits, shape)
    exponent = bias + rng.integers(-8, 5, shape)
    if flavour == "wide":  # No accumulator of fixed width holds these.
        exponent = rng.integers(0, top - 1, shape)
    elif flavour == "tame":  # 1 and 2, with either sign: exact in any order.
        exponent, fraction = bias + rng.integers(0, 2, shape), fraction * 0
    elif flavour == "mixed":
        wide, cancel, tie, subnormal, zero, overflow, special = (np.s_[:, n::8] for n in range(7))
        exponent[wide] = rng.integers(0, top, shape)[wide]
        exponent[cancel][:2], fraction[cancel][1] = top - 2, fraction[cancel][0]
        sign[cancel][1] = 1 - sign[cancel][0]
        # A value, half its last place, and perhaps a speck that breaks the tie.
        exponent[tie], fraction[tie][1:] = 0, 0
        exponent[tie][0], exponent[tie][1] = bias + 9, bias + 8 - fraction_bits
        fraction[tie][2] = rng.integers(0, 2, COLUMNS // 8)
        exponent[subnormal] = rng.integers(0, 2, shape)[subnormal]
        exponent[zero], fraction[zero], sign[zero][:, ::2] = 0, 0, 1
        exponent[overflow] = top - 1
        exponent[special][:2] = rng.choice([top, top, bias], (2, COLUMNS // 8))
        fraction[special][:2] *= rng.random((2, COLUMNS // 8)) < 0.2
    magnitude = (exponent << fraction_bits | fraction).astype(np.uint64)
    return rng.permuted(
        sign.astype(np.uint64) << (exponent_bits + fraction_bits) | magnitude, axis=0
    )


class Data:
    """A call's buffers, as unsigned integers of the elements' width."""

    def __init__(self, call: Call):
        self.call, self.count = call, len(call.members)
        self.word = np.dtype(f"u{oracle.BITS[call.dtype] // 8}")
        rng = np.random.default_rng(call.seed)
        if call.dtype in oracle.FLOATS:
            self.table = hard_floats(call.dtype, call.flavour, self.count, rng).astype(self.word)
        else:
            self.table = rng.integers(
                0, 1 << oracle.BITS[call.dtype], (self.count, COLUMNS), self.word
            )
        blocks = self.count if call.kind in ("reduce_scatter", "all_to_all", "scatter") else 1
        self.columns = rng.integers(0, COLUMNS, call.elements * blocks, np.uint8)
        self.sums: np.ndarray | None = None

    def before(self, place: int) -> tuple[np.ndarray, np.ndarray]:
        """The input, and the output buffer, which is empty if the call works in place."""
        blocks = {"reduce_scatter": 1, "scatter": 1}.get(self.call.kind, 0)
        if self.call.kind in ("all_gather", "gather", "all_to_all"):
            blocks = self.count
        return self.table[place][self.columns], np.full(
            self.call.elements * blocks, 0x5AA5, self.word
        )

    def after(self, place: int) -> tuple[np.ndarray, np.ndarray]:
        """Both buffers as a call that succeeds must leave them."""
        call, (array, out) = self.call, self.before(place)
        mine = self.columns[place * call.elements : (place + 1) * call.elements]
        if call.kind == "all_reduce" or (call.kind == "reduce" and place == call.root):
            array = self.reduced()[self.columns]
        elif call.kind == "broadcast":
            array = self.table[call.root][self.columns]
        elif call.kind == "all_gather" or (call.kind == "gather" and place == call.root):
            out = self.table[:, self.columns].ravel()
        elif call.kind == "reduce_scatter":
            out = self.reduced()[mine]
        elif call.kind == "all_to_all":
            out = self.table[:, mine].ravel()
        elif call.kind == "scatter":
            out = self.table[call.root][mine]
        return array, out

    def reduced(self) -> np.ndarray:
        if self.sums is None:
            sums = [
                oracle.reduce(self.call.dtype, self.call.op, one) for one in self.table.T.tolist()
            ]
            self.sums = np.array(sums, self.word)
        return self.sums


def digest(buffers: tuple[np.ndarray, ...]) -> str:
    state = hashlib.sha256()
    for buffer in buffers:
        state.update(buffer)  # type: ignore[arg-type]
    return state.hexdigest()[:20]
