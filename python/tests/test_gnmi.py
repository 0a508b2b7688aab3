"""`graywire agent --gnmi`, against a target that serves a Linux bridge's counters.

Nothing here depends on speed, which `benchmarks/agent/gnmi.py` measures.
"""

import contextlib
import json
import os
import shutil
import socket
import ssl
import subprocess
import sys
import time
from pathlib import Path

import pytest
from closed_switch import ADDRESS, PASSWORD, ClosedSwitch, make_credentials
from conftest import PATIENCE_S
from network import Machine, Way, shell
from programs import stop

GRAYWIRE = str(Path(sys.executable).with_name("graywire"))

RANK = """
import graywire, numpy, time
world = graywire.init()
while True:
    ones = numpy.ones(50_000, numpy.int32)
    world.all_reduce(ones)
    assert (ones == 2).all()
    time.sleep(0.01)
"""

HANDSHAKE = """
import socket, ssl, sys
context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
context.maximum_version = ssl.TLSVersion[sys.argv[1]]
context.set_alpn_protocols(["h2"])
context.load_cert_chain("factory.pem", "factory.key")
listener = socket.create_server(("127.0.0.1", 0))
print(listener.getsockname()[1], flush=True)
try:
    context.wrap_socket(listener.accept()[0], server_side=True)
    print("accepted")
except OSError:
    print("refused")
"""

PYGNMI = f"""
import json
from pygnmi.client import gNMIclient
login = dict(username="reader", password="{PASSWORD}", path_cert="ca.pem", override="10.8.0.100")
with gNMIclient("{ADDRESS}".split(":"), **login) as client:
    path = "interfaces/interface[name=*]/state/counters"
    wish = dict(path=path, mode="sample", sample_interval=10**9)
    stream = client.subscribe_stream(dict(subscription=[wish], mode="stream", encoding="json"))
    while "p1n0" not in (update := next(stream)["update"]).get("prefix", "") or len(update["update"]) > 7:
        pass
    stream.close()
    print(json.dumps(dict((it["path"], it["val"]) for it in update["update"])))
"""


@pytest.fixture
def switch(tmp_path):
    if os.geteuid() != 0 or not all(map(shutil.which, ["ip", "nft", "ethtool"])):
        pytest.skip("it needs root, ip, nft and ethtool")
    switch = ClosedSwitch(tmp_path, GRAYWIRE, hosts=2, rate="100mbit")
    yield switch
    switch.close()
    print(*switch.log, sep="\n")


@pytest.fixture
def job(switch):
    """A rank on each host. Their own detection is off, so what they leave is the switch's doing."""
    shared = os.environ | {
        "TMPDIR": str(switch.folder),
        "MASTER_ADDR": "10.8.0.1",
        "MASTER_PORT": "9100",
        "WORLD_SIZE": "2",
        "GRAYWIRE_KEY": os.urandom(16).hex(),
        "GRAYWIRE_LAUNCH": "test",
        "GRAYWIRE_INTERFACES": "n0,n1",
        "GRAYWIRE_DETECTION": "off",
    }
    ranks = []
    for rank in range(2):
        switch.start_agent(rank + 1)
        with open(switch.folder / f"rank{rank}.log", "w") as log:
            variables = shared | {"RANK": str(rank), "GRAYWIRE_SERVER": str(rank)}
            host = switch.network.here[rank + 1]
            ranks.append(host.start([sys.executable, "-c", RANK], env=variables, stderr=log))
    yield
    codes = [it.poll() for it in ranks]
    stop(ranks)
    assert codes == [None, None]


def eventually(look):
    deadline = time.monotonic() + PATIENCE_S
    while not (found := look()):
        assert time.monotonic() < deadline
        time.sleep(0.1)
    return found


def ask(switch, *words):
    return switch.network.here[1].start([GRAYWIRE, *words]).communicate()[0]


