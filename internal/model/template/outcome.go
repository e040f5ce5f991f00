package template

import (
	"iter"
	"slices"
	"strings"
)

// This file knows which English words say what happened. A marker hides such a word only where that cannot be helped.

// A word tells of a failure if it starts with one of failureStems, or is one of failureWords.
var (
	failureStems = byFirstLetter("abort", "cannot", "corrupt", "crash", "declin", "denied", "disconnect", "error", "exception", "exhaust", "fail", "fatal",
		"forbidden", "invalid", "killed", "panic", "refused", "reject", "timed", "timeout", "unable", "unauthori", "unavailable", "unhealthy", "unreachable", "unsuccessful", "warning")
	failureWords = byFirstLetter("bad", "broken", "dead", "died", "down", "dropped", "err", "errno", "exceeded", "expired", "lost", "missing", "not", "offline", "warn")
	// Which of true and false is the success depends on the name before it, so both only keep their lines apart.
	successWords = byFirstLetter("true", "false",
		"alive", "complete", "done", "good", "healthy", "ok", "online", "pass", "ready", "sent", "success", "successful", "up", "valid")
)

// HexWords are the words that say what happened with only the letters a to f. Other such runs of letters are IDs.
// The storage engine keeps these in slots too, so it must read a message that has one to find its template.
var HexWords = []string{"acceded", "added", "ceded", "dead", "deaf", "defaced", "effaced", "faded"}

func isHexWord(part string) bool {
	return slices.ContainsFunc(HexWords, func(word string) bool { return len(word) == len(part) && strings.EqualFold(word, part) })
}

// CamelFailures are the words of failure that are kept even inside an ID, as in s3UploadFailed. The storage engine has
// such an ID in one slot, and must search for each of these, so they are few.
var CamelFailures = []string{"Denied", "Error", "Exception", "Failed", "Failure", "Refused", "Rejected", "Timeout"}

// lastCamelFailure returns the place of the last of CamelFailures in a part of a word. It is empty if there is none.
func lastCamelFailure(part string) (start, end int) {
	const shortest = len("Error")
	for at := len(part) - shortest; at >= 0; at-- {
		if !isUpper(part[at]) || part[at+1] < 'a' {
			continue
		}
		for _, word := range CamelFailures {
			if strings.HasPrefix(part[at:], word) {
				return at, at + len(word)
			}
		}
	}
	return 0, 0
}

// vocabulary has words in lower case, by their first letter.
type vocabulary [256][]string

func byFirstLetter(words ...string) *vocabulary {
	var v vocabulary
	for _, word := range words {
		v[word[0]] = append(v[word[0]], word)
	}
	return &v
}

// has reports whether a word, which is not empty, is in v in any letter case.
func (v *vocabulary) has(word string) bool {
	return slices.ContainsFunc(v[word[0]|0x20], func(own string) bool { return len(own) == len(word) && strings.EqualFold(own, word) })
}

func (v *vocabulary) hasStartOf(word string) bool {
	return slices.ContainsFunc(v[word[0]|0x20], func(own string) bool { return len(own) <= len(word) && strings.EqualFold(own, word[:len(own)]) })
}

// simpleWords yields the runs of ASCII letters and digits in a text, and divides those in camel case: upload.s3, UploadFailed.
func simpleWords(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		start := 0
		for at := 0; at <= len(text); at++ {
			ended := at == len(text) || classes[text[at]]&inWord == 0
			if !ended && (at == start || !isUpper(text[at]) || isUpper(text[at-1])) {
				continue
			}
			if at > start && !yield(text[start:at]) {
				return
			}
			start = at
			if ended {
				start++
			}
		}
	}
}

func isUpper(c byte) bool { return 'A' <= c && c <= 'Z' }

func isFailure(word string) bool { return failureStems.hasStartOf(word) || failureWords.has(word) }

// tellsOfFailure reports whether a text has a word of failure, or a marker for one.
func tellsOfFailure(text string) bool {
	for word := range simpleWords(text) {
		if isFailure(word) {
			return true
		}
	}
	return strings.Contains(text, FailureWord) || strings.HasSuffix(text, FailureRest)
}

// saysWhatHappened reports whether a text has a word of failure or of success, or a past participle.
func saysWhatHappened(text string) bool {
	const shortestParticiple = len("ended")
	for word := range simpleWords(text) {
		if isFailure(word) || successWords.has(word) || len(word) >= shortestParticiple && strings.EqualFold(word[len(word)-2:], "ed") {
			return true
		}
	}
	return false
}
