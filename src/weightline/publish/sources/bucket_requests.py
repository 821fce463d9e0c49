"""The requests to a bucket for which obstore has no call."""

import asyncio
from datetime import datetime
from typing import TYPE_CHECKING, Any, Literal
from urllib.parse import quote, unquote_plus, urlencode, urlsplit
from xml.etree import ElementTree

from weightline.common.config import OriginAccess
from weightline.origin.bucket import Bucket
from weightline.origin.providers import Provider
from weightline.origin.proxies import is_local
from weightline.publish.sources.base import bad_file
from weightline.publish.sources.web import Web
from weightline.records.reasons import Code, WeightlineError

if TYPE_CHECKING:
    from obstore import ObjectMeta

_GOOGLE = "https://storage.googleapis.com"
_GOOGLE_SCOPES = {
    "GET": "https://www.googleapis.com/auth/devstorage.read_only",
    "DELETE": "https://www.googleapis.com/auth/devstorage.read_write",
}
_Method = Literal["GET", "DELETE"]


async def list_any_keys(access: OriginAccess, folder: str) -> list["ObjectMeta"]:
    """Lists a folder of an S3 or Google bucket to its end, with the keys that are not valid paths.

    obstore gives up at such a key, and takes any reply that has no continuation token for the last page.
    """
    first = {"encoding-type": "url", "prefix": folder}
    onward = {"list-type": "2"}
    objects: dict[str, ObjectMeta] = {}
    places: set[str] = set()
    while True:
        page = await _get(access, first | onward)
        if page.tag.rpartition("}")[2] != "ListBucketResult":
            raise bad_file(access.url, "answers a listing with another page, as a gateway may; try again")
        decode = unquote_plus if page.findtext("{*}EncodingType") == "url" else str
        key = ""
        for one in page.iterfind("{*}Contents"):
            key = decode(one.findtext("{*}Key", ""))
            objects[key] = {
                "path": key,
                "size": int(one.findtext("{*}Size", "0")),
                "e_tag": one.findtext("{*}ETag"),
                "last_modified": datetime.fromisoformat(one.findtext("{*}LastModified", "")),
                "version": None,
            }
        if place := page.findtext("{*}NextContinuationToken", ""):
            onward = {"list-type": "2", "continuation-token": place}
        elif page.findtext("{*}IsTruncated", "").strip().lower() == "true":
            # The server knows only the first version of the call.
            place = decode(page.findtext("{*}NextMarker", "")) or key
            onward = {"marker": place}
        else:
            return list(objects.values())
        if not place or place in places:
            raise bad_file(access.url, "says that its listing goes on, but does not give the rest")
        places.add(place)


async def keeps_versions(access: OriginAccess) -> bool:
    return (await _get(access, {"versioning": ""})).findtext("{*}Status") == "Enabled"


async def check_google_versioning(access: OriginAccess) -> None:
    """Google numbers the generations of every object, but keeps the old ones only with versioning on."""
    try:
        is_on = await keeps_versions(access)
    except WeightlineError as error:
        raise WeightlineError(
            error.reason.code,
            f"--in-place must know that the bucket keeps old versions, but {error}; "
            "allow storage.buckets.get, or publish without --in-place",
        ) from None
    if not is_on:
        raise bad_file(
            access.url,
            "keeps no old versions, so an overwrite would lose the files: turn on its versioning, "
            "or publish without --in-place",
        )


async def list_uploads(access: OriginAccess, folder: str) -> list[tuple[str, str]]:
    """The keys and ids of the first thousand unfinished uploads in parts."""
    uploads = (await _get(access, {"uploads": "", "prefix": folder})).iterfind("{*}Upload")
    return [(one.findtext("{*}Key", ""), one.findtext("{*}UploadId", "")) for one in uploads]


async def abort_upload(access: OriginAccess, key: str, upload_id: str) -> None:
    await _request(access, "DELETE", key, {"uploadId": upload_id})


async def _get(access: OriginAccess, query: dict[str, str]) -> ElementTree.Element:
    try:
        return ElementTree.fromstring(await _request(access, "GET", "", query))
    except ElementTree.ParseError:
        raise bad_file(access.url, "answers with something other than XML") from None


async def _request(access: OriginAccess, method: _Method, key: str, query: dict[str, str]) -> bytes:
    scheme, _, bucket = access.url.partition("://")
    provider, token = Provider(scheme, access.options), None
    target = f"{quote(key)}?{urlencode(query, quote_via=quote)}"
    if scheme == "gs":
        token = await asyncio.to_thread(_google_token, access.url, provider, _GOOGLE_SCOPES[method])
        url = f"{(provider.endpoint or _GOOGLE).rstrip('/')}/{bucket}{'/' if key else ''}{target}"
    else:
        url = await Bucket(access, trouble=Code.BAD_SOURCE).signed_url(method, target)
    headers = {"authorization": f"Bearer {token}"} if token else {}
    web = Web(headers, method=method, ca_file=access.ca_file, proxy=provider.setting("proxy_url"))
    try:
        return (await web.document(access.url, url))[0]
    finally:
        await web.close()


def _google_token(url: str, provider: Provider, scope: str) -> str | None:
    key = provider.google_key
    if key.get("disable_oauth") or provider.flag("skip_signature"):
        return None
    if token := provider.setting("bearer_token"):
        return token
    import google.auth
    import requests
    from google.auth.transport.requests import Request
    from google.oauth2.service_account import Credentials

    class Session(requests.Session):
        def request(self, method: Any, url: Any, *args: Any, **options: Any) -> requests.Response:
            self.trust_env = not is_local(urlsplit(url).hostname or "")
            return super().request(method, url, *args, **options)

    request = Request(Session())
    try:
        if key:
            credentials = Credentials.from_service_account_info(key, scopes=[scope])
        else:
            credentials, _ = google.auth.default([scope], request)
        credentials.refresh(request)
    except (google.auth.exceptions.GoogleAuthError, ValueError) as error:
        raise bad_file(url, f"cannot be asked: {' '.join(str(error).split())[:200]}") from None
    return str(credentials.token)
