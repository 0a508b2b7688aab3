"""Namespaces with rate-limited NICs, and a bridge for each rail. It needs root, ip, tc and nft."""

import os
import re
import subprocess


def shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


class Hosts:
    """Host h's nicR is 10.(R+1).0.(h+1). Its interface `manage`, 10.0.0.(h+1), is never harmed."""

    def __init__(self, count: int, rails: int, mbits: int, mtu: int, site: int = 0) -> None:
        """Another process can reach the same namespaces if it gives this one's id as the ``site``."""
        self.nics = [f"nic{rail}" for rail in range(rails)]
        self.switch, *self.names = (
            f"gw-nccl-{site or os.getpid()}-{it}" for it in ["s", *range(count)]
        )
        self._mbits, self._mtu = mbits, mtu

    def __enter__(self) -> "Hosts":
        lines = [
            f"ip netns add {it}; ip -n {it} link set lo up" for it in [self.switch, *self.names]
        ]
        limit = f"root tbf rate {self._mbits}mbit burst 128k latency 10ms"
        for subnet, nic in enumerate(["manage", *self.nics]):
            lines.append(f"ip -n {self.switch} link add name {nic}-rail up type bridge")
            for index, host in enumerate(self.names):
                port, mtu = f"h{index}-{nic}", f"mtu {self._mtu}"
                lines += [
                    f"ip -n {self.switch} link add name {port} {mtu} type veth"
                    f" peer name {nic} {mtu} netns {host}",
                    f"ip -n {self.switch} link set dev {port} master {nic}-rail up",
                    f"ip -n {host} address add 10.{subnet}.0.{index + 1}/24 dev {nic}",
                    # Unless the sender cuts its bursts into frames, they would be dropped only whole.
                    f"ip -n {host} link set dev {nic} gso_max_segs 1 up",
                    f"tc -n {host} qdisc add dev {nic} {limit}" if subnet and self._mbits else "",
                ]
        try:
            shell("\n".join(lines))
        except subprocess.CalledProcessError:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        for name in [self.switch, *self.names]:
            subprocess.run(["ip", "netns", "delete", name], check=False)

    def within(self, host: int) -> list[str]:
        """What to put before a command."""
        return ["ip", "netns", "exec", self.names[host]]

    def lose(self, percent: float, nics: str = "nic1") -> None:
        """The switch silently drops this much of what goes to and from these NICs of host 1."""
        chance = f"numgen random mod 100000 < {round(percent * 1000)}" if percent < 100 else ""
        rules = "".join(
            f'{way} "h1-{nics}" {chance} counter drop; '
            for way in ("iifname", "oifname")
            if percent
        )
        table = f"table bridge faults {{ chain wire {{ type filter hook forward priority 0; {rules}}}; }}"
        shell(f"echo 'flush ruleset; {table}' | ip netns exec {self.switch} nft -f -")

    def sent(self, host: int) -> list[int]:
        """How many bytes each of a host's NICs has sent."""
        table = subprocess.check_output([*self.within(host), "cat", "/proc/net/dev"], text=True)
        rows = {row[0]: row for row in map(str.split, table.splitlines())}
        return [int(rows[f"{nic}:"][9]) for nic in self.nics]

    def dropped(self) -> int:
        """How many frames the present fault has taken."""
        command = ["ip", "netns", "exec", self.switch, "nft", "list", "ruleset"]
        return sum(
            map(int, re.findall(r"packets (\d+)", subprocess.check_output(command, text=True)))
        )
