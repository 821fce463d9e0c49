"""Replacing a running cluster's authorities, in steps between which every node trusts every other."""

import shutil
import time
import tomllib
from collections.abc import Sequence
from pathlib import Path
from typing import Literal, get_args

import msgspec

from weightline.common.config import MemberConfig
from weightline.common.files import sync, write_secret
from weightline.install.cluster import certify_controller, certify_origin
from weightline.install.initialise import OWN_MIRRORS
from weightline.install.replacement import (
    NEXT_AUTHORITIES,
    authority_at,
    shared_origin_authority,
    template_in,
)
from weightline.net.pki.authority import Authority
from weightline.records.reasons import Code, WeightlineError
from weightline.records.sites import NO_ORIGIN

Step = Literal["trust", "sign", "drop"]
"""Trust the new ones as well; sign with them; stop trusting the old ones."""
_KINDS = ("nodes", "etcd")
_DROPPED = "dropped"


def prepare_step(folder: Path, step: Step, members: Sequence[MemberConfig]) -> Path:
    """Returns a folder with, for each node, the files to lay over its own. Safe to repeat."""
    template, coming = template_in(folder), folder / NEXT_AUTHORITIES
    if step == "drop" and (template.parent / _DROPPED).exists() and not coming.exists():
        return _write_update(folder, members, *(Authority(template.parent / kind) for kind in _KINDS))
    steps = get_args(Step)
    _check_order(coming, step, steps[: steps.index(step)])
    if step == "trust" and not (coming / step).exists():
        for kind in _KINDS:
            Authority.create(coming / kind)
    nodes, etcd = (authority_at(step, folder, kind) for kind in _KINDS)
    update = _write_update(folder, members, nodes, etcd)
    if step == "drop":
        nodes.copy_to(template.parent / "nodes")
        etcd.copy_to(template.parent / "etcd")
        write_secret(template.parent / _DROPPED, b"")
    for made in (folder / "ca.pem", template.parent, *template.parent.rglob("*")):
        sync(made)
    if step == "drop":
        # In one step, so that a crash leaves no half of it.
        shutil.rmtree(coming.rename(update / "spent"))
    else:
        write_secret(coming / step, b"", durable=True)
    return update


def has_expired(folder: Path) -> bool:
    """Whether the authorities that are to be replaced have expired, which leaves no controller to ask."""
    return min(Authority(template_in(folder).parent / kind).expires_at for kind in _KINDS) < time.time()


def recorded_members(folder: Path, urls: Sequence[str]) -> list[MemberConfig]:
    """The controllers as `init` recorded them. They must still be the ones at the cluster file's `urls`."""
    template = template_in(folder)
    members = msgspec.convert(tomllib.loads(template.read_text("utf-8-sig"))["members"], list[MemberConfig])
    if {member.api for member in members} != set(urls):
        raise WeightlineError(
            Code.BAD_CONFIG,
            "the authorities have expired, so the controllers cannot be asked who they are, and they have "
            f"changed since `init`; copy `members` from the newest one's config.toml into {template}",
        )
    return members


def _write_update(folder: Path, members: Sequence[MemberConfig], nodes: Authority, etcd: Authority) -> Path:
    update = folder / "update"
    shutil.rmtree(update, ignore_errors=True)
    update.mkdir(mode=0o700)
    for member in members:
        certify_controller(update / member.name, member, nodes, etcd)
    origin = tomllib.loads(template_in(folder).read_text("utf-8-sig"))["origin"]["url"]
    shared = shared_origin_authority(folder)
    if origin.startswith("https:") and origin != NO_ORIGIN and not shared:
        certify_origin(update / "origin", origin, nodes)
    for note in (folder / OWN_MIRRORS).glob("*"):
        certify_origin(update / note.name, note.read_text(), nodes)
    write_secret(folder / "ca.pem", nodes.trusted + shared)
    return update


def _check_order(coming: Path, step: Step, earlier: Sequence[str]) -> None:
    if skipped := [each for each in earlier if not (coming / each).exists()]:
        raise WeightlineError(
            Code.CONFLICT, f"`{step}` would cut nodes off; take the step `{skipped[0]}` first"
        )
