"""A token that was withdrawn stays withdrawn, whatever slips the files hold."""

import errno
import re
from pathlib import Path

import pytest

from tests.support.clusters.local import weightline
from tests.support.origin.stand_in import may_read, origin_in_loop
from tests.support.paths import REPOSITORY
from weightline.common import config
from weightline.common.config import Tokens
from weightline.net.pki.tokens import TokenFile
from weightline.records.reasons import Code, WeightlineError

OLD, NEW, KEPT = "0a" * 24, "1b" * 24, "2c" * 24


@pytest.fixture
def path(tmp_path):
    config.save(path := tmp_path / "tokens.toml", Tokens(admin=(OLD, KEPT)))
    return path


@pytest.mark.parametrize(
    "edited",
    [
        f'admin = ["{NEW}, "{KEPT}"]',
        f'admin = [\n  # "{OLD}",\n  "{KEPT}"\n  "{NEW}"\n]',
        f'admin = ["{KEPT}"]\nread = ["{OLD}"',
        f'admin = ["{KEPT}"]\nraed = ["{OLD}"]',
        f'admin = ["{KEPT}"]\nold-admin = ["{OLD}"]',
        f'admin = ["{KEPT}"\nadmin.old = ["{OLD}"]',
        f'admin = ["{KEPT}"]\n[revoked]\nadmin = ["{OLD}"]',
        f'admin = ["{KEPT}"]\n; admin = ["{OLD}"]',
        f'admin = ["{KEPT}"]\n"{OLD}"',
        f'admin ["{KEPT}"]',
        f'admin = ["{KEPT}", "{OLD}x"',
        f'admin = ["{KEPT}"]\n{NEW} = "admin"',
    ],
)
def test_a_file_with_a_slip_keeps_only_what_it_still_lists(path, edited, caplog):
    tokens = TokenFile(str(path))
    path.write_text(edited)
    assert [tokens.role_of(each) for each in (OLD, NEW, KEPT)] == [None, None, "admin"]
    with pytest.raises(WeightlineError) as at_start:
        TokenFile(str(path))
    assert str(path) in tokens.problem()
    assert not re.search(f"{OLD}|{NEW}|{KEPT}", caplog.text + tokens.problem() + str(at_start.value))
    config.save(path, Tokens(admin=(NEW,)))
    assert (tokens.role_of(NEW), tokens.problem()) == ("admin", "")


def test_no_token_is_judged_while_the_file_cannot_be_read_and_it_is_read_again(path, monkeypatch):
    def out_of_descriptors(*_, **__):
        raise OSError(errno.EMFILE, "Too many open files")

    tokens = TokenFile(str(path))
    config.save(path, Tokens(admin=(NEW,)))
    with monkeypatch.context() as shortage, pytest.raises(WeightlineError, match="open files") as refusal:
        shortage.setattr(Path, "open", out_of_descriptors)
        tokens.role_of(OLD)
    assert refusal.value.reason.code is Code.CATALOG_UNAVAILABLE
    assert [tokens.role_of(each) for each in (OLD, NEW)] == [None, "admin"]


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
async def test_only_whole_lines_of_the_origins_file_are_tokens(tmp_path, encoding):
    lines = [f"{NEW}  # rotated in January", f"# {OLD}", f"#{OLD}", f"was {OLD}", "=" * 20, "old", KEPT]
    async with origin_in_loop(tmp_path) as origin:
        Path(origin.config.read_token_file).write_text("\r\n".join(lines), encoding)
        offered = [NEW, KEPT, OLD, f"#{OLD}", "#", "January", "=" * 20, "old", "was"]
        assert [each for each in offered if await may_read(origin.url, each)] == [NEW, KEPT]


def test_the_manual_rotates_every_token_file_of_a_controller(tmp_path):
    weightline("init", "--dir", tmp_path / "s", "--controller", "127.0.0.1", "--origin", "127.0.0.2")
    files = [path.name for path in (tmp_path / "s/c0").iterdir() if "token" in path.name]
    section = (REPOSITORY / "docs/runbooks/replace-authorities.md").read_text()
    assert len(files) >= 3 and [name for name in files if f"`{name}`" not in section] == []
