"""One run of the etcd program."""

import asyncio
import logging
import os
import secrets
import shutil
import signal
import socket
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

from weightline.common.config import ControllerConfig, MemberConfig
from weightline.common.waiting import within
from weightline.etcd.client import MAX_TRANSACTION_BYTES, MAX_TRANSACTION_CHANGES, join_address
from weightline.etcd.gossip import Invitation
from weightline.etcd.supervisor.binary import etcd_version, mismatch
from weightline.etcd.supervisor.disk import ReplicaDisk
from weightline.etcd.supervisor.hosts import HostsFile
from weightline.etcd.supervisor.keepalive import shorten_keepalive_while
from weightline.etcd.supervisor.roster import peer_url
from weightline.net.channel import split_address
from weightline.net.pki.identity import Credentials
from weightline.records.reasons import Code, WeightlineError

HEARTBEAT_MS = 50
ELECTION_MS = 500
_LOG_BYTES = 8 * 1024**2
_GRACE_S = 1.0
log = logging.getLogger(__name__)


def listen_urls(config: ControllerConfig) -> tuple[str, str]:
    """The URLs to listen on, for clients and for peers.

    It tries both, so that a taken port is not mistaken for a damaged disk.
    """
    return (
        _listen_url(config.own_etcd),
        _listen_url(config.listen_etcd_peer or config.member.etcd_peer),
    )


def _listen_url(address: str) -> str:
    try:
        # etcd listens only on numeric addresses.
        found = socket.getaddrinfo(*split_address(address), type=socket.SOCK_STREAM)
        family, *_, resolved = min(found, key=lambda entry: entry[0] != socket.AF_INET)
        with socket.create_server(resolved, family=family) as probe:
            return peer_url(join_address(*probe.getsockname()[:2]))
    except OSError as error:
        raise WeightlineError(
            Code.BAD_CONFIG,
            f"etcd cannot listen on {address}: {os.strerror(error.errno or 0)}; "
            "free it, or set `listen_etcd_client` and `listen_etcd_peer`",
        ) from None


def _check_series(binary: Path, disk: ReplicaDisk, reopening: bool) -> None:
    """Refuses to reopen a disk with an etcd of the wrong series.

    Its failure would be taken for a damaged disk, and the disk's writes for lost.
    """
    if disk.written_by and (problem := mismatch(binary, disk.written_by)):
        if reopening:
            raise WeightlineError(Code.BAD_CONFIG, problem)
        # Going back works for as long as another controller has not been upgraded.
        log.warning("this replica may be unable to join: %s", problem)


