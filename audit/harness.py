"""What every trial needs: a record of its own, processes that end with it, and the ranks' progress."""

import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from record import Writer, now

CLIENT = [sys.executable, str(Path(__file__).with_name("client.py"))]
RECOVERY_S = 25


class Stuck(Exception):
    """The job did not go on after its faults had ended."""


class Harness:
    def __init__(self, folder: Path, job: dict):
        folder.mkdir(parents=True, exist_ok=True)
        (folder / "job.json").write_text(json.dumps(job))
        self.folder, self.job, self.random = (
            folder,
            job,
            random.Random(f"{job['seed']} {folder.name}"),
        )
        self.log = Writer(folder, "harness", job.get("durable", False))
        self.children: list[subprocess.Popen] = []
        self.read_to: dict[Path, int] = {}
        self.ok_at: dict[int, float] = {}
        self.links: list[int] = []
        self.size = job["size"]  # Less, once the job has shrunk.
        self.over = False
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))

    def __enter__(self) -> "Harness":
        return self

    def __exit__(self, kind: type | None, *_: object) -> bool:
        self.over = True
        self.log.write("over")
        for child in reversed(self.children):
            child.kill()
            child.wait()
        return kind is Stuck

    def spawn(self, name: str, command: list[str], **variables: str) -> subprocess.Popen:
        environment = (
            os.environ | {"GRAYWIRE_FLIGHTS": "off", "OPENBLAS_NUM_THREADS": "1"} | variables
        )
        with open(self.folder / f"{name}.log", "ab") as log:
            # In the audit's own group, a paused child would be hung up on when the audit's shell ends.
            child = subprocess.Popen(
                command, env=environment, stdout=log, stderr=log, process_group=0
            )
        self.children.append(child)
        return child

    def every(self, period_s: float, action: Callable[[], None]) -> None:
        def loop() -> None:
            while not self.over:
                action()
                time.sleep(period_s)

        threading.Thread(target=loop, daemon=True).start()

    @contextlib.contextmanager
    def fault(
        self, kind: str, name: str, strike: Callable[[], object], **fields: object
    ) -> Iterator[None]:
        """Records a fault that `strike` begins, and that has been undone by the end of the block."""
        at = now()
        strike()
        self.log.write("fault", fault=at, at=at, struck=now(), kind=kind, name=name, **fields)
        yield
        self.log.write("healed", fault=at)

    def post(self, rank: int, **order: object) -> None:
        """Has a rank misbehave at an exact point of its next step."""
        path, draft = self.folder / f"order-{rank}", self.folder / "draft"
        draft.write_text(json.dumps(order))
        draft.rename(path)

    def order(self, rank: int, **order: object) -> None:
        """Returns once the rank has recorded that it does so."""

        def faults() -> int:
            return sum(
                path.read_bytes().count(b'"fault"') for path in self.folder.glob(f"rank-{rank}-*")
            )

        before = faults()
        self.post(rank, **order)
        self.wait(lambda: faults() > before, f"an order to rank {rank}")

    def wait(self, ready: Callable[[], bool], after: str, patience_s: float = RECOVERY_S) -> None:
        limit = now() + patience_s
        while not ready():
            if now() > limit:
                self.log.write("awaited", recovered=False, after=after)
                raise Stuck
            time.sleep(0.02)

    def await_progress(self, after: str, patience_s: float = RECOVERY_S) -> None:
        """Waits for every rank to succeed in a call that it begins from now on."""
        since, ranks = now(), range(self.size)

        def ready() -> bool:
            self.follow_ranks()
            return all(self.ok_at.get(rank, 0) > since for rank in ranks)

        self.wait(ready, after, patience_s)
        self.log.write("awaited", recovered=True, after=after, took_s=now() - since)

    def follow_ranks(self) -> None:
        for path in self.folder.glob("rank-*.jsonl"):
            with open(path, "rb") as file:
                file.seek(self.read_to.get(path, 0))
                whole, newline, _ = file.read().rpartition(b"\n")
            self.read_to[path] = self.read_to.get(path, 0) + len(whole + newline)
            for text in reversed(whole.split(b"\n")):
                if b'"ok"' in text and b"nonces" not in text:
                    self.ok_at[int(path.name.split("-")[1])] = json.loads(text)["began"]
                    break

    def play(self, episodes: Sequence[Callable[[], object]], share: float = 1) -> None:
        """Plays a share of the episodes in a random order, each once the job is going again."""
        self.await_progress("the start", 60)
        time.sleep(1.5)
        for episode in self.random.sample(episodes, round(len(episodes) * share)):
            episode()
            self.await_progress(
                str(getattr(episode, "args", "")) + getattr(episode, "func", episode).__name__
            )
            # Keeps a grave fault from excusing a failure that the next episode causes.
            time.sleep(self.random.uniform(0.5, 0.7))

    def victim(self) -> int:
        """Often the root of the world's votes, or of the subgroup's."""
        return self.random.choice([0, 0, 1, *self.random.sample(range(self.size), 2)])

    def fresh_link(self) -> int:
        """Takes the links in turn, since one that relapses is rightly held out for much longer."""
        self.links = self.links or self.random.sample(range(self.job["size"]), self.job["size"])
        return self.links.pop()

    def mismatch(self, what: str) -> None:
        self.order(self.victim(), kind="mismatch", when="before", **{"in": what})

    def straggle(self, deadlines: float) -> None:
        for_s = deadlines * self.job["deadline_s"]
        self.order(self.victim(), kind="straggle", when="before", for_s=for_s)
        time.sleep(for_s)

    def strike_in_step(self, kind: str, when: str) -> None:
        """Kills a rank, or has it abandon its calls, in mid-exchange or just as it learns of a commit."""
        after_s = self.random.uniform(0, 0.01) if when == "started" else 0
        self.order(self.victim(), kind=kind, name=f"{kind} once {when}", when=when, after_s=after_s)
        time.sleep(0.1)

    def no_link_is_out(self) -> bool:
        return all(map(self.uses_every_link, range(self.size)))

    def uses_every_link(self, rank: int) -> bool:
        latest = max(self.folder.glob(f"rank-{rank}-*.jsonl"), key=lambda it: it.stat().st_mtime)
        _, found, rest = latest.read_text().rpartition('"links": ')
        return not found or rest.startswith("[]")
