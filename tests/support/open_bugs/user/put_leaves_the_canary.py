"""A PUT of the whole desired state, with no canary in it, leaves the canary. The wait then succeeds."""

import json
import urllib.request
from collections import Counter

from kit import CONTROL, Lab, run


def main():
    with Lab("--machines", 2, "--controllers", 1) as lab:
        lab.publish("m:v1")
        lab.publish("m:v2")
        client = lab.client()
        client.wait_for_deployment(client.scale("chat", "m:v1", 3, drain_s=0), 60)
        if not CONTROL:
            client.wait_for_deployment(client.scale("chat", "m:v2", 3, drain_s=0, canary=1), 60)
        with open(lab.cluster) as file:
            cluster = json.load(file)
        body = {"version": "m:v2", "replicas": 3, "drain_s": 0, "canary": None}
        request = urllib.request.Request(
            cluster["api"][0] + "/v1/deployments/chat",
            json.dumps(body).encode(),
            {"Authorization": "Bearer " + cluster["token"]},
            method="PUT",
        )
        reply = json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request))
        client.wait_for_deployment(client.scale("chat", "m:v2", 3, drain_s=0, canary=None), 90)
        serving = dict(Counter(each.version for each in client.endpoints("chat")))
        return serving != {"m:v2": 3}, (
            f'a PUT of 3 replicas of m:v2 with "canary": null answered canary={reply["canary"]}; after the same '
            f"through Client.scale, wait_for_deployment returned with {serving} serving"
        )


run(main)
