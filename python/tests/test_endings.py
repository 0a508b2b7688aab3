"""However a rank ends its calls, their memory is its own again, and no other rank gets a wrong sum."""

import functools

import endings
import pytest
from conftest import fork
from endings import Arrays, Tensors
from test_buckets import needs_backend
from test_torch_extras import run_python


@pytest.mark.parametrize("ending", ["abandon", "timeout", "signal", "resync", "recover"])
def test_arrays_are_free_once_their_calls_have_been_ended(job, ending):
    assert endings.run(job, fork, Arrays, ending, 16, 0)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("ending", ["shrink", "close", "close_twice", "exit"])
def test_arrays_are_free_once_their_job_has_been_left(job, ending, seed):
    endings.run(job, fork, Arrays, ending, 1, seed)


@pytest.mark.parametrize("ending", ["abandon", "timeout", "signal", "resync"])
def test_tensors_are_free_once_their_calls_have_been_ended(job, ending):
    assert endings.run(job, fork, Tensors, ending, 16, 0)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("ending", ["abort", "destroy", "exit"])
def test_tensors_are_free_once_their_job_has_been_left(job, ending, seed):
    endings.run(job, fork, Tensors, ending, 1, seed)


@needs_backend
@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("ending", ["shrink", "reconfigure"])
def test_tensors_are_free_once_their_group_has_other_members(job, ending, seed, tmp_path):
    store = f"{tmp_path}/store" if ending == "reconfigure" else None
    endings.run(job, fork, functools.partial(Tensors, store), ending, 1, seed)


def test_a_first_call_may_be_an_argument_of_a_named_tuple():
    """The constructor's frame has no builtins, and the call's watch ends there."""
    done = run_python(
        "import collections, graywire.torch, torch, torch.distributed as dist\n"
        "dist.init_process_group('graywire', store=dist.HashStore(), rank=0, world_size=1)\n"
        "Pending = collections.namedtuple('Pending', 'work')\n"
        "Pending(dist.all_reduce(torch.ones(3), async_op=True)).work.wait()"
    )
    assert done.returncode == 0, done.stderr
