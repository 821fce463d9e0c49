"""A model in an OCI registry: an artifact with one file in each layer, or a folder of a container image."""

import asyncio
import base64
import hashlib
import json
import os
import re
import subprocess
from collections.abc import AsyncGenerator, Callable, Mapping
from contextlib import aclosing
from functools import partial
from pathlib import Path
from tempfile import TemporaryFile
from typing import IO, TypeVar
from urllib.parse import urlencode, urlsplit

import aiohttp
import msgspec

from weightline.common.chunks import Buffer
from weightline.common.config import is_loopback
from weightline.publish.sources.base import Source, SourceFile, bad_file
from weightline.publish.sources.layers import Layers
from weightline.publish.sources.web import Web

T = TypeVar("T")

_REFERENCE = re.compile(
    r"oci://(?P<host>[^/@]+)/(?P<repository>[a-z0-9._/-]+?)"
    r"(?:(?=[:@])(?::(?P<tag>\w[\w.-]*))?(?:@(?P<digest>sha256:[0-9a-f]{64}))?(?:/(?P<path>.*))?)?"
)
_MANIFESTS = (
    "application/vnd.oci.image.manifest.v1+json, application/vnd.oci.image.index.v1+json, "
    "application/vnd.docker.distribution.manifest.v2+json, "
    "application/vnd.docker.distribution.manifest.list.v2+json, */*"
)
_TITLE, _FILE_PATH = "org.opencontainers.image.title", "org.cncf.model.filepath"
_IMAGE_CONFIGS = (
    "application/vnd.oci.image.config.v1+json",
    "application/vnd.docker.container.image.v1+json",
)
_MODEL_LAYERS = ("application/vnd.cncf.model.", "application/vnd.kitops.", "application/vnd.docker.ai.")
"""In these formats a layer's type says whether it is an archive, whatever its annotations."""
_PACKED = re.compile(r"\.(tar|t?gz|t?zst|nemo)$", re.IGNORECASE)
"""Names of files that are archives themselves."""
_ZSTD_TWIN = "io.github.containers.compression.zstd"
"""Podman lists the same image again with this, for those who can read zstd."""
_MAX_INDEXES = 8
_MODEL_FOLDER = "models"
"""Where KServe looks for the model in an image."""
_PART_BYTES = 8 * 1024 * 1024


class _Descriptor(msgspec.Struct, rename="camel"):
    digest: str
    size: int
    media_type: str = ""
    annotations: dict[str, str] = {}
    platform: dict[str, object] = {}

    @property
    def name(self) -> str | None:
        return self.annotations.get(_FILE_PATH) or self.annotations.get(_TITLE)

    @property
    def is_archive(self) -> bool:
        """ORAS gives a plain file the media type of a tar layer, and marks the folders that it packs.

        Its Python SDK marks them only by the type of a compressed layer.
        """
        if self.annotations.get("io.deis.oras.content.unpack") == "true":
            return True
        if re.search(r"[.+]tar[.+](gzip|zstd)$", self.media_type) and not _PACKED.search(self.name or ""):
            return True
        is_titled = _TITLE in self.annotations and _FILE_PATH not in self.annotations
        return self.is_tar and (not is_titled or self.media_type.startswith(_MODEL_LAYERS))

    @property
    def is_tar(self) -> bool:
        return bool(re.search(r"[.+]tar([.+]|$)", self.media_type))


class _RootFileSystem(msgspec.Struct):
    diff_ids: list[str] | None = None


class _Config(msgspec.Struct):
    rootfs: _RootFileSystem | None = None


class _Manifest(msgspec.Struct):
    config: _Descriptor | None = None
    layers: list[_Descriptor] = []
    manifests: list[_Descriptor] = []