def flood(switch, host, to):
    program = (
        "import socket, time\nit = socket.socket(type=socket.SOCK_DGRAM)\n"
        f"while True: [it.sendto(b'', ('{to}', 9)) for _ in range(20)]; time.sleep(0.01)"
    )
    return switch.network.here[host].start([sys.executable, "-c", program])


def left_links(switch):
    """None while the job does not answer."""
    status = json.loads(ask(switch, "status", "--json") or "{}")
    if status.get("answering") == 2 and status["servers"]:
        return [it for it in status["sick_links"] if not it["in_use"]]


def test_an_outside_client_reads_the_kernels_counts_from_the_target(switch):
    def received(port):
        [device] = json.loads(switch.network.here[0].shell(f"ip -s -j link show {port}"))
        return device["stats64"]["rx"]["packets"]

    switch.spoil(Way(1, 0, up=True), 0.5, corrupts=True)
    switch.network.here[1].shell(
        "ip neighbour add 10.9.0.77 lladdr 02:00:00:00:00:77 dev n0;"
        "bash -c 'for _ in {1..400}; do echo >/dev/udp/10.9.0.77/9; done'"
    )
    before = received("p1n0"), received("bad-p1n0")
    client = switch.manager.start([sys.executable, "-c", PYGNMI], cwd=switch.folder)
    lines = client.communicate(timeout=PATIENCE_S)[0].splitlines()
    [served] = [json.loads(line) for line in lines if line.startswith("{")]
    assert 100 < before[0] <= served["in-unicast-pkts"] <= received("p1n0")
    assert 100 < before[1] <= served["in-fcs-errors"] <= received("bad-p1n0")


def test_a_job_leaves_a_link_with_frame_errors_for_as_long_as_either_watcher_says(switch, job):
    hook = switch.folder / "hook"
    hook.write_text("#!/bin/sh\necho $GRAYWIRE_SWITCH $GRAYWIRE_PORT $GRAYWIRE_VERDICT >&2\n")
    hook.chmod(0o755)
    switch.start_agent("watcher", ["--gnmi-hook", str(hook)])
    switch.start_agent(1, [])
    eventually(lambda: switch.said("watcher", "leaf1 p2n1: linked to node2 n1"))
    assert 'graywire_agent_switch_up{switch="leaf1"} 1' in switch.metrics()

    # The switch restarts, and its counters begin again.
    stop([switch.target])
    eventually(lambda: 'graywire_agent_switch_up{switch="leaf1"} 0' in switch.metrics())
    switch.start_target("--clear")

    switch.spoil(Way(2, 1, up=True), 0.03, corrupts=True)
    [link] = eventually(lambda: left_links(switch))
    assert (link["link"], link["judge"], link["direction"]) == ("s1.n1", "agent", "up")
    names = "switch=leaf1 port=p2n1 neighbour=node2 neighbour_interface=n1"
    eventually(lambda: switch.said("watcher", f"{names} verdict=sick"))
    eventually(lambda: switch.said("watcher", "leaf1 p2n1 sick"))
    eventually(lambda: switch.said(2, "evidence=switch-errors switch=leaf1 port=p2n1"))
    place = socket.gethostname(), "n1", "leaf1", "p2n1"
    eventually(
        lambda: "({}) NIC 1 ({}), rank 1, {} port {}".format(*place) in ask(switch, "status")
    )
    sample = 'link_sick{{link="s1.n1",host="{}",interface="{}",switch="{}",port="{}"'.format(*place)
    eventually(lambda: sample in ask(switch, "metrics"))
    line = "host={} interface={} switch={} port={}".format(*place)
    eventually(lambda: line in (switch.folder / "rank1.log").read_text())
    if shutil.which("promtool"):
        subprocess.run(
            ["promtool", "check", "metrics"], input=switch.metrics(), text=True, check=True
        )

    stop([switch.agents.pop(who) for who in ("watcher", 1)])
    eventually(lambda: left_links(switch) == [])
    assert all("p2n1" in line for _, _, line in switch.log if "verdict=sick" in line)


