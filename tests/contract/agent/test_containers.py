"""A container has the limits of a confined server, or its start fails with the reason."""

import os
import shutil
from pathlib import Path

import pytest
import tomli_w

from tests.support.agent.confined import confined, home, needs_root, shell, write
from tests.support.agent.driver import driver
from tests.support.agent.launcher import is_gone, launcher, until
from weightline.agent.launcher import servers
from weightline.policy.agent import layout
from weightline.policy.agent.events import ServerExited, ServerReady

__all__ = ["driver", "home"]
DOCKER = """#!/bin/sh
case $1 in
  run) echo "$@"; echo ready; exec sleep 600;;
  ps) [ "$DOCKER_HOST" != wrong ] && if [ "$2" = --all ]; then ls "${0%/*}" | grep -x created || true; fi;;
  rm) rm "${0%/*}/$3";;
esac
"""
"""A container that it is still starting is a file, which only `ps --all` lists."""


def boxed(home: Path, options: str, **settings: object) -> dict[str, object]:
    command = [str(write(home / "box/docker", DOCKER)), "run", *options.replace("@", str(home)).split()]
    return {"r": {"command": [*command, "image", "-v"], "ready": {"stdout": "ready"}, **settings}}


async def asked_for(home: Path, runtimes: dict[str, object], **spec: object) -> str:
    async with launcher(home, runtimes) as agent:
        return await agent.output(await agent.run("r", **spec))


async def refusal(home: Path, runtimes: dict[str, object], **spec: object) -> str:
    async with launcher(home, runtimes) as agent:
        start = agent.launch("r", **spec)
        await until(lambda: agent.seen(start, ServerExited) or agent.seen(start, ServerReady))
        assert not agent.seen(start, ServerReady)
        return (await agent.next(start, ServerExited)).reason.message


@pytest.mark.parametrize(
    ("options", "value"),
    [
        ("-v {model_dir}/{p}:/m", "../other@1/w"),
        ("-v {model_dir}/.{p}:/m", "./other@1"),
        ("-v {model_dir}{p}:/m", "0"),
        ("-v {model_dir}/{p}:/m", "w:/x:rw"),
        ("--mount type=bind,src={model_dir}/{p},dst=/m", "w,src=/etc"),
        ("-v {cache_dir}/{p}:/m", "link"),
        ("-v {p}:/m", "/etc"),
        ("{p}", "--volume=/:/host"),
    ],
)
async def test_a_param_cannot_choose_what_else_is_mounted(home, options, value):
    message = await refusal(home, boxed(home, options, params={"p": "w"}), params={"p": value})
    assert "param" in message or "cannot hide" in message


async def test_a_param_can_choose_a_file_of_the_copy(home):
    runtimes = boxed(home, "--rm -it -v {model_dir}/{p}:/m -e A={p}", params={"p": "w"})
    assert "/m@1/sub/x..y:/m:ro -e A=sub/x..y " in await asked_for(home, runtimes, params={"p": "sub/x..y"})


@pytest.mark.parametrize(
    ("word", "value"), [("{p}", "../other@1/w"), ("{model_dir}{p}", "0"), ("{cache_dir}/{p}", "link")]
)
async def test_nor_can_a_wrappers(home, word, value):
    runtime = shell("true", "{model_dir}", word, params={"p": ""}, daemon={"stop": ["true"]})
    assert "a param " in await refusal(home, {"r": runtime}, params={"p": value})


@pytest.mark.parametrize(
    ("options", "why"),
    [
        ("--privileged", "--privileged would let"),
        ("--pid host", "--pid host would let"),
        ("--pid container:other", "would let"),
        ("--device /dev/nvidia3", "would let"),
        ("--device /dev", "would let"),
        ("-v @:/data", "cannot hide"),
        ("-v /dev:/dev", "cannot hide"),
        ("--mount type=bind,source=@/store/copies,target=/m,ro", "cannot hide"),
    ],
)
async def test_an_option_that_leads_to_other_starts_is_refused(home, options, why):
    assert why in await refusal(home, boxed(home, options))


@needs_root
@pytest.mark.parametrize(("path", "said"), [("/run", ""), ("/var/run", ""), ("/run/udev", "ran\n")])
def test_so_is_a_mount_that_holds_the_daemons_socket(home, capfd, path, said):
    mounts = "mount -t tmpfs none /run; touch /run/docker.sock; mkdir /run/udev"
    assert confined(home, 0, "echo ran", mounts, mounted=[path], has_daemon=True).communicate()[0] == said
    assert said or "cannot hide /run/docker.sock" in capfd.readouterr().err


async def test_a_container_that_the_agent_could_not_stop_is_refused(home):
    assert "`daemon`" in await refusal(home, {"r": {"command": ["sh", "-c", "exec docker run image"]}})


