package syslog

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

// MaxFrameBytes is the longest message that is read whole. Over TCP a longer
// one is saved in pieces, and over RELP it is refused.
const MaxFrameBytes = 4 << 20

// Piece is the field that numbers the pieces of a line too long to read whole.
const Piece = line.PieceField

// Cut is the field that marks a message whose connection ended before it did.
const Cut = line.CutField

// Framer cuts one TCP connection's bytes into messages. Each may be framed
// either way: "LENGTH <PRI>…", or ended by a newline or a NUL.
type Framer struct {
	// Broken says that the connection's end was not the sender's choice.
	Broken bool

	// In a message beyond MaxFrameBytes: how many pieces it has had, and how
	// many bytes it has left, or 0 if it runs to a newline.
	pieces, left int
	around       normal.Surroundings
	// started says that a message has been whole, so the sender is one that shows where they end.
	started bool
	// nul says that the last message ended with a NUL, so the next may have newlines.
	nul bool
	// prioritised says that some message has had a priority, so text with none may be the rest of one.
	prioritised bool
}

// Frame is a message, or a numbered piece of one.
type Frame struct {
	Text  string
	Piece int
	// Around is for a piece. Its Head has the header too.
	Around normal.Surroundings
	// Cut says that the message's end never came.
	Cut bool
}

// Next returns the frame that data starts with, and its length in data, which
// is 0 if more must be read first. With last set, no more will come.
func (f *Framer) Next(data string, last bool) (Frame, int) {
	start, length := 0, f.left
	if f.pieces == 0 {
		count, digits := number(data, 9)
		if digits > 0 && len(data) < digits+3 && !last && !strings.Contains(data, "\n") {
			return Frame{}, 0
		}
		if count > 0 && strings.HasPrefix(data[digits:], " <") && mayBePriority(data[digits+2:]) {
			start, length = digits+1, count
		}
	}
	text, end := data[start:], -1
	if length == 0 {
		end = f.trailerEnd(text)
	} else if length <= len(text) {
		end = length
	}
	frame := Frame{Around: f.around}
	if end < 0 && last {
		end = len(text)
		frame.Cut = length > 0 || f.started || f.Broken
	}
	if end >= 0 {
		frame.Text = text[:end]
		if f.pieces > 0 {
			frame.Piece = f.pieces + 1
		}
		*f = Framer{Broken: f.Broken, started: true, prioritised: f.prioritised, nul: length == 0 && strings.HasSuffix(frame.Text, "\x00")}
		return frame, start + end
	}
	if len(text) < MaxFrameBytes {
		return Frame{}, 0
	}
	text, frame.Around.After = normal.CutPiece(text) // Something stays, to carry the mark if no more comes.
	f.around = frame.Around.Next(text)
	f.pieces++
	f.left = max(length-len(text), 0)
	frame.Text, frame.Piece = text, f.pieces
	return frame, start + len(text)
}

// mayBePriority reports whether text, which follows a "<", can be the rest of a priority.
// It tells a message's length from a line such as "404 <html>". Until a byte has come, it can.
func mayBePriority(text string) bool { return text == "" || text[0]-'0' < 10 }

// trailerEnd returns the length of the message that text starts with, or -1.
//
// Python's handler ends each message with a NUL, and a traceback in one has
// newlines. So a message with a priority runs to a NUL if one comes before the
// next priority. A NUL that neither ends the text nor comes before a priority
// is part of its message.
func (f *Framer) trailerEnd(text string) int {
	if strings.HasPrefix(text, "\x00") && f.pieces == 0 {
		return 1 // the end of a message that had a newline too
	}
	if _, _, ok := cutPriority(text); !ok {
		return f.bareEnd(text)
	}
	f.prioritised = true
	first := -1 // the end of the first line
	for start := 0; ; {
		length := lineLength(text[start:])
		next, complete := text[start:start+length], start+length < len(text)
		if complete && text[start+length] == 0 {
			return start + length + 1
		}
		start += len(next) + 1
		switch {
		case !complete && strings.HasSuffix(next, "\x00"):
			return len(text)
		case !complete && f.nul:
			return -1
		case !complete:
			return first
		case first < 0:
			first = start
		}
		if _, _, ok := cutPriority(text[start:]); ok {
			return first
		}
	}
}

