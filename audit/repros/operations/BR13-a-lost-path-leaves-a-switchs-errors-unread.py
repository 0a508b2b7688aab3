"""BR13: a lost path leaves a switch's errors unread.

Promise: D105: by gNMI, frame errors give a verdict in about 2 s. gnmi.md: if "a switch lacks one of
    the three paths, the other two are still followed", and the evidence is `in-errors` if the port
    has no count of FCS errors. The watcher's log says the same.

Trigger: A switch has `in-crc-errors` under `ethernet`, and then refuses that path, as after an
    upgrade or a change of the account's rights. A link then loses 0.5%, which `in-errors` shows.
Control: The switch has refused that path from the start.
"""

import secrets
import time

from rig import CONTROL, FOLDER, GRAYWIRE, PYTHON, lan, main, until

SWITCH = """
import concurrent.futures, json, os, time, grpc
from pygnmi.spec.v080 import gnmi_pb2 as pb, gnmi_pb2_grpc as rpc
began = time.time()
class Switch(rpc.gNMIServicer):
    def Subscribe(self, requests, context):
        request = next(requests).subscribe
        names, is_first = [it.name for it in request.subscription[0].path.elem], True
        parts = [pb.PathElem(name=it, key={"name": "swp1"} if it == "interface" else {}) for it in names]
        path = pb.Path(elem=parts)
        while context.is_active():
            if names == ["lldp"] or "ethernet" in names and os.path.exists("/run/rig/refuses"):
                context.abort(grpc.StatusCode.INVALID_ARGUMENT, "no such path")
            now = time.time()
            loses = "/run/rig/loses"
            bad = int((now - os.stat(loses).st_mtime) * 5000) if os.path.exists(loses) else 0
            general = {"in-unicast-pkts": int((now - began) * 1e6) - bad, "in-errors": bad}
            counts = {"in-crc-errors": bad} if "ethernet" in names else general
            update = pb.Update(path=path, val=pb.TypedValue(json_val=json.dumps(counts).encode()))
            yield pb.SubscribeResponse(update=pb.Notification(timestamp=int(now * 1e9), update=[update]))
            if is_first:
                yield pb.SubscribeResponse(sync_response=True)
            if request.mode == pb.SubscriptionList.ONCE:
                return
            is_first = time.sleep(1)
server = grpc.server(concurrent.futures.ThreadPoolExecutor(8))
rpc.add_gNMIServicer_to_server(Switch(), server)
pair = [open(f"/run/rig/{it}.pem", "rb").read() for it in ("key", "switch")]
server.add_secure_port("127.0.0.1:9339", grpc.ssl_server_credentials([pair]))
server.start()
print("up", flush=True)
server.wait_for_termination()
"""


def trial():
    (host,), _ = lan(1)
    host.must(
        "openssl",
        "req",
        "-x509",
        "-newkey",
        "rsa:2048",
        "-nodes",
        "-subj",
        "/CN=leaf",
        "-keyout",
        FOLDER / "key.pem",
        "-out",
        FOLDER / "switch.pem",
    )
    (FOLDER / "agent.key").write_text(secrets.token_hex(16))
    if CONTROL:
        (FOLDER / "refuses").touch()
    switch = host.start(PYTHON, "-c", SWITCH)
    until(lambda: "up" in switch.text(), 30, "the switch")
    files = (
        "--key-file",
        FOLDER / "agent.key",
        "--state",
        host.folder / "state",
        "--gnmi-ca",
        FOLDER / "switch.pem",
    )
    watcher = host.start(GRAYWIRE, "agent", "nic0", "--gnmi", "127.0.0.1:9339", *files)
    until(lambda: "following /interfaces/interface/state" in watcher.text(), 20, "the watcher")
    time.sleep(3)
    (FOLDER / "refuses").touch()
    until(
        lambda: "only the interfaces' own counts of errors are used" in watcher.text(),
        20,
        "the watcher's word",
    )
    time.sleep(3)
    (FOLDER / "loses").touch()
    began, is_named = (
        time.monotonic(),
        until(lambda: "port=swp1 verdict=sick" in watcher.text(), 30),
    )
    return (
        not is_named,
        f"the link that loses 0.5% was {'named' if is_named else 'not named'} in "
        f"{time.monotonic() - began:.1f} s",
    )


main(trial)
