"""The ``torch.distributed`` backend for CPU tensors, and training that outlives a lost rank.

PyTorch finds the backend by itself: ``init_process_group("graywire")`` needs no import of this.
"""

from graywire.torch._job import communicator, init_process_group, label, recover, register
from graywire.torch._training import train

__all__ = ["communicator", "init_process_group", "label", "recover", "register", "train"]

register()
