"""A small S3 on loopback, with versions, rights by key and archive tiers, and a cluster whose origin it is."""

import atexit
import hashlib
import json
import os
import random
import re
import subprocess
import tempfile
import threading
import time
from dataclasses import dataclass, field
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.sax.saxutils import escape

from installed import Installed
from lab import W, until


@dataclass
class Object:
    data: bytes
    archived: bool = False
    """As in Glacier Flexible Retrieval: HEAD and listings answer as before but for the class, and GET is refused."""
    at: float = field(default_factory=time.time)
    version: str = field(default_factory=lambda: os.urandom(8).hex())

    def __post_init__(self):
        self.etag = f'"{hashlib.md5(self.data).hexdigest()}"'


class S3:
    def __init__(self):
        self.objects, self.parts = {}, {}
        self.denied = set()
        """(access key, bucket, "list" or "read")"""
        self.outage = None
        """A status and a page, with which a gateway answers everything."""
        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        server.s3, server.handle_error = self, lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.endpoint = f"http://127.0.0.1:{server.server_port}"

    def env(self, key):
        return {
            "AWS_ENDPOINT_URL": self.endpoint,
            "AWS_ACCESS_KEY_ID": key,
            "AWS_SECRET_ACCESS_KEY": "made-up",
            "AWS_REGION": "us-east-1",
        }

    def archive(self):
        """What a transition rule does. By default it leaves objects under 128 KB alone."""
        large = [each for each in self.objects.values() if len(each.data) >= 128 * 1024]
        for each in large:
            each.archived = True
        return len(large)


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def reply(self, status, body=b"", headers=()):
        body = body.encode() if isinstance(body, str) else body
        self.send_response(status)
        for name, value in (("Content-Length", len(body)), *headers):
            self.send_header(name, str(value))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def refuse(self, status, code, message=""):
        self.reply(status, f"<Error><Code>{code}</Code><Message>{message or code}</Message></Error>")

    def do_GET(self):
        s3, url = self.server.s3, urlsplit(self.path)
        path, query = unquote(url.path)[1:], dict(parse_qsl(url.query, True))
        bucket = path.partition("/")[0]
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if s3.outage:
            return self.reply(*s3.outage, [("Content-Type", "text/html")])
        who = re.search(r"Credential=(\w+)", self.headers.get("Authorization", "") + url.query)[1]
        may_list = (who, bucket, "list") not in s3.denied
        if (not may_list) if "list-type" in query else (who, bucket, "read") in s3.denied:
            return self.refuse(403, "AccessDenied", "Access Denied")
        if "list-type" in query:
            listed = "".join(
                f"<Contents><Key>{escape(key)}</Key><Size>{len(each.data)}</Size><ETag>{each.etag}</ETag>"
                f"<LastModified>{time.strftime('%FT%T.000Z', time.gmtime(each.at))}</LastModified>"
                f"<StorageClass>{'GLACIER' if each.archived else 'STANDARD'}</StorageClass></Contents>"
                for name, each in sorted(s3.objects.copy().items(), key=lambda pair: pair[0])
                if name.startswith(f"{bucket}/{query.get('prefix', '')}")
                and (key := name.partition("/")[2]) > query.get("start-after", "")
            )
            return self.reply(200, f"<ListBucketResult>{listed}</ListBucketResult>")
        if self.command in ("GET", "HEAD"):
            return self.read(s3.objects.get(path), query, may_list)
        if "delete" in query:
            keys = re.findall("<Key>(.*?)</Key>", body.decode())
            for key in keys:
                s3.objects.pop(f"{bucket}/{key}", None)
            return self.reply(
                200,
                "<DeleteResult>%s</DeleteResult>"
                % "".join(f"<Deleted><Key>{k}</Key></Deleted>" for k in keys),
            )
        if "uploads" in query:
            return self.reply(200, "<R><UploadId>u</UploadId></R>")
        if self.command == "DELETE":
            s3.objects.pop(path, None)
            return self.reply(204)
        if "partNumber" in query:
            s3.parts.setdefault(path, {})[int(query["partNumber"])] = body
        elif self.command == "POST":
            s3.objects[path] = Object(b"".join(part for _, part in sorted(s3.parts.pop(path).items())))
        elif "If-None-Match" in self.headers and path in s3.objects:
            return self.refuse(412, "PreconditionFailed")
        else:
            s3.objects[path] = Object(body)
        self.reply(200, "<R><ETag>e</ETag></R>", [("ETag", '"e"')])
        return None

    def read(self, found, query, may_list):
        if not found or query.get("versionId", found.version) != found.version:
            return (
                self.refuse(404, "NoSuchKey")
                if may_list
                else self.refuse(403, "AccessDenied", "Access Denied")
            )
        if found.archived and self.command == "GET":
            return self.refuse(
                403, "InvalidObjectState", "The operation is not valid for the object's storage class"
            )
        headers = [
            ("ETag", found.etag),
            ("Last-Modified", formatdate(found.at, usegmt=True)),
            ("x-amz-version-id", found.version),
        ]
        headers += [("x-amz-storage-class", "GLACIER")] * found.archived
        if asked := re.match(r"bytes=(\d+)-(\d+)", self.headers.get("Range", "")):
            first, last = int(asked[1]), min(int(asked[2]), len(found.data) - 1)
            return self.reply(
                206,
                found.data[first : last + 1],
                [*headers, ("Content-Range", f"bytes {first}-{last}/{len(found.data)}")],
            )
        self.reply(200, found.data, headers)
        return None

    do_HEAD = do_PUT = do_POST = do_DELETE = do_GET

    def log_message(self, *_):
        pass


class OnBucket(Installed):
    """One controller, and agents with disks of 100 MB. Nodes have the key `nodes`, and commands the key `person`."""

    def __init__(self, s3, *machines):
        self.tmp = tempfile.mkdtemp(prefix="repro-")
        self.dir = self.tmp + "/setup"
        self.host = "127.%d.%d.%d" % tuple(random.randrange(2, 250) for _ in range(3))
        self.running, self._ports = {}, iter(range(21100, 30000, 2))
        atexit.register(self.close)
        os.environ.update(s3.env("person"))
        init = [
            W,
            "init",
            "--dir",
            self.dir,
            "--origin",
            "s3://origin/live",
            "--controller",
            self.host + ":21010",
        ]
        subprocess.run(init, check=True, capture_output=True)
        self.c = json.loads(Path(self.dir, "cluster.json").read_text())
        self.run("c0", "controller", "--dir", self.dir + "/c0", env=s3.env("nodes"))
        assert until(lambda: self.cli("status").returncode == 0, 90), self.log("c0")
        for name in machines:
            self.agent(name, env=s3.env("nodes"))
            assert self.ready(name), self.log(name)

    def runs(self, version, limit=30):
        """Starts and stops one server, and says how far it got."""
        (start,) = self.wait(self.start(version), limit=limit)
        self.stop([start])
        return start["state"] == "running", f"{start['state']} {start.get('reason') or ''}"


def said(result):
    return f"exit {result.returncode}: " + " ".join((result.stdout + result.stderr).split())[:330]
