"""Typed request-reply calls over mutual TLS."""
