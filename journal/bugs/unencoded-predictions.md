# A prediction that the gateway refused after all counted as in time

**Found by** a reading of the code.

**Cause.** A cell counts a prediction as it replies. The gateway may then find no CPU or room to encode it, or find it stale, and it only added a refusal.

**Fix.** It also withdraws the prediction. A summary has usually left by then, so its dispatcher takes it off those of the next 10 s.

**Test.** `TestPredictionsThatCannotBeEncodedAreTakenOffLaterSummaries`.

**Left.** With no later prediction at that dispatcher, the count stands. A tenant's and a version's own counts aren't corrected. `TestKnownIssueAPredictionThatCannotBeEncodedIsNotCountedInTime`.
