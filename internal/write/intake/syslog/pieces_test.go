package syslog_test

import (
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/write/intake/syslog"
)

func TestAPieceEndsBetweenWords(t *testing.T) {
	data := "<13>" + strings.Repeat("w", syslog.MaxFrameBytes-10) + " password=hun"
	if _, used := new(syslog.Framer).Next(data, false); data[used:] != "password=hun" {
		t.Errorf("%.20q is left for the next piece", data[used:])
	}
}
