"""One rank of a job that sums hard floats, and compares each element with a sum of integers.

    torchrun --standalone --nproc-per-node 8 audit/hard_sums.py [--seed N] [--calls N] [--small]

It exits with 1 at the first wrong element. Values are drawn for all ranks together, so that they
can cancel and tie, and their kind changes within the kernels' blocks. Partial sums travel only
between servers, so run it on several, or give the ranks different names in GRAYWIRE_SERVER.
"""

import argparse
import sys
import zlib
from collections.abc import Callable
from typing import Any, NamedTuple

import ml_dtypes
import numpy as np
from numpy.typing import NDArray

import graywire

Bits = NDArray[Any]


class Format(NamedTuple):
    dtype: Any
    exponent: int
    fraction: int

    @property
    def sign(self) -> int:
        return 1 << self.exponent + self.fraction

    @property
    def infinity(self) -> int:
        return (1 << self.exponent) - 1 << self.fraction


HALF, BRAIN = Format(np.float16, 5, 10), Format(ml_dtypes.bfloat16, 8, 7)
FORMATS = [HALF, HALF, BRAIN, BRAIN, BRAIN, Format(np.float32, 8, 23), Format(np.float64, 11, 52)]


def true_sum(form: Format, terms: list[int], divisor: int) -> int:
    """The bits of the sum of these bits, over `divisor`, rounded once to nearest even."""
    total, specials = 0, set()
    for term in terms:
        size = term & form.sign - 1
        if size >= form.infinity:
            specials.add(term)
            continue
        exponent, fraction = divmod(size, 1 << form.fraction)
        value = (fraction | 1 << form.fraction) << exponent - 1 if exponent else fraction
        total += -value if term & form.sign else value
    if specials:
        one = specials.pop()
        is_nan = specials or one & form.sign - 1 > form.infinity
        return form.infinity | 1 << form.fraction - 1 if is_nan else one
    if not total:
        return form.sign * all(term == form.sign for term in terms)
    shift = max((abs(total) // divisor).bit_length() - form.fraction - 1, 0)
    unit = divisor << shift
    quotient, rest = divmod(abs(total), unit)
    quotient += 2 * rest > unit or (2 * rest == unit and quotient % 2 == 1)
    return min((shift << form.fraction) + quotient, form.infinity) | form.sign * (total < 0)


def draw_run(dice: np.random.Generator, form: Format, ranks: int, count: int) -> Bits:
    """A row for each rank. Most elements are of one spread, and a drawn share are harder."""
    top, shape = (1 << form.exponent) - 2, (ranks, count)
    sign, fraction = np.uint64(form.sign), np.uint64(form.fraction)

    def signs() -> Bits:
        return np.asarray(dice.integers(0, 2, shape, np.uint64) * sign)

    def powers(exponents: NDArray[np.int64]) -> Bits:
        shifted: Bits = np.clip(exponents, 0, top).astype(np.uint64) << fraction
        return shifted | signs()

    def spread(span: int) -> Bits:
        highest = dice.choice([top, span, top // 2, int(dice.integers(top))])
        fractions = dice.integers(0, 1 << form.fraction, shape, np.uint64)
        return np.asarray(powers(highest - dice.integers(0, span + 1, shape)) | fractions)

    def ties() -> Bits:
        # Half a unit in the last place, and terms far below it, under pairs that cancel.
        below = np.zeros(shape, np.int64) + dice.integers(0, top // dice.choice([1, 4]), shape)
        below[0], below[1] = 0, form.fraction + dice.integers(0, 3, count)
        out = powers(dice.integers(1, top + 1, count) - below)
        out[0] |= dice.choice([0, 1, (1 << form.fraction) - 1], count).astype(np.uint64)
        out[2:][dice.random(shape)[2:] < dice.choice([0, 0.5, 0.9, 1])] = 0
        pairs = spread(top)
        for row in range(ranks - 2, ranks - 2 - 2 * int(dice.integers(ranks // 2)), -2):
            out[row], out[row + 1] = pairs[row], pairs[row] ^ sign
        return dice.permuted(out, axis=0)

    def specials() -> Bits:
        values = np.array([form.infinity, form.infinity, form.infinity + 1], np.uint64)
        return np.where(
            dice.random(shape) < 0.15, dice.choice(values, shape) | signs(), spread(top)
        )

    kinds: list[Callable[[], Bits]] = [
        lambda: spread(int(dice.choice([0, 3, 8, 14, 20, 45, 100]))),
        lambda: spread(top),
        ties,
        specials,
        lambda: np.where(dice.random(shape) < 0.9, sign, signs()),
    ]
    run: Bits = kinds[dice.choice([0, 0, 0, 0, 0, 1, 2, 4])]()
    for _ in range(dice.integers(3)):
        # Whole elements change, or only one rank's terms.
        where = dice.random(count) < dice.choice([0.004, 0.03, 0.12, 0.5])
        rows = slice(None) if dice.random() < 0.7 else dice.integers(ranks)
        run[rows, where] = kinds[dice.choice([0, 1, 2, 2, 2, 3, 4])]()[rows, where]
    return run


def check_call(comm: graywire.Communicator, seed: int, call: int, is_small: bool) -> int:
    """Each rank judges its share of the distinct elements, and all compare their results."""
    dice = np.random.default_rng([seed, call])
    form, op = FORMATS[dice.integers(len(FORMATS))], dice.choice(["sum", "sum", "avg"])
    counts = dice.choice([1, 100, 256, 700, 3000, 9001], dice.integers(1, 7))
    if is_small:
        counts = dice.integers(1, dice.choice([3, 30, 300]), len(counts))
    inputs = np.hstack([draw_run(dice, form, comm.size, count) for count in counts])
    period = inputs.shape[1]
    length = int(dice.choice([period, period, max(period, dice.integers(1 << 22))]))
    length = period if is_small else length
    result = np.resize(inputs[comm.rank].astype(f"u{np.dtype(form.dtype).itemsize}"), length)
    comm.all_reduce(result.view(form.dtype), op)

    for at in range(comm.rank, period, comm.size):
        terms = inputs[:, at].tolist()
        right = true_sum(form, terms, comm.size if op == "avg" else 1)
        if result[at] != right:
            sys.exit(f"WRONG: call {call}, {form} {op}[{at}] of {terms}: {result[at]}, not {right}")
    if not np.array_equal(result, np.resize(result[:period], length)):
        sys.exit(f"WRONG: call {call} gave different sums of the same terms")
    digests = np.zeros(comm.size, np.int64)
    comm.all_gather(np.array([zlib.crc32(result.data)], np.int64), digests)
    if len(set(digests)) > 1:
        sys.exit(f"WRONG: call {call} gave the ranks different results")
    return int(period)


def main(arguments: list[str]) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--calls", type=int, default=200)
    parser.add_argument("--small", action="store_true", help="calls that ride on the votes")
    options = parser.parse_args(arguments)
    comm = graywire.init()
    judged = sum(check_call(comm, options.seed, it, options.small) for it in range(options.calls))
    if comm.rank == 0:
        print(f"HELD: {options.calls} calls, {judged} distinct elements", flush=True)
    comm.close()


if __name__ == "__main__":
    main(sys.argv[1:])
