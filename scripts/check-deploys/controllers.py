"""A finsy controller for each switch. They write at random, and know nothing of each other."""

import asyncio

import fabric
import finsy
from switches import route


class Controllers:
    def __init__(self, rng, record, tables):
        self.rng, self.record, self.tables = rng, record, tables
        self.may_race, self.writing = asyncio.Event(), 0
        self.connections = {}

    def connect(self, switch, address, credentials):
        async def race(_):
            while True:
                await asyncio.sleep(self.rng.random() * 0.02)
                await self.may_race.wait()
                await self.write(switch, self.draw(switch, self.rng.choice([1, 1, 2, 4])))

        options = finsy.SwitchOptions(
            device_id=switch + 1, channel_credentials=credentials, ready_handler=race
        )
        self.connections[switch] = finsy.Switch(f"s{switch}", address, options)
        return self.connections[switch]

    def draw(self, switch, count):
        """New ports for some prefixes, with `None` for a deletion."""
        ports = {}
        for dst in self.rng.sample(list(fabric.OWNERS), count):
            choices = [*fabric.STEPS, None] if dst in self.tables[switch] else [*fabric.STEPS]
            ports[dst] = self.rng.choice(choices + [fabric.HOSTS] * (fabric.OWNERS[dst] == switch))
        return ports

    async def write(self, switch, ports):
        """Returns each update's code, or none if the call as a whole has failed."""
        tags, updates = [], []
        for dst, port in ports.items():
            tags.append(len(self.record.events))
            self.record.note("sent", tag=tags[-1], switch=switch, dst=dst, port=port)
            entry, exists = route(dst, port or 1, tags[-1]), dst in self.tables[switch]
            updates.append(-entry if port is None else ~entry if exists else +entry)
        self.writing += 1
        try:
            await self.connections[switch].write(updates)
            errors = {}
        except finsy.P4ClientError as error:
            if not (errors := error.details):
                self.record.note("failed", tags=tags, code=error.code.name, message=error.message)
                return []
        finally:
            self.writing -= 1
        codes = []
        for index, tag in enumerate(tags):
            error = errors.get(index)
            codes.append(error.canonical_code.name if error else "OK")
            self.record.note("answered", tag=tag, code=codes[-1], message=error and error.message)
        return codes

    async def until_all_install(self):
        start = len(self.record.events)
        while len({it["switch"] for it in self.record.of("installed", start)}) < fabric.SIZE:
            await asyncio.sleep(0.1)

    async def stop_racing(self):
        self.may_race.clear()
        while self.writing:
            await asyncio.sleep(0.01)

    async def take_turns(self, count):
        """With one write at a time, the judge knows what each must be answered."""
        for _ in range(count):
            switch = self.rng.choice(fabric.SWITCHES)
            ports, after = self.draw(switch, 1), list(self.tables)
            after[switch] = {dst: port for dst, port in (after[switch] | ports).items() if port}
            due = "FAILED_PRECONDITION" if fabric.find_fault(after) else "OK"
            while (codes := await self.write(switch, ports)) == ["UNAVAILABLE"]:
                await asyncio.sleep(0.1)
            self.record.note("compared", what="Exact", got=codes, due=[due])
