"""Ranks that run as `nobody` in the containers of one pod."""

import secrets

from test_identity_names import known
from test_store_places import pytestmark, site

__all__ = ["pytestmark", "site"]

# A filter of system calls, by which `pidfd_getfd` gives EPERM.
FORBID_TAKING_FILES = """
import ctypes, struct
rules = (0x20, 0, 0, 0), (0x15, 0, 1, 438), (6, 0, 0, 0x50001), (6, 0, 0, 0x7FFF0000)
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in rules))
program = struct.pack("HP", len(rules), ctypes.addressof(code))
NO_NEW_PRIVILEGES, SECCOMP, FILTER = 38, 22, 2
ctypes.CDLL(None).prctl(NO_NEW_PRIVILEGES, *map(ctypes.c_ulong, [1, 0, 0, 0]))
ctypes.CDLL(None).prctl(SECCOMP, ctypes.c_ulong(FILTER), program)
"""


@known("GA3: only `pidfd_getfd` shows that the peer is the same user")
def test_known_issue_nobody_knows_itself_in_a_pod_that_forbids_taking_files(site):
    site.program("script.py", FORBID_TAKING_FILES + 'job("sum", 1)')
    box = "unshare --pid --fork --kill-child setpriv --ambient-caps=-all --inh-caps=-all"
    pod = f"for it in 0 1; do RANK=$it {box} $PYTHON script.py & done; wait"
    nobody = ["unshare", "--map-user=65534", "--map-group=65534", "--keep-caps", "sh", "-c"]
    launch = secrets.token_hex(8)
    site.spawn(*nobody, pod, WORLD_SIZE=2, GRAYWIRE_LAUNCH=launch, GRAYWIRE_JOIN_TIMEOUT=4)
    assert site.hear("sum-0", "sum-1") == ["2", "2"]
