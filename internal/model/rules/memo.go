package rules

import "github.com/zeebo/xxh3"

// memo remembers a test's answers for some recent texts, since lines mostly repeat their fields. The answer for empty text must be zero.
type memo[Answer any] [256]struct {
	text   string
	answer Answer
}

func (m *memo[Answer]) answer(text string, test func(string) Answer) Answer {
	slot := &m[byte(xxh3.HashString(text))]
	if slot.text != text {
		slot.text, slot.answer = text, test(text)
	}
	return slot.answer
}
