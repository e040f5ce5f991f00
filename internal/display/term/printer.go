package term

import (
	"bufio"
	"encoding/json"
	"fmt"
	"time"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/display/highlight"
)

// Format is a way to write answers. It is a pflag.Value.
type Format string

// The formats.
const (
	Text Format = "text"
	JSON Format = "json"
	CSV  Format = "csv"
)

func (f *Format) String() string { return string(*f) }

// Type names the flag's value in help.
func (f *Format) Type() string { return "FORMAT" }

// Set accepts a format's name.
func (f *Format) Set(name string) error {
	if format := Format(name); format == Text || format == JSON || format == CSV {
		*f = format
		return nil
	}
	return fmt.Errorf("the formats are %s, %s and %s", Text, JSON, CSV)
}

// Options say how a Printer writes.
type Options struct {
	Format Format
	// Fields chooses what to show of each line: fields, and time, message, id
	// and shard. Empty is everything. JSON ignores it.
	Fields []string
	// Spanning says that clusters were chosen, so CSV has a column for each line's.
	Spanning bool
	// Zone is that of times in text. JSON and CSV are in UTC.
	Zone      *time.Location
	Highlight *highlight.Finder
}

// Printer writes lines and counts. Its output is buffered until Flush. Once a
// write has failed, so does every later one.
type Printer struct {
	Options
	screen  Screen
	out     *bufio.Writer
	started bool // the CSV header is out
	// These are reused for each line.
	parsed      logLine
	row, object []byte
}

// NewPrinter returns a Printer that writes to screen.
func NewPrinter(screen Screen, options Options) *Printer {
	return &Printer{Options: options, screen: screen, out: bufio.NewWriterSize(screen, 64<<10)}
}

// Line writes one line, given as the API's JSON.
func (p *Printer) Line(raw []byte) error { return p.line(raw, "") }

// ContextLine is Line for a block of context, in which text marks the matches.
func (p *Printer) ContextLine(raw []byte, match bool) error {
	if match {
		return p.line(raw, p.screen.paint(bold, "> "))
	}
	return p.line(raw, "  ")
}

func (p *Printer) line(raw []byte, margin string) error {
	if p.Format == JSON {
		return p.Record(raw)
	}
	if err := p.parsed.parse(raw); err != nil {
		return err
	}
	if p.Format == CSV {
		return p.csvLine(&p.parsed)
	}
	p.put(margin)
	p.textLine(&p.parsed)
	return p.write("\n")
}

// Record writes any record of the API, such as a summary, if the format is JSON.
func (p *Printer) Record(raw []byte) error {
	if p.Format != JSON {
		return nil
	}
	p.put(scan.String(safeJSON(raw)))
	return p.write("\n")
}

// Value is Record for a value that is yet to be encoded.
func (p *Printer) Value(v any) error {
	raw, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return p.Record(raw)
}

// Break separates two blocks of context.
func (p *Printer) Break() error {
	if p.Format != Text {
		return nil
	}
	return p.write(p.screen.paint(dim, "--") + "\n")
}

// Flush writes what is buffered. CSV gets its header even with no lines.
func (p *Printer) Flush() error {
	if p.Format == CSV {
		p.csvHeader(p.csvColumns())
	}
	return p.out.Flush()
}

// put adds to a line, which a write must end.
func (p *Printer) put(parts ...string) {
	row := p.row
	for _, part := range parts {
		row = append(row, part...)
	}
	p.row = row
}

func (p *Printer) write(s string) error {
	p.put(s)
	_, err := p.out.Write(p.row)
	p.row = p.row[:0]
	return err
}
