from pathlib import Path

import pytest

from weightline.common import config
from weightline.common.config import AgentConfig, OriginConfig, Tokens
from weightline.net.pki.tokens import TokenFile
from weightline.records.reasons import WeightlineError

AGENT = {
    "name": '"m0"',
    "dir": '"store"',
    "credentials": '"~/keys"',
    "controllers": '["ctl:7402", "[::1]:7402"]',
    "rack": '"r0"',
    "gpus": "8",
    "disk_bytes": '"3.5TB"',
    "link_bytes_per_s": '"100Gbit/s"',
    "peer_address": '"10.0.0.5:7410"',
    "host": '"10.0.0.5"',
    "origin": '{ url = "s3://weights" }',
}


def load_agent(folder: Path, **changes: str | None) -> AgentConfig:
    lines = [f"{key} = {value}\n" for key, value in (AGENT | changes).items() if value]
    (folder / "config.toml").write_text("".join(lines))
    return config.load(folder / "config.toml", AgentConfig)


def test_reads_units_and_paths_and_saves_what_it_read(tmp_path):
    agent = load_agent(tmp_path)
    assert (agent.disk_bytes, agent.link_bytes_per_s) == (3_500_000_000_000, 12_500_000_000)
    assert (agent.dir, agent.credentials) == (str(tmp_path / "store"), str(Path.home() / "keys"))
    config.save(tmp_path / "again.toml", agent)
    assert config.load(tmp_path / "again.toml", AgentConfig) == agent
    assert (tmp_path / "again.toml").stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize(
    ("changes", "said"),
    [
        ({"disk": "1"}, "`disk` is not a known key; did you mean `disk_bytes`?"),
        ({"gpus": None}, "add `gpus`"),
        ({"gpus": '"eight"'}, "Expected `int`, got `str` - at `gpus`"),
        ({"disk_bytes": '"lots"'}, "`disk_bytes`: 'lots' is not a size or rate; write it like 4GB"),
        ({"disk_bytes": "0"}, "`disk_bytes`: 0 is only 0 B"),
        ({"disk_bytes": "3.5"}, "add a unit"),
        ({"link_bytes_per_s": '"100G"'}, "write 100Gbit/s or 100GB/s"),
        ({"link_bytes_per_s": '"100gb/s"'}, "write 100Gbit/s or 100GB/s"),
        ({"scrub_period_s": '"weekly"'}, "is not a duration"),
        ({"link_bytes_per_s": '"fast"'}, "`link_bytes_per_s`"),
        ({"controllers": '["https://ctl:7402"]'}, "`controllers[0]`"),
        ({"peer_address": '"10.0.0.5"'}, 'write it as "host:port"'),
        ({"origin": '{ url = "http://10.0.0.9" }'}, "plain HTTP is for loopback only"),
        ({"origin": '{ uri = "s3://b" }'}, "`origin.uri` is not a known key; did you mean `url`?"),
        ({"metrics_address": '"0.0.0.0:7411"'}, "plain HTTP is for loopback only"),
        ({"rack": "r0"}, "is not valid TOML"),
        ({"rack": '\u00a0"r0"'}, "(at line 5, column 8); replace the no-break space"),
    ],
)
def test_errors_name_the_file_the_key_and_the_fix(tmp_path, changes, said):
    with pytest.raises(WeightlineError) as error:
        load_agent(tmp_path, **changes)
    assert said in str(error.value)
    assert str(tmp_path / "config.toml") in str(error.value)


def test_the_origin_refuses_plain_http_beyond_loopback(tmp_path):
    table = {"dir": "d", "listen": "0.0.0.0:7400", "tokens_file": "t", "read_token_file": "r"}
    with pytest.raises(WeightlineError, match="set `credentials`"):
        config.convert(table, OriginConfig, tmp_path)


def test_tokens_follow_the_file_but_not_a_broken_edit(tmp_path):
    path, old, new = tmp_path / "tokens.toml", "o" * 16, "n" * 16
    config.save(path, Tokens(admin=(old,), read=(old,)))
    tokens = TokenFile(str(path))
    assert [tokens.role_of(each) for each in (old, new, "", "é\udcff")] == ["admin", None, None, None]
    path.write_text(f'admin = ["{old}", "{new}')
    assert [tokens.role_of(each) for each in (old, new)] == ["admin", None]
    config.save(path, Tokens(start=(new,)))
    assert [tokens.role_of(each) for each in (old, new)] == [None, "start"]
