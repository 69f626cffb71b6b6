# The way back to `c2b517d` left its cloud unable to start

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** A cluster was founded on a simulated cloud whose listings lag, and went back. The old cloud called the ledger damaged, and nothing was served.
- **Cause:** The ledger holds whole requests, and [the claim of a tag](founded-before-the-listing.md) gave them a new field. That release refuses any field that it doesn't know.
- **Fix:** The field isn't stored. Any answered request takes its tag's first token, so on this cloud one from `c2b517d` does too.
- **Twins:** The other new fields of a request are set only for EC2, or only by dispatchers.
- **Test:** `TestAFirstRequestLeavesNoNewFieldInTheLedger`.
