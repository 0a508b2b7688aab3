"""The record: a folder of files of JSON lines, one file for each process that took part."""

import json
import os
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path

TICK_S, STALL_S = 0.01, 0.02


def read_epoch() -> tuple[float, float]:
    """How long the reading took, which bounds its error, and the wall clock less the monotonic one."""
    before, wall, after = time.monotonic(), time.time(), time.monotonic()
    return after - before, wall - after


# One reading would be wrong for life if the process were descheduled in the middle of it.
_EPOCH_S = min(read_epoch() for _ in range(20))[1]


def now() -> float:
    """The wall clock as this process found it, running monotonically since."""
    return _EPOCH_S + time.monotonic()


class Writer:
    """Writes each line straight to the kernel, so that a kill loses nothing, and notes its own stalls."""

    def __init__(self, folder: Path, name: str, durable: bool = False):
        path = folder / f"{name}-{time.time_ns()}.jsonl"
        self.file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        threading.Thread(target=self.watch_for_stalls, daemon=True).start()
        if durable:
            os.sync()
            threading.Thread(target=self.keep_synced, daemon=True).start()

    def write(self, event: str, **fields: object) -> None:
        os.write(self.file, (json.dumps({"event": event, "at": now(), **fields}) + "\n").encode())

    def watch_for_stalls(self) -> None:
        last = now()
        while True:
            time.sleep(TICK_S)
            last, due = now(), last + TICK_S
            if last - due > STALL_S:
                self.write("stall", since=due, at=last)

    def keep_synced(self) -> None:
        while True:
            time.sleep(0.05)
            os.fsync(self.file)


@dataclass
class Record:
    """`lines` has each event's lines, in order within a file. Each is given its file and rank."""

    job: dict
    lines: dict[str, list[dict]] = field(default_factory=dict)

    def of(self, event: str) -> list[dict]:
        return self.lines.setdefault(event, [])

    @staticmethod
    def read(folder: Path) -> "Record":
        record = Record(json.loads(next(folder.rglob("job.json")).read_text()))
        for path in sorted(folder.rglob("*.jsonl")):
            rank = int(path.name.split("-")[1]) if path.name.startswith("rank-") else None
            # A power loss can tear the end of a file, but nothing before it.
            for text in path.read_bytes().split(b"\0")[0].split(b"\n")[:-1]:
                line = {"life": path.stem, "rank": rank, **json.loads(text)}
                record.of(line["event"]).append(line)
        return record
