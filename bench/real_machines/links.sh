#!/bin/bash
# Runs a command beside a network of namespaces, whose links the kernel caps. It needs root, and leaves nothing.
#
#   links.sh MACHINES MBIT_PER_S COMMAND...
#
# The hosts are ctl0 to ctl2, store, and gpu1 onwards; `ip netns exec HOST` enters one. MTU and QUEUE_MS shape
# the links. With LULL_S set, each machine receives at a quarter of its rate for that long, about every ten seconds.
set -eu
if [ $$ != 1 ]; then exec unshare --net --mount --pid --fork --kill-child --mount-proc bash "$0" "$@"; fi
count=$1 mbit=$2 mtu=${MTU:-9000}
shift 2
queue() { echo "root tbf burst $(($1 * 2500)) limit $(($1 * 125 * (${QUEUE_MS:-50} + 20))) rate"; }

mount -t tmpfs tmpfs /run
# Routed, with fixed neighbours: on one switch, hundreds of hosts would overflow the kernel's shared ARP table.
sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.{all,default}.rp_filter=0 net.ipv6.conf.default.disable_ipv6=1
router=192.168.255.1 mac=02:00:00:00:00:01
wire="address $mac mtu $mtu"
hosts=(ctl0 ctl1 ctl2 store $(seq -f gpu%g "$count"))
printf '%s\n' "${hosts[@]}" >/run/hosts
for index in "${!hosts[@]}"; do
  host=${hosts[index]} address=192.168.$((index / 250)).$((index % 250 + 1))
  echo "$address $host" >>/run/addresses
  ip netns add "$host"
  printf '%s\n' "link add $host $wire up type veth peer name eth0 $wire netns $host" \
    "route add $address dev $host" "neighbour add $address lladdr $mac dev $host" | ip -batch -
  printf '%s\n' "address add $address dev eth0" "link set eth0 up gso_max_segs $((8999 / mtu + 1))" "link set lo up" \
    "route add default via $router dev eth0 onlink" "neighbour add $router lladdr $mac dev eth0" |
    ip -n "$host" -batch -
  ((index < 3)) && continue
  rate=$((index == 3 ? 4 * mbit : mbit))
  cap="$(queue "$rate") ${rate}mbit"
  # Copies queue, not the packets themselves. A sender would see its own pile up, and hold back before any is lost.
  ip link add "from-$host" $wire up type veth peer name "past-$host" $wire && ip link set "past-$host" up
  printf '%s\n' "qdisc add dev $host $cap" "qdisc add dev from-$host $cap" "qdisc add dev $host ingress" \
    "filter add dev $host ingress u32 match u32 0 0 action mirred egress mirror dev from-$host drop" | tc -batch -
done
mount --bind /run/addresses /etc/hosts

lulls() {
  local change cap=$(queue "$mbit")
  while sleep "$((10000 / count))e-3"; do
    change="qdisc change dev gpu$((RANDOM % count + 1)) $cap"
    { echo "$change $((mbit * 250))kbit" && sleep "$LULL_S" && echo "$change ${mbit}mbit"; } &
  done | tc -batch -
}
[ -z "${LULL_S:-}" ] || lulls &

"$@"
