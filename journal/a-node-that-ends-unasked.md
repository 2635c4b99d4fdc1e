# A node that ends unasked

## The problem

In [a run of 0.5.1](what-the-fixes-of-0.5.1-cost.md#in-overload) one node's port refused connections at the end, and nobody could say why. `bench` had passed over the silent node as a
balancer would, had exited with 0, and had deleted the logs with its temporary folder. A later stress test found a node that ran out of heap under plain overload, which is probably the same fault.

`chaos` already broke `nodes-stay-up` for the cluster's nodes. But it did not name the log. Its warm-up threw away the record in which the spare node's exit stood, and it waited two minutes for a spare that had died.

## What `bench` does at an exit

| option | result |
| --- | --- |
| note it, and run on to the check | Keeps the figures. But writes are sent until they are acknowledged, so a preload without a majority waits for ever, and `--search-scale` would take the stuck preload for a scale that is too high |
| stop at once | Chosen. The figures of a cluster that has lost a node are not those that were asked for. Finished steps are printed already |

With `--url` there is no process to watch, and somebody may have meant the loss. So that run goes to its end, and fails if a port that took connections at the start then refuses them.
It misses a node that a supervisor starts again in time.

## Learning the status

Only a parent learns a process's status, and the first nodes are children of `local`.

| option | result |
| --- | --- |
| `bench` starts the nodes itself | It would need each build's command lines, and could no longer drive any release |
| a status in `nodes.json` | Older releases do not write it |
| read the line that `local` prints | Chosen: 0.5.1 prints it too. It prints none for status 0, so a living `local` that says nothing for a second means 0 |

`ProcessHandle.onExit` looked like the way to watch. For a process that is no child it polls, ever more slowly, up to every 5 s, and a drill's kill would share that wait. So one thread looks four times a second.
