"""Disaster recovery replicator for parallel file systems."""
