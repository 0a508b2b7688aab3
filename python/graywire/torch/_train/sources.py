"""Reads a script's source, to tell the values that a process draws from those that it is given."""

import ast
import builtins
import contextlib
import functools
import linecache
import traceback
import types
from collections import ChainMap
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

from graywire.torch._train.callbacks import is_foreign, variables_of
from graywire.torch._train.trust import is_trusted

_FUNCTIONS = ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda
#: Each call of these gives another result, whatever has been seeded.
_CLOCKS = {"time", "monotonic", "perf_counter", "process_time"}
_FRESH = {*_CLOCKS, *(f"{it}_ns" for it in _CLOCKS), "now", "utcnow", "urandom", "uuid1", "uuid4"}
_FRESH |= {"SystemRandom", "randbits", "randbelow", "token_bytes", "token_hex", "token_urlsafe"}
#: So do these, if they are given no seed.
_UNSEEDED = {"default_rng", "Random", "RandomState", "SeedSequence", "seed"}
#: These differ from one process to the next.
_OWN = {"getpid", "getppid", "gethostname", "uname", "strftime", "mkdtemp", "TemporaryDirectory"}
_DRAWS = {"randint", "randrange", "getrandbits", "random"}
#: Among the names that have been seen, this says that no record is told from its fields.
_WHOLE = "."
_ORDERLESS = {"len", "sorted", "min", "max", "sum", "bool", "set", "frozenset", "print"}


class Body:
    """A function's source or a module's, and what its free names stand for.

    It is empty if there is no source.
    """

    def __init__(self, code: types.CodeType, *scopes: Mapping[str, Any]) -> None:
        self.code = code
        self.scope: Mapping[str, Any] = ChainMap(*scopes, vars(builtins))  # type: ignore[arg-type]

    @classmethod
    def of(cls, function: types.FunctionType) -> "Body":
        return cls(function.__code__, dict(variables_of(function)), function.__globals__)

    @functools.cached_property
    def root(self) -> list[Any]:
        line = 0 if self.code.co_name == "<module>" else self.code.co_firstlineno
        return _definitions(self.code.co_filename).get((self.code.co_name, line), [])

    @functools.cached_property
    def parents(self) -> dict[ast.AST, ast.AST]:
        """Of every node, those of inner functions too."""
        nodes = (it for root in self.root for it in ast.walk(root))
        return {child: it for it in nodes for child in ast.iter_child_nodes(it)}

    @functools.cached_property
    def classes(self) -> list[type]:
        return _classes(self.scope.values())

    def own_nodes(self) -> Iterator[ast.AST]:
        nodes = [it for root in self.root for it in ast.iter_child_nodes(root)]
        for it in nodes:
            yield it
            nodes += () if isinstance(it, _FUNCTIONS) else ast.iter_child_nodes(it)


