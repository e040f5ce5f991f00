package mcp

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/url"
	"slices"
	"strconv"

	"github.com/shardlight/shardlight/internal/model/params"
)

const (
	maxBytesName = "max_bytes"

	leastBytes, defaultBytes, mostBytes = 1 << 10, 32 << 10, 1 << 20
)

// call is one use of a tool.
type call struct {
	tool   *tool
	reader Reader
	// form has the parameters of the next read.
	form url.Values
	// budget is the most bytes that the whole result may take.
	budget  int
	account *account
}

// readArguments fills in the form and the budget. It checks only names and types, and leaves values to the API.
func (c *call) readArguments(raw json.RawMessage) error {
	var given map[string]any
	if len(bytes.TrimSpace(raw)) > 0 && json.Unmarshal(raw, &given) != nil {
		return errors.New(`the arguments must be a JSON object, such as {"q": "level:error"}`)
	}
	if value := given[maxBytesName]; value != nil { // It comes first, since any other error must fit in it.
		budget, ok := wholeNumber(value)
		if !ok || budget < leastBytes || budget > mostBytes {
			return fmt.Errorf("max_bytes must be a whole number from %d to %d", leastBytes, mostBytes)
		}
		c.budget = budget
	}
	var names []string
	for _, a := range c.tool.arguments {
		names = append(names, a.name)
	}
	for _, name := range slices.Sorted(maps.Keys(given)) {
		at := slices.Index(names, name)
		if at < 0 {
			return params.Unknown(name, names)
		}
		if value := given[name]; value != nil && value != "" && name != maxBytesName {
			if err := c.set(c.tool.arguments[at], value); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *call) set(a argument, value any) error {
	if a.kind == "integer" {
		n, ok := wholeNumber(value)
		if !ok {
			return fmt.Errorf("%s must be a whole number that is not negative, such as 20", a.name)
		}
		c.form.Set(a.name, strconv.Itoa(n))
		return nil
	}
	values, isList := value.([]any)
	if !isList || a.name != "dataset" && a.name != "cluster" {
		values = []any{value}
	}
	for _, value := range values {
		text, ok := value.(string)
		if !ok {
			return fmt.Errorf("%s must be one string, in quotes. %s", a.name, a.description)
		}
		c.form.Add(a.name, text)
	}
	return nil
}

// wholeNumber also takes 20.0 and "20", which models write.
func wholeNumber(value any) (int, bool) {
	n, ok := value.(float64)
	if text, isText := value.(string); isText {
		parsed, err := strconv.ParseFloat(text, 64)
		n, ok = parsed, err == nil
	}
	return int(min(n, math.MaxInt32)), ok && n >= 0 && n == math.Trunc(n)
}

// number returns an integer argument, or 0.
func (c *call) number(name string) int {
	n, _ := strconv.Atoi(c.form.Get(name))
	return n
}

func (c *call) setDefault(name string, n int) {
	if !c.form.Has(name) {
		c.form.Set(name, strconv.Itoa(n))
	}
}
