"""The model server of load.py: server.py RECORD MODE HOST PORT RANK [FURTHER_COPY].

It notes what it and its hooks read, on which GPUs it ran, and when. It answers a GET with what it has loaded.
"""

import fcntl
import hashlib
import json
import mmap
import os
import select
import signal
import socket
import sys
import time

record, mode, host, port, rank, *further = sys.argv[1:]
env = os.environ
me = {
    "id": env.get("WEIGHTLINE_START_ID"),
    "run": os.urandom(6).hex(),
    "machine": env["WEIGHTLINE_MACHINE"],
    "rank": int(rank),
}
out = os.open(record + "/servers.jsonl", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
copies, stop, locks, clash = (
    {},
    [],
    [],
    [],
)  # copies: name -> [version, folder, digest]; the main one has the name "".


def put(kind, **fields):
    os.write(out, (json.dumps(dict(k=kind, t=time.time(), **me, **fields)) + "\n").encode())


def content(path):
    """On real disks, a third of the servers read past the page cache, and a third first ask the kernel to drop it."""
    with open(path, "rb", buffering=0) as file:
        way = int(me["run"], 16) % 3 if os.path.exists(record + "/real-disks") else 0
        if way == 1:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        elif way == 2:
            try:
                with (
                    open(os.open(path, os.O_RDONLY | os.O_DIRECT), "rb", buffering=0) as direct,
                    mmap.mmap(-1, (os.path.getsize(path) // 4096 + 1) * 4096) as buffer,
                ):
                    return buffer[: direct.readinto(buffer)]
            except OSError as error:
                if error.errno != 22:  # A tmpfs may have no direct reads.
                    raise
        return file.readall()


def digest(root):
    try:
        paths = [os.path.join(d, f) for d, _, fs in os.walk(root) for f in fs]
        lines = [f"{os.path.relpath(p, root)} {hashlib.sha256(content(p)).hexdigest()}\n" for p in paths]
        return hashlib.sha256("".join(sorted(lines)).encode()).hexdigest()[:16]
    except OSError as error:
        return repr(error)


def read(when, *names):
    for name in names or list(copies):
        version, folder, _ = copy = copies[name]
        put("read", when=when, name=name, version=version, digest=(found := digest(folder)))
        copy[2] = copy[2] or found


def launch(version, folder):
    try:
        others = os.listdir(env["WEIGHTLINE_AGENT_DIR"] + "/copies")
    except OSError:
        others = []
    put("launch", version=version, gpus=gpus, mode=mode, others=others)
    copies.update({"": [version, folder, None]} | {"with": [None, each, None] for each in further})
    read("launch")
    if mode == "bad":
        put("quit")
        os._exit(3)


signal.signal(signal.SIGTERM, lambda *_: stop or (stop.append(1), put("term")))
gpus = [int(g) for g in env.get("CUDA_VISIBLE_DEVICES", "").split(",") if g]
for gpu in gpus:
    locks.append(open(f"{record}/locks/{me['machine']}-{gpu}", "w"))
    try:
        fcntl.flock(locks[-1], fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError:
        clash.append(gpu)
put("begin", gpus=gpus, clash=clash)
if me["id"]:
    launch(env["WEIGHTLINE_VERSION"], env["WEIGHTLINE_MODEL_DIR"])
if mode == "slow":
    time.sleep(2)
listener = socket.create_server((host, int(port)))
put("ready")
began = noted = hashed = time.time()
well = True
while not stop:
    now = time.time()
    if mode == "flap" and well != ((now - began) % 24 < 8):
        well = not well
        put("health", well=well)
    if select.select([listener], [], [], 0.25)[0]:
        try:
            with listener.accept()[0] as peer:
                peer.settimeout(2)
                data = peer.recv(8192)
                while data.startswith(b"POST") and not data.endswith(b"}") and (more := peer.recv(8192)):
                    data += more
                if data.startswith(b"POST"):
                    hook, body = data.split()[1].decode()[1:], json.loads(data.partition(b"\r\n\r\n")[2])
                    if hook == "die":
                        put("quit")
                        os._exit(3)
                    if not me["id"]:
                        me["id"] = body["id"]
                        launch(body["version"], body["path"])
                    else:
                        put(
                            "hook",
                            hook=hook,
                            name=(name := body.get("name", "")),
                            version=body.get("version"),
                        )
                        time.sleep(os.urandom(1)[0] / 400)
                        if hook == "detach":
                            copies.pop(name, None)
                        else:
                            copies[name] = [body["version"], body["path"], None]
                            read(hook, name)
                        put("hooked", hook=hook, name=name, version=body.get("version"))
                text = json.dumps(dict(me, t=time.time(), has={n: [c[0], c[2]] for n, c in copies.items()}))
                peer.sendall(
                    f"HTTP/1.0 {'200 OK' if well else '503 Unwell'}\r\nContent-Length: {len(text)}\r\n\r\n{text}".encode()
                )
        except (OSError, ValueError):
            pass
    if now - noted > 1:
        noted = now
        put("alive")
    if now - hashed > 8:
        hashed = now
        read("running")
    if mode == "crash" and now - began > 4:
        put("quit")
        os._exit(3)
if mode == "linger":  # The pin and the GPUs must stay ours.
    time.sleep(2.5)
read("exit")
put("exit")
