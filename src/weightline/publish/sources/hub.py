"""A model on the Hugging Face Hub. Its revision is resolved once, so every file is of the same commit."""

import asyncio
from urllib.parse import unquote

import aiohttp
from huggingface_hub import HfApi, RepoFile, errors, hf_hub_url
from huggingface_hub.utils import build_hf_headers, parse_ratelimit_headers  # type: ignore[attr-defined]

from weightline.publish.sources.base import SourceFile, bad_file
from weightline.publish.sources.web import Web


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
            self._files = [self._describe(entry) for entry in await asyncio.to_thread(self._list)]
        return self._files

    def _list(self) -> list[RepoFile]:
        api = HfApi()
        try:
            self._revision = (
                api.model_info(self._repo, revision=self._revision, timeout=30).sha or self._revision
            )
            entries = list(api.list_repo_tree(self._repo, revision=self._revision, recursive=True))
        except errors.GatedRepoError:
            raise bad_file(self._url, "is gated; accept its terms on the hub, and set HF_TOKEN") from None
        except errors.RevisionNotFoundError:
            raise bad_file(self._url, f"has no revision {self._revision!r}") from None
        except errors.RepositoryNotFoundError:
            raise bad_file(
                self._url, "was not found; check the name, and if it is private set HF_TOKEN"
            ) from None
        except errors.HfHubHTTPError as error:
            status = error.response.status_code
            raise bad_file(
                self._url,
                f"cannot be listed: the hub answered {status}; check the name, the revision and HF_TOKEN",
            ) from None
        except Exception as error:  # The hub's client lets its HTTP library's errors through.
            raise bad_file(self._url, f"cannot be listed: {' '.join(str(error).split())[:200]}") from None
        inside = f"{self._within}/" if self._within else ""
        return [
            entry for entry in entries if isinstance(entry, RepoFile) and f"{entry.path}/".startswith(inside)
        ]

    def _describe(self, entry: RepoFile) -> SourceFile:
        path = entry.path.removeprefix(self._within).lstrip("/") or entry.path.rpartition("/")[2]
        self._remote_paths[path] = entry.path
        return SourceFile(path, entry.size, entry.blob_id, entry.lfs.sha256 if entry.lfs else None)

    def url_of(self, file: SourceFile) -> str:
        return hf_hub_url(self._repo, self._remote_paths[file.path], revision=self._revision)

    def pause_asked_s(self, reply: aiohttp.ClientResponse) -> float:
        limit = parse_ratelimit_headers(reply.headers) if reply.status == 429 else None
        return limit.reset_in_seconds if limit else super().pause_asked_s(reply)


def parse(url: str) -> tuple[str, str, str]:
    """The repository, the revision and the path within."""
    location, at, pinned = url.partition("://")[2].removeprefix("models/").strip("/").partition("@")
    if not at:
        parts = location.split("/")
        return "/".join(parts[:2]), "main", "/".join(parts[2:])
    parts = pinned.split("/")
    length = 3 if parts[0] == "refs" else 1
    return location, unquote("/".join(parts[:length])) or "main", "/".join(parts[length:])
