#!/bin/bash
# Rehearses host.sh on one machine: each host is a network namespace, with its link capped by the kernel.
# It needs root, and leaves only the logs in FOLDER.
#
#   namespaces.sh FOLDER MACHINES MBIT_PER_S MEGABYTES [clean|killed|torrent|network]...
#
# links.sh makes the network, and names the variables that shape it.
set -eu
bench=$(dirname "$(realpath "$0")")
[ -e /run/netns/store ] || exec "$bench/links.sh" "$2" "$3" bash "$0" "$@"
folder=$(realpath "$1") count=$2 mbit=$3 megabytes=$4
shift 4
replicas=$((count * 10 / 11)) floor_s=$((megabytes * 8 / mbit))
mkdir "$folder"
trap 'rm -rf "$folder/work"' EXIT
cp /run/hosts "$folder/hosts"
mapfile -t hosts <"$folder/hosts"
for host in "${hosts[@]}"; do mkdir -p "$folder/work/$host" "$folder/logs/$host"; done

everywhere() {
  local host steps=()
  for host in "${hosts[@]}"; do
    ip netns exec "$host" bash "$bench/host.sh" \
      "$folder/work/setup" "$folder/hosts" "$host" "$folder/work/$host" "$folder/logs/$host" "$@" &
    steps+=($!)
  done
  wait "${steps[@]}"
}

await_health() {
  [ -e "$folder/work/store/pid" ] || everywhere up "$((megabytes * 5 / 4))MB"
  until ip netns exec store weightline status --cluster "$folder/work/setup/cluster.json" 2>&1 | tr -d '\n' |
    grep -q "voting.*voting.*voting.* $count ready"; do sleep 1; done
}

weightline init --dir "$folder/work/setup" --controller "${hosts[@]:0:3}" --origin store >/dev/null
export RESTART_AFTER_S=$((floor_s + 5))
run=0
for case in "$@"; do
  [[ $case = clean || $case = killed ]] && await_health
  name=$case$((run += 1)) at=$(($(date +%s) + 5 + count / 20))
  case $case in
    network) everywhere network "$at" ;;
    torrent) everywhere torrent "$name" "$replicas" "${megabytes}000000" $((mbit * 125000)) "$at" $((9 * floor_s / 4)) ;;
    killed) everywhere arm "$name" $((RANDOM % 19)) $((floor_s / 2)) ;&
    clean) everywhere burst "$name" "$replicas" "${megabytes}MB" "${mbit}Mbit/s" ;;
  esac
done
python3 "$bench/report.py" "$folder/logs"
