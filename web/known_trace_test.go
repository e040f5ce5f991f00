//go:build external

package web_test

import (
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/known"
)

// The clicked line stores its trace's ID. Two others have it only in their text.
func TestWholeTraceKeepsAStageThatOtherLinesNeed(t *testing.T) {
	known.Bug(t, "bug-whole-trace-drops-a-stage.md", func(t *testing.T) {
		c := clustertest.Start(t, clustertest.Options{Nodes: 3})
		at := time.Now().Add(-time.Minute)
		c.Save(clustertest.Record{"time": at, "message": "created trace=A1", "trace_id": "A1"})
		c.Save(clustertest.Record{"time": at, "message": "sent trace=A1", "trace_id": "A1"})
		c.Save(clustertest.Record{"time": at, "message": "declined trace=A1"})
		c.Save(clustertest.Record{"time": at, "message": "paid trace=A1"})

		b := openBrowser(t, c.URL()+patient+"&q="+url.QueryEscape(`created | extract /trace=(?P<trace_id>\w+)/`))
		b.click(".rows .row", "created")
		b.click(".detail button", "Whole trace")
		b.expect(".rows .row", "sent")
		if rows := b.text(".rows .message"); !strings.Contains(rows, "declined") || !strings.Contains(rows, "paid") {
			t.Errorf("%s shows only %q", b.query(), rows)
		}
	})
}
