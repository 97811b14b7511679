"""A client for a hopcheck cluster. It rides out the failure of any gateway or leader."""

from hopcheck._changes import Action, Change, Expect, Match, Op
from hopcheck._client import Client
from hopcheck._errors import Error, Incomplete, NoPlan, Rejected, Unreachable
from hopcheck._verdicts import Clearance, Cut, Found, Hop, Notice, Path, Trace, Verdict, Violation

__all__ = [
    "Action",
    "Change",
    "Clearance",
    "Client",
    "Cut",
    "Error",
    "Expect",
    "Found",
    "Hop",
    "Incomplete",
    "Match",
    "NoPlan",
    "Notice",
    "Op",
    "Path",
    "Rejected",
    "Trace",
    "Unreachable",
    "Verdict",
    "Violation",
]
