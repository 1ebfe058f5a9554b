"""Imports point one way, so a package can be understood from those below it alone."""

import ast
from graphlib import TopologicalSorter
from pathlib import Path

import pytest

import hypersum

ROOT = Path(hypersum.__file__).parent
REPOSITORY = Path(__file__).parent.parent
LAYERS = [
    *("errors", "paths", "forks", "periods", "native", "matrix", "capture", "plan", "tap/disk"),
    *("store", "work", "protocol", "client", "tap", "archive"),
    *("node", "etcd", "control", "format1", "server", "deploy"),
    *("build", "retracting", "analysis", "generate", "console", "__init__", "cli", "__main__"),
]
TOP = "."  # The modules that are in none of their package's folders.
FOLDERS = {
    "client": ["net", "upload", TOP],
    "control": ["state", "nodes", "audit", "uploads", "rounds", "upkeep", "restore", "calls", TOP],
}
IO_MODULES = {"aiohttp", "asyncio", "os", "pathlib", "random", "socket", "sqlite3", "subprocess", "time"}


def layer_of(path):
    return layer_named(path.relative_to(ROOT).with_suffix("").parts)


def layer_named(parts):
    """A folder may be a layer of its own, below the rest of its package."""
    return inner if (inner := "/".join(parts[:2])) in LAYERS else "".join(parts[:1])


def statements(node, *, for_types):
    for child in ast.iter_child_nodes(node):
        if for_types or not (isinstance(child, ast.If) and ast.unparse(child.test) == "TYPE_CHECKING"):
            yield child
            yield from statements(child, for_types=for_types)


def imports(path, *, for_types=True):
    """Yield every name that a file imports, even inside a function, split at its dots."""
    for node in statements(ast.parse(path.read_bytes()), for_types=for_types):
        if isinstance(node, ast.Import):
            yield from (alias.name.split(".") for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            assert not node.level, f"{path} has a relative import"
            yield from ([*node.module.split("."), alias.name] for alias in node.names)


@pytest.mark.parametrize("layer", sorted({layer_of(path) for path in ROOT.rglob("*.py")}))
def test_a_layer_imports_none_above_it(layer):
    above = LAYERS[LAYERS.index(layer) + 1 :]
    assert not [
        f"{path.relative_to(ROOT)} imports {'.'.join(name)}"
        for path in ROOT.rglob("*.py")
        if layer_of(path) == layer
        for name in imports(path)
        if name[0] == "hypersum" and layer_named(name[1:]) in above
    ]


@pytest.mark.parametrize("layer", FOLDERS)
def test_a_folder_imports_none_above_it(layer):
    def rank(name):
        return FOLDERS[layer].index(name if (ROOT / layer / name).is_dir() else TOP)

    assert not [
        f"{path.relative_to(ROOT)} imports {'.'.join(name)}"
        for path in (ROOT / layer).rglob("*.py")
        for name in imports(path)
        if name[:2] == ["hypersum", layer] and rank(name[2]) > rank(path.relative_to(ROOT).parts[1])
    ]


@pytest.mark.parametrize(
    "part, allowed", [("shared", {"shared", "lists"}), ("jobs", {"shared", "jobs", "kept", "hunt"})]
)
def test_the_lower_parts_of_analysis_import_nothing_of_a_readers(part, allowed):
    """A node also runs the jobs of kept/ and the reductions of hunt/, so jobs/ may import those."""
    assert not [
        f"{path.relative_to(ROOT)} imports {'.'.join(name)}"
        for path in (ROOT / "analysis" / part).glob("*.py")
        for name in imports(path)
        if name[:2] == ["hypersum", "analysis"] and name[2] not in allowed
    ]


def test_analysis_has_no_loose_modules():
    assert [path.name for path in ROOT.glob("analysis/*.py")] == ["__init__.py"]


def test_no_modules_import_each_other_in_a_circle():
    paths = {("hypersum", *path.relative_to(ROOT).with_suffix("").parts): path for path in ROOT.rglob("*.py")}
    modules = {name[:-1] if name[-1] == "__init__" else name: path for name, path in paths.items()}

    def module_of(name):
        return next(tuple(name[:end]) for end in range(len(name), 0, -1) if tuple(name[:end]) in modules)

    needs = {
        module: {module_of(name) for name in imports(path, for_types=False) if name[0] == "hypersum"}
        for module, path in modules.items()
    }
    assert ("hypersum", "plan", "receipt") in needs["hypersum", "plan", "ledger"]
    TopologicalSorter(needs).prepare()  # Its error names the circle.


def test_plans_are_made_without_clocks_disks_or_sockets():
    assert not {name[0] for path in ROOT.glob("plan/*.py") for name in imports(path)} & IO_MODULES


def test_the_coordinator_decides_without_clocks_disks_or_sockets():
    """That holds for all of control/state/, apart from the files that run it, and for expiry."""
    drivers = {"call_outcomes", "leases", "offer_gate", "term"}
    paths = [path for path in ROOT.glob("control/state/*.py") if path.stem not in drivers]
    assert not [
        f"{path.name} imports {name[0]}"
        for path in [*paths, ROOT / "control/upkeep/expiry.py"]
        for name in imports(path)
        if name[0] in IO_MODULES - {"random"}  # Its seeds come in events.
    ]


def test_only_the_term_changes_the_coordinators_state():
    def changes(node):
        is_attribute = isinstance(node, ast.Attribute) and ast.unparse(node.value).endswith("state")
        return is_attribute and (node.attr == "apply" or not isinstance(node.ctx, ast.Load))

    paths = [*ROOT.glob("control/**/*.py"), *ROOT.glob("format1/*.py")]
    assert [p.name for p in paths if any(map(changes, ast.walk(ast.parse(p.read_bytes()))))] == ["term.py"]


def test_no_file_imports_a_test_file():
    """Any test file can then be deleted. What several of them need is in tests/support/."""
    assert not [
        f"{path.relative_to(REPOSITORY)} imports {'.'.join(name)}"
        for folder in ("tests", "bench", "experiments", "scripts")
        for path in (REPOSITORY / folder).rglob("*.py")
        if b"test_" in path.read_bytes()
        for name in imports(path)
        if name[0] == "tests" and any(part.startswith("test_") for part in name)
    ]
