"""`certs` can't turn TLS on in a cluster file that is a bind mount, as with `docker run -v cluster.toml:...`. The last release could. --control: a plain file."""
from rig import *
c = Cluster()
if not CONTROL:
    shutil.copy("cluster.toml", "host.toml"); subprocess.run(["mount", "--bind", "host.toml", "cluster.toml"], check=True)
    atexit.register(lambda: subprocess.run(["umount", DIR + "/cluster.toml"]))
status, out = c.run("certs", "--config", "cluster.toml")
say(status, out.splitlines()[-1])
finish('tls = "tls"' not in open("cluster.toml").read(), "is TLS in the cluster file?")
