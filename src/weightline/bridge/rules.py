"""The file of `bridge --scaling`."""

import math
from pathlib import Path
from typing import Annotated, Any

from msgspec import Meta, Struct
from yarl import URL

from weightline.common.toml_file import TomlFile
from weightline.records.limits import MAX_REPLICAS
from weightline.records.names import check_deployment
from weightline.records.reasons import WeightlineError

Seconds = Annotated[float, Meta(ge=0.1, le=1e9)]
PROBES = ("/metrics", "/health", "/healthz", "/ready", "/readyz", "/livez", "/ping")
PROBES_OF_TRITON = ("/v2/health/live", "/v2/health/ready")


class Rule(Struct, frozen=True, forbid_unknown_fields=True):
    max: Annotated[int, Meta(ge=1, le=MAX_REPLICAS)]
    min: Annotated[int, Meta(ge=0)] = 1
    query: Annotated[str, Meta(pattern=r"\S")] | None = None
    target: Annotated[float, Meta(gt=0)] = math.inf
    calm_s: Seconds = 300.0
    hold_s: Seconds = 600.0

    def bounded(self, count: float) -> int:
        return math.ceil(min(max(count, self.min), self.max))


class _Settings(Struct, frozen=True, forbid_unknown_fields=True):
    prometheus: str | None = None
    interval_s: Seconds = 2.0
    probes: tuple[Annotated[str, Meta(pattern="^/")], ...] = (*PROBES, *PROBES_OF_TRITON)
    deployments: dict[str, Any] = {}


class Scaling(_Settings, frozen=True):
    deployments: dict[str, Rule] = {}


def _is_url(text: str) -> bool:
    """A password that spills out of its place would be logged, or sent to another host."""
    try:
        url = URL(text)
    except ValueError:
        return False
    return url.scheme in ("http", "https") and bool(url.host) and "@" not in str(url.relative())


def read_scaling(path: Path) -> Scaling:
    file = TomlFile(path, "scaling file")
    settings = file.convert([], _Settings)
    if settings.prometheus is not None and not _is_url(settings.prometheus):
        raise file.mistake(["prometheus"], "write it like http://HOST:9090, and percent-encode any password")
    rules = {}
    for name in settings.deployments:
        keys = ["deployments", name]
        try:
            check_deployment(name)
        except WeightlineError as error:
            raise file.mistake(keys, str(error)) from None
        rules[name] = rule = file.convert(keys, Rule)
        if rule.min > rule.max:
            raise file.mistake([*keys, "min"], "it is above `max`")
        if (rule.query is None) == math.isfinite(rule.target):
            raise file.mistake(keys, "give both `query` and `target`, or neither")
        if rule.query and not settings.prometheus:
            raise file.mistake([*keys, "query"], 'it needs `prometheus = "URL"` at the top of the file')
    return Scaling(settings.prometheus, settings.interval_s, settings.probes, rules)
