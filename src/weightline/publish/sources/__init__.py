"""Where a version's files can come from. Each kind's libraries are imported only when it is used."""

import re
from collections.abc import Sequence
from urllib.parse import unquote, urlsplit

from weightline.common.config import OriginAccess
from weightline.origin.bucket import BUCKET_SCHEMES
from weightline.publish.selection import Selection
from weightline.publish.sources.base import Source
from weightline.publish.sources.folder import Folder
from weightline.records.reasons import Code, WeightlineError

_HUB_PAGE = re.compile(r"https://(?:huggingface|hf)\.co/([\w.-]+/[\w.-]+)(?:/(?:tree|blob)/([^?#]+))?/?")


def open_source(text: str, selection: Selection, origin: OriginAccess, saved: Sequence[str] = ()) -> Source:
    """`saved` are the paths of a version that is being published again, whose files are taken as before."""
    if page := _HUB_PAGE.fullmatch(text):
        text = f"hf://{page[1]}@{page[2] or 'main'}"
    scheme = text.partition("://")[0].lower() if "://" in text else None
    if scheme is None:
        return Folder(text, selection)
    try:
        urlsplit(text)
    except ValueError as error:
        raise WeightlineError(Code.BAD_SOURCE, f"the source is not a valid URL: {error}") from None
    if scheme == "file":
        if urlsplit(text).netloc not in ("", "localhost"):
            raise WeightlineError(Code.BAD_SOURCE, "a file URL takes three slashes and a whole path")
        return Folder(unquote(urlsplit(text).path), selection)
    if scheme in BUCKET_SCHEMES:
        from weightline.publish.sources.objects import Objects

        return Objects(text, origin, as_stored=bool(saved))
    if scheme in ("http", "https"):
        from weightline.publish.sources.web import OneUrl

        return OneUrl(text, saved[0] if saved else None)
    if scheme == "hf":
        from weightline.publish.sources.hub import Hub

        return Hub(text)
    if scheme == "oci":
        from weightline.publish.sources.registry import Registry

        return Registry(text)
    raise WeightlineError(
        Code.BAD_SOURCE,
        f"cannot read {scheme}://; give a folder, or an hf, oci, s3, gs, az, http or https URL",
    )
