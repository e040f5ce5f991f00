package ship

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/ianaindex"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/simplifiedchinese"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"
	"golang.org/x/text/transform"
)

// LookupEncoding returns the encoding with a WHATWG or IANA name.
func LookupEncoding(name string) (encoding.Encoding, error) {
	switch strings.ToLower(name) {
	case "utf-32le":
		return utf32.UTF32(utf32.LittleEndian, utf32.IgnoreBOM), nil
	case "utf-32be", "utf-32":
		return utf32.UTF32(utf32.BigEndian, utf32.IgnoreBOM), nil
	}
	found, err := htmlindex.Get(name)
	if err != nil || found == encoding.Replacement {
		found, err = ianaindex.IANA.Encoding(name)
	}
	if err != nil || found == nil {
		return nil, fmt.Errorf("%q is not a known encoding, such as windows-1252, utf-16le, gbk or shift_jis", name)
	}
	return found, nil
}

const utf8Mark = "\xef\xbb\xbf"

// encodingOf returns the encoding of a text that starts with head. A byte-order
// mark wins over the flag. Nil means that the user has named none.
func encodingOf(flag encoding.Encoding, head []byte, marked bool) encoding.Encoding {
	if marked || flag != nil && hasMagic(head, utf8Mark) {
		return unicode.UTF8
	}
	return flag
}

// decoding is some text in UTF-8, which can tell where in the raw bytes a place in it lies.
// Cursors count raw bytes, so a growing file is never decoded again from its start.
type decoding struct {
	text    []byte
	raw     []byte
	decoder transform.Transformer // nil if the text is the raw bytes
	ended   bool
	// shifts says that the encoding has sequences which only change its state. The
	// decoder takes those at a line's start early, and ahead counts their bytes.
	shifts bool
	ahead  int
}

// decode leaves out a last character that is incomplete, unless the text has ended.
func decode(raw []byte, from encoding.Encoding, ended bool) (decoding, error) {
	if from == nil || from == unicode.UTF8 {
		return decoding{text: raw}, nil
	}
	decoder := from.NewDecoder()
	// No byte becomes more than three, the length of U+FFFD.
	text := make([]byte, 3*len(raw)+4)
	n, _, err := decoder.Transform(text, raw, ended)
	if err != nil && !errors.Is(err, transform.ErrShortSrc) {
		return decoding{}, err
	}
	decoder.Reset()
	shifts := from == japanese.ISO2022JP || from == simplifiedchinese.HZGB2312
	return decoding{text: text[:n], raw: raw, decoder: decoder, ended: ended, shifts: shifts}, nil
}

// skip drops n bytes of the text, and returns how many raw bytes they came from.
func (d *decoding) skip(n int) int {
	endsLine := bytes.HasSuffix(d.text[:n], []byte("\n"))
	d.text = d.text[n:]
	if d.decoder == nil {
		return n
	}
	// Decoding stops, with an error that says so, when it has filled n bytes.
	_, used, _ := d.decoder.Transform(make([]byte, n), d.raw, d.ended)
	owed := d.ahead
	d.ahead = 0
	if d.shifts && endsLine && (!d.ended || len(d.text) > 0) { // the next read starts a new decoder, which needs them
		d.ahead = used - (bytes.LastIndexByte(d.raw[:used], '\n') + 1)
	}
	d.raw = d.raw[used:]
	return owed + used - d.ahead
}

var errWide = errors.New("it is not UTF-8: zero bytes stand between its letters. Name its encoding, as in --encoding utf-16le")

// isWide reports whether zero bytes are strewn through a text's start. Such
// text is valid UTF-8, but no word of it could ever be found.
func isWide(head []byte) bool {
	gaps := 0
	for i := 1; i < len(head); i++ {
		if head[i] == 0 && head[i-1] != 0 {
			gaps++
		}
	}
	return gaps >= 2 && 5*gaps >= len(head)
}
