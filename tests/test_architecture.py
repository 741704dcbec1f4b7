"""The structure that docs/architecture.md describes: the order of imports, and rules without I/O."""

import ast
import copy
import graphlib
import inspect
import re
from collections import defaultdict
from pathlib import Path

import pytest

from peermoe.coordinator.core.events import Flush, ReleaseRequested
from tests.coordinator.test_machine import Driver

ROOT_DIRECTORY = Path(__file__).parent.parent
PACKAGE_DIRECTORY = ROOT_DIRECTORY / "src" / "peermoe"
RULE_PATTERNS = [
    "clinic/core/*.py",
    "coordinator/core/*.py",
    "protocol/byte_limits.py",
    "matching/*.py",
    *(f"ledger/{name}.py" for name in ("batch", "recovery", "replication", "state")),
    *(f"blobs/{name}.py" for name in ("codec", "merge_rule", "plan", "package")),
    *(f"serving/{name}.py" for name in ("refresh", "refresh_events", "updates")),
    "transport/capacity.py",
]
# Files, sockets, threads and clocks.
IO_MODULES = {
    *("aiohttp", "asyncio", "concurrent", "datetime", "http", "io", "os", "pathlib", "shutil", "socket"),
    *("sqlite3", "ssl", "subprocess", "sys", "threading", "time"),
}


def list_imports(path):
    """Return every imported name in full, such as `peermoe.errors.InputError`."""
    names = []
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import):
            names += [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom):
            assert node.level == 0, f"{path} has a relative import"
            names += [f"{node.module}.{alias.name}" for alias in node.names]
    return names


@pytest.fixture(scope="module")
def dependencies():
    """package -> the other packages that it imports"""
    graph = defaultdict(set)
    for path in PACKAGE_DIRECTORY.glob("**/*.py"):
        package = path.relative_to(PACKAGE_DIRECTORY).parts[0].removesuffix(".py")
        if not package.startswith("__"):
            imported = {name.split(".")[1] for name in list_imports(path) if name.startswith("peermoe.")}
            graph[package] |= imported - {package}
    return dict(graph)


def test_imports_point_downwards_in_the_documented_table(dependencies):
    section = (ROOT_DIRECTORY / "docs" / "architecture.md").read_text().split("## Packages")[1].split("##")[0]
    cells = re.findall(r"^\| (`.+?`) \|", section, re.MULTILINE)
    row_indices = {name: index for index, cell in enumerate(cells) for name in re.findall(r"\w+", cell)}
    assert row_indices.keys() == dependencies.keys()
    upward_imports = [
        (package, imported)
        for package in dependencies
        for imported in dependencies[package]
        if row_indices[imported] < row_indices[package]
    ]
    assert upward_imports == []


def test_packages_have_no_import_cycle(dependencies):
    assert set(graphlib.TopologicalSorter(dependencies).static_order()) == dependencies.keys()


def test_modules_have_no_import_cycle_even_for_type_checking():
    paths = {
        ".".join(path.relative_to(PACKAGE_DIRECTORY.parent).with_suffix("").parts): path
        for path in PACKAGE_DIRECTORY.glob("**/*.py")
    }
    graph = {
        module: paths.keys()
        & {part for name in list_imports(path) for part in (name, name.rpartition(".")[0])}
        for module, path in paths.items()
    }
    assert set(graphlib.TopologicalSorter(graph).static_order()) == paths.keys()


def test_coordinator_and_clinic_do_not_import_each_other(dependencies):
    assert "clinic" not in dependencies["coordinator"]
    assert "coordinator" not in dependencies["clinic"]


def test_checker_shares_no_rule_with_the_nodes():
    names = {
        name for path in PACKAGE_DIRECTORY.glob("testing/checker/**/*.py") for name in list_imports(path)
    }
    allowed_prefixes = ("peermoe.errors.", "peermoe.testing.checker.")
    assert names
    assert [
        name for name in names if name.startswith("peermoe.") and not name.startswith(allowed_prefixes)
    ] == []


@pytest.mark.parametrize("pattern", RULE_PATTERNS)
def test_rule_modules_do_no_io(pattern):
    paths = list(PACKAGE_DIRECTORY.glob(pattern))
    assert paths
    for path in paths:
        names, nodes = list_imports(path), list(ast.walk(ast.parse(path.read_text())))
        assert not {name.split(".")[0] for name in names} & IO_MODULES, path
        assert not any(name.startswith("peermoe.runtime") for name in names), path
        assert not {node.id for node in nodes if isinstance(node, ast.Name)} & {"open", "print"}, path
        assert not any(isinstance(node, ast.AsyncFunctionDef) for node in nodes), path


def test_only_events_and_the_view_cross_the_boundary_of_the_coordinators_core():
    prefix = "peermoe.coordinator.core."
    allowed = tuple(
        prefix + name
        for name in ("events", "views.", "machine.CoordinatorMachine", "scheduler.MIN_INBOUND_CLINICS")
    )
    for path in PACKAGE_DIRECTORY.glob("**/*.py"):
        names = [name for name in list_imports(path) if name.startswith(prefix)]
        if path.parent == PACKAGE_DIRECTORY / "coordinator" / "core":
            imported = list_imports(path)
            assert not [name for name in imported if name.startswith("peermoe.storage")], path
            assert not [name for name in imported if ".archive." in name], path
            continue
        assert [name for name in names if not name.startswith(allowed)] == [], path
        # These two build an epoch's state before the core exists.
        if path.parent.name != "coordinator" or path.name in ("ledger_driver.py", "replica.py"):
            continue
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.Attribute) and re.search(
                r"(view|state|core|machine)\.", text := ast.unparse(node)
            ):
                assert not re.search(r"(view|core|machine)\._|\.apply_record$", text), (path, text)
                is_written = not isinstance(node.ctx, ast.Load) and re.search(r"(view|state|machine)\.", text)
                assert not is_written, (path, text)


def test_the_coordinators_core_has_one_entry_and_reading_it_has_no_effect():
    driver = Driver()
    driver.send_event(ReleaseRequested("a"))
    driver.save_contribution()
    assert [name for name in dir(driver.machine) if not name.startswith("_")] == ["step", "view"]
    state = copy.deepcopy(driver.view.state)
    for name, member in inspect.getmembers(driver.view):
        if not name.startswith("_") and callable(member):
            member(
                *[
                    1 if item.annotation is int else "a"
                    for item in inspect.signature(member).parameters.values()
                ]
            )
    (commit,) = driver.send_event(Flush())
    assert (commit.output.records, commit.output.messages, driver.view.state) == ([], {}, state)


def test_only_the_mutations_patch_code_in_the_deterministic_simulation():
    for path in (ROOT_DIRECTORY / "tests" / "deterministic").glob("*.py"):
        # privacy.py only observes: each of its wrappers returns the original's result.
        if path.name not in ("mutations.py", "privacy.py"):
            assert not re.search(r"mock|monkeypatch|setattr", path.read_text()), path
