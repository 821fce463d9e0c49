"""Checks of what an operator says about the place of the origin or of a mirror, which is its `role`."""

import re
from contextlib import suppress
from typing import Any
from urllib.parse import urlsplit

from weightline.origin.errors import is_panic
from weightline.origin.providers import CHECKS_ITSELF, PROMOTED_FROM
from weightline.records.reasons import Code, WeightlineError

_BUCKET_SCHEMES = ("s3", "gs", "az")
_SECRET_WORDS = (
    "secret",
    "password",
    "token",
    "access_key",
    "account_key",
    "sas_key",
    "master_key",
    "sse_customer",
)
_LOGIN = re.compile(r"(\w+://)?[^/:]*:[^/]*@")


def is_bucket(role: str, url: str) -> bool:
    is_path = "/" in url.rstrip("/")
    scheme = urlsplit(url).scheme if "://" in url else None if is_path else "https"
    if scheme not in (*_BUCKET_SCHEMES, "http", "https"):
        raise WeightlineError(
            Code.BAD_CONFIG,
            f"--{role} {url}: write s3://, gs:// or az://BUCKET/PREFIX, or the {role}'s host",
        )
    return scheme in _BUCKET_SCHEMES


def check_options(role: str, url: str, options: dict[str, str]) -> None:
    """Checks the bucket's options now, before they are given to every node."""
    from obstore.exceptions import GenericError, UnknownConfigurationKeyError
    from obstore.store import from_url

    for option, value in options.items():
        if (role, option) == ("origin", PROMOTED_FROM):
            continue
        if option == CHECKS_ITSELF:
            if value not in ("true", "false"):
                raise WeightlineError(Code.BAD_CONFIG, f"--{role}-option {option} is either true or false")
            continue
        # Every token that may read, a team's too, is shown a mirror's options.
        has_login = role == "mirror" and _LOGIN.match(value)
        if has_login or any(word in option.lower() for word in _SECRET_WORDS):
            raise WeightlineError(
                Code.BAD_CONFIG,
                f"--{role}-option {option} would reach every node and client; "
                "give each its own storage credentials through its environment",
            )
        if not is_bucket(role, url):
            raise WeightlineError(
                Code.BAD_CONFIG,
                f"--{role}-option is for a bucket; write --{role} s3://BUCKET, or leave it out",
            )
        try:
            # This makes no request. Other settings that it finds missing may be in the nodes' environment.
            with suppress(GenericError):
                known: Any = {} if option == "allow_http" else {option: options[option]}
                from_url(url, config=known)
        except BaseException as error:
            # It panics at an option of its HTTP client, such as `timeout`.
            if not (isinstance(error, UnknownConfigurationKeyError) or is_panic(error)):
                raise
            raise WeightlineError(
                Code.BAD_CONFIG, f"--{role}-option {option} is not an option that obstore has for {url}"
            ) from None
