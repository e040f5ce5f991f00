# The page saves another rule than was meant, or undoes a change

State: fixed

**Found by** an independent test of the page in Chromium, beside the API.

| how it showed | cause | fix |
| --- | --- | --- |
| A rule fired on other datasets, or never | It took the first role, whatever was searched | Only roles that read just the searched datasets are offered. With none, a choice of datasets is refused, and otherwise the reader must choose a role |
| An edit undid somebody else's | Rules had no version | Control compares a hash of the rule that the editor saw |
| A rule over 10 s ran every minute | The form filled that in | It leaves the default to the gateway, and refuses runs that would leave gaps |
| A double click replaced a saved search | The second click met the question | Questions ignore it, and a held key |
| Enter saved a search that was being looked for | One box does both | Enter goes to the first that is found |
| A search saved from Patterns opened as lines | That was not stored | It has `show` and `first` |
| Two rules' names differed by a space | The name's check allowed it | A new name is refused for that |
| A failed sign-in had no way back | It was plain text | It has a link |

A token with the scope `search` may change its role's saved searches, as documented. The refusal that said it only reads now speaks of rules.

**Cost.** A rule on some of a role's datasets must name them in its query.

**Test.** `web/sharing_test.go`.
