import contextlib
from collections.abc import Iterator
from pathlib import Path

import pytest

pytest.register_assert_rewrite("harness")

from harness.cluster import (ALL_DATA_PATHS, DATA_PATHS, FRONTEND_CAPACITY_OPTIONS,  # noqa: E402
                             LONG_FAILURE_TIMEOUT, NODE_CAPACITY_OPTIONS, Cluster, default_options,
                             manage_cluster)
from harness.office import CLOUD_HOSTS, Office, OfficeSite  # noqa: E402
from harness.timing import Timing  # noqa: E402


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--data-path", action="append", choices=ALL_DATA_PATHS,
                     help="(default: relay and direct)")


def pytest_generate_tests(metafunc: pytest.Metafunc) -> None:
    """Run a test on each data path if it or one of its fixtures has the parameter data_path."""
    if "data_path" in metafunc.fixturenames:
        data_paths = metafunc.config.option.data_path or (
            ALL_DATA_PATHS if metafunc.definition.get_closest_marker("dpdk") else DATA_PATHS)
        if metafunc.definition.get_closest_marker("one_data_path"):
            data_paths = data_paths[:1]
        metafunc.parametrize("data_path", data_paths, scope="module")


def pytest_itemcollected(item: pytest.Function) -> None:
    """Run the tests that share a fixture on one xdist worker, so that their order is fixed."""
    definitions = item._fixtureinfo.name2fixturedefs
    if any(definitions[name][-1].scope == "module" for name in definitions if name != "data_path"):
        data_path = item.callspec.params.get("data_path") if "data_path" in definitions else ""
        item.add_marker(pytest.mark.xdist_group(f"{item.path.stem}-{data_path}"))


def pytest_runtest_setup(item: pytest.Item) -> None:
    """Make the clusters that item or its fixtures start independent of the machine's speed."""
    default_options.clear()
    default_options.update(FRONTEND_CAPACITY_OPTIONS)
    if item.get_closest_marker("acceptance"):
        return
    default_options.update(NODE_CAPACITY_OPTIONS)
    if not item.get_closest_marker("failure_detection"):
        default_options["failure_timeout"] = LONG_FAILURE_TIMEOUT


@pytest.fixture(params=["untimed", pytest.param("timed", marks=pytest.mark.acceptance)])
def timing(request: pytest.FixtureRequest) -> Timing:
    """Runs a test without its wall-clock limits in `make test`, and with them in acceptance."""
    return Timing(has_limits=request.param == "timed")


@pytest.fixture
def resources() -> Iterator[contextlib.ExitStack]:
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def new_cluster(tmp_path: Path) -> Iterator[Cluster]:
    """A cluster that the test starts itself and may damage."""
    with manage_cluster(tmp_path / "cluster") as managed_cluster:
        yield managed_cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """A running cluster that the tests of one module share."""
    with manage_cluster(tmp_path_factory.mktemp("shared") / "cluster") as managed_cluster:
        managed_cluster.run_json("cluster up")
        yield managed_cluster


@pytest.fixture(scope="module")
def office_site(tmp_path_factory: pytest.TempPathFactory, data_path: str) -> Iterator[OfficeSite]:
    with contextlib.ExitStack() as resources:
        yield OfficeSite(tmp_path_factory.mktemp("site"), resources, data_path)


@pytest.fixture
def office(office_site: OfficeSite) -> Iterator[Office]:
    """A new tunnel without a device, on the site that the tests of one module share."""
    office_site.set_cloud_prefixes(CLOUD_HOSTS[:1])
    with contextlib.ExitStack() as resources:
        yield Office(office_site, resources)
