package template

import "slices"

// Free text follows some words if the drafts that start with those go on in at least so many ways.
// A draft there stays apart if it has over one in commonShare of their lines, or commonRatio times the lines of most.
const freeTextWays, commonShare, commonRatio = 24, 20, 10

// foldEnds replaces free text with Rest, in drafts whose first tokens, of so many bytes, are the same.
func foldEnds(drafts []*draft, same int, stop Stop) {
	if len(drafts) < freeTextWays || stop(len(drafts)) {
		return
	}
	next := func(d *draft) (token string) {
		if same < len(d.text) {
			token, _ = cutToken(d.text[same:])
		}
		return token
	}
	first := next(drafts[0])
	parts := [][]*draft{drafts}
	if slices.ContainsFunc(drafts, func(d *draft) bool { return next(d) != first }) {
		parts = divide(drafts, next)
	}
	if len(parts) >= freeTextWays && foldFreeText(drafts, drafts[0].text[:same]) {
		return
	}
	for _, part := range parts {
		if token := next(part[0]); token != "" {
			foldEnds(part, same+len(token), stop)
		}
	}
}

// foldFreeText ends with Rest the drafts that share a start, unless they seem to be statements of their own. It reports whether it did.
func foldFreeText(drafts []*draft, start string) bool {
	var total uint64
	lines := make([]uint64, len(drafts))
	for i, d := range drafts {
		lines[i] = d.lines
		total += d.lines
	}
	slices.Sort(lines)
	common := max(min(total/commonShare, commonRatio*lines[len(lines)/2]), 1)
	// Many common ones are statements behind a shared heading, such as a logger's name.
	if countWords(tokensOf(start)) < 2 || lines[len(lines)-1-MaxExceptions/2] > common {
		return false
	}
	failed := tellsOfFailure(start)
	for _, d := range drafts {
		d.common = d.lines > common && d.text != start+AnyWord
		if !d.common && d.text != start && (failed || !tellsOfFailure(d.text)) {
			d.text, d.folded = start+Rest, true
		}
	}
	return true
}
