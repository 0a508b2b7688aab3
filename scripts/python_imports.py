"""Which of a Python package's files import which, for `import-cycles`.

Every import statement counts, be it inside a function or only for the type checker. A name that an
`__init__.py` has only imported is followed to the file that defines it.
"""

import ast
from collections.abc import Iterator
from pathlib import Path

Module = tuple[str, ...]


def imports(package: Path) -> dict[Module, dict[Module, str]]:
    """For each module, those that it imports, each with one of the names that it takes."""
    paths: dict[Module, list[tuple[Module, str]]] = {}
    packages = set()
    for file in sorted(package.rglob("*.py")):
        module = file.relative_to(package.parent).with_suffix("").parts
        home = module[:-1]
        if module[-1] == "__init__":
            packages.add(module := home)
        paths[module] = list(_imported(ast.parse(file.read_bytes()), home))

    # An extension module imports nothing.
    paths |= {
        it.relative_to(package.parent).with_suffix("").parts: [] for it in package.rglob("*.pyi")
    }

    def resolve(path: Module) -> Module:
        if path in paths or not path:
            return path
        holder = path[:-1]
        exported = {name: it for it, name in paths[holder]} if holder in packages else {}
        source = exported.get(path[-1], path)
        return resolve(holder if source == path else source)

    graph: dict[Module, dict[Module, str]] = {}
    for module, taken in paths.items():
        for path, _ in taken:
            if (target := resolve(path)) and target != module:
                graph.setdefault(module, {}).setdefault(target, path[-1])
    return graph


def _imported(tree: ast.Module, home: Module) -> Iterator[tuple[Module, str]]:
    """The full path of each thing that is imported, and the name that it is given."""
    for node in ast.walk(tree):
        if isinstance(node, ast.Import):
            yield from ((tuple(it.name.split(".")), it.asname or it.name) for it in node.names)
        elif isinstance(node, ast.ImportFrom):
            base = home[: len(home) + 1 - node.level] if node.level else ()
            base += tuple(node.module.split(".")) if node.module else ()
            yield from (((*base, it.name), it.asname or it.name) for it in node.names)
