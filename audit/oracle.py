"""The true sum, rounded once, from Python's big integers and nothing else.

Values are their bit patterns. A finite float is a whole number of its format's smallest subnormal, so
the sum of floats is a sum of integers, and only the way back rounds.
"""

FLOATS = {
    "f64": (11, 52),
    "f32": (8, 23),
    "bf16": (8, 7),
    "f16": (5, 10),
}  # exponent, fraction bits
BITS = {"f64": 64, "f32": 32, "bf16": 16, "f16": 16, "i64": 64, "i32": 32}


def reduce(dtype: str, op: str, values: list[int]) -> int:
    if dtype in FLOATS:
        return float_sum(dtype, values)
    modulus = 1 << BITS[dtype]
    signed = [value - modulus if 2 * value >= modulus else value for value in values]
    return {"sum": sum, "min": min, "max": max}[op](signed) % modulus  # type: ignore[operator]


def float_sum(dtype: str, values: list[int]) -> int:
    exponent_bits, fraction_bits = FLOATS[dtype]
    one, sign = 1 << fraction_bits, 1 << (exponent_bits + fraction_bits)
    infinity = sign - one
    specials = {value for value in values if value % sign >= infinity}
    if specials:
        is_nan = len(specials) > 1 or min(specials) % sign > infinity
        return infinity | one >> 1 if is_nan else min(specials)
    total = 0
    for value in values:
        exponent, fraction = divmod(value % sign, one)
        units = (one + fraction) << (exponent - 1) if exponent else fraction
        total += -units if value >= sign else units
    if total == 0:
        return sign if all(value == sign for value in values) else 0
    shift = max(0, abs(total).bit_length() - fraction_bits - 1)
    kept, rest = divmod(abs(total), 1 << shift)
    if 2 * rest > 1 << shift or (2 * rest == 1 << shift and kept % 2):
        kept += 1
    # The hidden bit of `kept`, and any carry out of it, add themselves to the exponent.
    return min(shift * one + kept, infinity) | (sign if total < 0 else 0)
