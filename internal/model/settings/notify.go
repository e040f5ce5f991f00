package settings

import (
	"fmt"
	"net/url"
	"regexp"
)

const notifyKind = "notify"

var notify = register(Kind[Notify]{Name: notifyKind, Shape: Whole, Check: checkNotify})

// Notify says where the notices of alerts go. Each is a URL, or empty.
type Notify struct {
	Alertmanager string `json:"alertmanager,omitempty" yaml:"alertmanager,omitempty"`
	Webhook      string `json:"webhook,omitempty" yaml:"webhook,omitempty"`
	// Page is where engineers open the web page. Without it, a notice links to the gateway that sends it.
	Page string `json:"page,omitempty" yaml:"page,omitempty"`
}

func checkNotify(_ Set, _ string, n Notify) error {
	for _, given := range []struct{ key, text string }{{"alertmanager", n.Alertmanager}, {"webhook", n.Webhook}, {"page", n.Page}} {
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
