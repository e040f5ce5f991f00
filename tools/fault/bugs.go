package main

import "github.com/shardlight/shardlight/tools/fault/rig"

// bugs can be planted in the program under test, to show that the checks notice.
var bugs = map[string]rig.Patch{
	// One confirmation acknowledges a batch.
	"early-ack": {File: "internal/ingest/router.go", Old: "f.quorum.Add(from, m)", New: "($0 || true)"},
	// A replica confirms a batch while its fsync is still running.
	"unsynced-ack": {File: "internal/vfs/os_linux.go", Old: "knobs.Sleep(", New: "go knobs.Sleep("},
	// A record that is added to the log is not synced.
	"no-fsync": {File: "internal/store/wal/wal.go", Old: "\treturn w.file.Sync()\n", New: "if w.records > 8 { return nil }\n$0"},
	// A replica answers from what it has, without asking a peer.
	"skipped-barrier": {File: "internal/replica/barrier.go", Old: "\tr.sendBarriers()\n", New: "\tif r.settle(r.lastRead, 0) { return }\n$0"},
	// A gateway forgets the key of a request, so that a retry is stored again.
	"duplicate": {File: "internal/intake/http.go", Old: `r.Header.Get("Idempotency-Key")`, New: `""`},
	// Now and then the gateway sends a line after the one that follows it.
	"reorder": {File: "internal/search/page.go", Old: "\to := Outcome{", New: `
	var held []byte
	straight := emit
	defer func() { _ = straight(held) }()
	emit = func(body []byte) error {
		if held == nil && body[len(body)/2]%16 == 0 {
			held = append(held, body...)
			return nil
		}
		return straight(body)
	}
$0`},
	// The summary of a partial answer comes half a second late.
	"late-reply": {File: "internal/search/call.go", Old: "\tc.out.last = true\n", New: `$0
	if summary.Status == api.Partial {
		time.Sleep(max(0, c.Budget.Deadline()-fanout.Now()) + 500*time.Millisecond)
	}
`},
}
