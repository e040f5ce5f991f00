package query

import (
	"regexp/syntax"
	"strings"
	"unicode/utf8"
)

// FindsRaw reports whether a Regexp leaf's expression is found in v as it is stored, colours and all.
func (n *Node) FindsRaw(v string) bool { return n.expression.matchBytes(v, nil) }

// RawSpans returns each match that FindsRaw would see, but for empty ones. It takes time in proportion to v.
//
// Package regexp begins a search after each match, which takes quadratic time if each search reads far past its match,
// as one for `BEGIN.*END|x` does. Here the next search runs beside what is left of the last, at a lower priority.
func (n *Node) RawSpans(v string) []Span {
	program := n.expression.program()
	s := spanSearch{program: program, visited: make([]int, len(program.Inst))}
	prefix, _ := program.Prefix()
	var threads []spanThread
	for width := 1; width > 0; s.at += width {
		threads, s.next = s.next, threads[:0]
		if len(threads) == 0 {
			skipped := strings.Index(v[s.at:], prefix)
			if skipped < 0 {
				break
			}
			s.at += skipped
		}
		width = s.read(v)
		s.step(threads)
	}
	return s.spans
}

// spanSearch runs all threads of a program in step, one character at a time.
type spanSearch struct {
	program *syntax.Prog
	// spans are the matches so far. A thread that began before one ended may yet replace it.
	spans []Span

	at      int
	char    rune // -1 at the end of the text
	context syntax.EmptyOp
	// next are the threads that have taken char, from the highest priority down.
	next []spanThread
	// visited has the round in which each instruction was last followed.
	visited []int
	round   int
}

type spanThread struct {
	pc    uint32
	start int
}

func (s *spanSearch) read(text string) (width int) {
	before := rune(-1)
	if s.at > 0 {
		before, _ = utf8.DecodeLastRuneInString(text[:s.at])
	}
	s.char, width = utf8.DecodeRuneInString(text[s.at:])
	if width == 0 {
		s.char = -1
	}
	s.context = syntax.EmptyOpContext(before, s.char)
	return width
}

func (s *spanSearch) step(threads []spanThread) {
	s.round++
	for _, t := range threads {
		if s.follow(t.pc, t.start) {
			s.round++ // The match has cut off branches that the next search needs.
			break
		}
	}
	s.follow(uint32(s.program.Start), s.at)
}

// follow reports whether a thread matches here, which ends those of lower priority.
func (s *spanSearch) follow(pc uint32, start int) (matched bool) {
	if s.visited[pc] == s.round {
		return false
	}
	s.visited[pc] = s.round
	switch inst := &s.program.Inst[pc]; inst.Op {
	case syntax.InstAlt, syntax.InstAltMatch:
		return s.follow(inst.Out, start) || s.follow(inst.Arg, start)
	case syntax.InstNop, syntax.InstCapture:
		return s.follow(inst.Out, start)
	case syntax.InstEmptyWidth:
		return syntax.EmptyOp(inst.Arg)&^s.context == 0 && s.follow(inst.Out, start)
	case syntax.InstMatch:
		for len(s.spans) > 0 && s.spans[len(s.spans)-1].End > start {
			s.spans = s.spans[:len(s.spans)-1]
		}
		if start < s.at {
			s.spans = append(s.spans, Span{Start: start, End: s.at})
		}
		return true
	default:
		if s.char >= 0 && inst.MatchRune(s.char) {
			s.next = append(s.next, spanThread{inst.Out, start})
		}
		return false
	}
}
