package gen

import (
	"slices"
	"strings"
)

// serverSpec is a program that the company runs but did not write. Where a gateway would
// find fields in the text, they are sent too, so a line is the same with or without a gateway.
type serverSpec struct {
	name   string
	share  int
	prefix string
	// A message's text may be several lines, separated by nextLine, which follow each other in the log.
	messages []message
}

const nextLine = " ¶ "

func (s serverSpec) compile() *program {
	d := mixedVariables()
	p := &program{service: service{name: s.name, precision: 1e3}, share: s.share, routinesPerTask: 1}
	for _, m := range s.messages {
		var lines routine
		for text := range strings.SplitSeq(m.text, nextLine) {
			lines = append(lines, &template{level: m.level, message: d.compile(s.prefix + text), fields: d.compileFields(m.fields)})
		}
		p.routines = append(p.routines, slices.Repeat([]routine{lines}, m.weight)...)
		if m.level == "warn" || m.level == "error" {
			p.trouble = append(p.trouble, lines)
		}
	}
	return p
}

const (
	accessLine = `{client_ip=client} - - [{clf}] "{method=method} {path=url} {protocol=protocol}" `
	meshFields = "upstream.cluster={peer} upstream.address={peerip}:8080 duration_ms={ms} request_id={request} trace_id={trace}"
)

