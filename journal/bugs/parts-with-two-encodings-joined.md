# A split answer joined parts that had different encodings

**Found by** an independent tester.

**How it showed.** MLServer's pandas codec gives a column as `str`, or as `pd_json` if a row is missing. 10 of 10 split answers had both in one tensor, and no `content_type`.

**Cause.** A `content_type` that differed was dropped like any other parameter. An output that only a later part had was dropped too, and another shape was a `model error`.

**Fix.** The dispatcher compares a hash of each part's form: its outputs' names, datatypes, widths and encodings. If two differ, it sends the query whole. A worker that must cut a query for the server's limit can't do that, and fails it.

**Cost.** A hash of a few labels for each part of a split query with its own tensors. A query whose parts disagree runs twice.

**Test.** `TestAQueryWhosePartsDisagreeIsSentWhole`.
