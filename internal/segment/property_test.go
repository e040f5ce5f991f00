package segment

import (
	"math"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/query"
)

// pieces are glued together at random, to land on every edge of the rules for
// words, letter case, numbers, hexadecimal IDs and terminal escapes.
var pieces = []string{
	" ", " ", " ", " ", "-", "-", ".", "_", ":", "/", "=", "\n", "\x00", "\xff", "\ufffd", "\xe2\x84",
	"0", "1", "7", "00", "88", "007", "500", "4123", "41234", "123456", "12345678", "1e3", "999999999999999999", "18446744073709551616",
	"order", "Order", "ERROR", "error", "timeout", "ms", "k", "s", "m", "x", "a", "e", "face", "deadbeef",
	"88-4123", "web17", "web-17", "Заказ-1", "a1b2", "A1b2", "x9k2s7", "9f86d081", "9F86D081", "9f86D081", "4bf92f3577b34da6a3ce929d0e0e4736",
	"123e4567-e89b-12d3-a456-426614174000", "ABCDEFAB-FACE-12D3-0456-426614174000", "abcdefab-face-1234-beef-abcdefabcdef",
	"\u212a", "\u017f", "é", "É", "ß", "Заказ", "заказ", "荷", "物", "\u0301", "٣",
	"\x1b", "\x1b[", "\x1b[31m", "\x1b[0;1M", strings.Repeat("long ", 55), strings.Repeat("1 ", 30),
}

var (
	fieldNames  = []string{"level", "host", "a", "b", "é"}
	expressions = []string{
		`5\d\d`, `^\d+$`, `\d-\d{4}\b`, `^$`, `(?i)error`, `\bms`, `\B1`, `[a-f]{4}`, `(?m)^\d`, `(?m)\d$`, `1.*2.*3`, `(?s)^.{3}$`,
		`[^0-9]$`, `\pL\d`, `(?i)k\d`, `0|x`, `^(\d\d)+\D`, `[01][0-9]{12}[23]`, `\x{fffd}`, `x*`,
	}
)

type dice struct{ *rand.Rand }

func pick[T any](d dice, list []T) T { return list[d.IntN(len(list))] }

func (d dice) value() string {
	var b strings.Builder
	for range d.IntN(7) {
		b.WriteString(pick(d, pieces))
	}
	return b.String()
}

// vary changes some digits, as another line from the same statement would.
func (d dice) vary(s string) string {
	b := []byte(s)
	for i, c := range b {
		if '0' <= c && c <= '9' && d.IntN(6) == 0 {
			b[i] = byte('0' + d.IntN(10))
		}
	}
	return string(b)
}

func (d dice) batch(values []string, lines int, unit int64) []line.Record {
	records := make([]line.Record, lines)
	host, start := d.vary(pick(d, values)), d.Int64N(200)-100
	sameHost := d.IntN(2) == 0
	for i := range records {
		r := &records[i]
		r.Time, r.Message = (start+d.Int64N(40))*unit, d.vary(pick(d, values))
		for _, name := range fieldNames {
			if name == "host" && sameHost {
				r.Fields = append(r.Fields, line.Field{Name: name, Value: host})
			} else if d.IntN(3) == 0 {
				r.Fields = append(r.Fields, line.Field{Name: name, Value: d.vary(pick(d, values))})
			}
		}
	}
	return records
}

func (d dice) leaf(values []string) string {
	field := ""
	if d.IntN(3) == 0 {
		field = query.Quote(pick(d, append(fieldNames, query.MessageField, "none"))) + ":"
	}
	whole := d.vary(pick(d, values))
	runes := []rune(whole)
	start := d.IntN(len(runes) + 1)
	text := string(runes[start:min(len(runes), start+1+d.IntN(14))])
	switch d.IntN(5) {
	case 0:
		text = pick(d, pieces)
	case 1:
		text = whole
	case 2:
		text = strings.ToUpper(text)
	}
	text = strings.ToValidUTF8(text, "")
	named := query.Quote(pick(d, append(fieldNames, query.MessageField))) + ":"
	switch d.IntN(13) {
	case 0:
		return field + query.Quote(text) + "*"
	case 1:
		return field + "*" + query.Quote(text)
	case 2, 3:
		return field + "*" + query.Quote(text) + "*"
	case 4:
		return named + "=" + query.Quote(strings.ToValidUTF8(whole, ""))
	case 5:
		return field + "/" + pick(d, expressions) + "/"
	case 6:
		return field + "/(?:" + strings.ReplaceAll(regexp.QuoteMeta(text), "/", `\/`) + ")/"
	case 7:
		return named + pick(d, []string{">", ">=", "<", "<="}) + pick(d, []string{"0", "7", "500", "-1", "88.5", "1e17"})
	case 8:
		return field + "*"
	}
	return field + query.Quote(text)
}

