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

## Syntax that may be text

### Filters that may be text

`name:value` is a filter if the name is quoted, or starts with a letter, `_` or `@` and goes on with letters, digits, `_`, `.`
and `-`. In a line that has the field, it tests only that. A line that lacks the field matches if it says `name:value`, so `localhost:8080`
finds `dial localhost:8080`. That takes plain or quoted text as the value, with at most a `*` at its end. It does not apply to a quoted
name, or to `message`, `level`, `host` and `service`.

`"name"==value` tests only the field too. The other spellings match **the field or the text** in every line. Inside a field's group they are only text.

| Typed | Field | Or text |
| --- | --- | --- |
| `order=88-4123` | `"order"==88-4123` | `"order=88-4123"` |
| `status>=500` | `status:>=500` | `"status>=500"` |
| `status >= 500` | `status:>=500` | `status ">=" 500` |
| `error: disk` | `error:disk` | `"error:" disk` |
| `app.kubernetes.io/name:cart` | `"app.kubernetes.io/name":cart` | `"app.kubernetes.io/name:cart"` |

### Operators in lower case

`AND`, `OR` and `NOT` are always operators, and so are `&&` and `||` between spaces. In another letter case, the words are operators only:

- in the group of a field other than the message: `level:(error or warn)`;
- `and` and `or`, between a filter and another filter, a group, quoted text or an expression: `level:error and status:500`;
- `not`, before a filter and not after a plain word: `not level:info`.

`not` in a common English phrase, such as `could not` or `not found`, is always text. Before anything but a plain word, `!` is
`NOT`, and `+` is ignored.

### Pasted text

These need no escaping.

| Text | Why it is not syntax |
| --- | --- |
| `12:30:01`, `10.0.0.1:8080` | digits are no field's name |
| `https://example.com/a?b=c`, `mailto:…`, `urn:…`, `jdbc:…`, `C:\Users` | a URL or a Windows path |
| `fe80::1`, `aa:bb:cc:dd:ee:ff`, `std::vector` | an IPv6 or hardware address, or a double colon |
| `/api/orders`, `/api/orders/` | an expression ends at its second slash, and that must end the term |
| `Foo.bar(Foo.java:12)`, `connect(fd, addr)` | a parenthesis that opens inside a word is text, and so is its partner |
| `--dry-run`, `->`, `-` | only a single `-` before a term negates it |
| `List<String>` | a comparison needs a number, a duration or an address |

These are syntax, and find the line that they were pasted from as well as the lines that they select. Put them in quotes to find only the text.

| Text | Selects | And finds |
| --- | --- | --- |
| `localhost:8080`, `main.go:42` | lines with that field | lines that [lack the field and have the text](#filters-that-may-be-text) |
| `-5`, `-15ms` | lines without `5` | lines with the negative number, but not with `web-5` |
| `java -jar`, `-m 644` | lines without `jar` | lines with the term and the plain word before it, as typed, or else the word after it. `kube-proxy` does not have `-proxy` |
| `404 NOT FOUND` | lines without `FOUND` | the same, in the letter case that was typed |
| `/api/` | lines with `api` | |

`-"jar"` and `-(jar)` only negate.
