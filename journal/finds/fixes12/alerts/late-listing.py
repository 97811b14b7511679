"""script BINARY [--mended] [--small] [--stepwise]. The listing is refused until the cluster has paged for a new outage."""
from scene import *
refuse, seen = [True], []
class Proxy(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        log("GET", refuse[0]); seen.append(refuse[0]); self.answer(429, b"") if refuse[0] else self.do_POST()
    def do_POST(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0))) or None
        if body and body.strip() != b"[]": log("POST", [(a["labels"], a.get("endsAt")) for a in json.loads(body)])
        request = urllib.request.Request("http://127.0.0.1:9093" + self.path, body, {"content-type": "application/json"})
        self.answer(200, urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).read())
    def answer(self, status, body):
        self.send_response(status); self.send_header("content-length", len(body)); self.end_headers(); self.wfile.write(body)
    def log_message(self, *_): pass
threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 9094), Proxy).serve_forever, daemon=True).start()
nets = [f"10.{100 + i // 250}.{i % 250}.0/24" for i in range(2 if "--small" in sys.argv else 1500)]
c = Mixed(); w = World(c, [1])
for s in SW: w.tables[s].update({d: good(1)[s] for d in nets})
start_am(); c.begin(w.base()); c.must("alerts", "--webhook", "http://127.0.0.1:9094/api/v2/alerts", "--after", "1s"); c.must("faults")
def put(some, is_up):
    for s in SW:
        for d in some: w.tables[s].update({d: good(1)[s]}) if is_up else w.tables[s].pop(d)
    c.must("submit", "--atomic", "-", lines=[w.line(s, ops=[op(d, good(1)[s] if is_up else None) for d in some]) for s in SW], allow=(0, 1, 3))
settle(c, 1); backup(c); restore(c); w.resync(); settle(c, 4)
put(nets, False); until(lambda: any("owed" in it["annotations"] for it in listed())) or scene("no page"); log("pages")
if "--mended" in sys.argv: put(nets, True); settle(c, 3); log("mended")
refuse[0] = False; until(lambda: False in seen, 20); settle(c, 6); log(firing())
if "--mended" not in sys.argv:
    firing() or finish(True, "the page was lost")
    put(nets, True); log("mended")
until(lambda: not firing(), 20)
log([{k: v[:200] for k, v in it["annotations"].items()} for it in listed()])
finish(bool(listed()), f"`faults` exits with {c.run('faults')[0]}, and these fire: {firing()}")
