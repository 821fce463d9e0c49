"""One team's pass adds a newer link for a file that another team has published with --in-place."""

import hashlib
import os
import re
import time
import urllib.error
import urllib.request

import specs_s3
from kit import CONTROL, Lab, judge


def main():
    s3 = specs_s3.S3()
    os.environ.update(s3.env("person"))
    lab, data = Lab(1, versions=()), os.urandom(3_000_000)
    s3.objects["models/chat/w.dat"] = first = specs_s3.Object(data)
    s3.objects["models/else/w.dat"] = specs_s3.Object(
        data if CONTROL else os.urandom(len(data)), version=first.version
    )
    for words in (
        "team ads",
        "team search",
        "publish search/chat:1 s3://models/chat --in-place --warm 0",
        "token t --role publish --team ads",
    ):
        assert not (result := lab.cli(*words.split())).returncode, result.stderr
    token = lab.ask("GET", "origin-pass", Authorization="Bearer " + result.stdout.split()[0])[1]["token"]

    def origin(method, target, body=None):
        request = urllib.request.Request(
            lab.c["origin"].rstrip("/") + "/weightline" + target,
            body,
            {"Authorization": "Bearer " + token},
            method=method,
        )
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as reply:
                return reply.status, reply.read()
        except urllib.error.HTTPError as error:
            return error.code, b""

    (key,) = re.findall(
        "<Key>(.*?)</Key>", origin("GET", "?prefix=v1/files/" + hashlib.sha256(data).hexdigest())[1].decode()
    )
    kind, _, rest = key.split(".", 2)
    record = origin("GET", "/" + key)[1].replace(b"chat/w.dat", b"else/w.dat")
    status = origin("PUT", f"/{kind}.{time.time_ns() // 10**6:012x}{'0' * 16}.{rest}", record)[0]
    (start,) = lab.wait(lab.start("search/chat:1", runtime="idle"), limit=40)
    return (
        start["state"] != "running",
        f"The second link got {status}. The other team's start is {start['state']}: {start['reason']}",
    )


judge(main)
