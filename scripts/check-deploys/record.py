"""What the controllers sent and got, what the switches did, and the promises that this breaks."""

import json
import time
from collections import Counter

import fabric


class Record:
    def __init__(self, file):
        self.file, self.events = file, []

    def note(self, event, **facts):
        self.events.append({"time": time.time(), "event": event, **facts})
        print(json.dumps(self.events[-1], default=str), file=self.file, flush=True)

    def of(self, event, start=0):
        return [it for it in self.events[start:] if it["event"] == event]

    def counts(self):
        return Counter(f"{it['event']} {it.get('code', it.get('what', ''))}" for it in self.events)

    def broken(self):
        """Yields each promise that is broken, with the evidence."""
        tables = fabric.first_tables()
        for install in self.of("installed"):
            tables[install["switch"]][install["dst"]] = install["port"]
            if install["port"] is None:
                del tables[install["switch"]][install["dst"]]
            if fault := fabric.find_fault(tables):
                yield "Installs", f"after {install}, {fault}"
                break
        installs = Counter(it["tag"] for it in self.of("installed"))
        for answer in self.of("answered"):
            if installs[answer["tag"]] not in {"OK": [1], "UNKNOWN": [0, 1]}.get(
                answer["code"], [0]
            ):
                yield "Answers", f"{answer} was installed {installs[answer['tag']]} times"
        for it in self.of("compared"):
            if it["got"] != it["due"]:
                yield it["what"], f"got {it['got']}, and not {it['due']}"
