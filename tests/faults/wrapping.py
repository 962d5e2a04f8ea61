import functools
from unittest import mock


def patch_function(owner, name, wrapper):
    """Return a context that replaces `owner.name`. `wrapper` receives the original first."""
    original = getattr(owner, name)

    @functools.wraps(original, updated=())
    def call_wrapper(*arguments, **options):
        return wrapper(original, *arguments, **options)

    return mock.patch.object(owner, name, call_wrapper)


def wrap_function(owner, name):
    """Return a decorator that applies `patch_function` until the process ends."""
    return lambda wrapper: patch_function(owner, name, wrapper).start()
