package drive

import (
	"strings"
	"testing"

	"github.com/shardlight/shardlight/tools/internal/oracle"
)

func TestOnlyAnEmptyFieldListMayBeLeftOut(t *testing.T) {
	const (
		leftOut  = `"summary":{"status":"busy","answered":[],"missing":[{"shard":0,"reason":"busy"},{"shard":1,"reason":"busy"}]}}`
		halfBusy = `"summary":{"status":"busy","answered":[0],"missing":[{"shard":1,"reason":"busy"}]}}`
		unnamed  = `"summary":{"status":"busy","answered":[],"missing":[{"shard":1,"reason":"busy"}]}}`
	)
	names, values, count := oracle.Question{Names: true}, oracle.Question{Top: 5}, oracle.Question{Count: true}
	for name, test := range map[string]struct {
		question oracle.Question
		reply    string
		flawed   bool
	}{
		"names":                 {names, `{"names":[],` + leftOut, false},
		"values":                {values, `{"values":[],` + leftOut, false},
		"a histogram":           {count, `{` + leftOut, true},
		"a shard answered":      {values, `{` + halfBusy, true},
		"a shard is not named":  {values, `{` + unnamed, true},
		"a name from no shard":  {names, `{"names":["host"],` + leftOut, true},
		"a value from no shard": {values, `{"values":[{"value":"a","count":1}],` + leftOut, true},
		"a total from no shard": {values, `{"total":1,` + leftOut, true},
	} {
		a := oracle.Answer{Question: test.question}
		err := new(shardlight).read(&a, strings.NewReader(test.reply))
		if err != nil || a.Status != oracle.Busy || (a.Flaw != "") != test.flawed {
			t.Errorf("%s: the status is %q, the flaw %q, and the error %v", name, a.Status, a.Flaw, err)
		}
	}
}
