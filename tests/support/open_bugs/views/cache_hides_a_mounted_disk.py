"""~/.cache/huggingface/hub has been moved to a disk of its own, and updated there. In the control it is a plain folder."""

from mounts import mount  # isort: skip

from kit import CONTROL, Machine, does, folder, judge, runtime, write


def main():
    hub = (home := folder()) / ".cache/huggingface/hub"
    write(hub / "tokenizer.json", "last year's")
    if not CONTROL:
        mount("-t", "tmpfs", "disk", str(hub))
    write(hub / "tokenizer.json", "today's")
    write(hub / "encoder.bin", "weights")
    start = Machine(runtime(), home).launch()
    read, names = does(start, f"cat {hub}/tokenizer.json"), does(start, f"ls {hub}").split()
    return (
        read != "today's" or len(names) < 2,
        f"The machine has today's tokenizer and encoder.bin. The server read {read} tokenizer, and lists {names}.",
    )


judge(main)
