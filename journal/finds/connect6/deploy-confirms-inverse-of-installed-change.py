"""Python's `deploy` gates X (leaf1 goes by spine2), and its connection is down for 2 s before its `wait`. Meanwhile the router gets that route by itself,
and the agent confirms X. `wait` says `not_pending`, so `deploy` undoes X, and confirms the inverse, which nobody has installed.

For 30 s the record has the old route with nothing pending. Y (spine2 goes back by leaf1) is safe and clear, and real packets loop.
--control: the router doesn't get the route. Needs the `hopcheck` package.
"""
from lab import *
from hopcheck import Client

RACK = "10.1.2.0/24"
fabric()
cluster()
agents("leaf1")
listener, is_first = socket.create_server(("127.0.0.1", 11850)), [True]


def pump(a, b):
    try:
        while data := a.recv(1 << 16):
            if data.startswith(b"POST /v1/wait") and is_first and is_first.pop():
                CONTROL or sh("leaf1", f"ip route replace {RACK} via 10.2.12.1")
                time.sleep(2)
            b.sendall(data)
    except OSError: pass


def relay():
    while True:
        a, b = listener.accept()[0], socket.create_connection(("127.0.0.1", 11800))
        for pair in ((a, b), (b, a)): threading.Thread(target=pump, args=pair, daemon=True).start()


threading.Thread(target=relay, daemon=True).start()
for client, switch, port, via in ((Client("127.0.0.1:11850"), "leaf1", "up2", "10.2.12.1"), (Client(), "spine2", "dn1", "10.2.12.2")):
    verdict = client.deploy({"switch": switch, "ops": [route(RACK, port)]}, lambda _: sh(switch, f"ip route replace {RACK} via {via}"))
    print(f"  {switch} by {port}:", verdict.result, verdict.reason or "", "installed" if verdict.passed else "")
looped = loops()
print("  a real ping loops:", looped)
finish(not looped)
