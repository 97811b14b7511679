"""The shape of a change. These are plain dicts, with the keys of a line of a change file."""

from typing import Any, Literal, NotRequired, TypedDict

Kind = Literal["loop", "black_hole", "inconsistent", "intent"]


class ToPorts(TypedDict):
    ports: list[str]


class ToGroup(TypedDict):
    group: str


class Rewrite(TypedDict, total=False):
    decap: bool
    lookup: str
    set: dict[str, Any]
    encap: dict[str, Any] | list[dict[str, Any]]
    ports: list[str]
    group: str


Action = ToPorts | ToGroup | Rewrite | Literal["deliver", "deny", "discard", "permit", "decap"]


class Match(TypedDict, total=False):
    vrf: str
    dst: str
    src: str
    proto: int | tuple[int, int]
    sport: int | tuple[int, int]
    dport: int | tuple[int, int]
    dscp: int | tuple[int, int]


class SetRoute(TypedDict):
    op: Literal["set_route"]
    vrf: NotRequired[str]
    dst: str
    action: Action


class DeleteRoute(TypedDict):
    op: Literal["delete_route"]
    vrf: NotRequired[str]
    dst: str


class SetGroup(TypedDict):
    op: Literal["set_group"]
    id: str
    ports: list[str]


class SetFilter(TypedDict):
    op: Literal["set_filter"]
    id: str
    stage: NotRequired[Literal["in", "out"]]
    priority: int
    ports: NotRequired[list[str]]
    match: NotRequired[Match]
    action: Action


class SetUnmodelled(TypedDict):
    op: Literal["set_unmodelled"]
    id: str
    stage: NotRequired[Literal["in", "route", "out"]]
    priority: NotRequired[int]
    ports: NotRequired[list[str]]
    match: NotRequired[Match]
    why: str


class SetPremise(TypedDict):
    op: Literal["set_premise"]
    id: str
    port: NotRequired[str]
    up: NotRequired[bool]
    subject: NotRequired[str]
    vrf: NotRequired[str]
    dst: NotRequired[str]
    ports: NotRequired[list[str]]
    each: NotRequired[list[list[str]]]
    never: NotRequired[list[str]]
    unrouted: NotRequired[bool]
    onward: NotRequired[bool]
    subnet: NotRequired[bool]
    lowered: NotRequired[bool]
    multipath: NotRequired[bool]
    state: NotRequired[Literal["up", "no_carrier", "shut"]]
    needs_carrier: NotRequired[list[Literal[4, 6]]]
    routing: NotRequired[Literal["configured", "kernel", "daemon", "flows"]]
    carried_by: NotRequired[str]
    daemon: NotRequired[list[tuple[str, int]]]
    subject_vrf: NotRequired[str]
    unshut: NotRequired[bool]
    lose_addresses: NotRequired[list[str]]
    lose_next_hops: NotRequired[list[str]]
    side: NotRequired[list[str]]
    hairpin: NotRequired[bool]
    flows: NotRequired[list[Match]]
    destinations: NotRequired[list[tuple[str, Literal["away", "back", "any"]]]]
    stage: NotRequired[Literal["in", "out"]]
    priority: NotRequired[int]
    match: NotRequired[Match]
    action: NotRequired[Action]
    why: str


class SetLocal(TypedDict):
    op: Literal["set_local"]
    id: str
    vrf: NotRequired[str]
    dst: str
    link: NotRequired[bool]


class SetOwned(TypedDict):
    op: Literal["set_owned"]
    id: str
    vrf: NotRequired[str]
    dst: str


class Interface(TypedDict):
    name: str
    role: NotRequired[Literal["port", "data", "outside", "management", "vxlan", "other"]]
    vrf: NotRequired[str]
    addresses: NotRequired[list[str]]
    tunnels: NotRequired[list[dict[str, str | int | None]]]


class SetInterfaces(TypedDict):
    op: Literal["set_interfaces"]
    interfaces: list[Interface]


class Delete(TypedDict):
    op: Literal[
        "delete_group",
        "delete_filter",
        "delete_unmodelled",
        "delete_premise",
        "delete_local",
        "delete_owned",
    ]
    id: str


class SetPort(TypedDict):
    op: Literal["set_port"]
    port: str
    up: bool


class Clear(TypedDict):
    op: Literal["clear"]


Op = (
    SetRoute
    | DeleteRoute
    | SetGroup
    | SetFilter
    | SetUnmodelled
    | SetPremise
    | SetLocal
    | SetOwned
    | SetInterfaces
    | Delete
    | SetPort
    | Clear
)


class Expect(TypedDict):
    kind: Kind
    match: NotRequired[Match]
    intent: NotRequired[str]


class Change(TypedDict):
    switch: str
    seq: NotRequired[int]
    """The gate numbers a change that has none, and a dry run needs none."""
    ops: list[Op]
    after: NotRequired[dict[str, int]]
    time_us: NotRequired[int]
    span_us: NotRequired[int]
    """It may have been installed up to so long before `time_us`."""
    resync: NotRequired[bool]
    expect: NotRequired[list[Expect]]
    meta: NotRequired[Any]