class Registry(Web):
    """An `oci://` source. Its tag is resolved once, and every layer is checked against its digest."""

    def __init__(self, url: str) -> None:
        """`oci://HOST/REPOSITORY`, with an optional `:TAG` or `@DIGEST` and then an optional `/FOLDER`."""
        if not (parts := _REFERENCE.fullmatch(url.rstrip("/"))):
            raise bad_file(url, "is not of the form oci://HOST/REPOSITORY:TAG")
        super().__init__({"accept": _MANIFESTS}, as_stored=True)
        self._url, self._host, repository = url, parts["host"], parts["repository"]
        self._reference: str = parts["digest"] or parts["tag"] or "latest"
        self._within: str | None = parts["path"]
        self._image, host = f"oci://{self._host}/{repository}", self._host
        if host == "docker.io":
            host, repository = (
                "registry-1.docker.io",
                repository if "/" in repository else f"library/{repository}",
            )
        scheme = "http" if is_loopback(urlsplit(f"//{host}").hostname or "") else "https"
        self._api, self._scope = f"{scheme}://{host}/v2/{repository}", f"repository:{repository}:pull"
        self._files: list[SourceFile] | None = None
        self._outside: dict[str, SourceFile] = {}
        self._unpacked = Layers()

    async def files(self) -> list[SourceFile]:
        if self._files is None:
            manifest = await self._resolve()
            layers = [layer for layer in manifest.layers if not layer.media_type.endswith("empty.v1+json")]
            is_image = not any(layer.name for layer in layers) or await self._is_runnable(manifest)
            within = (self._within or (_MODEL_FOLDER if is_image else "")).strip("/")
            inside = f"{within}/" if within else ""
            blobs, others, archives = [], [], []
            for layer in layers:
                if layer.is_tar if is_image else layer.is_archive:
                    archives.append(layer)
                    await self._unpack(
                        layer, partial(self._unpacked.add, layer.name or layer.digest, inside=inside)
                    )
                elif is_image and layer.name:
                    raise bad_file(self._url, f"is an image, but {layer.name!r} is not a tar layer")
                elif not layer.name:
                    raise bad_file(self._url, f"has a layer of the type {layer.media_type} with no file name")
                elif (path := layer.name.removeprefix("./")).startswith(inside):
                    blobs.append(_as_file(path.removeprefix(inside), layer))
                else:
                    others.append(_as_file(path, layer))
            for number in self._unpacked.linked_layers(inside):
                await self._unpack(archives[number], partial(self._unpacked.add_linked, number))
            self._files, self.folders = blobs + self._unpacked.files(inside), self._unpacked.folders(inside)
            others += self._unpacked.files_outside(inside)
            self.within, self._outside = inside, {file.path: file for file in others}
            if not self._files:
                raise bad_file(self._url, f"has no files in /{within}; name the folder, as in :TAG/FOLDER")
        return self._files

    async def list_outside(self, folder: str) -> list[str]:
        return [path for path in self._outside if path.startswith(f"{folder}/")]

    async def read_outside(self, path: str) -> bytes | None:
        file = self._outside[path]
        return None if file.problem else b"".join(await self.read_whole([file]))

    async def _resolve(self) -> _Manifest:
        reference = self._reference
        for _ in range(_MAX_INDEXES):
            manifest = await self._fetch("manifests", reference, _Manifest)
            if not (choices := [each for each in manifest.manifests if each.platform.get("os") != "unknown"]):
                return manifest
            choices = [each for each in choices if _ZSTD_TWIN not in each.annotations] or choices
            # Weights are the same for every processor.
            chosen = min(choices, key=lambda each: each.platform.get("architecture") != "amd64")
            rivals = {each.digest for each in choices if each.platform in (chosen.platform, {})}
            if len(rivals) > 1 or (not chosen.platform and len(choices) > 1):
                raise bad_file(self._url, f"holds several artifacts; name one, as in @{chosen.digest}")
            reference = chosen.digest
        raise bad_file(self._url, "is an index of indexes without end; name a manifest by its digest")

    async def _is_runnable(self, manifest: _Manifest) -> bool:
        """Whether it is a container image, whose layers are archives even if they have files' names.

        The config's type alone does not tell, since ORAS is given it for registries that take no other.
        """
        config = manifest.config
        if not (config and config.size and config.media_type in _IMAGE_CONFIGS):
            return False
        rootfs = (await self._fetch("blobs", config.digest, _Config)).rootfs
        return bool(rootfs and rootfs.diff_ids)

    async def _fetch(self, place: str, reference: str, kind: type[T]) -> T:
        text, _ = await self.document(self._url, f"{self._api}/{place}/{reference}")
        noun = "manifest" if kind is _Manifest else "config"
        digest = f"sha256:{hashlib.sha256(text).hexdigest()}"
        # The first is what the tag stands for.
        self.address = self.address or f"{self._image}@{digest}/{self._within or ''}".rstrip("/")
        if ":" in reference and reference != digest:
            raise bad_file(self._url, f"came with a {noun} that does not match its digest")
        try:
            return msgspec.json.decode(text, type=kind)
        except (msgspec.DecodeError, UnicodeDecodeError):
            raise bad_file(self._url, f"is not in a registry: the reply is no {noun}") from None

    async def _unpack(self, layer: _Descriptor, add: Callable[[IO[bytes]], None]) -> None:
        blob, sha256 = _as_file(layer.name or layer.digest, layer), hashlib.sha256()
        try:
            with TemporaryFile() as archive:
                async with aclosing(super().parts(blob, _PART_BYTES, 1)) as parts:
                    async for part in parts:
                        await asyncio.gather(
                            *(asyncio.to_thread(f, part) for f in (sha256.update, archive.write))
                        )
                if sha256.hexdigest() != blob.sha256:
                    raise bad_file(blob.path, "came with other bytes than its digest states")
                await asyncio.to_thread(add, archive)
        except OSError as error:
            raise bad_file(
                blob.path, f"cannot be unpacked: {error.strerror}; set TMPDIR to a larger disk"
            ) from None

    def url_of(self, file: SourceFile) -> str:
        return f"{self._api}/blobs/{file.token}"

    async def read(self, file: SourceFile, start: int, end: int) -> Buffer:
        if _is_blob(file):
            return await super().read(file, start, end)
        return await asyncio.to_thread(self._unpacked.read, file, start, end)

    def parts(self, file: SourceFile, part_bytes: int, ahead: int) -> AsyncGenerator[Buffer]:
        return (Web if _is_blob(file) else Source).parts(self, file, part_bytes, ahead)

    def explain(self, status: int, headers: Mapping[str, str], body: str) -> str:
        if status in (401, 403):
            return f"the registry answered {status}; check the name, and run `docker login {self._host}`"
        if status == 404:
            return "the registry answered 404; check the repository and the tag"
        return super().explain(status, headers, body)

    async def log_in(self, reply: aiohttp.ClientResponse) -> bool:
        if reply.history:
            return False  # The challenge is another host's.
        scheme, _, rest = reply.headers.get("www-authenticate", "").partition(" ")
        challenge = dict(re.findall(r'(\w+)="([^"]*)"', rest))
        basic, identity = await asyncio.to_thread(_saved_login, self._host)
        if scheme.lower() != "bearer":
            self.authorization = basic
            return basic is not None
        realm = urlsplit(challenge.get("realm", ""))
        if realm.scheme != "https" and not is_loopback(realm.hostname or ""):
            raise bad_file(self._url, "is in a registry that asks for a login over plain HTTP")
        asked = {"service": challenge.get("service", ""), "scope": self._scope}
        if identity:
            grant = {"grant_type": "refresh_token", "refresh_token": identity, "client_id": "weightline"}
            issuer, query = Web({}, method="POST", form=asked | grant), ""
        else:
            issuer, query = Web({"authorization": basic} if basic else {}), urlencode(asked)
        try:
            url = realm._replace(query="&".join(filter(None, (realm.query, query)))).geturl()
            granted = json.loads((await issuer.document(f"a token for {self._host}", url))[0])
            self.authorization = f"Bearer {granted.get('token') or granted['access_token']}"
        except (ValueError, KeyError, AttributeError):
            raise bad_file(self._url, "is in a registry whose login gives no token") from None
        finally:
            await issuer.close()
        return True

    async def close(self) -> None:
        self._unpacked.close()
        await super().close()


