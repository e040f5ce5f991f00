package normal

// PlainName returns the name under which a sender's field serves: message for msg,
// and level for severity. It returns "" for a name that has no role.
func PlainName(name string) string {
	kind := int(roleOf(name).kind)
	if kind == ordinary || kind == shapeKind {
		return ""
	}
	return plainName(kind)
}
