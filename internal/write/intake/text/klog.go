package text

import "strings"

// klogDetails returns the pairs behind the quoted message of one of Kubernetes' own lines:
//
//	I0105 10:00:00.000100     812 kubelet.go:627] "Pod was evicted" pod="shop/cart-0"
func klogDetails(text string) (details string, ok bool) {
	end := strings.Index(text[:min(len(text), headBytes)], `] "`)
	if end < 0 || !strings.HasSuffix(strings.TrimRight(text[:end], "0123456789"), ".go:") {
		return "", false
	}
	for i := end + len(`] "`); i < len(text); i++ {
		switch text[i] {
		case '\\':
			i++
		case '"':
			return strings.CutPrefix(text[i+1:], " ")
		}
	}
	return "", false
}

// readKlogPairs adds the pairs of such a line, of which one is enough, and reports whether it had nothing else.
func (r *Reader) readKlogPairs(details string) bool {
	known := len(r.line.Fields)
	run, pairs := r.readPairs(details)
	switch {
	case pairs == 0 || run.Rest != "":
		r.line.Fields = r.line.Fields[:known]
		return false
	case strings.HasSuffix(details, "=<"): // The value is on the lines that follow.
		r.line.Fields = r.line.Fields[:known+pairs-1]
	}
	return true
}
