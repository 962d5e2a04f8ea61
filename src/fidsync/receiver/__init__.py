"""The backup site's node: stores objects, reduces entry weights and publishes points."""
