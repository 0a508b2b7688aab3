"""Streams of bytes, in pieces that are named by their digests."""

import numpy as np
import numpy.typing as npt

from graywire._native import Memory, digest

Bytes = npt.NDArray[np.uint8]
#: Bytes that follow each other. Parts may be views of live tensors.
Stream = list[Bytes]

#: Replicas share out about this many pieces of a stream, which stay within these sizes.
_PIECES, _LEAST_BYTES, _MOST_BYTES = 16, 1 << 20, 1 << 28


def name_of(piece: Stream) -> str:
    return f"{digest([Memory(it.data) for it in piece]):032x}-{sum(map(len, piece))}"


def size_of(name: str) -> int:
    return int(name.rpartition("-")[2])


def cut(stream: Stream) -> list[Stream]:
    size = min(max(-(-sum(map(len, stream)) // _PIECES), _LEAST_BYTES), _MOST_BYTES)
    pieces: list[Stream] = []
    room = 0
    for part in stream:
        while len(part):
            if not room:
                pieces.append([])
                room = size
            pieces[-1].append(head := part[:room])
            part, room = part[room:], room - len(head)
    return pieces
