"""A gNMI target whose self-signed certificate is in --gnmi-ca, of X.509 version 3 and version 1."""

import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

os.environ["GRPC_VERBOSITY"] = "NONE"
try:
    import grpc
except ImportError:
    print("COULD NOT RUN: it needs grpcio")
    sys.exit(2)

GRAYWIRE = os.environ.get("GRAYWIRE", "graywire")
SYNC_RESPONSE = b"\x18\x01"


def subscribe(requests, _):
    next(requests)
    yield SYNC_RESPONSE
    list(requests)


def is_followed(version: int, folder: Path) -> bool:
    def openssl(words: str) -> str:
        command = ["openssl", *words.split()]
        return subprocess.run(command, cwd=folder, capture_output=True, text=True).stdout

    (folder / "more").write_text("subjectAltName=DNS:leaf\n")
    openssl("req -new -newkey rsa:2048 -nodes -keyout key -subj /CN=leaf -out request")
    openssl("x509 -req -in request -signkey key -out cert" + " -extfile more" * (version == 3))
    if f"Version: {version}" not in openssl("x509 -in cert -text"):
        print(f"COULD NOT RUN: this openssl makes no certificate of version {version}")
        sys.exit(2)
    handlers = {"Subscribe": grpc.stream_stream_rpc_method_handler(subscribe)}
    service = grpc.method_handlers_generic_handler("gnmi.gNMI", handlers)
    server = grpc.server(ThreadPoolExecutor(8), [service])
    pair = (folder / "key").read_bytes(), (folder / "cert").read_bytes()
    port = server.add_secure_port("127.0.0.1:0", grpc.ssl_server_credentials([pair]))
    server.start()
    command = [GRAYWIRE, "agent", "--gnmi", f"127.0.0.1:{port}", "--gnmi-ca", folder / "cert"]
    (folder / "secret").touch(0o600)
    (folder / "secret").write_text(os.urandom(16).hex())
    command += ["--key-file", folder / "secret"]
    variables = os.environ | {"TMPDIR": str(folder)}
    agent = subprocess.Popen(
        command, env=variables, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    time.sleep(4)
    agent.terminate()
    log = agent.communicate()[0]
    server.stop(0)
    print(f"version {version}:", next((it for it in log.splitlines() if "/lldp" in it), log))
    return "following" in log


if "INSIDE" not in os.environ:
    again = f'ip link set lo up && INSIDE=1 exec "{sys.executable}" "{__file__}"; exit 2'
    if subprocess.run(["unshare", "--net", "true"]).returncode:
        print("COULD NOT RUN: no namespaces")
        sys.exit(2)
    os.execvp("unshare", ["unshare", "--net", "sh", "-c", again])
with tempfile.TemporaryDirectory() as name:
    if not is_followed(3, Path(name)):
        print("COULD NOT RUN: the control failed")
        sys.exit(2)
    is_well = is_followed(1, Path(name))
print(
    "OK: it is followed" if is_well else "BUG: a switch whose own certificate is trusted is refused"
)
sys.exit(0 if is_well else 1)
