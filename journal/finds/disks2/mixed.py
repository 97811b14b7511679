"""A cluster whose nodes may run either release. OLD_HOPCHECK names the last release."""
from rig import *
OLD = OLD or exit(2)
class Mixed(Cluster):
    bins = {}
    def start(self, *names, config="cluster.toml"):
        for name in names or self.logs + self.verifiers + self.gateways:
            self.procs[name] = spawn([self.bins.get(name, self.bin), "node", "--config", config, "--name", name], name + ".out")
    def move(self, name, binary):
        self.stop(name); self.bins[name] = binary; self.start(name)
        return self.whole(60)
