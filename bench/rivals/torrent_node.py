"""One libtorrent machine, with the settings that suited a 300-machine burst best. It needs only libtorrent.

    python -m bench.rivals.torrent_node make models/m m.torrent
    python -m bench.rivals.torrent_node seed m.torrent models --listen store:7000 --swarm gpu1:7000 ...
    python -m bench.rivals.torrent_node fetch m.torrent copies --listen gpu1:7000 --swarm gpu1:7000 ...

Start them all with the same `--at`, a few seconds ahead. The seed stands in for the origin, and is not listed
in `--swarm`. Each prints a JSON line when its copy is whole, and another when it ends: `--stay` seconds after
`--at`, or on SIGTERM. It talks only to the addresses that it is given.
"""

import argparse
import json
import random
import signal
import socket
import threading
import time
from collections.abc import Iterable
from pathlib import Path

import libtorrent as lt

PIECE_BYTES = 128 * 1024
PEERS = 12
"""Of the seed too. It does not super-seed: libtorrent would then offer nothing for the first 10 s."""
CLOSED = {
    "enable_dht": False,
    "enable_lsd": False,
    "enable_upnp": False,
    "enable_natpmp": False,
    "dht_bootstrap_nodes": "",
    "webtorrent_stun_server": "",
    "enable_ip_notifier": False,
    "listen_system_port_fallback": False,
}
TUNED = {
    "enable_outgoing_utp": False,
    "enable_incoming_utp": False,
    "max_out_request_queue": 8,
    "tick_interval": 10,
    "allow_multiple_connections_per_ip": True,
    "out_enc_policy": int(lt.enc_policy.disabled),
    "alert_mask": lt.alert_category.status | lt.alert_category.error,
}


def swarm_settings(link_bytes_per_s: float) -> dict[str, int]:
    """News of a piece queues behind data, so buffers hold only 20 ms of the link, or one piece."""
    buffer_bytes = max(PIECE_BYTES, round(0.02 * link_bytes_per_s))
    return {
        "inactivity_timeout": 600,
        "suggest_mode": 0,
        "initial_picker_threshold": 0,
        "request_queue_time": 1,
        "max_out_request_queue": max(8, round(link_bytes_per_s / 1e6)),
        "send_buffer_watermark": buffer_bytes,
        "send_buffer_low_watermark": buffer_bytes // 4,
        "send_not_sent_low_watermark": buffer_bytes // 8,
    }


def make_torrent(folder: Path, piece_bytes: int = PIECE_BYTES) -> bytes:
    """It names no tracker."""
    torrent = lt.create_torrent(lt.list_files(str(folder)), piece_bytes, lt.create_torrent.v1_only)
    lt.set_piece_hashes(torrent, str(folder.parent))
    return lt.bencode(torrent.generate())


def resolve(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return socket.gethostbyname(host), int(port)


def open_session(
    address: str, bytes_per_s: float | None, storage: str = "mmap", **changes: object
) -> lt.session:
    host, port = resolve(address)
    place = {"listen_interfaces": f"{host}:{port}", "outgoing_interfaces": host, "max_retry_port_bind": 0}
    caps = dict.fromkeys(("upload_rate_limit", "download_rate_limit"), round(bytes_per_s or 0))
    params = lt.session_params()
    params.settings = lt.high_performance_seed() | CLOSED | TUNED | place | caps | changes
    params.disk_io_constructor = f"{storage}_disk_io_constructor"
    session = lt.session(params)
    # By default the caps skip peers on a local network.
    everyone = lt.ip_filter()
    everyone.add_rule("0.0.0.0", "255.255.255.255", 1 << lt.session.global_peer_class_id)
    session.set_peer_class_filter(everyone)
    if not session.is_listening():
        raise SystemExit(f"cannot listen on {address}")
    return session


def add_torrent(
    session: lt.session, torrent: bytes, folder: Path, *, seed: bool = False
) -> lt.torrent_handle:
    params = lt.load_torrent_buffer(torrent)
    params.save_path = str(folder)
    params.flags &= ~(lt.torrent_flags.auto_managed | lt.torrent_flags.paused)
    params.flags |= lt.torrent_flags.disable_pex
    params.flags |= lt.torrent_flags.seed_mode if seed else lt.torrent_flags.no_verify_files
    return session.add_torrent(params)


def connect(handle: lt.torrent_handle, addresses: Iterable[str]) -> None:
    for address in addresses:
        handle.connect_peer(resolve(address))


def run(options: argparse.Namespace) -> None:
    seed = options.command == "seed"
    ended = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: ended.set())
    session = open_session(options.listen, options.bytes_per_s, **swarm_settings(options.link))
    handle = add_torrent(session, options.torrent.read_bytes(), options.folder, seed=seed)
    others = [address for address in options.swarm if address != options.listen]
    peers = random.sample(others, min(len(others), PEERS))
    late_s = max(time.time() - options.at, 0)
    ended.wait(options.at - time.time())
    connect(handle, peers)
    wait_s = None

    def report() -> None:
        status = handle.status()
        figures = {"wait_s": wait_s, "late_s": late_s, "cpu_s": time.process_time()}
        traffic = {"sent_bytes": status.total_payload_upload, "fetched_bytes": status.total_payload_download}
        print(json.dumps({"node": options.listen, "seed": seed} | figures | traffic), flush=True)

    while time.time() < options.at + options.stay and not ended.wait(0.05):
        session.pop_alerts()
        if not seed and wait_s is None and handle.status(0).is_seeding:
            wait_s = time.time() - options.at
            report()
    report()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    make = commands.add_parser("make")
    make.add_argument("folder", type=Path)
    make.add_argument("torrent", type=Path)
    make.add_argument("--piece-bytes", type=int, default=PIECE_BYTES)
    for name in ("seed", "fetch"):
        add = commands.add_parser(name).add_argument
        add("torrent", type=Path)
        add("folder", type=Path, help="the parent of the model's folder")
        add("--listen", required=True, metavar="HOST:PORT")
        add("--swarm", nargs="+", required=True, metavar="HOST:PORT", help="every machine that fetches")
        add("--bytes-per-s", type=float, help="libtorrent's own cap each way; leave out if the link has one")
        add("--link", type=float, default=12.5e6, help="a machine's bytes a second; it only sizes buffers")
        add("--at", type=float, default=time.time(), help="the Unix time at which the burst begins")
        add("--stay", type=float, default=120.0)
    options = parser.parse_args()
    if options.command == "make":
        options.torrent.write_bytes(make_torrent(options.folder.resolve(), options.piece_bytes))
    else:
        run(options)


if __name__ == "__main__":
    main()
