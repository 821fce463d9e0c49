"""Generated requests, valid and not, against what the OpenAPI document says."""

import subprocess
import sys

from tests.support.clusters.api import Http
from tests.support.clusters.local import publish, run_replicas

CHECKS = (
    "not_a_server_error,status_code_conformance,content_type_conformance,response_schema_conformance,"
    "negative_data_rejection,unsupported_method,ignored_auth"
)

# Real names some of the time, so that the calls get past their 404s.
CONFIG = """
[checks.negative_data_rejection]
expected-statuses = [400, 401, 404, 405, 409, 413]
[dictionaries.versions]
values = ["m:1"]
[dictionaries.starts]
values = ["{start}"]
[parameters]
"path.version" = {{ dictionary = "versions", probability = 0.5 }}
"path.id" = {{ dictionary = "starts", probability = 0.5 }}
"""


def test_replies_match_the_document(up, tmp_path):
    cluster = up(controllers=1, machines=1)
    publish(cluster, "m:1")
    [start] = run_replicas(cluster, "m:1")
    http = Http(cluster)
    (tmp_path / "schemathesis.toml").write_text(CONFIG.format(start=start.id))
    result = subprocess.run(
        [
            *(sys.executable, "-m", "schemathesis.cli", "run", f"{http.url}/v1/openapi.json"),
            *("--header", f"Authorization: Bearer {http.token}", "--checks", CHECKS),
            *("--exclude-path", "/v1/events", "--exclude-path-regex", "^/v1/catalog|/stream$"),
            *("--phases", "coverage,fuzzing", "--max-examples", "15", "--generation-deterministic"),
            *("--suppress-health-check", "all"),
        ],
        cwd=tmp_path,
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, "\n".join(
        line[:300] for line in (result.stdout + result.stderr).split("\n")
    )
