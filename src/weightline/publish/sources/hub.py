"""A model on the Hugging Face Hub. Its revision is resolved once, so every file is of the same commit."""

import asyncio
import re
from collections.abc import Mapping
from urllib.parse import unquote

from huggingface_hub import HfApi, RepoFile, errors, hf_hub_url
from huggingface_hub.utils import build_hf_headers, parse_ratelimit_headers  # type: ignore[attr-defined]

from weightline.publish.sources import streaming
from weightline.publish.sources.base import SourceFile, bad_file
from weightline.publish.sources.web import PASSING_STATUSES, Web

_LISTING_ATTEMPTS = 7
_PASSING_ERRORS = re.compile(r"Timeout|ConnectError|ReadError|RemoteProtocolError")


class Hub(Web):
    most_bytes_a_request = 10**10
    """The hub sends no reply of over 50 GB."""

    def __init__(self, url: str) -> None:
        """`hf://ORG/REPO`, with an optional `@REVISION` and then an optional `/FOLDER` or `/FILE`."""
        self._url = url
        self._repo, self._revision, self._within = parse(url)
        super().__init__(build_hf_headers(library_name="weightline"))
        self._remote_paths: dict[str, str] = {}
        self._files: list[SourceFile] | None = None

    async def files(self) -> list[SourceFile]:
        if self._files is None:
            self._files = [self._describe(entry) for entry in await self._list_patiently()]
        return self._files

    async def _list_patiently(self) -> list[RepoFile]:
        for failures in range(1, _LISTING_ATTEMPTS + 1):
            asked_s = 0.0
            try:
                return await asyncio.to_thread(self._list)
            except errors.RevisionNotFoundError:
                raise bad_file(self._url, f"has no revision {self._revision!r}") from None
            except errors.HfHubHTTPError as error:
                status, headers = error.response.status_code, error.response.headers
                problem = self.explain(status, headers, error.response.text)
                if status not in PASSING_STATUSES:
                    break
                asked_s = self.pause_asked_s(headers) if status in (429, 503) else 0.0
            except Exception as error:  # The hub's client lets its HTTP library's errors through.
                problem = " ".join(str(error).split())[:200]
                if type(error).__name__ == "ProxyError":
                    problem = f"the proxy answered {problem}; check HTTPS_PROXY and NO_PROXY"
                if not _PASSING_ERRORS.search(type(error).__name__):
                    break
            if failures < _LISTING_ATTEMPTS:
                await streaming.pause(failures + 1, asked_s)
        raise bad_file(self._url, f"cannot be listed: {problem}")

    def _list(self) -> list[RepoFile]:
        api = HfApi()
        self._revision = api.model_info(self._repo, revision=self._revision, timeout=30).sha or self._revision
        entries = api.list_repo_tree(self._repo, revision=self._revision, recursive=True)
        inside = f"{self._within}/" if self._within else ""
        return [
            entry for entry in entries if isinstance(entry, RepoFile) and f"{entry.path}/".startswith(inside)
        ]

    def _describe(self, entry: RepoFile) -> SourceFile:
        path = entry.path.removeprefix(self._within).lstrip("/") or entry.path.rpartition("/")[2]
        self._remote_paths[path] = entry.path
        # A gated repository shows asterisks in place of its hashes to those who lack access.
        sha256 = entry.lfs.sha256 if entry.lfs and "*" not in entry.lfs.sha256 else None
        return SourceFile(path, entry.size, entry.blob_id, sha256)

    def url_of(self, file: SourceFile) -> str:
        return hf_hub_url(self._repo, self._remote_paths[file.path], revision=self._revision)

    def pause_asked_s(self, headers: Mapping[str, str]) -> float:
        limit = parse_ratelimit_headers(headers)
        return limit.reset_in_seconds if limit and not limit.remaining else super().pause_asked_s(headers)

    def explain(self, status: int, headers: Mapping[str, str], body: str) -> str:
        code, said = headers.get("x-error-code"), headers.get("x-error-message")
        if code == "GatedRepo":
            return "the model is gated; accept its terms on the hub, and set HF_TOKEN"
        if status == 429:
            return "the hub's rate limit was reached (429); try again later, or set HF_TOKEN for a higher one"
        if code == "RepoNotFound" or status == 401:
            return "it was not found; check the name, and if it is private set a valid HF_TOKEN"
        if said:
            return f"the hub answered {status} ({said[:200]})"
        if status in (403, 407):
            return f"a proxy or firewall, it seems, answered {status}; check HTTPS_PROXY and HF_ENDPOINT"
        return f"the hub answered {status}" + ("; check the name and the revision" if status == 404 else "")


def parse(url: str) -> tuple[str, str, str]:
    """The repository, the revision and the path within."""
    location, at, pinned = url.partition("://")[2].removeprefix("models/").strip("/").partition("@")
    if not at:
        parts = location.split("/")
        return "/".join(parts[:2]), "main", "/".join(parts[2:])
    parts = pinned.split("/")
    length = 3 if parts[0] == "refs" else 1
    return location, unquote("/".join(parts[:length])) or "main", "/".join(parts[length:])
