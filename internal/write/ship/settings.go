package ship

import (
	"fmt"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/intake/stamp"
	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

// Spelling is the user's words for how text is to be read. Each may be empty.
type Spelling struct {
	Zone       string `json:"time_zone,omitempty"`
	TimeFormat string `json:"time_format,omitempty"`
	Encoding   string `json:"encoding,omitempty"`
}

// Spell sets the zone, the layout of times and the encoding from their names.
func (c *Config) Spell(words Spelling) (err error) {
	c.spelling, c.Zone, c.ZoneNamed = words, time.Local, words.Zone != ""
	if c.ZoneNamed {
		c.Zone, err = stamp.LoadZone(words.Zone)
		if err != nil {
			return fmt.Errorf("--time-zone: %w", err)
		}
	}
	if words.TimeFormat != "" {
		c.TimeLayout, err = stamp.NewLayout(words.TimeFormat)
		if err != nil {
			return fmt.Errorf("--time-format: %w", err)
		}
	}
	if words.Encoding != "" {
		c.Encoding, err = LookupEncoding(words.Encoding)
		if err != nil {
			return fmt.Errorf("--encoding: %w", err)
		}
	}
	return nil
}

func (c *Config) parser() parse.Parser {
	return parse.Parser{Zone: c.Zone, Join: c.Join, TimeField: c.TimeField, TimeLayout: c.TimeLayout, Records: c.Records, HostNamed: c.HostNamed}
}

// settings are the part of a Config that turns bytes into lines, as it is stored.
type settings struct {
	Spelling
	TimeField string      `json:"time_field,omitempty"`
	Records   []string    `json:"records,omitempty"`
	Join      bool        `json:"join"`
	Fields    [][2]string `json:"fields,omitempty"`
	HostNamed bool        `json:"host_named,omitempty"`
}

func (c *Config) settings() settings {
	s := settings{Spelling: c.spelling, TimeField: c.TimeField, Records: c.Records, Join: c.Join, HostNamed: c.HostNamed}
	for _, field := range c.Fields {
		s.Fields = append(s.Fields, [2]string{field.Name, field.Value})
	}
	return s
}

func (s settings) config() (*Config, error) {
	c := &Config{TimeField: s.TimeField, Records: s.Records, Join: s.Join, HostNamed: s.HostNamed}
	for _, field := range s.Fields {
		c.Fields = append(c.Fields, line.Field{Name: field[0], Value: field[1]})
	}
	return c, c.Spell(s.Spelling)
}
