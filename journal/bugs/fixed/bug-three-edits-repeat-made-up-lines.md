# Three edits of a drop rule make a resend repeat its made-up lines

State: fixed

**Found by** an independent test of [the bound on the search for them](bug-edited-drop-rule-stalls-backlog.md), which brought it. No release has it.

**How it showed.** A rule dropped 9,000 of a keyed request's 10,000 lines. It was edited three times and lifted, and a resend made up for them. The others' dataset went, and one more resend left 19,000 lines.

**Cause.** The search could run the rules 8 times, and four lists need 10 runs for a single resend. It tried the present rules last, though they are the likeliest.

**Fix.** The search remembers what each list made of each line, so runs need no bound. Its 64 divisions cover one resend under any of the 9 lists that a cluster remembers, and it tries the present rules first. It asks for about 200,000 lines at a time, and stops at the request's deadline with 503.

**Test.** `TestMadeUpLinesAreFoundAfterManyEditsOfADropRule` in `write/intake`.
