"""A team's token cannot see other teams' versions, and their files' names are not among those that may show through."""

from kit import CONTROL, Lab, run, said


def main():
    with Lab() as lab:
        admin = lab[0]
        for team in ("ads", "search"):
            admin.client.set_team(team)
        reader, folder = admin.named("ads-router", "read", "ads"), lab.folder(2_000_000)
        (folder / "weights.dat").rename(folder / "tuned-for-acme.dat")
        admin.publish("search/chat:v1", folder)
        (stored,) = [
            path for path in (lab.dir / "disks/origin").rglob("*") if path.stat().st_size >= 2_000_000
        ]
        if not CONTROL:
            stored.unlink()
        admin.w("verify", "search/chat:v1")
        status = said(reader.w("status"))
        return (
            "tuned-for-acme" in status,
            f"The other team's `status` has the notice {status.partition('Notice')[2][:110]!r}.",
        )


run(main)
