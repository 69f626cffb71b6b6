# CI's lint failed on a commit that had passed it

- **Found by:** CI, which failed `lint` in under 3 s. The same commit had passed in a fresh clone on the same host.
- **How it showed:** Ten findings on lines that carry a `nolint` comment, under the path of another checkout.
- **Cause:** golangci-lint keeps one cache for all checkouts, keyed by the files' contents, and a cached finding names the file by its absolute path. It reads that file again to look for `nolint`. Once the checkout that filled the cache is deleted, it finds no comment, and reports the finding.
- **Fix:** `.ci/run` gives the linter a new cache for each run, which costs about 30 s on 32 cores. It also prints the end of each failed step last, since the saved log had lost the step's output.
- **Test:** Run `.ci/run lint` in one clone, delete it, and run it in another. Before the fix, the second run failed in 2 s. CI's own output for the step was not kept, so this is the cause by its time and by reproduction.
- **Wrong guess:** That the module proxy had refused a download for `go mod tidy`.
