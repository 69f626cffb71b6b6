# A cluster that was restored on new hosts dialed the lost registrars

**Found by.** An independent test.

**How it showed.** Every query with an ID was `unavailable`, and nothing could change the list.

**Cause.** The addresses were saved only in version 1.

**Fix.** The restored controller's `--registrars` replace the saved ones. A running dispatcher exits when the list changes, since two lists could grant one ID twice.

**Tests.** `TestTheLaterOfTwoRestoresOverwritesEveryFolder`.

**What else was tried, and what is left.** A flag on `restore` would have been a second place to give the same list, and easy to forget.
