package gen

import "strings"

// message is a template's source. Its fields are name=value pairs separated by spaces.
type message struct {
	weight              int
	level, text, fields string
}

const traced = "trace_id={trace} span_id={span}"

var serviceSpecs = []struct {
	name         string
	precision    int64
	stormPercent int // storm lines for each 100 ordinary ones
	messages     []message
}{
	{"web", 1e6, 1, httpMessages},
	{"api", 1, 1, httpMessages},
	{"checkout", 1e3, 9, orderMessages},
	{"payments", 1e6, 30, paymentMessages},
	{"tracking", 1, 0, transportMessages},
	{"orders", 1e6, 3, orderMessages},
	{"routing", 1, 0, transportMessages},
	{"inventory", 1e3, 0, warehouseMessages},
	{"auth", 1, 0, accountMessages},
	{"ledger", 1e6, 6, paymentMessages},
	{"pricing", 1e3, 0, orderMessages},
	{"warehouse", 1e6, 0, warehouseMessages},
	{"notify", 1e3, 0, accountMessages},
	{"dispatch", 1, 0, transportMessages},
	{"billing", 1e6, 2, paymentMessages},
	{"customs", 1e6, 0, warehouseMessages},
	{"partners", 1e3, 0, httpMessages},
	{"labels", 1, 0, warehouseMessages},
	{"telematics", 1, 0, transportMessages},
	{"support", 1e3, 0, accountMessages},
}

var httpMessages = []message{
	{420, "info", `{method} {path} HTTP/1.1 from {ip} "{agent}"`, "status={ok} duration_ms={ms} " + traced},
	{170, "info", "{method} /api/v2/orders/{order} completed, {bytes} bytes sent", "status={ok} duration_ms={ms} " + traced},
	{90, "debug", "forwarding request to upstream {peer} over a pooled connection", traced},
	{45, "info", "address lookup for {street} {n}, {city} gave {n} suggestions", "status=200 duration_ms={ms} " + traced},
	{35, "warn", `{method} {path} HTTP/1.1 rejected for {ip} "{agent}"`, "status={refused} duration_ms={ms} " + traced},
	{8, "warn", "rate limit reached for user {user}, {count} requests in the last minute", ""},
	{7, "error", "upstream {peer} gave no reply to {method} {path} after {slow} ms", "status={failed} " + traced},
	{3, "error", "connection reset by peer while reading order {order} from {ip}:8443", "status=502 " + traced},
}

var orderMessages = []message{
	{250, "info", "order {order} moved to state {state} by the fulfilment workflow", traced},
	{170, "info", "created order {order} for user {user} ({name}) with {n} items, total {money} {currency}", traced},
	{130, "info", "quote for {city} to {city} via {carrier} computed in {ms} ms", traced},
	{80, "debug", "cart validated for user {user}: {n} items, no restricted goods", traced},
	{20, "warn", "order {order} is waiting on {peer}, attempt {n} will follow shortly", traced},
	{7, "error", "could not confirm order {order}: address validation failed near {city}", traced},
	{2, "error", "unhandled exception in order {order}: java.lang.NullPointerException: consignee is null{stack}", traced},
}

var paymentMessages = []message{
	{250, "info", "payment authorised for order {order}, amount {money} {currency}", "duration_ms={ms} " + traced},
	{170, "info", "posted {n} journal entries for order {order} to the receivables account", traced},
	{60, "info", "invoice INV-{hex} issued to {name}, user {user}, and queued for delivery", ""},
	{45, "info", "settled €{money} with carrier {carrier} for the {city} depot", traced},
	{70, "debug", "risk score {count} is below the review threshold, continuing", traced},
	{22, "warn", "card declined for order {order}: insufficient funds", "status=402 " + traced},
	{6, "error", "refund for order {order} was rejected by the acquirer, reference {uuid}", traced},
}

