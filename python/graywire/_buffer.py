"""Arrays, as the engine sees them."""

import ctypes
import sys
from typing import Any, NamedTuple

from graywire._native import Communicator, Memory

_NATIVE_ORDER = "@=" + ("<" if sys.byteorder == "little" else ">")
_FLOATS = {"d": "f64", "f": "f32", "e": "f16", "?": "bool"}


def bucket_of(communicator: Communicator, size: int) -> Any | None:
    """So many bytes that the server's other ranks read where they lie, unless any would do as well."""
    if not (bucket := communicator.bucket(size)):
        return None
    memory: Any = (ctypes.c_char * size).from_address(bucket.address)
    memory.owner = bucket
    return memory


class Buffer(NamedTuple):
    """Contiguous elements, pinned where they are. Calls make one of any array that they are given."""

    memory: Memory
    elements: int
    #: As the engine names it. It has no wide unsigned types, and carries those as signed.
    dtype: str
    unsigned: bool = False
    #: What else the members of a collective must agree on, such as the true type, in words for an error.
    meaning: str = ""

    @classmethod
    def of(cls, array: Any) -> "Buffer":
        """Views a NumPy array or any other object of the buffer protocol, without a copy."""
        if isinstance(array, Buffer):
            return array
        try:
            view = memoryview(array)
        except ValueError:
            # The buffer protocol has no code for it, so NumPy refuses to export it.
            if array.dtype.name != "bfloat16":
                raise
            if not array.dtype.isnative:
                raise TypeError("Graywire cannot carry bfloat16 with its bytes swapped") from None
            return cls.bfloat16(array.view("uint16"))
        code, bits = view.format.lstrip(_NATIVE_ORDER), 8 * view.itemsize
        unsigned = code in ("H", "I", "L", "Q", "N")
        if code in _FLOATS:
            dtype = _FLOATS[code]
        elif code in ("B", "c"):
            dtype = "u8"
        elif unsigned or code in ("b", "h", "i", "l", "q", "n"):
            dtype = f"i{bits}"
        else:
            raise TypeError(f"Graywire cannot carry elements of format {view.format!r}")
        if not view.c_contiguous:
            raise ValueError(
                "the array must be C-contiguous: Graywire works in place, and makes no copy"
            )
        flat = view.cast("B") if view.ndim == 0 else view
        meaning = f"as uint{bits}" if unsigned else ""
        return cls(Memory(flat), view.nbytes // view.itemsize, dtype, unsigned, meaning)

    @classmethod
    def bfloat16(cls, bits: Any) -> "Buffer":
        """Views an array of 16-bit integers as the bfloat16 values that have those bits."""
        buffer = cls.of(bits)
        if buffer.dtype != "i16":
            raise TypeError("the bits of bfloat16 values must be in 16-bit integers")
        return cls(buffer.memory, buffer.elements, "bf16")
