"""client.py PLUGIN: makes the calls of NCCL's network API that it reads, a line of Python each."""

import ctypes as c
import sys
import time

L, P = c.c_long, c.c_void_p
table = (P * 20).in_dll(c.CDLL(sys.argv[1]), "ncclNetPlugin_v11")
INIT, LISTEN, CONNECT, ACCEPT, REGISTER, DEREGISTER = 1, 4, 5, 6, 7, 9
ISEND, IRECV, TEST, CLOSE_SEND, CLOSE_LISTENER = 10, 11, 13, 14, 16


def call(number, *words):
    if status := c.CFUNCTYPE(c.c_int)(table[number])(*words):
        raise OSError(f"status {status}")


context, listeners, comms, requests = P(), {}, {}, {}
call(INIT, c.byref(context), L(1), c.byref(c.c_int(-1)), None, None)


def listen(name, device=0):
    handle, listeners[name] = c.create_string_buffer(128), P()
    call(LISTEN, context, L(device), handle, c.byref(listeners[name]))
    return handle.raw.hex()


def opened(name, ask):
    comm, region, buffer = P(), P(), c.create_string_buffer(1 << 20)
    while not comm:
        ask(c.byref(comm), c.byref(P()))
        time.sleep(0.001)
    call(REGISTER, comm, buffer, L(1 << 20), L(1), c.byref(region))
    comms[name] = comm, region, buffer


def connect(name, handle, device=0):
    handle = c.create_string_buffer(bytes.fromhex(handle), 128)
    opened(name, lambda *out: call(CONNECT, context, L(device), handle, *out))


def accept(name):
    opened(name, lambda *out: call(ACCEPT, listeners[name], *out))
    call(CLOSE_LISTENER, listeners.pop(name))


def isend(name, size=100):
    comm, region, buffer = comms[name]
    requests[name] = P()
    call(ISEND, comm, buffer, L(size), L(0), region, None, c.byref(requests[name]))


def irecv(name):
    comm, region, buffer = comms[name]
    requests[name] = P()
    call(
        IRECV,
        comm,
        L(1),
        c.byref(P(c.addressof(buffer))),
        c.byref(L(1 << 20)),
        c.byref(c.c_int(0)),
        c.byref(region),
        c.byref(P()),
        c.byref(requests[name]),
    )


def wait(name):
    done, size = c.c_int(), c.c_int()
    while not done:
        call(TEST, requests[name], c.byref(done), c.byref(size))
        time.sleep(0.001)
    return size.value


def close(name):
    comm, region, _ = comms.pop(name)
    call(DEREGISTER, comm, region)
    call(CLOSE_SEND, comm)


for line in sys.stdin:
    try:
        print(repr(eval(line)), flush=True)
    except OSError as error:
        print(repr(f"ERROR {error}"), flush=True)