def test_a_healthy_link_is_drained_by_its_switch_and_port(switch, job):
    switch.start_agent("watcher", [])
    done = (
        f"s1.n0 ({socket.gethostname()}:n0, leaf1 port p2n0) is drained; its traffic moved to s1.n1"
    )
    eventually(lambda: done in ask(switch, "drain", "leaf1:p2n0"))


def test_a_silent_loss_toward_a_host_is_found_on_a_port_that_the_map_names(switch, job):
    (switch.folder / "lldp.json").write_text("{}")
    (switch.folder / "ports").write_text("leaf1 p1n1 10.8.0.1 n1\nleaf1 p9 10.8.0.1 n9\n")
    switch.start_agent("watcher", ["--gnmi-ports", "ports", "--gnmi-lag", "500ms"])
    eventually(lambda: switch.said("watcher", "the port map names p9, but the switch has no such"))
    switch.spoil(Way(1, 1, up=False), 0.5, corrupts=False)
    # The job soon sends little by so bad a link, so another tenant supplies the frames.
    tenant = flood(switch, 2, "10.9.1.1")
    try:
        [link] = eventually(lambda: left_links(switch))
    finally:
        stop([tenant])
    assert (link["link"], link["direction"]) == ("s0.n1", "down")
    eventually(lambda: switch.said(1, "evidence=switch-counters"))


def test_a_host_that_announces_anothers_nic_does_not_take_its_link_out(switch):
    table = switch.lldp()
    ports = {it["name"]: it for it in table["openconfig-lldp:interfaces"]["interface"]}
    # Its owner announces it by its MAC address.
    forged = {"system-name": "other", "port-id": "n1", "management-address": "10.8.0.2"}
    ports["p1n0"]["neighbors"]["neighbor"][0]["state"] = forged
    (switch.folder / "lldp.json").write_text(json.dumps(table))
    switch.start_agent(2)
    switch.start_agent("watcher", ["--gnmi-interval", "250ms"])
    for line in "p1n0: linked to other n1", "p2n1: linked to node2 n1":
        eventually(lambda line=line: switch.said("watcher", line))
    switch.spoil(Way(1, 0, up=True), 0.2, corrupts=True)
    tenant = flood(switch, 1, "10.9.0.2")
    try:
        eventually(lambda: switch.said("watcher", "also claims") or switch.said(2, "=sick"))
        time.sleep(1)
    finally:
        stop([tenant])
    assert not switch.said(2, "=sick")


