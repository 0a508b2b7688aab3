"""State is sealed even if the only code that reaches it is held by PyTorch, and not by the step."""

import importlib
import subprocess
import sys
import sysconfig
from pathlib import Path

import pytest
import torch
from training import Drill, assert_refused, assert_same_bits

from graywire.torch import Run

#: Each case is an installed package, whose operator or patch a step first uses at step 9.
HEAD = """
import builtins, contextlib, functools, torch
from torch import library
from unittest import mock
NAME, SCHEMA = __name__ + "::gain", "(Tensor x) -> Tensor"
class Meter:
    def __init__(self): self.calls = 0
    def __call__(self, x, *_):
        self.calls += 1
        return x * self.calls
meter, table = Meter(), {"gain": {"calls": 0}}
undo = contextlib.ExitStack()
def patch(owner, name, it): undo.enter_context(mock.patch.object(owner, name, it))
def count(table, x):
    table["gain"]["calls"] += 1
    return x * table["gain"]["calls"]
def custom(kernel): return library.custom_op(NAME, kernel, mutates_args=(), schema=SCHEMA)
def impl(kernel, key="CompositeImplicitAutograd"):
    library.define(NAME, SCHEMA)
    library.impl(NAME, key, kernel)
def pure():
    it = custom(lambda x: x * 2)
    it.register_fake(lambda x: torch.empty_like(x))
    it.register_autograd(lambda _, g: g * 2)
    return it
"""
CHANGED = "calls` has changed"
REFUSED = {
    "an_object": ("pure().register_kernel('cpu', lambda x: meter(x))", CHANGED),
    "a_nested_table": ("impl(lambda x: count(table, x))", CHANGED),
    "a_callable": ("impl(Meter())", CHANGED),
    "a_method": ("impl(Meter().__call__)", CHANGED),
    "a_partial": ("impl(functools.partial(count, {'gain': {'calls': 0}}))", CHANGED),
    "a_layer": ("impl(torch.nn.BatchNorm1d(1, affine=False))", "tracked` has changed"),
    "a_backward_pass": ("pure().register_autograd(lambda _, g: meter(g))", CHANGED),
    "a_late_backward_pass": (
        "impl(torch.clone, 'cpu'); library.register_autograd(NAME, lambda _, g: meter(g))",
        CHANGED,
    ),
    "a_library": (
        "it = library.Library(__name__, 'DEF'); it.define('gain' + SCHEMA); it.impl('gain', meter)",
        CHANGED,
    ),
    "a_patched_function": ("pure(); patch(torch.nn.functional, 'softsign', meter)", CHANGED),
    "a_patched_class": (
        "pure(); patch(torch.nn.Softsign, 'forward', lambda _, x: meter(x))",
        CHANGED,
    ),
    "a_patched_builtin": ("pure(); patch(builtins, 'ascii', meter)", CHANGED),
    "a_hook_on_saved_tensors": (
        "pure(); undo.enter_context(torch.autograd.graph.saved_tensors_hooks(meter, torch.clone))",
        CHANGED,
    ),
    "a_mode": (
        "class Mode(torch.overrides.TorchFunctionMode):\n"
        " def __torch_function__(_, f, t, a=(), k={}):\n"
        "  return meter(*a) if f is torch.nn.functional.softsign else f(*a, **k)\n"
        "pure(); undo.enter_context(Mode())",
        CHANGED,
    ),
    "native": ("torch.ops.load_library(__file__[:-9] + 'counting.so')", "`native::gain` is an op"),
    "a_native_function": (
        "from counting import tick; impl(lambda x: x * tick())",
        "`counting` has a native function",
    ),
}
#: These run after the others, whose operators are still registered.
KEPT = {
    "z3201_an_annotation_and_a_pickler_that_no_step_uses": (
        "import copyreg, threading, typing\n"
        "class Shape: memo = threading.local()\n"
        "pure(); typing.Optional[Shape]; copyreg.pickle(Shape, meter)\n"
        # RPC copies the table when PyTorch is imported, which is after a plugin of pytest's.
        "torch.distributed.rpc.internal._internal_rpc_pickler._dispatch_table[Shape] = meter\n"
        "undo.callback(copyreg.dispatch_table.pop, Shape)",
        [],
    ),
    "no_state": ("pure()", []),
    "a_constant_table": ("impl(lambda x: x + table['gain']['calls'])", []),
    "an_ignored_package": ("impl(lambda x: x + 0 * meter(x))", ["an_ignored_package"]),
    "stateless": ("", ["stateless"]),
}
NATIVE = """
#include <Python.h>
#include <ATen/core/Tensor.h>
#include <torch/library.h>
static int calls;
TORCH_LIBRARY(native, m) { m.def("gain", [](at::Tensor x) { return x.mul(++calls); }); }
TORCH_LIBRARY(stateless, m) { m.def("gain", [](at::Tensor x) { return x.mul(2); }); }
static PyObject *tick(PyObject *, PyObject *) { return PyLong_FromLong(++calls); }
static PyMethodDef methods[] = {{"tick", tick, METH_NOARGS}, {}};
static PyModuleDef counting = {PyModuleDef_HEAD_INIT, "counting", nullptr, -1, methods};
PyMODINIT_FUNC PyInit_counting() { return PyModule_Create(&counting); }
"""


def script_of(name, ignore):
    def script(trip):
        for other in sys.modules.keys() & REFUSED.keys():
            sys.modules[other].undo.close()
        importlib.import_module(name)

        def build():
            def step(n):
                x = getattr(torch.ops, name).gain(weight) if n >= 9 else weight
                (torch.nn.Softsign()(x) if n >= 9 else x).sum().backward()
                ascii(n), trip("end", n)

            weight = torch.ones(2, 1, requires_grad=True)
            return Run(step, {"weight": weight}, ignore=ignore)

        return build

    return script


@pytest.fixture(scope="module")
def ends(tmp_path_factory):
    folder, root = tmp_path_factory.mktemp("callbacks"), Path(torch.__file__).parent
    (packages := folder / "site-packages").mkdir()
    (source := folder / "counting.cpp").write_text(NATIVE)
    command = ["c++", "-std=c++20", "-shared", "-fPIC", source, f"-o{packages}/counting.so"]
    command += [f"-I{root}/include", f"-I{sysconfig.get_path('include')}", f"-L{root}/lib"]
    subprocess.run([*command, "-lc10", "-ltorch_cpu"], check=True)
    for name, (source, _) in (REFUSED | KEPT).items():
        (packages / f"{name}.py").write_text(HEAD + source)
    scripts = {name: (script_of(name, []), []) for name in REFUSED}
    for name, (_, ignore) in KEPT.items():
        scripts[name] = script_of(name, ["counting", *ignore]), [(1, "end", 10, "fail")]
    with pytest.MonkeyPatch.context() as patch:
        patch.syspath_prepend(packages)
        return Drill(folder, scripts, size=2).run()


@pytest.mark.parametrize("name", REFUSED)
def test_with_no_fault_it_is_refused(ends, name):
    assert_refused(ends[name], REFUSED[name][1])


@pytest.mark.parametrize("name", KEPT)
def test_through_a_fault_it_keeps_its_bits(ends, name):
    assert_same_bits(ends[name])
