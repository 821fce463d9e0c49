"""Nothing grows with the machines, releases and adapters that have gone, but for their names."""

import json
import subprocess
import sys
from fnmatch import fnmatchcase

FOR_EVER = [
    *(
        "catalog Version",
        "catalog PurgedManifest",
        "catalog LastUse",
        "origin versions",
        "origin spares",
        "origin saved",
    ),
    *("* CatalogState.versions", "* CatalogState.last_uses", "* CatalogState.tags*", "* Renderer._sizes"),
    *("* Rulings._unrecorded", "* Recovery.*.retired", "* Recovery.*.purged", "* Recovery.*.lapsed"),
    "* OtherVersions._unlisted",  # Each listing empties it, but a site among others makes none.
]
CAPPED = {
    # Each with what ends its growth, which takes more rounds or more hours than this run has.
    "MOST_PROOFS": ["agent ControllerConnection.proofs"],
    "History": ["catalog EndedStart", "catalog Expiry", "catalog Request", "* StartIndex.*"],
    "_REMEMBERED_REPLICAS": ["* Bindings._deleted_at"],
    "the log's capacity": ["* EventLog._events*"],
    "MAX_RELEASES": ["* FaultyMachines._releases", "* FaultyMachines._latest*"],
    "DETACHES_KEPT": ["* Recovery.*.detached*"],
    "UNPACKED_AT_ONCE": ["* PackedManifest._unpacked.files"],
    "_REMEMBERED_VERSIONS": ["* Startups._seconds*"],
    "a loop that the simulation does not run": ["* LostNames._unnoted*"],
}


def test_only_names_and_capped_lists_grow():
    program = "import json, tests.support.simulation.ageing as a; print(json.dumps(a.growth(18)))"
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr[:2500]
    grown, known = (
        json.loads(result.stdout),
        [*FOR_EVER, *(each for some in CAPPED.values() for each in some)],
    )
    assert grown["catalog Version"] == 2 and grown["leader Recovery._lasting.lapsed"] >= 0.5
    leaks = {path: rate for path, rate in grown.items() if not any(fnmatchcase(path, each) for each in known)}
    assert not leaks, "drop these entries with their machine or version, or list the cap that they have"
