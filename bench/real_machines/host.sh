#!/bin/bash
# One host's part in a trial. Run it on every host, by whatever means you manage them.
#
#   host.sh SETUP HOSTS ME WORK LOGS STEP...
#
# SETUP is the folder that `weightline init` made. The file HOSTS has a name a line: three controllers, the
# origin, and then the machines. ME is this host's name there. WORK is on the disk under test.
#
#   up DISK                   start this host's node, and start it again a while after it dies
#   down                      stop it
#   network AT                measure plain TCP at the Unix time AT
#   arm NAME DRAW SECONDS     kill the leader and every 19th machine, from DRAW on, that far into the burst NAME
#   burst NAME REPLICAS SIZE LINK    the origin's host publishes fresh data and times a burst
#   torrent NAME REPLICAS SIZE LINK AT SECONDS    the same with libtorrent, from AT on; SIZE and LINK are in bytes
set -u
bench=$(dirname "$(realpath "$0")")
setup=$1 me=$3 work=$4 logs=$5 step=$6
mapfile -t hosts <"$2"
shift 6
origin=${hosts[3]} machines=("${hosts[@]:4}")
for index in "${!hosts[@]}"; do [ "${hosts[index]}" = "$me" ] && break; done
roles=(controller controller controller origin)
role=${roles[index]:-agent}
RACKS=10 RESTART_AFTER_S=${RESTART_AFTER_S:-45}

supervise() {
  while [ ! -e "$work/stopped" ]; do
    setsid weightline "$role" --dir "$work/node" "$@" &
    echo $! >"$work/pid"
    wait $!
    [ -e "$work/stopped" ] || sleep "$RESTART_AFTER_S"
  done
}

up() {
  local options=()
  if [ ! -d "$work/node" ]; then
    case $role in
      controller) cp -r "$setup/c$index" "$work/node" ;;
      origin) cp -r "$setup/origin" "$work/node" ;;
      agent) install -D -m 600 "$setup/join.token" "$work/node/join.token" ;;
    esac
  fi
  [ "$role" = agent ] &&
    options=(--join "${hosts[0]},${hosts[1]},${hosts[2]}" --name "$me" --rack "r$((index % RACKS))" --gpus 8 --disk "$1")
  rm -f "$work/stopped"
  supervise "${options[@]}" >>"$logs/node.log" 2>&1 &
  [ -e "$logs/usage.csv" ] ||
    python3 "$bench/usage.py" --towards "${hosts[index ? 0 : 1]}" --pid-file "$work/pid" >"$logs/usage.csv" 2>&1 &
}

down() {
  touch "$work/stopped"
  kill "$(cat "$work/pid")"
  tail --pid "$(cat "$work/pid")" -f /dev/null
}

network() {
  [ "$role" = agent ] || return 0
  setsid -w python3 "$bench/network.py" --hosts "${machines[@]}" --me "$me" --at "$1" >>"$logs/network.json"
}

arm() {
  local options=(--cluster "$setup/cluster.json" --pid-file "$work/pid" --after "$3")
  case $role in
    controller) options+=(--if-leader "c$index") ;;
    origin) return ;;
    agent) ((index % 19 == $2)) || return 0 ;;
  esac
  setsid python3 "$bench/strike.py" "$1" "${options[@]}" >>"$logs/strike.log" 2>&1 &
}

burst() {
  [ "$role" = origin ] || return 0
  python3 "$bench/workload.py" "$1" --replicas "$2" --size "$3" --link "$4" >"$work/workload.json"
  setsid -w weightline bench "$work/workload.json" --cluster "$setup/cluster.json" --json >"$logs/$1.json"
}

torrent() {
  local swarm=("${machines[@]:0:$2}") folder=$work/torrent node=$bench/../rivals/torrent_node.py
  local options=(--listen "$me:7000" --swarm "${swarm[@]/%/:7000}" --link "$4" --at "$5" --stay "$6")
  mkdir -p "$folder/shared"
  if [ "$role" = origin ]; then
    mkdir "$folder/model"
    for shard in 1 2 3 4; do head -c $(($3 / 4)) /dev/urandom >"$folder/model/$shard"; done
    python3 "$node" make "$folder/model" "$folder/shared/$1"
    python3 -m http.server --directory "$folder/shared" --bind "$me" 7001 >/dev/null 2>&1 &
    setsid -w python3 "$node" seed "$folder/shared/$1" "$folder" "${options[@]}" >"$logs/$1.torrent.json"
    kill $!
  elif [ "$role" = agent ] && ((index - 4 < $2)); then
    curl -sf --max-time 10 --retry 40 --retry-delay 1 --retry-all-errors -o "$folder/$1" "http://$origin:7001/$1"
    setsid -w python3 "$node" fetch "$folder/$1" "$folder" "${options[@]}" >"$logs/$1.torrent.json"
  fi
  rm -r "$folder"
}

"$step" "$@"
