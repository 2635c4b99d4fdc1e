# Kafka's offsets name their dataset

**Problem.** An offset says that the records before it are in a dataset. If that dataset is deleted and made again, a group that goes on fills the new one in part, and exits with 0.
Since 0.5.1 each offset carries the dataset's id. Older ones, and those that Kafka's tools set, do not.

| option | result |
| --- | --- |
| Refuse if the dataset is missing or empty (0.5.1's first fix) | missed a new dataset with other readings or a retention |
| Look for the group's last 20 records of each partition in the dataset (0.5.1's second fix, 152 lines and up to 100 queries) | [refused a sound group](bugs/older-latest-group-is-refused.md), and after that fix still passed if the records were gone or bad, if the token could not read, or if the new dataset had readings at their places |
| **Refuse every offset above 0 that names no dataset, until the operator gives `--adopt-offsets`** | no such case is left. It costs one flag, once, and for each reset by hand |

No search can be sure, since a sound group whose records Kafka has dropped looks just like one of a deleted dataset. The operator knows, and has a safe way out in any case: a new group reads the topic again, and no reading counts twice.

**What the rule needed.**

- A review of 0.5.1 pointed out that an idle partition would keep its old mark. So a member commits the adopted offsets of all partitions before it reads any, as it does first starts. Kafka's admin call for that needs an empty group, which a deployment of several members never has.
  Two members that adopt at once can put a partition back, which only repeats records.
- An offset at the oldest record is not excused, though it skips nothing that Kafka still has. The deleted dataset may have had the records before it, and the user must hear that.
- The flag excuses no offset that names another dataset or cluster.

**The older default group.** A new default group that was set to start later than the oldest record took over the offsets of `gridfold-DATASET`, the default before 0.4.0. With the right to read only its own group, the ingest then exited with 1.
The review proposed to take that refusal for "no offsets". But those offsets name no dataset either, so the look is gone, and its failure with it. `KafkaRightsIT` runs a broker that has such rights.
