import pytest

from tests.regressions.scenario import Scenario


@pytest.fixture(scope="module")
def module_scenario(tmp_path_factory):
    with Scenario(tmp_path_factory.mktemp("scenario")) as scenario:
        yield scenario


@pytest.fixture
def scenario(module_scenario):
    """A cluster that is past initial sync, shared by the tests of a module."""
    module_scenario.injector.heal_faults()
    module_scenario.assert_replicated()
    return module_scenario
