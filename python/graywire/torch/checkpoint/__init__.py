"""The hosts' memory in front of a folder of ``torch.distributed.checkpoint``. See docs/checkpoints.md.

The folder's index says which save is its latest, and names that save's pieces by their digests.
Memory is only ever asked for such a name, so it cannot supply an older save or another job's.
"""

from graywire.torch.checkpoint._reader import Reader
from graywire.torch.checkpoint._state import restore, state_of
from graywire.torch.checkpoint._writer import Kept, Writer, kept

__all__ = ["Kept", "Reader", "Writer", "kept", "restore", "state_of"]
