package clustertest

import (
	"bufio"
	"net"
	"net/http"
	"strconv"
	"strings"
)

// StatusURL returns the base of the member's /metrics, /healthz and /ready.
func (m *Member) StatusURL() string {
	if m.URL != "" {
		return m.URL
	}
	_, portText, _ := net.SplitHostPort(m.Flag("--listen"))
	port, _ := strconv.Atoi(portText)
	return "http://" + Address(port+1)
}

// Metrics scrapes the member. Each series is there under its name and labels,
// and is also added to the total under its bare name.
func (m *Member) Metrics() map[string]float64 {
	m.t.Helper()
	reply, err := http.Get(m.StatusURL() + "/metrics")
	m.must(err)
	defer reply.Body.Close()
	values := map[string]float64{}
	lines := bufio.NewScanner(reply.Body)
	for lines.Scan() {
		line := lines.Text()
		if strings.HasPrefix(line, "#") {
			continue
		}
		end := strings.LastIndexByte(line, ' ')
		value, err := strconv.ParseFloat(line[end+1:], 64)
		m.must(err)
		values[line[:end]] = value
		if name, _, labelled := strings.Cut(line[:end], "{"); labelled {
			values[name] += value
		}
	}
	m.must(lines.Err())
	return values
}
