"""Between jobs, launchers make a snapshot's lost copies again. Each host has a memory of its own."""

import contextlib
import os
import random
import shutil
import socket
import threading

import numpy as np
import pytest
from test_run_scripts import until
from test_run_spares import SCRIPT, Hosts

from graywire.run import channel, guests, relay
from graywire.run.channel import Channel
from graywire.torch._train.pieces import name_of
from graywire.torch._train.records import Record

KEY = bytes(32)


def pieces(folder, host):
    return {it.name for it in folder.glob(f"{host}/memory/*/*/[0-9a-f]*-*")}


def port_for_both():
    """It is free for TCP too, and below those that the kernel gives out."""
    while True:
        address = "127.0.0.1", random.SystemRandom().randrange(10_000, 29_000)
        stream, datagrams = socket.socket(), socket.socket(type=socket.SOCK_DGRAM)
        with stream, datagrams, contextlib.suppress(OSError):
            stream.bind(address), datagrams.bind(address)
            return address[1]


@pytest.mark.parametrize("spares", [0, 2])
def test_kn14_a_snapshot_outlives_a_second_host_before_the_next_job(tmp_path, monkeypatch, spares):
    """With no spare there is no quorum. With some, the next job is slow to come to `train`."""
    monkeypatch.setenv("GRAYWIRE_KEY", KEY.hex()[:31] + "7")
    slow = 'while os.path.exists(f"{folder}/slow"):\n    time.sleep(0.01)\n\ndef build'
    run = Hosts(tmp_path, SCRIPT.replace("def build", slow), "--nnodes=3", f"--spares={spares}")
    run.command[1] = f"--rdzv-endpoint=127.0.0.1:{port_for_both()}"
    in_step = lambda: {it[0] for it in run.events() if it[2] == "42"}  # noqa: E731
    try:
        (tmp_path / "wait42").touch(), run.boot("ABCDE"[: 3 + spares])
        first, second, last = until(lambda: len(in_step()) == 3 and sorted(in_step()))
        whole = pieces(tmp_path, "?")
        (tmp_path / "slow").touch()
        run.kill(first), shutil.rmtree(tmp_path / first)
        until(lambda: pieces(tmp_path, last) == whole)
        run.kill(second), shutil.rmtree(tmp_path / second), run.forget()
        run.boot("FG"[spares:]), (tmp_path / "slow").unlink()
        until(lambda: len(in_step()) == 3)
        assert {it[2] for it in run.events()} == {"40", "41", "42"}
        (tmp_path / "wait42").unlink()
        assert run.statuses().count(0) == 3 and not pieces(tmp_path, "?")
    finally:
        [(it.kill(), it.join()) for it in run.launchers.values()]


class Ring:
    """Each host has its own piece and the last one's, and one that no record names."""

    def __init__(self, folder, size, machines=None):
        self.folder, self.relays, self.addresses = folder, {}, []
        sizes = [channel.MOST_BYTES + 1, *range(1, size + 1)]
        data = [np.frombuffer(os.urandom(it), np.uint8) for it in sizes]
        self.names = [name_of([it]) for it in data]
        table = [[[it]] for it in self.names[:size]]
        record = Record("", (), True, 4, 0, 8, table, [[]] * size, table).encode()
        for at in range(size):
            (root := folder / f"{at}/memory/run").mkdir(0o700, parents=True)
            (own := root / f"call.a.{at}.b").mkdir()
            (own / record[0]).write_bytes(record[1]), (own / "spent.1").touch()
            for it in at, (at - 1) % size, size:
                (own / self.names[it]).write_bytes(data[it])
            self.addresses.append((port := socket.create_server(("127.0.0.1", 0))).getsockname())
            machine = (machines or "abcdefgh")[at]
            self.relays[at] = it = relay.Relay(lambda port=port: port, KEY, machine)
            it.guests.roots = frozenset([root])
            it._listen()
            it.guests.is_open = True

    def lose(self, at):
        del self.relays[at]
        shutil.rmtree(self.folder / str(at))

    def mend(self):
        rings = {at: self.addresses[at + 1 :] + self.addresses[:at] for at in self.relays}
        hosts = {at: relay.Hosts([it[0], it[-1]], it[1:-1]) for at, it in rings.items()}
        return sum(it.give(hosts[at]) for at, it in self.relays.items())

    def copies(self):
        return [sum(it in pieces(self.folder, at) for at in self.relays) for it in self.names[:-1]]


