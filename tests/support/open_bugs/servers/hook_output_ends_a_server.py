"""A hook that succeeds writes 2 MB. The server has made its standard error non-blocking, and the control's has not."""

from kit import CONTROL, SERVE, SERVER, Servers, judge, must, run, told, until

RUNTIMES = f"""
[runtimes.live]
command = [{SERVE}, "{{model_dir}}"]
ready = {{ http = "/" }}
on_attach = {{ command = ["seq", "300000"] }}
"""


def main():
    lab = Servers(RUNTIMES, files={"server.py": f"import os; os.set_blocking(2, {CONTROL})\n" + SERVER})
    lab.save("model:v1", "lora:a")
    start = run(lab, "model:v1", runtime="live")["id"]
    for name in "abcde":
        must(lab.cli("attach", start, f"{name}=lora:a"))
        assert until(
            lambda: (
                (now := lab.show(start))["state"] == "failed"
                or (now["attachments"] or {}).get(name, {}).get("state") == "attached"
            ),
            30,
        )
        if (now := lab.show(start))["state"] == "failed":
            break
    return now["state"] == "failed", f"The start is {told(now)}"


judge(main)
