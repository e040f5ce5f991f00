# What an index may assume about a query

**Decision.** A text match is a substring match that ignores case, with a check for a word's edge at each end.

## The problem

People paste text, and expect it found as pasted. The index works on words. If the two disagree about one word, a search
is marked complete and lacks a line.

## The choice

A text match is a substring match that ignores case, with a check for a boundary at each end (e2c6171). Matching a
sequence of words would be simpler to index, but finds `88 4123` for `88-4123`.

The index never reads the syntax. Each leaf lists the words, or pieces of words, that any matching value must contain, and
a property test checks that list against the matcher, and the matcher against a plain definition.

Terminal escapes were the hard part. `*31mERROR*` matches `ESC[31mERROR`, whose only word is `ERROR`, so a leaf with
an open start can promise nothing about characters that might be the end of an escape. `*timeout*` therefore promises only
`imeout`: `ESC[t` is a valid escape. The Kelvin sign folds to `k`, and `ESC[K` is common, so escapes inside a query are compared exactly.

The boundary check looked back over an escape's parameters with no limit, so a search for `0` in a megabyte of zeros
was quadratic. An escape now has at most 64 bytes of parameters (aa82084).

Numbers are compared as decimal text. A float cannot tell 9007199254740993 from its neighbour, and an integer cannot hold a
fraction or a 128-bit ID.

`localhost:8080` cannot be told from `status:500`. Guessing from the fields in the data would make a query's meaning change over
time, so [each line decides for itself](../bugs/fixed/bug-pasted-text-is-syntax.md).

## Numbers

`BenchmarkMatchValue`, a 125-byte message that does not match: 26 ns for an ID, 46 to 63 ns for text with letters,
which is tested eight offsets at a time, and 182 ns for `/5\d\d ms/`.
