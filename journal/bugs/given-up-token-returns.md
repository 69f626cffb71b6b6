# A token that a restore gave up works again

- **Found by:** a reading of the code.
- **How it showed:** In virtual time, Monday's backup was restored, which lacked a tenant that was added on Tuesday. The tenant was added again with a new token. A restore of Tuesday's backup then brought back the first token.
- **Cause:** `noteOrigins` notes a token as void only when a change takes it out of the settings. The restored settings never had this one, so the new token replaced none.
- **Fix:** Still open. None was tried.
- **Test:** `TestKnownIssueATokenThatARestoreGaveUpStaysVoidOnceItsTenantHasAnother`. It passes without the first restore.
