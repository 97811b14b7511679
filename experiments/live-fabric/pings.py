"""The judge: real pings from each host to every address of the others."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from lab import HOST_BYTES, RACKS, SOURCE_BYTES, Lab, inside, until


class Flow(NamedTuple):
    rack: int
    dst: str

    def reply(self) -> "Flow":
        return Flow(int(self.dst.split(".")[2]), f"10.1.{self.rack}.10")


FLOWS = [Flow(a, f"10.1.{b}.{it}") for a in RACKS for b in RACKS if a != b for it in HOST_BYTES]
POOL = ThreadPoolExecutor(len(FLOWS))


def is_answered(flow: Flow) -> bool:
    sources = [f"10.1.{flow.rack}.{it}" for it in SOURCE_BYTES]
    pings = [f"ping -c1 -W0.4 -I {it} {flow.dst}" for it in sources]
    script = " && ".join(f"{{ {it} || {it}; }}" for it in pings)
    command = [*inside(f"h{flow.rack}"), "sh", "-c", script]
    return subprocess.run(command, capture_output=True).returncode == 0


def lost_flows() -> set[Flow]:
    return {flow for flow, ok in zip(FLOWS, POOL.map(is_answered, FLOWS), strict=True) if not ok}


def traced(lab: Lab, flow: Flow) -> set[bool] | None:
    """Whether each of its paths is delivered. None if hopcheck says that it doesn't know."""
    flags = f"--from leaf{flow.rack} --port host --src 10.1.{flow.rack}.10 --dst {flow.dst}"
    trace = json.loads(lab.run("trace", "--json", "--proto", "1", *flags.split()).stdout or "{}")
    if "paths" not in trace or trace.get("unmodelled") or trace.get("blind_spots"):
        return None
    return {it["end"] == "delivered" for it in trace["paths"]}


def until_traces_agree(lab: Lab) -> None:
    """Each flow must get a firm trace, which its ping bears out."""
    wrong: list[Flow] = []

    def agree() -> bool:
        lost = lost_flows()
        ends = dict(zip(FLOWS, POOL.map(lambda it: traced(lab, it), FLOWS), strict=True))

        def is_right(flow: Flow) -> bool:
            there, back = ends[flow], ends[flow.reply()]
            if there is None or back is None:
                return False
            return False in there | back if flow in lost else True in there & back

        wrong[:] = [it for it in FLOWS if not is_right(it)]
        return not wrong

    try:
        until("traces agree with pings", agree)
    except TimeoutError as error:
        raise AssertionError(f"traces and pings differ for {wrong}") from error