class EtcdProcess:
    """A running etcd, which joins by `invitation`.

    Without one it founds a cluster of one, on whatever `copy` holds. Given `resuming`, which lists the
    cluster's members, it goes on as the member that it was.
    """

    def __init__(
        self,
        binary: Path,
        config: ControllerConfig,
        listen: tuple[str, str],
        disk: ReplicaDisk,
        copy: Path,
        invitation: Invitation | None,
        quota_bytes: int,
        snapshot_entries: int = 2_000,
        resuming: Sequence[MemberConfig] = (),
    ) -> None:
        reopening = invitation is None and copy.exists()
        _check_series(binary, disk, reopening)
        disk.series = etcd_version(binary)[:2]
        files = Credentials(Path(config.etcd_credentials).absolute())
        own_url = peer_url(config.member.etcd_peer)
        peers = {config.name: own_url}
        if invitation:
            own_url = peers[config.name] = invitation.peers[invitation.member_id]
            peers |= {f"{id:x}": url for id, url in invitation.peers.items() if id != invitation.member_id}
        flags: dict[str, object] = {
            "name": config.name,
            "data-dir": copy.absolute(),
            "listen-client-urls": listen[0],
            "listen-peer-urls": listen[1],
            "advertise-client-urls": peer_url(config.member.etcd_client),
            "initial-advertise-peer-urls": own_url,
            "initial-cluster": ",".join(f"{name}={url}" for name, url in peers.items()),
            "initial-cluster-state": "existing" if invitation else "new",
            "initial-cluster-token": secrets.token_hex(8),
            "force-new-cluster": reopening and not resuming,
            "heartbeat-interval": HEARTBEAT_MS,
            "election-timeout": ELECTION_MS,
            "pre-vote": True,
            # It would hold up each change for 5 s. `roster` does the checking instead.
            "strict-reconfig-check": False,
            "max-request-bytes": MAX_TRANSACTION_BYTES,
            "max-txn-ops": MAX_TRANSACTION_CHANGES,
            "quota-backend-bytes": quota_bytes,
            # Entries stay in memory until a snapshot, and one entry can be megabytes.
            "snapshot-count": snapshot_entries,
            "max-wals": 2,
            "enable-grpc-gateway": False,
            "logger": "zap",
            "log-outputs": "stderr",
        }
        for side in ("", "peer-"):
            flags[f"{side}cert-file"] = files.certificate
            flags[f"{side}key-file"] = files.key
            flags[f"{side}client-cert-auth"] = True
        # No other controller has business at the client port, so this one's certificate is all that it takes.
        flags["trusted-ca-file"] = files.certificate
        flags["peer-trusted-ca-file"] = files.authority
        flags["peer-crl-file"] = disk.revoked.absolute()
        # Only controllers hold this authority's certificates, and behind NAT none calls from its address.
        trial = "experimental-" if etcd_version(binary) < (3, 7) else ""
        flags[f"{trial}peer-skip-client-san-verification"] = True
        self.log = disk.folder / "etcd.log"
        tether = [sys.executable, "-I", "-S", str(Path(__file__).with_name("tether.py")), str(os.getpid())]
        configured = (peer_url(member.etcd_peer) for member in (*config.members, *resuming))
        self._hosts = HostsFile(disk.folder / "hosts", (*peers.values(), *configured))
        self._command = [
            *tether,
            str(binary.absolute()),
            *(f"--{flag}={value}" for flag, value in flags.items()),
        ]
        self.is_joining = invitation is not None
        self._disk = disk
        self._child = self._spawn()

    def _spawn(self) -> subprocess.Popen[bytes]:
        with open(self.log, "ab") as output:
            # The kernel ties the child to the thread that starts it, so this must be the event loop's.
            child = subprocess.Popen(
                [*self._hosts.command_prefix(), *self._command],
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                cwd=self._disk.folder,
                pass_fds=[self._disk.lock],
                process_group=0,
                env={name: value for name, value in os.environ.items() if name.startswith("GO")},
            )
        self._hosts.refresh_while(lambda: child.returncode is None)
        shorten_keepalive_while(child.pid, lambda: child.returncode is None)
        return child

    async def restart(self) -> None:
        """Starts etcd again on the same copy.

        That is safe only for a learner that has never answered, and so cannot have been given a vote.
        """
        await self.stop()
        self._child = self._spawn()

    @property
    def pid(self) -> int:
        return self._child.pid

    @property
    def exit_status(self) -> int | None:
        return self._child.poll()

    async def stop(self, *, politely: bool = False) -> None:
        """Stops etcd.

        With `politely`, a Raft leader hands over first, which spares the others an election.
        """
        try:
            if politely:
                self._child.terminate()
                await within(self._ended(), _GRACE_S)
        except TimeoutError:
            pass
        finally:
            self.kill()
        await self._ended()

    async def pause(self, seconds: float) -> None:
        self._child.send_signal(signal.SIGSTOP)
        try:
            await asyncio.sleep(seconds)
        finally:
            self._child.send_signal(signal.SIGCONT)

    def kill(self) -> None:
        self._child.kill()

    def rotate_log(self) -> None:
        if self.log.stat().st_size > _LOG_BYTES:
            shutil.copyfile(self.log, self.log.with_suffix(".log.1"))
            os.truncate(self.log, 0)

    async def _ended(self) -> None:
        while self.exit_status is None:
            await asyncio.sleep(0.005)