@pytest.mark.parametrize("protocol", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_a_certificate_of_version_1_is_trusted_if_it_is_listed(tmp_path, protocol):
    if os.geteuid() != 0:
        pytest.skip("it needs root")
    make_credentials(tmp_path)
    for name in "factory", "switch":
        request = f"openssl req -new -key {name}.key -subj /CN=leaf"
        shell(f"cd {tmp_path}; {request} | openssl x509 -req -signkey {name}.key -out {name}.pem")
    if "Version: 1" not in shell(f"openssl x509 -in {tmp_path}/factory.pem -text"):
        pytest.skip("this openssl makes no certificate of version 1")
    with contextlib.ExitStack() as stack:
        machine = Machine(stack)
        for trusted, outcome in ("factory.pem", "accepted"), ("switch.pem", "refused"):
            server = machine.start([sys.executable, "-c", HANDSHAKE, protocol.name], cwd=tmp_path)
            address = f"127.0.0.1:{int(server.stdout.readline())}"
            words = f"agent none --key-file key --state . --gnmi {address} --gnmi-ca {trusted}"
            agent = machine.start([GRAYWIRE, *words.split()], cwd=tmp_path)
            assert server.communicate(timeout=PATIENCE_S)[0].strip() == outcome
            stop([agent])


def test_both_ends_are_verified_and_the_password_is_never_logged(switch):
    def attempt(outcome, *options):
        since = time.monotonic()
        switch.start_agent("watcher", list(options))
        eventually(lambda: switch.said("watcher", outcome, since))

    folder = switch.folder
    (folder / "login").write_text("reader:wrong-horse\r\n")
    attempt("Unauthenticated: reader:... is refused")
    # The files are read again for each connection.
    (folder / "login").write_text(f"\ufeffreader:{PASSWORD}\r\n")
    eventually(lambda: switch.said("watcher", "following /interfaces"))

    stop([switch.target])
    for kind in "pem", "key":
        shutil.copy(folder / f"factory.{kind}", folder / f"switch.{kind}")
    switch.start_target("--client-ca", "ca.pem")
    identity = "--gnmi-cert", "agent.pem", "--gnmi-key", "agent.key"
    attempt("invalid peer certificate", *identity)
    shutil.copy(folder / "factory.pem", folder / "ca.pem")
    attempt("following /interfaces", *identity)
    assert not any("horse" in line for _, _, line in switch.log)


@pytest.fixture(scope="module")
def check(tmp_path_factory):
    folder = tmp_path_factory.mktemp("files")
    make_credentials(folder)

    def run(ports, *options):
        (folder / "switches").write_text("\ufeffaddress,name\r\n127.0.0.1:9339,leaf1\r\n")
        (folder / "ports").write_bytes(ports if isinstance(ports, bytes) else ports.encode())
        words = "agent --gnmi-check --gnmi-ca ca.pem --gnmi-switches switches --gnmi-ports ports"
        command = [GRAYWIRE, *words.split(), *options]
        done = subprocess.run(command, cwd=folder, capture_output=True, text=True)
        return done.returncode, done.stdout + done.stderr

    return run


@pytest.mark.parametrize(
    "ports",
    [
        "# rack 7\n\nleaf1 \t Ethernet1/1  node1 eth0 # the top one",
        '\ufeff"Switch";"Port";"Host";"Interface"\r\n"LEAF1";"Ethernet1/1";"node1";"eth0";\r\n;;;\r\n',
        "switch,port,host,interface\rleaf1,\xa0Ethernet1/1,node1,eth0\r",
    ],
)
def test_a_port_map_is_read_however_it_was_saved(check, ports):
    assert check(ports) == (0, "leaf1 at 127.0.0.1:9339\n    Ethernet1/1 leads to node1 eth0\n")


@pytest.mark.parametrize(
    ("ports", "options", "cause"),
    [
        ("leaf1 e1 node1 eth0".encode("utf-16"), [], "save it as UTF-8"),
        ("\nleaf1,e1,,eth0", [], "line 2: expected SWITCH PORT HOST INTERFACE"),
        ("leaf2 e1 node1 eth0", [], "leaf2, is none of the switches: leaf1"),
        ("leaf1 e1 node1 eth0\nleaf1 e1 node2 eth0", [], "line 2: leaf1 e1 is given twice"),
        ("leaf1 e1 node1 eth0\nleaf1 e2 node1 eth0", [], "line 2: node1 eth0 is given twice"),
        ("switch,host,port,interface", [], "in this order: switch, port, host, interface"),
        ("", [], "it lists nothing"),
        ("leaf1 e1 a b", ["--gnmi", "localhost"], "is not HOST:PORT"),
        ("leaf1 e1 a b", ["--gnmi", "me:horse@localhost:1"], "an address takes no login"),
        ("leaf1 e1 a b", ["--gnmi-login-file", "me:horse"], "no such login file"),
        ("leaf1 e1 a horse", ["--gnmi-login-file", "ports"], "USER:PASSWORD"),
    ],
)
def test_bad_settings_are_refused_with_their_cause(check, ports, options, cause):
    status, text = check(ports, *options)
    assert status == 2 and cause in text and "horse" not in text, text
