package intake

import (
	"net/http"
	"strings"
	"time"
)

// A gateway holds a request that it cannot save yet, and then refuses it. The refusal must reach the sender
// before the sender gives up: a request that is saved after its sender has gone is sent again, and if it has
// no key and coarse times it is stored twice. So only a sender that is known to wait gets a long hold.
const (
	briefHold = 4 * time.Second  // for senders that give up after 5 s
	shortHold = 8 * time.Second  // after 10 s, the commonest timeout
	longHold  = 25 * time.Second // after 30 s or more
)

// knownSender gives a hold to the senders whose User-Agent has a name in it. The empty name is that of senders with no User-Agent.
type knownSender struct {
	name string
	hold time.Duration
}

var (
	lokiSenders = []knownSender{
		{"lambda-promtail", briefHold}, {"java-http-client", briefHold}, {"apache-httpclient", briefHold}, // The last two are Loki4j's.
		{"vector", longHold}, {"fluent-bit", longHold}, {"collector", longHold},
		{"undici", longHold}, {"node", longHold}, // pino-loki, which never retries
	}
	elasticSenders = []knownSender{
		{"logstash", longHold}, {"ruby", briefHold}, {"faraday", briefHold}, // The last two are Fluentd's.
		{"beat", longHold}, {"vector", longHold}, {"fluent-bit", longHold}, {"collector", longHold},
		{"elasticsearch-js", longHold}, {"elastic-transport-js", longHold},
		{"", longHold}, // rsyslog, which never retries
	}
	otlpSenders = []knownSender{{"collector", longHold}}
	// linesShippers are other products that can post plain lines. Their holds are the usual ones.
	linesShippers = []knownSender{{name: "vector"}, {name: "fluent"}, {name: "ruby"}, {name: "logstash"}, {name: "manticore"}, {name: "syslog-ng"}}
)

// holdFor returns the hold of the first of the senders that made r, or else shortHold.
func holdFor(r *http.Request, senders []knownSender) time.Duration {
	if s, known := findSender(r, senders); known {
		return s.hold
	}
	return shortHold
}

func findSender(r *http.Request, senders []knownSender) (_ knownSender, known bool) {
	agent := strings.ToLower(r.UserAgent())
	for _, s := range senders {
		if agent == s.name || s.name != "" && strings.Contains(agent, s.name) {
			return s, true
		}
	}
	return knownSender{}, false
}
