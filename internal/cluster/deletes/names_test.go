package deletes_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// Whoever logs a map by its keys has more names than a shard will list, and thousands that match.
func TestADeleteCountsItsLinesAmongAnyNumberOfNames(t *testing.T) {
	t.Parallel()
	const lines = api.MaxFieldsLimit + 2000
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	var body bytes.Buffer
	for i := range lines {
		name := fmt.Sprintf("cart.%d", i)
		if i%4 == 0 {
			name = fmt.Sprintf("paid.4111%012d", i)
		}
		fmt.Fprintf(&body, `{"time":%q,"message":"checkout","cart.a%d":1,%q:1}`+"\n", began.Format(time.RFC3339), i, name)
	}
	c.Ingest(client.IngestRequest{Body: body.Bytes()})
	deleteCards := []string{"admin", "delete", `/\d{16}/`, "--from", "1d"}
	if got := succeed(t, c, deleteCards...); !strings.HasPrefix(got, fmt.Sprint(lines/4, " lines match")) {
		t.Errorf("the dry run says: %s", got)
	}
	if got := succeed(t, c, append(deleteCards, "--forget-query", "--yes")...); !strings.HasPrefix(got, fmt.Sprint("Deleted ", lines/4, " lines")) {
		t.Errorf("the delete says: %s", got)
	}
	if got := succeed(t, c, "count", "*", "--from", "1d"); got != fmt.Sprintln(lines-lines/4) {
		t.Errorf("lines left: %s", got)
	}
	c.WaitFor("the lines to be erased, and so sealed", func(s *api.Cluster) bool { return s.Deletions.Erased })
	if got := succeed(t, c, "admin", "delete", `/^cart\.a\d*1$/`, "--from", "1d"); !strings.HasPrefix(got, fmt.Sprint(lines/10, " lines match")) {
		t.Errorf("in a segment, the dry run says: %s", got)
	}
}
