package gen

import "time"

// Each of the 20 services has 2,040 statements. A statement is not stored: its
// words, slots and field names all follow from one seed.
const (
	statementOctaves = 11
	// flatStatementOctaves keeps the busiest statement to about 1.5% of its service's lines.
	flatStatementOctaves = 3
	// A service is deployed every 40 minutes, and a deployment rewrites one statement in 8.
	deploymentGap = 40 * time.Minute
	statementLife = 8 // deployments

	ordinaryPercent = 15
	stackPercent    = 4
)

var (
	untidyLevels = []string{"info", "info", "info", "info", "info", "info", "info", "info", "info", "debug", "debug", "debug", "debug", "warn", "warn", "error"}
	slots        = compileAll("{n}", "{count}", "{ms}ms", "{user}", "{uuid}", "{hex}", "{ip}", "order {order}", "{bytes}", "{state}", "'{city}'", `"{name}"`, "{count}µs", "[{peer}]", "{money}", "{offset}", "({table})", "customer{user}@example.com")
	fieldValues  = compileAll("{n}", "{count}", "{user}", "{state}", "true", "{uuid}", "{ms}", "{hex}")
	tracing      = []fieldTemplate{{"trace_id", compile("{trace}")}, {"span_id", compile("{span}")}}
	signature    = compile(". {remark}, {name}")
	listItems    = compileAll("{user}", "'{hex}'", "{offset}", "'{city}'")
)

func compileAll(texts ...string) [][]piece {
	all := make([][]piece, len(texts))
	for i, text := range texts {
		all[i] = compile(text)
	}
	return all
}

// drawStatement returns the seed of one of the statements that a service now has.
func (w *writer) drawStatement(svc *service) random {
	low := 1 << (flatStatementOctaves + w.below(statementOctaves-flatStatementOctaves))
	number := uint64(low + w.below(low))
	schedule := newRandom(0, 3, uint64(svc.number))
	deployment := period(w.now, deploymentGap, &schedule)
	return newRandom(uint64(svc.number), number, (deployment+number)/statementLife)
}

func (w *writer) writeUntidyLine(at int64, h *host, storm bool) {
	odds := w.below(100)
	if odds < ordinaryPercent {
		w.writeLine(at, h, h.service, storm, Untidy)
		return
	}
	w.storming = false
	statement := w.drawStatement(h.service)
	level := untidyLevels[statement.below(len(untidyLevels))]
	start := len(w.text)
	w.writeStatement(&statement)
	if odds >= 100-stackPercent {
		level = "error"
		w.writeStackTrace(h.service)
	}
	w.beginRecord(at, w.since(start), level, h.service.name, h)
	w.writeUntidyFields(statement, h.service)
	w.endRecord()
}

// writeStatement takes what is fixed from the statement's seed, and what varies from the writer's.
func (w *writer) writeStatement(statement *random) {
	kind := statement.below(100)
	w.words(statement, 2+statement.below(5), " ")
	for range statement.below(4) {
		w.put(" ")
		w.put(word(statement))
		w.put(pick(statement, []string{" ", "=", ": "}))
		w.render(pick(statement, slots))
	}
	// The seed is forked, so that the length of a list changes nothing that follows it.
	part := random(statement.next())
	switch {
	case kind < 20:
		w.put(`: "`)
		w.words(&w.random, 3+w.below(22), " ")
		if w.below(4) == 0 {
			w.render(signature)
		}
		w.put(`"`)
	case kind < 34:
		w.writeURL(&part)
	case kind < 44:
		w.writeSQL(&part)
	case kind < 47:
		w.put(" payload=")
		w.noise(&w.random, base64Digits, 4*(8+w.skewed(7))-2)
		w.put("==")
	case kind < 70:
		w.put(" ")
		w.words(&part, 1+part.below(5), " ")
	}
}

func (w *writer) writeURL(statement *random) {
	w.putAll(" https://", word(statement), ".example.com/v2/")
	w.words(statement, 1+statement.below(3), "/")
	w.put("/")
	w.render(slots[3+statement.below(3)])
	w.put("?ids=")
	w.writeList(listItems[0], ",")
	for range w.below(4) {
		w.putAll("&", word(statement), "=")
		w.words(&w.random, 1+w.below(3), "%20")
	}
}

func (w *writer) writeSQL(statement *random) {
	items := listItems[statement.below(len(listItems))]
	w.put(" SELECT ")
	w.words(statement, 1+statement.below(8), ", ")
	w.put(" FROM ")
	w.words(statement, 2, "_")
	w.putAll(" WHERE ", word(statement), "_id IN (")
	w.writeList(items, ", ")
	w.put(")")
	for range w.below(3) {
		w.putAll(" AND ", word(statement), " = ")
		w.render(items)
	}
}

func (w *writer) writeList(item []piece, separator string) {
	for i := range w.skewed(5) {
		if i > 0 {
			w.put(separator)
		}
		w.render(item)
	}
}

// writeStackTrace walks up one of a service's call paths, which share their outer frames.
func (w *writer) writeStackTrace(svc *service) {
	node := w.skewed(13)
	exception := newRandom(4, uint64(svc.number), uint64(node%97))
	w.putAll("\ncom.tollbridge.", svc.name, ".")
	w.camelCase(&exception, 2)
	w.put("Exception: ")
	w.words(&exception, 3, " ")
	w.put(" ")
	w.render(pick(&exception, slots))
	for ; node > 0; node /= 2 {
		frame := newRandom(5, uint64(svc.number), uint64(node))
		for range 1 + frame.below(3) {
			w.putAll("\n\tat com.tollbridge.", svc.name, ".", word(&frame), ".")
			start := len(w.text)
			w.camelCase(&frame, 2)
			class := w.since(start)
			w.putAll(".", word(&frame), "(", class, ".java:")
			w.number(20 + frame.below(900))
			w.put(")")
		}
	}
	w.stack()
}

func (w *writer) writeUntidyFields(statement random, svc *service) {
	start := len(w.text)
	logger := newRandom(6, uint64(svc.number), uint64(statement.below(200)))
	w.putAll(svc.name, ".")
	w.camelCase(&logger, 2)
	w.endField("logger", &start)
	if statement.below(2) == 0 {
		w.renderFields(tracing)
	}
	// The prefixes keep a line's names apart, and away from those that mean something to a store.
	for _, prefix := range []string{"ctx.", "arg_", "attr."}[:statement.below(4)] {
		start = len(w.text)
		w.put(prefix)
		w.words(&statement, 1+statement.below(2), "_")
		w.renderFields([]fieldTemplate{{w.since(start), pick(&statement, fieldValues)}})
	}
	if statement.below(100) < 6 {
		start = len(w.text)
		w.putAll("items.")
		w.render(slots[3+statement.below(3)])
		w.putAll(".", word(&statement))
		w.renderFields([]fieldTemplate{{w.since(start), fieldValues[0]}})
	}
}
