import functools


def wrap_function(owner, name):
    """Return a decorator that replaces `owner.name`. The wrapper receives the original first."""

    def replace_function(wrapper):
        original = getattr(owner, name)

        @functools.wraps(original)
        def call_wrapper(*arguments, **options):
            return wrapper(original, *arguments, **options)

        setattr(owner, name, call_wrapper)

    return replace_function
