package query

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAnArraysStringsAreReadAsPackageJSONReadsThem(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	pieces := []string{`\"`, `\"`, `\\`, `\n`, `\u0041`, `","`, "a", "sku", "quantity:", "é", "¢", " ", "!", "#", "\x7f", `\`, `"`, "\x1f"}
	for range 50_000 {
		v := `["`
		for range r.IntN(4 << r.IntN(5)) {
			v += pieces[r.IntN(len(pieces)-3*min(r.IntN(8), 1))]
		}
		v += `"]`
		var got, want []string
		valid := json.Unmarshal([]byte(v), &want) == nil
		if isArray(v) {
			anyElement(v, "", func(element string) bool {
				got = append(got, element)
				return false
			})
		}
		if isArray(v) != valid || !slices.Equal(got, want) {
			t.Fatalf("%q: got %q, want %q", v, got, want)
		}
	}
}
