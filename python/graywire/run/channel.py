"""A TCP connection between two launchers, on which each frame is authenticated by the run's key.

Each end first sends a random number. A frame's HMAC covers both, the sender's role and the frame's
count, so none can be replayed, reflected or left out.
"""

import hmac
import secrets
import socket

#: The longest frame. Nothing longer is read from a peer that has yet to show the key.
MOST_BYTES = 1 << 22
_NONCE_BYTES, _LENGTH_BYTES, _MAC_BYTES = 16, 4, 32


class Channel:
    """Every failure is an ``OSError``, and ends the connection's use."""

    def __init__(self, connection: socket.socket, key: bytes, is_caller: bool) -> None:
        self._connection, self._is_caller = connection, is_caller
        connection.sendall(own := secrets.token_bytes(_NONCE_BYTES))
        other = self._read(_NONCE_BYTES)
        nonces = own + other if is_caller else other + own
        self._key = hmac.digest(key, b"channel" + nonces, "sha256")
        #: How many frames the answerer and the caller have sent.
        self._counts = [0, 0]

    def send(self, data: bytes) -> None:
        length = len(data).to_bytes(_LENGTH_BYTES, "big")
        self._connection.sendall(length + self._mac(self._is_caller, data) + data)

    def receive(self) -> bytes:
        if (length := int.from_bytes(self._read(_LENGTH_BYTES), "big")) > MOST_BYTES:
            raise ConnectionError(f"a frame of {length} bytes is too long")
        mac, data = self._read(_MAC_BYTES), self._read(length)
        if not hmac.compare_digest(mac, self._mac(not self._is_caller, data)):
            raise ConnectionError("a frame is damaged, or of another run")
        return data

    def _mac(self, is_callers: bool, data: bytes) -> bytes:
        self._counts[is_callers] += 1
        mac = hmac.new(self._key, b"%d %d " % (is_callers, self._counts[is_callers]), "sha256")
        mac.update(data)
        return mac.digest()

    def _read(self, size: int) -> bytes:
        parts = []
        while size:
            if not (part := self._connection.recv(size)):
                raise ConnectionError("the other launcher has closed the connection")
            parts.append(part)
            size -= len(part)
        return b"".join(parts)
