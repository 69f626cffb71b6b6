# Z2: the test of resent changes failed now and then

- **Found by:** a run of the tests in a fresh clone.
- **How it showed:** A change was refused as based on version 23, when 24 had set the workload.
- **Cause:** A confirmed resend saved a version of its own, which the client had not seen. If the next read of the base was slow, that version passed for another operator's later change.
- **Fix:** A confirmed resend saves nothing. The test is unchanged.
- **Tests:** `TestAResentChangeIsConfirmedButUndoesNoLaterOne`, and `TestAResentEditIsAppliedUnlessThatVeryEditWasSaved`, which fails every time without the fix.
