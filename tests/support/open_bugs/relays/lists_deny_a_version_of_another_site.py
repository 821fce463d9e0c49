"""Once a version is saved, no call may say that there is no such version, in any site."""

from kit import CONTROL, Lab, run, said


def main():
    with Lab(2) as lab:
        lab.publish("s1" if CONTROL else "s0", "m:v1")
        assert "m:v1" in lab.ok("s1", "versions").stdout
        answers = [said(lab.w("s1", *args)) for args in (("copies", "m:v1"), ("starts", "--version", "m:v1"))]
        denials = [answer for answer in answers if "no version called" in answer]
        return bool(
            denials
        ), f"`versions` lists m:v1, and {len(denials)} of 2 other lists deny it: {answers[0]}"


run(main)
