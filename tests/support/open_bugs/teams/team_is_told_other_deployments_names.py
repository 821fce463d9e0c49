"""A team's token cannot see any deployments but its own, and their names are not among those that may show through."""

from kit import CONTROL, Lab, run, said


def main():
    with Lab() as lab:
        admin = lab[0]
        for team in ("ads", "search"):
            admin.client.set_team(team)
        reader, owner = admin.named("ads-router", "read", "ads"), admin.named("ads-admin", "admin", "ads")
        for tag in "v1", "v2":
            owner.publish(f"ads/chat:{tag}")
        admin.ok(
            "scale",
            "search/" * CONTROL + "trial-for-acme",
            "--version",
            "ads/chat:v1",
            "--replicas",
            1,
            "--wait",
        )
        owner.ok("retain", "ads/chat", "--last", 1)
        answers = {
            "retain": said(reader.w("retain", "--json")),
            "retire": said(owner.w("retire", "ads/chat:v1")),
        }
        print(answers)
        telling = [name for name, text in answers.items() if "trial-for-acme" in text]
        return bool(
            telling
        ), f"The name of a deployment that is not the team's shows in the answers of {telling}."


run(main)
