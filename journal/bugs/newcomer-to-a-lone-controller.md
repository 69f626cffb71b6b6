# A newcomer to a lone controller waited for every address in its flags

- **Found by:** an independent tester, and a review of the code.
- **How it showed:** `members add` hung while the third controller of the final list wasn't running.
- **Cause:** The lone voter's wait was applied to its learner too.
- **Fix:** Only a voter waits, and only when a majority has restarted.
- **Test:** `TestANewcomerToALoneMemberWaitsForNoOtherInItsFlags`.
