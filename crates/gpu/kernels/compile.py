"""Compiles jobs.cu to jobs.ptx with NVRTC. Run it by way of scripts/build-kernels."""

import ctypes
import sys
import sysconfig
from pathlib import Path

HERE = Path(__file__).parent
LIBRARIES = Path(sysconfig.get_path("purelib"), "nvidia/cuda_nvrtc/lib")
# Flushing subnormals, or fusing a product with a sum, would change the results' bits.
OPTIONS = [b"-arch=compute_80", b"-std=c++17", b"-default-device", b"--ftz=false", b"--fmad=false"]


def strings(values: list[bytes]) -> ctypes.Array[ctypes.c_char_p]:
    return (ctypes.c_char_p * len(values))(*values)


def compile_kernel() -> bytes:
    """NVRTC is given every file by its name alone, so the checkout's path leaves no trace."""
    for builtins in LIBRARIES.glob("libnvrtc-builtins.so.*"):
        ctypes.CDLL(str(builtins))
    nvrtc, program = ctypes.CDLL(str(LIBRARIES / "libnvrtc.so.12")), ctypes.c_void_p()
    headers = sorted(HERE.glob("*.cuh"))
    nvrtc.nvrtcCreateProgram(
        ctypes.byref(program),
        (HERE / "jobs.cu").read_bytes(),
        b"jobs.cu",
        len(headers),
        strings([header.read_bytes() for header in headers]),
        strings([header.name.encode() for header in headers]),
    )
    has_failed = nvrtc.nvrtcCompileProgram(program, len(OPTIONS), strings(OPTIONS))
    product, size = "ProgramLog" if has_failed else "PTX", ctypes.c_size_t()
    getattr(nvrtc, f"nvrtcGet{product}Size")(program, ctypes.byref(size))
    text = ctypes.create_string_buffer(size.value)
    getattr(nvrtc, f"nvrtcGet{product}")(program, text)
    if has_failed:
        sys.exit(text.value.decode())
    return text.value


if sys.argv[1:] != ["--check"]:
    (HERE / "jobs.ptx").write_bytes(compile_kernel())
elif (HERE / "jobs.ptx").read_bytes() != compile_kernel():
    sys.exit("crates/gpu/kernels/jobs.ptx is not what its source gives: run scripts/build-kernels")
