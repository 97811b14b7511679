"""One Prometheus scrapes two clusters, as two jobs, with the shipped rules (which all go `by (job)`). One cluster loses its log.
HopcheckCannotJudge, the only critical rule for that, stays silent. --control: the other cluster isn't scraped.
The rules come from $RULES, or deploy/prometheus/alerts.yml above the program."""
from rig import *
from pathlib import Path

found = [it for folder in Path(BIN).parents for under in ("", "src") if (it := folder / under / "deploy/prometheus/alerts.yml").exists()]
shutil.copy(os.environ.get("RULES") or found[0], "alerts.yml")
cluster(TRIANGLE)
background("up.log", "up", "--dir", f"{DIR}/c", "--network", "network.json", "--port", 12800, "--gateways", 1, "--verifiers", 1, "--replicas", 1)
need(until(lambda: is_ready("up.log"), 40), "no second cluster")
must("load", "--server", "127.0.0.1:12800", lines=[])
jobs = {"hopcheck-east": [f"127.0.0.1:{port + 100 * ('gate' not in name)}" for name, port in PORTS.items()]} | ({} if CONTROL else {"hopcheck-west": ["127.0.0.1:12800"]})
json.dump({"global": {"scrape_interval": "5s", "evaluation_interval": "5s"}, "rule_files": ["alerts.yml"],
           "scrape_configs": [{"job_name": job, "static_configs": [{"targets": it}]} for job, it in jobs.items()]}, open("p.yml", "w"))
spawn("prom.log", "prometheus", "--config.file=p.yml", "--storage.tsdb.path=tsdb", "--web.listen-address=127.0.0.1:9090")
time.sleep(20)
ask = lambda path: json.loads(get("http://127.0.0.1:9090/api/v1/" + path))["data"]
need({it["metric"]["job"] for it in ask("query?query=hopcheck_cluster_ready")["result"]} == set(jobs), "not scraped")
for name in LOGS:
    stop(name)
alerts = lambda: sorted({(it["labels"]["alertname"], it["labels"]["severity"], it["state"]) for it in ask("alerts")["alerts"]})
has_paged = until(lambda: any(it[1:] == ("critical", "firing") for it in alerts()), 110)
print("Prometheus has", alerts())
verdict(not has_paged, "a cluster has given no verdict for 110 s, and nothing critical is even pending")
