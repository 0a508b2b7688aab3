"""Says whether the steps' code carries a value into the state, or only to logs, files and exits.

This is taint analysis, by names and without regard to the order of statements. Nothing is refused
for what it says alone: it is asked about a value that is known to differ, or whether to rehearse.
"""

import ast
import io
import logging
import os
import sys
import types
from collections.abc import Container, Iterable, Iterator
from typing import Any

import torch
import torch.distributed as dist

from graywire.torch._train.callbacks import is_foreign, module_of
from graywire.torch._train.sources import Body, bindings, is_beside, is_fresh, lookup, word

#: A call whose name begins so changes no state, whoever's it is.
_OUTPUTS = "save", "async_save", "write", "print", "barrier", "synchronize"
#: These are of Python's own library, and do change state.
_CHANGERS = {"setattr", "delattr", "next", "exec", "random", "heapq", "bisect", "operator"}
_ORDERLESS = {"len", "sorted", "min", "max", "sum", "bool", "set", "frozenset", "print"}
_SEARCHES = {"getattr", "vars", "asdict", "astuple", "__dict__", "get", "items", "values"}
_FILES = (
    *("open", "write", "save", "async_save", "dump", "mkdir", "makedirs", "rename", "replace"),
    *("remove", "unlink", "rmtree", "symlink", "shutil", "subprocess", "system", "popen", "Popen"),
    *("socket", "send", "execute"),
)
_PASSING = torch.tensor, torch.as_tensor, dist.all_reduce, dist.reduce, dist.broadcast
_OUTSIDE = str, os.PathLike, io.IOBase, logging.Logger, logging.LoggerAdapter


