"""Logs where this process's threads are, in the form of the engine's lines."""

import datetime
import itertools
import json
import os
import sys
import threading
import traceback

#: A line must fit in one write to a pipe, so that those of several ranks do not mix.
_MOST_FRAMES, _MOST_THREADS = 24, 16


def tell(rank: int) -> None:
    """Runs on a thread of its own, which `logging` would enter among the script's for good."""
    style, frames = os.environ.get("GRAYWIRE_LOG"), sys._current_frames()
    time = datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="milliseconds")
    head = {"time": time.replace("+00:00", "Z"), "level": "error", "event": "late", "rank": rank}
    threads = (it for it in threading.enumerate() if it.ident in frames and style != "off")
    for thread in itertools.islice(threads, _MOST_THREADS):
        places = itertools.islice(traceback.walk_stack(frames[thread.ident or 0]), _MOST_FRAMES)
        calls = (f"{it.f_code.co_name} ({it.f_code.co_filename}:{line})" for it, line in places)
        own = {"thread": thread.name, "stack": " < ".join(calls)}
        fields = head | {name: json.dumps(it) for name, it in own.items()}
        text = " ".join(["graywire", *(f"{name}={it}" for name, it in fields.items())])
        os.write(2, f"{json.dumps(head | own) if style == 'json' else text}\n".encode())
