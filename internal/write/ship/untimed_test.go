package ship

import "testing"

func TestLinesThatTakeTheShippingTimeAreReported(t *testing.T) {
	r := newRig(t, "*.log")
	r.appendText("bare.log", "one\ntwo\nthree\n")
	r.appendText("dated.log", "banner\n2027-01-05T10:00:00Z up\n")
	r.ship()
	if !r.noticed("3 lines of "+r.path("bare.log")+" took the time of shipping") || r.noticed("dated.log") {
		t.Error("only the file with no times should be reported, with its count")
	}
}
