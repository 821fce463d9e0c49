"""The settings of a bucket's provider, for the few decisions that obstore leaves to its caller."""

import json
import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any

_PREFIXES = {"s3": "aws_", "s3a": "aws_", "gs": "google_"}


class Provider:
    """Looks a setting up as obstore does: in the options, and then in the provider's variables."""

    def __init__(self, scheme: str, options: Mapping[str, str]) -> None:
        self._prefix = _PREFIXES.get(scheme, "azure_")
        self._options = {key.lower(): value for key, value in options.items()}

    def setting(self, *names: str) -> str | None:
        keys = [prefix + name for name in names for prefix in ("", self._prefix)]
        given = [self._options.get(key) for key in keys]
        found = [os.environ.get((self._prefix + name).upper()) for name in names]
        return next(filter(None, given + found), None)

    def flag(self, *names: str) -> bool:
        return str(self.setting(*names)).lower() in ("1", "true", "yes", "y", "on")

    @property
    def endpoint(self) -> str | None:
        """The configured endpoint, or None for the provider's own service."""
        if self._prefix == "google_":
            return self.setting("base_url") or self.google_key.get("gcs_base_url")
        return self.setting("endpoint_url_s3", "endpoint_url", "endpoint", "storage_endpoint")

    @property
    def google_key(self) -> dict[str, Any]:
        """The credentials that were given by value or by path. Empty if the default ones apply."""
        text = self.setting("service_account_key")
        if not text and (path := self.setting("service_account", "service_account_path")):
            text = Path(path).read_text()
        return dict(json.loads(text or "{}"))
