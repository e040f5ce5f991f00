package creds

import (
	"strings"
	"testing"
)

func TestEverySlipInAnIDFailsItsCheck(t *testing.T) {
	id := newID()
	if !IsCheckedID(id) || !IsCheckedID(strings.ToUpper(id)) {
		t.Fatalf("the new ID %s fails", id)
	}
	for i := range id {
		var slips []string
		for _, c := range "abcdefghijklmnopqrstuvwxyz0123456789" {
			slips = append(slips, id[:i]+string(c)+id[i+1:])
		}
		for j := range i {
			swapped := []byte(id)
			swapped[i], swapped[j] = id[j], id[i]
			slips = append(slips, string(swapped))
		}
		for _, slip := range slips {
			if slip != id && IsCheckedID(slip) {
				t.Errorf("%s passes for %s", slip, id)
			}
		}
	}
}
