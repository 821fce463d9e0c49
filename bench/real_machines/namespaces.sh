#!/bin/bash
# Rehearses host.sh on one machine: each host is a network namespace, with its link capped by the kernel.
# It needs root, and leaves only the logs in FOLDER.
#
#   namespaces.sh FOLDER MACHINES MBIT_PER_S MEGABYTES [clean|killed|torrent|network]...
#
# With LULL_S set, each machine receives at a quarter of its rate for that long, about every ten seconds.
set -eu
if [ $$ != 1 ]; then exec unshare --net --mount --pid --fork --kill-child --mount-proc bash "$0" "$@"; fi
bench=$(dirname "$(realpath "$0")")
folder=$(realpath "$1") count=$2 mbit=$3 megabytes=$4
shift 4
replicas=$((count * 10 / 11)) floor_s=$((megabytes * 8 / mbit))
mkdir "$folder"
trap 'rm -rf "$folder/work"' EXIT

mount -t tmpfs tmpfs /run
# Routed, with fixed neighbours: on one switch, hundreds of hosts would overflow the kernel's shared ARP table.
sysctl -qw net.ipv4.ip_forward=1
router=192.168.255.1 mac=02:00:00:00:00:01
wire="address $mac mtu ${MTU:-9000}"
hosts=(ctl0 ctl1 ctl2 store $(seq -f gpu%g "$count"))
printf '%s\n' "${hosts[@]}" >"$folder/hosts"
for index in "${!hosts[@]}"; do
  host=${hosts[index]} address=192.168.$((index / 250)).$((index % 250 + 1))
  echo "$address $host" >>"$folder/addresses"
  mkdir -p "$folder/work/$host" "$folder/logs/$host"
  ip netns add "$host"
  printf '%s\n' "link add $host $wire up type veth peer name eth0 $wire netns $host" \
    "route add $address dev $host" "neighbour add $address lladdr $mac dev $host" | ip -batch -
  printf '%s\n' "address add $address dev eth0" "link set eth0 up" "link set lo up" \
    "route add default via $router dev eth0 onlink" "neighbour add $router lladdr $mac dev eth0" |
    ip -n "$host" -batch -
  ((index < 3)) && continue
  cap=(root tbf rate "$((index == 3 ? 4 * mbit : mbit))mbit" burst "$((mbit * 2500))" latency 50ms)
  tc qdisc add dev "$host" "${cap[@]}"
  tc -n "$host" qdisc add dev eth0 "${cap[@]}"
done
mount --bind "$folder/addresses" /etc/hosts

lulls() {
  local change queue="burst $((mbit * 2500)) limit $((mbit * 8750))"
  while sleep "$((10000 / count))e-3"; do
    change="qdisc change dev gpu$((RANDOM % count + 1)) root tbf $queue rate"
    { echo "$change $((mbit * 250))kbit" && sleep "$LULL_S" && echo "$change ${mbit}mbit"; } &
  done | tc -batch -
}
[ -z "${LULL_S:-}" ] || lulls &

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
