"""Reading recovery points: restore, mirror, mount, verify and queries."""
