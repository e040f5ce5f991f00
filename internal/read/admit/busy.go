package admit

import "errors"

// ErrBusy refuses a search that there is no room or time for.
var ErrBusy = errors.New("busy")
