package gen

import (
	"fmt"
	"slices"
	"time"
)

// Shape is a kind of line. Every shape but Mixed and Real includes the fleet's ordinary
// lines, so the same searches make sense on them.
type Shape string

// The shapes of the workload. A figure counts only on all of them.
const (
	Fleet     Shape = "plain"     // about 260 bytes as JSON
	Container Shape = "container" // about 1 KB and 25 fields, from pods that come and go
	Untidy    Shape = "untidy"    // 40,000 statements, free text, lists, stack traces and blobs
	Mixed     Shape = "mixed"     // 48 programs, each with its own format and fields, fitted to the statistics of real logs
	Real      Shape = "real"      // the files in Config.RealLogs, with fresh IDs and times
)

// The shapes that each take one trait to an extreme.
const (
	Long    Shape = "long"    // 1 to 5 KB
	Wide    Shape = "wide"    // 200 fields
	Unique  Shape = "unique"  // field names and values that never repeat
	Unicode Shape = "unicode" // text in several scripts
	Years   Shape = "years"   // batches spread over the five years before their slot
)

// Shapes lists the plain shape and its extremes.
var Shapes = []Shape{Fleet, Long, Wide, Unique, Unicode, Years}

// WorkloadShapes lists the shapes of the workload.
var WorkloadShapes = []Shape{Fleet, Container, Untidy, Mixed, Real}

// AllShapes lists every shape.
var AllShapes = slices.Concat(WorkloadShapes, Shapes[1:])

// ParseShape checks a shape's name.
func ParseShape(name string) (Shape, error) {
	if !slices.Contains(AllShapes, Shape(name)) {
		return "", fmt.Errorf("unknown shape %q: choose from %v", name, AllShapes)
	}
	return Shape(name), nil
}

const yearsSpread = 5 * 365 * 24 * time.Hour

// Spread is how far before its slot the shape may put a whole batch.
func (s Shape) Spread() time.Duration {
	if s == Years {
		return yearsSpread
	}
	return 0
}

// OnlyFields names all the fields of the Real shape, whose messages hold JSON and
// pairs from which a store may take more. For other shapes it is nil.
func (s Shape) OnlyFields() []string {
	if s == Real {
		return []string{"level", "service", "host", "region"}
	}
	return nil
}

// EndsInPairs reports whether messages may end in name=value pairs, of which a store may make fields.
func (s Shape) EndsInPairs() bool { return s == Long || s == Untidy }

var (
	longParts = [][]piece{
		compile(` item={"sku":"SKU{user}","quantity":{n},"weight_kg":{count},"origin":"{city}","destination":"{city}","carrier":"{carrier}"}`),
		compile(` step={"service":"{peer}","state":"{state}","took_ms":{ms},"request":"{uuid}"}`),
		compile(` sql="UPDATE {table} SET state = '{state}', updated_by = {user} WHERE revision = {count}"`),
		compile("\ncaused by: upstream {peer} at {ip}{stack}"),
	}
	unicodeParts = [][]piece{
		compile(" — Lieferung für Straße {n} in Köln verzögert, Größe überprüft"),
		compile(" — 配送センターで荷物{count}個を確認しました"),
		compile(" — Заказ передан в доставку, склад №{n}"),
		compile(" — 货物已到达仓库，等待{n}号车辆 🚚"),
		compile(" — η αποστολή καθυστέρησε {count} λεπτά"),
		compile(" — พัสดุถึงคลังสินค้าแล้ว {n}"),
		compile(" — تم تسليم الشحنة رقم {count}"),
	}
	unicodeNames = []string{"Zoë Müller", "山田太郎", "Ольга Иванова", "François Lefèvre", "Łukasz Żółć", "김민준"}

	wideFields = func() []fieldTemplate {
		values := []string{"{n}", "{state}", "{ms}", "{city}", "true", "{carrier}", "{count}", "{currency}", "0", "{ip}"}
		fields := make([]fieldTemplate, 194)
		for i := range fields {
			name := fmt.Sprintf("%s.%s", tailNouns[i%len(tailNouns)], tailVerbs[i/len(tailNouns)])
			fields[i] = fieldTemplate{name, compile(values[i%len(values)])}
		}
		return fields
	}()
)

func (w *writer) extendMessage(shape Shape) {
	switch shape {
	case Long:
		for end := len(w.text) + 800 + w.below(3400); len(w.text) < end; {
			w.render(pick(&w.random, longParts))
		}
	case Unicode:
		w.render(pick(&w.random, unicodeParts))
	}
}

func (w *writer) extendFields(shape Shape) {
	switch shape {
	case Wide:
		w.renderFields(wideFields)
	case Unique:
		for range 3 {
			start := len(w.text)
			w.put("attr_")
			w.hex(w.next(), 16)
			name := w.since(start)
			w.uuid()
			w.addField(name, w.since(start+len(name)))
		}
	case Unicode:
		w.addField("empfänger", pick(&w.random, unicodeNames))
	}
}
