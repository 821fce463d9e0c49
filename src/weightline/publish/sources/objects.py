"""A prefix, or one object, in S3, Google Cloud Storage or Azure."""

import os
import re
from collections.abc import AsyncGenerator, Iterator
from contextlib import aclosing, contextmanager, suppress
from itertools import compress
from typing import TYPE_CHECKING

from weightline.common.chunks import Buffer
from weightline.common.config import OriginAccess
from weightline.origin.bucket import BUCKET_SCHEMES, Bucket
from weightline.origin.errors import Gone, InArchive, OddKey
from weightline.origin.layout import ObjectLink
from weightline.origin.providers import Provider
from weightline.origin.tasks import in_parallel
from weightline.publish.selection import way_to
from weightline.publish.sources import bucket_requests
from weightline.publish.sources.base import Source, SourceFile, bad_file, changed, check_encoding
from weightline.publish.sources.streaming import BrokeOff, Streams
from weightline.records.reasons import Code, WeightlineError

if TYPE_CHECKING:
    from obstore import GetOptions, GetResult, ObjectMeta

_ODD_KEY = re.compile(r"(^|/)\.{0,2}(/|$)|[\x00-\x1f\x7f]")
_ODD = "has a key that cannot be a path, with `//`, `.`, `..` or a control character; rename or exclude it"
_PIECE_BYTES = 16 * 1024


