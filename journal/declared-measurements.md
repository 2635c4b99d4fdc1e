# Declared measurements

## The problem

0.5.1 learnt what a dataset measures from its line protocol. That took three stages, marks in the ledger's text, a trial of ten minutes and a claim before each write, and five bugs were fixed in it. Three were left:

| seen | cause |
| --- | --- |
| `wind speed=2` joined `cars speed=50`, in a settled dataset | a field that was named like the dataset passed under any measurement. So did any line with `value=` or `constant=` |
| two measurements were averaged just after an upgrade | a dataset with readings took up to eight names while it learnt |
| an empty dataset refused its feed until it was deleted | a failed write's claim stayed |

## Options

| option | mixes | breaks | verdict |
| --- | --- | --- | --- |
| Learn, with one more detector | for ten minutes | nothing | Nothing tells a stray line from a slow feed |
| A: only an admin declares; by default a dataset takes its own name | never | every feed whose measurement is not its bucket's name, the manual's own examples among them | The review's proposal. Its own test of the wind could not even begin under it |
| B: as A, but the write that creates a dataset declares its one measurement, in the same entry | never | feeds into a dataset that was made some other way, and feeds of several measurements | Built first. It costs about 20 lines more than A |
| C: as B, and a dataset that was never written takes its first write's | never | feeds of several measurements, and lines after readings in another form | Chosen, as below |

B broke the usual way to begin: make the dataset with its retention, and then point Telegraf at it. An independent test found that, when two earlier trials of InfluxDB's paths began to get 503.
C was thought to need the claims again, but the command that creates a dataset serves: the leader lets it declare if the dataset is blank. The fence is that of a falling horizon, whose entry carries no chunks.

What C leaves: a stray write that comes first has the say, even if it then fails. The feed is then refused until an admin declares it, which under A it would always be.

## Details that mattered

- **A 400 costs an InfluxDB client its batch.** So a dataset with no declaration answers 503, and so does one with no readings if it can take no line of the batch. My first plan gave every empty dataset's refusal 503. But a batch of good and stray lines would then never have stored its first reading, and neither would the Kafka ingest.
- **0.5.1's settled name is not always a measurement.** For `cars speed=50` it noted `speed`. Counting that as declared would have given 400 to the very feed that settled it, so a list with the dataset's own name counts as undeclared.
- **A declaration is fenced as tags are.** A node that has not heard of a new name would drop its lines from a partial write. So a write carries the declaration that it was read with, the entry renews the streams, and the node reads the request again.
- **The status names only datasets whose lines were refused lately.** Most datasets with no declaration are fed CSV, and need none.
- `*` takes any measurement, for feeds that put the sensor there. It replaces `value=value`.

A write of lines no longer makes a second trip to the main loop for its claim. That was not timed.
