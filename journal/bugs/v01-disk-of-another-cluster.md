# One disk of an earlier cluster replaced the real state

**Found by.** An independent test.

**How it showed.** A follower came back with a disk from a trial cluster. A budget cut was undone, or no controller could lead.

**Cause.** Every cluster started at term 1, and logs were compared by term and index alone.

**Fix.** Version 1 names the cluster. A recovery first settles which name to follow, and counts every other log as an empty disk. A member with another cluster's disk waits, and a running one obeys no peer of another name. A name counts only once it is committed, since a deposed founder may hold another.

**Tests.** `TestADiskOfAnotherClusterNeverTakesPart`, `TestAMajorityOfAnotherClustersDisksOverwritesNothing`.

**What else was tried, and what is left.** An upgraded cluster first got a random name. A backup from before the upgrade was then restored under another, and disowned its own instances. So that name comes from the registrars' addresses, which earlier releases never change. Two upgraded clusters with the very same addresses share a name.
