"""One end of a pair that trades checked messages by NCCL's plugin, as NCCL's proxy thread would:
plugin_pair.py OWN PEER

OWN and PEER are files for the two handles, and stand for NCCL's bootstrap. It prints "ok" for each
message.
"""

import ctypes as C
import os
import sys
import time
from pathlib import Path

import graywire

CALLS = (
    "name init devices getProperties listen connect accept "
    "regMr regMrDmaBuf deregMr isend irecv iflush test"
)
SIZE, own, peer = 1 << 18, Path(sys.argv[1]), Path(sys.argv[2])
table = (C.c_void_p * 22).in_dll(C.CDLL(str(graywire.nccl_plugin())), "ncclNetPlugin_v11")
logger = C.CFUNCTYPE(None, C.c_int, C.c_ulong, C.c_char_p, C.c_int, C.c_char_p, C.c_char_p)(
    lambda *_: None
)


def call(name, *arguments):
    if status := C.CFUNCTYPE(C.c_int)(table[CALLS.split().index(name)])(*arguments):
        sys.exit(f"error {name} returned {status}")


def made(name, before, after=()):
    """Repeats a call until it has filled in its pointer."""
    result = C.c_void_p()
    while not result:
        call(name, *before, C.byref(result), *after)
        time.sleep(0.0005)
    return result


def is_done(request):
    call("test", request, C.byref(done := C.c_int()), C.byref(C.c_int()))
    return bool(done)


context, handle = C.c_void_p(), C.create_string_buffer(128)
call("init", C.byref(context), C.c_uint64(1), C.byref(C.c_int(-1)), logger, None)
listener = made("listen", [context, 0, handle])
Path(f"{own}.draft").write_bytes(handle.raw)
os.rename(f"{own}.draft", own)
while not peer.exists():
    time.sleep(0.01)
out = made(
    "connect", [context, 0, C.create_string_buffer(peer.read_bytes(), 128)], [C.byref(C.c_void_p())]
)
into = made("accept", [listener], [C.byref(C.c_void_p())])
sent, got = C.create_string_buffer(SIZE), C.create_string_buffer(SIZE)
regions = C.c_void_p(), C.c_void_p()
for comm, data, region in zip((out, into), (sent, got), regions, strict=True):
    call("regMr", comm, data, C.c_size_t(SIZE), 1, C.byref(region))
for step in range(10**9):
    sent.raw = step.to_bytes(8, "little") * (SIZE // 8)
    place, size, tag = C.c_void_p(C.addressof(got)), C.c_size_t(SIZE), C.c_int(0)
    receive = made(
        "irecv",
        [
            into,
            1,
            C.byref(place),
            C.byref(size),
            C.byref(tag),
            C.byref(regions[1]),
            C.byref(C.c_void_p()),
        ],
    )
    requests = [receive, made("isend", [out, sent, size, 0, regions[0], None])]
    while requests := [it for it in requests if not is_done(it)]:
        time.sleep(0.0005)
    print("ok" if got.raw == sent.raw else "WRONG", step, flush=True)
    time.sleep(0.02)
