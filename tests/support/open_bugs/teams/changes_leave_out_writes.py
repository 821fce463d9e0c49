"""`changes` lists each accepted write, and a team sees anybody's writes to its names."""

from kit import CONTROL, Lab, run


def main():
    with Lab() as lab:
        admin = lab[0]
        admin.client.set_team("ads")
        ads, operator = admin.named("ads-admin", "admin", "ads"), admin.named("operator", "admin")
        folder = ads.publish("ads/chat:v1")
        operator.publish("ads/lora:v1")
        ads.ok("scale", "ads/chat", "--version", "ads/chat:v1", "--replicas", 1, "--wait")
        (replica,) = ads.must("GET", "/v1/deployments/ads%2Fchat/endpoints")["items"]
        operator.ok("attach", "ads/chat" if CONTROL else replica["id"], "sql=ads/lora:v1")
        operator.publish("ads/chat:v2" if CONTROL else "ads/chat:v1", folder, repair=not CONTROL)
        by_team, by_admin = (
            [each["action"] for each in who.must("GET", "/v1/changes?principal=operator")["items"]]
            for who in (ads, admin)
        )
        return (
            len(by_team) < 3,
            f"Of the operator's three writes (publish, attach, publish), the team sees {by_team} and an admin {by_admin}.",
        )


run(main)
