# What a query matches

**Decision.** Text is compared in one folded form (no colours, NFD, lower case, no variation selectors, no dot on i), and
words are found in that form. A spelling that lines also contain, such as `order=88-4123`, matches the field or the text.
Other tools' syntax is refused where it cannot be pasted text, and gets a hint where it can. The first storage engine stops
reading its Bloom filters. docs/queries.md has the rules.

## The problem

Cases taken from faults that users of other tools report gave wrong answers marked complete at b2e3646: `88-4123` missed
`%2F88-4123` and `88-4123을`, `exit:1` found -1, `tags:=prod` missed an array, and `service=payments` found nothing. A new index was
about to freeze the words, so the rules had to be settled first.

## Folding

- **Fold, then split.** The old code split the raw text and folded each word, with special cases for escapes at every boundary.
  With colours and decomposition there is no offset in the raw text to reason about, so the whole value is folded. ASCII with no ESC skips that.
- **NFD, not NFC** (reasoned only). An expression matches raw text. Its literal `cafe` matches `cafe` + U+0301, whose NFC word does not
  contain `cafe`, so its terms would be unsound. In NFD they hold. The price is that Hangul's vowels and finals must count as marks.
- **Lower of upper, not simple folding.** It joins ı with i for free. The old "least of the set" would turn ι into the mark U+0345.
- **A colour code is not a boundary** (reasoned only). Keeping it as one would have kept every old match, but `grep --color` output would then
  have words that nobody sees.
- **`\b` gives no whole words to an expression's terms,** as RE2 takes é for a separator. `^`, `$` and classes of ASCII separators do.

Fastest of 5 alternating runs of `BenchmarkMatchValue`, on a 125-byte value that does not match, on a crowded 32-core EPYC:

| Query | b2e3646 | Now |
| --- | --- | --- |
| `timeout` | 52 ns | 35 ns |
| `"connection reset"` | 55 | 32 |
| `/5\d\d ms/` | 117 | 102 |
| `88-4123` | 19 | 31 |

Every miss now needs a pass to show that the value has no ESC and nothing beyond ASCII. Text with letters gains that back, as it looks at 16
offsets a step and has lost its second pass for ſ and K. Text with none was a bare `strings.Index`, and is slower. An engine that has
already called `Plain` need not pay it.

## Numbers

The property test against the plain matcher found `1e318446744073709551616` equal to `1e298446744076709551656`, because exponents were clamped.
That showed the wider fault: once filters compare numbers, hexadecimal IDs such as `0e481234` and `0e999999` are both zero. An exponent now has at most 3 digits.

## Arrays

Testing an array's JSON text as well as its elements would have kept every old match, but `exit:1` would find `[-1]`, and `/prod.*eu/` would span two
elements. Testing only elements would make a stored array impossible to write in a query. So a filter tests the text only if it has `[` or `"`.
The reader is our own: `encoding/json` allocates on each `[INFO] … [ok]` that it rejects, and replaces invalid bytes.

## Field or text

`name=value` means the whole value, in any case. A word match would make `service=payments` find `payments-api`, and `:=` would make
`level=ERROR` find nothing.

To see what the new syntax does to pasted text, 38,894 random runs of 1 to 6 words from public sample logs were each searched for in their own line.

| Parser | Found | Missed | Refused |
| --- | --- | --- | --- |
| b2e3646 | 33,622 | 2,186 | 3,086 |
| first try: `a : b` falls back to one phrase, and `"a" : "b"` is only a filter | 32,880 | 2,928 | 3,086 |
| spaced forms fall back to their separate words | 33,086 | 2,722 | 3,086 |
| and so do those with a quoted name | 33,622 | 2,186 | 3,086 |

The last finds exactly the runs that b2e3646 did. Most misses that were looked at are cut from JSON, as `"id":22943,` is, and read as filters.
1.4% of the runs get a hint, nearly all for `and`, `or` or `|`. A hint for a trailing `~` was dropped, as HAProxy writes one in each line.

## Costly expressions

`regexp/syntax` folds a `(?i)` range one character at a time, about 9 ms for the widest, and cannot be interrupted. The limit on steps
is checked only afterwards. So the cost of classes is estimated from the text first. `BenchmarkParse` has the slowest known queries: 1,000 wide
ranges went from 9 s to a refusal in 1 ms, and the slowest of any kind takes about 0.1 s with its hints. Looking for an expression's end was
also cubic in `/[[:[[:…`, which was found by reading and mended unmeasured.

## The old engine

No key of its stored filters is sound now, since a colour code can split any word, and a filter does not say whether its block has one. Marking
new blocks would have changed the format of an engine that is being replaced. Patterns that are surely plain keep their short cuts, and the others
are rendered. The cost to cold searches was not measured.
