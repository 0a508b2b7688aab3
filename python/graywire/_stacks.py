"""Says where this process is when a call has failed: its threads' stacks, and PyTorch's record."""

import contextlib
import datetime
import itertools
import json
import os
import sys
import threading
import time
import traceback

from graywire._pytorch import NAME

#: A line must fit in one write to a pipe, so that those of several ranks do not mix.
_MOST_FRAMES, _MOST_THREADS = 24, 16
#: One failure ends many calls at once.
_DUMPS_APART_S = 1
_next_dump = 0.0


def tell(rank: int) -> None:
    """Runs on a thread of its own, which `logging` would enter among the script's for good."""
    style, frames = os.environ.get("GRAYWIRE_LOG"), sys._current_frames()
    now = datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="milliseconds")
    head = {"time": now.replace("+00:00", "Z"), "level": "error", "event": "late", "rank": rank}
    threads = (it for it in threading.enumerate() if it.ident in frames and style != "off")
    for thread in itertools.islice(threads, _MOST_THREADS):
        places = itertools.islice(traceback.walk_stack(frames[thread.ident or 0]), _MOST_FRAMES)
        calls = (f"{it.f_code.co_name} ({it.f_code.co_filename}:{line})" for it, line in places)
        own = {"thread": thread.name, "stack": " < ".join(calls)}
        fields = head | {name: json.dumps(it) for name, it in own.items()}
        text = " ".join(["graywire", *(f"{name}={it}" for name, it in fields.items())])
        os.write(2, f"{json.dumps(head | own) if style == 'json' else text}\n".encode())
    dump_flight_record()


def dump_flight_record() -> None:
    """Writes PyTorch's, if the variable that has NCCL do so is set. Before 2.16 there is none."""
    global _next_dump
    wish = os.getenv("TORCH_FR_DUMP_ON_TIMEOUT") or os.getenv("TORCH_NCCL_DUMP_ON_TIMEOUT", "")
    dist = sys.modules.get("torch.distributed")
    if dist and wish.lower() in ("1", "y", "yes", "t", "true") and time.monotonic() >= _next_dump:
        # Nothing may take the place of the call's own error.
        with contextlib.suppress(AttributeError, RuntimeError, TypeError, ValueError):
            dump = sys.modules["torch"]._C._distributed_c10d._dump_fr_trace_file
            dump(dist.get_rank(), backend=NAME)
        _next_dump = time.monotonic() + _DUMPS_APART_S
