"""The primary site's node. Start reading at `coordinator.cycle`."""
