"""Records in PyTorch's store, which anyone who can reach it may read and write.

A record is a tag, a space and a JSON list. The tag is an HMAC under ``GRAYWIRE_KEY`` that also covers
the record's name and scope, so that none can be moved to another rank or group. With no key it only
keeps apart groups and launches that meet by accident.
"""

import contextlib
import hmac
import json
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import Future
from typing import Any

import torch.distributed as dist

from graywire._errors import TimedOut

#: The seconds that a healthy store on a busy machine may take to answer.
_PATIENCE = 2
_ABSENT = "-"
#: The types of the fields of each kind of record.
FORMS: dict[str, tuple[type, ...]] = {
    "offer": (str, str),
    "answer": (str, str, str, str, str, str),
    "job": (str, str, str, int, str),
    "first": (str, str, str),
    "refused": (str, str),
    "waiting": (str, str, str),
    "knock": (str, str, int, str, str),
    "welcome": (str, str, str, int, str),
}
#: The kinds by which a wrapper's next trial finds its last one, whatever attempts the two have.
_OF_ANY_ATTEMPT = ("first", "waiting", "knock")


class Records:
    """One group's records. Any that is forged or malformed reads as absent."""

    def __init__(self, store: dist.Store, key: bytes | None, scope: str, attempt: str = "") -> None:
        self._store, self._key, self._scope, self._attempt = store, key, scope, attempt
        self._present: set[str] = set()
        #: The names under which a stranger's record has been found, and whether that had a key.
        self.foreign: dict[str, bool] = {}
        self._ends_at: float | None = None

    @contextlib.contextmanager
    def within(self, timeout: float) -> Iterator[None]:
        """Meanwhile, a store that is silent or slow when ``timeout`` is over is given up."""
        self._ends_at = time.monotonic() + timeout
        try:
            yield
        finally:
            self._ends_at = None

    def write(self, name: str, *fields: str | int) -> None:
        self.write_all({name: fields})

    def write_all(self, records: Mapping[str, Sequence[str | int] | None]) -> None:
        """Takes one request. ``None`` makes a record absent."""
        if records:
            values = [self._seal(name, fields) for name, fields in records.items()]
            self.ask(self._store.multi_set, list(records), values)  # type: ignore[attr-defined]
            self._present.update(records)

    def read(self, names: Sequence[str]) -> list[list[Any] | None]:
        # To read a name that is absent would block.
        unknown = list(set(names) - self._present)
        if unknown and not self.ask(self._store.check, unknown):
            for name in unknown:
                self.ask(self._store.compare_set, name, "", _ABSENT)
        self._present.update(unknown)
        values = self.ask(self._store.multi_get, list(names))
        return [self._open(name, it) for name, it in zip(names, values, strict=True)]

    def derive(self, *words: str) -> str:
        """32 hexadecimal digits that depend on the key, the scope, the attempt and ``words``."""
        return self._digest(self._attempt, *words)

    def _digest(self, *words: str) -> str:
        message = json.dumps([self._scope, *words]).encode()
        return hmac.digest(self._key or b"", message, "sha256").hex()[:32]

    def ask(self, method: Callable[..., Any], *arguments: Any) -> Any:
        """PyTorch waits without end for a store whose process is paused, so a thread does the waiting."""
        if self._ends_at is None:
            return method(*arguments)
        # A slow store must not be given its time anew for each question, and the last needs some.
        if (now := time.monotonic()) > self._ends_at + _PATIENCE / 2:
            raise TimedOut(
                "the timeout is over, and PyTorch's store has yet to answer all that it was asked"
            )
        answer: Future[Any] = Future()

        def ask() -> None:
            try:
                answer.set_result(method(*arguments))
            except Exception as error:
                answer.set_exception(error)

        thread, due_at = (
            threading.Thread(target=ask, daemon=True),
            min(now, self._ends_at) + _PATIENCE,
        )
        thread.start()
        try:
            thread.join(max(self._ends_at, due_at) - time.monotonic())
        finally:
            # After Ctrl-C too: a thread that comes back as the interpreter ends would abort the process.
            thread.join(due_at - time.monotonic())
        if not answer.done():
            raise TimedOut("PyTorch's store has stopped answering, and the timeout is over")
        return answer.result()

    def _tag(self, name: str, body: str) -> str:
        attempt = "" if name.startswith(_OF_ANY_ATTEMPT) else self._attempt
        return ("+" if self._key else "") + self._digest(attempt, "record", name, body)

    def _seal(self, name: str, fields: Sequence[str | int] | None) -> str:
        body = json.dumps(fields)
        return _ABSENT if fields is None else f"{self._tag(name, body)} {body}"

    def _open(self, name: str, value: bytes) -> list[Any] | None:
        tag, _, body = value.decode("latin-1").partition(" ")
        if not hmac.compare_digest(tag.encode(), self._tag(name, body).encode()):
            self.foreign |= {name: tag.startswith("+")} if body else {}
            return None
        try:
            fields = json.loads(body)
        except (ValueError, RecursionError):
            return None
        form = FORMS[name.partition("/")[0]]
        return fields if isinstance(fields, list) and tuple(map(type, fields)) == form else None
