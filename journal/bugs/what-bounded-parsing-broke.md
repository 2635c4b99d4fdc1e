# Three faults that the new rules for input brought

**Found by** an independent test of those rules, against 0.6.0, which had none of them. They were never released.

| how it showed | cause | fix |
| --- | --- | --- |
| Sound CSV got 500: always as gzip of several members, and now and then at 16 to 128 KiB | `ParseLimit` ends a parse by an exception from `read`, and FastCSV wraps that. The tests had only plain rows, which the project's own reader takes | The limit keeps what it threw, and the parser asks it. That holds whatever a library wraps |
| A pipe's open array stored nothing once its dataset had a tag that no row has | Rows waited for the outer object's end, which might give that tag | A pipe's rows wait for no tag. One that follows the array is refused, as it is after a very large one. Letting them go after a second was not built: that timer fires amid a row, whose draft the waiting ones would overwrite |
| A pause made `61,254` bad, though the next position showed the comma | Rows were judged after a second, whatever the verdict | Only those that would be stored are |

**Tests.** In `regressions/`: `csv-that-begins-again-gets-500`, `lacking-tag-holds-a-pipes-array` and `slow-pipe-refuses-a-proven-value`. Each failed before its fix.
