package creds

// IsGrantName reports whether s has the form of a Grant's Name.
func IsGrantName(s string) bool { return validName.MatchString(s) }
