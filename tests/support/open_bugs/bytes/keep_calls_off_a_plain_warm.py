"""An operator asks for four warm copies ahead of a burst, and then for one of them to be kept."""

import random

import kit


def script():
    lab = kit.Lab("--machines", 4, "--link", "5MB/s")
    lab.publish("chat:1", {"w": random.randbytes(40 * kit.MB)})
    lab.must("POST", "versions/chat:1/warm", {"copies": 4})
    if not kit.CONTROL:
        lab.must("POST", "versions/chat:1/warm", {"copies": 1, "keep": True})
    kit.until(lambda: len(lab.copies("chat:1")) == 4, 60, must=False)
    count, version = len(lab.copies("chat:1")), lab.get("versions/chat:1")
    return (
        count < 4,
        f"there are {count} of 4 copies; the version shows warm={version.get('warm')} and keep={version.get('keep')}; notices: {lab.get('status')['notices']}",
    )


kit.main(script)
