package columnar

import (
	"cmp"
	"hash/maphash"
	"maps"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// planFields gives columns to the most frequent fields, and moves the others between columns and the column Rare.
func (b *builder) planFields() *fieldPlan {
	rare := b.newField()
	rare.distinct = len(b.inputs) == 1
	for i := range b.inputs {
		b.readInto(rare, &b.inputs[i], table.Rare)
	}
	plan := &fieldPlan{columns: b.chooseColumns(rare), promoted: map[string][]lineValue{}, rare: rare, current: b.newField()}
	for _, name := range plan.columns {
		plan.promoted[name] = nil
	}
	losesField := make([]bool, rare.values.Len()+1)
	for entry := range rare.values.Len() {
		for f := range table.RareFields(rare.values.At(entry)).All {
			_, promoted := plan.promoted[f.Name]
			losesField[entry+1] = losesField[entry+1] || promoted
			b.meter.Spend(len(f.Name))
		}
	}
	demoted := b.demote(plan)
	for number, code := range rare.codes {
		gains := 0
		for gains < len(demoted) && demoted[gains].number == uint32(number) {
			gains++
		}
		if gains > 0 || losesField[code] {
			b.moveFields(plan, uint32(number), demoted[:gains])
		}
		demoted = demoted[gains:]
	}
	return plan
}

// moveFields gives a line a new value in the column Rare, without its promoted fields and with its demoted ones.
func (b *builder) moveFields(plan *fieldPlan, number uint32, demoted []lineValue) {
	rare, kept := plan.rare, b.scratch[:0]
	if code := rare.codes[number]; code != 0 {
		for f := range table.RareFields(rare.values.At(int(code - 1))).All {
			if promoted, ok := plan.promoted[f.Name]; ok {
				plan.promoted[f.Name] = append(promoted, lineValue{number, f.Value})
			} else {
				kept = table.AppendRare(kept, f)
			}
		}
	}
	for _, d := range demoted {
		kept = append(kept, d.value...)
	}
	b.scratch, rare.codes[number] = kept, 0
	b.meter.Spend(16 + len(kept))
	if len(kept) > 0 {
		entry, _ := rare.values.Add(intern.String(kept))
		rare.codes[number] = uint32(entry + 1)
	}
}

// chooseColumns returns the names of the frequent fields. The host comes first, and then those with the most values.
func (b *builder) chooseColumns(rare *field) []string {
	rows, entries := map[string]int{}, map[string]int{}
	for _, in := range b.inputs {
		for _, c := range in.Columns()[table.FirstField:] {
			rows[c.Name] += c.Rows
			entries[c.Name] = max(entries[c.Name], c.Entries)
		}
	}
	b.countRare(rare, rows)
	maps.DeleteFunc(rows, func(_ string, lines int) bool { return lines <= b.lines/table.RareBelow })
	names := slices.Sorted(maps.Keys(rows))
	slices.SortStableFunc(names, func(x, y string) int { return cmp.Compare(rows[y], rows[x]) })
	names = names[:min(len(names), table.MaxFields)]
	entries[streamField] = b.lines + 1
	slices.SortFunc(names, func(x, y string) int { return cmp.Or(cmp.Compare(entries[y], entries[x]), strings.Compare(x, y)) })
	return names
}

// countRare adds to rows how many lines have each name in the column Rare, at least for each name
// that is frequent then. Most names are seen once, so it first counts by hash to rule those out.
func (b *builder) countRare(rare *field, rows map[string]int) {
	uses := make([]uint32, rare.values.Len()+1)
	for _, code := range rare.codes {
		uses[code]++
	}
	const buckets = 1 << 12
	var byHash [buckets]uint32
	seed := maphash.MakeSeed()
	for name, lines := range rows {
		byHash[maphash.String(seed, name)%buckets] += uint32(lines)
	}
	var hashes []uint16
	for entry, lines := range uses[1:] {
		for f := range table.RareFields(rare.values.At(entry)).All {
			hash := maphash.String(seed, f.Name) % buckets
			byHash[hash] += lines
			hashes = append(intern.Grow(hashes, 1), uint16(hash))
			b.meter.Spend(len(f.Name))
		}
	}
	for entry, lines := range uses[1:] {
		for f := range table.RareFields(rare.values.At(entry)).All {
			if int(byHash[hashes[0]]) > b.lines/table.RareBelow {
				rows[f.Name] += int(lines)
			}
			hashes = hashes[1:]
			b.meter.Spend(len(f.Name))
		}
	}
}

// demote returns the fields that have a column in an input but none in the plan, each as table.RareFields, in order of line.
func (b *builder) demote(plan *fieldPlan) (demoted []lineValue) {
	for _, in := range b.inputs {
		var codes []uint32
		for column, c := range in.Columns() {
			if _, kept := plan.promoted[c.Name]; kept || column < table.FirstField {
				continue
			}
			var fields intern.List
			in.readEntries(column, func(_ int, values []string) {
				for _, v := range values {
					fields.Text = table.AppendRare(fields.Text, line.Field{Name: c.Name, Value: v})
					fields.End()
				}
			})
			codes = slices.Grow(codes[:0], len(in.rows))[:len(in.rows)]
			in.Codes(column, in.rows, codes)
			for row, code := range codes {
				if code != 0 {
					demoted = append(demoted, lineValue{uint32(in.first + row), fields.At(int(code - 1))})
				}
			}
			b.meter.Spend(len(codes))
		}
	}
	slices.SortStableFunc(demoted, func(x, y lineValue) int {
		b.meter.Spend(1)
		return cmp.Compare(x.number, y.number)
	})
	return demoted
}
