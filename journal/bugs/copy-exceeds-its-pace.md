# Many late rows make a copy exceed its pace

**Open.** It is what [the fix for further passes](verified-copy-begins-again.md) left.

**Found by** a reading of that fix, and then shown in the simulation. No real nodes were tried.

**How it shows.** A third of each live request's rows are late. A repair that is paced at 4 KiB a second then takes 14.5 kB in two seconds, where the test allows for steps that are asked for whole.

**Cause.** Live writes are never held back, so the late rows inside them go on coming. A copy that kept its pace would never end.

**What was tried.** The [other ways](../closing-a-tile-to-copy-it.md#late-rows-inside-live-requests) refuse a live feed, or leave the tile on two copies. Both are worse.

**Test.** `SlowCopyTest.manyLateRowsNeverMakeACopyExceedItsPace`, which is expected to fail. With one late row in a request it passes.