class Objects(Source):
    """A source in a bucket."""

    def __init__(self, url: str, origin: OriginAccess, as_stored: bool = False) -> None:
        """The provider's environment variables apply, and in the origin's own bucket its options too.

        With `as_stored`, an object that has a Content-Encoding is taken as it is stored.
        """
        self._as_stored = as_stored
        self._keeps_versions = False
        self._streams = Streams()
        self._url = url
        self._bucket_url, self._prefix = _split(url)
        scheme = url.partition(":")[0].lower()
        variables = Provider(scheme, {})
        # One service has several schemes, such as s3 and s3a.
        theirs, _, bucket = _split(origin.url)[0].partition("://")
        is_origins = theirs in BUCKET_SCHEMES and self._bucket_url == f"{scheme}://{bucket}"
        options = (
            origin.options if is_origins and variables.is_where(Provider(theirs, origin.options)) else {}
        )
        self._bucket = Bucket(OriginAccess(url=self._bucket_url, options=options), trouble=Code.BAD_SOURCE)
        self._whereabouts = {} if options else variables.whereabouts
        self._listed: dict[str, ObjectMeta] = {}

    async def files(self) -> list[SourceFile]:
        folder = f"{self._prefix}/" if self._prefix else ""
        # A marker has lost its slash, and must not replace an object of that name.
        listed = {
            meta["path"].removeprefix(folder): meta
            for meta in sorted(await self._list(folder), key=lambda meta: meta["size"])
            if meta["path"].startswith(folder) and meta["path"] != folder
        }
        filled = {above for path in listed for above in way_to(path)[:-1]}
        empty = [path for path, meta in listed.items() if not meta["size"]]
        verdicts = await in_parallel(lambda path: self._is_marker(path, listed[path], filled), empty)
        markers = set(compress(empty, verdicts))
        self.folders = [path.removesuffix("_$folder$") for path in markers if not _ODD_KEY.search(path)]
        self._listed = {path: meta for path, meta in listed.items() if path not in markers}
        self.within = folder if self._listed else ""
        if not self._listed and self._prefix and not self._url.endswith("/"):
            with suppress(Gone):
                if (meta := await self._bucket.head(self._prefix))["size"]:
                    self._listed = {os.path.basename(self._prefix): meta}
        if not self._listed:
            raise bad_file(self._url, "holds no files; check the bucket's name and the prefix")
        return [
            SourceFile(path, meta["size"], _token(meta), problem=_ODD if _ODD_KEY.search(path) else None)
            for path, meta in self._listed.items()
        ]

    async def list_outside(self, folder: str) -> list[str]:
        with _unless_off_limits():
            paths = [meta["path"] for meta in await self._list(f"{folder}/")]
            return [path for path in paths if path.startswith(f"{folder}/")]
        return []

    async def read_outside(self, path: str) -> bytes | None:
        with _unless_off_limits():
            return await self._bucket.get(path)
        return None

    async def _list(self, folder: str) -> list["ObjectMeta"]:
        """Folder markers come without their last slash."""
        try:
            async with aclosing(self._bucket.pages(folder.rstrip("/"))) as pages:
                # Only an answer of Azure's own can end one of its listings.
                if not self._bucket_url.startswith(("s3", "gs")):
                    return [meta async for page in pages for meta in page]
                # The first page tries the settings and credentials with which the files will be read.
                with suppress(OddKey):
                    await anext(pages, None)
        except Gone:
            return []
        objects = await bucket_requests.list_any_keys(self._bucket.access, folder)
        for meta in objects:
            meta["path"] = meta["path"] if meta["size"] else meta["path"].rstrip("/")
        return objects

    async def _is_marker(self, path: str, meta: "ObjectMeta", filled: set[str]) -> bool:
        """Whether an empty object stands for a folder. Each provider and tool has its own way to say so."""
        if path in filled or path.endswith("_$folder$") or _ODD_KEY.search(path):
            return True
        try:
            reply = await self._bucket.open_object(meta["path"], {"head": True})
        except Gone:
            return True
        facts = {name.lower(): value.lower() for name, value in reply.attributes.items()}
        return "directory" in facts.get("content-type", "") or facts.get("hdi_isfolder") == "true"

    async def read(self, file: SourceFile, start: int, end: int) -> Buffer:
        # One buffer needs no copy, but shows no progress. So it is for first attempts, until one is slow.
        at_once = iter([not self._streams.has_been_slow])
        stream = self._streams.read(
            file.path, lambda at: self._open(file, at, end, next(at_once, False)), start, end
        )
        pieces = [piece async for piece in stream]
        return pieces[0] if len(pieces) == 1 else b"".join(pieces)

    async def _open(
        self, file: SourceFile, at: int, end: int, at_once: bool
    ) -> AsyncGenerator[Buffer | None]:
        try:
            reply = await self._request(file, {"range": (at, end)})
        except WeightlineError as error:
            # Google decompresses such an object on the way, and then states no size and ignores the range.
            if self._bucket_url.startswith("gs:") and re.search("non-partial|Content-Length", str(error)):
                check_encoding(file.path, "gzip")
            raise
        yield None
        try:
            async for piece in self._bucket.pieces(reply, None if at_once else _PIECE_BYTES):
                if (at := at + len(piece)) > end:
                    raise Gone("is longer than it was")
                yield piece
        except Gone:
            raise changed(file.path) from None
        except WeightlineError:
            raise BrokeOff from None

    async def _request(self, file: SourceFile, options: "GetOptions") -> "GetResult":
        """Raises unless the reply is of the object as it was listed."""
        meta = self._listed[file.path]
        if meta["e_tag"]:
            options["if_match"] = meta["e_tag"]
        if meta["version"]:
            options["version"] = meta["version"]
        try:
            reply = await self._bucket.open_object(meta["path"], options)
        except InArchive as error:
            raise bad_file(file.path, f"{error}; restore it at the provider, and publish again") from None
        except Gone:
            raise changed(file.path) from None
        if not self._as_stored:
            check_encoding(file.path, reply.attributes.get("Content-Encoding"))
        if not _same(reply.meta, meta):
            raise changed(file.path)
        return reply

    def vouches_for(self, file: SourceFile) -> bool:
        return bool(self._listed[file.path]["e_tag"])

    async def fingerprint(self, file: SourceFile) -> str | None:
        # A file that is recognised is never read, so its encoding is checked here.
        await self._request(file, {"head": True})
        meta = self._listed[file.path]
        return (
            f"object {self._bucket_url}/{meta['path']} {file.bytes} {file.token}" if meta["e_tag"] else None
        )

    async def link(self, file: SourceFile) -> ObjectLink:
        if self._bucket_url.startswith("gs:") and not self._keeps_versions:
            await bucket_requests.check_google_versioning(self._bucket.access)
            self._keeps_versions = True
        listed = self._listed[file.path]
        version = listed["version"] or (await self._request(file, {"head": True})).meta["version"]
        if not version or version == "null":
            raise bad_file(
                file.path,
                "has no version id, so it could be overwritten: turn on the bucket's versioning and "
                "upload it again, or publish without --in-place",
            )
        listed["version"] = version
        return ObjectLink(self._bucket_url, listed["path"], version, self._whereabouts)


@contextmanager
def _unless_off_limits() -> Iterator[None]:
    """Credentials may be for one prefix alone. Each provider refuses the rest with a code of its own."""
    try:
        yield
    except (Gone, OddKey):
        pass
    except WeightlineError as error:
        if not re.search(r"answered 40[13] ", str(error)):
            raise


def _split(url: str) -> tuple[str, str]:
    """Splits a bucket's URL.

    urlsplit would not do, since `#`, `?` and `%` are ordinary characters in a key.
    """
    scheme, _, rest = url.partition("://")
    bucket, _, prefix = rest.partition("/")
    if not bucket:
        raise WeightlineError(Code.BAD_SOURCE, f"{url!r} names no bucket; write {scheme}://BUCKET/PREFIX")
    return f"{scheme.lower()}://{bucket}", prefix.strip("/")


def _token(meta: "ObjectMeta") -> str:
    return f"{meta['e_tag']} {meta['last_modified'].isoformat()}"


def _same(one: "ObjectMeta", other: "ObjectMeta") -> bool:
    """Whether two ETags are the same. Azure quotes one in a header but not in a listing."""
    return one["size"] == other["size"] and (one["e_tag"] or "").strip('"') == (other["e_tag"] or "").strip(
        '"'
    )
