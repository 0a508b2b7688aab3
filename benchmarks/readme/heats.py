"""What the documents' figures are of. The entrants of a *heat* take turns on the same cores."""

from typing import NamedTuple


class Heat(NamedTuple):
    #: The arguments of `race.py` that all share.
    track: str
    #: Each entrant's own. Its name begins with its library, as `measure.start` reads it.
    entrants: dict[str, str]


def _all(cases: str, *names: str) -> dict[str, str]:
    return dict.fromkeys(names, cases)


_SERVER, _HALF = "--shape 2x8 --cores 16 --nics 8", "--shape 2x4 --cores 8 --nics 4"
_SLOW = f"{_SERVER} --mbits {'200 ' * 8}"
_SMALL, _LARGE, _STEP = "f32:4K bf16:64K bf16:1M", "bf16:25M bf16:256M", "buckets:bf16:2G"
_BROADCASTS = "broadcast:bf16:64K broadcast:bf16:1M"
_USUAL = "graywire", "baseline", "mpi ring", "mpi rabenseifner"

HEATS = {
    "2x8": Heat(
        _SERVER,
        _all(f"{_SMALL} {_LARGE}", *_USUAL, "mpi default")
        | {"graywire allocated": f"{_LARGE} --tensors backend", "rust": _SMALL}
        | {"gloo": f"bf16:1M {_LARGE}"},
    ),
    "step": Heat(
        _SERVER,
        _all(_STEP, "graywire", "baseline", "mpi rabenseifner")
        | {"graywire allocated": f"{_STEP} --tensors backend"},
    ),
    "2x4": Heat(
        _HALF, _all(_LARGE, *_USUAL) | {"graywire allocated": f"{_LARGE} --tensors backend"}
    ),
    "4x1": Heat(
        "",
        _all(f"{_SMALL} bf16:25M {_BROADCASTS}", *_USUAL, "mpi default")
        | _all(_SMALL, "rust", "baseline rust"),
    ),
    "4x8": Heat("--shape 4x8 --cores 8 --nics 8", _all("bf16:25M", *_USUAL)),
    "8x4": Heat("--shape 8x4 --cores 4 --nics 4", _all("bf16:25M", *_USUAL)),
    "unequal": Heat("--shape 8+5+3 --cores 8 --nics 4", _all("bf16:25M", *_USUAL)),
    "one-core": Heat("--cores 1", _all("bf16:25M", *_USUAL)),
    "hard": Heat(
        _SERVER,
        {
            "graywire": "bf16:25Mx100 f32:25M",
            "graywire fresh": "bf16:25M --tensors fresh",
            "graywire unaligned": "bf16:25M --tensors unaligned",
            "graywire cauchy": "bf16:25M --data cauchy",
            "graywire wide": "bf16:25M f32:25M --data wide",
            "graywire mtu1500": "bf16:25M --mtu 1500",
        },
    ),
    "limited": Heat(
        f"{_SLOW} --data model",
        _all("bf16:25M", "graywire", "baseline", "mpi ring")
        | {"graywire ordered": "bf16:25M --sum ordered"},
    ),
    "faults": Heat(
        "",
        {
            "graywire dead of 8": f"bf16:256Mx11 {_SERVER} --strike 100",
            "graywire gray of 8": f"bf16:256Mx11 {_SERVER} --strike 0.5",
            "graywire dead of 4": f"bf16:256Mx11 {_HALF} --strike 100",
            "graywire gray of 4": f"bf16:256Mx11 {_HALF} --strike 0.5",
            "graywire dead of 8 limited": f"bf16:25Mx11 {_SLOW} --strike 100",
        },
    ),
    "gray-0.5": Heat(f"{_SERVER} --strike 0.5", _all("bf16:25Mx30", "graywire", "gloo")),
    "gray-5": Heat(f"{_SERVER} --strike 5", _all("bf16:25Mx30", "graywire", "gloo")),
}
