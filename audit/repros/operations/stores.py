"""etcd for the scripts of this folder, with each member on a machine of its own."""

from rig import until


class Etcd:
    def __init__(self, nodes, options=()):
        self.nodes, self.options, self.members = nodes, options, []
        self.endpoints = ",".join(f"{it.address}:2379" for it in nodes)
        self.address = f"etcd://{self.endpoints}"
        self.start()
        until(lambda: self.ctl("endpoint", "health").returncode == 0, 30, "etcd")

    def start(self):
        cluster = ",".join(f"{it.name}=http://{it.address}:2380" for it in self.nodes)
        for node in self.nodes:
            peers, clients = f"http://{node.address}:2380", f"http://{node.address}:2379"
            place = (
                "--name",
                node.name,
                "--data-dir",
                node.folder / "etcd",
                "--initial-cluster",
                cluster,
            )
            urls = (
                "--initial-advertise-peer-urls",
                peers,
                "--listen-peer-urls",
                peers,
                "--listen-client-urls",
                clients,
            )
            self.members.append(
                node.start("etcd", *place, *urls, "--advertise-client-urls", clients, *self.options)
            )

    def ctl(self, *arguments, input=""):
        return self.nodes[0].run(
            "etcdctl",
            "--endpoints",
            self.endpoints,
            *arguments,
            env={"ETCDCTL_API": 3},
            input=input,
        )
