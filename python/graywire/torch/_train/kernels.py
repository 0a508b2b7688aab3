"""Brings back the very kernels that Inductor has generated, since they round by how they are tuned.

A kernel for variable sizes is tuned for the first size that it meets. Inductor's caches know it only
by its graph, so a spare lacks it, and a host may have another rank's under the same key. A kernel
that no cache has is generated anew, for the sizes that it was first tuned for.
"""

import contextlib
import functools
import hashlib
import pickle
from collections.abc import Iterator
from typing import Any

import torch

#: By a cache's name and a key, the entries that this rank has run.
Entries = dict[tuple[str, str], list[bytes]]
#: Stands for a cache's name. Each entry has the sizes of one tuning, and which others it serves.
_TUNINGS = "tunings"
_used: Entries = {}
_loaded: Entries = {}


def save() -> Entries:
    return _used


def load(saved: Entries) -> None:
    global _used, _loaded
    _used, _loaded = {key: list(it) for key, it in saved.items()}, saved


@functools.cache
def watch() -> None:
    # These take long to import, and most scripts compile nothing.
    from torch._functorch._aot_autograd.autograd_cache import AOTAutogradCache
    from torch._inductor import compile_fx
    from torch._inductor.codecache import FxGraphCache

    generate = compile_fx.fx_codegen_and_compile
    compile_fx.fx_codegen_and_compile = functools.partial(_generate, generate)
    for cache in FxGraphCache, AOTAutogradCache:
        for name, wrapper in ("find_guarded_entry", _find), ("_write_to_local_cache", _write):
            bound = functools.partial(wrapper, cache.__name__, getattr(cache, name))
            setattr(cache, name, staticmethod(bound))


def _generate(generate: Any, graph: Any, inputs: Any, *arguments: Any, **options: Any) -> Any:
    sizes: list[Any] = [it for it in inputs if isinstance(it, torch.SymInt) and it.node.has_hint()]
    if not sizes:
        return generate(graph, inputs, *arguments, **options)
    shapes, met = sizes[0].node.shape_env, [it.node.hint for it in sizes]
    layout = [(it.dtype, it.shape, it.stride()) for it in inputs if _is_strided(it)]
    key = hashlib.sha256(f"{graph.code} {sizes} {layout}".encode()).hexdigest()
    hints = shapes.backed_var_to_val if hasattr(shapes, "backed_var_to_val") else shapes.var_to_val
    for (tuned, guards), _ in _saved(_TUNINGS, key):
        if not guards or shapes.evaluate_guards_expression(guards, met):
            with contextlib.ExitStack() as undo:
                undo.callback(hints.update, dict(hints))
                hints |= {it: tuned[str(it)] for it in hints if str(it) in tuned}
                return generate(graph, inputs, *arguments, **options)
    symbols = {symbol for it in sizes for symbol in it.node.expr.free_symbols}
    tuned = {str(it): hint for it, hint in hints.items() if it in symbols}
    kernel = generate(graph, inputs, *arguments, **options)
    # What Inductor cannot describe is no reason to fail a compilation.
    with contextlib.suppress(Exception):
        guards = shapes.produce_guards_expression(sizes, guards=shapes.get_pruned_guards(sizes))
        _note(_TUNINGS, key, pickle.dumps((tuned, guards)))
    return kernel


def _is_strided(it: Any) -> bool:
    return isinstance(it, torch.Tensor) and it.layout == torch.strided


def _find(cache: str, find: Any, key: str, local: bool, remote: Any, fits: Any, sizes: Any) -> Any:
    for entry, content in _saved(cache, key):
        if not entry.guards_expr or fits(entry.guards_expr, sizes):
            return entry, content, {"cache_status_detailed": "hit"}
    if (found := find(key, local, remote, fits, sizes))[1]:
        _note(cache, key, found[1])
    return found


def _saved(cache: str, key: str) -> Iterator[tuple[Any, bytes]]:
    return ((pickle.loads(it), it) for it in _loaded.get((cache, key), ()))


def _write(cache: str, write: Any, key: str, content: bytes) -> None:
    _note(cache, key, content)
    write(key, content)


def _note(cache: str, key: str, content: bytes) -> None:
    if content not in (entries := _used.setdefault((cache, key), [])):
        entries.append(content)