var serverSpecs = []serverSpec{
	{"edge", 90, "", []message{
		{55, "info", accessLine + `{status=code} {bytes=bytes} "{referer=referer}" "{user_agent=browser}"`, ""},
		{40, "info", accessLine + `{status=code} {bytes=bytes} "-" "{user_agent=browser}"`, ""},
		{2, "error", accessLine + `{status=failed} {bytes=count} "-" "{user_agent=browser}"`, ""},
		{1, "error", `{slashed} [error] {pid}#{pid}: *{counter} recv() failed (104: Connection reset by peer) while reading response header from upstream, ` +
			`client: {client}, server: www.example.com, upstream: "http://{peerip}:8080{url}"`, ""},
	}},
	{"cdn", 30, "", []message{
		{60, "info", `{client_ip=client} - - [{clf}] "{method=method} {path=asset} {protocol=protocol}" {status=ok} {bytes=bytes}`, "cache.hit={flag} cache.age={count} pop={city} tls.version=1.3"},
		{1, "warn", "{iso} origin {peerip}:443 was slow for {asset}: {slow} ms, serving a stale copy", "pop={city}"},
	}},
	{"mesh", 45, "[{iso}] ", []message{
		{60, "info", `"{method=method} {path=url} {protocol=protocol}" {status=code} - {count} {bytes} {ms} {ms} "{client}" "{agent}" "{request}" "{peer}.prod.svc:8080" "{peerip}:8080"`, meshFields},
		{1, "error", `"{method=method} {path=url} {protocol=protocol}" {status=failed} UF {count} 0 {slow} - "{client}" "{agent}" "{request}" "{peer}.prod.svc:8080" "{peerip}:8080"`, meshFields},
	}},
	{"postgres", 40, "{stamp} UTC [{backend}] {peer}@freight ", []message{
		{60, "info", "LOG:  duration: {fraction} ms  statement: {statement}", "db.name=freight db.session={taskspan}"},
		{10, "info", "LOG:  connection received from {peerip} port {port} ¶ LOG:  connection authorized for application {peer} ¶ LOG:  disconnection: session time: 0:00:0{digit}.{count}", "db.name=freight"},
		{2, "info", "LOG:  checkpoint complete: wrote {bytes} buffers ({n}.{digit}%); {digit} WAL file(s) added, {digit} removed, {n} recycled", ""},
		{2, "info", "LOG:  automatic vacuum of table \"freight.public.{table}\": index scans: {digit}\n\tpages: {digit} removed, {bytes} remain\n\ttuples: {count} removed, {user} remain", ""},
		{2, "error", "ERROR:  duplicate key value violates unique constraint \"{table}_pkey\" for order {order}", "db.name=freight db.state=23505"},
		{1, "error", "ERROR:  relation \"{table}_{word}\" does not exist at character {count}", "db.name=freight db.state=42P01"},
	}},
	{"pooler", 20, "{stamp} UTC [{pid}] ", []message{
		{40, "info", "LOG C-0x{taskspan}: freight/{peer}@{peerip}:{port} login attempt ¶ LOG C-0x{taskspan}: freight/{peer}@{peerip}:{port} closing because: client close request (age {digit}s)", ""},
		{4, "info", "LOG stats: {count} xacts/s, {count} queries/s, in {bytes} B/s, out {user} B/s, xact {bytes} µs, wait {count} µs", ""},
		{1, "warn", "WARNING C-0x{taskspan}: freight/{peer}@{peerip}:{port} pooler error: {cause}", ""},
	}},
	{"broker", 30, "[{pystamp}] ", []message{
		{30, "info", "INFO [Partition {topic}-{n} on broker {worker}] Rolled a new log segment at offset {counter} in {digit} ms. (kafka.log.LocalLog)", "logger=kafka.log.LocalLog"},
		{20, "info", "INFO [GroupCoordinator {worker}]: Member consumer-{peer}-{n}-{thing} has joined group {peer} in generation {count} ¶ " +
			"INFO [GroupCoordinator {worker}]: Stabilized group {peer} with {n} members", "logger=kafka.coordinator.group"},
		{30, "debug", "DEBUG Replica {digit} of {topic}-{n} fetched up to {counter}, leader epoch {n}, in sync [{digit},{digit},{n}]", "logger=kafka.cluster.Partition"},
		{2, "warn", "WARN [ReplicaFetcher {digit}-{n}] Error in response for a fetch from {peerip}:9092: {cause}", "logger=kafka.server.ReplicaFetcher"},
	}},
	{"blockstore", 35, "{pystamp} ", []message{
		{40, "info", "INFO storage.DataNode: Receiving block blk_{backend}{counter} src: /{peerip}:{port} dest: /{hostip}:50010 ¶ " +
			"INFO storage.DataNode: Received block blk_{backend}{counter} of size {offset} from /{peerip} ¶ INFO storage.Responder: responder {digit} is terminating", ""},
		{15, "info", "INFO storage.Scanner: Verification succeeded for {file}", ""},
		{2, "warn", "WARN storage.DataNode: {hostip}:50010 failed to serve {file} to /{peerip}: {cause}", ""},
	}},
	{"system", 35, "{syslog} {host} ", []message{
		{20, "info", "{app=sshd}[{pid=backend}]: Accepted publickey for {login} from {client} port {port} ssh2: ED25519 SHA256:{token} ¶ " +
			"{app=sshd}[{pid=backend}]: pam_unix(sshd:session): session opened for user {login}", "facility=auth"},
		{12, "warn", "{app=sshd}[{pid=backend}]: Failed password for invalid user {word} from {client} port {port} ssh2 ¶ " +
			"{app=sshd}[{pid=backend}]: Received disconnect from {client}: 11: Bye Bye [preauth]", "facility=auth"},
		{25, "info", "{app=systemd}[{pid=pid}]: Starting {word}.service… ¶ {app=systemd}[{pid=pid}]: Started Session {counter} of user {login}.", "facility=daemon"},
		{20, "info", "{app=cron}[{pid=backend}]: (root) CMD (/usr/local/bin/{peer}-check --quiet >/dev/null 2>&1)", "facility=cron"},
		{15, "info", "{app=kernel}: [{user}.{user}] eth{digit}: renamed from veth{hex}", "facility=kern"},
		{1, "error", "{app=kernel}: [{user}.{user}] Out of memory: Killed process {backend} ({peer}) total-vm:{offset}kB, anon-rss:{user}kB", "facility=kern"},
	}},
	{"mail", 10, "{syslog} {host} {app=smtp}[{pid=backend}]: ", []message{
		{30, "info", "{hex}: message for <{email}> relayed by mx{digit}.example.net[{peerip}]:25 after {fraction} s (250 2.0.0 OK {epoch} {token})", "facility=mail"},
		{2, "warn", "{hex}: message for <{email}> deferred (connect to mx{digit}.example.net[{peerip}]:25: {cause})", "facility=mail"},
	}},
	{"kubelet", 30, "", []message{
		{30, "info", `I{klog} {pid} kubelet.go:2{count}] "SyncLoop event for pod" pod="{pod=otherpod}" container="{container=span}"`, ""},
		{25, "info", `I{klog} {pid} reconciler.go:{count}] "Volume is mounted" volume="{volume=word}" pod="{pod=otherpod}" podUID="{podUID=thing}"`, ""},
		{3, "error", `E{klog} {pid} prober.go:104] "Probe failed" pod="{pod=otherpod}" err="{err=cause}"`, ""},
	}},
	{"indexer", 15, "[{iso}]", []message{
		{30, "info", "[gc] GC({counter}) Pause Young (Normal) (G1 Evacuation Pause) {count}M->{count}M(4096M) {n}.{count}ms ¶ [gc,heap] GC({counter}) Eden regions: {count}->0({count})", ""},
		{20, "info", "[INFO ][cluster.metadata] [{host}] [{table}-{day}/{token}] updated the mapping, {count} fields", "index={table} shard={n}"},
		{2, "warn", `[WARN ][search.slowlog] [{host}] took[{slow}ms], hits[{bytes}], source[{"query":{"bool":{"must":[{"match":{"city":"{city}"}},{"term":{"open":{flag}}}]}},"size":{n}}]`, "index={table} shard={n}"},
	}},
	{"builder", 35, "[task {iso}] ", []message{
		{30, "info", "cc -O2 -g -Wall -fPIC -std=c17 -I/build/include -I/build/{source} -DNDEBUG -c /build/{source}.c -o /build/obj/{source}.o", "job.id={pid}"},
		{30, "info", "TEST-START | {source}_test.js ¶ \x1b[32m✓\x1b[0m {word} {word} returns the {word} ({ms} ms) ¶ TEST-OK | {source}_test.js | took {ms}ms", "job.id={pid} job.suite={peer}"},
		{15, "info", "Downloading {word}-{digit}.{n}.{digit}.tar.gz ({count} kB) ━━━━━━━━━━ {n}.{digit} MB/s", "job.id={pid}"},
		{4, "warn", "/build/{source}.c:{count}:{n}: warning: unused variable ‘{word}’ [-Wunused-variable]", "job.id={pid}"},
		{1, "error", "TEST-FAIL | {source}_test.js | expected {count} but got {count}: {cause}", "job.id={pid} job.suite={peer}"},
	}},
}
