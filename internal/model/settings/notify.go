package settings

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"

	"go.yaml.in/yaml/v4"
)

const notifyKind = "notify"

// MaxAlertmanagers is how many members of an Alertmanager cluster can be told.
const MaxAlertmanagers = 3

var notify = register(Kind[Notify]{Name: notifyKind, Shape: Whole, Check: checkNotify})

// Notify says where the notices of alerts go. Any part may be empty.
type Notify struct {
	Alertmanager URLs   `json:"alertmanager,omitempty" yaml:"alertmanager,omitempty"`
	Webhook      string `json:"webhook,omitempty" yaml:"webhook,omitempty"`
	// Page is where engineers open the web page. Without it, a notice links to the gateway that sends it.
	Page string `json:"page,omitempty" yaml:"page,omitempty"`
}

// URLs is a list, which is written and stored as a plain URL if it has only one.
type URLs []string

// At returns "" past the end.
func (u URLs) At(i int) string {
	if i < len(u) {
		return u[i]
	}
	return ""
}

func (u URLs) written() any {
	if len(u) == 1 {
		return u[0]
	}
	return []string(u)
}

func (u *URLs) read(decode func(any) error) error {
	var one string
	*u = nil
	if decode(&one) != nil {
		if decode((*[]string)(u)) != nil {
			return errors.New("a URL belongs here, or a list of them")
		}
	} else if one != "" {
		*u = URLs{one}
	}
	return nil
}

// MarshalJSON implements json.Marshaler.
func (u URLs) MarshalJSON() ([]byte, error) { return json.Marshal(u.written()) }

// UnmarshalJSON implements json.Unmarshaler.
func (u *URLs) UnmarshalJSON(data []byte) error {
	return u.read(func(into any) error { return json.Unmarshal(data, into) })
}

// MarshalYAML implements yaml.Marshaler.
func (u URLs) MarshalYAML() (any, error) { return u.written(), nil }

// UnmarshalYAML implements yaml.Unmarshaler.
func (u *URLs) UnmarshalYAML(node *yaml.Node) error {
	if err := u.read(node.Decode); err != nil || len(*u) >= len(node.Content) {
		return err
	}
	return errors.New("an item of the list has no value")
}

func checkNotify(_ Set, _ string, n Notify) error {
	type address struct{ key, text string }
	all := []address{{"webhook", n.Webhook}, {"page", n.Page}}
	for i, text := range n.Alertmanager {
		if text == "" || i >= MaxAlertmanagers || slices.Index(n.Alertmanager, text) < i {
			return fmt.Errorf("notify's alertmanager takes up to %d URLs, none of them empty or repeated", MaxAlertmanagers)
		}
		all = append(all, address{"alertmanager", text})
	}
	for _, given := range all {
		u, err := url.Parse(given.text)
		switch {
		case given.text == "":
		case err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "":
			return fmt.Errorf("notify's %s must be a URL that starts with http:// or https://", given.key)
		case given.key != "webhook" && (u.RawQuery != "" || u.Fragment != ""):
			return fmt.Errorf("notify's %s takes a URL with no ? or #", given.key)
		}
	}
	return nil
}

// Notify returns the zero value if notices go nowhere.
func (s Set) Notify() Notify {
	n, _ := notify.Get(s, notifyKind)
	return n
}

var urlPassword = regexp.MustCompile(`(://[^/:\s]*:)[^/\s]*@`)

// WithoutPasswords hides the password of each URL in some text of the settings, for a log.
func WithoutPasswords(text string) string { return urlPassword.ReplaceAllString(text, "${1}xxxxx@") }
