package unpack

import (
	"fmt"
	"testing"

	"github.com/shardlight/shardlight/internal/base/scan"
)

func TestPairs(t *testing.T) {
	for text, want := range map[string]string{
		`a=1 b="x y" c= done`:        `[{a 1} {b x y} {c }] "done"`,
		`user='ann lee' ok=1`:        `[{user ann lee} {ok 1}] ""`,
		`user='o'neil x' b=''`:       `[{user o'neil x} {b }] ""`,
		`a='tis b='x y'`:             `[{a 'tis} {b x y}] ""`,
		"a='x\ny' b=1":               `[{a 'x}] "y' b=1"`,
		`user=ann, total=30, n=2`:    `[{user ann} {total 30} {n 2}] ""`,
		`user="ann lee", n=2, k='x'`: `[{user ann lee} {n 2} {k x}] ""`,
		`a=1 list=x,y, b=2`:          `[{a 1} {list x,y,} {b 2}] ""`,
		`sep=, b=2`:                  `[{sep ,} {b 2}] ""`,
		`a="x"y b=2`:                 `[] "a=\"x\"y b=2"`,
	} {
		fields, run := AppendPairs(nil, text, 10, new(scan.Arena))
		if got := fmt.Sprintf("%v %q", fields, run.Rest); got != want {
			t.Errorf("%q gives %s", text, got)
		}
	}
}
