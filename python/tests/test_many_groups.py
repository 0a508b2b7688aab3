"""What a new group costs does not depend on the groups that came before it."""

import sys
import time

import torch.distributed as dist
from test_errors import total

import graywire.torch


def test_a_new_group_joins_no_whole_group_again_though_it_waits_for_a_member(job):
    job.size = 2

    def main():
        graywire.torch.init_process_group()
        unused, joins = [dist.new_group() for _ in range(20)], []

        def count(_frame, event, function):
            if event == "c_call" and function.__qualname__ == "Communicator.join":
                joins.append(function)

        time.sleep(0.3 * dist.get_rank())
        sys.setprofile(count)
        group = dist.new_group()
        sys.setprofile(None)
        return len(joins), total(1, group), total(1, unused[0])

    assert job.run(main) == [(1, 2, 2)] * 2
