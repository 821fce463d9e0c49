"""Setting up a real cluster, and running its nodes."""

from contextlib import suppress
from pathlib import Path
from typing import Annotated

from cyclopts import Parameter

from weightline.cli.options import Flag, JsonOption, parse_pairs, parse_quantity, split_commas
from weightline.cli.output import print_json, print_table
from weightline.common import config, logs, priority
from weightline.records.reasons import Code, WeightlineError
from weightline.records.sites import NO_ORIGIN


def init(
    *,
    dir: Path,
    controller: Annotated[list[str], Parameter(consume_multiple=True)],
    origin: str | None = None,
    origin_option: list[str] | None = None,
    mirror: str | None = None,
    mirror_option: list[str] | None = None,
    site: str | None = None,
    region: str | None = None,
    same_origin_as: Path | None = None,
    guest: Flag = False,
    link: str | None = None,
    origin_rate: str | None = None,
    wan: str | None = None,
    json: JsonOption = False,
) -> None:
    """Make the keys, tokens and configuration of a new cluster.

    Parameters
    ----------
    dir
        A new folder. It gets one folder for each controller, cluster.json, join.token and gate.token.
    controller
        HOST[:PORT] of each controller: 3 or 5, or 1 for a trial. Each uses PORT (7401) and the next three.
    origin
        s3://, gs:// or az://BUCKET/PREFIX; or the HOST[:PORT] that will run `weightline origin`.
    origin_option
        NAME=VALUE for the bucket, such as region=eu-west-1. Repeats.
    mirror
        A second store: a bucket, the HOST[:PORT] of another `weightline origin`, a /FOLDER on the origin's
        host, or `none`. Default: a second folder for Weightline's own origin, and none for a bucket.
    mirror_option
        As --origin-option, for the mirror.
    site
        The cluster's name as one site of a fleet. It can also get one later.
    region
        The region that the site is in, to which versions can be bound.
    same_origin_as
        In place of --origin: a copy of the folder of another site's controller, whose origin this one shares.
    guest
        In place of --origin: the cluster will join a fleet as a guest, and get all its weights from that.
    link
        A machine's network rate, such as 100Gbit/s. Learnt from transfers if absent.
    origin_rate
        The most that the origin can send, such as 25GB/s.
    wan
        The rate of this site's link to the other sites, such as 10Gbit/s. Learnt from transfers if absent.
    """
    from weightline.install.initialise import FIRST_TOKEN_DAYS, initialise

    if (origin is not None) + (same_origin_as is not None) + guest != 1:
        raise WeightlineError(Code.BAD_CONFIG, "give --origin, or else one of --same-origin-as and --guest")
    nodes = initialise(
        dir.expanduser(),
        [host for hosts in controller for host in hosts.split(",")],
        same_origin_as.expanduser() if same_origin_as else NO_ORIGIN if guest else str(origin),
        parse_pairs("--origin-option", split_commas(origin_option)),
        mirror,
        parse_pairs("--mirror-option", split_commas(mirror_option)),
        site=site,
        region=region,
        link_bytes_per_s=_parse_rate("--link", link) if link else None,
        origin_bytes_per_s=_parse_rate("--origin-rate", origin_rate) if origin_rate else None,
        wan_bytes_per_s=_parse_rate("--wan", wan) if wan else None,
    )
    cluster_file, join_token = dir / "cluster.json", dir / "join.token"
    if json:
        return print_json({"nodes": nodes, "cluster": str(cluster_file), "join_token_file": str(join_token)})
    print_table(
        ["MOVE", "TO", "AND RUN THERE"],
        [(node.folder, node.host, f"weightline {node.role} --dir FOLDER") for node in nodes],
    )
    print(f"\nMachines join with {join_token}, for {FIRST_TOKEN_DAYS} days; clients use {cluster_file}.")
    print(f"Keep {dir / 'authorities'} safe: replacing a controller needs it.")
    return None


def controller(*, dir: Path) -> None:
    """Run a controller and its catalog replica.

    Parameters
    ----------
    dir
        The folder that `init` made for this controller.
    """
    # On a starved host the imports alone would take a minute.
    priority.raise_priority()
    from weightline.controller.process import run
    from weightline.install.renewal import keep_renewing, renew_controller

    settings = config.load(_controller_file(dir), config.ControllerConfig)
    logs.configure(settings.name)
    # A full disk must not keep it from running on its present certificate. The next try logs the cause.
    with suppress(OSError):
        renew_controller(settings)
    keep_renewing(lambda: renew_controller(settings))
    run(settings)


