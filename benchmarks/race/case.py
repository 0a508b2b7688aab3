"""What is timed: a collective, a type and a size, on hosts of some shape."""

import random
import re
from dataclasses import dataclass

#: `buckets` is a training step: one buffer in uneven all-reduces, which are all started at once.
#: `ddp` is those as gradients, through DDP's reducer, and `ddp_views` has `gradient_as_bucket_view`.
#: `skewed` is an all-to-all in which each rank takes half as much as the one before it.
REDUCERS = ("ddp", "ddp_views")
STEPS = ("buckets", *REDUCERS)
OPERATIONS = (
    *("all_reduce", *STEPS, "reduce_scatter", "broadcast"),
    *("all_gather", "all_to_all", "skewed", "send_recv"),
)
ELEMENT_BYTES = {"bf16": 2, "f32": 4}
_FORM = re.compile(rf"(?:({'|'.join(OPERATIONS)}):)?(bf16|f32):([1-9]\d*)([KMG])(?:x([1-9]\d*))?")


def parse_shape(text: str) -> list[int]:
    """How many ranks each host has, from `2x8` or `8+8+4`."""
    if found := re.fullmatch(r"(\d+)x([1-9]\d*)", text):
        shape = [int(found[2])] * int(found[1])
    elif re.fullmatch(r"[1-9]\d*(\+[1-9]\d*)*", text):
        shape = [int(it) for it in text.split("+")]
    else:
        raise ValueError(f"{text!r} is not a shape like 2x8 or 8+4")
    if len(shape) < 2:
        raise ValueError("a race needs at least two hosts")
    return shape


@dataclass(frozen=True)
class Case:
    name: str
    operation: str
    dtype: str
    size_bytes: int
    #: How many calls warm up, and how many are timed.
    calls: tuple[int, int]

    @staticmethod
    def parse(name: str) -> "Case":
        if not (found := _FORM.fullmatch(name)):
            raise ValueError(f"{name!r} is not like bf16:25M, bf16:25Mx300 or all_gather:f32:4K")
        operation, dtype, count, unit, repeats = found.groups()
        size_bytes = int(count) << 10 * (1 + "KMG".index(unit))
        tiers = [(1 << 16, (256, 768)), (1 << 23, (10, 40)), (1 << 27, (3, 9))]
        warm, timed = next((calls for limit, calls in tiers if size_bytes < limit), (2, 3))
        calls = warm, int(repeats or timed)
        return Case(name, operation or "all_reduce", dtype, size_bytes, calls)

    @property
    def batch(self) -> int:
        """How many calls make one sample."""
        return min(max((1 << 20) // self.size_bytes, 1), self.calls[1])

    @property
    def turns(self) -> tuple[int, int]:
        """How many batches warm up, and how many are timed."""
        return -(-self.calls[0] // self.batch), -(-self.calls[1] // self.batch)

    def share(self, ranks: int) -> int:
        """The elements of one rank's part. The whole buffer has so many for each rank."""
        return self.size_bytes // ELEMENT_BYTES[self.dtype] // ranks

    def buckets(self, ranks: int) -> list[int]:
        """Each all-reduce's elements: log-uniform, from a thousandth of the buffer to a sixteenth."""
        left = whole = self.share(ranks) * ranks
        if self.operation not in STEPS:
            return [whole]
        draw, lengths = random.Random(1), []
        while left:
            lengths.append(min(left, max(1, int(whole * 2 ** draw.uniform(-10, -4)))))
            left -= lengths[-1]
        return lengths

    def least_bytes(self, shape: list[int]) -> float:
        """What a host must send to the others in one call, on average."""
        if self.operation == "send_recv":
            return self.size_bytes
        hosts, ranks = len(shape), sum(shape)
        if self.operation in ("all_to_all", "skewed"):
            return self.size_bytes * sum(it * (ranks - it) for it in shape) / ranks / hosts
        times = 2 if self.operation in ("all_reduce", *STEPS) else 1
        return times * self.size_bytes * (hosts - 1) / hosts
