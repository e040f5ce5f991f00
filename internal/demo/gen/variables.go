package gen

import (
	"encoding/binary"
	"encoding/hex"
	"regexp"
	"strconv"
	"strings"
)

// FamousOrder is the busiest order, and the one that the demo's story is about.
const FamousOrder = "88-4123"

// BusyOrders is the number of orders that are mentioned again and again.
const BusyOrders = 1<<busyOctaves - 1

const busyOctaves = 8

// nearMisses look like FamousOrder, and must not be found with it.
var nearMisses = []string{"188-4123", "88-41234", "88 4123", "88-412", "8-4123", "88-4124"}

// BusyOrder returns the order of that rank, from 0. Each doubling of the rank
// halves the mentions.
func (g *Generator) BusyOrder(rank int) string {
	w := writer{Batch: new(Batch), seed: g.config.Seed}
	w.busyOrder(rank)
	return string(w.text)
}

var orderPattern = regexp.MustCompile(`order(?: |s/)(\d+-\d+)`)

// OrderIn returns the first order that a generated message mentions.
func OrderIn(message string) (order string, ok bool) {
	m := orderPattern.FindStringSubmatch(message)
	if m == nil {
		return "", false
	}
	return m[1], true
}

func (w *writer) busyOrder(rank int) {
	if rank == 0 {
		w.put(FamousOrder)
		return
	}
	w.orderFrom(newRandom(w.seed, 1<<62, uint64(rank)))
}

// orderFrom writes one of 8.9 million IDs, both halves of which are common numbers.
func (w *writer) orderFrom(r random) {
	w.number(10 + r.below(990))
	w.put("-")
	w.number(1000 + r.below(9000))
}

func (w *writer) order() {
	switch odds := w.below(1000); {
	case odds < 30 || w.storming && odds < 300:
		w.busyOrder(w.skewed(busyOctaves) - 1)
	case odds >= 997:
		w.put(pick(&w.random, nearMisses))
	default:
		w.orderFrom(^w.flow)
	}
}

func (w *writer) trace() {
	flow := w.flow
	w.hex(flow.next(), 16)
	w.hex(flow.next(), 16)
}

func (w *writer) put(s string) { w.text = append(w.text, s...) }

func (w *writer) number(n int) { w.text = strconv.AppendUint(w.text, uint64(n), 10) }

// hex writes an even number of digits, at most 16.
func (w *writer) hex(x uint64, digits int) {
	var raw [8]byte
	binary.LittleEndian.PutUint64(raw[:], x)
	w.text = hex.AppendEncode(w.text, raw[:digits/2])
}

func (w *writer) address() {
	x := w.skewed(12) * 40503
	w.put("10.")
	w.number(x >> 20 & 15)
	w.put(".")
	w.number(x >> 8 & 255)
	w.put(".")
	w.number(x & 255)
}

func (w *writer) uuid() { w.uuidFrom(&w.random) }

func (w *writer) uuidFrom(r *random) {
	for i, digits := range [...]int{8, 4, 4, 4, 12} {
		if i > 0 {
			w.put("-")
		}
		w.hex(r.next(), digits)
	}
}

const (
	hexDigits    = "0123456789abcdef"
	base64Digits = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"
)

// noise writes n random characters of an alphabet.
func (w *writer) noise(r *random, alphabet string, n int) {
	var bits uint64
	for i := range n {
		if i%8 == 0 {
			bits = r.next()
		}
		w.text = append(w.text, alphabet[int(bits&255)*len(alphabet)>>8])
		bits >>= 8
	}
}

func (w *writer) stack() {
	at := w.skewed(4)
	for range 4 + w.below(10) {
		w.put("\n\tat ")
		w.put(frames[at%len(frames)])
		at += 1 + w.below(8)/7
	}
}

// oneOf draws from a list separated by bars, favouring its start.
func oneOf(list string) func(*writer) {
	words := strings.Split(list, "|")
	return func(w *writer) { w.put(pick(&w.random, words)) }
}

