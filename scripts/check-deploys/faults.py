"""What is done to the cluster and the proxies. `Processes.mend` undoes each."""

import asyncio
import shutil
from signal import SIGKILL, SIGSTOP, SIGTERM

from processes import PROXIES

ROLES = ("log", "verifier", "gateway")


class Faults:
    def __init__(self, rng, record, processes):
        self.rng, self.record, self.processes = rng, record, processes

    def deck(self):
        """Each fault once, by its name."""
        is_local = bool(self.processes.named("log"))
        targets = ["proxy", "every proxy"]
        targets += ["leader", *ROLES, "every log", "every verifier", "everything"] * is_local
        deck = [
            (f"{signal.name} {whom}", lambda signal=signal, whom=whom: self.harm(signal, whom))
            for signal in (SIGKILL, SIGSTOP)
            for whom in targets
        ]
        deck += [("empty disk", self.empty_disk), ("restore", self.restore)] * is_local
        self.rng.shuffle(deck)
        return deck

    async def harm(self, signal, whom):
        if whom == "leader":
            names = [(await self.processes.mend())["leader"]]
        elif whom == "everything":
            names = self.processes.named(*ROLES) + PROXIES
        elif whom.startswith("every "):
            names = self.processes.named(whom.removeprefix("every "))
        else:
            names = [self.rng.choice(self.processes.named(whom))]
        if signal == SIGKILL:
            await self.processes.end(names)
        else:
            self.processes.send(names, signal)
        # The longest outlasts the proxy's deadline.
        await asyncio.sleep(self.rng.choice([0.05, 0.3, 1, 1, 6]))

    async def empty_disk(self):
        name = self.rng.choice(self.processes.named("log"))
        await self.processes.end([name])
        shutil.rmtree(name)

    async def restore(self):
        """The switches move on after the backup, so the restored tables are out of date."""
        run, logs = self.processes.run, self.processes.named("log")
        position = (await self.processes.mend())["position"]
        before = await self.verdicts_until(position)
        await run("log", "backup", "--config", "cluster.toml", "backup")
        await asyncio.sleep(self.rng.choice([0, 2]))
        await self.processes.end(logs)
        for name in logs:
            shutil.rmtree(name)
        source = self.rng.choice(logs)
        await run("log", "restore", "--config", "cluster.toml", "--name", source, "backup")
        shutil.rmtree("backup")
        await self.processes.mend()
        altered = sorted(before ^ await self.verdicts_until(position))
        self.record.note("compared", what="Backup", got=altered, due=[])

    async def verdicts_until(self, position):
        lines = await self.processes.ask("watch", "--from", 0, "--until", position, ok=(0, 1, 3))
        verdicts = (it for it in lines if "result" in it)
        return {(it["position"], it["switch"], it["seq"], it["result"]) for it in verdicts}

    async def change_release(self, program, count=None):
        """Restarts so many nodes on that program, or all, one at a time."""
        names = self.processes.named(*ROLES)
        for name in self.rng.sample(names, count or len(names)):
            self.record.note("fault", what="change of release", node=name, program=program)
            await self.processes.end([name], SIGTERM)
            self.processes.commands[name][0] = program
            await self.processes.mend()
