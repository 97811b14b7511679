from collections.abc import Sequence


class Error(Exception):
    """A failure that sending the call again would not mend."""


class Rejected(Error):
    """The cluster said no to the call or to its credential. A refused change is a verdict."""


class Unreachable(Error):
    """No gateway has answered in time."""


class Incomplete(Error):
    """An audit may lack faults: of rules that it can't take into account, or too complex."""

    def __init__(self, unmodelled_switches: int, too_complex: Sequence[str] = ()) -> None:
        super().__init__(
            f"these destinations are too complex to audit: {', '.join(too_complex)}"
            if too_complex
            else "the audit takes no account of unmodelled rules"
            f" (switches that have some: {unmodelled_switches})"
        )
        self.unmodelled_switches = unmodelled_switches
        self.too_complex = list(too_complex)