def _is_blob(file: SourceFile) -> bool:
    """Otherwise it was unpacked from a layer."""
    return file.token.startswith("sha256:")


def _as_file(path: str, layer: _Descriptor) -> SourceFile:
    if not re.fullmatch("sha256:[0-9a-f]{64}", layer.digest):
        raise bad_file(path, "has a digest that is not a SHA-256")
    return SourceFile(path, layer.size, layer.digest, layer.digest.removeprefix("sha256:"))


def _saved_login(host: str) -> tuple[str | None, str | None]:
    """What `docker login` or `oras login` saved: a password as a header's value, and an identity token."""
    path = Path(os.environ.get("DOCKER_CONFIG") or Path.home() / ".docker", "config.json")
    server = "https://index.docker.io/v1/" if host == "docker.io" else host
    try:
        config = json.loads(path.read_bytes()) if path.exists() else {}
        if helper := config.get("credHelpers", {}).get(server) or config.get("credsStore"):
            command = [f"docker-credential-{helper}", "get"]
            asked = subprocess.run(command, input=server.encode(), capture_output=True, timeout=60)
            if asked.returncode == 0:
                if (login := json.loads(asked.stdout))["Username"] == "<token>":
                    return None, login["Secret"]
                pair = "{Username}:{Secret}".format_map(login)
                return f"Basic {base64.b64encode(pair.encode()).decode()}", None
    except (OSError, ValueError, KeyError, subprocess.TimeoutExpired) as error:
        raise bad_file(str(path), f"gives no login for {host}: {error}") from None
    logins = config.get("auths", {})
    saved = logins.get(server) or logins.get(f"https://{server}") or {}
    return f"Basic {saved['auth']}" if saved.get("auth") else None, saved.get("identitytoken")
