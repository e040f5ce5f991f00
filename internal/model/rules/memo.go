package rules

import "github.com/zeebo/xxh3"

// memo remembers a test's answers for some recent texts, since lines mostly repeat their fields. The test must be false of empty text.
type memo [256]struct {
	text   string
	answer bool
}

func (m *memo) answer(text string, test func(string) bool) bool {
	slot := &m[byte(xxh3.HashString(text))]
	if slot.text != text {
		slot.text, slot.answer = text, test(text)
	}
	return slot.answer
}
