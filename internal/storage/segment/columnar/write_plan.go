package columnar

import (
	"cmp"
	"errors"
	"hash/maphash"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/pattern"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// ErrTooLarge means that some tables differ so much, in their fields or their words, that one segment of them would take too much memory to write.
var ErrTooLarge = errors.New("the tables would make too large a segment")

// A column keeps a value once, and the column Rare keeps it again with each different set of a line's other rare fields.
// So a long value that thousands of lines share can grow to gigabytes when its field loses its column.
// maxMovedBytes bounds what moving fields may add to the memory of a Write. Each moved field takes movedFieldBytes, beside its text.
const maxMovedBytes, movedFieldBytes = 96 << 20, 40

// planFields gives columns to the most frequent fields. If that would move too much, the fields keep the columns that they have.
func (b *builder) planFields() *fieldPlan {
	rare := b.readRare()
	if plan := b.planColumns(b.inOrder(b.frequentFields(rare)), rare, maxMovedBytes); plan != nil {
		return plan
	}
	rare.values.Free()
	intern.Free(b.arena, rare.values.Text)
	intern.Free(b.arena, rare.values.Ends)
	intern.Free(b.arena, rare.codes)
	limit := maxMovedBytes
	if len(b.inputs) == 1 {
		limit = math.MaxInt // No field loses its column, and a table has few lines in which such a field is rare.
	}
	if names := slices.Collect(maps.Keys(b.columnRows())); len(names) <= table.MaxFields {
		if plan := b.planColumns(b.inOrder(names), b.readRare(), limit); plan != nil {
			return plan
		}
	}
	page.Fail(ErrTooLarge)
	return nil
}

func (b *builder) readRare() *field {
	// Moved fields are added to it. To outgrow its room would copy it all to the heap, at twice the size. The last line may pass the limit.
	rare := b.newField(maxMovedBytes + maxMovedBytes/8)
	rare.distinct = len(b.inputs) == 1
	for i := range b.inputs {
		b.readInto(rare, &b.inputs[i], table.Rare)
	}
	return rare
}

// planColumns moves fields between the column Rare and those of the names. It returns nil once that has taken over limit bytes.
func (b *builder) planColumns(names []string, rare *field, limit int) *fieldPlan {
	plan := &fieldPlan{columns: names, promoted: map[string][]lineValue{}, rare: rare}
	for name, rows := range b.columnRows() {
		if !slices.Contains(names, name) {
			plan.movedBytes += rows * movedFieldBytes
		}
	}
	if plan.movedBytes > limit {
		return nil
	}
	for _, name := range plan.columns {
		plan.promoted[name] = nil
	}
	losesField := make([]bool, rare.values.Len()+1)
	for entry := range rare.values.Len() {
		for f := range table.RareFields(rare.values.At(entry)).All {
			b.meter.Spend(len(f.Name))
			if _, promoted := plan.promoted[f.Name]; promoted {
				losesField[entry+1] = true
				break
			}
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
		if plan.movedBytes > limit {
			return nil
		}
		demoted = demoted[gains:]
	}
	plan.current = b.newField(0)
	plan.current.splitter = &pattern.Splitter{Patterns: intern.Table{Meter: b.meter}}
	return plan
}

// moveFields gives a line a new value in the column Rare, without its promoted fields and with its demoted ones.
func (b *builder) moveFields(plan *fieldPlan, number uint32, demoted []lineValue) {
	rare, kept := plan.rare, b.scratch[:0]
	if code := rare.codes[number]; code != 0 {
		for f := range table.RareFields(rare.values.At(int(code - 1))).All {
			if promoted, ok := plan.promoted[f.Name]; ok {
				plan.promoted[f.Name] = append(promoted, lineValue{number, f.Value})
				plan.movedBytes += movedFieldBytes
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
		entry, fresh := rare.values.Add(intern.String(kept))
		rare.codes[number] = uint32(entry + 1)
		if fresh {
			plan.movedBytes += len(kept)
		}
	}
}

// columnRows returns how many rows have each field in a column of an input.
func (b *builder) columnRows() map[string]int {
	rows := map[string]int{}
	for _, in := range b.inputs {
		for _, c := range in.Columns()[table.FirstField:] {
			rows[c.Name] += c.Rows
		}
	}
	return rows
}

func (b *builder) frequentFields(rare *field) []string {
	inColumns := b.columnRows()
	rows := maps.Clone(inColumns)
	b.countRare(rare, rows)
	maps.DeleteFunc(rows, func(_ string, lines int) bool { return lines <= b.lines/table.RareBelow })
	names := slices.Sorted(maps.Keys(rows))
	// Of equally frequent fields, those that have columns keep them.
	slices.SortStableFunc(names, func(x, y string) int {
		return cmp.Or(cmp.Compare(rows[y], rows[x]), cmp.Compare(inColumns[y], inColumns[x]))
	})
	return names[:min(len(names), table.MaxFields)]
}

// inOrder sorts the names of columns. The host comes first, and then those with the most values.
func (b *builder) inOrder(names []string) []string {
	entries := map[string]int{}
	for _, in := range b.inputs {
		for _, c := range in.Columns()[table.FirstField:] {
			entries[c.Name] = max(entries[c.Name], c.Entries)
		}
	}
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
			in.Entries(column, func(values []string) {
				for _, v := range values {
					fields.Text = table.AppendRare(fields.Text, line.Field{Name: c.Name, Value: v})
					fields.End()
				}
			})
			codes = slices.Grow(codes[:0], int(in.info.Lines))[:in.info.Lines]
			for row, code := range in.AllCodes(column, codes) {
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
