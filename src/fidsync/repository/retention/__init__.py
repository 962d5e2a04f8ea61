"""Which points are kept: the policy, holds and locks."""
