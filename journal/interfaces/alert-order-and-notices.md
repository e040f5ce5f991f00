# Observe every run in order, and record a notice before sending it

**Decision.** A rule observes each of its times in order, or says which it skipped. A notice leaves only once the state that owes it is on the gateway's disk, and on the controller's board unless that is out of reach. Any doubt causes a repeat.

## Runs

Striding over missed runs showed each line to one run, which is not enough for a threshold or a `for`. Making up every run has a danger of its own: the past can keep a rule from the present.

| obstacle | what the rule does |
| --- | --- |
| over 10 minutes were missed | makes up the last 10 |
| a range fails four times, each just after the present has answered | skips it, and gives each next range one such try |
| at its gain over 30 s, catching up would take over 10 minutes | skips to the present |

Missed runs start four times as often as others. At the usual pace, ten minutes would take forty to make up. They still rest while engineers' searches wait.

## Notices

`TestOverlappingFaults` kills, pauses and cuts off gateways, replaces the board, and edits the rule, all among short storms.

1. Recording on the board and the disk failed 5 of 1,500 seeds. A board can be lost before anybody reads it, so a later generation need not know what was sent. States now carry a version vector, and merge if one lacks the other's.
2. That failed 1 of 4,000. The first guess was a gateway that dies just after a late notice has landed. That can happen, so the disk now lists the notices that may be on their way, but it was not this.
3. A trace showed two gateways sending at once in a handover, and the earlier notice being acknowledged last. An acknowledgement now counts only if no other gateway's stamp has come meanwhile.

A gateway that never comes back, or a receiver that acts on a request after its sender has given up, can still leave a webhook's last notice wrong. Only repeating every alert for ever would mend that, as Alertmanager's lease does.

## Labels are on the disk

The first file held only fingerprints, so that no logged value reached a disk. After a restart the gateway ran the rule again in the past, to recall the labels. An independent test broke that in three ways:
late lines and an edit both change a past answer, so notices lost their labels, and with the nodes down nothing could be renewed.
The file now has each alert whole. The cost is that a deleted value stays there for as long as its alert does, or until a gateway that is down returns.

## Which runs are made up, exactly

Before missed runs are made up, senders get 10 s to retry, as they do after the gateway has started or refused lines. A rule skips runs older than 10 minutes, a range that keeps failing while the present answers, and runs that it is too slow to make up. The page names them for a day.
If an edit's shorter `over` would leave some time unseen, the rule first makes up to 60 runs of the last 5 minutes, and the page names any others as skipped.

The name of a rule's label or annotation is a letter, then letters, digits or `_`. A label cannot be named `rule` or `quoted`.
