package oracle

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

func TestOnlyRightlyReadPairsAreDropped(t *testing.T) {
	const message = `early=1 done item={"n":1} sql="SET a = 'b'" item={"n":2} item={"n":1}`
	for _, c := range []struct {
		message, name, value string
		dropped              bool
	}{
		{message, "sql", "SET a = 'b'", true},
		{message, "item", `["{\"n\":1}","{\"n\":2}"]`, true},
		{"a=1 b=2", "a", "1", true},
		{message, "sql", "SET", false},
		{message, "item", `{"n":1}`, false},
		{message, "item", `["{\"n\":2}","{\"n\":1}"]`, false},
		{message, "item", `["{\"n\":1}"]`, false},
		{message, "early", "1", false},
		{message, "host", "", false},
		{"done a=1", "a", "1", false},
		{"a=1 b=2\nc=3 d=4", "a", "1", true},
		{"a=1 b=2\nc=3 d=4", "d", "4", false},
	} {
		r := line.Record{Message: c.message, Fields: []line.Field{{Name: c.name, Value: c.value}}}
		if DropPairs(&r); (len(r.Fields) == 0) != c.dropped {
			t.Errorf("%+v: %v is left", c, r.Fields)
		}
	}
}