func (d dice) query(values []string, depth int) string {
	if depth == 0 || d.IntN(2) == 0 {
		return d.leaf(values)
	}
	a, b := d.query(values, depth-1), d.query(values, depth-1)
	return "(" + pick(d, []string{a + " AND " + b, a + " OR " + b, "NOT " + a, a + " AND NOT " + b}) + ")"
}

// legalQuery draws again while expressions of long values pass the limit on their cost.
func legalQuery(t *rapid.T, draw func() string) *query.Query {
	for {
		if q, err := query.Parse(draw()); err == nil || !strings.Contains(err.Error(), "too costly") {
			must(t, err)
			return q
		}
	}
}

func (d dice) key(m *model, open line.Key) line.Key {
	l := pick(d, m.lines)
	return pick(d, []line.Key{open, open, l.Key(), line.FirstKey(l.Time), line.LastKey(l.Time)})
}

// TestSourcesAgreeWithFilterAndSort checks a memory table, its segment, and a
// merge of both kinds against query.Match and a plain sort.
func TestSourcesAgreeWithFilterAndSort(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		d := dice{rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), rapid.Uint64().Draw(t, "stream")))}
		values := make([]string, rapid.IntRange(1, 40).Draw(t, "values"))
		for i := range values {
			values[i] = d.value()
		}
		// Enough long values give a block text pages.
		for i, long := 0, rapid.IntRange(0, 7).Draw(t, "long") == 7; long && i < len(values); i += 2 {
			values[i] += strings.Repeat(" so", 90) + d.value() + strings.Repeat("41-", 200)
		}
		unit := rapid.SampledFrom([]int64{1, 1e3, 1e9, math.MaxInt64 / 200}).Draw(t, "unit")
		maxLines := rapid.SampledFrom([]int{1, 5, 40, 150, 150, 400}).Draw(t, "lines")
		diverts := d.IntN(2) == 0
		var m model
		for range rapid.IntRange(1, 24).Draw(t, "batches") {
			m.add(d.batch(values, 1+d.IntN(maxLines), unit), diverts && d.IntN(4) == 0)
		}
		cache := pick(d, []*Cache{nil, NewCache(1), NewCache(1 << 30)})
		table := memtableOf(t, 1, m.batches)
		sources := []Source{table, segmentOf(t, cache, table), openOf(t, NewCache(1<<30), fileOf(t, nil, table))}
		if cut := d.IntN(len(m.batches)); cut > 0 {
			first := segmentOf(t, cache, memtableOf(t, 1, m.batches[:cut]))
			sources = append(sources, segmentOf(t, cache, first, memtableOf(t, line.Pos(cut+1), m.batches[cut:])))
		}
		for _, s := range sources {
			m.checkBatches(t, s)
			m.checkFields(t, s)
		}
		for range 30 {
			q := legalQuery(t, func() string { return d.query(values, 2) })
			s := pick(d, sources)
			// Later rounds meet what the blocks remember of the earlier ones.
			by, step := "", int64(0)
			for round := range 3 {
				r := pick(d, []Range{allKeys, {d.key(&m, line.MinKey), d.key(&m, line.MaxKey)}})
				m.checkScan(t, s, q, r, d.IntN(2) == 0)
				if round == 0 || d.IntN(3) == 0 {
					by = pick(d, append(fieldNames, "", "", "", query.MessageField, "none"))
				}
				if round == 0 || d.IntN(3) == 0 {
					step = pick(d, []int64{0, 0, unit, 7 * unit, 50 * unit})
				}
				m.checkCount(t, s, q, r.After.Time, r.Before.Time, step, by)
			}
		}
	})
}
