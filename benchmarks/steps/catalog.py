"""What the ranks can be asked to do."""

from typing import NamedTuple


class Training(NamedTuple):
    wrapper: str
    #: A stack of plain transformer blocks, or the `transformers` library's Llama.
    model: str
    width: int
    blocks: int
    #: A rank's batch.
    sequences: int
    length: int
    #: How many are timed in a turn.
    steps: int


TRAININGS = {
    "ddp-comm": Training("ddp", "plain", 512, 4, 1, 16, 4),
    "ddp-compute": Training("ddp", "plain", 256, 4, 6, 128, 3),
    "fsdp-comm": Training("fsdp", "plain", 512, 4, 1, 16, 3),
    "fsdp-compute": Training("fsdp", "plain", 256, 4, 6, 128, 3),
    "hsdp-small": Training("hsdp", "plain", 64, 12, 2, 32, 4),
    "ddp-llama": Training("ddp", "llama", 384, 6, 1, 128, 3),
    "fsdp-llama": Training("fsdp", "llama", 384, 6, 1, 128, 3),
    "hsdp-llama": Training("hsdp", "llama", 384, 6, 1, 128, 3),
}
#: These make no call. One sleeps, and the other multiplies matrices.
BACKGROUND = ("idle", "computing")
#: Single calls of 4 KiB. `async` is waited for at once, and `async-8` starts eight and then waits.
CALLS = ("all-reduce", "async", "async-8", "broadcast", "barrier")