// bareEnd is trailerEnd for text with no priority. Until a NUL has come, a message is cut at its newlines, so this may be the last line of one.
func (f *Framer) bareEnd(text string) int {
	if !f.prioritised {
		return cmp.Or(strings.IndexByte(text, '\n')+1, -1)
	}
	length := lineLength(text)
	if length < len(text) || strings.HasSuffix(text, "\x00") {
		return min(length+1, len(text))
	}
	return -1
}

// lineLength returns the length of text up to a newline, or to a NUL before a
// priority. It looks a little at a time, since either may be absent throughout.
func lineLength(text string) int {
	const step = 512
	for at := 0; at < len(text); at += step {
		window := text[at:min(at+step+1, len(text))]
		newline := strings.IndexByte(window, '\n')
		if newline >= 0 {
			window = window[:newline]
		}
		if strings.IndexByte(window, 0) >= 0 { // which is quicker to rule out
			if i := strings.Index(window, "\x00<"); i >= 0 {
				return at + i
			}
		}
		if newline >= 0 {
			return at + newline
		}
	}
	return len(text)
}

// AddFrame adds a frame as a record, unless it is blank.
func AddFrame(b *normal.Builder, frame Frame, peer string) {
	if frame.Piece > 0 {
		b.Add(Piece, strconv.Itoa(frame.Piece))
	} else if normal.Blank(strings.TrimRight(frame.Text, "\n\x00")) {
		return
	}
	if frame.Cut {
		b.Add(Cut, "true")
	}
	if frame.Piece == 0 {
		Add(b, frame.Text, peer)
		return
	}
	text, around := trimTrailer(frame.Text), frame.Around
	if around.After != "" {
		around.After = frame.Text[len(text):] + around.After
	}
	if around.Head == "" {
		text = addHeader(b, text, peer)
	} else {
		around.Head = addHeader(b, around.Head, peer)
	}
	b.Surround(around)
	b.SetMessage(text)
	b.End()
}

// Command is a RELP frame: "TXNR COMMAND LENGTH DATA\n".
type Command struct {
	Transaction int
	Name, Data  string
}

var errRELP = errors.New("a frame is not RELP")

// NextCommand returns the frame that data starts with, and its length, which
// is 0 if more must be read first.
func NextCommand(data string) (Command, int, error) {
	var c Command
	var at int
	c.Transaction, at = number(data, 9)
	if at == len(data) {
		return c, 0, nil
	}
	if at == 0 || data[at] != ' ' {
		return c, 0, errRELP
	}
	start := at + 1
	for at = start; at < len(data) && at-start < 32 && data[at]-'a' < 26; {
		at++
	}
	if at == len(data) {
		return c, 0, nil
	}
	if at == start || data[at] != ' ' {
		return c, 0, errRELP
	}
	c.Name = data[start:at]
	length, digits := number(data[at+1:], 9)
	at += 1 + digits
	if at == len(data) {
		return c, 0, nil
	}
	if length > MaxFrameBytes {
		return c, 0, fmt.Errorf("a RELP frame may be %d MiB", MaxFrameBytes>>20)
	}
	if data[at] == ' ' {
		at++
	} else if length > 0 {
		return c, 0, errRELP
	}
	if len(data) <= at+length {
		return c, 0, nil
	}
	if digits == 0 || data[at+length] != '\n' {
		return c, 0, errRELP
	}
	c.Data = data[at : at+length]
	return c, at + length + 1, nil
}

// AppendResponse appends the reply to a transaction.
func AppendResponse(dst []byte, transaction int, text string) []byte {
	dst = append(strconv.AppendInt(dst, int64(transaction), 10), " rsp "...)
	dst = strconv.AppendInt(dst, int64(len(text)), 10)
	if text != "" {
		dst = append(append(dst, ' '), text...)
	}
	return append(dst, '\n')
}
