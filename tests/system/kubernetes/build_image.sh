#!/usr/bin/env bash
# Builds deploy/Containerfile into the archive $1, with no daemon and no registry. It needs root, buildah and mmdebstrap.
# The base is a minimal Debian 13 with its own Python, in place of the Docker Hub's Python image.
set -euo pipefail
archive=$(realpath "$1")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$(dirname "$0")/../../.."
buildah=(buildah --root "$work/images" --runroot "$work/run" --storage-driver vfs)

mmdebstrap --quiet --variant=minbase --include=python3-venv,python-is-python3,ca-certificates trixie "$work/base.tar"
base=$("${buildah[@]}" from scratch)
"${buildah[@]}" add --quiet "$base" "$work/base.tar" /
"${buildah[@]}" commit --quiet --rm "$base" localhost/base

# pip trusts what this host trusts, in case its packages come through a proxy.
"${buildah[@]}" build --isolation chroot --volume /etc/ssl/certs:/etc/ssl/certs:ro --build-arg BASE=localhost/base \
  --file deploy/Containerfile --tag localhost/weightline:built .
rm -f "$archive"
"${buildah[@]}" push --quiet localhost/weightline:built "docker-archive:$archive:localhost/weightline:built"
