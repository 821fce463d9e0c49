"""Commands on versions."""

from msgspec.structs import replace

from weightline.policy.planner import Planner
from weightline.policy.scheduler.ledger import Ledger
from weightline.records.commands import PurgeVersion, RetireVersion, SaveVersion, WarmVersion
from weightline.records.reasons import Code, WeightlineError
from weightline.records.versions import Version


def save(ledger: Ledger, command: SaveVersion) -> None:
    manifest = command.manifest
    saved = ledger.state.versions.get(manifest.version)
    if saved is None:
        version = Version(manifest.version, manifest, command.gpus, ledger.now, command.warm, ledger.now)
        ledger.write(replace(version, retired=command.retired or command.purged, purged=command.purged))
    elif not saved.manifest.same_bytes(manifest):
        raise WeightlineError(
            Code.VERSION_CONFLICT, f"version {saved.name} is already saved with other bytes; choose a new tag"
        )
    elif saved.origin_broken and not saved.purged:
        # The publisher has just put the same bytes back at the origin.
        ledger.write(replace(saved, origin_broken=False))


def warm(ledger: Ledger, planner: Planner, command: WarmVersion) -> None:
    version = ledger.version(command.version)
    if version.retired:
        raise WeightlineError(Code.VERSION_RETIRED, f"version {version.name} is retired")
    if command.copies and (reason := planner.too_large(version.name)):
        raise WeightlineError.of(reason)
    keep = command.copies if command.keep or command.copies == 0 else version.keep
    ledger.write(replace(version, warm=command.copies, warm_requested_at=ledger.now, keep=keep))


def retire(ledger: Ledger, command: RetireVersion) -> None:
    ledger.write(replace(ledger.version(command.version), retired=True, warm=0, keep=0))


def purge(ledger: Ledger, command: PurgeVersion) -> None:
    version = ledger.version(command.version)
    if not version.retired:
        raise WeightlineError(Code.CONFLICT, f"version {version.name} is not retired; retire it first")
    if live := sum(start.spec.version == version.name for start in ledger.state.starts.values()):
        raise WeightlineError(
            Code.CONFLICT, f"version {version.name} has {live} live starts; stop them first"
        )
    ledger.write(replace(version, purged=True))
