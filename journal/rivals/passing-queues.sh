#!/usr/bin/env bash
# Usage: passing-queues.sh SHARDLIGHT RIVAL LOAD RATE...
# 24 nodes with a zone dead, whose survivors pause at random. A gateway of each build takes the jobs in turn. journal/searching/passing-queues.md has the results.
set -uo pipefail
bin=$1 rival=$2 load=$3 dir=$(mktemp -d) pids=() port=${PORT:-20000} first=${FIRST_CORE:-0} skip=0
others=$((first + 4))-$((first + 5))
trap 'kill -9 "${pids[@]}" 2>/dev/null; rm -rf "$dir"' EXIT
member() { # PROGRAM CORES ROLE NAME PORT FLAG...
	taskset -c "$2" "$1" "$3" --name "$4" --dir "$dir/$4" --listen "127.0.0.1:$5" --control "127.0.0.1:$((port + 1))" "${@:6}" 2>"$dir/$4.log" &
	pids+=($!)
	disown
}
for i in $(seq 0 23); do member "$bin" $((first + i % 4)) node "n$i" $((port + 10 + 2 * i)) --machine "m$i" --zone z$((i % 3)) --stall 0.01:500ms; done
nodes=("${pids[@]}")
member "$bin" "$others" control c $((port + 1)) --nodes 24
member "$bin" "$others" gateway g "$port"
member "$rival" "$others" gateway h $((port + 100))
sleep 2
for pid in "${pids[@]}"; do kill -0 "$pid" || exit; done
for p in "$port" $((port + 100)); do "$bin" status --url "http://127.0.0.1:$p" --wait 1m >/dev/null || exit; done
tool() { taskset -c "$others" "$load" "$@"; }
common=(--out "$dir/records" --seed "${SEED:-$RANDOM}" --epoch "$(date +%s)" --rate 3000 --shape container)
tool backfill "${common[@]}" --url "http://127.0.0.1:$port" >/dev/null
idle() { awk -v first="$first" '$1 ~ /^cpu[0-9]/ && (n = substr($1, 4) - first) >= 0 && n < 4 {idle += $5; for (i = 2; i <= 9; i++) all += $i} END {print idle, all}' /proc/stat; }
step() { # NAME PORT RATE SECONDS
	local start=$(($(date +%s) + 2))
	local live=(--start "$start" --duration "$4s" --skip "${skip}s" --url "http://127.0.0.1:$2")
	tool feed "${common[@]}" "${live[@]}" >/dev/null &
	local feeder=$!
	(sleep 3; before=$(idle); sleep $(($4 - 2)); echo "$before $(idle)" | awk '{printf "%.0f%% idle, ", 100 * ($3 - $1) / ($4 - $2)}') &
	tool search "${common[@]}" "${live[@]}" --searches "$3" --long-share 0 --newest 100 >/dev/null
	wait $! $feeder
	skip=$((skip + $4))
	echo "$1 $3/s: $(tool report "$dir/records" --brief --check=false --since "$start" --out "$dir" | head -1)"
}
for i in $(seq 0 3 23); do kill -9 "${nodes[i]}"; done
step warming "$port" 100 5
step warming $((port + 100)) 100 3
for zone in 1 2; do
	while sleep "0.$((RANDOM % 3))$((RANDOM % 10))"; do
		node=${nodes[RANDOM % 8 * 3 + zone]}
		kill -STOP "$node"
		sleep "0.$((RANDOM % 3))$((RANDOM % 10))"
		kill -CONT "$node"
	done &
	pids+=($!)
	disown
done
for rate in "${@:4}"; do
	step rival $((port + 100)) "$rate" 8
	step main "$port" "$rate" 8
done
"$load" report "$dir/records" --brief --slack 50ms --sample 0.02 --out "$dir" | tail -1
