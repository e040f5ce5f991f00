// Package strictjson reads requests of which no part may be ignored.
package strictjson

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// Decode reads one JSON object into v, a struct with no other in it. It refuses a member that v lacks,
// one that is given twice, and any text after the object.
func Decode(r io.Reader, v any) error {
	var text bytes.Buffer
	decoder := json.NewDecoder(io.TeeReader(r, &text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(v); err != nil {
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("more text follows it")
	}
	return checkNoneRepeats(json.NewDecoder(&text))
}

// checkNoneRepeats ignores the case of names, as package json does when it picks a field.
func checkNoneRepeats(decoder *json.Decoder) error {
	if _, err := decoder.Token(); err != nil { // the opening brace, or null
		return err
	}
	var seen []string
	for decoder.More() {
		token, err := decoder.Token()
		if err != nil {
			return err
		}
		name, _ := token.(string)
		if slices.ContainsFunc(seen, func(earlier string) bool { return strings.EqualFold(earlier, name) }) {
			return fmt.Errorf("it has %q twice", name)
		}
		seen = append(seen, name)
		if err := decoder.Decode(new(json.RawMessage)); err != nil {
			return err
		}
	}
	return nil
}
