"""All disks are lost. A proxy in front of the Alertmanager answers 429 once, to the restored cluster's question. It is never asked again:
a rack that is lost everywhere is forgotten, and the alert of a mended fault stays for 30 days.

Control: that one answer is 503.
"""
from scene import *

failures = [503 if CONTROL else int(os.environ.get("STATUS", 429))]
class Proxy(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.answer(failures.pop(), b"") if failures else self.do_POST()
    def do_POST(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0))) or None
        request = urllib.request.Request("http://127.0.0.1:9093" + self.path, body, {"content-type": "application/json"})
        self.answer(200, urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).read())
    def answer(self, status, body):
        self.send_response(status); self.send_header("content-length", len(body)); self.end_headers(); self.wfile.write(body)
    def log_message(self, *_): pass
threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 9094), Proxy).serve_forever, daemon=True).start()

c, w = paging([1])
c.must("alerts", "--webhook", "http://127.0.0.1:9094/api/v2/alerts", "--after", "1s")
settle(c, 1)
backup(c)
w.set(2, state(2, "ok"))
settle(c, 1)
w.set(2, state(2, "gone"))
w.set(1, state(1, "null1"))
until(lambda: pages_for(1) and any("owed" in it["annotations"] for it in listed())) or scene("no pages")
c.stop(*c.logs)
for name in c.logs[1:]:
    shutil.rmtree(name)
restore(c)
until(lambda: not failures) or scene("the Alertmanager wasn't asked")
w.resync()
w.set(1, state(1, "ok"))
settle(c, 12)
status = c.run("faults")[0]
finish(pages_for(1) or status == 0, f"{P(1)} is mended and {P(2)} is lost; `faults` exits with {status}, and these fire: {firing()}")
