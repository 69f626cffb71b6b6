# A resent change was answered with another version

- **Found by:** an independent tester.
- **How it showed:** 256 versions later, the retry got the latest version and its reason.
- **Cause:** Its own was looked for only among the last 256 versions.
- **Fix:** It is looked for among the operators' versions too.
- **Test:** `TestAResentEditIsAnsweredWithItsOwnVersionLongAfter`.
