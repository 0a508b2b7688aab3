"""A buffer that can be taken back from Graywire in microseconds, without losing what it held."""

import ctypes
import mmap
import os

import numpy as np

PROT_NONE = 0
STRIDE_BYTES = 1024  # Less than any full frame.
mprotect = ctypes.PyDLL(None).mprotect
mprotect.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]


class Loan:
    """The same memory at two addresses: `lent` is for Graywire, and `own` for the audit."""

    def __init__(self, contents: np.ndarray):
        file, self.size = os.memfd_create("loan"), max(contents.nbytes, 1)
        os.ftruncate(file, self.size)
        self.lent, self.own = (
            np.frombuffer(mmap.mmap(file, self.size), contents.dtype, contents.size)
            for _ in range(2)
        )
        os.close(file)
        self.own[:] = contents
        self.spoilt = False

    def spoil(self) -> None:
        """Changes every frame's worth, far sooner than a copy and a fill could."""
        self.flip(self.own)
        self.spoilt = True

    def revoke(self) -> None:
        """Stands for freeing it: from now on, a read or a write kills the process."""
        if self.lent.size and mprotect(self.lent.ctypes.data, self.size, PROT_NONE):
            raise OSError("mprotect failed")

    def mend(self, copy: np.ndarray) -> None:
        """Makes a later copy what the buffer was when its call ended."""
        if self.spoilt:
            self.flip(copy)

    @staticmethod
    def flip(array: np.ndarray) -> None:
        array.view("u1")[array.itemsize - 1 :: STRIDE_BYTES] ^= 0xC0
