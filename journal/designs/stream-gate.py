"""Shows what a wait on the device would cost, as a way to have `synchronize` cover a call.

A gate is a `cuStreamWaitValue32` on a stream of its own. As in the backend, a thread copies a result
to the GPU and then opens the gate. Each case has the main thread do one thing meanwhile, and prints
how long the copy took to end. After 3 s another process opens the gate, as a deadline would.
"""

import ctypes
import mmap
import os
import subprocess
import sys
import threading
import time

CASES = ["synchronize", "pin memory", "empty cache", "first kernel", "strided result"]


def trial(case):
    flag = mmap.mmap(-1, 4096)
    if not os.fork():
        while not flag[64]:
            time.sleep(0.01)
        time.sleep(3)
        flag[0] = 1
        os._exit(0)
    import torch

    cuda = ctypes.CDLL("libcuda.so.1")
    value, host = torch.zeros(2000, device="cuda"), torch.ones(1000).pin_memory()
    spare = torch.zeros(1 << 24, device="cuda")
    del spare
    gate, back = torch.cuda.Stream(priority=-1), torch.cuda.Stream(priority=-1)
    address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(flag)))
    assert not cuda.cuMemHostRegister_v2(address, ctypes.c_size_t(4096), 2)
    mapped = ctypes.c_uint64()
    assert not cuda.cuMemHostGetDevicePointer_v2(ctypes.byref(mapped), address, 0)
    torch.cuda.synchronize()
    assert not cuda.cuStreamWaitValue32_v2(ctypes.c_void_p(gate.cuda_stream), mapped, 1, 0)
    gate.record_event()
    flag[64], began = 1, time.monotonic()

    def land():
        time.sleep(0.2)
        with torch.cuda.stream(back):
            target = value[::2] if case == "strided result" else value[:1000]
            target.copy_(host, non_blocking=True)
            back.synchronize()
        print(f"{time.monotonic() - began - 0.2:.3f} s")
        flag[0] = 1

    (thread := threading.Thread(target=land)).start()
    if case == "pin memory":
        torch.empty(1 << 24, pin_memory=True)
    elif case == "empty cache":
        torch.cuda.empty_cache()
    elif case == "first kernel":
        value.lgamma().cumsum(0).sort()
    torch.cuda.synchronize()
    thread.join()


if len(sys.argv) > 1:
    trial(sys.argv[1])
else:
    command, runs = [sys.executable, __file__], {}
    for queues in "81":
        for case in CASES:
            env = os.environ | {"CUDA_DEVICE_MAX_CONNECTIONS": queues}
            runs[queues, case] = subprocess.Popen([*command, case], env=env, stdout=subprocess.PIPE)
    for (queues, case), run in runs.items():
        print(f"{queues} queues, {case}:", run.communicate()[0].decode().strip())
