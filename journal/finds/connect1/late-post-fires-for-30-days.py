"""A firing post reaches a real Alertmanager late, after the fault's end. Ends are repeated to mend that, but only from the leader's memory.
So if the leader changes within the minute, the mended fault fires for 30 days. --control: the leader stays."""
from rig import *

cluster(TRIANGLE, [rule("a", RACK, ["to-b"]), rule("b", RACK, ["to-c"]), rule("c", RACK, ["hosts"])])
open("am.yml", "w").write("route: {receiver: x}\nreceivers: [{name: x}]\n")
spawn("am.log", "prometheus-alertmanager", "--config.file=am.yml", "--storage.path=am", "--web.listen-address=127.0.0.1:9093", "--cluster.listen-address=")
time.sleep(2)
must("alerts", "--webhook", "http://127.0.0.1:9093/api/v2/alerts", "--after", "1s")
listed = lambda: [(it["labels"]["alertname"], it["endsAt"]) for it in json.loads(get("http://127.0.0.1:9093/api/v2/alerts"))]
need(until(lambda: not status()["webhooks"][0].get("unproved"), 20), "no probe")
first = status()["leader"]
# The partition begins just after the post's TCP handshake. The kernel goes on retransmitting its data.
drop = lambda how: subprocess.run(f"iptables {how} OUTPUT -p tcp --dport 9093 --tcp-flags SYN NONE -m owner --gid-owner {40000 + PORTS[first]} -j MARK --set-mark 7", shell=True, check=True)
subprocess.run("iptables -A INPUT -m mark --mark 7 -j DROP", shell=True, check=True)
drop("-A")
run("submit", lines=[rule("b", RACK, ["to-a"]) | {"seq": 1}])
unsent = lambda: any(int(it.split()[2]) > 400 for it in subprocess.check_output("ss -Htn dport = :9093", shell=True, text=True).splitlines())
need(until(unsent, 10), "no post")
cut([first], PORTS)
need(until(listed, 5), "the next leader didn't page")
must("submit", lines=[rule("b", RACK, ["to-c"]) | {"seq": 2}])
need(until(lambda: not listed(), 6), "it wasn't resolved")
cut([first], PORTS, on=False)
drop("-D")
need(until(listed, 20), "the old post didn't arrive")
need(until(is_whole, 20), "not whole")
if not CONTROL:
    stop(second := status()["leader"], signal.SIGTERM)
    start(second)
until(lambda: not listed(), 130)
print("faults:", run("faults"), " Alertmanager:", listed())
verdict(listed(), "a mended fault goes on firing")
