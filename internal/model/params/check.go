package params

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// maxBodyBytes bounds a body that holds parameters.
const maxBodyBytes = 1 << 20

// ReadForm fills in a request's Form, from its URL and its body, and refuses what its call does not take. w may be nil.
func ReadForm(w http.ResponseWriter, r *http.Request) error {
	if err := ReadForeignForm(w, r); err != nil {
		return err
	}
	if r.Method != http.MethodPost && hasMore(r.Body) {
		return errors.New("a GET takes its parameters in the URL; to send them as a form, use POST")
	}
	if r.MultipartForm != nil {
		for name := range r.MultipartForm.File {
			return fmt.Errorf("the parameter %.40q was sent as a file: send it as text", name)
		}
	}
	c, _ := callOf(r) // A call that is not listed takes nothing.
	return c.checkValues(r.Form)
}

// ReadForeignForm is ReadForm for another product's protocol, which may send any parameter.
func ReadForeignForm(w http.ResponseWriter, r *http.Request) error {
	if r.ContentLength > maxBodyBytes { // A client that awaits "100 Continue" is then spared sending it.
		return &http.MaxBytesError{Limit: maxBodyBytes}
	}
	r.Body = http.MaxBytesReader(w, r.Body, maxBodyBytes)
	if err := r.ParseForm(); err != nil {
		return err
	}
	if r.Method == http.MethodPost {
		if err := r.ParseMultipartForm(maxBodyBytes); err != nil && !errors.Is(err, http.ErrNotMultipart) {
			return err
		}
		if r.MultipartForm == nil && hasMore(r.Body) {
			return errors.New("a POST takes its parameters as a form, with Content-Type: application/x-www-form-urlencoded")
		}
	}
	return nil
}

func hasMore(body io.Reader) bool {
	n, _ := body.Read(make([]byte, 1))
	return n > 0
}

// CheckURL refuses what a request's call does not take in its URL. It passes a request of another protocol.
func CheckURL(r *http.Request) error {
	c, listed := callOf(r)
	if !listed || r.URL.RawQuery == "" {
		return nil
	}
	values, err := url.ParseQuery(r.URL.RawQuery)
	switch {
	case err != nil:
		return fmt.Errorf("the URL's parameters cannot be read: %w", err)
	case len(values) > 0 && (c.place == inJSON || c.place == unchecked):
		return errors.New("this call takes no parameters in its URL; put them in the JSON object")
	}
	return c.checkValues(values)
}

// Check refuses what a request's call does not take, unless that call takes a form, and so uses ReadForm.
// It returns the request to go on with, whose body can still be read.
func Check(r *http.Request) (*http.Request, error) {
	c, listed := callOf(r)
	if !listed || c.place == inForm {
		return r, nil
	}
	if err := CheckURL(r); err != nil || r.ContentLength == 0 || c.place != inJSON && c.place != nowhere {
		return r, err
	}
	body, err := io.ReadAll(http.MaxBytesReader(nil, r.Body, max(c.maxBytes, maxBodyBytes)))
	if err != nil {
		return nil, fmt.Errorf("reading the request: %w", err)
	}
	again := *r
	again.Body = io.NopCloser(bytes.NewReader(body))
	return &again, c.checkMembers(body)
}

func (c call) checkValues(values url.Values) error {
	var unknown, repeated []string
	for name, given := range values {
		if !slices.Contains(c.names, name) {
			unknown = append(unknown, name)
		} else if !slices.Contains(c.lists, name) && slices.ContainsFunc(given, func(value string) bool { return value != given[0] }) {
			repeated = append(repeated, name)
		}
	}
	switch {
	case len(unknown) > 0:
		return c.explainUnknown(slices.Min(unknown))
	case len(repeated) > 0:
		return fmt.Errorf("the parameter %s takes one value, and was given several", slices.Min(repeated))
	}
	return nil
}

// checkMembers ignores the case of names, as package json does. The call's handler refuses a body that is no object.
func (c call) checkMembers(body []byte) error {
	var members map[string]json.RawMessage
	if json.Unmarshal(body, &members) != nil && c.place == nowhere && len(bytes.TrimSpace(body)) > 0 {
		return errors.New("this call takes no parameters, so it takes no body")
	}
	for _, name := range slices.Sorted(maps.Keys(members)) {
		if !slices.ContainsFunc(c.names, func(known string) bool { return strings.EqualFold(known, name) }) {
			return c.explainUnknown(name)
		}
	}
	return nil
}
