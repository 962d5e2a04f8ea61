"""Reading a repository that has lost a run, before a receiver has recorded the damage."""

from collections.abc import Callable
from typing import TypeVar

from fidsync.repository.format.catalog import Catalog
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.query.damage import omit_failed_object
from fidsync.repository.store.redundancy import LOSS_ERRORS

T = TypeVar("T")


def call_despite_losses(
    catalog: Catalog, manifest: Manifest, function: Callable[[Manifest], T]
) -> T:
    """Repeat `function` after each lost run, with a manifest that lists that run as damage."""
    while True:
        try:
            return function(manifest)
        except LOSS_ERRORS as error:
            manifest = omit_failed_object(catalog, manifest, error)
