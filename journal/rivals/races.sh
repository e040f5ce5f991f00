#!/usr/bin/env bash
# Usage: races.sh SHARDLIGHT LOAD
# 24 nodes with a core each and shallow shards. A spinner robs four of them. journal/searching/races.md has the results.
set -uo pipefail
bin=$1 load=$2 dir=$(mktemp -d) pids=() nodes=() port=${PORT:-20000} cores=${CORES:-24} others=${OTHERS:-24-31} skip=0
trap 'kill -9 "${pids[@]}" 2>/dev/null; rm -rf "$dir"' EXIT
member() { # CORES ROLE NAME PORT FLAG...
	taskset -c "$1" "$bin" "$2" --name "$3" --dir "$dir/$3" --listen "127.0.0.1:$4" --control "127.0.0.1:$((port + 1))" "${@:5}" 2>"$dir/$3.log" &
	pids+=($!)
	disown
}
for i in $(seq 0 23); do member $((i % cores)) node "n$i" $((port + 10 + 2 * i)) --machine "m$i" --zone z$((i % 3)) --stall 0.01:500ms; done
nodes=("${pids[@]}")
member "$others" control c $((port + 1)) --nodes 24
member "$others" gateway g "$port"
member "$others" gateway h $((port + 100)) --no-standbys
"$bin" status --url "http://127.0.0.1:$port" --wait 1m >/dev/null
tool() { taskset -c "$others" "$load" "$@"; }
common=(--out "$dir/records" --seed "${SEED:-$RANDOM}" --epoch "$(date +%s)" --rate "${RATE:-2000}" --shape container)
tool backfill "${common[@]}" --url "http://127.0.0.1:$port" >/dev/null
for i in 1 5 12 20; do
	taskset -c $((i % cores)) sh -c 'while :; do :; done' &
	pids+=($!)
	disown
done
ticks() { for pid in "${nodes[@]}"; do cat "/proc/$pid/stat"; done 2>/dev/null | awk '{sum += $14 + $15} END {print sum}'; }
step() { # NAME PORT RATE SECONDS
	local start=$(($(date +%s) + 1)) before=$(ticks)
	local live=(--start "$start" --duration "$4s" --skip "${skip}s" --url "http://127.0.0.1:$2")
	tool feed "${common[@]}" "${live[@]}" >/dev/null &
	tool search "${common[@]}" "${live[@]}" --searches "$3" --long-share 0 --newest 100 >/dev/null
	wait $!
	skip=$((skip + $4))
	echo "$1 $3/s, $(($(ticks) - before)) ticks: $(tool report "$dir/records" --brief --check=false --since "$start" --out "$dir" | head -1)"
}
step warming "$port" 100 2 >/dev/null
if [ -z "${RUSH_ONLY:-}" ]; then
	step with "$port" 50 10
	step without $((port + 100)) 50 10
fi
for i in $(seq 0 3 23); do kill -9 "${nodes[i]}"; done
step warming "$port" 50 2 >/dev/null
[ -n "${RUSH_ONLY:-}" ] || step zone-down "$port" 50 8
for rate in ${RUSH:-1000}; do step zone-down "$port" "$rate" 5; done
"$load" report "$dir/records" --brief --slack 50ms --sample 0.02 --out "$dir" | tail -1
