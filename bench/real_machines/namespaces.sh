#!/bin/bash
# Rehearses a trial on one machine, with a network namespace for each host. It needs root and nft.
#
#   namespaces.sh FOLDER HOSTS "WORKLOAD --set FIELD=VALUE..." [clean|site-dies|alone|torrent]...
set -eu
[ -e /run/netns/store ] || exec "$(dirname "$0")/links.sh" $(($2 - 4)) 10000 bash "$0" "$@"
folder=$(realpath "$1") workload=$3
shift 3
mapfile -t hosts </run/hosts
mkdir -p "$folder/logs"
trap 'everywhere down; rm -rf "$folder/work"' EXIT

everywhere() {
  local host steps=()
  for host in "${hosts[@]}"; do
    nsenter --net="/run/netns/$host" python -m bench.real_machines.host \
      "$folder/setup" "$host" "$folder/work/$host" "$folder/logs" "$@" &
    steps+=($!)
  done
  for step in "${steps[@]}"; do wait "$step"; done
}

python -m bench.real_machines.plan "$folder/setup" $workload --hosts "${hosts[@]}"
everywhere up
run=0
for case in "$@"; do
  name=$case-$((run += 1)) filling=() size=() kill=()
  case $case in
    torrent) everywhere torrent "$name" $(($(date +%s) + 15)) && continue ;;
    site-dies) kill=(--kill-site) ;;
    alone) filling=(--alone) size=(--size 4000000) ;;
  esac
  everywhere fill "${filling[@]}"
  everywhere burst "$name" "${size[@]}" "${kill[@]}"
  everywhere check "$name" "${size[@]}"
done
python -m bench.real_machines.report "$folder/setup" "$folder/logs"
