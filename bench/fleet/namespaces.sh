#!/bin/bash
# Rehearses the run on one machine, with a network namespace for each host. It needs root and nft.
#
#   namespaces.sh FOLDER MACHINE_HOSTS "FIELD=VALUE..." [SCENE...]
#
# "per_host=3 versions=40 disk_bytes=200000000 client_processes=2" suits five hosts on four cores.
set -eu
[ -e /run/netns/store ] || exec "$(dirname "$0")/../real_machines/links.sh" $(($2 + 1)) 10000 bash "$0" "$@"
folder=$(realpath "$1") changes=$3
shift 3
mapfile -t hosts </run/hosts
mkdir -p "$folder/packed"
mount -t tmpfs tmpfs /dev/shm
trap 'everywhere down; rm -rf "$folder/work"' EXIT

everywhere() {
  local host steps=()
  for host in "${hosts[@]}"; do
    nsenter --net="/run/netns/$host" python -m bench.fleet.host \
      "$folder/setup" "$host" "$folder/work/$host" "$folder/logs/$host" "$@" &
    steps+=($!)
  done
  for step in "${steps[@]}"; do wait "$step"; done
}

python -m bench.fleet.plan "$folder/setup" --controllers "${hosts[@]:0:3}" --origin "${hosts[3]}" \
  --clients "${hosts[4]}" --machines "${hosts[@]:5}" --set $changes
everywhere up
everywhere join
everywhere play $(($(date +%s) + 15)) "$@"
everywhere pack "$folder/packed"
python -m bench.fleet.report "$folder/setup" "$folder/packed"
