class Error(Exception):
    """A failure that sending the call again would not mend."""


class Rejected(Error):
    """The cluster said no to the whole call. A refused change is a verdict, not this."""


class Unreachable(Error):
    """No gateway has answered in time."""


class Incomplete(Error):
    """An audit found no fault, but some switches have rules that it can't take into account."""

    def __init__(self, unmodelled_switches: int) -> None:
        super().__init__(
            "the audit takes no account of unmodelled rules"
            f" (switches that have some: {unmodelled_switches})"
        )
        self.unmodelled_switches = unmodelled_switches
