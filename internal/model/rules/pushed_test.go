package rules

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
)

func TestAMaskReachesThePushedText(t *testing.T) {
	const n = "4111111111111111"
	for _, c := range []struct {
		text   string
		stored line.Record
		want   string
	}{
		{`{"msg":"by ` + n + `","k":` + n + `}`, record("by "+n, "k", n), `{"msg":"by [card]","k":"[card]"}`},
		{`{"msg":"paid","k":"\u0034` + n[1:] + `"}`, record("paid", "k", n), `{"msg":"paid","k":"[card]"}`},
		{`{"msg":"paid","k":1,"k":` + n + `}`, record("paid", "k", `["1","`+n+`"]`), `{"msg":"paid","k":1,"k":"[card]"}`},
		{`{"msg":"paid","k":[1],"k":[` + n + `]}`, record("paid", "k", `[1,`+n+`]`), "paid"},
		{`{"msg":"paid","k":[{"\u00e9":1}]}`, record("paid", "k", `[{"\u00e9":1}]`), `{"msg":"paid","k":[{"\u00e9":1}]}`},
		{`{"msg":"\u0070aid","k":[{"\t":"` + n + `"}]}`, record("paid", "k", `[{"\t":"`+n+`"}]`), `{"msg":"\u0070aid","k":[{"\t":"[card]"}]}`},
		{`{"msg":"paid","` + n + `":1}`, record("paid", n, "1"), "paid"},
		{`{"msg":"paid","` + n + `":null}`, record("paid"), "paid"},
		{`{"msg":"paid","\t":1,"` + n + `":{"a":null}}`, record("paid", "\t", "1"), "paid"},
		{`{"msg":"paid","\u0034` + n[1:] + `":null}`, record("paid"), "paid"},
		{`{"msg":"paid","k":"\"","` + n + `\"s":null}`, record("paid", "k", `"`), "paid"},
	} {
		new(pushed.Keeper).Keep(&c.stored, c.text, new(scan.Arena))
		runOf(t, card).Apply(&c.stored)
		if got, _ := pushed.Text(&c.stored, new([]byte)); got != c.want || strings.Contains(fmt.Sprint(c.stored), n[1:]) {
			t.Errorf("%s: got %s from %q", c.text, got, c.stored.Fields)
		}
	}
}
