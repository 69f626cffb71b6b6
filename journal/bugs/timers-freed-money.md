# Timers freed money that EC2 could still bill

- **Found by:** a model's reading of the manual against the promises.
- **How it showed:** Only in tests.
- **Cause:** An instance that had never been listed counted as ended after 10 minutes of denials, whatever `--ec2-list-lag` said. And a leader that woke from a long pause sent a withdrawal without asking a majority, which on EC2 launches what its successor had settled as expired.
- **Fix:** A new instance keeps its money until it has been listed, for up to a day. The waits follow the lag. Withdrawals are confirmed as launches are, and a call's deadline runs from when the leader decided on it.
- **Test:** `TestADenialFreesOnlyAnInstanceThatCannotBeTooNewToList`, `TestALeaderThatWakesSendsNoRequestThatItsSuccessorHasSettled`.
- **What is left:** [The design](../restore-facts.md) says which timers must stay.
