"""A site lists a version, is removed from the fleet, and then calls that version unknown."""

from kit import CONTROL, Fleet, judge, said


def main():
    with Fleet(2) as lab:
        lab.publish("s0", "m:v1")
        assert "m:v1" in lab.ok("s1", "versions").stdout
        if not CONTROL:
            lab.remove("s0", "s1")
        status, reply = lab.http("s1", "GET", "/v1/versions/m:v1")
        other = lab.w("s1", "publish", "m:v1", lab.folder(), "--warm", 0)
        is_unknown = status == 404
        return (
            is_unknown or not other.returncode,
            f"s1 listed m:v1, and now answers {status} {reply.get('reason', {}).get('message', '')}. Other bytes under that name give {said(other)}",
        )


judge(main)
