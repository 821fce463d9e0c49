"""A registry's login that Docker saved as an identity token, as it does for Azure's registry, is not used."""

import base64
import hashlib
import json
import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl

from kit import CONTROL, Small, judge, safetensors, said

USER, SECRET, WEIGHTS = "00000000-0000-0000-0000-000000000000", "made-up-refresh-token", safetensors("w")
LAYER = {
    "mediaType": "application/octet-stream",
    "digest": "sha256:" + hashlib.sha256(WEIGHTS).hexdigest(),
    "size": len(WEIGHTS),
    "annotations": {"org.opencontainers.image.title": "model.safetensors"},
}


def basic(password):
    return base64.b64encode(f"{USER}:{password}".encode()).decode()


class Registry(BaseHTTPRequestHandler):
    """It takes the secret either in OAuth's way or as a password."""

    def do_GET(self):
        form = dict(parse_qsl(self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()))
        if self.path.startswith("/token"):
            is_known = (
                form.get("refresh_token") == SECRET
                or self.headers["Authorization"] == f"Basic {basic(SECRET)}"
            )
            body = b'{"access_token": "granted"}'
        else:
            is_known = self.headers["Authorization"] == "Bearer granted"
            body = (
                WEIGHTS
                if "/blobs/" in self.path
                else json.dumps({"schemaVersion": 2, "layers": [LAYER]}).encode()
            )
        self.send_response(200 if is_known else 401)
        self.send_header(
            "WWW-Authenticate", f'Bearer realm="http://{self.headers["Host"]}/token",service="registry"'
        )
        self.send_header("Content-Length", str(len(body) * is_known))
        self.end_headers()
        self.wfile.write(body * is_known)

    do_POST = do_GET

    def log_message(self, *_):
        pass


def main():
    lab, server = Small(), ThreadingHTTPServer(("127.0.0.1", 0), Registry)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    host = f"127.0.0.1:{server.server_port}"
    login = {"auth": basic(SECRET)} if CONTROL else {"auth": basic(""), "identitytoken": SECRET}
    Path(lab.tmp, "config.json").write_text(json.dumps({"auths": {host: login}}))
    os.environ["DOCKER_CONFIG"] = lab.tmp
    result = lab.cli("publish", "model:1", f"oci://{host}/acme/model:1", "--warm", 0)
    assert result.returncode == 0 or "401" in result.stderr, said(result)
    return result.returncode != 0, f"after a login, the publish gave {said(result)}"


judge(main)
