"""A site limits the starts that it sends to a guest by the team's quota, with `--site` as with `--anywhere`."""

import time

from kit import CONTROL, Lab, run, said


def main():
    with Lab(2) as lab:
        lab.make_guest(1)
        lab[0].ok("team", "ads", "--gpus", 1)
        ads = lab[0].named("ads-scaler", "start", "ads")
        lab[0].publish("ads/chat:v1", allow_guest=["s1"])
        time.sleep(3)
        print(
            said(
                ads.w(
                    "start",
                    "ads/chat:v1",
                    "-n",
                    8,
                    *(("--anywhere", "--region") if CONTROL else ("--site",)),
                    "s1",
                )
            )
        )
        gpus = sum(len(each["gpus"]) for each in lab[1].must("GET", "/v1/starts?state=running")["items"])
        used = [each["used_gpus"] for each in lab[0].must("GET", "/v1/teams?site=all")["items"]]
        assert gpus
        return (
            gpus > 1,
            f"With a quota of 1, the team runs on {gpus} GPUs in the guest. `teams --site all` shows {used} as used.",
        )


run(main)
