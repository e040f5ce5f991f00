package syslog_test

import (
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/write/intake/normal"
	"github.com/shardlight/shardlight/internal/write/intake/syslog"
)

func TestAPieceEndsBetweenWords(t *testing.T) {
	word := "password=" + strings.Repeat("h", normal.MarginBytes)
	data := "<13>" + strings.Repeat("w", syslog.MaxFrameBytes-len(word)) + " " + word
	if _, used := new(syslog.Framer).Next(data, false); data[used:] != word {
		t.Errorf("%.20q is left for the next piece", data[used:])
	}
}
