"""Reading back the manifests that have been moved out of the image."""

from msgspec.structs import replace

from weightline.catalog.catalog import Catalog
from weightline.records.names import version_of
from weightline.records.parts import copy_record
from weightline.records.reasons import Code, WeightlineError
from weightline.records.versions import PurgedManifest, Version


async def with_files(catalog: Catalog, version: Version) -> Version:
    """Of a version or a part. A purged one's manifest leaves the image with its last listed copy."""
    if version.archived is None:
        return version
    whole = catalog.state.versions.get(name := version_of(version.name))
    archived = (await catalog.read(PurgedManifest, [name])).get(name)
    if (
        whole
        and archived
        and (
            found := copy_record(
                replace(whole, manifest=archived.manifest, delta=archived.delta), version.name
            )
        )
    ):
        return found
    raise WeightlineError(Code.CATALOG_UNAVAILABLE, "the catalog was restored during this call; retry")
