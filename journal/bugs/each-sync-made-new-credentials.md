# Each sync by Argo CD made new credentials

- **Found by:** an independent reader of the manual, which only warned of it.
- **How it showed:** With the default values, two runs of `helm template` gave different tokens and authorities. Applying the second would lock every caller out.
- **Cause:** The chart keeps its credentials by reading the Secrets, and such a rendering reads nothing.
- **Fix:** A rendering that can't see the cluster refuses to make credentials, and says what to set. Deriving them from the values would put them in the repository, and a Job that makes them would need the right to write Secrets.
- **Cost:** A preview needs `--dry-run=server`.
- **Test:** `TestARenderingThatCannotSeeTheClusterMakesNoCredentials`.
