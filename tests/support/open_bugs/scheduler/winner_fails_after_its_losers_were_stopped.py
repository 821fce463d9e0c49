"""A winner waits out a loser's long drain, has both its losers stopped, and then fails as stalled."""

from kit import CONTROL, Lab, judge, until


def main():
    lab = Lab(1)
    # With the default of 300 s, the same takes a drain period of over five minutes.
    lab.configure("c0", "stall_timeout_s = 20")
    lab.do("power", "c0")
    assert until(lambda: lab.read("machines/m0")["state"] == "ready", 40)
    (slow,) = lab.deploy(
        "evals", replicas=1, gpus=4, priority=-1, preemptible=True, drain_s=5 if CONTROL else 30
    )
    other = lab.plain(gpus=4, priority=-1, preemptible=True, runtime="stubborn")
    (winner,) = lab.wait(lab.start("m:v1", gpus=8, runtime="idle"))
    losers = [each["state"] for each in lab.wait([slow, other], ("stopping",))]
    return winner[
        "state"
    ] != "running", f"The losers are {losers}, and the winner is {winner['state']}: {winner['reason']}"


judge(main)
