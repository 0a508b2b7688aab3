"""The NCCL plugin that the wheel holds, loaded by its path and driven as NCCL does, on loopback."""

import ctypes
import os
import socket
import time
from contextlib import suppress
from ctypes import byref, c_int, c_uint64, c_void_p
from types import SimpleNamespace

from conftest import PATIENCE_S, fork

import graywire

#: The places of the functions in version 11's table, which begins with the plugin's name.
PLACES = {"init": 1, "listen": 4, "connect": 5, "accept": 6, "close": 14, "finalize": 20}


def load():
    os.environ["GRAYWIRE_INTERFACES"] = "lo"
    table = (c_void_p * 22).in_dll(ctypes.CDLL(graywire.nccl_plugin()), "ncclNetPlugin_v11")
    assert ctypes.string_at(table[0]) == b"graywire"
    function = ctypes.CFUNCTYPE(c_int)
    return SimpleNamespace(**{name: function(table[at]) for name, at in PLACES.items()})


def init(net, traffic_class=-1):
    context = c_void_p()
    assert net.init(byref(context), c_uint64(1), byref(c_int(traffic_class)), None, None) == 0
    return context


def listen(net, context):
    handle, listener = ctypes.create_string_buffer(128), c_void_p()
    assert net.listen(context, 0, handle, byref(listener)) == 0
    return handle, listener


def connect(net, context, handle):
    comm = c_void_p()
    assert net.connect(context, 0, handle, byref(comm), None) == 0
    return comm.value


def traffic_classes():
    """That of each UDP socket of this process."""
    classes = []
    for number in os.listdir("/proc/self/fd"):
        # A descriptor may have been closed since it was listed.
        with suppress(OSError):
            if os.readlink(f"/proc/self/fd/{number}").startswith("socket:"):
                with socket.fromfd(int(number), socket.AF_INET, socket.SOCK_DGRAM) as it:
                    if it.getsockopt(socket.SOL_SOCKET, socket.SO_PROTOCOL) == socket.IPPROTO_UDP:
                        classes.append(it.getsockopt(socket.IPPROTO_IP, socket.IP_TOS))
    return sorted(classes)


def eventually(is_done):
    limit = time.monotonic() + PATIENCE_S / 2
    while not is_done():
        assert time.monotonic() < limit
        time.sleep(0.01)


def in_a_child(test):
    """The plugin's thread lasts as long as its process."""
    child = fork.Process(target=test)
    child.start()
    child.join()
    assert child.exitcode == 0


def test_each_communicators_packets_have_its_traffic_class():
    def test():
        net = load()
        contexts = [init(net, 104), init(net, 160), init(net)]
        before = traffic_classes()
        for context in contexts:
            handle, _ = listen(net, context)
            eventually(lambda context=context, handle=handle: connect(net, context, handle))
        # Both ends of each session share their class's new socket.
        assert traffic_classes() == [*before, 0, 104, 160]

    in_a_child(test)


def test_a_connect_that_nccl_gives_up_is_freed_with_its_communicator():
    def test():
        net = load()
        context, before = init(net), traffic_classes()
        is_waiting = False
        while not is_waiting:
            (handle, listener), receiver = listen(net, context), c_void_p()
            # The plugin's thread may now and then be so quick that the first call succeeds.
            sender = c_void_p(connect(net, context, handle))
            is_waiting = sender.value is None
            while not receiver.value:
                assert net.accept(listener, byref(receiver), None) == 0
            assert len(traffic_classes()) >= len(before) + 1
            assert net.close(receiver) == net.close(sender) == 0
        assert net.finalize(context) == 0
        eventually(lambda: traffic_classes() == before)

    in_a_child(test)
