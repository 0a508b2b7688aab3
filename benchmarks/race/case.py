"""What is timed: a collective, a type and a size."""

import re
from dataclasses import dataclass

#: `buckets` is a training step: one buffer in uneven all-reduces, which are all started at once.
#: `skewed` is an all-to-all in which each rank takes half as much as the one before it.
OPERATIONS = (
    *("all_reduce", "buckets", "reduce_scatter"),
    *("all_gather", "all_to_all", "skewed", "send_recv"),
)
_FORM = re.compile(rf"(?:({'|'.join(OPERATIONS)}):)?(bf16|f32):([1-9]\d*)([KMG])")


@dataclass(frozen=True)
class Case:
    name: str
    operation: str
    dtype: str
    size_bytes: int

    @staticmethod
    def parse(name: str) -> "Case":
        if not (found := _FORM.fullmatch(name)):
            raise ValueError(f"{name!r} is not like bf16:25M or all_gather:f32:4K")
        operation, dtype, count, unit = found.groups()
        size_bytes = int(count) << 10 * (1 + "KMG".index(unit))
        return Case(name, operation or "all_reduce", dtype, size_bytes)

    @property
    def calls(self) -> tuple[int, int]:
        """How many calls warm up, and how many are timed."""
        tiers = [(1 << 16, (256, 768)), (1 << 23, (10, 40)), (1 << 27, (3, 9))]
        return next((calls for limit, calls in tiers if self.size_bytes < limit), (1, 3))

    def least_bytes(self, hosts: int, ranks: int) -> float:
        """What a host of so many ranks must send to the others in one call, on average."""
        if self.operation == "send_recv":
            return self.size_bytes
        times = {"all_reduce": 2, "buckets": 2, "all_to_all": ranks, "skewed": ranks}
        return times.get(self.operation, 1) * self.size_bytes * (hosts - 1) / hosts
