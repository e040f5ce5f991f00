package segment

import (
	"fmt"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/querytest"
)

// Networks, bounds and first digits become ranges of slots, and a dotted name goes through the index.
func TestRangesOfSlotsAndMembersOfArrays(t *testing.T) {
	t.Parallel()
	r := querytest.NewRandom(3)
	number := func() uint64 { return 1<<32 + r.Uint64N(1<<(17+r.IntN(3)*11))>>r.IntN(2)<<r.IntN(8) }
	address := func() string { return fmt.Sprintf("10.%d.%d.%d", 250+r.IntN(8), r.IntN(4), r.IntN(270)) }
	records := make([]line.Record, 6000)
	for i := range records {
		items := fmt.Sprintf([]string{`[{"sku":"A%d","n":%d}]`, `[{"sk\u0075":"\u0041%d","n":%d.0}]`, `[{"A%d":"sku","n":%d}]`, `sku A%d n %d`}[r.IntN(4)], r.IntN(40), r.IntN(9))
		records[i] = line.Record{Message: fmt.Sprintf("at %d of %05d", r.Uint64N(1<<r.IntN(40)), r.IntN(3000)), Fields: []line.Field{
			{Name: "ip", Value: address()}, {Name: "items", Value: items + []string{"", "", " "}[i%3]}, {Name: "offset", Value: fmt.Sprint(number())},
		}}
	}
	table := tableOf(t, len(records), func(i int) line.Record { return records[i] })
	sources := map[string]Source{"memtable": table, "sealed": segmentOf(t, table)}
	queries := []string{"ip:10.*", "ip:10.255.*", "ip:10.256.*", "ip:0.0.0.0/0", "ip:::/0", "ip==10.251.1.*", "message:0*", "message:00*", "message:002*"}
	for range 25 {
		queries = append(queries,
			fmt.Sprintf("ip:10.%d.%d.%d/%d", 250+r.IntN(6), r.IntN(4), r.IntN(256), 6+r.IntN(27)),
			fmt.Sprintf("offset:%s%s", []string{">", ">=", "<", "<="}[r.IntN(4)], records[r.IntN(len(records))].Fields[2].Value),
			r.Letters("0123456789", 1+r.IntN(4))+"*",
			fmt.Sprintf("items.%s%d", []string{"sku:a", "sku:=A", "n:", "n:>"}[r.IntN(4)], r.IntN(12)))
	}
	for _, source := range queries {
		checkCountIn(t, sources, records, source)
	}
}