@pytest.mark.parametrize(
    ("options", "inside"), [("--ipc=host", "/dev/shm"), ("-v /dev/shm:/shared", "/shared")]
)
async def test_the_machines_shared_memory_comes_without_the_copies_in_it(home, options, inside):
    folder = layout.memory_folder(f"{home}/store", "/dev/shm")
    try:
        said = await asked_for(home, boxed(home, options))
        assert f"{options} --tmpfs {inside}/{os.path.basename(folder)}:ro " in said and os.path.isdir(folder)
    finally:
        shutil.rmtree(folder, ignore_errors=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the agent does not see a wrapper's options")
async def test_so_it_does_for_a_wrappers_container(home):
    wrapper = write(
        home / "box/serve", f"#!/bin/sh\nexec {write(home / 'box/docker', DOCKER)} run --ipc=host image"
    )
    runtime = {"command": [str(wrapper)], "ready": {"stdout": "ready"}, "daemon": {"stop": ["true"]}}
    assert layout.memory_folder(f"{home}/store", "/dev/shm") in await asked_for(home, {"r": runtime})


async def test_each_container_has_a_scratch_folder_of_its_own(home):
    said = await asked_for(home, boxed(home, "-v {scratch_dir}:/scratch", scratch_bytes=4096))
    assert "--tmpfs /scratch:exec,mode=1777,size=4096 " in said and "/dev/shm" not in said


@pytest.mark.parametrize(
    ("options", "gpus", "given"),
    [
        ("--gpus all", (2, 3), '--gpus "device=2,3" image'),
        ("--gpus=device={gpu_devices}", (1,), "--gpus device=1 image"),
        ("--device nvidia.com/gpu=all", (1,), "--device nvidia.com/gpu=1 image"),
        ("--gpus all", (), "--env NVIDIA_VISIBLE_DEVICES=void image"),
        (
            "--runtime nvidia -e NVIDIA_VISIBLE_DEVICES=all",
            (4,),
            "--runtime nvidia --env NVIDIA_VISIBLE_DEVICES=4 image",
        ),
    ],
)
async def test_a_container_gets_only_its_own_gpus(home, monkeypatch, options, gpus, given):
    monkeypatch.delenv("CUDA_VISIBLE_DEVICES", raising=False)
    assert (await asked_for(home, boxed(home, options), gpus=gpus)).split(" ", 3)[3] == f"{given} -v\nready\n"


@pytest.mark.usefixtures("driver")
async def test_the_container_hears_its_own_numbers_for_its_gpus_and_the_daemon_the_machines(home):
    runtimes = boxed(home, "--name on-{gpu_devices} -e IDS={gpu_devices} --gpus all")
    runtimes["r"]["command"] += ["--device-ids", "{gpu_devices}"]
    said = await asked_for(home, runtimes, gpus=(1, 2))
    assert ' --name on-1,2 -e IDS=0,1 --gpus "device=1,2" image -v --device-ids 0,1\n' in said


@pytest.mark.usefixtures("driver")
async def test_a_wrapper_hears_the_machines(home):
    runtime = shell("echo $0 $CUDA_VISIBLE_DEVICES", "{gpu_devices}", daemon={"stop": ["true"]})
    assert await asked_for(home, {"r": runtime}, gpus=(1, 2)) == "1,2 1,2\nready\n"


@pytest.mark.parametrize(
    "options",
    [
        "--mount type=bind,source={model_dir},target=@/user/model",
        "-e CACHE=@/user/.kernels",
        "-e HOME=@/user -w @/user/.config/app",
    ],
)
async def test_a_path_in_the_containers_home_is_not_judged_as_the_machines(home, monkeypatch, options):
    monkeypatch.setenv("HOME", str(write(home / "user/.config/key", "").parents[1]))
    assert (await asked_for(home, boxed(home, options))).endswith("image -v\nready\n")


async def test_a_client_that_cannot_be_run_fails_its_start_and_frees_its_gpus(home):
    runtimes = {"r": {"command": [f"{home}/mistyped/docker", "run", "image"]}}
    async with launcher(home, runtimes, gpus=1) as agent:
        ended = await agent.next(agent.launch("r", gpus=(0,)), ServerExited)
        assert f"cannot run {home}/mistyped/docker" in ended.reason.message and not agent.servers.gpus.busy


@pytest.mark.parametrize("slip", ["stop", "host"])
async def test_a_start_that_cannot_be_cleaned_up_ends_once_its_runtime_is_corrected(home, slip):
    right = boxed(home, "", **{"daemon": {"stop": ["true"]}} if slip == "stop" else {})
    wrong = {"daemon": {"stop": ["ture"]}} if slip == "stop" else {"env": {"DOCKER_HOST": "wrong"}}
    right["r"]["ready"] = {"stdout": "ready" if slip == "stop" else "never"}
    async with launcher(home, {"r": right["r"] | wrong}) as agent:
        start = agent.launch("r")
        await until(Path(agent.servers.logs.files(start) + ".log").exists)
        agent.servers.stop(start)
        await until(lambda: "failed" in agent.trouble(start) or "status 1" in agent.trouble(start))
        write(home / "draft", tomli_w.dumps({"runtimes": right})).replace(home / "runtimes.toml")
        await agent.next(start, ServerExited)


async def test_another_daemon_cannot_speak_for_a_container_whose_keeper_has_gone(home, monkeypatch):
    monkeypatch.setattr(servers, "_STRAYS_WAIT_S", 0)
    async with launcher(home, boxed(home, "")) as agent:
        start = await agent.run("r", gpus=(0,))
        processes = [server := agent.server(start), *server.parents()[:2]]
    for process in reversed(processes):
        process.kill()
    await until(lambda: all(map(is_gone, processes)))
    write(home / "box/docker", "#!/bin/sh\nexit 1")
    async with launcher(home, boxed(home / "other", "")) as agent:
        await until(lambda: "status 1" in agent.trouble(start) or agent.seen(start, ServerExited))
        assert agent.servers.gpus.busy and not agent.seen(start, ServerExited)


async def test_a_container_that_has_not_begun_to_run_goes_with_its_start(home):
    async with launcher(home, boxed(home, "")) as agent:
        start = await agent.run("r")
        (home / "box/created").touch()
        await agent.stop(start)
    assert not (home / "box/created").exists()
