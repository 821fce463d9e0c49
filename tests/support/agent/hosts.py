"""Made-up network cards, as the kernel shows them."""

from pathlib import Path


def add_card(classes: Path, name: str, index: int, address: str, physical: bool = True) -> None:
    card = classes / "net" / name
    (card / "device" if physical else card).mkdir(parents=True, exist_ok=True)
    for file, text in {"ifindex": index, "address": address, "addr_assign_type": 0}.items():
        (card / file).write_text(f"{text}\n")
