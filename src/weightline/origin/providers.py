"""The settings of a bucket's provider, for the few decisions that obstore leaves to its caller."""

import json
import os
import re
from collections.abc import Mapping
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

CHECKS_ITSELF = "checks_itself"
"""This option says that the store finds and mends rot by itself."""
PROMOTED_FROM = "promoted_from"
"""This one names the promoted mirror that a configured origin is. Neither is obstore's."""
_PROVIDERS_HOSTS = re.compile(
    r"([\w.-]+\.)?(s3(-fips|-accelerate)?(\.dualstack)?([.-][a-z]{2}(-[a-z]+)+-\d)?(\.vpce)?\.amazonaws\.com"
    r"(\.cn)?|storage\.googleapis\.com|(blob|dfs)\.core\.(windows\.net|usgovcloudapi\.net|chinacloudapi\.cn))"
)
"""Not all of amazonaws.com, where anybody's server may have a name."""
_PREFIXES = {"s3": "aws_", "s3a": "aws_", "gs": "google_"}
_SPELLINGS = {
    "endpoint": ("endpoint_url_s3", "endpoint_url", "endpoint", "storage_endpoint", "base_url"),
    "region": ("region", "default_region"),
    "account_name": ("storage_account_name", "account_name"),
}
"""The settings that say where a bucket is, each with all of obstore's names for it."""
_STYLE = "virtual_hosted_style_request"
_SECRETS = (
    "secret_access_key",
    "account_key",
    "storage_account_key",
    "access_key",
    "storage_access_key",
    "service_account",
    "service_account_key",
)


class Provider:
    """Looks a setting up as obstore does: in the options, and then in the provider's variables."""

    def __init__(self, scheme: str, options: Mapping[str, str]) -> None:
        self._prefix = _PREFIXES.get(scheme, "azure_")
        self._options = {k.lower(): v for k, v in options.items() if k not in (CHECKS_ITSELF, PROMOTED_FROM)}
        given = {key.removeprefix(self._prefix) for key in self._options}
        if not given.isdisjoint(_SECRETS) and "skip_signature" not in given:
            # A variable that is meant for a public bucket must not turn these keys off.
            self._options["skip_signature"] = "false"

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
    def is_real(self) -> bool:
        """Whether it is Amazon's, Google's or Microsoft's own service, and no other with its protocol."""
        if self.flag("use_emulator", "storage_use_emulator", "object_store_use_emulator"):
            return False
        return not self.endpoint or bool(_PROVIDERS_HOSTS.fullmatch(urlsplit(self.endpoint).hostname or ""))

    @property
    def whereabouts(self) -> dict[str, str]:
        """Where the bucket is, as far as its URL does not say, and who pays. Never a credential."""
        found = {name: self.setting(*spellings) for name, spellings in _SPELLINGS.items()}
        if self._prefix == "google_":
            return {"base_url": url} if (url := self.setting("base_url")) else {}
        if self._prefix == "aws_" and found["endpoint"]:
            # It says whether the endpoint is the bucket's own host.
            found[_STYLE] = str(self.flag(_STYLE)).lower()
        if self._prefix == "aws_" and self.flag("request_payer"):
            found["request_payer"] = "true"
        return {name: value for name, value in found.items() if value}

    def is_where(self, other: "Provider") -> bool:
        """False if the two name different services, servers or accounts, whose buckets may share a name."""
        ours, theirs = self.whereabouts, other.whereabouts
        names = (ours.keys() & theirs.keys()) - {"region", _STYLE}
        same = all(ours[name].rstrip("/") == theirs[name].rstrip("/") for name in names)
        return same and self._prefix == other._prefix

    def options_with(self, whereabouts: Mapping[str, str]) -> dict[str, str]:
        """The options with these settings, in place of any spelling of them. obstore refuses two."""
        replaced = {spelling for name in whereabouts for spelling in _SPELLINGS.get(name, (name,))}
        kept = (item for item in self._options.items() if item[0].removeprefix(self._prefix) not in replaced)
        return dict(kept) | dict(whereabouts)

    def arguments(self) -> dict[str, Any]:
        """For obstore, which adds the variables. Those for another bucket must not outdo the options."""
        given = {key.removeprefix(self._prefix): value for key, value in self._options.items()}
        config: dict[str, Any] = dict(self._options)
        if self._prefix != "aws_":
            return {"config": config}
        endpoint = given.get("endpoint_url") or given.get("endpoint")
        if endpoint and "AWS_ENDPOINT_URL_S3" in os.environ:
            config["aws_endpoint_url_s3"] = endpoint
        keys = {name: given.get(name) for name in ("access_key_id", "secret_access_key")}
        has_own_token = "session_token" in given or "token" in given
        if all(keys.values()) and not has_own_token and self._is_for_other_key(keys["access_key_id"]):
            # No option takes a token away.
            return {
                "config": config,
                "credential_provider": lambda: keys | {"token": None, "expires_at": None},
            }
        return {"config": config}

    def _is_for_other_key(self, key_id: str | None) -> bool:
        """Whether the variables hold a session's token that belongs to another key."""
        return "AWS_SESSION_TOKEN" in os.environ and os.environ.get("AWS_ACCESS_KEY_ID") != key_id

    @property
    def google_key(self) -> dict[str, Any]:
        """The credentials that were given by value or by path. Empty if the default ones apply."""
        text = self.setting("service_account_key")
        if not text and (path := self.setting("service_account", "service_account_path")):
            text = Path(path).read_text()
        return dict(json.loads(text or "{}"))
