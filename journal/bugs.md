# Bugs

One entry for each bug: who found it, how it showed, its cause, its fix and its test.
`go generate ./internal/testing/known` writes this list from the entries.
