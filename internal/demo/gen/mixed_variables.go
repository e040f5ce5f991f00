package gen

import (
	"maps"
	"strings"
	"sync"
)

// mixedVariables are the variables of the other shapes, and those of the Mixed shape.
var mixedVariables = sync.OnceValue(func() dictionary {
	d := maps.Clone(variables)
	maps.Copy(d, dictionary{
		"iso":      clock("2006-01-02T15:04:05.000Z"),
		"stamp":    clock("2006-01-02 15:04:05.000"),
		"pystamp":  clock("2006-01-02 15:04:05,000"),
		"clock":    clock("15:04:05.000"),
		"clf":      clock("02/Jan/2006:15:04:05 -0700"),
		"syslog":   clock("Jan _2 15:04:05"),
		"klog":     clock("0102 15:04:05.000000"),
		"slashed":  clock("2006/01/02 15:04:05"),
		"epoch":    func(w *writer) { w.number(int(w.mixed.at.UnixMilli())) },
		"day":      func(w *writer) { w.text = w.mixed.at.AddDate(0, 0, w.skewed(5)-1).AppendFormat(w.text, "2006-01-02") },
		"host":     func(w *writer) { w.put(w.mixed.host.name) },
		"service":  func(w *writer) { w.put(w.mixed.host.program.name) },
		"word":     func(w *writer) { w.put(word(&w.random)) },
		"digit":    func(w *writer) { w.number(w.skewed(3) - 1) },
		"octet":    func(w *writer) { w.number(1 + w.below(254)) },
		"port":     func(w *writer) { w.number(32768 + w.below(28000)) },
		"fraction": func(w *writer) { w.put("0."); w.padded(w.skewed(9), 3) },
		"counter":  func(w *writer) { w.number(int(w.mixed.at.UnixMilli()/7%1e8) + w.mixed.host.rank*7919) },
		"token":    func(w *writer) { w.noise(&w.random, base64Digits[:62], 22) },
	})
	for _, definition := range mixedDefinitions {
		var choices [][]piece
		for text := range strings.SplitSeq(definition.choices, "|") {
			choices = append(choices, d.compile(text))
		}
		variable := func(w *writer) { w.render(pick(&w.random, choices)) }
		if definition.key != nil {
			variable = keyed(definition.name, definition.key, variable)
		}
		d[definition.name] = variable
	}
	// A task tells the same value of an attribute in each of its lines.
	for _, v := range attributes {
		d[v.ofTask()] = keyed(v.name, ofTask, d[v.variable])
	}
	return d
})

func clock(layout string) func(*writer) {
	return func(w *writer) { w.text = w.mixed.at.AppendFormat(w.text, layout) }
}

func (w *writer) padded(n, digits int) {
	w.put("0000000000"[:digits])
	for at := len(w.text) - 1; digits > 0; at, n, digits = at-1, n/10, digits-1 {
		w.text[at] = byte('0' + n%10)
	}
}

// keyed makes a variable that writes the same text whenever it has the same key.
func keyed(name string, key func(*writer) uint64, variable func(*writer)) func(*writer) {
	var salt uint64
	for _, c := range []byte(name) {
		salt = salt*131 + uint64(c)
	}
	return func(w *writer) {
		k := key(w)
		outer := w.random
		w.random = newRandom(w.seed, salt, k)
		variable(w)
		w.random = outer
	}
}

func ofTask(w *writer) uint64 { return uint64(w.flow) }
func ofHost(w *writer) uint64 { return uint64(w.mixed.host.rank) }

// ofTaskOnHost differs between the hosts that a trace passes.
func ofTaskOnHost(w *writer) uint64 { return ofTask(w) + ofHost(w) }

// ofCustomer is one of 250,000 customers. The busiest has one task in 18.
func ofCustomer(w *writer) uint64 {
	flow := w.flow
	return uint64(flow.skewed(18))
}

// popular is one of 2^octaves things, of which a few are far busier than the rest.
func popular(octaves int) func(*writer) uint64 {
	return func(w *writer) uint64 { return uint64(w.skewed(octaves)) }
}

