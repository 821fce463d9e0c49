"""Importing it points cloud clients at a closed port, so that one with no keys asks no metadata service."""

import os

_NOWHERE = "127.0.0.1:9"
os.environ.update(
    AWS_METADATA_ENDPOINT=f"http://{_NOWHERE}",
    AZURE_MSI_ENDPOINT=f"http://{_NOWHERE}",
    GCE_METADATA_HOST=_NOWHERE,
    GCE_METADATA_IP=_NOWHERE,
    AWS_EC2_METADATA_DISABLED="true",
)