// variables are what templates can name in braces.
var variables = dictionary{
	"order":   (*writer).order,
	"trace":   (*writer).trace,
	"ip":      (*writer).address,
	"uuid":    (*writer).uuid,
	"stack":   (*writer).stack,
	"name":    (*writer).person,
	"hex":     func(w *writer) { w.hex(w.next(), 8) },
	"span":    func(w *writer) { w.hex(w.next(), 16) },
	"offset":  func(w *writer) { w.number(41e7 + w.below(1e7)) },
	"degrees": func(w *writer) { w.number(5 + w.below(50)); w.put("."); w.number(1e4 + w.below(9e4)) },
	"n":       func(w *writer) { w.number(w.skewed(4)) },
	"count":   func(w *writer) { w.number(w.skewed(10)) },
	"ms":      func(w *writer) { w.number(w.skewed(5) + w.skewed(8)) },
	"slow":    func(w *writer) { w.number(300 + w.skewed(13)) },
	"bytes":   func(w *writer) { w.number(180 + w.skewed(14)) },
	"user":    func(w *writer) { w.number(100000 + w.skewed(16)*7919%900000) },
	"truck":   func(w *writer) { w.put("TB"); w.number(1000 + w.skewed(12)) },
	"money":   func(w *writer) { w.number(9 + w.skewed(11)); w.put([]string{".00", ".50", ".99", ".95"}[w.below(4)]) },

	"method":   oneOf("GET|GET|GET|POST|PUT|DELETE"),
	"ok":       oneOf("200|200|200|200|200|201|204|304"),
	"refused":  oneOf("404|400|401|429|403|409"),
	"failed":   oneOf("503|500|502|504"),
	"path":     oneOf("/api/v2/shipments|/api/v2/quotes|/api/v2/tracking/events|/api/v2/cart|/api/v2/depots|/api/v2/invoices|/api/v2/account/profile|/api/v1/rates|/static/app.js|/api/v2/labels|/login|/api/v2/customs/declarations"),
	"agent":    oneOf("TollbridgeApp/5.2 (Android 15)|Mozilla/5.0 (Windows NT 10.0; Win64; x64)|TollbridgeApp/5.1 (iOS 19)|okhttp/4.12.0|python-requests/2.32|curl/8.9.1"),
	"city":     oneOf(places),
	"street":   oneOf(streets),
	"remark":   oneOf(remarks),
	"carrier":  oneOf("northline|bluehaul|kestrel|transalp|harbourway|redwing"),
	"currency": oneOf("EUR|USD|GBP|INR|PLN"),
	"table":    oneOf("shipments|orders|tracking_events|invoices|customers|rates|depots|ledger_entries"),
	"topic":    oneOf("shipment-events|order-updates|tracking-pings|billing-jobs|notifications|audit-trail"),
	"peer":     oneOf("orders|inventory|pricing|auth|routing|ledger|tracking|customs"),
	"state":    oneOf("confirmed|picked|packed|dispatched|in_transit|delivered|held|returned"),
}

var frames = []string{
	"com.tollbridge.db.ConnectionPool.acquire(ConnectionPool.java:212)",
	"com.tollbridge.db.Transaction.begin(Transaction.java:58)",
	"com.tollbridge.ledger.LedgerClient.post(LedgerClient.java:131)",
	"com.tollbridge.payments.CaptureService.capture(CaptureService.java:94)",
	"com.tollbridge.rpc.RetryingCaller.call(RetryingCaller.java:77)",
	"com.tollbridge.orders.OrderWorkflow.advance(OrderWorkflow.java:305)",
	"com.tollbridge.rpc.Dispatcher.dispatch(Dispatcher.java:149)",
	"com.tollbridge.http.TracingFilter.doFilter(TracingFilter.java:41)",
	"com.tollbridge.http.AuthFilter.doFilter(AuthFilter.java:66)",
	"com.tollbridge.http.Router.handle(Router.java:188)",
	"com.tollbridge.queue.Consumer.poll(Consumer.java:263)",
	"com.tollbridge.util.Deadline.run(Deadline.java:35)",
	"java.base/java.util.concurrent.FutureTask.run(FutureTask.java:317)",
	"java.base/java.util.concurrent.ThreadPoolExecutor.runWorker(ThreadPoolExecutor.java:1144)",
	"java.base/java.lang.Thread.run(Thread.java:1583)",
}
