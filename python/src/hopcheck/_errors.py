from collections.abc import Sequence

from hopcheck._verdicts import Json, Verdict


class Error(Exception):
    """A failure that sending the call again would not mend."""


class Rejected(Error):
    """The cluster said no to the call or to its credential. A refused change is a verdict."""


class Unreachable(Error):
    """No gateway has answered in time."""


class NoPlan(Error):
    """No safe order was found. `reason` is `unsafe_end`, `none_exists`, `gave_up` or `unknown`."""

    def __init__(self, lines: Sequence[Json]) -> None:
        self.reason: str = lines[0]["plan"]
        stops = [stop for line in lines for stop in line.get("blocked", [line])]
        self.verdicts = [Verdict.from_json(stop["verdict"]) for stop in stops]
        self.raw = list(lines)
        super().__init__("\n".join([f"no plan: {self.reason}", *map(str, self.verdicts)]))


class Incomplete(Error):
    """An audit may lack faults: of unmodelled rules or blind switches, or too complex."""

    def __init__(
        self,
        unmodelled_switches: int,
        too_complex: Sequence[str] = (),
        blind_spots: Sequence[str] = (),
    ) -> None:
        if too_complex:
            why = f"these destinations are too complex to audit: {', '.join(too_complex)}"
        elif blind_spots:
            why = f"the tables of these switches aren't known: {', '.join(blind_spots)}"
        else:
            why = "the audit takes no account of unmodelled rules"
            why += f" (switches that have some: {unmodelled_switches})"
        super().__init__(why)
        self.unmodelled_switches = unmodelled_switches
        self.too_complex = list(too_complex)
        self.blind_spots = list(blind_spots)