@pytest.fixture(autouse=True)
def patient_relays(monkeypatch, request):
    if "kn14" not in request.node.name:
        monkeypatch.setattr(relay, "SILENCE", 120)


@pytest.mark.parametrize("seed", range(4))
def test_hosts_are_lost_one_by_one_and_each_piece_gets_just_its_second_copy(tmp_path, seed):
    ring = Ring(tmp_path, 6)
    assert not ring.mend()
    for lost in random.Random(seed).sample(range(6), 4):
        ring.lose(lost)
        assert min(ring.copies()) == 1 and ring.mend()
        assert ring.copies() == [2] * 6 and not ring.mend()
    for it in tmp_path.glob("*/memory/*/*/[0-9a-f]*-*"):
        assert name_of([np.fromfile(it, np.uint8)]) == it.name


def test_a_host_of_the_same_machine_is_passed_over_and_so_is_one_with_no_room(
    tmp_path, monkeypatch
):
    ring = Ring(tmp_path, 5, "abbde")
    monkeypatch.setattr(guests, "headroom", lambda it: 10**9 * (it.parent.parent.name != "4"))
    ring.lose(0), ring.mend()
    assert [at for at in ring.relays if ring.names[0] in pieces(tmp_path, at)] == [1, 3]


def test_guests_take_the_spent_memory_and_go_once_a_job_keeps_the_copies(tmp_path):
    ring = Ring(tmp_path, 3)
    ring.lose(0), ring.mend()
    assert not list(tmp_path.glob("*/memory/*/*/spent.*"))
    # A quorum is back, but the job has not met since. Any removal would be in a thread.
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(relay.threading, "Thread", None)
        [it.rest(0) for it in ring.relays.values()]
    assert ring.copies() == [2] * 3
    [it.rest(1) for it in ring.relays.values()]
    until(lambda: len(list(tmp_path.glob("*/memory/*/*"))) == 2)
    assert not ring.mend() and ring.copies() == [1, 2, 1]


def test_nothing_is_taken_under_another_key_or_a_name_that_is_no_pieces(tmp_path):
    ring = Ring(tmp_path, 3)
    for key, name in (b"other", f"{0:032}-1"), (KEY, "../a-1"), (KEY, "record-a-1"):
        with socket.create_connection(ring.addresses[0]) as connection:
            (own := Channel(connection, key, True)).send(
                b'["z", "a", ["%b"], true]' % name.encode()
            )
            if key == KEY:
                assert own.receive() == b"[[], []]"
            else:
                with pytest.raises(ConnectionError):
                    own.receive()
    assert len(list(tmp_path.glob("0/memory/*/*"))) == 1


class Wire:
    """One end of a connection, which records what is sent."""

    def __init__(self):
        self.sent, self.coming = [], bytes(16)

    def sendall(self, data):
        self.sent.append(data)

    def recv(self, size):
        data, self.coming = self.coming[: min(size, 7)], self.coming[min(size, 7) :]
        return data


def test_no_damaged_dropped_repeated_or_reflected_frame_is_received(monkeypatch):
    monkeypatch.setattr(channel.secrets, "token_bytes", bytes)
    chance = random.Random(0)
    for turn in range(2000):
        sender, texts = Channel(wire := Wire(), KEY, True), [b"a" * it for it in range(4)]
        [sender.send(it) for it in texts]
        frames = wire.sent[1:]
        data = bytearray(b"".join(chance.choices(frames, k=4) if turn % 2 else frames))
        for _ in range(chance.randrange(3)):
            at = chance.randrange(len(data))
            data[at : at + chance.randrange(3)] = chance.randbytes(chance.randrange(3))
        receiver, came = Channel(wire := Wire(), KEY, is_reflected := turn % 7 == 0), []
        wire.coming = bytes(data)
        with pytest.raises(ConnectionError):
            while True:
                came.append(receiver.receive())
        assert came == texts[: 0 if is_reflected else len(came)]
        assert came == texts or is_reflected or not data.startswith(b"".join(frames))


def test_a_recorded_connection_cannot_be_played_again():
    near, far = socket.socketpair()
    with near, far:
        threading.Thread(target=lambda: Channel(far, KEY, True).send(b"a")).start()
        near.sendall(bytes(16))
        recording = near.recv(16 + 37, socket.MSG_WAITALL)
    (wire := Wire()).coming = recording
    with pytest.raises(ConnectionError):
        Channel(wire, KEY, False).receive()
