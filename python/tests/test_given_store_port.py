"""Ranks that meet at PyTorch's store have Graywire's at the port that they were given."""

from test_starts import assert_right, network, pytestmark, start

__all__ = ["network", "pytestmark", "start"]

TWO_JOBS = """
import datetime, socket, torch, torch.distributed as dist
for it in range(2):
    place = f"tcp://node0:{29500 + 2 * it}"
    rank, patience = int(socket.gethostname()[-1]), datetime.timedelta(seconds=60)
    dist.init_process_group("graywire", place, patience, 2, rank)
    socket.create_connection(("node0", 29600)).close()
    dist.all_reduce(tensor := torch.tensor(rank + 1))
    dist.destroy_process_group()
print(int(tensor))
"""


def test_ur3_each_default_groups_store_is_at_graywire_store_port(start):
    assert_right(*(start(TWO_JOBS, it, GRAYWIRE_STORE_PORT="29600") for it in range(2)))
