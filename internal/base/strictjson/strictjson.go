// Package strictjson reads requests of which no part may be ignored.
package strictjson

import (
	"encoding/json"
	"errors"
	"io"
)

// Decode reads one JSON value into v. It refuses a member that v lacks, and any text after the value.
func Decode(r io.Reader, v any) error {
	decoder := json.NewDecoder(r)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(v); err != nil {
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("more text follows it")
	}
	return nil
}
