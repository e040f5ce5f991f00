package gen

import (
	"slices"
	"strconv"
	"strings"
)

// applicationNames are the programs that the company wrote, busiest first.
var applicationNames = strings.Fields(`orders tracking api checkout routing payments inventory auth pricing catalog dispatch search
	ledger notify warehouse billing customs partners labels telematics support fraud returns quotes geocoder scheduler
	documents insurance reports profiles webhooks rates audit exports loyalty translations`)

// style is how a logging library lays a line out. LEVEL, CLASS and LINE are fixed for each statement.
type style struct {
	prefix, fields string
	values         valueStyle
	stack          stackStyle
}

// valueStyle is where a statement puts its values.
type valueStyle uint8

const (
	inProse valueStyle = iota
	inBrackets
	inPairs
	inObject
	inFields
)

const podFields = "kubernetes.pod.name={pod} kubernetes.container.name={service} stream=stdout "

var styles = []style{
	{"{clock} LEVEL c.t.CLASS#LINE TraceID: {trace} SpanID: {taskspan} ", podFields + "trace_id={trace}", inBrackets, javaStack},
	{"", podFields + "caller=CLASS.go:LINE trace_id={trace} span_id={taskspan} version={version}", inFields, goStack},
	{"{stamp} LEVEL {pid} --- [nio-8080-exec-{worker}] com.tollbridge.{service}.CLASS : ", podFields + "trace_id={trace}", inProse, javaStack},
	{"{pystamp} LEVEL [{service}.CLASS] [req-{request} {customer}] ", "process.pid={pid}", inProse, pythonStack},
	{"{iso} LEVEL CLASS.go:LINE ", podFields + "trace_id={trace}", inPairs, goStack},
	{"[{iso}] LEVEL ({service}/{pid}): ", podFields + "req.id={request}", inObject, nodeStack},
}

// attribute is something that statements tell, and the variable that writes it.
type attribute struct{ name, variable string }

// ofTask names the variable that has one value of the attribute for each task.
func (v attribute) ofTask() string { return "task." + v.name }

var attributes = func() (all []attribute) {
	for pair := range strings.FieldsSeq(`customer_id=customer request_id=request id=thing count=n sku=sku city=city state=state attempt=digit
		amount=money tenant=tenant took_ms=ms size=bytes date=day recipient=customername enabled=flag product=product destination=city carrier=carrier
		url=url index=digit currency=currency email=email weight_kg=count offset=counter address=peerip file=file queue=topic remaining=count
		score=fraction vehicle=truck created=epoch street=street note=remark driver=name latitude=degrees priority=digit kind=word account=user
		session=token partition=n table=table ratio=fraction cached=flag checksum=hex origin=city quantity=n target=peer limit=count`) {
		name, variable, _ := strings.Cut(pair, "=")
		all = append(all, attribute{name, variable})
	}
	return all
}()

var (
	verbs = strings.Fields("get find update create check load send save query process validate fetch delete calculate publish resolve reserve cancel sync refresh")
	nouns = strings.Fields("order route price shipment account item address payment request token parcel stop invoice config event quote slot label rule batch user ticket list record")

	// In a sentence, VERB, NOUN and WORD are fixed for each statement.
	sentences = map[string][]string{
		"info": {"VERB NOUN", "VERB NOUN by WORD", "VERB the NOUN of the NOUN success", "start to VERB NOUN for order {order}", "received a request to VERB the WORD NOUN",
			"NOUN is WORD, will VERB it in {n} s", "done with {n} of {count} in the NOUN WORD", "VERB NOUN from {peer} returned {ok} in {ms} ms",
			"no WORD NOUN to VERB", "the NOUN for order {order} is now {state}", "VERB WORD WORD took {count}µs", "WORD NOUN {state} → {state}"},
		"debug": {"enter VERB NOUN", "WORD of the NOUN is {digit}", "cache miss for NOUN {thing}", "{statement}", "try to VERB WORD NOUN at {peerip}:8080"},
		"warn":  {"NOUN not found, using the WORD default", "retry {digit} to VERB NOUN of order {order}: {cause}", "VERB NOUN is slow: {slow} ms", "the WORD NOUN is null or empty"},
		"error": {"failed to VERB NOUN for order {order}: {cause}", "cannot VERB the WORD NOUN: {cause}", "call to http://{peer}:8080{path} for order {order} failed with {failed}"},
	}
)

const (
	routinesEach = 36
	// An application's routines have weights in proportion to 1/(rank+2)², so a few statements make most of its lines.
	routineWeight = 2000
)

// author writes the statements of one application. The layout, which is what decides a line's
// size and fields, is the same for every seed. The wording follows the seed.
type author struct {
	style
	name            string
	layout, wording random
	attributes      []attribute
	// group starts the names of the application's own fields.
	group string
}

