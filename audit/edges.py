"""The documents' smaller promises, which the trials do not reach: `python audit/edges.py`.

Four ranks in direct mode, on two servers that share this machine. No fault is applied.
"""

import contextlib
import os
import re
import secrets
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np

import graywire

SIZE, ELEMENTS = 4, 100_003
DEADLINE_S, BACKLOG_MIB, PIECE_MIB = 10, 256, 32
FOLDS: dict[graywire.Op, np.ufunc] = {
    "product": np.multiply,
    "and": np.bitwise_and,
    "or": np.bitwise_or,
    "xor": np.bitwise_xor,
}


def integers(rank: int) -> np.ndarray:
    return np.random.default_rng(rank).integers(-(2**63), 2**63, ELEMENTS)


def operations(comm: graywire.Communicator) -> Iterator[tuple[str, bool]]:
    everyone = np.array([integers(rank) for rank in range(SIZE)])
    for op, fold in FOLDS.items():
        comm.all_reduce(mine := integers(comm.rank), op)
        yield f"{op} is exact", np.array_equal(mine, fold.reduce(everyone))
    small = everyone >> 40  # Each fits an f32, and their sum an f64.
    comm.all_reduce(mine := small[comm.rank].astype("f4"), "avg")
    yield "avg is rounded once", np.array_equal(mine, (small.sum(0) / SIZE).astype("f4"))


def messages(comm: graywire.Communicator) -> Iterator[tuple[str, bool]]:
    for to in set(range(SIZE)) - {comm.rank}:
        for number in range(3):
            comm.send(integers(comm.rank) ^ number, to)
    heard = [0] * SIZE
    for _ in range(3 * (SIZE - 1)):
        sender = comm.receive(out := np.zeros(ELEMENTS, "i8"))
        yield (
            "messages are whole and in order",
            np.array_equal(out, integers(sender) ^ heard[sender]),
        )
        heard[sender] += 1


def backlog(comm: graywire.Communicator) -> Iterator[tuple[str, bool]]:
    """Rank 0 sends to a rank of the other server, which receives only once a send has timed out."""
    piece, sent = np.zeros(PIECE_MIB << 20, "u1"), np.zeros(1, "i8")
    if comm.rank == 0:
        with contextlib.suppress(graywire.TimedOut):
            while sent[0] < 2 * BACKLOG_MIB // PIECE_MIB:
                piece.fill(sent[0])
                comm.send(piece, SIZE - 1)
                sent += 1
        yield "a sender stops 256 MiB ahead", abs(sent[0] * PIECE_MIB - BACKLOG_MIB) <= PIECE_MIB
    else:
        time.sleep(DEADLINE_S)
    comm.broadcast(sent, 0)
    for number in range(sent[0] * (comm.rank == SIZE - 1)):
        comm.receive(piece, 0)
        yield "messages that waited are whole and in order", bool((piece == number).all())


def still_works(comm: graywire.Communicator) -> bool:
    comm.all_reduce(ones := np.ones(9, "i4"))
    return bool((ones == SIZE).all())


def misuse(comm: graywire.Communicator) -> Iterator[tuple[str, bool]]:
    try:
        comm.all_reduce(np.ones(8, "f4")[::2])
        yield "nonsense is refused, and harms nothing", False
    except (ValueError, TypeError):
        yield "nonsense is refused, and harms nothing", still_works(comm)
    if (child := os.fork()) == 0:
        try:
            comm.barrier()
        except graywire.GraywireError:
            os._exit(0)
        finally:
            os._exit(1)
    refused = os.waitpid(child, 0)[1] == 0
    yield "a forked child is refused, and harms nothing", still_works(comm) and refused


def shared_memory(_: graywire.Communicator) -> Iterator[tuple[str, bool]]:
    paths = re.findall(r"^\S+ .w.s (?:\S+ +){3}(.*)$", Path("/proc/self/maps").read_text(), re.M)
    yield "shared memory has no name", bool(paths) and not any(map(os.path.exists, paths))


def be_rank() -> int:
    comm = graywire.init(deadline=DEADLINE_S, retry_in_place=True)
    groups = (operations, messages, misuse, shared_memory, backlog)
    results = [result for group in groups for result in group(comm)]
    for promise, held in results:
        os.write(1, f"{'held' if held else 'BROKEN'}: {promise}\n".encode())
    comm.barrier()
    comm.close()
    return int(not all(held for _, held in results))


def main() -> int:
    job = os.environ | {
        "WORLD_SIZE": str(SIZE),
        "GRAYWIRE_KEY": secrets.token_hex(16),
        "GRAYWIRE_LAUNCH": secrets.token_hex(8),
    }
    places = [
        {"RANK": str(rank), "LOCAL_RANK": str(rank % 2), "GRAYWIRE_SERVER": str(rank // 2)}
        for rank in range(SIZE)
    ]
    ranks = [subprocess.Popen([sys.executable, __file__], env=job | place) for place in places]
    return int(any([rank.wait() for rank in ranks]))


if __name__ == "__main__":
    sys.exit(be_rank() if "RANK" in os.environ else main())
