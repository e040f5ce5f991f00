package ship

import (
	"fmt"
	"strings"
	"testing"
)

func TestARemovedValueThatSpansPiecesIsMaskedInEach(t *testing.T) {
	t.Parallel()
	r := newRig(t, "a.log")
	r.withSettings()("rules: [{remove: [cookie]}]")
	r.appendText("a.log", `{"time":1799143200,"cookie":"`+strings.Repeat("Zq8 ", 5<<20)+`","after":"kept"}`+"\n")
	r.ship()
	if stored := fmt.Sprint(r.store.Records()); len(r.store.Records()) < 2 || strings.Contains(stored, "Zq8") || !strings.Contains(stored, "kept") {
		t.Errorf("%d bytes are stored: %.300s", len(stored), stored)
	}
}