var transportMessages = []message{
	{300, "info", "vehicle {truck} at {degrees},{degrees} near {city}, {count} km to the next stop", ""},
	{160, "info", "order {order} scanned at the {city} depot, now {state}", traced},
	{120, "info", "planned route {city} to {city} with {n} stops in {ms} ms", traced},
	{70, "debug", "evaluated {count} candidate routes for carrier {carrier}", traced},
	{25, "info", "driver {name} left a note on order {order}: {remark}", traced},
	{22, "warn", "vehicle {truck} is running {count} minutes behind schedule", ""},
	{6, "error", "carrier {carrier} refused the booking for order {order}: no capacity left", traced},
}

var warehouseMessages = []message{
	{240, "info", "reserved {n} units for order {order} at the {city} depot", traced},
	{160, "info", "pallet moved from aisle {n} to dock {n}, gross weight {count} kg", ""},
	{110, "info", "printed shipping documents for order {order}, carrier {carrier}", traced},
	{30, "info", "cold room {n} is at {n} °C, checked by {name}", ""},
	{20, "warn", "stock is low at the {city} depot: {n} units left of item SKU{user}", ""},
	{7, "error", "customs declaration for order {order} is missing a tariff code", traced},
}

var accountMessages = []message{
	{280, "info", "session refreshed for user {user} from {ip}", traced},
	{150, "info", "sent the {state} notice for order {order} to customer{user}@example.com", traced},
	{40, "info", "user {user} ({name}) signed in with a passkey, session {uuid}", traced},
	{25, "warn", "invalid password for user {user} from {ip}, attempt {n}", ""},
	{6, "error", "mail to customer{user}@example.com bounced: 550 mailbox unavailable", ""},
}

var commonMessages = []message{
	{80, "debug", "SELECT * FROM {table} WHERE id = $1 returned {n} rows in {ms} ms", traced},
	{60, "info", "committed {count} messages on topic {topic}, partition {n}, offset {offset}", ""},
	{45, "debug", "cache hit for key {table}:{user} in {count}µs, expires in {count} s", ""},
	{62, "info", "updated the contact {name} of the {city} office", traced},
	{40, "info", "health check passed: database, queue and cache are all reachable", ""},
	{15, "info", `runtime statistics {"heap_mb":{count},"threads":{n},"gc_pause_ms":{n}}`, ""},
	{10, "warn", "slow query on {table} took {slow} ms, consider adding an index", traced},
	{3, "error", "call to {peer} failed: context deadline exceeded after {slow} ms", traced},
	{1, "error", "deadlock detected on {table}, transaction {hex} rolled back", traced},
}

// stormMessages have weights that add up to 100.
var stormMessages = []message{
	{52, "error", "payment failed for order {order}: ledger timeout after {slow} ms", "status=504 " + traced},
	{22, "error", "connection reset by peer {ip}:5432 while saving order {order}", traced},
	{20, "warn", "retrying payment for order {order}, attempt {n}, circuit breaker half open", traced},
	{6, "error", "cannot settle order {order}: java.sql.SQLTransientConnectionException: pool exhausted{stack}", traced},
}

// tailTemplates is how many seldom-seen templates each service has of its own.
const tailTemplates = 40

var (
	tailVerbs    = strings.Fields("refreshed rebuilt archived validated scheduled skipped imported exported reconciled compacted rotated published expired replayed")
	tailKinds    = strings.Fields("stale pending nightly regional cached signed partial duplicate priority legacy")
	tailNouns    = strings.Fields("manifest tariff waybill certificate snapshot contract timetable geofence surcharge webhook lease report roster forecast")
	tailEndings  = []string{"in {ms} ms", "for the {city} depot", "on behalf of user {user}", "with checksum {hex}", "after {n} attempts", "holding {count} entries", "for order {order}", "from {ip}"}
	tailLevels   = strings.Fields("info info info info debug debug warn")
	tailTracings = []string{"", traced}
)

func tailMessage(r *random) message {
	draw := func(list []string) string { return list[r.below(len(list))] }
	text := strings.Join([]string{draw(tailVerbs), "the", draw(tailKinds), draw(tailNouns), draw(tailEndings), draw(tailEndings)}, " ")
	return message{level: draw(tailLevels), text: text, fields: draw(tailTracings)}
}
