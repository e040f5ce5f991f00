package term

import (
	"io"
	"os"
	"strconv"
	"strings"

	"golang.org/x/term"
)

// style is the parameter of a colour escape.
type style string

const (
	plain   style = ""
	bold    style = "1"
	dim     style = "2"
	red     style = "31"
	green   style = "32"
	yellow  style = "33"
	blue    style = "34"
	cyan    style = "36"
	boldRed style = "1;31"
	marked  style = "30;43"
)

// Screen is where output goes, and what it can show.
type Screen struct {
	io.Writer
	// Terminal is set if a person is reading. Width is then in columns.
	Terminal bool
	Width    int
	Colour   bool
}

// NewScreen inspects w. It has colour if it is a terminal and NO_COLOR is unset.
func NewScreen(w io.Writer) Screen {
	s := Screen{Writer: w, Width: 80}
	if f, ok := w.(*os.File); ok && term.IsTerminal(int(f.Fd())) {
		s.Terminal = true
		s.Colour = os.Getenv("NO_COLOR") == "" && os.Getenv("TERM") != "dumb"
		if width, _, err := term.GetSize(int(f.Fd())); err == nil && width > 0 {
			s.Width = width
		}
	}
	return s
}

func (s Screen) paint(st style, text string) string {
	if !s.Colour || st == plain || text == "" {
		return text
	}
	return "\x1b[" + string(st) + "m" + text + "\x1b[0m"
}

func levelStyle(level string) style {
	switch strings.ToLower(level) {
	case "fatal", "panic", "critical", "alert", "emergency":
		return boldRed
	case "error":
		return red
	case "warn", "warning":
		return yellow
	case "info", "notice":
		return blue
	}
	return dim
}

// grouped spells a count with commas.
func grouped(n int64) string {
	s := strconv.FormatInt(n, 10)
	for i := len(s) - 3; i > 0; i -= 3 {
		s = s[:i] + "," + s[i:]
	}
	return s
}

// counted spells "1 line" or "1,200 lines".
func counted(n int64, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return grouped(n) + " " + noun
}
