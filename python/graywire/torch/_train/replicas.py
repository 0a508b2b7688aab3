"""Names a replica whose weights have parted from the others', by the digests that snapshots have."""

import logging
from collections import Counter

from graywire import _native
from graywire.torch._train.records import Record

#: The stream of the weights and the optimizers' state.
_SHARED = 2
#: A rank that had this one's weights until they parted, for as long as they differ.
_witness: int | None = None


def compare(last: Record | None, new: Record, rank: int) -> None:
    """Replicas are the ranks that were alike once steps had been made. Of two, both are named."""
    global _witness
    now = [tuple(it[_SHARED]) for it in new.table]
    if _witness is not None and (not last or now[_witness] == now[rank]):
        _native.note_apart(_witness := None)
    if _witness is not None or not last or last.step == last.first:
        return
    peers = [at for at, it in enumerate(last.table) if it[_SHARED] == last.table[rank][_SHARED]]
    others = Counter(now[it] for it in peers if it != rank)
    ((usual, count),) = others.most_common(1) or [(now[rank], 0)]
    if usual != now[rank] and 2 * count >= len(peers):
        _witness = now.index(usual)
        _native.note_apart(new.step)
        logging.getLogger("graywire").warning(
            "rank %d has other weights than its replica on rank %d, since a step from %d to %d",
            *(rank, _witness, last.step, new.step - 1),
        )
