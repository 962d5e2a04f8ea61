"""Base classes of the errors that are reported to the operator without a traceback."""


class FidsyncError(Exception):
    """An operating error.

    Subclasses take only a message, so that a remote caller can raise the same class.
    """

    is_request_specific = False  # If true, the error never indicates a faulty server.


class ConfigurationError(FidsyncError):
    """The configuration file or a command line argument is invalid."""


class UnreachableError(FidsyncError):
    """A server did not reply. The request may or may not have been executed."""


class CorruptDataError(FidsyncError):
    """A record, message or stored object is malformed or fails its checksum."""


class UnrestorableError(FidsyncError):
    """The newest point cannot be restored. A status recognizes the error by its text."""

    PREFIX = "the newest point cannot be restored: "

    def __str__(self) -> str:
        return self.PREFIX + super().__str__().removeprefix(self.PREFIX)
