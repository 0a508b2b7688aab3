"""Someone without the key, who sees every datagram of the trial's own network, and can send in any sender's name."""
import contextlib, secrets, socket, subprocess, sys
from time import monotonic as now, sleep

from edges.worlds import Routed
from trials import LARGE, MIXED, hold, trial
from world import Fabric

JOB = dict(edges=True, shapes=MIXED, watch=0.005, deadline=2.0, pause=0.02)
IP, BODY = 0x0800, 42  # The body follows the headers of Ethernet, IP and UDP.


class Stranger:
    """`devices` gives, for each device on which it listens, the one by which it sends what it heard there."""

    def __init__(self, w, devices):
        self.w, self.devices, self.heard = w, devices, []
        self.listen(0.3)

    def listen(self, seconds):
        """What it keeps early is of old epochs and dead processes by the time of a later replay."""
        with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3)) as tap:
            tap.settimeout(5)
            until, room = now() + seconds, len(self.heard) + 3000
            while now() < until and len(self.heard) < room:
                frame, (device, protocol, kind, *_) = tap.recvfrom(1 << 17)
                if device in self.devices and protocol == IP and kind != socket.PACKET_OUTGOING and frame[23] == socket.IPPROTO_UDP and len(frame) > BODY + 1:
                    self.heard.append((self.devices[device], frame))

    def forge(self, frame, how):
        dice, body = self.w.dice, frame[BODY:]
        if how == "junk":
            cut = dice.randrange(len(body))
            body = dice.choice([body[:cut], body[:cut] + bytes([body[cut] ^ 1 << dice.randrange(8)]) + body[cut + 1:], dice.randbytes(cut), body[:cut] + dice.randbytes(9)])
        ip = frame[14:16] + (len(body) + 28).to_bytes(2, "big") + frame[18:24] + bytes(2) + frame[26:34]
        checksum = -int.from_bytes(ip, "big") % 0xFFFF
        return frame[:14] + ip[:10] + checksum.to_bytes(2, "big") + ip[12:] + frame[34:38] + (len(body) + 8).to_bytes(2, "big") + bytes(2) + body  # A UDP checksum of 0 means none.

    def flood(self, how, seconds):
        """`how` is "replay", for exact copies, or "junk", for damaged ones and noise."""
        self.listen(0.1)
        sent, until = 0, now() + seconds
        with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0) as cable, socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW) as local, self.w.fault(how, lambda: None, lambda: None):
            while now() < until:
                device, frame = self.w.dice.choice(self.heard)
                frame = self.forge(frame, how)
                with contextlib.suppress(OSError):  # Longer than the link takes.
                    local.sendto(frame[14:], (socket.inet_ntoa(frame[30:34]), 0)) if device == "lo" else cable.sendto(frame, (device, IP))
                    sent += 1
                sleep(0.0002)
        self.w.note("flood", sent=sent)
        self.w.whole()


@trial(3)
def strangers_fabric(*where):
    """To every switch and NIC, in the name of its neighbour."""
    w = Fabric(*where, 3, 2, dict(servers_per_leaf=2), **JOB)
    w.start()
    stranger = Stranger(w, {"lo": "lo"})
    for how in ("replay", "junk"):
        stranger.flood(how, 4)
    return w


@trial(3)
def strangers_direct(*where):
    """Before and after a rank is replaced. A process with the wrong key also tries to take a rank's place."""
    w = Routed(*where, 3, 2, 2, store="own", **JOB)
    w.start()
    stranger = Stranger(w, {f"down{host}x{n}": f"up{host}x{n}" for host in range(3) for n in range(2)})
    for _ in range(2):
        for how in ("replay", "junk"):
            stranger.flood(how, 1.5)
        place, _, env = w.commands[f"rank {w.dice.randrange(w.size)}"]
        intruder = w.spawn(["ip", "netns", "exec", place, sys.executable, "-c", "import graywire; graywire.init()"], **env, GRAYWIRE_KEY=secrets.token_hex(16))
        with contextlib.suppress(subprocess.TimeoutExpired):
            intruder.wait(1.5)
        w.note("intruder", joined=intruder.poll() == 0)
        intruder.kill()
        w.whole()
        hold(lambda: w.kill([w.dice.randrange(w.size)]), 0.2)
        w.whole()
        sleep(0.5)
    return w


@trial(3)
def strangers_trains(*where):
    """Large calls on fast links, whose payload goes as bare cargo."""
    w = Routed(*where, 3, 1, 2, "10000mbit", store="own", **dict(JOB, shapes=LARGE[:3], pause=0, deadline=5))
    w.start()
    stranger = Stranger(w, {f"down{host}x{n}": f"up{host}x{n}" for host in range(3) for n in range(2)})
    for how in ("replay", "junk") * 4:
        stranger.flood(how, 1)
    return w