def agent(
    *,
    dir: Path,
    join: list[str] | None = None,
    token_file: Path | None = None,
    gpus: str | None = None,
    disk: str | None = None,
    store: Path | None = None,
    rack: str | None = None,
    name: str | None = None,
    host: str | None = None,
    port: int | None = None,
    gateway: str | None = None,
    runtimes: Path | None = None,
    default_runtime: str | None = None,
    label: list[str] | None = None,
    link: str | None = None,
    renew: Flag = False,
) -> None:
    """Run a machine's agent, enrolling it the first time. Options are saved, so later runs need only --dir.

    Parameters
    ----------
    dir
        The folder for this machine's configuration and key.
    join
        A controller's HOST[:PORT]. Repeats.
    token_file
        A file with the join token. Default: DIR/join.token, which is deleted once it has been used.
    gpus
        How many GPUs servers may use, or a list of their numbers, such as 0,1,2,3,6,7.
    disk
        The most that the store may hold, such as 3.5TB.
    store
        Where weights go. Default: DIR/store.
    rack
        Copies are relayed within a rack, and replicas are spread over racks.
    name
        Default: the host name.
    host
        How others reach this machine. Default: its address on the way to the controller.
    port
        For transfers between machines (7410). Metrics are on the next one, on loopback.
    gateway
        The HOST[:PORT] at which machines of other sites reach this one (7412), or `off`.
    runtimes
        The TOML file of server commands.
    default_runtime
        The runtime for starts that name none.
    label
        NAME=VALUE, which a start can require. Repeats.
    link
        A cap on transfers each way, such as 10GB/s.
    renew
        Only renew the certificate and the origin's token, now instead of within the hour, and exit.
    """
    from weightline.agent.launcher.gpus import parse_gpus
    from weightline.agent.launcher.runtimes import load_runtimes
    from weightline.agent.process import run
    from weightline.install import machine
    from weightline.install.renewal import keep_renewing
    from weightline.net.pki.refusals import REFUSED

    home = config_file(dir).parent
    machine.check_owner(home)
    controllers = [url for urls in join or () for url in urls.split(",")]
    if renew:
        machine.renew(home, controllers)
        return
    if runtimes:
        load_runtimes(runtimes.expanduser())
    given = {
        "name": name,
        **(parse_gpus(gpus) if gpus is not None else {}),
        "disk_bytes": disk and parse_quantity("--disk", "disk_bytes", disk, real=True),
        "dir": store and str(store.expanduser().absolute()),
        "rack": rack,
        "runtimes_file": runtimes and str(runtimes.expanduser().absolute()),
        "default_runtime": default_runtime,
        "labels": label and parse_pairs("--label", split_commas(label)),
        "link_bytes_per_s": link and _parse_rate("--link", link),
    }
    logs.configure(name or "agent")
    settings = machine.prepare(
        home,
        {key: value for key, value in given.items() if value is not None} | machine.gateway_settings(gateway),
        host,
        port,
        controllers,
        token_file,
    )
    logs.configure(settings.name)
    if settings.api:
        keep_renewing(lambda: machine.renew(home, controllers), REFUSED)
    run(settings, home / config.CONFIG_NAME)


def origin(*, dir: Path) -> None:
    """Run Weightline's own origin, for a cluster without object storage.

    Parameters
    ----------
    dir
        The folder that `init` made for the origin.
    """
    from weightline.origin.process import run

    settings = config.load(config_file(dir), config.OriginConfig)
    logs.configure("origin")
    run(settings)


def _parse_rate(option: str, text: str) -> int:
    return parse_quantity(option, "bytes_per_s", text, real=True)


def _controller_file(folder: Path) -> Path:
    from weightline.cli.catalog import ALL_LOST

    file = config_file(folder)
    # Any other trouble is named when the file is read.
    with suppress(OSError):
        if not file.exists():
            raise WeightlineError(
                Code.BAD_CONFIG,
                f"there is no {file}; name a controller's folder, or mount its disk. If that is lost, put "
                "your copy back or, while the other controllers serve, run `weightline catalog replace NAME "
                f"HOST --dir SETUP`. {ALL_LOST}",
            )
    return file


def config_file(folder: Path) -> Path:
    folder = folder.expanduser().absolute()
    return folder if folder.name == config.CONFIG_NAME else folder / config.CONFIG_NAME
