package syslog

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/internal/intake/normal"
)

// MaxFrameBytes is the longest message that is read whole. Over TCP a longer
// one is saved in pieces, and over RELP it is refused.
const MaxFrameBytes = 4 << 20

// Piece is the field that numbers the pieces of a line too long to read whole.
const Piece = "line_piece"

// Framer cuts one TCP connection's bytes into messages. Each may be framed
// either way: "LENGTH <PRI>…", or ended by a newline.
type Framer struct {
	// In a message beyond MaxFrameBytes: how many pieces it has had, and how
	// many bytes it has left, or 0 if it runs to a newline.
	pieces, left int
}

// Frame is a message, or a numbered piece of one.
type Frame struct {
	Text  string
	Piece int
}

// Next returns the frame that data starts with, and its length in data, which
// is 0 if more must be read first. With last set, no more will come.
func (f *Framer) Next(data string, last bool) (Frame, int) {
	start, length := 0, f.left
	if f.pieces == 0 {
		count, digits := number(data, 9)
		if digits > 0 && len(data) < digits+2 && !last && !strings.Contains(data, "\n") {
			return Frame{}, 0
		}
		if count > 0 && strings.HasPrefix(data[digits:], " <") {
			start, length = digits+1, count
		}
	}
	text, end := data[start:], -1
	if length == 0 {
		if i := strings.IndexByte(text, '\n'); i >= 0 {
			end = i + 1
		}
	} else if length <= len(text) {
		end = length
	}
	if end < 0 && last {
		end = len(text)
	}
	if end >= 0 {
		frame := Frame{Text: text[:end]}
		if f.pieces > 0 {
			frame.Piece = f.pieces + 1
		}
		*f = Framer{}
		return frame, start + end
	}
	if len(text) < MaxFrameBytes {
		return Frame{}, 0
	}
	f.pieces++
	f.left = max(length-len(text), 0)
	return Frame{Text: text, Piece: f.pieces}, len(data)
}

// AddFrame adds a frame as a record, unless it is blank.
func AddFrame(b *normal.Builder, frame Frame, peer string) {
	if frame.Piece > 0 {
		b.Add(Piece, strconv.Itoa(frame.Piece))
	} else if normal.Blank(strings.TrimRight(frame.Text, "\n\x00")) {
		return
	}
	Add(b, frame.Text, peer)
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
	if c.Transaction, at = number(data, 9); at == len(data) {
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
	if at += 1 + digits; at == len(data) {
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