class Flow:
    def __init__(
        self, step: Any, reached: Iterable[Any], names: Container[str], ignored: Container[int]
    ) -> None:
        """``reached`` is all that a step can reach. The last two are what ``ignore`` has."""
        functions = (it for it in reached if type(it) is types.FunctionType and is_foreign(it))
        self._bodies = {it: Body.of(it) for it in functions}
        self._step = self._bodies.get(step) if type(step) is types.FunctionType else None
        self.is_blind = not any(it.root for it in self._bodies.values())
        self._names, self._ignored = names, ignored
        self._seen: set[tuple[Body, ast.AST | None]] = set()

    def computes_with(self, name: str, is_text: bool, is_code: bool) -> bool:
        """A text names files and fills logs, so it counts only where it chooses something."""
        self._seen.clear()
        return any(
            self._carries(body, it)
            for body, it in self._uses(name, self._bodies.values())
            if not is_text or self._chooses(body, it)
            if is_code or getattr(body.parents[it], "func", None) is not it
        )

    def searches(self, table: str, is_text: bool) -> bool:
        """Whether the steps compute with entries of a table or a record that they do not name."""
        self._seen.clear()
        uses = (x for it in self._uses(table, self._bodies.values()) for x in self._aliases(*it))
        return any(
            self._carries(body, entry)
            for body, it in uses
            if (entry := self._any_entry(body, it)) and (not is_text or self._chooses(body, entry))
        )

    def _any_entry(self, body: Body, table: ast.AST) -> ast.AST | None:
        """The expression that takes an entry by a computed name, or takes them all."""
        match parent := body.parents[table]:
            case ast.Subscript() if parent.value is table and not word(parent):
                return parent
            case ast.Call(args=[first, *_]) if first is table and word(parent.func) in _SEARCHES:
                return None if word(parent) else parent
            case ast.Attribute(attr=name) if name in _SEARCHES:
                if getattr(call := body.parents[parent], "func", None) is not parent:
                    return parent if name == "__dict__" else None
                return None if word(call) else call
            case ast.keyword(arg=None) if isinstance(call := body.parents[parent], ast.Call):
                return None if self._callee(body, call) else parent
        return None

    def _aliases(self, body: Body, node: ast.AST, depth: int = 4) -> Iterator[tuple[Body, ast.AST]]:
        """An expression, and the uses of the variables and parameters that are given its value."""
        yield body, node
        uses: list[tuple[Body, ast.AST]] = []
        match parent := body.parents[node] if depth else None:
            case ast.Assign(targets=[ast.Name(id=name)]):
                uses += self._uses(name, [body])
            case ast.Call() if callee := self._callee(body, parent):
                pairs = zip(callee.code.co_varnames, parent.args, strict=False)
                uses += (x for name, it in pairs if it is node for x in self._uses(name, [callee]))
            case ast.keyword(arg=str(name)) if isinstance(call := body.parents[parent], ast.Call):
                uses += self._uses(name, filter(None, [self._callee(body, call)]))
        for it in uses:
            yield from self._aliases(*it, depth - 1)

    def may_use_files(self) -> bool:
        """Or other processes. A step that does may not be the same after it has run once."""
        nodes = (it for body in self._bodies.values() for it in body.parents)
        return any(word(it).startswith(_FILES) or getattr(it, "arg", "") == "file" for it in nodes)

    def _chooses(self, body: Body, node: ast.AST) -> bool:
        return any(_is_a_choice(*it) for it in self._aliases(body, node))

    def iterates(self, name: str) -> bool:
        """Whether the order of the set that has this name may show."""
        bodies = (it for it in self._bodies.values() if not it.code.co_name.endswith("state_dict"))
        users = (body.parents[it] for body, it in self._uses(name, bodies))
        return any(
            isinstance(it, ast.For | ast.comprehension | ast.Starred)
            or word(it) == "pop"
            or (isinstance(it, ast.Call) and word(it.func) not in _ORDERLESS)
            for it in users
        )

    def chance(self) -> str:
        """Where the script's own code may carry a clock or entropy into the state, if anywhere."""
        self._seen.clear()
        bodies = list(self._bodies.values())
        for body in bodies:
            for it in body.parents if is_beside(body.code, bodies[0].code) else ():
                if not isinstance(it, ast.Call) or not is_fresh(it):
                    continue
                if word(it.func) == "seed" or self._carries(body, it):
                    return f"`{ast.unparse(it)}` at {body.code.co_filename}:{it.lineno}"
        return ""

    def _uses(self, name: str, bodies: Iterable[Body]) -> Iterator[tuple[Body, ast.AST]]:
        for body in bodies:
            for it in body.parents:
                if word(it) == name and not isinstance(getattr(it, "ctx", None), ast.Store):
                    yield body, it

    def _carries(self, body: Body, node: ast.AST) -> bool:
        """Whether the state may depend on this expression's value."""
        if (body, node) in self._seen:
            return False
        self._seen.add((body, node))
        parent = body.parents[node]
        match parent:
            case ast.Assign([ast.Attribute(ast.Name("self"), name)], ast.Name(same)) if (
                name == same
            ):
                # This only passes the value on, and all uses of that name are followed.
                if body.code.co_name == "__init__":
                    return any(self._carries(*it) for it in self._uses(name, self._bodies.values()))
        if any(self._stores(body, target) for target, _ in bindings(parent)):
            return True
        match parent:
            case ast.FormattedValue():
                return False
            case ast.If() | ast.While() | ast.For():
                return self._acts(body, parent.body) or self._acts(body, parent.orelse)
            case ast.Match():
                return any(self._acts(body, it.body) for it in parent.cases)
            case ast.Return() | ast.Lambda() | ast.Yield() | ast.YieldFrom():
                return self._returns(body, parent)
            case ast.stmt():
                return False
            case ast.BoolOp() | ast.IfExp() if isinstance(body.parents[parent], ast.Expr):
                return self._acts(body, [body.parents[parent]])
            case ast.Call() if node is parent.func and isinstance(body.parents[parent], ast.Expr):
                return not self._is_outside(body, node)
            case ast.Call() if node is not parent.func and self._takes(body, parent, node):
                return True
        return self._carries(body, parent)

    def _takes(self, body: Body, call: ast.Call, argument: ast.AST) -> bool:
        """Whether a call may put its argument in the state."""
        if not (callee := self._callee(body, call)):
            # A value that is summed for a log goes no further than its tensor.
            function = lookup(call.func, body.scope)
            if argument in call.args[:1] and any(function is it for it in _PASSING):
                return False
            return not self._is_outside(body, call.func)
        code = callee.code
        names = list(code.co_varnames)
        if isinstance(argument, ast.keyword) and argument.arg in names:
            names = [argument.arg]
        elif argument in call.args[: code.co_argcount] and ast.Starred not in map(type, call.args):
            names = [names[call.args.index(argument)]]
        return any(self._carries(*it) for name in names for it in self._uses(name, [callee]))

    def _returns(self, body: Body, node: ast.AST) -> bool:
        while not isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda):
            node = body.parents[node]
        if body is self._step and node in body.root:
            return False
        # If no code of the script's names the function, a library calls it.
        uses = list(self._uses(getattr(node, "name", "<lambda>"), self._bodies.values()))
        return not uses or any(self._carries(*it) for it in uses)

    def _stores(self, body: Body, target: ast.AST) -> bool:
        # `+=` changes a tensor in place.
        if isinstance(body.parents[target], ast.AugAssign) and not self._is_outside(body, target):
            return True
        if isinstance(target, ast.Name):
            return any(self._carries(*it) for it in self._uses(target.id, [body]))
        return not self._is_outside(body, target)

    def _acts(self, body: Body, block: list[Any]) -> bool:
        """Whether the state may depend on whether these statements run."""
        if block and _is_an_exit(block[-1]):
            return False
        for it in (node for statement in block for node in ast.walk(statement)):
            if any(self._stores(body, target) for target, _ in bindings(it)):
                return True
            if isinstance(it, ast.Return | ast.Yield) and it.value and self._returns(body, it):
                return True
            if isinstance(it, ast.Return | ast.Break | ast.Continue) and self._runs(body):
                return True
            for call in _made_for_effect(it.value) if isinstance(it, ast.Expr) else ():
                callee = self._callee(body, call)
                if self._runs(callee) if callee else not self._is_outside(body, call.func):
                    return True
        return False

    def _runs(self, body: Body) -> bool:
        if (body, None) in self._seen:
            return False
        self._seen.add((body, None))
        blocks = ([ast.Expr(it.body)] if type(it) is ast.Lambda else it.body for it in body.root)
        return any(self._acts(body, it) for it in blocks)

    def _callee(self, body: Body, call: ast.Call) -> Body | None:
        it = lookup(call.func, body.scope)
        return self._bodies.get(it) if type(it) is types.FunctionType else None

    def _is_outside(self, body: Body, node: ast.AST, depth: int = 12) -> bool:
        """Whether to call this or to store in it leaves the state alone."""
        name, it = word(node), lookup(node, body.scope)
        if not depth or name in _CHANGERS:
            return False
        if name.startswith(_OUTPUTS) or name in self._names or id(it) in self._ignored:
            return True
        match node:
            case ast.Attribute(value=inner) | ast.Subscript(value=inner) | ast.Starred(value=inner):
                return self._is_outside(body, inner, depth - 1)
            case ast.BinOp(left=inner):
                return self._is_outside(body, inner, depth - 1)
            case ast.Call(func=inner):
                # Other built-in functions, such as `zip`, may give back a part of the state.
                is_view = (
                    word(inner) != "open" and module_of(lookup(inner, body.scope)) == "builtins"
                )
                return not is_view and self._is_outside(body, inner, depth - 1)
            case ast.Name() if name in body.code.co_varnames + body.code.co_cellvars:
                pairs = (pair for each in body.parents for pair in bindings(each))
                values = [value for target, value in pairs if word(target) == name]
                return bool(values) and all(self._is_outside(body, x, depth - 1) for x in values)
            case ast.Name() if issubclass(type(it), types.ModuleType) or callable(it):
                module = it.__name__ if issubclass(type(it), types.ModuleType) else _home(it)
                return (
                    module.partition(".")[0] in {*sys.stdlib_module_names, "graywire"} - _CHANGERS
                )
        return isinstance(node, ast.Constant | ast.JoinedStr) or issubclass(type(it), _OUTSIDE)


def _is_a_choice(body: Body, text: ast.AST) -> bool:
    match parent := body.parents[text]:
        case ast.Compare():
            return not isinstance(parent.ops[0], ast.Is | ast.IsNot)
        case ast.Attribute(attr="lower" | "upper" | "casefold" | "strip"):
            return _is_a_choice(body, body.parents[parent])
        case ast.Call() if word(parent.func) in ("get", "getattr"):
            return text in parent.args[: 1 + (word(parent.func) == "getattr")]
    return isinstance(parent, ast.Match) or getattr(parent, "slice", None) is text


def _is_an_exit(statement: ast.AST) -> bool:
    match statement:
        case ast.Expr(ast.Call(func=function)):
            return word(function) in ("exit", "_exit", "abort", "kill")
    return isinstance(statement, ast.Raise)


def _home(function: Any) -> str:
    is_native = type(function) is types.BuiltinFunctionType
    return str(function.__module__) if is_native else module_of(function)


def _made_for_effect(node: ast.AST) -> Iterator[ast.Call]:
    """The calls in an expression whose results nothing takes."""
    if isinstance(node, ast.Call):
        yield node
    else:
        for it in ast.iter_child_nodes(node):
            yield from () if isinstance(it, ast.Compare) else _made_for_effect(it)
