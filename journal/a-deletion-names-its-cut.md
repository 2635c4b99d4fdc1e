# A deletion names its admin cut

## The problem

A client sends a deletion to a virtual machine that is frozen, gives up, and deletes through another node. A feed makes the dataset again.
The machine wakes, reads the request from its socket, and deletes the new dataset. `norOneThatLayAtAMachineWhoseClocksAllStoodStill` showed it.

0.4.1 had two defences. A client could send `Gridfold-Admin-Cut`, and for those that did not, `Stalls` watched the node's own two clocks for a gap.
A hypervisor that stops both clocks leaves no gap.

## Why no node can tell

Take two histories. In the first, the request was sent a day ago and lay in the frozen machine's socket. In the second, the machine was frozen just the
same, and an operator who wants the new dataset gone sends the request at the moment when it wakes. The node reads the same bytes at the same readings
of all its clocks, and its peers tell it the same. It must refuse the first and run the second. So either it refuses some honest requests, or the bytes must differ.
A request can also be held up outside the machine, in a proxy or a partition, where the node has no sign at all.

## Options

| option | verdict |
| --- | --- |
| Doubt every request that arrives soon after the node has caught up on many cuts | One more guess with a threshold, and blind to a proxy |
| A deadline in the request | Rests on clocks, which are what stood still |
| Require the header on every change | Breaks every feed's writes, and a late write loses nothing |
| Require it where readings are dropped | Chosen. A bare `curl -X DELETE` now takes two requests, and the first reply shows the second |

## Details that mattered

- **The check comes after the fresh-cut round,** and not in the HTTP layer. Whether 60 s is shorter depends on the present retention, and a node that is behind
  still has the old one. `aNodeThatIsBehindJudgesARetentionByThePresentOne` covers that. From there on, any entry that touches the dataset ends the command.
- **A number above the cluster's admin cut counts as none.** The first plan only asked for the header. Then `Gridfold-Admin-Cut: 999999999` in a script would have
  passed after every later command. "No header" was already the highest number inside a node, so one comparison covers both.
- `Stalls` stays, for writes and for the commands that need no header.
- Deletions that run side by side now outdate each other, since any admin command does. The Java client sends again by itself.

## What is left

The header orders a deletion against admin commands, not against writes. A deletion that got no reply, and that nothing has overtaken, may still run
and take the readings written meanwhile. That is what its sender asked for, and any request in doubt may take effect late. A sender who has changed their mind
runs any admin command, such as `PUT /v1/datasets/NAME`, which voids it.