class Origins:
    """Where values come from, in the code that has led to a call and the functions that it calls."""

    def __init__(self, caller: types.FrameType) -> None:
        frames = (it for it, _ in traceback.walk_stack(caller))
        scripts = (it for it in frames if not is_trusted(it.f_globals.get("__name__")))
        bodies = {it.f_code: Body(it.f_code, it.f_locals, it.f_globals) for it in scripts}
        self.code = own = caller.f_code
        queue = [it for code, it in bodies.items() if is_beside(code, own)]
        self._calls: list[ast.Call] = []
        #: By name, what is assigned to a variable or given for a parameter, and only the latter.
        self._values: dict[str, list[ast.AST]] = {}
        self._arguments: dict[str, list[ast.AST]] = {}
        #: By name, what a table or a record is made with.
        self._fields: dict[str, list[ast.AST]] = {}
        #: What the names in the code stand for, where that is a whole number.
        self._numbers: dict[ast.AST, int] = {}
        for body in queue:
            for node in body.own_nodes():
                if type(number := lookup(node, body.scope)) is int:
                    self._numbers[node] = number
                for target, value in bindings(node):
                    self._values.setdefault(word(target), []).append(value)
                for name, value in _named(node):
                    kept = self._values if _is_a_seed(name) else self._fields
                    kept.setdefault(name, []).append(value)
                if isinstance(node, ast.Return) and node.value:
                    self._values.setdefault(body.code.co_name, []).append(node.value)
                if not isinstance(node, ast.Call):
                    continue
                self._calls.append(node)
                for it, skipped in _callees(node, body):
                    named = ((x.arg or "", x.value) for x in node.keywords)
                    for name, argument in (
                        *zip(it.__code__.co_varnames[skipped:], node.args, strict=False),
                        *named,
                    ):
                        self._values.setdefault(name, []).append(argument)
                        self._arguments.setdefault(name, []).append(argument)
                    if it.__code__ not in bodies and is_beside(it.__code__, own):
                        queue.append(bodies.setdefault(it.__code__, Body.of(it)))
        # A generator that has been given a chosen seed draws nothing of the process's own.
        seeds = [it for it in self._calls if word(it.func) == "seed"]
        chosen = (it for it in seeds if not self._has(it, _OWN | _DRAWS, set()))
        parts = (part for it in chosen for part in ast.walk(it))
        is_chosen = any(it in self._numbers or isinstance(it, ast.Constant) for it in parts)
        self._sources = _OWN if is_chosen else _OWN | _DRAWS

    def is_seed_drawn(self) -> bool:
        """Whether something drawn is given to a function that seeds, or is given as a seed."""
        given = (
            argument
            for it in self._calls
            for argument in (*it.args, *it.keywords)
            if _is_a_seed(f"{word(it.func)} {word(argument)} {getattr(argument, 'arg', '')}")
        )
        return any(self._has(it, self._sources, set()) for it in given)

    def seeds(self) -> dict[str, int]:
        """The variables from which the script has computed the seeds that it has chosen."""
        if self.is_seed_drawn():
            return {}
        calls = (it for it in self._calls if word(it.func) in ("seed", "manual_seed"))
        chosen = (it for it in calls if not self._has(it, self._sources, set()))
        queue: list[ast.AST] = [argument for it in chosen for argument in it.args]
        found, seen = {}, {""}
        for it in (node for root in queue for node in ast.walk(root)):
            if it in self._numbers:
                found[word(it)] = self._numbers[it]
            elif isinstance(it, ast.Name) and it.id not in seen:
                seen.add(it.id)
                queue += self._arguments.get(it.id, ())
        return {name: it for name, it in found.items() if not self.is_a_place(name)}

    def is_drawn(self, path: str) -> bool:
        first, *others = path.split(".")
        node: Any = functools.reduce(ast.Attribute, others, ast.Name(first))  # type: ignore[arg-type]
        return self._has(node, self._sources, set())

    def is_a_place(self, name: str) -> bool:
        """Whether it follows from where the rank runs, as its GPU does."""
        return self._has(ast.Name(name), {"LOCAL_RANK", "local_rank"}, set(), are_calls=False)

    def _has(
        self, root: ast.AST, sources: set[str], seen: set[str], are_calls: bool = True
    ) -> bool:
        for it in (parts := [root]):
            # The record that holds a chosen value may hold a drawn name too.
            is_field = isinstance(it, ast.Attribute | ast.Subscript) and _WHOLE not in seen
            given = self._fields.get(word(it), ()) if is_field else ()
            is_chosen = given and not any(self._has(x, sources, {_WHOLE}, are_calls) for x in given)
            is_seed = _is_a_seed(word(it)) and word(it) in self._values
            if not (is_chosen or is_seed) or isinstance(it, ast.Call):
                parts += ast.iter_child_nodes(it)
            if isinstance(it, ast.Call) and are_calls:
                name, owner = word(it.func), word(getattr(it.func, "value", it.func))
                is_fresh = name in _FRESH or (name in _UNSEEDED and not (it.args or it.keywords))
                # A generator of the script's own is drawn only if its seed is.
                if is_fresh or (name in sources and (name not in _DRAWS or owner in _DRAWS)):
                    return True
            elif (name := word(it)) and name not in seen:
                seen.add(name)
                if (name in sources and not are_calls) or any(
                    self._has(x, sources, seen, are_calls) for x in self._values.get(name, ())
                ):
                    return True
        return False


def iterates(bodies: Iterable[Body], name: str) -> bool:
    """Whether the order of the set that has this name may show in those functions."""
    stepping = (it for it in bodies if not it.code.co_name.endswith("state_dict"))
    uses = (it for body in stepping for it in body.parents.items() if word(it[0]) == name)
    return any(
        isinstance(it, ast.For | ast.comprehension | ast.Starred)
        or word(it) == "pop"
        or (isinstance(it, ast.Call) and word(it.func) not in _ORDERLESS)
        for use, it in uses
        if not isinstance(getattr(use, "ctx", None), ast.Store)
    )


def _is_a_seed(name: str) -> bool:
    return "seed" in name.lower()


def _named(node: ast.AST) -> Iterator[tuple[str, ast.AST]]:
    """A table's entries, a call's keywords, and the defaults of options that are seeds."""
    named: list[tuple[Any, ast.AST]] = []
    match node:
        case ast.Dict():
            named += zip((getattr(it, "value", "") for it in node.keys), node.values, strict=True)
        case ast.Call():
            named += ((it.arg, it.value) for it in node.keywords)
            values = *node.args, *(it.value for it in node.keywords if it.arg == "default")
            for it in node.args if word(node.func) not in ("print", "info") else ():
                flag = it.value if isinstance(it, ast.Constant) else ""
                if (name := str(flag).lstrip("-").replace("-", "_")).isidentifier():
                    named += [(name, value) for value in values if _is_a_seed(name)]
    return (it for it in named if isinstance(it[0], str))


