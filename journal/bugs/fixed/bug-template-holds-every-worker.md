# One template holds every node's workers

State: fixed

**Found by** an independent test of members under a cap on memory.

**How it showed.** After three queries whose `line_format` had `trimAll` of two long texts, every search was partial for 30 s.

**Cause.** `strings.Trim` takes the product of its lengths if the set is not ASCII, and was charged one length. Arithmetic read operands of any length for nothing, and each of hundreds of templates kept its own buffer of up to 1 MiB.

**Fix.** Every function takes linear time, and is charged for each text that it reads, within the 4 MiB that a template has for a line. Large buffers are not kept.

**Cost.** A template that reads very long labels many times gets `TemplateFormatErr` sooner.

**Test.** `TestLogQLStages` in `testing/limits`.
