package normal_test

import (
	"testing"

	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

func bySyslogAt(priority, app string) route {
	return func(b *normal.Builder, text string) error {
		return bySyslog(b, "<"+priority+">1 2027-01-01T00:00:00Z h "+app+" - - - "+text)
	}
}

func TestAWordInASentenceReplacesNoLevel(t *testing.T) {
	t.Parallel()
	for text, level := range map[string]string{
		"Invalid user DEBUG from 10.0.0.1 port 22": "info",
		"SERVICE ALERT: web;HTTP;OK;SOFT;2":        "info",
		"SELECT ERROR FROM jobs":                   "info",
		"Log level: DEBUG":                         "info",
		"Using DEBUG logging":                      "info",
		"A1B2C3: uid=0 from=<alert>":               "info",
		"root ERROR declined":                      "ERROR",
		"MainThread ERROR declined":                "ERROR",
		"Worker: ERROR declined":                   "ERROR",
		"Worker [ERROR] declined":                  "ERROR",
		"App - ERROR - declined":                   "ERROR",
		"[main] ERROR shop.App - declined":         "ERROR",
		"PHP Warning:  Undefined variable":         "warn",
	} {
		expectValues(t, bySyslogAt("30", "a"), text, "level="+level)
		expectValues(t, byLoki("level=info"), text, "level="+level)
	}
	expectValues(t, byLoki("detected_level=unknown"), "Uncaught ERROR in job", "level=ERROR")
}

func TestARecordsLevelOutranksAWordInsideIt(t *testing.T) {
	t.Parallel()
	for record, level := range map[string]string{
		`{"level":"info","msg":"retried","error":"timeout"}`:                    "info",
		`{"msg":"declined","debug":false,"level":"error"}`:                      "error",
		`{"state":"ERROR","level":"info"}`:                                      "info",
		`{"state":"ERROR"}`:                                                     "ERROR",
		`{"ts":1798761600000.123,"caller":"a/b.go:1","msg":"m","v":0,"err":""}`: "info",
		`msg="no ERROR seen" level=info`:                                        "info",
		`ERROR rejected {"level":"info","msg":"m"}`:                             "ERROR",
	} {
		for _, head := range []string{"2027-01-01T00:00:00Z ", "Jan  1 00:00:00 web pay[7]: "} {
			expectValues(t, byJSON, head+record, "level="+level+" level_2=")
			expectValues(t, byLoki("level=info"), head+record, "level="+level)
		}
	}
	expectValues(t, byJSON, `2027-01-01T00:00:00Z {"msg":"paid","error":null}`, "level=")
}

func TestALevelUnderNoUsualNameOutranksADefault(t *testing.T) {
	t.Parallel()
	const kubelet = `"ts":1798761600000.123,"caller":"job/job.go:620","msg":"synced"`
	const mongo = `"t":{"$date":"2027-01-01T00:00:00Z"},"s":"E","msg":"failed"`
	for _, members := range []string{kubelet, mongo} {
		expectValues(t, byLoki("level=info"), "{"+members+"}", "level=error level_2=info")
		expectValues(t, byLoki("detected_level=unknown"), "{"+members+"}", "level=error")
		expectValues(t, byJSON, `{"PRIORITY":"6",`+members+"}", "level=error")
	}
	expectValues(t, byLoki("level=info"), `{"level":"info",`+kubelet+"}", "level=info")
	expectValues(t, byLoki("level=info"), `{"level":"audit",`+kubelet+"}", "level=info")
	expectValues(t, byJSON, `{"SYSLOG_FACILITY":"3","severity":"info",`+kubelet+"}", "level=info")
	expectValues(t, byJSON, `{"ts":1798761600000,"caller":"main.go:12","msg":"listening"}`, "level=")
	expectValues(t, byJSON, `{"severity":"DEFAULT","jsonPayload":{"level":"error","message":"failed"}}`, "level=error severity=DEFAULT")
}

func TestDockersSyslogDriverHidesNoLevel(t *testing.T) {
	t.Parallel()
	expectValues(t, bySyslogAt("27", "5790672ab6a0"), "level=info msg=up", "level=info level_2=err level_original=")
	expectValues(t, bySyslogAt("27", "5790672ab6a0"), "up", "level=error")
	expectValues(t, bySyslogAt("27", "mailer"), "level=info msg=up", "level=error")
}

func TestAnUnnamedServiceDisplacesNoName(t *testing.T) {
	t.Parallel()
	expectValues(t, byOTLP("service.name=unknown_service:java", "service.name=billing"), "failed", "service=billing")
}
