# Members never heard control's new addresses

State: fixed

**Found by** the full test suite, after two fixes had been merged.

**How it showed.** `TestMembersFollowAControlThatHasBeenReplacedOneByOne` waited in vain for a node to learn an address.

**Cause.** Two fixes each added a field to the heartbeat's reply, and the merge listed field 20 before field 8. The reader skips lower numbers while it seeks a field, so field 8 was dropped without an error.

**Fix.** The fields are in order, and a test checks the order in every type.

**Wrong guesses.** We took it for a failure under load, and suspected the new controller's list of members. It failed every time.

**Test.** `TestEveryTypeListsItsFieldsInOrder`.
