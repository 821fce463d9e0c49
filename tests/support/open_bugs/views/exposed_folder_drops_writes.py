"""A server writes and syncs a file in a folder that its runtime exposes, in two layouts: HOME with the agent's directory in it, and
~/.cache. In the control the agent's directory is elsewhere, and ~/.cache/huggingface is exposed by its own name."""

from kit import CONTROL, Machine, does, folder, judge, runtime, write


def main():
    cache = (home := folder()) / ".cache/huggingface"
    write(cache / "version.txt", "1")
    runtimes = runtime("home", f'expose = ["{home}"]') + runtime(
        "cache", f'expose = ["{cache if CONTROL else cache.parent}"]'
    )
    machine, lost = Machine(runtimes, home, None if CONTROL else home / "weightline"), []
    for name, path in {"home": home / "usage.jsonl", "cache": cache / "tuned.bin"}.items():
        start = machine.launch(name, must=False)  # A refusal would lose nothing.
        if (
            start["state"] == "running"
            and does(start, f"echo data > {path} && sync {path} && echo saved") == "saved"
        ):
            machine.cli("stop", start["id"])
            lost += [f"~/{path.relative_to(home)}"] * (not path.exists())
    return lost, f"Written and synced in an exposed folder with no error, and not on the machine: {lost}"


judge(main)
