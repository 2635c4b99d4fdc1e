# A Protobuf message that had moved within its file was refused

**Found by** an independent test of other programs' formats and services.

**How it showed.** A later schema had a new message above the one that was read. Its 100 records became dead letters, and no descriptor fitted both schemas.

**Cause.** A prefix's index belongs to its own schema, and was compared with the descriptor's.

**Fix.** `--schema-index ID=INDEX` says where a schema has the message. A record with another index in an unlisted schema stops the ingest if its bytes give a reading, and is bad if they give none.

**Cost.** A topic with a second type of message that decodes like the first needs that option too. Asking the registry would spare it, but needs a parser of `.proto` files or a form of reply that only some registries have.

**Test.** `KafkaSoundRecordsIT.aMessageThatHasMovedStopsTheIngestUntilItsPlaceIsGiven` fails without the fix.
