package segment

import (
	"fmt"
	"testing"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
	"github.com/shardlight/shardlight/internal/model/query"
)

// With one pushed line in a thousand, the hidden fields are in the column Rare.
func TestHiddenFieldsServeOnlyLineFiltersAndDeletes(t *testing.T) {
	t.Parallel()
	const lines = 100_000
	member, _ := query.NewLiteral("", query.Literal{Text: `"user":"ann"`})
	word := func(text string) *query.Node { return query.NewText("", text, true, true) }
	for _, every := range []int{10, 1000} {
		memtable := tableOf(t, lines, func(i int) line.Record {
			r := line.Record{Time: int64(i), Message: "paid", Fields: []line.Field{{Name: "user", Value: "ann"}}}
			if i%every == 0 {
				new(pushed.Keeper).Keep(&r, fmt.Sprintf(`{"msg":"paid","user":"ann","sk-%d":null}`, i), new(scan.Arena))
			}
			if i == 1 {
				new(pushed.Keeper).Keep(&r, `{"msg":"paid","jos\u00e9@x":null}`, new(scan.Arena))
			}
			return r
		})
		for _, s := range []Source{memtable, segmentOf(t, memtable)} {
			for filter, want := range map[*query.Node]int{
				word("msg"): 0, word("sk-2000"): 0, query.NewInText(member.Verbatim()): lines / every,
				query.NewOrInName(word("sk-2000")): 1, query.NewOrInName(word("msg")): 0, query.NewOrInName(word("skeleton")): 0,
				query.NewOrInName(word("josé@x")): 1,
			} {
				found, err := scanAll(t, s.Scan(NewPlan(&query.Plan{Filter: filter}), Range{After: line.MinKey, Before: line.MaxKey}, false), false)
				if err != nil || len(found) != want {
					t.Errorf("1 in %d, %s %v: got %d lines, want %d (%v)", every, filter, filter.Children, len(found), want, err)
				}
			}
		}
	}
}

func TestAWordDoesNotFindARareHiddenLabel(t *testing.T) {
	t.Parallel()
	memtable := tableOf(t, 100_000, func(i int) line.Record {
		r := line.Record{Time: int64(i), Message: "paid", Fields: []line.Field{{Name: pushed.SkeletonField}, {Name: pushed.LabelsField, Value: "app"}}}
		if i%1000 == 999 {
			r.Fields = append(r.Fields, line.Field{Name: pushed.FieldFor("app"), Value: fmt.Sprint("unknown ", i)})
		}
		return r
	})
	for _, s := range []Source{memtable, segmentOf(t, memtable)} {
		plan := NewPlan(&query.Plan{Filter: query.NewText("", "unknown", true, true)})
		if found, err := scanAll(t, s.Scan(plan, Range{After: line.MinKey, Before: line.MaxKey}, false), false); err != nil || len(found) > 0 {
			t.Errorf("got %d lines (%v)", len(found), err)
		}
	}
}

func TestAWordDoesNotFindARareMarkOfASender(t *testing.T) {
	t.Parallel()
	const lines = 100_000
	memtable := tableOf(t, lines, func(i int) line.Record {
		r := line.Record{Time: int64(i), Message: "paid"}
		if i%1000 == 999 {
			r.Fields = []line.Field{{Name: pushed.ViaField, Value: "=shop"}}
		}
		return r
	})
	word := query.NewText("", "shop", true, true)
	for _, s := range []Source{memtable, segmentOf(t, memtable)} {
		for filter, want := range map[*query.Node]int{word: 0, query.NewOrInName(word): 0, query.Negate(word): lines} {
			found, err := scanAll(t, s.Scan(NewPlan(&query.Plan{Filter: filter}), Range{After: line.MinKey, Before: line.MaxKey}, false), false)
			if err != nil || len(found) != want {
				t.Errorf("%s: got %d lines, want %d (%v)", filter, len(found), want, err)
			}
		}
	}
}
