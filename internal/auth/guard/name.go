package guard

import "strings"

// GrantName returns the name of the token or certificate in a result of CallerName, or "" if there was none.
func GrantName(caller string) string { return caller[:max(strings.LastIndexByte(caller, '@'), 0)] }
