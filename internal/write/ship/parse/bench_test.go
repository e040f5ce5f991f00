package parse_test

import (
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

func BenchmarkAppend(b *testing.B) {
	const message, lines = "payment failed for order 88-4123 after 3 attempts with the card issuer, which did not answer in time", 1000
	zone, err := time.LoadLocation("Europe/Paris")
	if err != nil {
		b.Fatal(err)
	}
	for _, format := range [][2]string{
		{"json", `{"time":"` + at + `","level":"error","service":"payments","message":"` + message + `"}`},
		{"logfmt", `time=` + at + ` level=error service=payments msg="` + message + `"`},
		{"plain", "2027-01-05 11:00:00,123 ERROR [main] c.e.Payments - " + message},
		{"untimed", message},
		{"syslog", "Jan  5 11:00:00 web-17 payments[9]: " + message},
		{"access", `192.0.2.7 - - [05/Jan/2027:10:00:00 +0000] "GET /cart/88-4123 HTTP/1.1" 200 512 "-" "Mozilla/5.0 (X11; Linux x86_64)"`},
		{"cri", at + " stdout F 2027-01-05 11:00:00,123 ERROR [main] c.e.Payments - " + message},
	} {
		b.Run(format[0], func(b *testing.B) {
			parser := parse.Parser{Zone: zone, Join: true}
			in := parse.Input{
				Data: strings.Repeat(format[1]+"\n", lines), Flush: parse.End, Modified: time.Now(), Now: time.Now(), Carry: new(parse.Carry),
				Fields: []line.Field{{Name: "host", Value: "web-17"}, {Name: "log_file", Value: "/var/log/app.log"}},
			}
			var out []byte
			for b.Loop() {
				out, _, _ = parser.Append(out[:0], 1<<30, in)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*lines), "ns/line")
		})
	}
}
