"""A prefix, or one object, in S3, Google Cloud Storage or Azure."""

import os
from contextlib import suppress
from typing import TYPE_CHECKING

from weightline.chunks import Buffer
from weightline.origin.bucket import Bucket, Gone
from weightline.origin.layout import Link
from weightline.protocol.config import OriginAccess
from weightline.publish.sources.base import Source, SourceFile, bad_file, changed
from weightline.records.reasons import Code, WeightlineError

if TYPE_CHECKING:
    from obstore import GetOptions, ObjectMeta

_WHEREABOUTS = {
    "s3": {"AWS_ENDPOINT_URL": "endpoint", "AWS_DEFAULT_REGION": "region", "AWS_REGION": "region"},
    "az": {"AZURE_STORAGE_ACCOUNT_NAME": "account_name"},
}


class Objects(Source):
    def __init__(self, url: str, origin: OriginAccess) -> None:
        """The provider's environment variables apply, and in the origin's own bucket its options too."""
        self._url = url
        self._bucket_url, self._prefix = _split(url)
        options = origin.options if _split(origin.url)[0] == self._bucket_url else {}
        self._bucket = Bucket(OriginAccess(url=self._bucket_url, options=options), trouble=Code.BAD_SOURCE)
        variables = {} if options else _WHEREABOUTS.get(url.partition(":")[0].lower(), {})
        self._whereabouts = {key: os.environ[name] for name, key in variables.items() if os.environ.get(name)}
        self._listed: dict[str, ObjectMeta] = {}

    async def files(self) -> list[SourceFile]:
        folder = f"{self._prefix}/" if self._prefix else ""
        objects: list[ObjectMeta] = []
        with suppress(Gone):
            objects = [meta async for page in self._bucket.pages(self._prefix) for meta in page]
        # obstore drops the slash of a folder marker, so a file is what answers to its name.
        self._listed = {
            meta["path"].removeprefix(folder): meta
            for meta in objects
            if meta["path"].startswith(folder)
            and (meta["size"] or await self._is_file(meta["path"], objects))
        }
        if not self._listed and self._prefix and not self._url.endswith("/"):
            with suppress(Gone):
                if (meta := await self._bucket.head(self._prefix))["size"]:
                    self._listed = {os.path.basename(self._prefix): meta}
        if not self._listed:
            raise bad_file(self._url, "holds no files; check the bucket's name and the prefix")
        return [SourceFile(path, meta["size"], _token(meta)) for path, meta in self._listed.items()]

    async def _is_file(self, key: str, objects: list["ObjectMeta"]) -> bool:
        if key.endswith("_$folder$") or any(meta["path"].startswith(f"{key}/") for meta in objects):
            return False
        return await self._bucket.is_object(key)

    async def read(self, file: SourceFile, start: int, end: int) -> Buffer:
        meta = self._listed[file.path]
        options: GetOptions = {"if_match": meta["e_tag"]} if meta["e_tag"] else {}
        if meta["version"]:
            options["version"] = meta["version"]
        try:
            data, found = await self._bucket.get_range(meta["path"], start, end, options)
        except Gone:
            raise changed(file.path) from None
        if not _same(found, meta) or len(data) != end - start:
            raise changed(file.path)
        return data

    async def fingerprint(self, file: SourceFile) -> str | None:
        meta = self._listed[file.path]
        return (
            f"object {self._bucket_url}/{meta['path']} {file.bytes} {file.token}" if meta["e_tag"] else None
        )

    async def link(self, file: SourceFile) -> Link:
        listed = self._listed[file.path]
        try:
            meta = await self._bucket.head(listed["path"])
        except Gone:
            raise changed(file.path) from None
        if not _same(meta, listed):
            raise changed(file.path)
        version = meta["version"]
        if not version or version == "null":
            raise bad_file(
                file.path,
                "has no version id, so it could be overwritten: turn on the bucket's versioning and "
                "upload it again, or publish without --in-place",
            )
        listed["version"] = version
        return Link(self._bucket_url, listed["path"], version, self._whereabouts)


def _split(url: str) -> tuple[str, str]:
    """Not urlsplit: `#`, `?` and `%` are ordinary characters in a key."""
    scheme, _, rest = url.partition("://")
    bucket, _, prefix = rest.partition("/")
    if not bucket:
        raise WeightlineError(Code.BAD_SOURCE, f"{url!r} names no bucket; write {scheme}://BUCKET/PREFIX")
    return f"{scheme.lower()}://{bucket}", prefix.strip("/")


def _token(meta: "ObjectMeta") -> str:
    return f"{meta['e_tag']} {meta['last_modified'].isoformat()}"


def _same(one: "ObjectMeta", other: "ObjectMeta") -> bool:
    """Azure quotes an ETag in a header but not in a listing."""
    return one["size"] == other["size"] and (one["e_tag"] or "").strip('"') == (other["e_tag"] or "").strip(
        '"'
    )
