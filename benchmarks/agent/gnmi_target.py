#!/usr/bin/env python3
"""A gNMI target that serves the kernel's counters for the ports of this namespace's bridge.

It is built on grpcio and on the code that pygnmi generated from the published `gnmi.proto`, and
shares nothing with the agent. Run it in a folder that has `switch.pem`, `switch.key`, `login` and
`lldp.json`. It prints its port once it listens.

A veth has no FCS. The wire diverts each frame that it corrupts on the way to port P to the device
`bad-P`, whose count is served as P's `in-fcs-errors`. `out-discards` are the drops of P's queue. A
port whose name ends in 1 counts those as sent too, as RFC 2863 has it. Other ports, like most
ASICs, do not.
"""

import argparse
import json
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
from pygnmi.create_gnmi_path import gnmi_path_generator as path_of
from pygnmi.spec.v080 import gnmi_pb2 as pb
from pygnmi.spec.v080 import gnmi_pb2_grpc

Counters = dict[str, dict[str, int]]


def read_kernel() -> tuple[int, Counters]:
    """The time just before the frames' counts were read, and each port's counters."""
    queues = json.loads(subprocess.check_output(["tc", "-s", "-j", "qdisc"]))
    drops = {it["dev"]: it["drops"] for it in queues}
    stamp_ns = time.time_ns()
    rows = (line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    devices = {name.strip(): [int(it) for it in cells.split()] for name, cells in rows}
    ports = {}
    for name, cells in devices.items():
        if bad := devices.get(f"bad-{name}"):
            ports[name] = {
                "in-unicast-pkts": cells[1],
                "in-errors": cells[2] + bad[1],
                "in-fcs-errors": bad[1],
                "in-discards": cells[3],
                "out-unicast-pkts": cells[9] + drops[name] * name.endswith("1"),
                "out-errors": cells[10],
                "out-discards": cells[11] + drops[name],
            }
    return stamp_ns, ports


def notification(stamp_ns: int, prefix: str, values: dict[str, pb.TypedValue]) -> pb.Notification:
    updates = [pb.Update(path=path_of(name), val=value) for name, value in values.items()]
    return pb.Notification(timestamp=stamp_ns, prefix=path_of(prefix), update=updates)


class Target(gnmi_pb2_grpc.gNMIServicer):
    def __init__(self, clears: bool) -> None:
        self.cleared = read_kernel()[1] if clears else {}
        self.login = Path("login").read_text("utf-8-sig").strip()

    def counters(self) -> Iterator[pb.Notification]:
        """As scalars, in one notification for each port."""
        stamp_ns, ports = read_kernel()
        for port, counts in ports.items():
            zero = self.cleared.get(port, {})
            values = {
                name: pb.TypedValue(uint_val=count - zero.get(name, 0))
                for name, count in counts.items()
            }
            yield notification(
                stamp_ns, f"interfaces/interface[name={port}]/state/counters", values
            )

    def lldp(self) -> Iterator[pb.Notification]:
        """As one tree of JSON."""
        tree = pb.TypedValue(json_val=Path("lldp.json").read_bytes())
        yield notification(time.time_ns(), "", {"lldp": tree})

    def Capabilities(self, _: object, context: grpc.ServicerContext) -> pb.CapabilityResponse:
        self.check_login(context)
        return pb.CapabilityResponse(supported_encodings=[pb.JSON], gNMI_version="0.8.0")

    def Subscribe(
        self, requests: Iterator[pb.SubscribeRequest], context: grpc.ServicerContext
    ) -> Iterator[pb.SubscribeResponse]:
        self.check_login(context)
        wish = next(requests).subscribe
        [subscription] = wish.subscription
        path = "/".join(it.name for it in [*wish.prefix.elem, *subscription.path.elem])
        sample = {"interfaces/interface/state/counters": self.counters, "lldp": self.lldp}.get(path)
        if not sample:
            context.abort(grpc.StatusCode.NOT_FOUND, "no such path")
        if wish.mode != wish.ONCE and (wish.mode, subscription.mode) != (wish.STREAM, pb.SAMPLE):
            context.abort(grpc.StatusCode.UNIMPLEMENTED, "only samples are served")
        began, interval_s = time.monotonic(), subscription.sample_interval / 1e9 or 1
        yield from (pb.SubscribeResponse(update=it) for it in sample())
        yield pb.SubscribeResponse(sync_response=True)
        while wish.mode == wish.STREAM and context.is_active():
            time.sleep(interval_s - (time.monotonic() - began) % interval_s)
            yield from (pb.SubscribeResponse(update=it) for it in sample())

    def check_login(self, context: grpc.ServicerContext) -> None:
        headers = dict(context.invocation_metadata())
        given = f"{headers.get('username')}:{headers.get('password')}"
        if given != self.login:
            # A careless switch might quote it, and the agent must still keep it out of its log.
            context.abort(grpc.StatusCode.UNAUTHENTICATED, f"{given} is refused")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address", help="HOST:PORT")
    parser.add_argument("--client-ca", type=Path, help="demand a certificate that this has signed")
    parser.add_argument("--clear", action="store_true", help="count from 0, as after a reboot")
    args = parser.parse_args()
    server, target = grpc.server(ThreadPoolExecutor(32)), Target(args.clear)
    gnmi_pb2_grpc.add_gNMIServicer_to_server(target, server)
    identity = Path("switch.key").read_bytes(), Path("switch.pem").read_bytes()
    clients = args.client_ca and args.client_ca.read_bytes()
    credentials = grpc.ssl_server_credentials([identity], clients, bool(clients))
    port = server.add_secure_port(args.address, credentials)
    server.start()
    print(port, flush=True)
    server.wait_for_termination()


if __name__ == "__main__":
    main()
