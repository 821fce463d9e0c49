"""A model on the Hugging Face Hub. Its revision is resolved once, so every file is of the same commit."""

import hashlib
import re
from collections.abc import AsyncGenerator, Mapping
from contextlib import aclosing
from typing import TypeVar
from urllib.parse import quote, unquote

import msgspec
from huggingface_hub import constants, hf_hub_url
from huggingface_hub.utils import build_hf_headers, parse_ratelimit_headers  # type: ignore[attr-defined]

from weightline.common.chunks import Buffer
from weightline.publish.sources.base import SourceFile, bad_file
from weightline.publish.sources.web import Web

T = TypeVar("T")


class _Model(msgspec.Struct):
    sha: str | None = None


class _Large(msgspec.Struct):
    oid: str


class _Entry(msgspec.Struct):
    type: str
    path: str
    oid: str = ""
    size: int = 0
    lfs: _Large | None = None


class Hub(Web):
    """An `hf://` source: one commit of a repository."""

    def __init__(self, url: str) -> None:
        """`hf://ORG/REPO`, with an optional `@REVISION` and then an optional `/FOLDER` or `/FILE`."""
        self._url = url
        self._repo, self._revision, self._within = parse(url)
        if not re.fullmatch(r"\w[\w.-]*(/\w[\w.-]*)?", self._repo, re.ASCII):
            raise bad_file(url, "is not of the form hf://ORG/REPO")
        super().__init__(build_hf_headers(library_name="weightline"))
        self._remote_paths: dict[str, str] = {}
        self._git_ids: dict[str, str] = {}
        """Of the files that Git holds itself. The id of any other is that of its LFS pointer."""
        self._files: list[SourceFile] | None = None

    async def files(self) -> list[SourceFile]:
        """Lists the commit's files.

        The hub's own client is not used, since it waits for ever and retries only some requests.
        """
        if self._files is None:
            api = f"{constants.ENDPOINT}/api/models/{quote(self._repo)}"
            model, _ = await self._ask(f"{api}/revision/{quote(self._revision, safe='')}", _Model)
            self._revision = model.sha or self._revision
            self.address = f"hf://{self._repo}@{self._revision}/{self._within}".rstrip("/")
            tree, entries = f"{api}/tree/{quote(self._revision, safe='')}", []
            query: str | None = "recursive=True&expand=False"
            while query:
                page, query = await self._ask(f"{tree}?{query}", list[_Entry])
                entries += page
            inside = f"{self._within}/" if self._within else ""
            self._files = [
                self._describe(each)
                for each in entries
                if each.type == "file" and f"{each.path}/".startswith(inside)
            ]
        return self._files

    async def _ask(self, url: str, kind: type[T]) -> tuple[T, str | None]:
        """The reply, and the query that gives its next page."""
        body, headers = await self.document(self._url, url)
        following = re.search(r'<[^>?]*\?([^>]*)>\s*;\s*rel="?next', headers.get("link", ""))
        try:
            return msgspec.json.decode(body, type=kind), following[1] if following else None
        except (msgspec.DecodeError, UnicodeDecodeError):
            raise bad_file(
                self._url, "cannot be listed: the reply is not the hub's; check HF_ENDPOINT"
            ) from None

    def _describe(self, entry: _Entry) -> SourceFile:
        path = entry.path.removeprefix(self._within).lstrip("/") or entry.path.rpartition("/")[2]
        self._remote_paths[path] = entry.path
        # A gated repository shows asterisks in place of its hashes to those who lack access.
        sha256 = entry.lfs.oid if entry.lfs and "*" not in entry.lfs.oid else None
        if entry.lfs is None and re.fullmatch("[0-9a-f]{40}", entry.oid):
            self._git_ids[path] = entry.oid
        return SourceFile(path, entry.size, entry.oid, sha256)

    def vouches_for(self, file: SourceFile) -> bool:
        return file.sha256 is not None or file.path in self._git_ids

    async def _stream(self, file: SourceFile, start: int, end: int) -> AsyncGenerator[Buffer]:
        """A whole file's last piece is given only once the file has matched its id."""
        stated = self._git_ids.get(file.path) if (start, end) == (0, file.bytes) else None
        blob, left = hashlib.sha1(b"blob %d\0" % file.bytes), end - start
        async with aclosing(super()._stream(file, start, end)) as pieces:
            async for piece in pieces:
                if stated:
                    blob.update(piece)
                    if not (left := left - len(piece)) and blob.hexdigest() != stated:
                        raise bad_file(file.path, "came with other bytes than the hub lists; try again")
                yield piece

    def url_of(self, file: SourceFile) -> str:
        return hf_hub_url(self._repo, self._remote_paths[file.path], revision=self._revision)

    def pause_asked_s(self, headers: Mapping[str, str]) -> float:
        limit = parse_ratelimit_headers(headers)
        return limit.reset_in_seconds if limit and not limit.remaining else super().pause_asked_s(headers)

    def explain(self, status: int, headers: Mapping[str, str], body: str) -> str:
        code, said = headers.get("x-error-code"), headers.get("x-error-message")
        if code == "GatedRepo":
            return "the model is gated; accept its terms on the hub, and set HF_TOKEN"
        if code == "RevisionNotFound":
            return f"it has no revision {self._revision!r}"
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
    if not parts[0]:
        raise bad_file(url, "has no revision after the @; leave the @ out for main")
    length = 3 if parts[0] == "refs" else 1
    return location, unquote("/".join(parts[:length])), "/".join(parts[length:])
