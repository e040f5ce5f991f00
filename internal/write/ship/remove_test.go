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

func TestARemovedValueThatStartsOutOfSightIsMaskedInLaterPieces(t *testing.T) {
	t.Parallel()
	pad, secret := strings.Repeat("pad ", 25_000), strings.Repeat("Zq8 ", 9<<18)
	for name, text := range map[string]string{
		"string":       `{"pad":"` + pad + `","cookie":"` + secret + secret + `"}`,
		"object":       `{"pad":"` + pad + `","cookie" : {"jar":[` + strings.Repeat(`"`+secret[:400]+`",`, 23_000) + `1]}}`,
		"logfmt":       `pad="` + pad + `" cookie="` + secret + `"`,
		"bare":         `pad="` + pad + `" cookie=` + strings.ReplaceAll(secret, " ", "-"),
		"quoted twice": `said "{\"pad\":\"` + pad + `\",\"cookie\":\"` + secret + `\"}"`,
	} {
		r := newRig(t, "a.log")
		r.withSettings()("rules: [{remove: [cookie]}]")
		r.appendText("a.log", text+"\n")
		r.ship()
		if stored := fmt.Sprint(r.store.Records()); len(r.store.Records()) < 2 || strings.Contains(stored, "Zq8") || !strings.Contains(stored, "pad pad") {
			t.Errorf("%s: %d bytes are stored, with %d of the value", name, len(stored), 4*strings.Count(stored, "Zq8"))
		}
	}
}

func TestARemovedValueThatHasEndedCostsLaterPiecesNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, "a.log")
	r.withSettings()("rules: [{remove: [cookie]}]")
	const words = 9 << 18
	r.appendText("a.log", `{"pad":"`+strings.Repeat("pad ", 25_000)+`","cookie":{"a":"Zq8"},"body":"`+strings.Repeat("Wy7 ", words)+`"}`+"\n")
	r.ship()
	if stored := strings.Join(r.store.Messages(), ""); strings.Contains(stored, "Zq8") || strings.Count(stored, "Wy7") != words {
		t.Errorf("%d of %d other words are stored", strings.Count(stored, "Wy7"), words)
	}
}