// mixedDefinitions make variables of templates, separated by bars. Each can name those before it.
var mixedDefinitions = []struct {
	name    string
	key     func(*writer) uint64
	choices string
}{
	{"pid", ofHost, "{bytes}"},
	{"pod", ofHost, "{service}-{hex}-{hex}"},
	{"hostip", ofHost, "10.{n}.{octet}.{octet}"},
	{"version", ofHost, "{digit}.{n}.{digit}"},
	{"worker", ofTaskOnHost, "{n}"},
	{"backend", ofTaskOnHost, "{bytes}"},
	{"taskspan", ofTaskOnHost, "{span}"},
	{"request", ofTask, "{uuid}"},
	{"customer", ofCustomer, "{uuid}"},
	{"customername", ofCustomer, "{name}"},
	{"login", ofCustomer, "{word}{count}|{word}.{word}"},
	{"email", ofCustomer, "{login}@example.com|{login}@{word}.example.org"},
	{"tenant", ofCustomer, "{carrier}|{word}"},
	{"client", ofCustomer, "{octet}.{octet}.{octet}.{octet}|{octet}.{octet}.{octet}.{octet}|{octet}.{octet}.{octet}.{octet}|2001:db8:{count}:{count}::{n}"},
	{"browser", ofCustomer, "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/13{digit}.0.0.0 Safari/537.36|" +
		"Mozilla/5.0 (iPhone; CPU iPhone OS 18_{digit} like Mac OS X) AppleWebKit/605.1.15 (KHTML, like Gecko) Mobile/15E148|{agent}|" +
		"Mozilla/5.0 (X11; Linux x86_64; rv:14{digit}.0) Gecko/20100101 Firefox/140.0|Mozilla/5.0 (compatible; {word}bot/2.{digit}; +https://{word}.example.net/bot.html)"},
	{"sku", popular(14), "SKU-{user}|{currency}{bytes}-{n}"},
	{"product", popular(12), "{word} {word}|{word} {word} {count} ml|{word} {n}×{count} cm"},
	{"thing", popular(13), "{uuid}"},
	{"peerip", popular(7), "10.{n}.{octet}.{octet}"},
	{"otherpod", popular(9), "{peer}-{hex}-{hex}"},
	{"file", popular(11), "/var/lib/{peer}/{table}/{word}_{count}.dat|/srv/{word}/{word}/{word}.json|/tmp/{word}{user}/{word}.csv|/home/{word}/{city}/{word}.pdf"},
	{"source", popular(11), "src/{word}/{word}_{word}|lib/{word}/{word}/{word}|third_party/{word}/src/{word}"},
	{"asset", popular(9), "/static/js/{word}.{hex}.js|/images/{word}/{word}-{count}.png|/static/css/{word}.css|/blog/{word}-{word}-{word}.html|/favicon.ico"},
	{"url", nil, "{asset}|{path}|/api/v2/orders/{order}|{asset}|{path}?page={n}&limit=50&sort={word}|/api/v2/products/{sku}|/api/v2/customers/{customer}/addresses|" +
		"/search?q={word}+{word}&lang=en|/api/v2/depots?near=Malm%C3%B6&radius={count}|/login?next=%2Forders%2F{order}&state={token}"},
	{"referer", nil, "https://www.example.com{asset}|https://www.example.com/orders/{order}|https://search.example.net/?q={word}%20{word}"},
	{"code", nil, "{ok}|{ok}|{ok}|{ok}|{ok}|{ok}|302|{refused}"},
	{"flag", nil, "false|true"},
	{"protocol", nil, "HTTP/1.1|HTTP/2.0"},
	{"cause", nil, "connection reset by peer|timed out after {slow} ms|not found|connection refused|context deadline exceeded|permission denied|" +
		"no such file or directory|unexpected end of stream|record does not exist|too many open files|out of memory"},
	{"statement", nil, "SELECT id, state, updated_at FROM {table} WHERE customer_id = '{customer}' ORDER BY updated_at DESC LIMIT {n}|" +
		"UPDATE {table} SET state = '{state}', updated_at = '{stamp}' WHERE id = {offset}|COMMIT|BEGIN|" +
		"INSERT INTO {table} (id, name, city, amount) VALUES ({offset}, $1, '{city}', {money})|" +
		"SELECT count(*) FROM {table} t JOIN {table} u ON u.id = t.parent_id WHERE t.day >= '{day}' AND u.kind IN ({n}, {n}, {count})"},
	{"sshd", nil, "sshd"}, {"kernel", nil, "kernel"}, {"systemd", nil, "systemd"}, {"cron", nil, "CRON"}, {"smtp", nil, "postfix/smtp"},
}