func newApplication(seed uint64, rank int, name string) *program {
	a := author{style: styles[rank%len(styles)], name: name, layout: newRandom(0, 7, uint64(rank)), wording: newRandom(seed, 7, uint64(rank))}
	for len(a.attributes) < 14 {
		if next := pick(&a.layout, attributes); !slices.Contains(a.attributes, next) {
			a.attributes = append(a.attributes, next)
		}
	}
	if rank%4 > 0 {
		a.group = name + "."
	}
	p := &program{service: service{name: name, precision: []int64{1e6, 1, 1e3}[rank%3]}, share: 2 + 360/(rank+2), routinesPerTask: 5}
	for i := range routinesEach {
		failing := i%6 == 5
		r := a.routine(failing)
		p.routines = append(p.routines, slices.Repeat([]routine{r}, routineWeight/((i+2)*(i+2)))...)
		if failing {
			p.trouble = append(p.trouble, r)
		}
	}
	return p
}

func (a *author) routine(failing bool) (r routine) {
	class := a.className()
	for range 1 + a.layout.skewed(4) {
		r = append(r, a.statement(pick(&a.layout, []string{"info", "info", "info", "info", "debug", "debug", "warn"}), class))
	}
	if failing {
		r = append(r[:1], a.statement("error", class))
	}
	return r
}

func title(word string) string { return strings.ToUpper(word[:1]) + word[1:] }

func (a *author) className() string {
	return title(pick(&a.wording, nouns)) + pick(&a.wording, []string{"Service", "Controller", "Repository", "Client", "Handler", "Worker"})
}

func (a *author) statement(level, class string) *template {
	fixed := strings.NewReplacer("LEVEL", strings.ToUpper(level), "CLASS", class, "LINE", strconv.Itoa(20+a.wording.below(400)))
	text, fields := a.tell(a.sentence(level), a.someAttributes(a.layout.below(5)))
	d := mixedVariables()
	t := &template{level: level, message: d.compile(fixed.Replace(a.prefix) + text), fields: d.compileFields(fixed.Replace(a.fields) + fields)}
	switch odds := a.layout.below(100); {
	case level == "error" && odds < 60 && a.values == inFields:
		t.fields = append(t.fields, fieldTemplate{"stacktrace", a.stackTrace()})
	case level == "error" && odds < 60:
		t.message = slices.Concat(t.message, []piece{{text: "\n"}}, a.stackTrace())
	case odds < 3 && a.values >= inPairs:
		t.fields = append(t.fields, fieldTemplate{pick(&a.layout, arrayNames), a.array()})
	case odds < 5 && a.values < inPairs:
		t.message = slices.Concat(t.message, []piece{{text: " result: "}}, a.array())
	}
	return t
}

func (a *author) sentence(level string) string {
	words := strings.Split(pick(&a.layout, sentences[level]), " ")
	for i, placeholder := range words {
		words[i] = strings.NewReplacer("VERB", pick(&a.wording, verbs), "NOUN", pick(&a.wording, nouns), "WORD", word(&a.wording)).Replace(placeholder)
	}
	return strings.Join(words, " ")
}

func (a *author) someAttributes(n int) (some []attribute) {
	for len(some) < n {
		if next := pick(&a.layout, a.attributes); !slices.Contains(some, next) {
			some = append(some, next)
		}
	}
	return some
}

// tell returns the templates of a statement's text, and of the fields that the text does not have.
func (a *author) tell(sentence string, told []attribute) (text, fields string) {
	var parts []string
	for _, v := range told {
		variable := v.variable
		if a.layout.below(4) > 0 {
			variable = v.ofTask()
		}
		name, value := a.group+v.name, "{"+variable+"}"
		asField := `"{` + name + "=" + variable + `}"`
		parts = append(parts, [...]string{
			inProse: v.name + " " + value, inBrackets: v.name + ": " + value,
			inPairs: name + "=" + asField, inObject: `"` + name + `":` + asField, inFields: name + "=" + value,
		}[a.values])
	}
	switch {
	case a.values == inBrackets:
		return "[" + pick(&a.wording, verbs) + title(pick(&a.wording, nouns)) + "][" + sentence + "][" + strings.Join(parts, ", ") + "]", ""
	case a.values == inFields:
		return sentence, " " + strings.Join(parts, " ")
	case len(parts) == 0:
		return sentence, ""
	case a.values == inPairs:
		return sentence + " " + strings.Join(parts, " "), ""
	case a.values == inObject:
		return sentence + " {" + strings.Join(parts, ",") + "}", ""
	}
	return sentence + ", " + strings.Join(parts, ", "), ""
}
