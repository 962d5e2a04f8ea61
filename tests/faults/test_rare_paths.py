import pkgutil

from tests.faults.node import RARE_PATH_THRESHOLDS


def test_every_override_names_an_existing_attribute():
    for owner_name, name, _ in RARE_PATH_THRESHOLDS:
        assert hasattr(pkgutil.resolve_name(owner_name), name), f"{owner_name} has no {name}"
