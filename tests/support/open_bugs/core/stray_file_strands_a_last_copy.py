"""The last copy has every byte and a stray file, and a replica serves it. No other machine can get it."""

import time

import kit


def script():
    lab = kit.Lab("--machines", 3, "--controllers", 1)
    data = lab.publish("m:1")
    lab.must("POST", "fleet/cordon", {"machines": ["m1", "m2"]})
    lab.deploy("chat", version="m:1", replicas=1, runtime="one", drain_s=1)
    if not kit.CONTROL:
        open(lab.copy("m0", "m:1") + "/.config.json.swp", "w").close()
    lab.lose(data)
    print(lab.cli("verify", "m:1", must=False).stdout)
    lab.must("POST", "fleet/uncordon", {"machines": ["m1", "m2"]})
    lab.must("POST", "fleet/drain", {"machines": ["m0"]})

    def others():
        return [c["machine"] for c in lab.get("copies") if c["machine"] != "m0"]

    kit.until(others, 35, must=False)
    print(lab.get("deployments/chat")["reason"], lab.get("status")["notices"])
    return (
        not others(),
        f"m0 drains and has every byte: {open(lab.copy('m0', 'm:1') + '/weights.bin', 'rb').read() == data}; copies elsewhere: {others()}; {lab.get('status')['notices']}",
    )


kit.main(script)
