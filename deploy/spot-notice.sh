#!/bin/sh
# Waits for this machine's spot notice, and then runs `weightline leave`. See docs/guides/spot-machines.md.
set -u
usage="usage: spot-notice.sh aws|gcp METADATA_URL [OPTIONS OF weightline leave]"
cloud=${1:?$usage}
url=${2:?$usage}
shift 2

ask() { curl --silent --fail --max-time 2 --noproxy '*' "$@"; }

# Each prints the seconds that are left, or fails if there is no notice.
aws() {
    token=$(ask -X PUT -H "X-aws-ec2-metadata-token-ttl-seconds: 60" "$url/latest/api/token") &&
        at=$(ask -H "X-aws-ec2-metadata-token: $token" "$url/latest/meta-data/spot/instance-action" |
            grep -oE '[0-9-]{10}T[0-9:]{8}Z') &&
        echo $(($(date -d "$at" +%s) - $(date +%s) - 2))
}

gcp() {
    [ "$(ask -H "Metadata-Flavor: Google" "$url/computeMetadata/v1/instance/preempted")" = TRUE ] && echo 27
}

case $cloud in
aws | gcp) ;;
*) echo "$usage" >&2 && exit 2 ;;
esac
until left=$($cloud); do sleep 1; done
exec weightline leave --within $((left > 0 ? left : 0)) "$@"
