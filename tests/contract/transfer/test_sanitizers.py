"""The native threads under the sanitizers, on streams that are damaged on their way."""

import subprocess
from pathlib import Path

import pytest

from weightline.transfer import native


@pytest.mark.parametrize("sanitizers", ["address,undefined", "thread"])
def test_a_relay_stores_and_passes_on_only_right_chunks(tmp_path: Path, sanitizers: str) -> None:
    """The installed library lends what is written in Zig, and the codecs, which have their own fuzzers."""
    folder, program = Path(native.__file__).parent, tmp_path / "fuzz"
    sources = [
        Path(__file__).with_name("fuzz_relay.c"),
        *(set(folder.glob("*.c")) - {folder / "codec.c", folder / "delta.c"}),
    ]
    flags = "-O1", "-g", "-pthread", f"-fsanitize={sanitizers}", "-fno-sanitize-recover=all"
    subprocess.run(["gcc", *flags, "-I", folder, "-o", program, *sources, native.library()._name], check=True)
    # The thread sanitizer cannot start where the kernel spreads mappings very widely.
    ran = subprocess.run(["setarch", "-R", program, "1", "500"], capture_output=True, text=True)
    if ran.stderr.startswith("setarch:"):
        pytest.skip(ran.stderr)
    assert (ran.returncode, ran.stderr) == (0, "")
    whole, cut_off, handed = map(int, ran.stdout.split())
    assert whole > 100 and cut_off > 200 and handed > 500