def _classes(objects: Iterable[Any]) -> list[type]:
    """Those of the script's that these are or are of, and their bases."""
    kinds = (it if issubclass(type(it), type) else type(it) for it in objects)
    return [*{id(it): it for kind in kinds for it in kind.__mro__ if is_foreign(it)}.values()]


def _callees(call: ast.Call, body: Body) -> Iterator[tuple[types.FunctionType, int]]:
    """The script's functions that a call may run, and how many parameters each has bound."""
    it, names, kinds = lookup(call.func, body.scope), [word(call.func)], list[type]()
    if type(it) is types.FunctionType:
        yield from [(it, 0)] if is_foreign(it) else ()
    elif issubclass(type(it), type):
        names, kinds = ["__init__", "__post_init__"], _classes([it])
    elif isinstance(call.func, ast.Attribute):
        # An object that has gone, or that a finished call had, may be of any class that is in sight.
        owner = lookup(call.func.value, body.scope)
        kinds = body.classes if owner is None else _classes([owner])
    for base in kinds:
        for method in map(vars(base).get, names):
            it = method.__func__ if isinstance(method, staticmethod | classmethod) else method
            if type(it) is types.FunctionType:
                yield it, not isinstance(method, staticmethod)


def is_beside(code: types.CodeType, scripts: types.CodeType) -> bool:
    """Whether code is the script's own, and not that of another installed package."""
    own, its = (it.co_filename.partition("-packages/")[2].split("/")[0] for it in (scripts, code))
    return its in ("", own)


def word(node: ast.AST) -> str:
    """The last name in `rate`, `options.rate` or `options["rate"]`."""
    match node:
        case ast.Name(id=name) | ast.Attribute(attr=name):
            return name
        case ast.Subscript(slice=ast.Constant(value=str(name))):
            return name
        case ast.Call(
            func=ast.Attribute(attr="get" | "getenv"), args=[ast.Constant(str(name)), *_]
        ):
            return name
        case ast.Call(func=ast.Name(id="getattr"), args=[_, ast.Constant(str(name)), *_]):
            return name
    return ""


def lookup(node: ast.AST, scope: Mapping[str, Any]) -> Any:
    """What a dotted name stands for, if that shows without running any code."""
    if isinstance(node, ast.Attribute):
        with contextlib.suppress(AttributeError):
            return object.__getattribute__(lookup(node.value, scope), "__dict__").get(node.attr)
    if isinstance(node, ast.Subscript) and type(table := lookup(node.value, scope)) is dict:
        return table.get(word(node))
    return scope.get(node.id) if isinstance(node, ast.Name) else None


def bindings(node: ast.AST) -> list[tuple[ast.AST, ast.AST]]:
    """The targets that a node assigns to, each with the expression that it is taken from."""
    match node:
        case ast.Assign(targets=targets, value=value):
            return [pair for it in targets for pair in _unpacked(it, value)]
        case ast.AugAssign() | ast.AnnAssign() | ast.NamedExpr() if node.value:
            return [(node.target, node.value)]
        case ast.For() | ast.comprehension():
            return _unpacked(node.target, ast.Starred(node.iter))
        case ast.withitem() if node.optional_vars:
            return _unpacked(node.optional_vars, node.context_expr)
    return []


def _unpacked(target: ast.AST, value: ast.AST) -> list[tuple[ast.AST, ast.AST]]:
    if not isinstance(target, ast.Tuple | ast.List):
        return [(target, value)]
    parts: list[Any] = [value] * len(target.elts)
    if isinstance(value, ast.Tuple) and len(value.elts) == len(parts):
        parts = value.elts
    return [it for pair in zip(target.elts, parts, strict=True) for it in _unpacked(*pair)]


@functools.lru_cache(1024)
def _definitions(file: str) -> dict[tuple[str, int], list[Any]]:
    """By name and first line. One line may have several lambdas."""
    try:
        module = ast.parse("".join(linecache.getlines(file)))
    except (SyntaxError, ValueError):
        return {}
    found: dict[tuple[str, int], list[Any]] = {("<module>", 0): [module]}
    for it in ast.walk(module):
        if isinstance(it, _FUNCTIONS):
            line = min(x.lineno for x in (it, *getattr(it, "decorator_list", ())))
            found.setdefault((getattr(it, "name", "<lambda>"), line), []).append(it)
    return found
