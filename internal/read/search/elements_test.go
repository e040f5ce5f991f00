package search

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
)

// Each line has in the field flat what errors.code should read as, so each query must give the same by either name.
func TestStagesReadTheElementsThatHaveAName(t *testing.T) {
	t.Parallel()
	for _, oneIn := range []int{2, 400} { // The array has a column, or is among the rare fields.
		onFakeClock(t, rigConfig{shards: 2}, func(t *testing.T, r *rig) {
			random := rand.New(rand.NewPCG(1, 2))
			for batch := range 14 {
				var records []line.Record
				for i := range 500 {
					a, b := fmt.Sprint(random.IntN(5)), fmt.Sprint(random.IntN(5))
					layouts := [][]string{
						{"other", a}, {"errors.code", "7", "flat", "7"},
						{"errors", `[{"code":` + a + `}]`, "flat", a}, {"errors", `[1, {"x":2}, [{"code":"` + a + `"}]]`, "flat", a},
						{"errors", `[{"code":` + a + `},{"code":` + b + `}]`, "flat", `["` + a + `","` + b + `"]`},
						{"errors", `[{"code":1}]`, "errors.code", "8", "flat", "8"}, {"errors", `[{"codes":1}]`}, {"errors", `[{"code":1]`},
					}
					if random.IntN(oneIn) > 0 {
						layouts = layouts[:2]
					}
					records = append(records, line.Record{Time: at(batch*500 + i), Fields: fieldsOf(layouts[random.IntN(len(layouts))]...)})
				}
				r.save(records, batch%2, batch%2*min(13-batch, 1)) // The last is diverted.
			}
			answers := func(name string) (all []any) {
				named := strings.NewReplacer("NAME", name).Replace
				for _, stages := range []string{
					"stats sum(NAME) as s, distinct(NAME) as d, values(NAME) as v, last(NAME) as l", "stats count() by NAME | rename NAME as k",
					"stats max(other) by NAME | rename NAME as k", "math NAME * 2 as k | stats count() by k", "rename NAME as k | stats count() by k",
					"fields NAME | where NAME:3 | stats count()", `extract /(?P<k>\d)/ from NAME | stats count() by k`,
				} {
					all = append(all, r.stats("q", named("* | "+stages)).Rows)
				}
				for _, q := range []string{"other:in(* | fields NAME)", "other:in(NAME:<3 | sort by NAME | limit 2 | fields NAME)", "* | sort by NAME | limit 20"} {
					lines, summary := r.search("q", named(q))
					if len(lines) == 0 || summary.Status != api.Complete {
						t.Errorf("%s gave %d lines, %s", named(q), len(lines), summary.Status)
					}
					all = append(all, gotIDs(lines))
				}
				for _, to := range []int{6000, 6000, 7000} {
					all = append(all, r.count("q", "*", "by", name, "to", rfc(at(to))).Buckets, r.count("q", "*", "by", name, "step", "1s", "to", rfc(at(to))).Buckets)
				}
				return all
			}
			want := answers("flat")
			for i, got := range answers("errors.code") {
				if !reflect.DeepEqual(got, want[i]) {
					t.Errorf("one in %d: answer %d differs", oneIn, i)
				}
			}
		})
	}
}
