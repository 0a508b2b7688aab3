"""Paths on a file system whose clients cache names and attributes, as those of NFS do.

Such a client believes what it last heard of a name, even that there is none, until the attributes
of its directory expire. That takes up to a minute by default.
"""

import ctypes
import os
from pathlib import Path

_AT_FDCWD, _AT_SYMLINK_NOFOLLOW, _AT_STATX_FORCE_SYNC = -100, 0x100, 0x2000
_STATX_BASIC_STATS, _STATX_BYTES = 0x7FF, 256
#: As many as the kernel follows.
_MOST_LINKS = 40

_libc = ctypes.CDLL(None)


def current(path: Path) -> Path:
    """Resolves a path as the server would now. The names in it are then up to date too.

    It need not exist. Whatever else is wrong with it shows when it is used.
    """
    found, parts, links = Path("/"), [*reversed(path.absolute().parts)], 0
    _ask_server(found)
    while parts:
        found = found.parent if (part := parts.pop()) == ".." else found / part
        _ask_server(found)
        if links < _MOST_LINKS and os.path.islink(found):
            parts += reversed(found.readlink().parts)
            found, links = found.parent, links + 1
    return found


def _ask_server(path: Path) -> None:
    """Unlike `open`, this needs no right to read, and also works on a mount with `nocto`."""
    flags, result = _AT_SYMLINK_NOFOLLOW | _AT_STATX_FORCE_SYNC, (ctypes.c_char * _STATX_BYTES)()
    _libc.statx(_AT_FDCWD, bytes(path), flags, _STATX_BASIC_STATS, result)
